"""0.3.0 did not record when an archive was given up, so some whole counts are marked `incomplete`."""

from msgspec.structs import replace

from tests.known_bugs.expecting import known_bug, require
from tests.timeline.test_old_losses import ARCHIVE, REBUILT, backfilled, of_0_3


@known_bug("the checkpoint is the same as if the block and the archive had been lost together")
def test_a_block_that_was_rebuilt_from_two_archives_before_one_was_lost_is_whole():
    files = {file.name: file for file in (REBUILT, replace(ARCHIVE, name="0/late.parquet"))}
    marked = of_0_3(replace(backfilled(100, 120), files=files)).incomplete_in(0, 1000)
    require(not marked, f"the minutes {marked} are marked")
