"""Counts that an earlier release gave up together with their archive get no mark."""

import msgspec

from kestrel.log.entry import Snapshot
from kestrel.settings import Settings
from kestrel.timeline.absences import Absence
from kestrel.timeline.timeline import Timeline
from tests.known_bugs.expecting import known_bug, require
from tests.timeline.test_old_losses import ARCHIVE


@known_bug("the checkpoint is the same whether or not the block was lost too")
def test_minutes_without_a_block_or_an_archive_are_incomplete():
    timeline = Timeline(Settings(), absent={ARCHIVE.name: Absence(ARCHIVE, 90, 210, accepted=True)})
    state = msgspec.msgpack.decode(timeline.snapshot().state) | {"format": 3}
    require(Timeline.restore(Snapshot(0, 0, msgspec.msgpack.encode(state))).incomplete_in(100, 200), "no mark")
