"""On a full disk the log gives back the space of archived entries, also in files that other partitions still need."""

import os
from pathlib import Path

import pytest

from kestrel import limits
from kestrel.log.entry import Entry, Snapshot
from kestrel.partition.admission import disk_owed, pressure
from kestrel.storage import disk
from kestrel.storage.copies import Copies
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Wal, space, writer
from kestrel.storage.wal.format import thinned_range
from kestrel.storage.wal.thinning import thin
from tests.storage.waiting import settle, until

ENTRY_BYTES, ROUNDS = 100_000, 40
WRITTEN = 2 * ROUNDS * ENTRY_BYTES


class Disk:
    """Partitions 0 and 1 have taken turns at filling the log's files."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.free = folder, 4 * limits.FREE_DISK_BYTES
        self.wal = Wal(folder, lambda: None, limits.MIB)
        self.entries = [Entry(n, 1, n, True, os.urandom(ENTRY_BYTES)) for n in range(1, ROUNDS + 1)]

    async def fill(self) -> None:
        for entry in self.entries:
            for partition in 0, 1:
                self.wal.log(partition).append(entry)
            await settle(self.wal)

    def restart(self) -> Wal:
        self.wal.close()
        self.wal = Wal(self.folder, lambda: None, limits.MIB)
        return self.wal

    def used(self) -> int:
        return sum(512 * path.stat().st_blocks for path in self.folder.glob("*.wal"))

    def assert_whole(self, archived: int) -> None:
        wal = self.restart()
        assert not (wal.found_damage or wal.log(0).damaged or wal.log(1).damaged)
        assert wal.log(0).read(archived + 1, WRITTEN) == self.entries[archived:]
        assert wal.log(1).read(1, WRITTEN) == self.entries


@pytest.fixture
async def shared(tmp_path, monkeypatch):
    monkeypatch.setattr(space, "BALLAST_BYTES", 4096)
    monkeypatch.setattr(space, "LONGEST_PAUSE_S", 0.05)
    monkeypatch.setattr(space, "SHORTEST_PAUSE_S", 0.05)
    made = Disk(tmp_path)
    monkeypatch.setattr(disk, "free_bytes", lambda _: made.free)
    await made.fill()
    yield made
    made.wal.close()


async def test_a_partition_that_is_behind_keeps_only_its_own_entries_on_a_full_disk(shared):
    shared.free = limits.FREE_DISK_BYTES - 1
    await until(lambda: shared.wal.full)
    shared.wal.log(0).checkpoint(Snapshot(ROUNDS - 3, 0, b"state"))
    await settle(shared.wal)
    await until(lambda: shared.used() < 0.7 * WRITTEN, timeout=20)
    shared.assert_whole(archived=ROUNDS - 3)


async def test_a_node_that_starts_without_a_free_byte_makes_room_without_writing(shared, monkeypatch):
    shared.wal.log(0).checkpoint(Snapshot(ROUNDS, 0, b"state"))
    await settle(shared.wal)
    shared.free = 0
    shared.restart()
    await until(lambda: shared.used() < 0.7 * WRITTEN, timeout=20)
    assert not shared.wal.syncs
    with monkeypatch.context() as crash:
        crash.setattr(writer.Writer, "_commit", lambda *_: None)
        shared.wal.close()
    shared.assert_whole(archived=ROUNDS)


async def test_no_entry_is_given_up_for_a_checkpoint_that_is_not_durable(shared, monkeypatch):
    shared.free = limits.FREE_DISK_BYTES - 1
    await until(lambda: shared.wal.full)

    def no_room(*_):
        raise OSError(28, "No space left on device")

    with monkeypatch.context() as full:
        full.setattr(os, "pwritev", no_room)
        shared.wal.log(0).checkpoint(Snapshot(ROUNDS, 0, b"state"))
        shared.wal.flush()
        await until(lambda: shared.wal.obstacle)
        shared.wal.close()
    shared.assert_whole(archived=0)


async def test_zeros_in_an_entry_that_is_still_needed_are_damage(shared):
    thin(shared.folder, shared.wal.ended_files[1], {1: ROUNDS})
    wal = shared.restart()
    assert wal.found_damage and wal.log(1).damaged and not wal.log(0).damaged


def test_thinning_leaves_every_header_and_the_next_frame():
    assert thinned_range(4096 - 72, 72 + 4096) == range(4096, 8192)
    assert not thinned_range(4096 - 71, 72 + 8190)
    assert thinned_range(0, 3 * 4096 - 1) == range(4096, 8192)


async def test_other_files_leave_the_last_of_the_disk_to_the_log(tmp_path, monkeypatch):
    name, path = (source := FileStore(tmp_path / "a")).new(0, ".parquet")
    path.write_bytes(contents := b"x" * 1000)
    ref, copies = source.seal(name, "archive", 1, 0, 1), Copies(FileStore(tmp_path / "b"))

    async def chunk_at(_):
        return memoryview(contents)

    monkeypatch.setattr(disk, "free_bytes", lambda _: limits.LOG_RESERVE_BYTES - 1)
    for write in (lambda: source.new(0, ".parquet")), (lambda: copies.write_small([ref], {name: contents})):
        with pytest.raises(OSError, match="No space"):
            write()
    with pytest.raises(Exception, match="No space"):
        await copies.write(ref, chunk_at)
    assert not copies.store.names(0)


@pytest.mark.parametrize(("late", "most"), [(True, 1 / 3), (False, 1 / 2)])
def test_a_leader_takes_only_as_much_log_as_its_disk_could_archive(late, most):
    usable, log = 1000 * limits.MIB, 0
    while pressure(0, 0, 0, "", disk=disk_owed(log, [log], limits.FREE_DISK_BYTES + usable - log)).level < (
        0.5 if late else 1
    ):
        log += limits.MIB
    assert log == pytest.approx(most * usable, rel=0.01)


def test_one_partitions_backlog_costs_the_others_nothing():
    logs, free = [900 * limits.MIB, *[20 * limits.MIB] * 5], limits.FREE_DISK_BYTES + 1000 * limits.MIB
    assert [disk_owed(own, logs, free) for own in logs[:2]] == [1, 0]
