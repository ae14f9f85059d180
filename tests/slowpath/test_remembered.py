"""A step asks its fold about late records, and finds what a search of the whole archive would."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

import pytest

from kestrel.archive import index, runs
from kestrel.settings import MINUTE_MS, Settings
from kestrel.slowpath import remembered, step
from kestrel.slowpath.step import forget_partition, run_step
from tests.slowpath.full_search import beside_full_search
from tests.slowpath.test_runs import Sealing
from tests.slowpath.traffic import RULE_SETS, Traffic
from tests.slowpath.world import MIDNIGHT, event

DEDUP, EVENTS = 3, 20


@pytest.fixture(autouse=True)
def small_runs(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(runs, "LEAST_IDS", 10)
    monkeypatch.setattr(remembered, "DEMAND_RECORDS", EVENTS)


@pytest.fixture
def coverage() -> Iterator[Counter]:
    """How often some records were known by their minutes, known from a run, or unknown."""
    seen, covers = Counter[str](), remembered.Remembered.covers

    def counting(self, records, share):
        is_covered = covers(self, records, share)
        seen["minutes" if records.start >= self.since else "run" if is_covered else "unknown"] += 1
        return is_covered

    with patch.object(remembered.Remembered, "covers", counting):
        yield seen


@pytest.mark.parametrize("seed", range(8))
def test_late_records_get_the_verdicts_of_the_full_search(tmp_path: Path, tiny_sizes, coverage, seed: int) -> None:
    traffic, sent = Traffic(seed), []
    random, dedup, lateness = traffic.random, [3, 1, 2, 7][seed % 4], [5000, 2 * MINUTE_MS][seed // 4 % 2]
    world = Sealing(tmp_path, Settings(1, lateness, MINUTE_MS, dedup * MINUTE_MS), random.choice(RULE_SETS))
    with beside_full_search():
        for _ in range(50):
            now = world.now_ms // MINUTE_MS
            new = [traffic.draw(now - random.choice([0] * 12 + [*range(6)]), now - 12, now) for _ in range(12)]
            again = random.sample(sent[-200:], min(len(sent), 4))
            moved = [
                each | {"time": each["time"] + random.randint(-dedup - 1, dedup + 1) * MINUTE_MS} for each in again
            ]
            sent += (batch := [*new, *again[:2], *(each for each in moved if each["time"] <= world.now_ms)])
            world.send(*random.sample(batch, len(batch)))
            world.wait(random.choice([0, 0.3, 0.5, 1]))
            upset = random.randrange(16)
            if upset == 0:
                forget_partition(world.store, 0)
            elif upset == 1:
                run_step(world.store, world.next_step())  # It is never published.
            elif upset == 2:
                world.compact()
            elif upset == 3:
                super(Sealing, world).step(defers=True)
                continue
            world.settle()
        world.wait(20)
        world.settle()
    world.check()
    assert coverage.keys() == {"minutes", "run", "unknown"}


def busy_world(root: Path) -> Sealing:
    world = Sealing(root, Settings(1, 10_000, MINUTE_MS, DEDUP * MINUTE_MS))
    world.wait(0.5)
    for _ in range(10):
        pass_minute(world)
    return world


def pass_minute(world: Sealing) -> None:
    minute = world.now_ms // MINUTE_MS
    world.send(*(event(f"{minute}-{number}", minute) for number in range(EVENTS)))
    world.wait(1)
    world.settle()


def probes_for_late_events(world: Sealing, minute: int) -> int:
    """Half of them are resends of events that came on time."""
    world.send(*(event(f"{kind}-{n}", minute) for kind in (minute, f"new-{len(world.log)}") for n in range(EVENTS)))
    with patch.object(index, "probe", wraps=index.probe) as probe:
        world.settle()
    world.check()
    return probe.call_count


@pytest.mark.parametrize("minutes_late", [1, 2])
def test_events_that_have_just_missed_their_windows_are_not_looked_for_in_the_archive(tmp_path, minutes_late) -> None:
    world = busy_world(tmp_path)
    assert probes_for_late_events(world, world.timeline.exact_until - minutes_late) == 0


def test_nor_are_those_of_a_backlog_that_grows(tmp_path: Path) -> None:
    world = busy_world(tmp_path)
    minute = world.timeline.exact_until - 1
    for _ in range(remembered.MOST_MINUTES - 1):
        assert probes_for_late_events(world, minute) == 0
        pass_minute(world)


@pytest.mark.parametrize("is_in_demand", [False, True])
def test_a_run_is_closed_in_the_end(tmp_path: Path, is_in_demand: bool) -> None:
    world = busy_world(tmp_path)
    run, kept = world.timeline.runs[0], lambda: step._rolling[world.store.root, 0].memory._kept
    for _ in range(1 + (remembered.MOST_MINUTES if is_in_demand else remembered.IDLE_MINUTES)):
        assert Path(run.file.name).name in kept()
        if is_in_demand:
            probes_for_late_events(world, run.file.start)
        pass_minute(world)
    assert Path(run.file.name).name not in kept()


def test_a_new_worker_searches_the_minutes_that_it_never_knew(tmp_path: Path) -> None:
    world = busy_world(tmp_path)
    forget_partition(world.store, 0)
    minute = world.timeline.exact_until - 1
    assert minute - DEDUP >= MIDNIGHT
    world.send(event(f"{minute - DEDUP}-0", minute))
    world.settle()
    world.check()
    assert ("a", "c", minute) in world.expected() and world.duplicates()[world.log[-1][0]]


def test_a_deferred_record_is_no_duplicate_of_a_later_copy_that_the_fold_knows(tmp_path: Path) -> None:
    world = busy_world(tmp_path)
    first = world.timeline.exact_until - DEDUP - 1
    world.send(event("twice", first), event("twice", first + 2))
    assert super(Sealing, world).step(defers=True).deferred
    with beside_full_search():
        world.settle()
    world.check()
