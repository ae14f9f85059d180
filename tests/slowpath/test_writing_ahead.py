"""Two workers take turns, write steps ahead and drop some. Each record is still archived once, and counted rightly."""

from random import Random

import pytest
from msgspec.structs import replace

from kestrel.archive.scan import Selection
from kestrel.settings import MINUTE_MS
from kestrel.slowpath import imported, step
from tests.slowpath.world import World, event

KINDS = "impression", "click"


def send_some(world, random):
    """Most are late, and some repeat an id of a minute nearby."""
    now, events = world.now_ms // MINUTE_MS, []
    for _ in range(random.randint(1, 6)):
        if world.log and random.random() < 0.4:
            _, earlier = random.choice(world.log[-random.choice([8, 1000]) :])
            minute = min(now, earlier["time"] // MINUTE_MS + random.choice([0, 0, -1, 1, -4, 4]))
            events.append(earlier | {"time": minute * MINUTE_MS})
        else:
            minute, kind = now - random.choice([0, 1, 2, 3, 4, 6, 90]), random.choice(["impression", "click"])
            events.append(event(str(random.random()), minute, kind, random.choice("ab")))
    world.send(*events)


def write_ahead(world, random):
    """Some steps that end before the next closing, each from the unpublished files of those before."""
    whole, parts = world.next_step(), []
    ends = [entry for entry in world.entries if whole.after < entry.last <= whole.through]
    for end in sorted(random.sample(ends, min(len(ends), step.STEPS_AT_ONCE)), key=lambda entry: entry.last):
        after = parts[-1].through if parts else whole.after
        job = replace(whole, after=after, through=end.last, through_time=end.time, close_until=whole.closed_until)
        try:
            parts.append(step.run_step(world.store, job.with_files(world.timeline, earlier=parts)))
        except step.NeedsOlderFiles as error:
            parts.append(step.run_step(world.store, job.with_files(world.timeline, error.minutes, parts)))
    return parts


def test_a_worker_that_has_missed_steps_reads_only_those(tmp_path, monkeypatch):
    world, first, second = World(tmp_path), {}, {}
    now = world.now_ms // MINUTE_MS
    for number, worker in enumerate([first, first, second, first]):
        monkeypatch.setattr(step, "_rolling", worker)
        if number == 3:
            monkeypatch.setattr(step, "restore_fold", None)
        world.send(*(event(f"e{earlier}", now, kind) for earlier in range(number + 1) for kind in KINDS))
        world.step()
    world.wait(5)
    world.settle()
    world.check()


def test_a_fold_from_before_the_first_file_is_not_brought_up_to_date(tmp_path, monkeypatch):
    """The archives may be those of a restore."""
    world, first, second = World(tmp_path), {}, {}
    monkeypatch.setattr(step, "skip_over", None)
    for number, worker in enumerate([first, second, first]):
        monkeypatch.setattr(step, "_rolling", worker)
        world.send(event(f"e{number}", world.now_ms // MINUTE_MS))
        world.step()


@pytest.mark.parametrize(("seed", "changing"), [*((seed, 0.2) for seed in range(4)), (4, 0.7), (5, 0.7)])
def test_any_mix_of_dropped_steps_and_changes_of_worker_counts_each_event_once(tmp_path, monkeypatch, seed, changing):
    random, workers = Random(seed), [{}, {}]
    monkeypatch.setattr(imported, "LEVELS", random.choice([imported.LEVELS, (8, 16, 32)]))
    monkeypatch.setattr(imported, "IDLE_MINUTES", random.choice([3, 1000]))
    world = World(tmp_path)
    for _ in range(25):
        if random.random() < changing:
            workers.reverse()
        monkeypatch.setattr(step, "_rolling", workers[0])
        for _ in range(random.randrange(4)):
            send_some(world, random)
        world.wait(random.choice([0, 0, 0, 0.5, 1]))
        parts = [] if world.timeline.deferred else write_ahead(world, random)
        for part in parts[: random.randint(0, len(parts))]:
            world.publish(part)
        if world.timeline.deferred or (world.timeline.closings and random.random() < 0.7):
            world.step(defers=random.random() < 0.2)
        if random.random() < 0.2 and not world.timeline.deferred:
            world.compact()
    world.wait(5)
    world.settle()
    world.check()
    readings = map(Selection().open, Selection().parts(world.store, world.files("archive")))
    archived = [pair for each in readings for pair in zip(each.events().position(), each.duplicate(), strict=True)]
    assert sorted(archived) == sorted(world.duplicates().items())
