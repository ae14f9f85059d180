"""A checkpoint leaves out a large sum of the stripes' counts. A replica that needs it copies it from another."""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial

from msgspec import Struct

from kestrel.errors import Unavailable
from kestrel.fastpath.striped_counts import Piece, Sum
from kestrel.net.parcels import Parcel, Parcels, collect
from kestrel.partition.home import Home
from kestrel.slowpath.untried import append_unserved
from kestrel.stripes.host import Host
from kestrel.timeline.records import Recounted
from kestrel.topics import topic

CATCH_UP_S = 1.0
ANSWER_WITHIN_S = 3.0
_GLANCE_S = 0.02


@topic(0xC47A20B9)
class AskSum(Struct, frozen=True):
    partition: int
    is_pending: bool
    at_least: int


class Lent(Struct, frozen=True):
    position: int
    starts: list[int]
    ends: list[int]
    """Of the pieces' minutes."""
    parcel: Parcel


def install(node: Host, parcels: Parcels) -> None:
    node.network.handle(AskSum, partial(_lend, node, parcels))


async def regain_sums(node: Host, partition: Home) -> None:
    """Raises `Unavailable` if no replica has one. A leader has it counted again from the stripes' archives instead."""
    striped, timeline = partition.state.striped, partition.timeline
    while striped.lacks_sums:  # If an epoch comes into force meanwhile, the current sum is missing again.
        own = striped.of(is_pending := not striped.current.is_missing)
        await _borrow(node, partition, is_pending, own)
        if own.is_missing and striped.of(is_pending) is own:
            tally = timeline.spread.pending if is_pending else timeline.spread.current
            append_unserved(partition, Recounted(is_pending, tally, 0, b"", begins_again=True))
            if not await _changes(partial(striped.of, is_pending)):
                raise Unavailable("no other replica has yet given it the counts of its stripes")


async def _borrow(node: Host, partition: Home, is_pending: bool, own: Sum) -> None:
    """It asks all replicas at once, so that a paused one costs no time."""
    timeline = partition.timeline
    request = AskSum(partition.number, is_pending, timeline.position)
    others = (name for name in partition.replica.route.nodes if name != node.name)
    calls = [asyncio.create_task(node.network.call(name, request, Lent | None, ANSWER_WITHIN_S)) for name in others]
    try:
        with own.noting_additions():
            for call in asyncio.as_completed(calls):
                with contextlib.suppress(Unavailable):
                    if (lent := await call) is None:
                        continue
                    packed = await collect(node.network, lent.parcel)
                    if await _reaches(partition, lent.position) and not timeline.has_lost(lent.position):
                        return own.fill(map(Piece, lent.starts, lent.ends, packed), lent.position)
    finally:
        for each in calls:
            each.cancel()
        await asyncio.gather(*calls, return_exceptions=True)


async def _lend(node: Host, parcels: Parcels, request: AskSum) -> Lent | None:
    partition = node.replication.homes.get(request.partition)
    if partition is None or not await _reaches(partition, request.at_least):
        return None
    if (own := partition.state.striped.of(request.is_pending)).is_missing:
        return None
    pieces = own.whole()
    starts, ends = [each.start for each in pieces], [each.end for each in pieces]
    return Lent(partition.timeline.position, starts, ends, parcels.hold([each.packed for each in pieces]))


async def _reaches(partition: Home, position: int) -> bool:
    """It waits for as long as the replica goes on applying entries."""
    while partition.timeline.position < position:
        if not await _changes(lambda: partition.state.position):
            return False
    return True


async def _changes(read: Callable[[], object]) -> bool:
    before = read()
    for _ in range(round(CATCH_UP_S / _GLANCE_S)):
        await asyncio.sleep(_GLANCE_S)
        if read() != before:
            return True
    return False
