"""A spread partition's step. Each stripe archives its own part, and the home joins the parts into one `Cutover`.

Stripes also count their archives for the home, when windows close and when the rules change.
"""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import chain
from typing import TypeVar
from weakref import WeakKeyDictionary

from msgspec import Struct
from msgspec.structs import replace

from kestrel.archive import packing
from kestrel.cluster import layouts
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.identities import own_ranges
from kestrel.counting.schedule import between
from kestrel.counting.shares import Share, overlap
from kestrel.errors import Damaged, KestrelError, Unavailable
from kestrel.net.parcels import Parcel, Parcels, collect
from kestrel.partition.home import Home
from kestrel.partition.shard import STUCK_S
from kestrel.partition.stripe import StripeShard
from kestrel.settings import Settings
from kestrel.slowpath.failures import REPORTED, Failure
from kestrel.slowpath.host import Host
from kestrel.slowpath.patience import Patience
from kestrel.slowpath.step import NeedsOlderFiles, Placed, Sealing, Step, run_step, seal_ids
from kestrel.slowpath.subtotals import subtotal_archive
from kestrel.slowpath.unpublished import Unpublished, route_of
from kestrel.storage.store import FileStore, Unfetchable
from kestrel.storage.wal import Located
from kestrel.timeline.absences import joined
from kestrel.timeline.files import FileRef, RunRef
from kestrel.timeline.records import Cutover, SealedStripes
from kestrel.timeline.revisions import ADVERTISERS
from kestrel.timeline.timeline import Timeline
from kestrel.topics import topic

T = TypeVar("T")

BLOCKS_S = 1.0
"""The home has this long to fetch a part's blocks. Once they are published, amended streams wait for them."""
JOB_TIMEOUT_S = 600.0
"""A call is given up sooner if the stripe gets another leader."""
PIECE_ROWS = 32_768
"""A minute's counts travel in pieces of this size, since views can make them too large for a message."""
FAILING_S = STUCK_S / 3
"""A stripe's leader whose parts have failed for this long gives way, before the home's leader would."""
_LOOK_EVERY_S = 0.25
_AMENDED_RUNS = 64
"""For each advertiser. With more, its one range in `Cutover.amended` has to do."""


@topic(0x5D1E7A30)
class RunPart(Struct, frozen=True):
    step: Step
    after: int
    """Where the part begins in the stripe's log."""


class PartDone(Struct, frozen=True):
    """It has one of the three."""

    cutover: Cutover | None = None
    older_minutes: tuple[int, ...] = ()
    failure: Failure | None = None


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
    in_pieces: bool = True
    """Only for stripes that run 0.6.0."""


class Counted(Struct, frozen=True):
    counts: bytes = b""
    failure: Failure | None = None
    more: Parcel | None = None


@topic(0x27F0B9D4)
class SealPart(Struct, frozen=True):
    sealing: Sealing


class PartSealed(Struct, frozen=True):
    run: RunRef | None


def install(node: Host, parcels: Parcels) -> None:
    node.network.handle(RunPart, partial(_answer_part, node, WeakKeyDictionary()))
    node.network.handle(CountShares, partial(_count_for_home, node, parcels))
    node.network.handle(SealPart, partial(_seal, node))


# The home's side


async def all_of(work: Iterable[Awaitable[T]]) -> list[T]:
    """The first error cancels the rest."""
    if not (tasks := [asyncio.ensure_future(each) for each in work]):
        return []
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def call_stripe(
    node: Host, timeline: Timeline, number: int, request: Struct, reply_type: type[T], timeout_s: float = JOB_TIMEOUT_S
) -> T:
    """It gives up if the stripe ends, since its log is then deleted."""
    call = asyncio.ensure_future(node.leaders.call(number, request, reply_type, timeout_s, bulk=True))
    try:
        while not (await asyncio.wait([call], timeout=_LOOK_EVERY_S))[0]:
            if timeline.spread.seat_of(number) is None or layouts.has_ended(node.view.documents, number):
                raise Unavailable(f"log {number} has been replaced")
        return call.result()
    finally:
        call.cancel()


