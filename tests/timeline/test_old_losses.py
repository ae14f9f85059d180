"""A loss that an earlier release accepted is marked like any other."""

import msgspec
import pytest

from kestrel.log.entry import Snapshot
from kestrel.settings import Settings
from kestrel.timeline.absences import Absence
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

ARCHIVE = FileRef("0/a.parquet", "archive", 1, b"", 1, 100, 200)


@pytest.mark.parametrize(("accepted", "held", "marked"), [(True, (7,), [(90, 210)]), (True, (), []), (False, (7,), [])])
def test_late_events_that_were_given_up_leave_their_minutes_incomplete(accepted, held, marked):
    timeline = Timeline(Settings(), absent={ARCHIVE.name: Absence(ARCHIVE, 90, 210, held=held, accepted=accepted)})
    state = msgspec.msgpack.decode(timeline.snapshot().state) | {"format": 3}
    assert Timeline.restore(Snapshot(0, 0, msgspec.msgpack.encode(state))).incomplete_in(0, 1000) == marked
