"""Compactions and comparisons hold only so much at a time, and give the same results."""

import contextlib
import random
from types import SimpleNamespace

import pytest

from kestrel.archive import layout
from kestrel.archive.sharing import ARCHIVE_PERIOD, is_scattered
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs import restating
from kestrel.errors import JobKilled
from kestrel.serving.files import read_files
from kestrel.settings import DAY_MINUTES
from kestrel.slowpath import compaction, comparing, replay
from kestrel.timeline.records import BeginEpoch
from kestrel.workers.scales import Scales
from tests.slowpath.world import MIDNIGHT, World, event

START = MIDNIGHT - 40 * DAY_MINUTES


@pytest.fixture
def rewritten(monkeypatch):
    """The rows and decoded bytes that each rewrite has held."""
    held, rewrite = [], compaction.rewrite_records

    def noting(store, partition, readings, *more):
        readings = list(readings)
        groups = [reading.part.group for reading in readings]
        held.append((sum(each.rows for each in groups), sum(each.size for each in groups)))
        return rewrite(store, partition, readings, *more)

    monkeypatch.setattr(compaction, "rewrite_records", noting)
    return held


def compact_at(world: World, scale: float) -> None:
    while job := compaction.plan_compaction(world.timeline):
        world.publish(compaction.compact(world.store, job, scale))


@pytest.mark.parametrize("scale", [1, 1 / 4], ids=["some archives at a time", "some row groups at a time"])
def test_scattered_archives_of_large_events_are_sorted_within_the_bound(world, rewritten, monkeypatch, scale):
    monkeypatch.setattr(compaction, "REWRITE_BYTES", 500_000)
    monkeypatch.setattr(layout, "GROUP_BYTES", 50_000)
    for step in range(compaction.SCATTERED_FILES):
        world.send(*(event(f"{step}-{n}", START + 2 * n * DAY_MINUTES + step, bid="x" * 10_000) for n in range(20)))
        world.step()
    world.wait(5)
    world.settle()
    world.wait(5)
    world.settle()
    first = compaction.compact(world.store, compaction.plan_compaction(world.timeline), scale)
    assert len(first.added) < len(first.removed)  # Bug 1402: each archive became one for every period.
    world.publish(first)
    compact_at(world, scale)
    assert not any(is_scattered(file, ARCHIVE_PERIOD) for file in world.files("archive"))
    assert sum(file.rows for file in world.files("archive")) == len(world.log)
    assert max(size for _, size in rewritten) <= scale * compaction.REWRITE_BYTES
    world.replay(Rules(), START)
    world.check()


@pytest.mark.parametrize("scale", [1, 1 / 8], ids=["some are rewritten", "none fit, so all are spliced"])
def test_archives_of_short_events_are_merged_within_the_bound(world, rewritten, monkeypatch, scale):
    monkeypatch.setattr(compaction, "REWRITE_ROWS", 100)
    for step in range(16):
        world.send(*(event(f"{step}-{n}", MIDNIGHT) for n in range(10)))
        world.step()
    compact_at(world, scale)
    assert len(world.files("archive")) == (7 if scale == 1 else 1)
    assert all(rows <= scale * compaction.REWRITE_ROWS for rows, _ in rewritten)
    world.replay(Rules(), START)
    world.check()


def test_a_comparison_in_many_passes_equals_one_in_a_single_pass(world, monkeypatch):
    draw = random.Random(1025)
    for step in range(3):
        names = [(f"a{draw.randrange(5)}", f"c{draw.randrange(40)}", draw.choice("pq")) for _ in range(200)]
        world.send(
            *(
                event(f"{step}-{n}", START + n * 200, advertiser=advertiser, campaign=campaign, publisher=p, price=n)
                for n, (advertiser, campaign, p) in enumerate(names)
            )
        )
        world.settle()
    world.publish(BeginEpoch(Epoch(2, Rules(("p",)), sums={"impression": "price"}), START))
    world.stage()
    view = world.store, world.files("block"), world.timeline.schedule, 2, START, world.timeline.exact_until, ()
    everyone = restating.compare_totals(*view)
    assert everyone.types and not everyone.abridged

    monkeypatch.setattr(comparing, "HELD_KEYS", 30)
    passes = list(comparing.totals_by_campaign(world.store, comparing.served_and_staged(*view[1:])))
    assert len(passes) > 5 and all(len(side) <= 30 for sides in passes for side in sides)
    assert restating.compare_totals(*view) == everyone

    monkeypatch.setattr(restating, "CAMPAIGNS", 10)
    for name, listed in restating.compare_totals(*view).campaigns.items():
        own = sorted(everyone.campaigns[name].items(), key=lambda each: (each[1][2] - each[1][0], each[0]))
        assert listed == dict(own[:2])


@pytest.mark.parametrize("fits", [True, False], ids=["tasks of three minutes fit", "nothing fits"])
async def test_an_audits_tasks_halve_and_no_minute_is_counted_twice(world, monkeypatch, fits):
    async def run(task):
        if not fits or (done and task[1] - task[0] > 3):
            raise JobKilled("the audit process ended")
        done.extend(range(*task))

    monkeypatch.setattr(replay, "TASK_RECORDS", 100)
    world.send(*(event(str(n), START + n % 40) for n in range(400)))
    world.settle()
    done = []
    with contextlib.nullcontext() if fits else pytest.raises(JobKilled):
        await replay.run_in_tasks(Scales(), 0, world.timeline, (START, START + 40), run)
    assert done == list(range(START, START + 40 * fits))


async def test_a_killed_job_is_reported_as_killed_although_its_files_were_merged_meanwhile(world):
    """Bug 1401. It passed for a read of replaced files, and so was repeated unchanged."""

    async def read(*_):
        compact_at(world, 1)
        raise JobKilled("the audit process ended")

    for step in range(16):
        world.send(event(str(step), MIDNIGHT))
        world.step()
    files, node = world.files("archive"), SimpleNamespace(workers=SimpleNamespace(read=read))
    with pytest.raises(JobKilled):
        await read_files(node, world, "audit", files, len)
    assert files[0].name not in world.timeline.files