async def run_parts(node: Host, timeline: Timeline, step: Step, unpublished: Unpublished) -> list[Cutover]:
    """`step` is the home's own part. The files of the results have their copies already."""

    async def run(request: RunPart) -> Cutover:
        route = route_of(node, request.step.partition)
        done = await call_stripe(node, timeline, request.step.partition, request, PartDone)
        if done.failure:
            raise done.failure.error()
        if done.cutover is None:
            return await run(replace(request, step=request.step.with_files(timeline, done.older_minutes)))
        unpublished.add(done.cutover.files, route)
        if blocks := [file for file in done.cutover.files if file.kind == "block"]:
            with suppress(Unfetchable, TimeoutError):
                await asyncio.wait_for(node.files.fetch(blocks), BLOCKS_S)
        return done.cutover

    for stripe in timeline.spread.archiving.stripes:
        # A step would pass over those events, and their cursors and receipts would then look sound.
        if layouts.has_ended(node.view.documents, stripe.number) and stripe.lost_by_dropping(stripe.gathered):
            raise Unavailable(f"log {stripe.number} is gone, and the next round has yet to note its events as lost")
    return await all_of(map(run, [_part(timeline, step, index) for index, _ in _standing(node, timeline)]))


def _standing(node: Host, timeline: Timeline) -> list[tuple[int, int]]:
    """The stripes' indexes and numbers. A home that has lost records may have stripes whose logs are deleted."""
    numbers = enumerate(stripe.number for stripe in timeline.spread.archiving.stripes)
    return [(index, number) for index, number in numbers if not layouts.has_ended(node.view.documents, number)]


def _part(timeline: Timeline, step: Step, index: int) -> RunPart:
    stripes, stretches = (era := timeline.spread.archiving).stripes, []
    for each in timeline.spread.rounds_of(era):
        through, events = each.stretches[index]
        if each.position <= step.through and events:
            first = each.position - sum(later for _, later in each.stretches[index:])
            stretches.append(Placed(through, first, events))
    stripe, lineage = stripes[index], timeline.lineage((index, len(stripes)))
    own = replace(step, partition=stripe.number, close_until=step.closed_until, entries=Located(), lineage=lineage)
    own = replace(own, stretches=tuple(stretches), may_lack_events=stripe.broken)
    return RunPart(own.with_files(timeline), stripe.archived)


