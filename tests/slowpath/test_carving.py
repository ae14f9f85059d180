"""A lost archive is written again from a merged one only if that has all its records, and it gets no others."""

import contextlib
import itertools
from collections import defaultdict
from random import Random
from unittest.mock import patch

import pyarrow.parquet
import pytest
from msgspec.structs import replace

from kestrel.archive.index import index_name
from kestrel.archive.parquet import Origin
from kestrel.archive.sharing import ARCHIVE_PERIOD, is_scattered
from kestrel.settings import DAY_MINUTES, END_OF_TIME
from kestrel.slowpath import compaction
from kestrel.slowpath.carving import Search, carve
from kestrel.slowpath.compaction import Job, compact
from kestrel.slowpath.salvaging import _search_for, _tangled
from kestrel.storage.salvage import salvage
from kestrel.timeline.records import AcceptLoss, Missing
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


def without_ancestors():
    """Merges then write the origin of release 0.6.0."""
    return patch.object(compaction, "origin_for", lambda _, files, *rest: Origin(*rest, files[0].share))


def forgotten_merge(world, archives, start=0, position=None):
    position = max(file.version for file in archives) if position is None else position
    with without_ancestors():
        merged = compact(world.store, Job(tuple(archives), start, END_OF_TIME, position=position)).added[0]
    salvage(world.store, 0, 1, [merged.name])
    return merged


def ids(world, search):
    return ids_in(world, carve(world.store, search).files)


def ids_in(world, files):
    paths = [world.store.path(file.name) for file in files if file.kind == "archive"]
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


def merge_and_forget(world, archives):
    """As a leader would plan it now. The log never hears of it."""
    timeline, indexes = world.timeline, {index_name(file.name): file for file in archives}
    job = replace(compaction._with_indexes(replace(timeline, files=indexes), archives), files=tuple(archives))
    rewrite = compact(world.store, job)
    merged = [file for file in rewrite.added if file.kind == "archive"]
    salvage(world.store, 0, 1, [file.name for file in merged])
    return merged


def delete_salvaged(world, *files):
    for file in files:
        (world.store.root.parent / "salvage" / file.name).unlink()


