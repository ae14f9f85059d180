"""A busy log, whose files bypass the page cache."""

import errno
import fcntl
import os
import random

import pytest

from kestrel.errors import Damaged, Unreadable
from kestrel.limits import MIB
from kestrel.log.entry import Entry, Snapshot
from kestrel.storage.wal import Wal, read_located, space, tail
from kestrel.storage.wal import wal as wal_module
from tests.storage import test_recovery
from tests.storage.test_unreadable import FILE_FAULTS, SHORTAGES, failing
from tests.storage.waiting import flip, settle, until

SECTOR = 512


@pytest.fixture(autouse=True)
def busy(monkeypatch):
    """Every file but a run's first is direct, and all reads go to the disk."""
    monkeypatch.setattr(wal_module, "BUSY_FILE_BYTES", 0)
    monkeypatch.setattr(wal_module, "BUSY_FILE_SECONDS", 60)
    monkeypatch.setattr(tail, "CACHE_BYTES", 1)
    monkeypatch.setattr(tail, "DIRECT_CACHE_BYTES", 1)
    monkeypatch.setattr(space, "BALLAST_BYTES", 1)
    for name in "fsync", "fdatasync":
        monkeypatch.setattr(os, name, lambda descriptor: None)


class Logs:
    """Two partitions in a direct file, and what was appended to each."""

    def __init__(self, folder):
        self.folder, self.random, self.entries = folder, random.Random(1), ([], [])
        self.wal = Wal(folder, lambda: None, file_bytes=1)

    async def begin(self):
        self.append(1, 1)
        await settle(self.wal)
        self.wal._file_bytes = 64 * MIB

    def append(self, *sizes):
        for number, size in enumerate(sizes):
            entries = self.entries[number % 2]
            entries.append(Entry(len(entries) + 1, 1, 0, True, self.random.randbytes(size)))
            self.wal.log(number % 2).append(entries[-1])

    def read(self):
        return tuple(list(read_located((log := self.wal.log(each)).locate(0, log.last))) for each in (0, 1))

    def reopen(self):
        self.wal.close()
        self.wal = Wal(self.folder, lambda: None)
        assert not self.wal.found_damage

    @property
    def file(self):
        return max(self.folder.glob("*.wal"))


@pytest.fixture
async def logs(tmp_path):
    await (logs := Logs(tmp_path / "log")).begin()
    yield logs
    logs.wal.close()


def refuse_flag(descriptor, command, flags):
    if flags:
        raise OSError(errno.EINVAL, "Invalid argument")


@pytest.mark.parametrize("trouble", ["none", "no direct I/O", "short writes", "refused later"])
async def test_batches_of_any_size_are_read_while_they_are_written_and_after_a_restart(logs, monkeypatch, trouble):
    if trouble == "no direct I/O":
        monkeypatch.setattr(fcntl, "fcntl", refuse_flag)
    for number, sizes in enumerate([(0,), (5000, 1), (MIB, 70_000, 3 * MIB + 1), (4096 - 72,), (9, 9, 9)]):
        if trouble == "short writes":
            monkeypatch.setattr(os, "pwritev", lambda file, buffers, at: os.pwrite(file, buffers[0][:8192], at))
        elif trouble == "refused later" and number == 2:  # The rest of such a write is not aligned.
            monkeypatch.setattr(os, "pwritev", lambda file, buffers, at: os.pwrite(file, buffers[0][:5001], at))
        logs.append(*sizes)
        await settle(logs.wal)
        assert logs.read() == logs.entries
    logs.reopen()
    assert logs.read() == logs.entries and not logs.wal.log(0).torn