async def count_striped(
    node: Host,
    timeline: Timeline,
    schedule: Schedule,
    minutes: range,
    through: int,
    unpublished: Sequence[FileRef] = (),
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
        reply, more = await ask(keeper, request)
        if reply.failure:
            raise reply.failure.error()
        return [reply.counts, *more]

    return tuple(filter(None, chain.from_iterable(await all_of(count(*each) for each in work.items()))))


def join(own: Cutover, parts: Sequence[Cutover]) -> Cutover:
    """Adds the stripes' parts to the home's."""
    if not parts:
        return own
    minutes, held = defaultdict[str, list[tuple[int, int]]](list), dict(own.held)
    for part in own, *parts:
        for advertiser, covering in part.amended.items():
            minutes[advertiser] += part.amended_runs.get(advertiser, (covering,))
        for name, (ends, advertisers) in part.held.items():
            known = held.get(name, ((), ()))
            held[name] = tuple(sorted({*known[0], *ends})), tuple(sorted({*known[1], *advertisers}))
    runs = {advertiser: tuple(joined(each)) for advertiser, each in minutes.items()}
    return replace(
        own,
        files=tuple(file for part in (own, *parts) for file in part.files),
        amended={advertiser: (each[0][0], each[-1][1]) for advertiser, each in runs.items()},
        amended_runs={advertiser: each for advertiser, each in runs.items() if 1 < len(each) <= _AMENDED_RUNS},
        held=held,
        held_in_stripes={end: place for part in parts for end, place in part.held_in_stripes.items()},
        advertisers=tuple(sorted({name for part in (own, *parts) for name in part.advertisers})[:ADVERTISERS]),
    )


async def seal_parts(node: Host, partition: Home, own: Sealing) -> None:
    """Publishes a run for each stripe that has enough ids. `own` is what the home seals."""
    timeline, requests = partition.timeline, []
    for index, number in _standing(node, timeline):
        after, since = timeline.unsealed(share := (index, len(timeline.spread.archiving.stripes)))
        requests.append(SealPart(replace(own, partition=number, after=after, since=since, share=share)))
    calls = (call_stripe(node, timeline, each.sealing.partition, each, PartSealed) for each in requests)
    if runs := tuple(reply.run for reply in await all_of(calls) if reply.run):
        await partition.propose(SealedStripes(runs))


# A stripe's side


@contextmanager
def _giving_way_if_stuck(*stripes: StripeShard) -> Iterator[None]:
    timers = [asyncio.get_running_loop().call_later(STUCK_S, each.shun) for each in stripes]
    try:
        yield
    finally:
        for timer in timers:
            timer.cancel()


async def _answer_part(node: Host, patience: WeakKeyDictionary[StripeShard, Patience], request: RunPart) -> PartDone:
    """Every step waits for it, so a leader whose parts keep failing, or never end, gives way."""
    partition = node.replication.leading_stripe(request.step.partition)
    failing_since, began, done = partition.failing_since, node.now().monotonic, PartDone()
    try:
        with _giving_way_if_stuck(partition):
            done = await _run_part(node, partition, patience.setdefault(partition, Patience()), request)
        return done
    finally:
        if done.cutover:
            failing_since.parts = None
        elif not done.older_minutes:
            failing_since.parts = failing_since.parts or began
            if partition.leading and node.now().monotonic > failing_since.parts + FAILING_S:
                partition.shun()


async def _run_part(node: Host, partition: StripeShard, patience: Patience, request: RunPart) -> PartDone:
    step = request.step
    async with partition.stepping:
        state, archived = partition.state, partition.timeline.archived
        through = step.stretches[-1].through if step.stretches else request.after
        lacks_some = request.after < archived or state.timeline.has_lost(through)
        if not partition.leading or through > state.position or (lacks_some and not step.may_lack_events):
            raise Unavailable(f"{node.name} does not hold that part of log {partition.number}")
        entries = partition.log.locate(state.entry_end_before(request.after), state.entry_end_before(through))
        run = partial(node.workers.run, "step", run_step, replace(step, entries=entries, loaded=state.take_keys()))
        try:
            cutover = await patience.run(run, windows_wait=lambda: False)
        except NeedsOlderFiles as error:
            return PartDone(older_minutes=error.minutes)
        except REPORTED as error:
            return PartDone(failure=Failure.of(error))
        except Damaged as error:
            if state.timeline.archived == archived:  # Otherwise the part was outdated, and its entries are gone.
                node.replication.rejoin(partition, error)
            raise Unavailable(str(error)) from error
    files = await node.files.spread_or_delete(cutover.files, partition.replica.route.nodes)
    return PartDone(replace(cutover, files=tuple(files)))


async def _count_for_home(node: Host, parcels: Parcels, request: CountShares) -> Counted:
    stripes = (each for each in node.replication.partitions.values() if each.leading and isinstance(each, StripeShard))
    with _giving_way_if_stuck(*stripes):  # They share one worker.
        reply, more = await _count(node, request)
    return replace(reply, more=parcels.hold(more)) if more else reply


async def _count(node: Host, request: CountShares) -> tuple[Counted, list[bytes]]:
    """The reply has the first piece."""
    try:
        first, *more = await node.workers.run("recount", count_shares, request) or [b""]
        return Counted(first), more
    except REPORTED as error:
        return Counted(failure=Failure.of(error)), []
    except Damaged as error:  # The home would take it for damage to its log.
        raise Unavailable(str(error)) from error


def count_shares(store: FileStore, job: CountShares) -> list[bytes]:
    """Stripes take no clicks, so no cap is left to apply."""
    scope = job.start, job.end, job.through, job.shares
    counts = subtotal_archive(store, job.settings, job.files, job.schedule, *scope).counts
    tables = packing.slices(counts, PIECE_ROWS) if len(counts) > PIECE_ROWS else [counts]
    return [packing.pack(each) for each in tables if len(each)]


async def _seal(node: Host, request: SealPart) -> PartSealed:
    nodes = node.replication.leading_stripe(request.sealing.partition).replica.route.nodes
    run = await node.workers.run("step", seal_ids, request.sealing)
    return PartSealed(run and replace(run, file=replace(run.file, holders=nodes)))
