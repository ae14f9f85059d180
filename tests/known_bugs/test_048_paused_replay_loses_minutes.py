"""A replay that has not counted a late event, as while it is paused, loses its expired minutes and can still switch."""

from kestrel.counting.epoch import Epoch
from kestrel.timeline import records
from tests.known_bugs.expecting import known_bug, require
from tests.timeline.test_expiring_replays import START, archive_a_late_event, expire, outlasting


@known_bug("the replay is cut to the floor, and nothing refuses its switch")
def test_a_replay_does_not_switch_without_its_oldest_minutes():
    archive_a_late_event(script := outlasting())
    expire(script)
    assert script.write(records.Prepare(Epoch(2))) and script.write(records.Enforce(2)) and script.stage()
    switched = script.write(records.Switch(2))
    require(not switched or script.timeline.epoch_of(START).number == 2, "its first minutes kept their old counts")
