import asyncio
import contextlib
import errno
import os
import pickle
import shutil
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from kestrel import limits
from kestrel.errors import Damaged
from kestrel.log.entry import Entry, Snapshot
from kestrel.storage import disk
from kestrel.storage.wal import Wal, format, read_located, space, tail
from tests.storage.waiting import flip, settle, until


@pytest.fixture
def open_wal(tmp_path):
    opened = []

    def reopen(file_bytes=1 << 20):
        for wal in opened:
            wal.close()
        opened.append(Wal(tmp_path, lambda: None, file_bytes))
        return opened[-1]

    yield reopen
    opened[-1].close()


@pytest.fixture
def restore_lock(monkeypatch):
    """Each sync waits for one `release`."""
    semaphore, fdatasync = threading.Semaphore(0), os.fdatasync

    def gated(descriptor):
        semaphore.acquire()
        fdatasync(descriptor)

    monkeypatch.setattr(os, "fdatasync", gated)
    yield semaphore
    semaphore.release(1000)


def fill(log, entries, size=100):
    for _ in range(entries):
        log.append(Entry(log.last + 1, 1, log.last, True, (b"%d/%d " % (log.term, log.last + 1)).ljust(size)))


def files(wal):
    return sorted(wal.directory.glob("*.wal"))


async def test_a_log_survives_a_restart(open_wal):
    log = open_wal().log(3)
    log.adopt(7, 0)
    fill(log, 10)
    log.append(Entry(11, 2**32 - 1, 99, False, b""))
    log.checkpoint(Snapshot(4, 3, b"state"))
    before = log.read(5, 1 << 20)
    wal = open_wal()
    log = wal.log(3)
    assert wal.partitions() == [3]
    assert (log.term, log.base, log.last, log.synced, log.last_time) == (7, 4, 2**32 + 9, 2**32 + 9, 99)
    assert (log.snapshot(), log.damaged) == (Snapshot(4, 3, b"state"), False)
    assert log.read(5, 1 << 20) == before
    assert log.read(5, 1) == before[:1]
    assert log.read(log.last + 1, 1) == []


async def test_positions_must_be_the_ends_of_entries(open_wal):
    log = open_wal().log(0)
    log.append(Entry(1, 5, 0, True, b"x"))
    for misuse in (
        lambda: log.append(Entry(7, 1, 0, True, b"")),
        lambda: log.adopt(2, 3),
        lambda: log.read(2, 1),
        lambda: log.checkpoint(Snapshot(3, 0, b"")),
    ):
        with pytest.raises(ValueError, match=r"position|ends at"):
            misuse()
    assert (log.term, log.last) == (0, 5)


async def test_a_sync_that_began_before_a_cut_does_not_vouch_for_new_entries(open_wal, restore_lock):
    wal = open_wal()
    log = wal.log(0)
    fill(log, 5)
    wal.flush()
    log.adopt(2, 2)
    fill(log, 2)
    wal.flush()
    restore_lock.release()
    await until(lambda: wal.syncs == 1)
    assert log.synced == 0
    fill(log, 1)
    restore_lock.release()
    await until(lambda: wal.syncs == 2)
    assert (log.synced, log.last) == (4, 5)


async def test_old_entries_come_from_disk_and_are_checked(open_wal, monkeypatch):
    monkeypatch.setattr(tail, "CACHE_BYTES", 3000)
    wal = open_wal()
    log = wal.log(0)
    fill(log, 20)
    written = log.read(1, 1 << 20)
    await settle(wal)
    assert log.read(1, 1 << 20) == written
    assert not log.cut_damaged()
    flip(files(wal)[0], files(wal)[0].read_bytes().index(b"0/8 "))
    with pytest.raises(Damaged):
        log.read(1, 1 << 20)
    assert log.cut_damaged()
    assert (log.last, log.synced, log.damaged) == (7, 7, True)
    assert log.held == 20
    assert open_wal().log(0).held == 20
    wal = open_wal()
    assert wal.log(0).damaged
    wal.log(0).clear_damage()
    assert wal.log(0).synced == 0
    await settle(wal)
    assert wal.log(0).synced == 7
    assert (open_wal().log(0).damaged, open_wal().log(0).last) == (False, 7)


