"""Not being able to read is not damage, and damage destroys nothing that can still be read."""

import contextlib
import errno
import mmap
import os
import subprocess
import sys
import threading
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.errors import Damaged, Unavailable, Unreadable
from kestrel.files.transfer import Transfers, Urgency
from kestrel.log.entry import Entry, Snapshot
from kestrel.python import Threads
from kestrel.storage import disk
from kestrel.storage.copies import Copies
from kestrel.storage.store import FileStore, UnreadableFile, with_files
from kestrel.storage.wal import Wal, read_located, space, tail
from kestrel.storage.wal import log as partition_log
from tests.storage.waiting import flip, settle, until

SHORTAGES = [errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOSPC]
FILE_FAULTS = [errno.EIO, errno.EACCES]
READS = [(Path, "open"), (os, "pread")]
ENTRIES = [Entry(n, 1, n, True, (b"entry %d " % n).ljust(200)) for n in range(1, 41)]


@contextlib.contextmanager
def failing(call, number):
    def fail(*_, **__):
        raise OSError(number, os.strerror(number))

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(*call, fail)
        yield


class Disk:
    """A log of `ENTRIES` in several files, none of it cached."""

    def __init__(self, folder):
        self.folder, self.wal = folder, None

    async def fill(self):
        self.reopen()
        for entry in ENTRIES:
            self.log.append(entry)
            await settle(self.wal)

    def reopen(self):
        if self.wal:
            self.wal.close()
        self.wal = Wal(self.folder, lambda: None, file_bytes=2000)
        self.log = self.wal.log(0)

    def contents(self):
        return {path: path.read_bytes() for path in sorted(self.folder.glob("*.wal"))}

    def flip(self, position):
        for path, data in self.contents().items():
            if (offset := data.find(b"entry %d " % position)) >= 0:
                return flip(path, offset)

    def is_whole(self):
        return self.log.read(1, 1 << 20) == ENTRIES


@pytest.fixture
async def stored(tmp_path, monkeypatch):
    monkeypatch.setattr(tail, "CACHE_BYTES", 1200)
    monkeypatch.setattr(space, "READER_GRACE_S", 0)
    await (stored := Disk(tmp_path)).fill()
    yield stored
    stored.wal.close()


@pytest.mark.parametrize("call", READS, ids=lambda call: call[1])
@pytest.mark.parametrize("number", SHORTAGES + FILE_FAULTS, ids=errno.errorcode.get)
async def test_a_failed_read_cuts_nothing(stored, call, number):
    with failing(call, number):
        with pytest.raises(Unreadable, match=os.strerror(number)):
            stored.log.read(1, 1 << 20)
        with pytest.raises(Unreadable):
            list(read_located(stored.log.locate(0, 40)))
        assert not stored.log.cut_damaged()
    assert not stored.log.damaged and stored.is_whole()


@pytest.mark.parametrize("number", SHORTAGES, ids=errno.errorcode.get)
async def test_a_shortage_cuts_nothing_however_long_it_lasts(stored, monkeypatch, number):
    monkeypatch.setattr(partition_log, "LASTING_S", 0)
    with failing((Path, "open"), number):
        with pytest.raises(Unreadable):
            stored.log.read(1, 1 << 20)
        assert not stored.log.cut_damaged()


@pytest.mark.parametrize("restarts", [0, 2])
@pytest.mark.parametrize("number", FILE_FAULTS, ids=errno.errorcode.get)
async def test_entries_that_stay_unreadable_are_set_aside_and_return_with_the_disk(
    stored, monkeypatch, number, restarts
):
    monkeypatch.setattr(partition_log, "LASTING_S", 0)
    with failing((os, "pread"), number):
        with pytest.raises(Damaged):
            stored.log.read(1, 1 << 20)
        assert stored.log.cut_damaged()
        stored.log.salvage()
        assert stored.log.may_grow_back
        await settle(stored.wal)
    for _ in range(restarts):
        stored.reopen()
    assert (stored.log.last, stored.log.damaged, stored.log.held) == (0, True, 40)
    stored.log.salvage()
    assert stored.is_whole()


