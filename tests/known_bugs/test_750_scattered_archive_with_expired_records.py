"""A forgotten merge sorted an archive into periods, and dropped its expired records. The others should come back."""

from kestrel.archive.sharing import ARCHIVE_PERIOD
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.carving import Search, carve
from kestrel.slowpath.compaction import Job, compact
from kestrel.storage.salvage import salvage
from tests.known_bugs.expecting import known_bug, require
from tests.slowpath.world import MIDNIGHT, World, event


@known_bug("bug 750: nothing shows that all files were found into which a scattered archive was sorted")
def test_the_records_that_have_not_expired_come_back(tmp_path):
    world, start = World(tmp_path / "files"), MIDNIGHT - 2 * ARCHIVE_PERIOD
    world.send(*(event(f"e{periods}", MIDNIGHT - periods * ARCHIVE_PERIOD) for periods in (1, 2, 3)))
    world.step()
    (lost,) = world.files("archive")
    merged = compact(world.store, Job((lost,), start, END_OF_TIME, position=lost.version)).added
    assert [file.rows for file in merged if file.kind == "archive"] == [1, 1]
    salvage(world.store, 0, 1, [file.name for file in merged])
    require(carve(world.store, Search([lost], start=start)).files, "the archive stays lost")
