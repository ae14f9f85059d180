"""Steps and late records: the cases that are easy to get wrong, one by one."""

import pickle

import pytest
from msgspec.structs import replace

from kestrel.archive.parquet import GroupReader
from kestrel.archive.sharing import ARCHIVE_PERIOD, BLOCK_PERIOD, is_scattered
from kestrel.counting.epoch import Rules
from kestrel.errors import Damaged
from kestrel.settings import DAY_MINUTES
from kestrel.slowpath import step
from kestrel.slowpath.step import forget_partition, run_step
from kestrel.storage.store import MissingFiles
from kestrel.storage.wal import Located
from tests.slowpath.world import MIDNIGHT, NEXT_DEFINITION, World, event

OLD = MIDNIGHT - 100


def impressions(world: World, minute: int) -> int:
    return world.read("a", [minute, minute + 1])[0].campaigns.get("c", (0,))[0]


@pytest.mark.parametrize("lose_state", [False, True])
def test_an_on_time_copy_of_a_late_record_is_not_counted(world: World, lose_state: bool) -> None:
    world.send(event("x", MIDNIGHT - 4))
    world.settle()
    if lose_state:
        forget_partition(world.store, 0)
    world.send(event("x", MIDNIGHT - 1))
    world.wait(5)
    world.settle()
    assert (impressions(world, MIDNIGHT - 4), impressions(world, MIDNIGHT - 1)) == (1, 0)


def test_a_late_copy_of_an_on_time_record_in_the_same_step_is_not_counted(world: World) -> None:
    world.send(event("x", MIDNIGHT - 1), event("x", MIDNIGHT - 4))
    world.wait(5)
    world.settle()
    assert (impressions(world, MIDNIGHT - 4), impressions(world, MIDNIGHT - 1)) == (0, 1)


def test_a_duplicate_makes_further_duplicates_across_midnight(world: World) -> None:
    edge = MIDNIGHT - DAY_MINUTES
    for minute in (edge - 2, edge + 1, edge + 4, edge + 8):
        world.send(event("x", minute))
        world.settle()
    assert [impressions(world, edge + offset) for offset in (-2, 1, 4, 8)] == [1, 0, 0, 1]


def test_only_the_amended_advertiser_and_minute_are_marked(world: World) -> None:
    world.send(event("x", OLD))
    cutover = world.step()
    assert cutover.amended == {"a": (OLD, OLD + 1)}
    marks = [(bucket.version, bucket.through) for bucket in world.read("a", [OLD - 1, OLD, OLD + 1, OLD + 2])]
    assert marks == [(0, 0), (world.timeline.position, cutover.through), (0, 0)]
    assert world.read("a", [OLD, OLD + 1], campaign="another")[0].version == world.timeline.position
    assert world.read("b", [OLD, OLD + 1])[0].version == 0


def test_a_resend_amends_nothing(world: World) -> None:
    world.send(event("x", OLD))
    world.step()
    world.send(event("x", OLD))
    cutover = world.step()
    assert not cutover.amended
    assert {file.kind for file in cutover.files} == {"archive", "index"}


def test_late_clicks_meet_the_cap_that_earlier_clicks_used(tmp_path) -> None:
    world = World(tmp_path, rules=Rules(max_clicks_per_user=3))
    world.send(*(event(id, MIDNIGHT, "click", user="u") for id in ("1", "1", "2")))
    world.wait(10)
    world.settle()
    for id in ("3", "4"):
        world.send(event(id, MIDNIGHT, "click", user="u"))
        world.settle()
    assert world.read("a", [MIDNIGHT, MIDNIGHT + 1])[0].campaigns == {"c": (0, 3, 0, 1)}


def test_one_step_writes_a_block_for_each_epoch(world: World) -> None:
    world.replay(Rules(block_publishers=("p",)), OLD)
    world.send(event("x", OLD - 1, publisher="p"), event("y", OLD, publisher="p"))
    assert sorted(file.epoch for file in world.step().files if file.kind == "block") == [1, 2]
    assert [b.campaigns["c"] for b in world.read("a", [OLD - 1, OLD, OLD + 1])] == [(1, 0, 0, 0), (0, 0, 1, 0)]


def test_a_new_straggler_needs_no_archive(world: World) -> None:
    world.send(*(event(str(n), OLD) for n in range(5000)))
    (archive,) = (file for file in world.step().files if file.kind == "archive")
    world.store.path(archive.name).rename(away := world.store.root / "away")
    world.send(event("new", OLD))
    world.step()
    world.send(event("17", OLD))
    with pytest.raises(MissingFiles) as missing:
        world.step()
    assert [file.name for file in missing.value.refs] == [archive.name]
    away.rename(world.store.path(archive.name))
    world.step()
    assert impressions(world, OLD) == 5001


