"""Compaction and replay plans, at sizes that only a catalog without files can reach in a test."""

import random
from itertools import count, pairwise, product

import pytest
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive import sharing
from kestrel.counting.epoch import Epoch, Rules
from kestrel.errors import Invalid
from kestrel.files.drafts import staged_blocks
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS, Settings
from kestrel.slowpath import compaction
from kestrel.slowpath.compaction import MANY_FILES, plan_compaction, plan_for_stripes
from kestrel.slowpath.replay import LONG_TASK_RECORDS, TASK_RECORDS, plan_tasks
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Expire
from kestrel.timeline.spans import Span, overwrite
from kestrel.timeline.stripes import Stripe
from kestrel.timeline.timeline import Timeline
from tests.slowpath.world import MIDNIGHT, World, event

OLD = MIDNIGHT - 100


class Catalog:
    """A timeline's files, merged on paper."""

    def __init__(self) -> None:
        self.timeline = Timeline(Settings())
        self.written = self.rewritten = 0
        self._names = count()

    def add(self, kind: str, rows: int, start: int, end: int, level: int = 0) -> None:
        self.timeline.position += 1
        name = f"0/{next(self._names)}"
        file = FileRef(f"{name}.{kind}", kind, 35 * rows, b"", rows, start, end, 1, 1, 1, level, self.timeline.position)
        self.timeline.files[file.name] = file
        if kind == "archive":
            self.timeline.files[f"{name}.index"] = replace(file, name=f"{name}.index", kind="index")
            self.written += 0 if level else rows
            self.rewritten += rows if level else 0

    def close(self, minute: int) -> None:
        timeline = self.timeline
        timeline.spans = overwrite(timeline.spans, Span(minute, minute + 1, timeline.position, 0, "close"))
        timeline.exact_until = minute + 1
        while job := plan_compaction(timeline):
            inputs = [timeline.files.pop(file.name) for file in job.files]
            merged = [file for file in inputs if file.kind != "index"]
            assert len(merged) > 1
            extent = min(file.start for file in merged), max(file.end for file in merged)
            self.add(merged[0].kind, sum(file.rows for file in merged), *extent, level=1)


