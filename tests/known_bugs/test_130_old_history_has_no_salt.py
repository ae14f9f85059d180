"""History that an earlier release began keeps its unsalted keys."""

import msgspec

from kestrel.log.entry import Snapshot
from kestrel.settings import Settings
from kestrel.timeline.timeline import Timeline
from tests.known_bugs.expecting import known_bug, require


@known_bug("its indexes and runs hold unsalted keys")
def test_a_checkpoint_of_0_3_gets_a_salt():
    state = msgspec.msgpack.encode({"settings": Settings(), "format": 3})
    require(Timeline.restore(Snapshot(0, 0, state)).settings.salt, "anyone can compute its keys")
