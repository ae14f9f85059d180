"""How many partitions a new cluster gets when nobody has said. See `journal/fewer-leaders.md`."""

import asyncio
import math
import time

from kestrel.cluster.config import NodeConfig, Role
from kestrel.cluster.records import CLUSTER
from kestrel.meta import codec
from kestrel.meta.store import MetaStore
from kestrel.settings import Settings

ONE_EACH_UP_TO = 12
MOST_STORES = 683
"""They get 64 partitions. Beyond that, the largest advertiser's is the limit, and more only make batches smaller."""
QUIET_S = 2.0
_LOOK_EVERY_S = 0.25
_STORES = "founding/"


async def choose_partitions(meta: MetaStore, config: NodeConfig) -> int:
    return partitions_for(config.expected_nodes or await _count_stores(meta, config))


def partitions_for(stores: int) -> int:
    """In each turn, every gateway talks to every leader and waits for the slowest. So large clusters get few."""
    of_large = math.isqrt(6 * min(MOST_STORES, stores))
    return max(Settings().partitions, min(ONE_EACH_UP_TO, stores), of_large)


async def _count_stores(meta: MetaStore, config: NodeConfig) -> int:
    """The store nodes that start along with this one. The first node to stop counting creates the cluster."""
    own = _STORES + config.name
    if Role.STORE in config.roles:
        await meta.commit({}, {own: codec.wrap(b"")})
    stores, arrived_at = 0, time.monotonic()
    while stores < MOST_STORES and time.monotonic() < arrived_at + QUIET_S and not await meta.get(CLUSTER):
        await asyncio.sleep(_LOOK_EVERY_S)
        if (counted := len(await meta.list(_STORES))) > stores:
            stores, arrived_at = counted, time.monotonic()
    await meta.commit({}, {own: b""})
    return stores
