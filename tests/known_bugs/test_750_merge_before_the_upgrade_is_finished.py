"""A forgotten merge below level 6 dropped an archive's expired records. The others should come back."""

import pytest
from msgspec.structs import replace

from kestrel.slowpath import compaction
from kestrel.slowpath.carving import Search
from kestrel.storage.salvage import salvage
from tests.known_bugs.expecting import known_bug, require
from tests.slowpath.test_carving import archives_of, ids
from tests.slowpath.world import MIDNIGHT, World

NO_ORIGIN = known_bug("bug 750: below level 6, a merged archive doesn't say where it came from")


@pytest.mark.parametrize("level", [pytest.param(5, marks=NO_ORIGIN), 6])
def test_the_records_that_have_not_expired_come_back(tmp_path, level):
    world, start = World(tmp_path / "files"), MIDNIGHT - 19
    world.timeline.level = level
    lost, listed = archives_of(world, {"expired": -20, "kept": -19}, {"listed": -19})
    job = replace(compaction._with_indexes(world.timeline, [lost, listed]), start=start)
    merged = compaction.compact(world.store, job).added[0]
    assert merged.rows == 2
    salvage(world.store, 0, 1, [merged.name])
    found = ids(world, Search([lost], [listed], start=start))
    require(found, "the archive stays lost")
    assert found == ["kept"]
