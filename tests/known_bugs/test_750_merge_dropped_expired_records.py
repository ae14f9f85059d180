"""A forgotten merge dropped an archive's expired records. Its other records should be written again all the same."""

from kestrel.settings import END_OF_TIME
from kestrel.slowpath.carving import Search, carve
from kestrel.slowpath.compaction import Job, compact
from kestrel.storage.salvage import salvage
from tests.known_bugs.expecting import known_bug, require
from tests.slowpath.world import MIDNIGHT, World, event


@known_bug("bug 750: an archive is written again only if all its records are found")
def test_the_records_that_have_not_expired_come_back(tmp_path):
    world = World(tmp_path / "files")
    world.send(event("expired", MIDNIGHT - 20), event("kept", MIDNIGHT - 19))
    world.step()
    (lost,) = world.files("archive")
    merged = compact(world.store, Job((lost,), MIDNIGHT - 19, END_OF_TIME)).added[0]
    assert merged.rows == 1
    salvage(world.store, 0, 1, [merged.name])
    require(carve(world.store, Search([lost])), "the archive stays lost")
