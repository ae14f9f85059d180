"""A lost archive is written again from a merged one only if that has all its records, and it gets no others."""

import pyarrow.parquet
import pytest
from msgspec.structs import replace

from kestrel.settings import END_OF_TIME
from kestrel.slowpath.carving import Search, carve
from kestrel.slowpath.compaction import Job, compact
from kestrel.storage.salvage import salvage
from tests.slowpath.world import MIDNIGHT, World, event


@pytest.mark.parametrize("place", ["salvage", "bucket"])
def test_it_takes_exactly_the_lost_records(tmp_path, s3, place):
    def merged(*archives):
        return compact(store, Job(archives, 0, END_OF_TIME)).added[0]

    def rows(*files):
        paths = [store.path(file.name) for file in files if file.kind == "archive"]
        return [row for path in paths for row in pyarrow.parquet.ParquetFile(path).read().to_pylist()]

    def leave_behind(file):
        if place == "bucket":
            s3.put(f"history/{file.name}", store.path(file.name).read_bytes())
            strays.append(replace(file, checksum=b"", bucket=s3.url))
        else:
            salvage(store, 0, 1, [file.name])
        store.path(file.name).unlink()

    world, strays = World(tmp_path / "files"), []
    for step in range(4):
        world.send(*(event(f"e{step + number}", MIDNIGHT, "click" if number else "impression") for number in range(3)))
        world.step()
    store, (first, second, third, forgotten) = world.store, world.files("archive")
    lost, torn = merged(first, third), merged(first, second)
    store.path(torn.name).write_bytes(store.path(torn.name).read_bytes()[:-20])
    leave_behind(torn)
    leave_behind(merged(first, second, forgotten))
    assert carve(store, Search([lost], [second], strays=strays)) == ()
    leave_behind(merged(first, second, third, forgotten))
    assert rows(*carve(store, Search([lost], [second], strays=strays))) == rows(lost)
    assert any(row["duplicate"] for row in rows(lost))


def test_records_that_were_given_up_never_pass_for_lost_ones(tmp_path):
    world = World(tmp_path / "files")
    for names in ["before"], ["given up", "this too"], ["after"]:
        world.send(*(event(name, MIDNIGHT) for name in names))
        world.step()
    before, given_up, after = world.files("archive")
    lost = compact(world.store, Job((before, after), 0, END_OF_TIME)).added[0]
    salvage(world.store, 0, 1, [given_up.name])
    assert carve(world.store, Search([lost], given_up=[(before.last, after.first)])) == ()
