"""The notes in a machine's memory outlive their process, and are read only once it has ended."""

import contextlib
import errno
import os
import shutil
import subprocess
import sys

import pytest

from kestrel.log.entry import Progress
from kestrel.storage import disk
from kestrel.storage.wal import Wal, memory
from kestrel.storage.wal.memory import Memory

NOTE = Progress("ffffffff.0123456789abcdef", 3, 2**53)
WRITER = f"""
import sys
from pathlib import Path
from kestrel.log.entry import Progress
from kestrel.storage.wal import Wal, memory
memory.FOLDER = Path(sys.argv[1])
wal = Wal(sys.argv[2], lambda: None)
wal.log(7).remember({NOTE!r}, "")
print(flush=True)
sys.stdin.read()
"""


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setattr(memory, "FOLDER", tmp_path / "shm")
    monkeypatch.setattr(disk, "LOCK_WAIT_S", 0)
    for name in "shm", "log":
        (tmp_path / name).mkdir()
    return tmp_path / "log"


@contextlib.contextmanager
def running_until_killed(folder):
    command = [sys.executable, "-c", WRITER, memory.FOLDER, folder]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        yield
        process.kill()


def remembered(folder):
    with contextlib.closing(Wal(folder, lambda: None)) as wal:
        return wal.log(7).remembered()


def test_notes_outlive_a_kill_and_clean_stops_but_not_a_reboot_or_a_move(folder, tmp_path, monkeypatch):
    with running_until_killed(folder):
        pass
    assert remembered(folder) == remembered(folder) == (NOTE,)
    assert remembered(shutil.copytree(folder, tmp_path / "copy")) == ()
    (tmp_path / "boot_id").write_text("another boot")
    monkeypatch.setattr(memory, "_BOOT_ID", tmp_path / "boot_id")
    assert remembered(folder) == ()


def test_a_copy_in_the_place_of_a_running_folder_learns_nothing(folder, tmp_path, caplog):
    with running_until_killed(folder):
        shutil.copytree(folder.rename(tmp_path / "moved aside"), folder)
        assert remembered(folder) == ()
    assert "another process still uses" in caplog.text


def test_a_partition_keeps_only_its_voters_note_and_the_newest(folder):
    for run in "abcd":
        with contextlib.closing(Memory(folder)) as notes:
            for partition in range(100):
                notes.write(partition, Progress(run, 1, 0), keep="b")
                notes.write(partition, Progress(run, 2, partition), keep="b")
    with contextlib.closing(Memory(folder)) as notes:
        assert all(set(notes.read(each)) == {Progress("b", 2, each), Progress("d", 2, each)} for each in range(100))


def test_a_note_that_was_half_written_is_no_note(folder):
    with running_until_killed(folder):
        pass
    path = memory.path_for(folder)
    path.write_bytes(path.read_bytes().replace(NOTE.synced.to_bytes(8, "little"), bytes(8)))
    assert remembered(folder) == ()


@pytest.mark.parametrize("lack", ["no folder", "no room"])
def test_a_node_runs_without_notes_if_it_cannot_have_them(folder, monkeypatch, lack):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    memory.FOLDER.rmdir() if lack == "no folder" else monkeypatch.setattr(os, "posix_fallocate", full)
    with contextlib.closing(Memory(folder)) as notes:
        notes.write(7, NOTE, "")
        assert notes.read(7) == ()


@pytest.mark.parametrize("gone", ["the replica", "the folder"])
def test_nothing_stays_in_memory_once_the_log_is_gone(folder, tmp_path, gone):
    with running_until_killed(folder):
        pass
    remembered(tmp_path / "another node")
    assert list(memory.FOLDER.iterdir()) == [memory.path_for(folder)]
    if gone == "the folder":
        shutil.rmtree(folder)
        remembered(tmp_path / "another node")
    else:
        with contextlib.closing(Wal(folder, lambda: None)) as wal:
            wal.drop(wal.log(7).partition)
    assert not list(memory.FOLDER.iterdir())
