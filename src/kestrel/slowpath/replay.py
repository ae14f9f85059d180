"""Recounts history under a new epoch, in small tasks."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Container, Iterable, Iterator, Sequence
from dataclasses import replace

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from kestrel import limits
from kestrel.archive import packing, sharing
from kestrel.archive.minutes import Minutes
from kestrel.archive.repeats import find_duplicates, is_unjudged
from kestrel.archive.scan import END_OF_LOG, ScanPart, Selection
from kestrel.archive.series import Series, distinct
from kestrel.archive.tally import (
    Counted,
    batches_of,
    caps_clicks,
    count_apart,
    prime_parts,
    with_overflow,
    write_blocks,
)
from kestrel.counting.caught import Caught, added
from kestrel.counting.columns import Columns
from kestrel.counting.definition import COUNT_NAMES, Counter
from kestrel.counting.epoch import IDENTITY, Epoch, Exemption, Schedule, without_reports
from kestrel.counting.explaining import Catcher
from kestrel.counting.identities import own_ranges
from kestrel.counting.screening import Raising, exemptions_of, screen
from kestrel.counting.shares import Share
from kestrel.errors import JobKilled
from kestrel.files.slices import summaries
from kestrel.settings import DAY_MINUTES, Settings
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline
from kestrel.timeline.unjudged import coarsened
from kestrel.workers.scales import Scales

TASK_RECORDS = 32_000_000
"""Larger tasks take more memory and save no time."""
SHARED_TASK_RECORDS = 12_000_000
LONG_TASK_RECORDS = 6_000_000
"""The most for a task of over an hour. Its counts are held in memory, and quiet minutes have nearly one per record."""
FEW_RECORDS = 500_000
"""A task ends with its day, whose files lie together, unless it has fewer records than this or days share files."""
FAILED_CALLS = 120
"""A task gives up a custom rule that fails more calls than this."""
_PLANNED_AT_ONCE = 32

Extents = NDArray[np.number]
"""A row for each archive: its records, start, end, first and last."""


def plan_tasks(
    files: Iterable[FileRef],
    gaps: Iterable[tuple[int, int]],
    after: int,
    through: int,
    schedule: Schedule = (),
    scale: float = 1,
) -> list[tuple[int, int]]:
    """Ranges of minutes that tile the gaps, sized by the records that they hold in the positions (after, through]."""
    return list(each_task(extents_of(files), gaps, after, through, schedule, scale=scale))


def extents_of(files: Iterable[FileRef]) -> Extents:
    return np.array([(f.rows, f.start, f.end, f.first, f.last) for f in files if f.kind == "archive"]).reshape(-1, 5)


def extents_in(timeline: Timeline, start: int, end: int) -> Extents:
    """`extents_of` the archives in some minutes. It is quick after a `survey`."""
    extents = np.concatenate([np.empty((0, 5)), *(day.summary(extents_of) for day in timeline.table.days("archive"))])
    within: Extents = extents[(extents[:, 1] < end) & (extents[:, 2] > start)]
    return within


async def survey(timeline: Timeline, start: int, end: int) -> Extents:
    """`extents_in`, for a node's loop."""
    await summaries(timeline.table, extents_of, "archive")
    return extents_in(timeline, start, end)


async def plan_slowly(timeline: Timeline, gaps: Sequence[Range], scale: float = 1) -> list[Range]:
    """`plan_tasks` over all that is archived, for a node's loop."""
    if not gaps:
        return []
    extents, tasks = await survey(timeline, gaps[0][0], gaps[-1][1]), []
    for task in each_task(extents, gaps, 0, timeline.archived, timeline.schedule, scale=scale):
        tasks.append(task)
        if len(tasks) % _PLANNED_AT_ONCE == 0:
            await asyncio.sleep(0)
    return tasks


async def run_in_tasks(
    scales: Scales, partition: int, timeline: Timeline, minutes: Range, run: Callable[[Range], Awaitable[None]]
) -> None:
    """For audits and other recounts. It runs the tasks in order, and plans smaller ones if one is killed."""
    start, end = minutes
    while start < end:
        scale = scales.of("audit", partition)
        try:
            for task in await plan_slowly(timeline, [(start, end)], scale):
                await run(task)
                start = task[1]
        except JobKilled:
            if not scales.halve("audit", partition, scale):
                raise


