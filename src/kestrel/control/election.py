"""Replaces a coordinator that can't be reached. There are no leases, so a healthy cluster writes nothing to the store.

A node that can't reach the coordinator writes a challenge. A coordinator that hears most nodes deletes it, so one
cut-off node can't become the coordinator. A challenge that stands lets any challenger take over, by compare-and-swap.
"""

import asyncio
import logging
import random

from kestrel.cluster.records import CHALLENGE, COORDINATOR, CoordinatorTerm
from kestrel.cluster.view import ClusterView
from kestrel.meta import codec
from kestrel.meta.store import ABSENT

log = logging.getLogger(__name__)
_TURN_S = 1.0
_CHALLENGERS_PER_S = 20
_LOOKS = 20


def patience_s(tenure: CoordinatorTerm, name: str) -> float:
    """How long a node goes without the coordinator before it challenges. The larger the cluster, the fewer try."""
    if name in tenure.deputies:
        return _TURN_S * (0.5 + tenure.deputies.index(name))
    return _TURN_S * (2 + len(tenure.deputies)) + random.uniform(0, tenure.size / _CHALLENGERS_PER_S)


async def claim_vacancy(view: ClusterView) -> None:
    if not await view.commit({COORDINATOR: ABSENT}, {COORDINATOR: codec.encode(CoordinatorTerm(view.me, 1))}):
        await view.fetch(COORDINATOR)


async def challenge(view: ClusterView, tenure: CoordinatorTerm) -> None:
    held = view.revision_of(COORDINATOR)
    standing = await view.meta.get(CHALLENGE)
    if standing:
        revision = standing.revision
    else:
        revision = await view.meta.commit(
            {CHALLENGE: ABSENT, COORDINATOR: held}, {CHALLENGE: codec.wrap(view.me.name.encode())}
        )
    if revision:
        for _ in range(_LOOKS):
            await asyncio.sleep((_TURN_S + tenure.size / 2000) / _LOOKS)
            if view.revision_of(COORDINATOR) != held:  # Another has won, and waits for this node's report.
                return
        deputies = tuple(name for name in tenure.deputies if name != view.me.name)
        mine = codec.encode(CoordinatorTerm(view.me, tenure.term + 1, deputies, tenure.size))
        if await view.commit({CHALLENGE: revision, COORDINATOR: held}, {CHALLENGE: b"", COORDINATOR: mine}):
            log.warning("took over as coordinator from %s, which does not answer", tenure.holder.name)
