"""No epoch takes effect without the files of its lists, and a lost list hides just the minutes that it governs."""

import msgspec
import pytest

from kestrel.counting.epoch import Epoch, StoredList
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.lost_files import missing
from kestrel.timeline import records
from kestrel.timeline.lists import file_of
from tests.timeline.test_timeline import NOW, Script

STORED = StoredList("0/a.list", 1, b"sum", 1, b"digest")
LISTED = Epoch(2, lists={"block_users": STORED})
UNDO = Epoch(2, earlier=((NOW - 1, LISTED),))


@pytest.mark.parametrize("epoch", [LISTED, UNDO])
def test_an_epoch_neither_begins_nor_takes_effect_without_its_lists(epoch):
    script = Script()
    beginnings = records.Prepare(epoch, True), records.BeginEpoch(epoch, NOW - 5, True)
    assert not any(map(script.write, beginnings))
    script.write(records.Lists((file_of(STORED),)))
    assert all(map(script.write, beginnings))
    for record in records.Enforce(2, needs_lists=True), records.Switch(2, needs_lists=True):
        script.write(missing(script.timeline, [STORED.name]))
        script.stage()
        assert not script.write(record)
        script.write(records.Found((STORED.name,)))
        assert script.write(record)


def without_its_file():
    """As release 0.3.0 could leave a log."""
    script = Script()
    for record in {"type": "Prepare", "epoch": LISTED}, {"type": "Enforce", "epoch": 2}:
        assert script.write(records.decode_record(msgspec.msgpack.encode(record)))
    return script


def test_a_list_in_force_that_the_files_lack_becomes_absent():
    timeline = (script := without_its_file()).timeline
    assert script.write(missing(timeline, timeline.dropped_lists(), ["n0"], folding=True))
    assert timeline.files[STORED.name].holders == ("n0",) and not timeline.dropped_lists()
    absence = timeline.absent[STORED.name]
    assert (absence.start, absence.uncounted_from, absence.end) == (NOW, NOW, END_OF_TIME)
    assert not timeline.fold_schedule()[-1][1].lists and timeline.in_force.lists


@pytest.mark.parametrize("ending", [[records.Found((STORED.name,))], [records.Prepare(Epoch(3)), records.Enforce(3)]])
def test_open_windows_return_with_the_list_or_with_other_rules(ending):
    timeline = (script := without_its_file()).timeline
    script.write(missing(timeline, [STORED.name], folding=True))
    script.next_minute()
    assert script.close() and all(map(script.write, ending))
    absence = timeline.absent[STORED.name]
    assert absence.hides(NOW, NOW + 1) and not absence.hides(NOW + 1, END_OF_TIME)
    assert timeline.fold_schedule()[-1] == timeline.schedule[-1]


def test_a_list_that_an_earlier_release_recorded_as_missing_affects_no_minute():
    script = Script()
    script.write(records.Lists((file_of(STORED),)))
    assert script.write(records.Prepare(LISTED)) and script.write(records.Enforce(2))
    assert script.write(records.Missing((STORED.name,), folding=True))
    assert not script.timeline.unfoldable() and script.timeline.absent[STORED.name].end == 0
