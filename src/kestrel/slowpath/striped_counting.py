"""Counts what a partition's stripes have archived, when windows close and when the rules change."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import Annotated

from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels
from kestrel.archive import packing
from kestrel.cluster import layouts
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.identities import own_ranges
from kestrel.counting.schedule import between
from kestrel.counting.shares import Share, overlap
from kestrel.errors import Damaged, KestrelError, Unavailable
from kestrel.fastpath.striped_counts import merge
from kestrel.net.parcels import Parcel, Parcels, collect
from kestrel.partition.home import Home
from kestrel.partition.stripe import StripeShard
from kestrel.settings import Settings
from kestrel.slowpath.failures import REPORTED, Failure
from kestrel.slowpath.host import Host
from kestrel.slowpath.parts import all_of
from kestrel.slowpath.remote_archiver import call_stripe, giving_way_if_stuck
from kestrel.slowpath.step import Step
from kestrel.slowpath.subtotals import subtotal_archive
from kestrel.storage.store import FileStore, Unfetchable
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline
from kestrel.topics import topic

PIECE_ROWS = 32_768
"""A minute's counts travel in pieces of this size, since views can make them too large for a message."""


@topic(0x9B42C6E1)
class CountShares(Struct, frozen=True):
    """Counts the archives of some shares. The other files only show which of their records are duplicates."""

    settings: Settings
    files: list[FileRef]
    shares: list[Share]
    schedule: list[tuple[int, Epoch]]
    start: int
    end: int
    through: int
    is_closing: Annotated[bool, levels.Since(8, ignorable=True)] = False


class Counted(Struct, frozen=True):
    counts: bytes = b""
    failure: Failure | None = None
    more: Parcel | None = None


def install(node: Host, parcels: Parcels) -> None:
    node.network.handle(CountShares, partial(_count_for_home, node, parcels))


async def count_closing(node: Host, partition: Home, step: Step, written: Sequence[FileRef]) -> tuple[bytes, ...]:
    """Counts their archives. If one is absent, it takes the sum of the rounds, which counted the same events."""
    timeline, closing = partition.timeline, range(step.closed_until, step.close_until)
    try:
        return await count_striped(node, timeline, step.schedule, closing, step.through, written, is_closing=True)
    except Unfetchable as error:
        spread, gathered = timeline.spread, partition.state.striped.current
        in_doubt = gathered.is_missing or not spread.current.is_whole
        in_doubt |= any(stripe.broken for stripe in spread.archiving.stripes)
        if in_doubt or any(name not in timeline.absent for name in error.names):
            raise
    pieces = await node.workers.run("closing", merge, gathered.whole(), closing.start)
    return tuple(piece.packed for piece in pieces)


async def count_striped(
    node: Host,
    timeline: Timeline,
    schedule: Schedule,
    minutes: range,
    through: int,
    unpublished: Sequence[FileRef] = (),
    is_closing: bool = False,
) -> tuple[bytes, ...]:
    """The counts of the records that stripes have archived, ended ones too, up to a position. A worker adds them up."""
    start, end = minutes.start, minutes.stop
    near = timeline.foldable(*timeline.settings.dedup_reach(start, end))
    files = [file for file in (*near, *unpublished) if file.kind == "archive" and file.first <= through]
    work: dict[int | None, list[Share]] = defaultdict(list)
    for share in sorted({file.share for file in files if file.share and file.overlaps(start, end)}):
        work[timeline.spread.archiving.keeper_of(share)].append(share)
    joins_any_ids = bool(work and own_ranges(schedule, start, end))

    async def ask(keeper: int | None, request: CountShares) -> tuple[Counted, list[bytes]]:
        if keeper is not None and not layouts.has_ended(node.view.documents, keeper):
            with suppress(KestrelError):  # Any node can count them.
                reply = await call_stripe(node, timeline, keeper, request, Counted)
                return reply, await collect(node.network, reply.more) if reply.more else []
        return await _count(node, request)

    async def count(keeper: int | None, shares: list[Share]) -> list[bytes]:
        own = [file for file in files if joins_any_ids or any(overlap(file.share, each) for each in shares)]
        request = CountShares(timeline.settings, own, shares, between(schedule, start, end), start, end, through)
        reply, more = await ask(keeper, replace(request, is_closing=is_closing))
        if reply.failure:
            raise reply.failure.error()
        return [reply.counts, *more]

    return tuple(filter(None, chain.from_iterable(await all_of(count(*each) for each in work.items()))))


async def _count_for_home(node: Host, parcels: Parcels, request: CountShares) -> Counted:
    stripes = (each for each in node.replication.partitions.values() if each.leading and isinstance(each, StripeShard))
    with giving_way_if_stuck(*stripes):  # They share one worker.
        reply, more = await _count(node, request)
    return replace(reply, more=parcels.hold(more)) if more else reply


async def _count(node: Host, request: CountShares) -> tuple[Counted, list[bytes]]:
    """The reply has the first piece."""
    try:
        first, *more = await node.workers.run(
            "closing" if request.is_closing else "recount", count_shares, request
        ) or [b""]
        return Counted(first), more
    except REPORTED as error:
        return Counted(failure=Failure.of(error)), []
    except Damaged as error:
        raise Unavailable(str(error)) from error


def count_shares(store: FileStore, job: CountShares) -> list[bytes]:
    """Stripes take no clicks, so no cap is left to apply."""
    scope = job.start, job.end, job.through, job.shares
    counts = subtotal_archive(store, job.settings, job.files, job.schedule, *scope).counts
    tables = packing.slices(counts, PIECE_ROWS) if len(counts) > PIECE_ROWS else [counts]
    return [packing.pack(each) for each in tables if len(each)]
