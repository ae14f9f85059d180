"""A loss that an earlier release accepted is marked like any other."""

import msgspec
import pytest

from kestrel.log.entry import Snapshot
from kestrel.settings import Settings
from kestrel.timeline.absences import Absence
from kestrel.timeline.files import FileRef
from kestrel.timeline.spans import Span, overwrite
from kestrel.timeline.timeline import Timeline

ARCHIVE = FileRef("0/a.parquet", "archive", 1, b"", 1, 100, 200)


@pytest.mark.parametrize(("accepted", "held", "marked"), [(True, (7,), [(90, 210)]), (True, (), []), (False, (7,), [])])
def test_late_events_that_were_given_up_leave_their_minutes_incomplete(accepted, held, marked):
    timeline = Timeline(Settings(), absent={ARCHIVE.name: Absence(ARCHIVE, 90, 210, held=held, accepted=accepted)})
    assert of_0_3(timeline).incomplete_in(0, 1000) == marked


def of_0_3(timeline):
    state = msgspec.msgpack.decode(timeline.snapshot().state) | {"format": 3}
    return Timeline.restore(Snapshot(0, 0, msgspec.msgpack.encode(state)))


def backfilled(start, end):
    """After an archive was given up, and these minutes were made up for."""
    spans = overwrite(
        [Span(0, 150, 1, 1, "close"), Span(150, 1000, 2, 2, "epoch")], Span(start, end, 3, 3, "amendment")
    )
    absent = {ARCHIVE.name: Absence(ARCHIVE, 90, 210, accepted=True)}
    return Timeline(Settings(), absent=absent, spans=spans, exact_until=1000)


@pytest.mark.parametrize(("minutes", "marked"), [((0, 120), [(90, 120)]), ((95, 400), [(95, 210)]), ((210, 400), [])])
def test_counts_that_were_lost_with_their_archive_are_incomplete(minutes, marked):
    assert of_0_3(backfilled(*minutes)).incomplete_in(0, 1000) == marked
