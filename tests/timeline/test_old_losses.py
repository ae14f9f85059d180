"""A loss that an earlier release accepted is marked like any other."""

import msgspec
import pytest
from msgspec.structs import replace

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


REBUILT = FileRef("0/a.block", "block", 1, b"", 20, 100, 120, epoch=1, version=3)
"""The block that the backfill of `backfilled` published."""


@pytest.mark.parametrize(
    ("files", "is_whole"),
    [
        pytest.param([REBUILT], True, id="only that archive can have given its counts"),
        pytest.param([REBUILT, replace(ARCHIVE, name="0/late.parquet")], False, id="another archive can have"),
        pytest.param([replace(REBUILT, version=2)], False, id="an older block survived beside the lost one"),
    ],
)
def test_counts_that_were_restored_before_their_archive_was_lost_are_whole(files, is_whole):
    timeline = replace(backfilled(100, 120), files={file.name: file for file in files})
    assert of_0_3(timeline).incomplete_in(0, 1000) == ([] if is_whole else [(100, 120)])


def test_counts_that_were_restored_before_the_lost_archive_was_written_are_whole():
    timeline = backfilled(100, 120)
    timeline.absent[ARCHIVE.name] = replace(timeline.absent[ARCHIVE.name], file=replace(ARCHIVE, version=4))
    assert not of_0_3(timeline).incomplete_in(0, 1000)