@pytest.mark.parametrize(("step_rows", "most_files", "most_rewrites"), [(3, 2, 40), (5000, 4, 4), (1_000_000, 260, 2)])
def test_a_day_ends_as_few_files_after_few_rewrites(step_rows: int, most_files: int, most_rewrites: int) -> None:
    catalog, rng = Catalog(), random.Random(1)
    for minute in range(DAY_MINUTES + 300):
        for _ in range(4 if minute < DAY_MINUTES else 0):
            catalog.add("archive", rng.randint(step_rows * 3 // 4, step_rows * 5 // 4), minute, minute + 1)
        catalog.add("block", min(step_rows, 20_000), minute, minute + 1)
        catalog.close(minute)
        assert len(catalog.timeline.select("archive")) <= most_files + 64
        assert len(catalog.timeline.select("block")) <= 24
    assert len(catalog.timeline.select("archive", 0, DAY_MINUTES)) <= most_files
    assert len(catalog.timeline.select("block", 0, DAY_MINUTES)) <= 3
    assert catalog.rewritten <= most_rewrites * catalog.written


def test_a_busy_day_after_quiet_ones_begins_a_task() -> None:
    catalog, today = Catalog(), 20 * DAY_MINUTES
    catalog.add("archive", 50_000, 0, today)
    catalog.add("archive", 3_000_000, today + 100, today + 102)
    assert plan_tasks(catalog.timeline.select("archive"), [(0, END_OF_TIME)], 0, 1) == [
        (0, today),
        (today, END_OF_TIME),
    ]


def test_staged_blocks_are_left_alone_and_hidden_rows_are_dropped(world: World) -> None:
    world.send(event("x", OLD - 1), event("y", OLD))
    world.settle()
    world.begin(Rules(), OLD)
    for n in range(5):
        world.send(event(str(n), OLD))
        world.settle()
        world.stage()
    staged = [file for file in world.files("block") if file.epoch == 2]
    world.compact()
    assert [file for file in world.files("block") if file.epoch == 2] == staged

    world.activate()
    world.wait(5)
    world.settle()
    world.switch()
    for n in range(4):
        world.send(event(f"older {n}", OLD - 1))
        world.settle()
    world.compact()
    assert {(file.epoch, file.start, file.end) for file in world.files("block")} == {
        (1, OLD - 1, OLD),
        (2, OLD, OLD + 1),
    }
    world.check()


@pytest.mark.parametrize("day_rows", [1, 2_000_000, 6_000_000_000])
def test_tasks_tile_the_gaps_and_are_small(day_rows: int) -> None:
    starts = range(MIDNIGHT, MIDNIGHT + 10 * DAY_MINUTES, DAY_MINUTES)
    files = [FileRef(f"0/{at}", "archive", 1, b"", day_rows, at, at + DAY_MINUTES, 1, 100) for at in starts]
    gaps = [(0, MIDNIGHT + 77), (MIDNIGHT + 3000, END_OF_TIME)]
    tasks = plan_tasks(files, gaps, 0, 100)
    assert (tasks[0][0], tasks[-1][1]) == (0, END_OF_TIME)
    assert [(end, start) for (_, end), (start, _) in pairwise(tasks) if end != start] == [(gaps[0][1], gaps[1][0])]
    lengths = [min(end, starts.stop) - max(start, MIDNIGHT) for start, end in tasks]
    assert min(lengths) > 0
    assert max(lengths) * day_rows / DAY_MINUTES <= TASK_RECORDS
    assert len(tasks) <= 12 + 2 * 10 * day_rows / TASK_RECORDS
    assert plan_tasks(files, gaps, 100, 200) == gaps


def test_a_task_with_sums_and_views_holds_no_more_rows_than_one_without() -> None:
    days = range(MIDNIGHT, MIDNIGHT + 2 * DAY_MINUTES, DAY_MINUTES)
    files = [FileRef(f"0/{at}", "archive", 1, b"", 20_000_000, at, at + DAY_MINUTES, 1, 100) for at in days]
    epoch = Epoch(2, sums={"impression": "price"}, views={"geo": ("country",), "ads": ("creative",)})
    tasks = plan_tasks(files, [(days.start, days.stop)], 0, 100, [(0, epoch)])
    assert 6 * max(end - start for start, end in tasks) * 20_000_000 / DAY_MINUTES <= LONG_TASK_RECORDS * 1.01


def test_expired_records_are_not_carried_into_merged_files(world: World) -> None:
    world.timeline.settings = replace(world.timeline.settings, retention_ms=90 * MINUTE_MS)
    for n in range(16):
        world.send(event(f"expiring {n}", MIDNIGHT - 89), event(f"kept {n}", MIDNIGHT - 50))
        world.settle()
    world.wait(10)
    world.settle()
    world.publish(Expire(world.timeline.expirable()))
    world.compact()
    assert [(file.rows, file.start) for file in world.files("archive")] == [(16, MIDNIGHT - 50)]
    assert {file.start for file in world.files("block")} == {MIDNIGHT - 50}


def test_quiet_days_share_files_and_busy_ones_do_not(world: World, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(sharing, "BUSY_DAY_ROWS", 10)
    days = range(MIDNIGHT - 70 * DAY_MINUTES, MIDNIGHT - DAY_MINUTES, DAY_MINUTES)
    world.send(*(event(str(n), days[40] + n) for n in range(10)))
    for day in days:
        world.send(event("x", day + 700))
        world.settle()
    for minutes in (1, 70):
        world.wait(minutes)
        world.settle()
    world.compact()
    assert (days[40], days[40] + 701) in {(file.start, file.end) for file in world.files("block")}
    assert len(world.files("block")) <= 4
    assert len(world.files("archive")) <= 11
    world.check(list(days), [day + 345 for day in days], [days[3] + 700, days[3] + 701])
    world.replay(Rules(), days[5])
    assert len([file for file in world.files("block") if file.epoch == 2]) <= 5
    world.check(list(days))


def test_an_answer_past_the_limit_is_refused(world: World, monkeypatch: pytest.MonkeyPatch) -> None:
    world.send(*(event(str(n), OLD, campaign=str(n), time=(OLD + n % 2) * MINUTE_MS) for n in range(6)))
    world.settle()
    monkeypatch.setattr(limits, "ROWS_IN_ANSWER", 5)
    assert len(world.read("a", [OLD, OLD + 1])[0].campaigns) == 3
    with pytest.raises(Invalid, match="one campaign"):
        world.read("a", [OLD, OLD + 2])


def test_the_first_rounds_blocks_are_merged_before_the_switch_if_files_are_many(world, tiny_sizes, monkeypatch):
    monkeypatch.setattr(compaction, "MANY_FILES", 0)
    world.send(*(event(str(n), OLD + n % 80, publisher=f"p{n % 3}") for n in range(6000)))
    world.wait(30)
    world.settle()
    world.compact()
    world.begin(Rules(block_publishers=("p1",)), OLD)
    world.stage(most_tasks=30)
    before = len(staged_blocks(world.timeline))
    assert world.compact() and len(staged_blocks(world.timeline)) < before / 2
    world.check()
    world.activate()
    world.switch()
    world.check()


def full_archives(minutes: int, shares: int, listed: int) -> Timeline:
    """Each share has filled an archive in each of the last minutes. Other files make up the number listed."""
    timeline = Timeline(Settings(), exact_until=MIDNIGHT + minutes)
    timeline.spread.stripes = [Stripe(1024 * (1 + share), 0) for share in range(shares)]
    for minute, share, kind in product(range(MIDNIGHT, MIDNIGHT + minutes), range(shares), ("archive", "index")):
        name = f"0/{minute}-{share}.{kind}"
        timeline.files[name] = FileRef(name, kind, 10**9, b"", 29_000_000, minute, minute + 1, share=(share, shares))
    other = FileRef("", "books", 1, b"", 1, 0, 1)
    timeline.files |= {f"0/{number}": other for number in range(listed - len(timeline.files))}
    return timeline


def test_a_partition_with_very_many_files_has_its_stripes_join_their_full_archives_by_eight():
    assert not plan_for_stripes(full_archives(300, 2, MANY_FILES))
    timeline = full_archives(300, 2, 2 * MANY_FILES)
    while jobs := plan_for_stripes(timeline):
        for stripe, job in jobs.items():
            assert {timeline.spread.keeper_of(file.share) for file in job.files} == {stripe}
            inputs = [timeline.files.pop(file.name) for file in job.files]
            assert [file.kind for file in inputs] == 8 * ["archive"] + 8 * ["index"]
            for file in inputs[0], inputs[8]:
                timeline.files[file.name] = replace(file, rows=8 * file.rows, size=8 * file.size, end=inputs[7].end)
    left = [timeline.exact_until - file.end for file in timeline.select("archive") if not file.is_joined]
    assert 60 < max(left) < 90 and not plan_compaction(timeline)


def test_no_archive_is_joined_once_it_has_moved_away():
    assert not plan_for_stripes(replace(full_archives(300, 2, 2 * MANY_FILES), exact_until=MIDNIGHT + 3 * DAY_MINUTES))
