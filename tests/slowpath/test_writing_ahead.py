"""Two workers take turns, write steps ahead and drop some. Each record is still archived once, and counted rightly."""

from random import Random

import pytest
from msgspec.structs import replace

from kestrel.archive.scan import Selection
from kestrel.settings import MINUTE_MS
from kestrel.slowpath import imported, step
from tests.slowpath.world import World, event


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


@pytest.mark.parametrize("seed", range(4))
def test_any_mix_of_dropped_steps_and_changes_of_worker_counts_each_event_once(tmp_path, monkeypatch, seed):
    random, workers = Random(seed), [{}, {}]
    monkeypatch.setattr(imported, "LEVELS", random.choice([imported.LEVELS, (8, 16, 32)]))
    monkeypatch.setattr(imported, "IDLE_MINUTES", random.choice([3, 1000]))
    world = World(tmp_path)
    for _ in range(25):
        if random.random() < 0.2:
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
