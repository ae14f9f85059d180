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
    assert carve(store, Search([lost], [second], strays=strays)).files == ()
    leave_behind(merged(first, second, third, forgotten))
    assert rows(*carve(store, Search([lost], [second], strays=strays)).files) == rows(lost)
    assert any(row["duplicate"] for row in rows(lost))


def test_records_that_were_given_up_never_pass_for_lost_ones(tmp_path):
    world = World(tmp_path / "files")
    for names in ["before"], ["given up", "this too"], ["after"]:
        world.send(*(event(name, MIDNIGHT) for name in names))
        world.step()
    before, given_up, after = world.files("archive")
    lost = compact(world.store, Job((before, after), 0, END_OF_TIME)).added[0]
    salvage(world.store, 0, 1, [given_up.name])
    assert carve(world.store, Search([lost], given_up=[(before.last, after.first)])).files == ()


def archives_of(world, *steps):
    for events in steps:
        world.send(*(event(name, MIDNIGHT + minute) for name, minute in events.items()))
        world.step()
    return world.files("archive")


def forgotten_merge(world, archives, start=0, position=None):
    position = max(file.version for file in archives) if position is None else position
    merged = compact(world.store, Job(tuple(archives), start, END_OF_TIME, position=position)).added[0]
    salvage(world.store, 0, 1, [merged.name])
    return merged


def ids(world, search):
    paths = [world.store.path(file.name) for file in carve(world.store, search).files if file.kind == "archive"]
    return sorted(name for path in paths for name in pyarrow.parquet.ParquetFile(path).read()["id_text"].to_pylist())


def test_the_records_that_a_merge_has_not_dropped_as_expired_come_back(tmp_path):
    world, start = World(tmp_path / "files"), MIDNIGHT - 19
    lost, listed = archives_of(world, {"expired": -20, "kept": -19, "expired too": -20}, {"listed": -19})
    assert forgotten_merge(world, [lost, listed], start).rows == 2
    assert ids(world, Search([lost], [listed], start=start)) == ["kept"]
    assert not ids(world, Search([lost], [listed], start=start - 1)), "this log still needs the others"


def test_expiry_is_no_excuse_for_other_missing_records(tmp_path):
    world, start = World(tmp_path / "files"), MIDNIGHT - 19
    first, second, third = archives_of(world, {"expired": -20, "a": -19}, {"b": -19}, {"c": -19})
    outer = replace(compact(world.store, Job((first, third), 0, END_OF_TIME)).added[0], version=third.version + 1)
    forgotten_merge(world, [first], start, position=third.version)
    assert not ids(world, Search([outer], [second], start=start)), "that merge is older, and lacks c"
    forgotten_merge(world, [outer], start)
    assert ids(world, Search([outer], [second], start=start)) == ["a", "c"]
    assert not ids(world, Search([outer, second], start=start)), "no merge has b"
    forgotten_merge(world, [second], start, position=outer.version)
    assert ids(world, Search([outer, second], start=start)) == ["a", "b", "c"]


def test_records_that_outlived_an_earlier_loss_come_back_from_a_later_merge(tmp_path):
    world = World(tmp_path / "files")
    one, given_up, other = archives_of(world, {"a": 0}, {"given up": 0}, {"b": 0})
    forgotten_merge(world, [one, given_up])
    lost = compact(world.store, Job((one, other), 0, END_OF_TIME)).added[0]
    search = Search([lost], given_up=[(0, other.version + 1)])
    assert not ids(world, search)
    forgotten_merge(world, [lost], position=other.version + 2)
    assert ids(world, search) == ["a", "b"]


@pytest.mark.parametrize("splices", [False, True])
def test_an_origin_tells_apart_the_records_of_shares_that_overlap(tmp_path, monkeypatch, splices):
    world = World(tmp_path / "files")
    first, second, third = archives_of(world, {"a": 0}, {"b": 0, "c": 0}, {"d": 0})
    if splices:
        monkeypatch.setattr("kestrel.slowpath.compaction.SPLICE_ROWS", 0)
    lost = replace(compact(world.store, Job((first, third), 0, END_OF_TIME)).added[0], share=(0, 1))
    forgotten_merge(world, [replace(second, share=(0, 2))])
    salvage(world.store, 0, 1, [second.name])
    assert not ids(world, Search([lost], needs_origin=True))
    forgotten_merge(world, [lost], position=third.version)
    assert ids(world, Search([lost], needs_origin=True)) == ["a", "d"]