@pytest.mark.parametrize("found_at_start", [False, True])
async def test_all_that_lies_beyond_a_hole_outlasts_restarts(stored, monkeypatch, found_at_start):
    monkeypatch.setattr(partition_log, "_SALVAGE_BYTES", 1000)
    stored.flip(3)
    assert found_at_start or stored.log.cut_damaged()
    for _ in range(3):
        stored.reopen()
    assert (stored.log.last, stored.log.held) == (2, 40)
    assert not stored.log.may_grow_back
    stored.log.append(ENTRIES[2])
    assert stored.log.may_grow_back
    for _ in ENTRIES:
        stored.log.salvage()
    assert stored.is_whole()


@pytest.mark.parametrize("restarts", [0, 2])
async def test_a_new_term_keeps_as_much_of_the_remnant_as_it_shares(stored, restarts):
    stored.flip(3)
    stored.log.cut_damaged()
    stored.log.adopt(2, 30)
    await settle(stored.wal)
    for _ in range(restarts):
        stored.reopen()
    stored.log.append(ENTRIES[2])
    stored.log.salvage()
    assert stored.log.read(1, 2**20) == ENTRIES[:30]


@pytest.mark.parametrize("end", [lambda log: log.adopt(2, log.last), lambda log: log.clear_damage()])
async def test_the_remnant_goes_once_the_log_is_whole_or_the_term_has_ended(stored, end):
    stored.flip(3)
    stored.log.cut_damaged()
    stored.log.checkpoint(Snapshot(2, 0, b""))
    end(stored.log)
    for _ in range(2):
        stored.log.append(Entry(stored.log.last + 1, 1, 0, True, b"new"))
        stored.log.salvage()
        stored.reopen()
    assert stored.log.last == 4
    assert not any(b"entry 20 " in data for data in stored.contents().values())


@pytest.mark.parametrize("call", [(Path, "open"), (os, "listdir"), (os, "fsync")], ids=lambda call: call[1])
@pytest.mark.parametrize("number", SHORTAGES + FILE_FAULTS, ids=errno.errorcode.get)
async def test_a_start_that_cant_read_the_log_changes_nothing(stored, call, number):
    stored.wal.close()
    before = stored.contents()
    with failing(call, number), pytest.raises((Unreadable, OSError), match=os.strerror(number)):
        stored.reopen()
    assert stored.contents() == before
    stored.reopen()
    assert not stored.log.damaged and stored.is_whole()


async def test_a_start_believes_the_disk_and_not_the_page_cache(stored, monkeypatch):
    """After a failed sync, the cache shows bytes that the disk lacks, and the next sync succeeds."""
    stored.wal.close()
    last, on_disk = list(stored.contents().items())[-1]
    mark = (stored.folder / "synced").read_bytes()
    stored.wal = Wal(stored.folder, lambda: None)
    stored.wal.log(0).append(Entry(41, 1, 0, True, b"only in the cache"))
    stored.wal.close()
    (stored.folder / "synced").write_bytes(mark)
    newest = list(stored.contents())[-1]
    monkeypatch.setattr(disk, "uncache", lambda descriptor: newest.write_bytes(bytes(newest.stat().st_size)))
    stored.reopen()
    assert stored.is_whole() and last.read_bytes() == on_disk


@pytest.mark.parametrize("number", SHORTAGES + FILE_FAULTS, ids=errno.errorcode.get)
async def test_the_writer_waits_until_it_can_open_its_next_file(stored, number):
    with failing((os, "open"), number):
        for _ in range(2):
            stored.log.append(Entry(stored.log.last + 1, 1, 0, True, bytes(2000)))
            stored.wal.flush()
        await until(lambda: stored.wal.obstacle == os.strerror(number))
        assert stored.log.synced < 42
    await until(lambda: stored.log.synced == 42 and not stored.wal.obstacle)
    stored.reopen()
    assert (stored.log.last, stored.log.damaged) == (42, False)


