"""A leader's part in a breakdown: it fixes what is to be read and says where that lies, or answers from its counts."""

import asyncio
from itertools import pairwise

import numpy as np
from msgspec import Struct

from kestrel import limits
from kestrel.breakdown.from_counts import Subtotal, add_up, largest, most_events
from kestrel.breakdown.messages import Found, Question, Snapshot
from kestrel.counting.definition import pieces_of
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.schedule import between, number_ranges, outline
from kestrel.errors import Expired
from kestrel.partition.home import Home
from kestrel.serving import source
from kestrel.serving.files import Superseded, read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.overall.messages import RankAdvertisers, Ranked
from kestrel.serving.stream import first_minute
from kestrel.serving.windows import check_kept, check_raw
from kestrel.settings import Settings
from kestrel.slowpath.patience import await_deferred
from kestrel.slowpath.replay import extents_in, records_until, survey
from kestrel.timeline.absences import Range
from kestrel.timeline.files import FileRef, visible
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute
from kestrel.topics import topic

TASK_RECORDS = 8_000_000
"""Small tasks share a worker fairly, and show progress."""


@topic(0xF873DC88)
class AskPlan(Struct, frozen=True):
    partition: int
    question: Question


class Plan(Struct, frozen=True):
    """A log prefix never changes, so all passes agree, whatever is archived, compacted or replayed between them."""

    snapshot: Snapshot
    settings: Settings
    schedule: list[tuple[int, Epoch]]
    through: int
    tasks: list[Range]
    viewed: tuple[str, ...] = ()
    """The fields of all its views."""


@topic(0xAA744103)
class AskArchives(Struct, frozen=True):
    partition: int
    question: Question
    through: int


@topic(0x3CB2FCEE)
class AskAdvertisers(Struct, frozen=True):
    partition: int
    question: Question


class Counted(Struct, frozen=True):
    snapshot: Snapshot
    found: Found


async def plan(node: Host, request: AskPlan) -> Plan:
    source.check_open(node)
    question, partition = request.question, await source.confirmed(node, request.partition)
    await survey(partition.timeline, question.start, question.end)
    await await_deferred(partition)
    timeline, start, end = partition.timeline, question.start, question.end
    _check_readable(timeline, question)
    # An exact minute's saved events are all archived: a late one is only pending until it is.
    whole = end <= timeline.exact_until or not partition.state.unarchived_events
    snapshot = _snapshot(timeline, question, timeline.as_of if whole else timeline.archived_time)
    # Epoch 1 has no rules, so logs leave out its version of the definition. That still decides who is a user.
    first = Epoch(1, definition=node.view.cluster.definition)
    schedule = [(at, first if each == Epoch(1) else each) for at, each in between(timeline.schedule, start, end)]
    tasks = tasks_of(timeline, start, end, question.counts_users)
    return Plan(snapshot, timeline.settings, schedule, timeline.archived, tasks, viewed(timeline.schedule, start, end))


def viewed(schedule: Schedule, start: int, end: int) -> tuple[str, ...]:
    """The fields that a reader may name: those of the views in force, and those that all these minutes have."""

    def fields_of(epoch: Epoch) -> set[str]:
        return {field for fields in epoch.views.values() for field in fields}

    asked = [*map(fields_of, pieces_of(schedule, start, max(start + 1, end)))]
    return tuple(sorted(fields_of(schedule[-1][1]) | set.intersection(*asked)))


