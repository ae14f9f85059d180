"""The slow path as a leader drives it. Each duty does one piece of work, and returns whether there was any."""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Iterable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from kestrel import limits
from kestrel.counting.guarded import DefinitionFailed
from kestrel.errors import Unavailable
from kestrel.fastpath.state import Bounds
from kestrel.files.slices import summaries
from kestrel.files.transfer import Urgency
from kestrel.partition.home import Home
from kestrel.settings import END_OF_TIME, MINUTE_MS, Settings
from kestrel.slowpath import turns
from kestrel.slowpath.archiver import Archiver, LocalArchiver
from kestrel.slowpath.compaction import Job, plan_compaction, worth_a_look
from kestrel.slowpath.host import Host
from kestrel.slowpath.lost_files import Backfiller, missing, step_without
from kestrel.slowpath.parts import Parts, all_of, join, run_part, run_parts, seal_parts, written_by_stripes
from kestrel.slowpath.patience import Patience
from kestrel.slowpath.step import STEPS_AT_ONCE, Outrun, Step
from kestrel.slowpath.striped_counting import count_closing
from kestrel.slowpath.unpublished import Unpublished
from kestrel.slowpath.untried import at_fault, exempting, may_exempt
from kestrel.storage.missing import Fetching
from kestrel.storage.store import Unfetchable
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Cutover, Expire, Missing
from kestrel.timeline.timeline import Timeline
from kestrel.workers.scales import LEAST_SCALE

DUTY = "slow path"
LOOK_EVERY_S = 0.1
FULL_STEPS_FROM_BYTES = 2048 * limits.MIB
"""With less free on the disk, steps are smaller in proportion."""
LONGEST_HOLD_MS = 7 * 86_400_000
EXPIRY_SPEED = 10
"""The retention floor rises at most this many times as fast as time passes, so clocks that jump delete little."""


class _Begun(NamedTuple):
    """A step that is not yet published."""

    job: Step
    parts: Parts
    cutover: asyncio.Task[Cutover]

    def end(self) -> None:
        self.cutover.cancel()
        self.cutover.add_done_callback(lambda task: task.cancelled() or task.exception())
        self.parts.unpublished.release()


async def step(node: Host, partition: Home, patience: Patience) -> bool:
    """Archive and recount the next stretch of the log, copy the files to the replicas, and only then cut over."""
    with node.workers.scales.attempt("step", partition.number) as scale:
        async with partition.stepping:
            own = LocalArchiver(node, partition, patience)
            return await _steps(node, partition, own, min(scale, _scale_for_disks(node, partition)))


