"""Takes over a cluster whose level is older than any that this release writes. See `docs/upgrading.md`."""

import asyncio

from msgspec.structs import replace

from kestrel import levels
from kestrel.cluster.records import CLUSTER, MEMBERS, Cluster, Member
from kestrel.errors import Conflict, Unavailable
from kestrel.meta import codec
from kestrel.meta.store import MetaStore
from kestrel.net.dial import is_listening
from kestrel.times import now_ms


async def raise_old_cluster(meta: MetaStore) -> Cluster:
    """Returns the cluster's record, at `levels.PREVIOUS` or above. While any node runs below that, it raises instead.

    Each node calls this before it changes its folder, registers or listens.
    """
    while item := await meta.get(CLUSTER):
        if (cluster := codec.decode(item.value, Cluster, CLUSTER)).level >= levels.PREVIOUS:
            return cluster
        members = [codec.decode(each.value, Member, each.key) for each in await meta.list(MEMBERS)]
        listening = await asyncio.gather(*(is_listening(each.address) for each in members))
        if not (running := [each for each, listens in zip(members, listening, strict=True) if listens]):
            raised = replace(cluster.at_level(levels.PREVIOUS), upgraded=now_ms())
            await meta.cas(CLUSTER, codec.encode(raised), item.revision)
        elif await meta.get(CLUSTER) == item:  # Otherwise that may be a new node, which was quicker.
            raise Conflict(
                f"node {running[0].name} still runs at {running[0].address}, and the cluster is at level "
                f"{cluster.level}. Kestrel {levels.RELEASE} runs only beside {levels.RELEASES[levels.PREVIOUS]} at "
                f"level {levels.PREVIOUS}, so stop all nodes first, and then start this release on each"
            )
    raise Unavailable("the metadata store has lost the cluster's record")
