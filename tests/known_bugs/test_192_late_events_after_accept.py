"""After an acceptance, late events pass a suspended rule and are invoiced unasked."""

from kestrel.counting.epoch import Exemption
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.timeline import records
from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require
from tests.serving.world import START, World


@known_bug("an acceptance covers all that ever arrives for the minutes that were exact")
def test_a_late_event_that_passes_a_suspended_rule_waits_again(tmp_path):
    world, minute = World(tmp_path, 0), START - 10
    world.timeline.exempt[1] = (Exemption("suspended", 1, 2**53, 0, END_OF_TIME),)
    world.settle()
    assert world.propose(records.AcceptUnjudged(1))
    assert not any(each.start <= minute < each.end for each in world.timeline.unjudged("a1"))
    world.accept([event("late", "a1", time=minute * MINUTE_MS)])
    world.settle()
    require(any(each.start <= minute < each.end for each in world.timeline.unjudged("a1")), "its invoice is free")