def _scale_for_disks(node: Host, partition: Home) -> float:
    """A step's files are written before its log is freed, and each partition may have several steps under way."""
    free, leader = node.wal.free_bytes, partition.replica.leader
    if leader and leader.followers_full:
        free = min(free, limits.FREE_DISK_BYTES // 2)
    return max(LEAST_SCALE, free / FULL_STEPS_FROM_BYTES)


async def _steps(node: Host, partition: Home, own: Archiver, scale: float) -> bool:
    """If another step is due before this one is published, each shard begins it as soon as it is free.

    They are published in order. If one is not, those after it are dropped. See `journal/steps-that-overlap.md`.
    """
    if (bounds := turns.next_step(partition, scale)) is None:
        return False
    begun, timeline = deque([_begin(node, partition, own, bounds, ())]), partition.timeline
    try:
        while begun:
            while not (await asyncio.wait([begun[0].cutover], timeout=LOOK_EVERY_S))[0]:
                if len(begun) < STEPS_AT_ONCE and (bounds := _step_after(partition, begun[-1].job, scale)):
                    begun.append(_begin(node, partition, own, bounds, begun))
            if not await _publish(node, partition, own, begun[0], scale):
                return False
            if timeline.archived != begun[0].job.through:
                break
            begun.popleft().end()
        return True
    finally:
        for each in begun:
            each.end()


def _step_after(partition: Home, last: Step, scale: float) -> Bounds | None:
    """Shards meet at closings and resizes, for whoever wants the archive to stand still, and in any trouble."""
    timeline = partition.timeline
    is_last = last.close_until > last.closed_until or last.ends_era or partition.stepping.waiting
    is_broken = any(stripe.broken for stripe in timeline.spread.archiving.stripes)
    if is_last or is_broken or timeline.absent or timeline.deferred or DUTY in partition.trouble:
        return None
    return partition.state.step_after(last.through, scale)


def _begin(node: Host, partition: Home, own: Archiver, bounds: Bounds, earlier: Iterable[_Begun]) -> _Begun:
    timeline, parts = partition.timeline, Parts(node, (each.parts for each in earlier))
    job = Step(
        partition=partition.number,
        settings=timeline.settings,
        after=bounds.after,
        through=bounds.through,
        through_time=bounds.through_time,
        closed_until=timeline.exact_until,
        close_until=bounds.close_until,
        switched=timeline.switched,
        schedule=list(timeline.fold_schedule()),
        files=(),
        entries=partition.log.locate(bounds.after, bounds.through),
        ends_era=bounds.through == timeline.spread.archiving.until,
    ).with_files(timeline)
    return _Begun(job, parts, asyncio.create_task(_archive(node, partition, own, job, parts)))


async def _publish(node: Host, partition: Home, own: Archiver, step: _Begun, scale: float) -> bool:
    """Logs the step's result, or else what kept it from one. Returns whether the next step may begin at once."""
    timeline = partition.timeline
    try:
        cutover = step.cutover.result()
        cutover = replace(cutover, files=await step.parts.unpublished.confirm(cutover.files))
    except Outrun:
        return True
    except DefinitionFailed as error:
        if may_exempt(partition, found := at_fault(timeline, error)):
            return await partition.propose(exempting(timeline, found))
        raise
    except Fetching as error:
        return await partition.propose(Missing(error.names))
    except Unfetchable as error:
        partition.trouble.note(DUTY, error)
        return await step_without(node.files.fetch, partition, error.names, partition.replica.route.nodes)
    if (published := await partition.propose(cutover)) and _may_seal(partition, step.job):
        await turns.wait_to_seal(partition, scale)
        await seal_parts(node, partition, own, step.job, step.parts)
    return published


async def _archive(node: Host, partition: Home, own: Archiver, job: Step, parts: Parts) -> Cutover:
    """The home's part runs beside the stripes'. If it needs their counts, it runs beside their copying."""

    async def own_part(job: Step) -> list[Cutover]:
        if job.closed_until < job.close_until and timeline.has_striped_windows:
            written = await written_by_stripes(node, timeline, parts)
            job = replace(job, striped_counts=await count_closing(node, partition, job, written))
        return [await run_part(own, timeline, job, parts)]

    timeline = partition.timeline
    if partition.has_unchecked_stripes_from_before_loss:
        # Their workers would go on from steps that this log has forgotten.
        raise Unavailable("the next round has yet to tell the stripes that this log has lost records")
    if not timeline.spread.archiving.stripes:
        return (await own_part(job))[0]
    others, (first,) = await all_of([run_parts(node, timeline, job, parts), own_part(job)])
    return join(first, others)


def _may_seal(partition: Home, job: Step) -> bool:
    """Whether the step has ended a generation of ids. A seal that fails is covered by the next."""
    timeline, generation = partition.timeline, partition.timeline.settings.generation
    absent = *job.absent, *timeline.absent.values()
    incomplete = any(each.hides(timeline.exact_until, END_OF_TIME) for each in absent)
    ended = generation(timeline.exact_until) > generation(job.closed_until)
    return ended and not incomplete and not partition.node.wal.full


async def compact_once(node: Host, partition: Home) -> bool:
    timeline = partition.timeline
    await summaries(timeline.table, worth_a_look, "archive")
    if (job := plan_compaction(timeline)) is None:
        return False
    return await merge_and_publish(node, partition, LocalArchiver(node, partition), job, timeline.table.size())


async def merge_and_publish(node: Host, home: Home, archiver: Archiver, job: Job, held_bytes: int) -> bool:
    async with Unpublished(node) as unpublished:
        rewrite = await archiver.merge(job, held_bytes, unpublished)
        return await home.propose(replace(rewrite, added=await unpublished.confirm(rewrite.added)))


async def backfill(node: Host, partition: Home) -> bool:
    async def spread(files: Iterable[FileRef]) -> tuple[FileRef, ...]:
        return tuple(await node.files.spread_or_delete(list(files), partition.replica.route.nodes, Urgency.REPAIR))

    dropped, replicas = partition.state.dropped_lists, partition.replica.route.nodes
    if dropped and await partition.propose(missing(partition.timeline, dropped, replicas)):
        return True
    with node.workers.scales.attempt("replay", partition.number) as scale:
        backfiller = Backfiller(partition, node.files.fetch, partial(node.workers.run, "compact"), spread, scale)
        return await backfiller.work(node.files.lost(partition.number))


async def expire(node: Host, partition: Home, awaited: int) -> bool:
    """The minutes from `awaited` on stay."""
    earned = int(EXPIRY_SPEED * (node.now().monotonic - partition.expired_at) / 60)
    record = plan_expiry(partition.timeline, awaited, earned)
    return record is not None and await partition.propose(record)


def plan_expiry(timeline: Timeline, awaited: int, earned: int) -> Expire | None:
    """Only a cut raises a floor by more than `earned` minutes."""
    floor = min(timeline.expirable(), awaited)
    if is_cut := timeline.floor < (cut := min(floor, cut_floor(timeline))):
        floor = cut
    else:
        if timeline.replay:
            floor = min(floor, max(timeline.replay.start, floor - longest_hold(timeline.settings)))
        floor = max(timeline.floor, min(floor, timeline.floor + earned))
    record, rise = Expire(floor, overtakes=True, spares=True), floor - timeline.floor
    if timeline.change and timeline.change.counts:
        old, allowed = timeline.counts_floor, timeline.counts_expirable(floor)
        is_cut |= old < (cut := min(allowed, timeline.change.counts_floor))
        new = max(cut, min(allowed, old + earned))
        record, rise = replace(record, counts_floor=new), max(rise, new - old)
    stride = min(60, max(1, timeline.settings.retention_ms // MINUTE_MS // 100))
    return record if is_cut or rise >= stride else None


def cut_floor(timeline: Timeline) -> int:
    """How far the last change of settings may raise the floor at once."""
    return min(timeline.expirable(), timeline.change.floor) if timeline.change else 0


def longest_hold(settings: Settings) -> int:
    """For how many minutes retention waits for an unfinished replay."""
    return min(LONGEST_HOLD_MS, settings.retention_ms) // MINUTE_MS
