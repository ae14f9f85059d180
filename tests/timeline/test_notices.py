"""Whom an epoch changed is known until its minutes expire, though a later replay has taken them over."""

from kestrel.counting.epoch import Epoch
from kestrel.settings import END_OF_TIME
from kestrel.timeline import records
from tests.timeline.test_timeline import NOW, Script


def replay(script, number, changed):
    assert script.write(records.BeginEpoch(Epoch(number), 0))
    assert script.write(records.Prepare(Epoch(number))) and script.write(records.Enforce(number))
    script.next_minute()
    assert script.close()
    replay = script.timeline.replay
    assert script.write(records.Staged(number, 0, script.timeline.archived, replay.start, END_OF_TIME))
    assert script.write(records.Switch(number, changed))


def test_a_replay_of_everything_keeps_earlier_notices_until_their_minutes_expire():
    timeline = (script := Script()).timeline
    script.next_minute()
    assert script.close()
    replay(script, 2, ("a1",))
    replay(script, 3, ("a2",))

    def expire():
        for _ in range(2):
            script.next_minute()
            assert script.close()
        assert script.write(records.Expire(timeline.expirable()))

    script.minute += 10
    expire()
    assert timeline.schedule[0][1].number == 3 and timeline.changed == {2: ("a1",), 3: ("a2",)}
    script.minute += NOW - timeline.floor
    expire()
    assert timeline.changed == {3: ("a2",)}