async def test_located_entries_include_those_not_yet_written(open_wal):
    wal = open_wal()
    log = wal.log(0)
    fill(log, 4)
    await settle(wal)
    fill(log, 4)
    located = pickle.loads(pickle.dumps(log.locate(1, 7)))
    assert list(read_located(located)) == log.read(2, 1 << 20)[:6]
    files(wal)[0].unlink()
    with pytest.raises(Damaged):
        list(read_located(located))


async def test_a_stuck_partition_pins_only_its_own_file(open_wal):
    wal = open_wal(file_bytes=1000)
    stuck, idle, busy = wal.log(0), wal.log(1), wal.log(2)
    fill(stuck, 1)
    for turn in range(30):
        if turn == 5:
            idle.checkpoint(Snapshot(9, 0, b"idle"))
        fill(busy, 10)
        await settle(wal)
        busy.checkpoint(Snapshot(busy.last, 0, b""))
    wal.close()
    assert len(files(wal)) <= 3
    wal = open_wal()
    assert [(wal.log(p).last, wal.log(p).damaged) for p in range(3)] == [(1, False), (9, False), (300, False)]


async def test_space_taken_in_advance_is_never_taken_for_damage(open_wal, tmp_path_factory):
    wal = open_wal(file_bytes=2000)
    for entries in 20, 1:
        fill(wal.log(0), entries)
        await settle(wal)
    assert files(wal)[-1].stat().st_size == 2000
    shutil.copytree(wal.directory, crashed := tmp_path_factory.mktemp("crashed") / "log")
    for _ in range(2):
        with contextlib.closing(Wal(crashed, lambda: None)) as recovered:
            assert (recovered.found_damage, recovered.log(0).last) == (False, 21)


async def test_a_file_that_cant_be_deleted_is_tried_again(open_wal, monkeypatch):
    def refuse(path, missing_ok):
        refused.append(path)
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(space, "READER_GRACE_S", 0)
    wal, refused = open_wal(file_bytes=1000), []
    fill(wal.log(0), 20)
    await settle(wal)
    first = files(wal)[0]
    with monkeypatch.context() as patch:
        patch.setattr(Path, "unlink", refuse)
        wal.log(0).checkpoint(Snapshot(20, 0, b""))
        await settle(wal)
        await until(lambda: first in refused)
    await until(lambda: not first.exists())


async def test_a_dropped_partition_stays_dropped(open_wal):
    wal = open_wal(file_bytes=1000)
    fill(wal.log(0), 3)
    fill(wal.log(1), 10)
    await settle(wal)
    wal.drop(0)
    for _ in range(3):
        wal = open_wal()
        assert wal.partitions() == [1]
    assert (wal.log(0).last, wal.log(0).term, wal.log(0).damaged) == (0, 0, False)


async def test_damage_in_the_last_synced_batch_is_not_taken_for_a_torn_write(open_wal):
    wal = open_wal()
    fill(wal.log(0), 3)
    await settle(wal)
    fill(wal.log(0), 1)
    wal.close()
    flip(files(wal)[-1], -1)
    log = open_wal().log(0)
    assert (log.last, log.damaged) == (3, True)


async def test_an_event_that_imitates_a_frame_is_not_read_as_one(open_wal):
    wal = open_wal()
    fill(wal.log(0), 1)
    await settle(wal)
    wal.log(1).append(Entry(1, 1, 0, True, files(wal)[0].read_bytes()))
    wal.close()
    data = files(wal)[0].read_bytes()
    flip(files(wal)[0], data.index(data[:40], 1) - 1)
    assert open_wal().log(1).last == 0


async def test_a_file_deleted_while_it_is_written_is_left_behind(open_wal):
    wal = open_wal()
    log = wal.log(0)
    fill(log, 1)
    await settle(wal)
    files(wal)[0].unlink()
    for _ in range(5):
        fill(log, 1)
        await settle(wal)
        await asyncio.sleep(0.05)
    assert files(wal)
    assert open_wal().log(0).damaged