@pytest.fixture
def sealed(tmp_path):
    store = FileStore(tmp_path)
    name, path = store.new(0, ".block")
    path.write_bytes(b"counts")
    return Copies(store), store.seal(name, "block", 1, 0, 1)


async def unpaced(size):
    pass


@pytest.mark.parametrize("call", READS, ids=lambda call: call[1])
@pytest.mark.parametrize("number", SHORTAGES + FILE_FAULTS, ids=errno.errorcode.get)
async def test_a_copy_that_cant_be_read_is_neither_intact_nor_damaged(sealed, call, number):
    copies, ref = sealed
    with failing(call, number), pytest.raises(Unavailable, match=os.strerror(number)) as raised:
        await copies.intact(ref, unpaced)
    assert isinstance(raised.value, UnreadableFile) == (number in FILE_FAULTS)
    assert await copies.intact(ref, unpaced)


async def test_a_job_has_an_unreadable_copy_replaced_once():
    files, error = AsyncMock(), UnreadableFile("0/a.block", "Input/output error")
    assert await with_files(files, AsyncMock(side_effect=[error, "done"])) == "done"
    with pytest.raises(UnreadableFile):
        await with_files(files, AsyncMock(side_effect=error))
    assert (files.replace.await_count, files.discard.await_count) == (2, 0)


def test_a_folder_that_cant_be_listed_is_not_empty(sealed):
    copies, ref = sealed
    with failing((os, "scandir"), errno.EMFILE), pytest.raises(OSError, match="Too many open files"):
        copies.store.names(0)
    assert (copies.store.names(0), copies.store.names(1)) == ({ref.name}, set())


def test_a_folder_is_not_made_unless_it_can_be_synced(tmp_path):
    with failing((os, "open"), errno.EMFILE), pytest.raises(OSError, match="Too many open files"):
        disk.make_directory(tmp_path / "new")
    assert not (tmp_path / "new").exists()


def test_a_pool_that_gets_no_more_threads_uses_those_that_it_has(monkeypatch):
    def refuse(thread):
        raise RuntimeError("can't start new thread")

    with Threads(4, "test") as pool:
        monkeypatch.setattr(threading.Thread, "start", refuse)
        submitted = threading.Event()
        jobs = [pool.submit(submitted.wait, 60) for _ in range(3)]
        submitted.set()
        assert [job.result() for job in jobs] == [True] * 3


def test_no_thread_is_started_without_memory_for_it():
    with Threads(4, "test") as pool, failing((mmap, "mmap"), errno.ENOMEM):
        submitted = threading.Event()
        jobs = [pool.submit(lambda: submitted.wait(60) and threading.get_ident()) for _ in range(3)]
        submitted.set()
        assert len({job.result() for job in jobs}) == 1


def test_a_node_can_make_tables_with_no_descriptor_left():
    code = """
import resource, kestrel.node.node, numpy, pyarrow
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
print(len(pyarrow.DictionaryArray.from_arrays(numpy.zeros(2, "i4"), pyarrow.array(["a"]))))
"""
    assert subprocess.run([sys.executable, "-c", code], capture_output=True, text=True).stdout == "2\n"


async def test_a_repair_logs_once_why_the_copy_that_is_here_is_of_no_use(caplog, monkeypatch):
    ref, copies = Mock(), AsyncMock()
    ref.name = "0/a.parquet"
    copies.intact.side_effect = UnreadableFile(ref.name, "Permission denied")
    transfers = Transfers(Mock(), copies)
    monkeypatch.setattr(transfers, "download", AsyncMock(side_effect=Unavailable("no copy is left")))
    for _ in range(3):
        with pytest.raises(Unavailable, match="no copy is left"):
            await transfers.ensure(ref, Urgency.REPAIR)
    (message,) = caplog.messages
    assert "0/a.parquet can't be read: Permission denied" in message