@pytest.mark.parametrize("seed", range(20))
async def test_a_power_cut_may_keep_any_sectors_of_the_last_write(logs, tmp_path, seed):
    """That write covers the end of what was synced before it."""
    chance = random.Random(seed)
    for _ in range(chance.randint(1, 4)):
        logs.append(*(chance.randrange(6000) for _ in range(3)))
        await settle(logs.wal)
    synced = [len(entries) for entries in logs.entries]
    before = {path.name: path.read_bytes() for path in [*logs.folder.glob("*.wal"), logs.folder / "synced"]}
    logs.append(*(chance.randrange(6000) for _ in range(3)))
    await settle(logs.wal)
    new, old, kept = logs.file.read_bytes(), before[logs.file.name], chance.choice([0, 0.5, 0.9, 1])
    images = new, old.ljust(len(new), b"\0")
    torn = b"".join(images[chance.random() >= kept][at : at + SECTOR] for at in range(0, len(new), SECTOR))
    before[logs.file.name] = torn[: chance.choice([len(old), len(new)])]
    logs.folder = tmp_path / "after"
    logs.folder.mkdir()
    for name, data in before.items():
        (logs.folder / name).write_bytes(data)
    logs.reopen()
    for found, entries, least in zip(logs.read(), logs.entries, synced, strict=True):
        assert len(found) >= least and found == entries[: len(found)]
    assert kept or not logs.wal.log(0).torn, "the zeros that fill a block are no torn write"


@pytest.mark.parametrize("seed", range(10))
async def test_damage_is_reported_as_in_any_other_file(tmp_path, seed):
    await test_recovery.test_damage_is_reported_and_leaves_a_state_that_the_log_once_had(tmp_path, seed)


async def test_a_flipped_bit_is_found_among_frames_that_are_read_together(logs):
    logs.append(*[100] * 10)
    await settle(logs.wal)
    flip(logs.file, logs.file.read_bytes().index(logs.entries[0][3].payload))
    with pytest.raises(Damaged):
        logs.read()
    assert logs.wal.log(0).cut_damaged() and not logs.wal.log(1).cut_damaged()
    assert logs.wal.log(0).last == 3


@pytest.mark.parametrize("number", SHORTAGES + FILE_FAULTS, ids=errno.errorcode.get)
async def test_a_failed_read_cuts_nothing(logs, number):
    logs.append(100, 100)
    await settle(logs.wal)
    with failing((os, "preadv"), number):
        with pytest.raises(Unreadable):
            logs.read()
        assert not logs.wal.log(0).cut_damaged()
    assert logs.read() == logs.entries


async def test_a_write_that_runs_out_of_room_halfway_is_repeated(logs, monkeypatch):
    logs.append(100)
    await settle(logs.wal)
    pwritev = os.pwritev

    def room_for_a_mib(descriptor, buffers, offset):
        if offset >= MIB:
            raise OSError(errno.ENOSPC, "No space left on device")
        return pwritev(descriptor, buffers, offset)

    with monkeypatch.context() as patch:
        patch.setattr(os, "pwritev", room_for_a_mib)
        logs.append(2 * MIB)
        logs.wal.flush()
        await until(lambda: logs.wal.full)
        assert logs.wal.log(0).synced == 2
    await until(lambda: logs.wal.log(0).synced == 3)
    logs.reopen()
    assert logs.read() == logs.entries


async def test_entries_stay_in_memory_until_they_are_archived_or_too_many(logs, monkeypatch):
    monkeypatch.setattr(tail, "DIRECT_CACHE_BYTES", 100_000)
    logs.append(*[10_000] * 4)
    await settle(logs.wal)
    log = logs.wal.log(0)
    with failing((os, "preadv"), errno.EIO):
        assert log.read(2, MIB) == logs.entries[0][1:]
        logs.append(*[10_000] * 8)
        await settle(logs.wal)
        with pytest.raises(Unreadable):
            log.read(2, MIB)
    log.checkpoint(Snapshot(log.last, 0, b""))
    assert sum(slot.entry is not None for slot in logs.wal._tail._cached) <= 5


async def test_a_log_returns_to_the_page_cache_when_it_is_no_longer_busy(logs, monkeypatch):
    monkeypatch.setattr(wal_module, "BUSY_FILE_SECONDS", 0)
    logs.wal._file_bytes = 1
    for _ in range(2):
        logs.append(100)
        await settle(logs.wal)
    assert [each.segment.direct for each in logs.wal.log(0).locate(0, 3).extents] == [False, True, False]
    assert logs.read() == logs.entries
