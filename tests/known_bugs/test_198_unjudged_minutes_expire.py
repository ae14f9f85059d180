"""The hold on unjudged events ends by itself when their minutes pass retention."""

from kestrel.counting.epoch import Exemption
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from tests.known_bugs.expecting import known_bug, require
from tests.serving.world import START, World


@known_bug("exemptions are forgotten at the floor")
def test_unjudged_events_hold_their_invoice_past_retention(tmp_path):
    world = World(tmp_path, 0, retention_minutes=45)
    world.timeline.exempt[1] = (Exemption("crashes", 1, 1, START, START + 1, "a1"),)
    assert world.timeline.unjudged("a1")
    world.now += 2 * DAY_MINUTES * MINUTE_MS
    world.settle()
    world.expire()
    assert world.timeline.floor > START
    require(world.timeline.unjudged("a1"), "nobody has replayed or accepted them, and nothing holds the invoice")