def test_an_unpublished_step_is_extended_without_rebuilding_the_fold(world: World, monkeypatch) -> None:
    world.send(event("x", MIDNIGHT), event("y", MIDNIGHT))
    run_step(world.store, world.next_step())
    monkeypatch.delattr(step, "restore_fold")
    world.send(event("x", MIDNIGHT), event("z", MIDNIGHT))
    world.wait(5)
    world.settle()
    assert impressions(world, MIDNIGHT) == 3


def test_a_long_step_stops_early_and_closes_nothing(world: World, monkeypatch) -> None:
    monkeypatch.setattr(step, "MOST_PACKED_BYTES", 1)
    monkeypatch.setattr(step, "SLICE_BYTES", 1)
    world.settle()
    for id in "xyz":
        world.send(event(id, MIDNIGHT))
    world.wait(5)
    asked = world.next_step()
    cutover = world.step()
    assert cutover.through < asked.through
    assert cutover.exact_until == asked.closed_until
    world.settle()
    assert impressions(world, MIDNIGHT) == 3


@pytest.mark.parametrize("lost", [1, -1])
def test_a_gap_in_the_log_is_never_archived(world: World, lost: int) -> None:
    for id in "xyz":
        world.send(event(id, MIDNIGHT))
    asked = world.next_step()
    entries = list(asked.entries.unwritten)
    del entries[lost]
    with pytest.raises(Damaged, match="gap"):
        run_step(world.store, replace(asked, entries=Located(unwritten=entries)))
    world.wait(5)
    world.settle()
    assert impressions(world, MIDNIGHT) == 3


def test_a_replay_trusts_the_stored_duplicates_and_reads_no_ids(world: World, monkeypatch) -> None:
    world.send(event("x", OLD, publisher="p", user="u"), event("x", OLD))
    world.settle()
    read, column = set(), GroupReader.column
    monkeypatch.setattr(
        GroupReader, "column", lambda reader, name, rows=None: read.add(name) or column(reader, name, rows)
    )
    world.replay(Rules(block_publishers=("p",), max_clicks_per_user=1), OLD)
    assert read == {"advertiser", "campaign", "publisher", "duplicate"}

    read.clear()
    world.replay(Rules(), OLD, definition=NEXT_DEFINITION)
    assert "id_text" not in read
    assert "duplicate" in read
    assert impressions(world, OLD) == 1


def test_scattered_late_records_share_files_until_compaction_sorts_them_out(world: World) -> None:
    def periods() -> set[int]:
        return {(file.end - 1) // ARCHIVE_PERIOD - file.start // ARCHIVE_PERIOD for file in world.files("archive")}

    days = range(2, 90, 5)
    edges = [MIDNIGHT - day * DAY_MINUTES for day in range(91, 0, -1)]
    world.settle()
    for number in range(3):
        world.send(*(event(f"{number % 2}-{day}", MIDNIGHT - day * DAY_MINUTES + number) for day in days))
        assert sorted(file.kind for file in world.step().files) == ["archive", "block", "index"]
        world.check(edges)
    assert not world.compact() and min(periods()) > 0
    world.replay(Rules(block_publishers=("p",)), MIDNIGHT - 40 * DAY_MINUTES)
    for _ in range(4):
        world.wait(1)
        world.settle()
    assert world.compact() and periods() == {0}
    assert not any(is_scattered(file, BLOCK_PERIOD) for file in world.files("block"))
    world.check(edges)


def test_a_step_is_given_recent_files_and_asks_for_the_old_ones_that_it_needs(world: World, monkeypatch) -> None:
    for days in (10, 20, 30):
        world.send(event(f"old{days}", MIDNIGHT - days * 1440))
        world.settle()
    world.send(event("old20", MIDNIGHT - 20 * 1440 + 1), event("new", MIDNIGHT))
    job = world.next_step().with_files(world.timeline)
    assert not job.files
    with pytest.raises(step.NeedsOlderFiles) as asked:
        run_step(world.store, job)
    job = job.with_files(world.timeline, pickle.loads(pickle.dumps(asked.value)).minutes)
    assert [file.start for file in job.files] == [MIDNIGHT - 20 * 1440] * 2
    monkeypatch.delattr(step, "read_located")
    world.publish(run_step(world.store, job))
    world.check()
