"""0.3.0 counted a lost block again from its archive, and only then gave that archive up."""

from msgspec.structs import replace

from kestrel.timeline.files import FileRef
from kestrel.timeline.table import FileTable
from tests.known_bugs.expecting import known_bug, require
from tests.timeline.test_old_losses import backfilled, of_0_3


@known_bug("346: the upgrade takes any backfill of given-up minutes for a loss of their counts")
def test_counts_that_were_restored_before_their_archive_was_lost_are_whole():
    block = FileRef("0/a.block", "block", 1, b"", 20, 100, 120, epoch=1)
    timeline = replace(backfilled(100, 120), files=FileTable({block.name: block}))
    marked = of_0_3(timeline).incomplete_in(0, 1000)
    require(not marked, f"the minutes {marked} are marked incomplete")