def tasks_of(timeline: Timeline, start: int, end: int, counts_users: bool = False) -> list[Range]:
    """One that finds too many users has to be repeated for the rest, so those get fewer records."""
    if start >= end or not len(extents := extents_in(timeline, start, end)):
        return []
    minutes, totals = records_until(extents, 0, timeline.archived)
    before, until = np.interp((start, end), minutes, totals).tolist()
    size = min(TASK_RECORDS, limits.USERS_IN_TASK * 3 // 4) if counts_users else TASK_RECORDS
    records = np.arange(before + size, until, size)
    return list(
        pairwise(sorted({start, end, *np.interp(records, totals, minutes).clip(start, end).astype(int).tolist()}))
    )


async def archives(node: Host, request: AskArchives) -> list[FileRef]:
    await await_deferred(partition := await source.confirmed(node, request.partition))
    timeline, question = partition.timeline, request.question
    _check_readable(timeline, question)
    if timeline.has_lost(request.through):
        raise Superseded("the cluster has lost records since this breakdown began; try again")
    return [file for file in timeline.archives_around(question.start, question.end) if file.first <= request.through]


async def advertisers(node: Host, request: AskAdvertisers) -> Counted:
    source.check_open(node)
    question, partition = request.question, await source.confirmed(node, request.partition)

    async def attempt() -> Counted:
        timeline = partition.timeline
        _check_counts(timeline, question)
        snapshot = _snapshot(timeline, question, timeline.as_of)
        schedule = outline(timeline.schedule, question.start, question.end)
        done = await _add_counts(node, partition, question)
        return Counted(snapshot, await node.workers.read("read", largest, question, done, schedule))

    async with node.workers.turn("read", ""):
        return await with_new_snapshots(attempt)


async def rank(node: Host, request: RankAdvertisers) -> Ranked:
    """For the top of the whole network's counts."""
    partition = await source.partition_for(node, request, request.end)

    async def attempt() -> Ranked:
        timeline = partition.timeline
        start = first_minute(request.start, timeline.counts_floor, timeline.time)
        check_kept(timeline.counts_floor, start := max(start, timeline.counts_floor) if request.clips else start)
        question = Question(start, request.end, ("advertiser",), request.count)
        done = await _add_counts(node, partition, question)
        return Ranked(await node.workers.read("read", most_events, question, done))

    async with node.workers.turn("read", ""):
        return await with_new_snapshots(attempt)


async def _add_counts(node: Host, partition: Home, question: Question) -> Subtotal:
    """Of the timeline as it is now, with the provisional counts as they are while it is read."""
    timeline, start, end = partition.timeline, question.start, question.end
    timeline.check_counted(start, end)
    exact_until, in_force, live = timeline.exact_until, timeline.in_force.number, []
    exact = start, min(end, exact_until)
    blocks = visible(timeline.campaign_blocks(*exact), timeline.schedule, *exact)
    for minute in range(max(start, exact_until), min(end, timeline.settings.first_unreached(timeline.time))):
        if partition.timeline.exact_until > minute or partition.timeline.in_force.number != in_force:
            raise Superseded("windows became exact, or got new rules, while they were being read; try again")
        if len(table := source.fold_of(partition).counter.tallies.table(minute, minute + 1, True, views=False)):
            live.append(table)
            await asyncio.sleep(0)  # All the open minutes at once would hold up the loop that saves events.
    done = Subtotal()
    while not done.rows or done.blocks < len(blocks):
        files = [block for block, _ in done.next_of(blocks)]
        done = await read_files(node, partition, "read", files, add_up, question, done, done.next_of(blocks), live)
        live = []
    return done


def _check_readable(timeline: Timeline, question: Question) -> None:
    _check_counts(timeline, question)
    timeline.check_recountable(question.start, question.end, question.advertiser)


def _check_counts(timeline: Timeline, question: Question) -> None:
    check_raw(timeline, question.start)
    if lost := timeline.incomplete_in(question.start, question.end):
        raise Expired(
            f"an accepted loss may have left the counts from {format_minute(lost[0][0])} to "
            f"{format_minute(lost[-1][1])} too low; leave those minutes out, or read /v1/counts, which marks them"
        )


def _snapshot(timeline: Timeline, question: Question, as_of: int) -> Snapshot:
    epochs = {number for _, _, number in number_ranges(timeline.schedule, question.start, question.end)}
    return Snapshot(question.end <= timeline.exact_until, as_of, sorted(epochs))
