"""A forgotten merge wrote one day into two files, and a forgotten expiry deleted the first."""

from kestrel.archive.sharing import ARCHIVE_PERIOD
from kestrel.slowpath import compaction
from kestrel.slowpath.salvaging import _search_for
from tests.known_bugs.expecting import known_bug, require
from tests.slowpath.test_carving import delete_salvaged, ids, merge_and_forget
from tests.slowpath.world import MIDNIGHT, World, event


@known_bug("bug 1240: the log counts an archive's rows only by day, and files expire by the minute")
def test_the_records_that_have_not_expired_come_back(tmp_path, monkeypatch):
    monkeypatch.setattr(compaction, "REWRITE_ROWS", 1)
    world, day = World(tmp_path / "files"), MIDNIGHT - 3 * ARCHIVE_PERIOD
    world.send(
        event("gone", day, "click"), event("a", day + 100), *(event("b", day + n * ARCHIVE_PERIOD) for n in (1, 2))
    )
    world.step()
    merged = merge_and_forget(world, lost := world.files("archive"))
    world.timeline.floor = day + 100
    (expired,) = (file for file in merged if file.end == day + 1)
    delete_salvaged(world, expired)
    require(ids(world, _search_for(world.timeline, lost, [])), "the archive stays lost")
