import pytest

from kestrel import levels
from kestrel.settings import Settings
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline


@pytest.mark.parametrize("level", [levels.PREVIOUS, levels.NEWEST])
def test_a_replica_that_restored_a_checkpoint_encodes_the_same_bytes_as_one_that_did_not(level):
    block, archive = (FileRef(f"0/{kind}", kind, 1, b"", 1, 0, 1) for kind in ("block", "archive"))
    steady = Timeline(Settings(), level, files={block.name: block, archive.name: archive})
    del steady.table[block.name]
    restored = Timeline.restore(steady.snapshot())
    steady.files[block.name] = restored.files[block.name] = block
    assert steady.snapshot() == restored.snapshot()