@pytest.mark.parametrize("expiry", ["before the merge", "between two merges", "after the merges"])
def test_a_scattered_archive_comes_back_without_its_expired_records(tmp_path, expiry):
    world, first = World(tmp_path / "files"), (MIDNIGHT // ARCHIVE_PERIOD - 4) * ARCHIVE_PERIOD - MIDNIGHT
    day = first + ARCHIVE_PERIOD + DAY_MINUTES
    events = {"gone": first, "gone too": day - 1, "expired": day, "a": day + 100}
    lost, other = archives_of(world, events | {"b": first + 2 * ARCHIVE_PERIOD}, {"listed": events["a"]})
    floor = MIDNIGHT + day + 50
    world.timeline.floor = floor if expiry == "before the merge" else 0
    *expired, boundary, newest = merge_and_forget(world, [lost])
    world.timeline.floor = floor if expiry != "after the merges" else 0
    (again,) = merge_and_forget(world, [boundary, other])
    world.timeline.floor = floor
    delete_salvaged(world, *expired, boundary)

    search = _search_for(world.timeline, [lost], [])
    assert ids(world, search) == ["a", "b"]
    for file in again, newest:
        delete_salvaged(world, file)
        assert not ids(world, search), "an unexpired day is missing"
        salvage(world.store, 0, 1, [file.name])


def test_so_does_an_archive_that_quiet_days_share(tmp_path):
    world, first = World(tmp_path / "files"), (MIDNIGHT // ARCHIVE_PERIOD - 1) * ARCHIVE_PERIOD - MIDNIGHT
    days = archives_of(world, {"gone": first}, {"a": first + DAY_MINUTES + 10}, {"b": first + 2 * DAY_MINUTES})
    world.publish(rewrite := compact(world.store, compaction._with_indexes(world.timeline, days)))
    world.timeline.floor = MIDNIGHT + first + DAY_MINUTES + 10
    assert [file.rows for file in merge_and_forget(world, rewrite.added[:1])] == [2]
    assert ids(world, _search_for(world.timeline, rewrite.added[:1], [])) == ["a", "b"]


@pytest.mark.parametrize("most_rows", [1, 100], ids=["sorted in pieces", "sorted at once"])
@pytest.mark.parametrize("floor", [100, 200], ids=["a part of the day has expired", "all its records have"])
def test_a_scattered_archive_comes_back_after_the_expired_files_were_deleted(tmp_path, monkeypatch, most_rows, floor):
    monkeypatch.setattr(compaction, "REWRITE_ROWS", most_rows)
    world, day = World(tmp_path / "files"), MIDNIGHT - 5 * ARCHIVE_PERIOD
    later = (event(name, day + periods * ARCHIVE_PERIOD) for name, periods in [("b", 2), ("c", 3)])
    world.send(event("gone", day, "click"), event("a", day + 100), *later)
    world.step()
    merged = merge_and_forget(world, lost := world.files("archive"))
    world.timeline.floor = day + floor
    delete_salvaged(world, *(file for file in merged if file.end <= day + floor))
    search = _search_for(world.timeline, lost, [])
    assert ids(world, search) == (["b", "c"] if floor > 100 else ["a", "b", "c"])
    for file in (file for file in merged if file.end > day + floor):
        delete_salvaged(world, file)
        assert not ids(world, search)
        salvage(world.store, 0, 1, [file.name])


def test_an_archive_comes_back_from_a_merge_with_one_that_has_since_expired(tmp_path):
    world = World(tmp_path / "files")
    first, between, third = archives_of(world, {"a": -200}, {"expired": -150}, {"b": -20})
    world.publish(rewrite := compact(world.store, compaction._with_indexes(world.timeline, [first, third])))
    merge_and_forget(world, [lost := rewrite.added[0], between])
    world.timeline.floor = MIDNIGHT - 100
    del world.timeline.files[between.name]
    assert ids(world, _search_for(world.timeline, [lost], [])) == ["b"]


@pytest.mark.parametrize("left_behind", ["a later merge", "the inputs"])
def test_an_expired_archives_records_never_make_up_a_lost_ones_number(tmp_path, left_behind):
    world, expired = World(tmp_path / "files"), {"x": -150} | ({"y": -150} if left_behind == "a later merge" else {})
    first, between, third, other = archives_of(world, {"a": -200}, expired, {"b": -20}, {"c": -20})
    world.publish(rewrite := compact(world.store, compaction._with_indexes(world.timeline, [first, third])))
    if left_behind == "a later merge":
        merge_and_forget(world, [between, other])
    else:
        salvage(world.store, 0, 1, [first.name, between.name])
    world.timeline.floor = MIDNIGHT - 100
    del world.timeline.files[between.name]
    search = _search_for(world.timeline, lost := rewrite.added[:1], [])
    assert not ids(world, search)
    merge_and_forget(world, lost)
    assert ids(world, search) == ["b"]


def test_nor_do_they_for_a_steps_archive_with_deferred_records(tmp_path):
    """Bug 1573. Such an archive spans the positions of the step before, although it was never merged."""
    world = World(tmp_path / "files", now=MIDNIGHT - 100)
    world.send(event("a", MIDNIGHT - 200), event("x", MIDNIGHT - 105))
    world.step(defers=True)
    (between,) = (file for file in world.files("archive") if file != world.timeline.deferred.file)
    deferred = world.timeline.deferred.file
    world.send(event("b", MIDNIGHT - 104))
    (lost,) = (file for file in world.step().files if file.kind == "archive")
    salvage(world.store, 0, 1, [deferred.name, between.name])
    world.timeline.floor = MIDNIGHT - 101
    del world.timeline.files[between.name]
    assert (search := _search_for(world.timeline, [lost], [])).start == between.end < lost.end
    assert not ids(world, search)
    merge_and_forget(world, [lost])
    assert ids(world, search) == ["b"]


@pytest.mark.parametrize("seed", range(12))
def test_any_chain_of_forgotten_merges_and_expiries_leaves_exactly_the_unexpired_records(tmp_path, seed):
    world, random, names = World(tmp_path / "files"), Random(seed), map(str, itertools.count())
    timeline, oldest = world.timeline, -4 * ARCHIVE_PERIOD

    def choose(files):
        alike = defaultdict(list)
        for file in files:
            alike[is_scattered(file, ARCHIVE_PERIOD) or str(file.start // ARCHIVE_PERIOD)].append(file)
        group = random.choice([*alike.values()])
        return random.sample(group, min(3, len(group)))

    sent = [{next(names): random.randrange(oldest, -20) for _ in range(random.choice([1, 6]))} for _ in range(10)]
    archives_of(world, *sent)
    for _ in range(3):
        world.publish(compact(world.store, compaction._with_indexes(timeline, choose(world.files("archive")))))
    stored, floors = world.files("archive"), sorted(random.randrange(oldest, oldest // 2) for _ in range(8))
    for floor in floors:
        timeline.floor = MIDNIGHT + floor
        start, inputs = timeline.settings.dedup_start(timeline.floor), choose(stored)
        stored += merge_and_forget(world, inputs)
        gone = [file for file in stored if file in inputs or file.end <= start]
        delete_salvaged(world, *(file for file in gone if file.name not in timeline.files))
        stored = [file for file in stored if file not in gone]

    for file in world.files("archive"):
        if file.end <= start:
            del timeline.files[file.name]
    lost, found = [file for file in world.files("archive") if file not in stored], []
    for group in _tangled(lost):
        search = _search_for(timeline, group, [])
        found += ids(world, replace(search, others=[file for file in search.others if file in stored]))
    unexpired = {name for step in sent for name, minute in step.items() if MIDNIGHT + minute >= start}
    assert sorted(name for name in found if name in unexpired) == sorted(unexpired & {*ids_in(world, lost)})


@pytest.mark.parametrize("names_ancestors", [False, True])
def test_an_archives_records_are_told_from_those_of_one_that_was_given_up(tmp_path, names_ancestors):
    world = World(tmp_path / "files")
    first, given_up, third = archives_of(world, {"a": -20}, {"x": -20, "y": -20}, {"b": -20})
    world.publish(rewrite := compact(world.store, compaction._with_indexes(world.timeline, [first, third])))
    lost = rewrite.added[0]
    with contextlib.nullcontext() if names_ancestors else without_ancestors():
        merge_and_forget(world, [given_up])
        (earlier,) = merge_and_forget(world, [lost])
    world.publish(Missing((given_up.name,)))
    world.publish(AcceptLoss((given_up.name,), ()))
    assert ids(world, _search_for(world.timeline, [lost], [])) == (["a", "b"] if names_ancestors else [])
    delete_salvaged(world, earlier)
    assert not ids(world, _search_for(world.timeline, [lost], []))
    merge_and_forget(world, [lost])
    assert ids(world, _search_for(world.timeline, [lost], [])) == ["a", "b"]
    assert ids(world, _search_for(world.timeline, [lost, given_up], [])) == ["a", "b", "x", "y"]


@pytest.mark.parametrize("is_wide", [False, True], ids=["no origin", "no ancestors"])
def test_earlier_releases_left_the_same_evidence_of_an_expired_record_and_of_a_missing_one(tmp_path, is_wide):
    """In one history the middle record has expired. In the other it is needed, and its file was not found."""

    def evidence(folder, middle):
        world = World(tmp_path / folder / "files")
        world.timeline.level = 6
        steps = [{"oldest": -3 * step}, {"middle": middle}, {"kept": -step}]
        archives = archives_of(world, *([steps[0] | steps[1] | steps[2]] if is_wide else steps))
        if is_wide:
            (lost,) = archives
            with without_ancestors():
                found = compact(world.store, Job((lost,), start, END_OF_TIME, position=lost.version)).added[-2]
        else:  # It is either what the lost archive was merged into, or an unpublished merge of two of its parts.
            lost = compact(world.store, Job(tuple(archives), 0, END_OF_TIME)).added[0]
            inputs = (lost,) if MIDNIGHT + middle < start else (archives[0], archives[2])
            found = compact(world.store, Job(inputs, start, END_OF_TIME)).added[0]
        salvage(world.store, 0, 1, [found.name])
        assert not ids(world, Search([lost], start=start))
        return lost.rows, lost.start, lost.end, lost.first, lost.last, world.store.path(found.name).read_bytes()

    step = ARCHIVE_PERIOD if is_wide else 10
    start = MIDNIGHT - 2 * step
    assert evidence("expired", -2 * step - 1) == evidence("missing", -2 * step)
