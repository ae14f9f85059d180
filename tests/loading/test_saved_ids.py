"""The search behind `POST /v1/saved-ids`."""

import json
import random

import pytest
from msgspec import msgpack

from kestrel.previous import savedids
from kestrel.settings import END_OF_TIME, MINUTE_MS
from tests.slowpath.world import MIDNIGHT, World, event


@pytest.mark.parametrize("prefix", ["", "old-"])
def test_its_pages_hold_just_the_asked_events_of_archives_and_the_tail(tmp_path, monkeypatch, prefix):
    monkeypatch.setattr(savedids, "PAGE_EVENTS", 7)
    world, draw = World(tmp_path), random.Random(1)
    for minute in range(12):
        world.wait(1)
        if minute < 11:
            world.settle()
        for number in range(30):
            name = draw.choice(["{}", " {}", "{}\u00a0", "old-{}"]).format(number)
            kind, advertiser = draw.choice(["impression", "click"]), draw.choice("abcdé")
            world.send(event(name, MIDNIGHT + minute - draw.choice([0, 0, 1, 5]), kind, advertiser))
        if minute == 8:
            world.compact()
    places = sorted(draw.sample([(name, MIDNIGHT + at) for name in "abdéz" for at in range(-5, 12)], 60))
    files, after, found = msgpack.encode(world.files("archive")), 0, []
    while after is not None:
        search = savedids.SearchIds(0, places, prefix, after)
        page = savedids.find_ids(world.store, search, (0, END_OF_TIME), files, world.tail())
        after, found = page.following, found + json.loads(page.line)["events"]
    asked = [each for _, each in world.log if (each["advertiser"], each["time"] // MINUTE_MS) in places]
    fits = [each for each in asked if (each["id"].startswith(prefix) if prefix else each["id"] != each["id"].strip())]
    assert len(found) > 30 and found == [{**each, "user": None} for each in fits]