def each_task(
    extents: Extents,
    gaps: Iterable[Range],
    after: int,
    through: int,
    schedule: Schedule,
    nodes: int = 1,
    scale: float = 1,
) -> Iterator[Range]:
    """`plan_tasks`, one at a time. Tasks are smaller if there would be too few for that many nodes.

    `scale` is the fraction of the most records that a task may have. It has one minute at least.
    """
    if not len(archives := extents[(extents[:, 4] > after) & (extents[:, 3] <= through)]):
        yield from gaps
        return
    minutes, totals = records_until(archives, after, through)
    # A task holds its counts in memory. With sums or views, a record counts once for each row that it may make.
    rows = max((epoch.rows_for_an_event() for _, epoch in schedule if epoch.has_measures()), default=1)
    most = TASK_RECORDS if nodes == 1 else min(TASK_RECORDS, max(SHARED_TASK_RECORDS, totals[-1] * rows / nodes))
    most, most_if_long = min(most, scale * TASK_RECORDS) / rows, scale * LONG_TASK_RECORDS / rows

    def reach(records: float) -> int:
        return int(np.interp(records, totals, minutes, right=2**31))

    def first_busy_day(after_minute: int, end: int) -> int:
        """It gets a block of its own, and its many records sort quicker among few minutes."""
        days = np.arange(_next_multiple(after_minute, DAY_MINUTES), end + 1, DAY_MINUTES)
        return int(min(days[:-1][np.diff(np.interp(days, minutes, totals)) > FEW_RECORDS], default=end))

    for start, gap_end in gaps:
        while start < gap_end:
            before = np.interp(start, minutes, totals)
            first, enough = max(start, reach(before + 1)), reach(before + FEW_RECORDS)
            shared = (enough - first) * sharing.BUSY_DAY_ROWS > FEW_RECORDS * DAY_MINUTES
            # No block crosses a period's end, so a task that did would only have to split its counts.
            end = _next_multiple(first, sharing.BLOCK_PERIOD)
            end = min(end, first_busy_day(first, end) if shared else _next_multiple(enough, DAY_MINUTES))
            end = min(end, reach(before + most), max(first + 60, reach(before + most_if_long)))
            end = gap_end if end >= minutes[-1] else min(gap_end, max(start + 1, end))
            yield start, end
            start = end


