"""Only a replay or an operator ends the hold on events that no rule judged."""

import pytest

from kestrel.counting.epoch import Epoch, Exemption
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS
from kestrel.timeline import records
from kestrel.timeline.timeline import Timeline
from tests.cluster import event
from tests.serving.world import START, World
from tests.timeline import test_expiring_replays as replays

SUSPENDED = Exemption("suspended", 1, 2**53, 0, END_OF_TIME)


def holds(timeline, advertiser, minute):
    return any(each.start <= minute < each.end for each in timeline.unjudged(advertiser))


@pytest.mark.parametrize("how", ["exempt", "raised", "suspended"])
def test_the_hold_outlasts_retention_until_it_is_accepted(tmp_path, how):
    world = World(tmp_path, 0, retention_minutes=45)
    assert world.propose(records.Book("a1", 0, "rates", b"x"))
    own = Exemption("rule", 0, 0, START, START + 1, "a1", raised=int(how == "raised"))
    assert world.propose(records.Exempt(((1, SUSPENDED if how == "suspended" else own),)))
    world.accept([event("e", "a1", time=START * MINUTE_MS)])
    for _ in range(2):
        world.now += DAY_MINUTES * MINUTE_MS
        world.settle()
        world.expire()
        floor = world.timeline.floor
        assert world.propose(records.Filed((), (), {}, floor, floor))
    timeline = Timeline.restore(world.timeline.snapshot())
    assert timeline.kept > START and holds(timeline, "a1", START)
    assert holds(timeline, "a2", START) == (how == "suspended")
    assert world.propose(records.AcceptUnjudged(1)) and not holds(world.timeline, "a1", START)


def test_a_replay_that_was_staged_before_they_expired_still_judges_them():
    timeline = (script := replays.outlasting()).timeline
    timeline.exempt[1] = (Exemption("rule", 1, 1, replays.START, replays.START + 1, "a1"),)
    replays.expire(script)
    assert holds(timeline, "a1", replays.START)
    assert script.write(records.Prepare(Epoch(2))) and script.write(records.Enforce(2))
    assert script.stage() and script.write(records.Switch(2))
    assert script.write(records.Expire(replays.START + 20)) and not timeline.unjudged()


def test_a_late_event_that_passes_a_suspended_rule_waits_again(tmp_path):
    world, minute = World(tmp_path, 0), START - 10
    world.timeline.exempt[1] = (SUSPENDED,)
    world.settle()
    for name in "first", "second":
        assert world.propose(records.AcceptUnjudged(1)) and not holds(world.timeline, "a1", minute)
        world.accept([event(name, "a1", time=minute * MINUTE_MS)])
        world.settle()
        assert holds(world.timeline, "a1", minute)
        assert not holds(world.timeline, "a2", minute) and not holds(world.timeline, "a1", minute - 1)
