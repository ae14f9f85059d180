"""The minutes that a replay is said to have changed, against the counts before and after it."""

import random

import pytest

from kestrel.counting.epoch import Rules
from kestrel.epochs import changed_minutes
from kestrel.epochs.restating import compare_totals
from kestrel.settings import DAY_MINUTES
from tests.slowpath.world import MIDNIGHT, World, event

START = MIDNIGHT - 5 * DAY_MINUTES


@pytest.mark.parametrize("limit", [None, "MINUTE_ROWS", "RANGES"])
def test_they_are_exact_or_else_rough_and_wider(tmp_path, monkeypatch, limit):
    if limit:
        monkeypatch.setattr(changed_minutes, limit, 8)
    world, draw, blocked = World(tmp_path), random.Random(88), set()
    for round_ in range(3):
        events = []
        for number in range(60):
            minute = START + draw.choice([0, 2, 3]) * DAY_MINUTES + draw.randrange(-9, 30)
            campaign, publisher = draw.choice("xyz"), draw.choice(["bad", "good", "good"])
            events.append(event(f"{round_}-{number}", minute, campaign=campaign, publisher=publisher))
            blocked |= {(campaign, minute)} if publisher == "bad" and minute >= START else set()
        world.send(*events)
        world.settle()
    world.compact()
    world.begin(Rules(block_publishers=("bad",)), START)
    world.stage()
    timeline = world.timeline
    restated = compare_totals(world.store, world.files("block"), timeline.schedule, 2, START, timeline.exact_until)
    said = {(name, at) for name, ranges in restated.minutes["a"].items() for each in ranges for at in range(*each)}
    assert restated.rough == bool(limit)
    assert said > blocked if limit else said == blocked