def _next_multiple(minute: int, period: int) -> int:
    return (minute // period + 1) * period


def records_until(archives: Extents, after: int, through: int) -> tuple[np.ndarray, np.ndarray]:
    """Minutes, and about how many records lie before each, if every file's records are spread evenly."""
    rows, start, end, first, last = archives.astype(float).T
    share = (np.minimum(last, through) - np.maximum(first - 1, after)) / (last - first + 1)
    rate = rows * share / (end - start)
    minutes, at = np.unique(np.append(start, end), return_inverse=True)
    rates = np.bincount(at, np.append(rate, -rate)).cumsum()[:-1].clip(0)
    return minutes, np.append(0, (rates * np.diff(minutes)).cumsum())


def screen_range(
    store: FileStore,
    settings: Settings,
    files: Sequence[FileRef],
    epoch: Epoch,
    after: int,
    through: int,
    start: int,
    end: int,
) -> tuple[Exemption, ...]:
    """The further exemptions without which `count_range` could hang, crash or run out of memory."""
    margin = settings.dedup_minutes if own_ranges([(0, epoch)], start, end) else 0
    selection = Selection(Minutes(start, end).widen(margin), after, through)
    batches = (selection.open(part).events() for part in selection.parts(store, files))
    return screen_batches(batches, settings, epoch, after, through, start, end)


def screen_batches(
    batches: Iterable[Columns], settings: Settings, epoch: Epoch, after: int, through: int, start: int, end: int
) -> tuple[Exemption, ...]:
    """They hold the positions (after, through], and are to be counted in the minutes [start, end)."""
    margin, patience = settings.dedup_minutes, FAILED_CALLS
    room = limits.RULE_EXEMPTIONS - len(without_reports(epoch.exempt))
    single: list[Exemption] = []
    given_up: list[Exemption] = []
    raised: dict[tuple[str, str], dict[int, int]] = defaultdict(lambda: defaultdict(int))
    for batch in batches:
        events = batch.exempting((*epoch.exempt, *given_up))
        for finding in screen(epoch, events, start, end, patience, margin):
            rule, records, failed_calls = finding
            patience = max(0, patience - failed_calls)
            if isinstance(finding, Raising):
                for each in exemptions_of(events, finding, events.position()[records].tolist()):
                    raised[rule, each.advertiser][each.start] += 1
            elif records is None or len(single) + len(records) > room:
                single = [each for each in single if each.rule != rule]
                # An identity could not tell a later copy of these records, since they are known by their ids.
                last = END_OF_LOG if rule.endswith(IDENTITY) else through
                given_up.append(Exemption(rule, after + 1, last, start, end))
            elif records:
                single += exemptions_of(events, finding, events.position()[records].tolist(), margin)
    return (*single, *given_up, *(each for key, by_minute in raised.items() for each in _reports(*key, by_minute)))


def _reports(rule: str, advertiser: str, raised: dict[int, int]) -> Iterator[Exemption]:
    for start, end in coarsened((minute, minute + 1) for minute in raised):
        events = sum(count for minute, count in raised.items() if start <= minute < end)
        yield Exemption(rule, 0, 0, start, end, advertiser, events).as_report()


class ShareCounts(Struct, frozen=True):
    """What `count_range` would find in the archives of one share."""

    share: Share
    counts: bytes
    events: int
    caught: Caught


def count_range(
    store: FileStore,
    partition: int,
    settings: Settings,
    files: Sequence[FileRef],
    epoch: Epoch,
    after: int,
    through: int,
    start: int,
    end: int,
    explain: bool = False,
    counted: Sequence[ShareCounts] = (),
) -> tuple[tuple[FileRef, ...], int, Caught]:
    """Blocks of what the records in (after, through] and [start, end) add under the epoch.

    Also how many records there are, and, to `explain`, which rules catch how many.
    """
    own = {file.share for file in files} - {each.share for each in counted}
    selection = Selection(Minutes(start, end), after, through)
    counts, events, caught = _count(store, settings, files, own, epoch, selection, explain)
    events, caught = events + sum(each.events for each in counted), added(caught, *(each.caught for each in counted))
    if not (tables := [packing.unpack(each.counts) for each in counted if each.counts]):
        return counts.write(store, partition, [(0, epoch)]), events, caught
    others = (Series.from_table(table, COUNT_NAMES, np.add) for table in tables)
    total = with_overflow(Series.merge([counts.whole(), *others], np.add))
    return write_blocks(store, partition, [(0, epoch)], {"counts": total}), events, caught


def count_share(
    store: FileStore,
    settings: Settings,
    files: Sequence[FileRef],
    epoch: Epoch,
    after: int,
    through: int,
    start: int,
    end: int,
    explain: bool,
    share: Share,
) -> ShareCounts:
    """A share has no clicks, so no cap ties its counts to those of others."""
    selection = Selection(Minutes(start, end), after, through)
    counts, events, caught = _count(store, settings, files, {share}, epoch, selection, explain)
    packed = packing.pack(counts.whole().to_table(Counter().table().schema)) if len(counts.basic) else b""
    return ShareCounts(share, packed, events, caught)


def _count(
    store: FileStore,
    settings: Settings,
    files: Sequence[FileRef],
    shares: Container[Share | None],
    epoch: Epoch,
    selection: Selection,
    explain: bool,
) -> tuple[Counted, int, Caught]:
    """The files of other shares only show which records are duplicates."""
    schedule, counter, after = [(0, epoch)], Catcher() if explain else Counter(), selection.after
    parts = selection.parts(store, [file for file in files if file.share in shares])
    verdicts = None
    if is_unjudged(selection, parts, schedule):
        verdicts = find_duplicates(store, settings, files, _narrow(selection, parts) if after else selection, schedule)
    if after and caps_clicks(schedule) and None in shares:
        clicks = _narrow(selection, [part for part in parts if part.group.clicks])
        earlier = replace(clicks, after=0, through=after, only_clicks=True)
        counted = earlier.parts(store, [file for file in files if file.share is None])
        afresh = is_unjudged(earlier, counted, schedule)
        again = find_duplicates(store, settings, files, earlier, schedule) if afresh else None
        prime_parts(counter, earlier, counted, schedule, again)
    counts, events = count_apart(counter, batches_of(selection, parts, schedule, verdicts), schedule)
    return counts, events, counter.caught if isinstance(counter, Catcher) else {}


def _narrow(selection: Selection, parts: Sequence[ScanPart]) -> Selection:
    """To the minutes in which the parts have selected records. In a later round there are few."""
    minutes = [distinct(selection.open(part).events().minute) for part in parts]
    return replace(selection, minutes=Minutes.of(np.concatenate([np.empty(0, np.int64), *minutes])))
