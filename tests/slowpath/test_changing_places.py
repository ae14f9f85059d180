"""Leaders keep changing places, amid seals, new rules, merges and dropped steps. Exact counts still equal a recount."""

import pytest

from kestrel.archive import runs
from kestrel.archive.scan import Selection
from kestrel.counting.epoch import Epoch
from kestrel.settings import MINUTE_MS, Settings
from kestrel.slowpath import step
from tests.slowpath.test_runs import Sealing
from tests.slowpath.test_writing_ahead import write_ahead
from tests.slowpath.traffic import RULE_SETS, Traffic


@pytest.mark.parametrize("seed", range(3))
def test_kept_folds_count_as_new_ones_do(tmp_path, monkeypatch, seed):
    def noting(*arguments):
        caught_up.append(catch_up(*arguments))

    traffic, workers, catch_up, caught_up = Traffic(seed), [{}, {}], step._catch_up, []
    random = traffic.random
    monkeypatch.setattr(step, "_catch_up", noting)
    monkeypatch.setattr(runs, "LEAST_IDS", 5)
    settings = Settings(1, 2 * MINUTE_MS, MINUTE_MS, random.choice([0, 3, 7]) * MINUTE_MS)
    world = Sealing(tmp_path, settings, random.choice(RULE_SETS))
    for _ in range(40):
        if random.random() < 0.6:
            step.set_aside(world.store, 0)
            workers.reverse()
        monkeypatch.setattr(step, "_rolling", workers[0])
        now = world.now_ms // MINUTE_MS
        world.send(*(traffic.draw(now - random.choice([-1, 0, 0, 0, 1, 2, 5]), now - 20, now + 1) for _ in range(8)))
        if random.random() < 0.08:
            world.enforce(Epoch(world.timeline.last_epoch + 1, random.choice(RULE_SETS)))
        world.wait(random.choice([0, 0, 0, 0.3, 1]))
        if random.random() < 0.3:
            parts = write_ahead(world, random)
            for part in parts[: random.randint(0, len(parts))]:
                world.publish(part)
        else:
            world.step()
        if random.random() < 0.15:
            world.compact()
    world.wait(5)
    world.settle()
    world.check()
    readings = map(Selection().open, Selection().parts(world.store, world.files("archive")))
    archived = [pair for each in readings for pair in zip(each.events().position(), each.duplicate(), strict=True)]
    assert sorted(archived) == sorted(world.duplicates().items()) and caught_up
