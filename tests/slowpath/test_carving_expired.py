"""A forgotten merge dropped an archive's expired records. The others should come back."""

from msgspec.structs import replace

from kestrel.slowpath import compaction
from kestrel.slowpath.carving import Search
from kestrel.storage.salvage import salvage
from tests.slowpath.test_carving import archives_of, ids
from tests.slowpath.world import MIDNIGHT, World


def test_the_records_that_have_not_expired_come_back(tmp_path):
    world, start = World(tmp_path / "files"), MIDNIGHT - 19
    lost, listed = archives_of(world, {"expired": -20, "kept": -19}, {"listed": -19})
    job = replace(compaction._with_indexes(world.timeline, [lost, listed]), start=start)
    merged = compaction.compact(world.store, job).added[0]
    assert merged.rows == 2
    salvage(world.store, 0, 1, [merged.name])
    found = ids(world, Search([lost], [listed], start=start))
    assert found == ["kept"]