async def test_a_newer_format_is_refused_rather_than_cut(open_wal, monkeypatch, tmp_path):
    with monkeypatch.context() as patch:
        patch.setattr(format, "VERSION", 2)
        wal = open_wal()
        fill(wal.log(0), 1)
        wal.close()
    with pytest.raises(format.UnknownFormat):
        Wal(tmp_path, lambda: None)


async def test_a_write_without_room_is_retried_and_not_acknowledged(open_wal, monkeypatch):
    wal = open_wal()
    log, pwritev = wal.log(0), os.pwritev

    def no_room(descriptor, buffers, offset):
        pwritev(descriptor, buffers[:1], offset)
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(os, "pwritev", no_room)
        fill(log, 3)
        wal.flush()
        await until(lambda: wal.full)
        assert log.synced == 0 < wal.unsynced_bytes
    await until(lambda: log.synced == 3 and not wal.full)
    assert open_wal().log(0).last == 3


async def test_short_writes_are_continued(open_wal, monkeypatch):
    monkeypatch.setattr(os, "pwritev", lambda descriptor, buffers, offset: os.pwrite(descriptor, buffers[0], offset))
    fill(open_wal().log(0), 2000)
    assert open_wal().log(0).last == 2000


async def test_the_disk_counts_as_full_early_and_gives_up_its_ballast_last(open_wal, monkeypatch):
    free = 4 * limits.FREE_DISK_BYTES
    monkeypatch.setattr(disk, "free_bytes", lambda path: free)
    wal = open_wal()
    ballast = wal.directory / "ballast"
    await until(ballast.exists)
    free = limits.FREE_DISK_BYTES - 1
    await until(lambda: wal.full)
    assert ballast.exists()
    free = space.BALLAST_BYTES - 1
    await until(lambda: not ballast.exists())
    free = 4 * limits.FREE_DISK_BYTES
    await until(lambda: ballast.exists() and not wal.full)


def run_python(code, directory):
    prelude = "import asyncio, os, sys\nfrom kestrel.storage.wal import Wal\n"
    return subprocess.run([sys.executable, "-c", prelude + code, directory], capture_output=True, text=True)


def test_a_failed_sync_ends_the_process(tmp_path):
    code = """
def fail(descriptor): raise OSError(5, "Input/output error")
os.fdatasync = fail
async def main():
    wal = Wal(sys.argv[1], lambda: print("acknowledged", flush=True))
    wal.log(0)
    wal.flush()
    await asyncio.sleep(60)
asyncio.run(main())
"""
    ended = run_python(code, tmp_path)
    assert (ended.returncode, ended.stdout) == (disk.EXIT_DISK_FAILED, "")
    assert "Input/output error" in ended.stderr


def test_a_second_process_is_locked_out(open_wal, tmp_path):
    open_wal()
    assert "another process is using" in run_python("Wal(sys.argv[1], print)", tmp_path).stderr


async def test_a_sync_that_began_before_a_mend_does_not_vouch_for_it(open_wal):
    wal = open_wal()
    log = wal.log(0)
    fill(log, 3)
    log.head.damaged, run = True, log.run
    log.clear_damage()
    log.mark_synced(run, log.last)
    assert log.synced == 0


@pytest.mark.parametrize("restart", [False, True])
async def test_the_entries_beyond_a_flipped_bit_are_joined_up_once_the_hole_is_filled(open_wal, restart):
    wal = open_wal()
    log = wal.log(0)
    fill(log, 20)
    written = log.read(1, 1 << 20)
    log.note_ended(("run",))
    await settle(wal)
    flip(files(wal)[0], files(wal)[0].read_bytes().index(b"0/8 "))
    if restart:
        log = open_wal().log(0)
    else:
        log.cut_damaged()
    log.salvage()
    assert (log.last, log.held, log.ended) == (7, 20, ("run",))
    log.append(written[7])
    log.salvage()
    assert log.read(1, 1 << 20) == written
