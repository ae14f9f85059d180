"""The slow path as a leader drives it. Each duty does one piece of work, and returns whether there was any."""

from __future__ import annotations

from collections.abc import Iterable
from functools import partial

from msgspec.structs import replace

from kestrel.counting.guarded import DefinitionFailed
from kestrel.errors import Unavailable
from kestrel.files.slices import summaries
from kestrel.files.transfer import Urgency
from kestrel.partition.home import Home
from kestrel.settings import END_OF_TIME, MINUTE_MS, Settings
from kestrel.slowpath.archiver import Archiver, LocalArchiver
from kestrel.slowpath.compaction import Job, plan_compaction, worth_a_look
from kestrel.slowpath.host import Host
from kestrel.slowpath.lost_files import Backfiller, missing, step_without
from kestrel.slowpath.parts import all_of, join, run_part, run_parts, seal_parts
from kestrel.slowpath.patience import Patience
from kestrel.slowpath.step import Step
from kestrel.slowpath.striped_counting import count_closing
from kestrel.slowpath.unpublished import Unpublished
from kestrel.slowpath.untried import at_fault, exempting
from kestrel.storage.missing import Fetching
from kestrel.storage.store import Unfetchable
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Cutover, Expire, Missing
from kestrel.timeline.timeline import Timeline

LONGEST_HOLD_MS = 7 * 86_400_000
EXPIRY_SPEED = 10
"""The retention floor rises at most this many times as fast as time passes, so clocks that jump delete little."""


async def step(node: Host, partition: Home, patience: Patience) -> bool:
    """Archive and recount the next stretch of the log, copy the files to the replicas, and only then cut over."""
    with node.workers.scales.attempt("step", partition.number) as scale:
        return await _step(node, partition, LocalArchiver(node, partition, patience), scale)


async def _step(node: Host, partition: Home, own: Archiver, scale: float) -> bool:
    async with partition.stepping, Unpublished(node) as unpublished:
        bounds, timeline = partition.next_step(scale), partition.timeline
        if bounds is None:
            return False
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
        try:
            cutover = await _archive(node, partition, own, job, unpublished)
            cutover = replace(cutover, files=await unpublished.confirm(cutover.files))
        except DefinitionFailed as error:
            if found := at_fault(timeline, error):
                return await partition.propose(exempting(timeline, found))
            raise
        except Fetching as error:
            return await partition.propose(Missing(error.names))
        except Unfetchable as error:
            partition.trouble.note("slow path", error)
            return await step_without(node.files.fetch, partition, error.names, partition.replica.route.nodes)
        if (published := await partition.propose(cutover)) and _may_seal(partition, job):
            await seal_parts(node, partition, own, job)
        return published


async def _archive(node: Host, partition: Home, own: Archiver, job: Step, unpublished: Unpublished) -> Cutover:
    """The home's part runs beside the stripes', unless it needs theirs."""

    async def own_part(job: Step) -> list[Cutover]:
        return [await run_part(own, timeline, job, unpublished)]

    timeline = partition.timeline
    if partition.has_unheard_survivors:  # Their workers would go on from steps that this log has forgotten.
        raise Unavailable("the next round has yet to tell the stripes that this log has lost records")
    if job.closed_until < job.close_until and timeline.has_striped_windows:
        parts = await run_parts(node, timeline, job, unpublished)
        written = [file for part in parts for file in part.files]
        counts = await count_closing(node, partition, job, written)
        (first,) = await own_part(replace(job, striped_counts=counts))
    elif timeline.spread.archiving.stripes:
        parts, (first,) = await all_of([run_parts(node, timeline, job, unpublished), own_part(job)])
    else:
        parts, (first,) = [], await own_part(job)
    return join(first, parts)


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
