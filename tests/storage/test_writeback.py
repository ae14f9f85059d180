import ctypes
import errno

import pytest

from kestrel.archive.frames import FrameWriter
from kestrel.storage import writeback
from kestrel.storage.writeback import SLICE_BYTES
from tests.storage.waiting import until


def test_the_disk_gets_a_slice_of_a_file_only_once_it_has_taken_the_last(tmp_path, monkeypatch):
    calls = []
    monkeypatch.setattr(writeback, "_sync_file_range", lambda _, at, size, action: calls.append((at / size, action)))
    with FrameWriter(tmp_path / "file") as file:
        file.write(bytes(SLICE_BYTES // 2))
        assert not calls
        file.write(bytes(3 * SLICE_BYTES))
    wait, write = writeback._WAIT, writeback._WRITE
    assert calls == [(0, write), (0, wait), (1, write), (1, wait), (2, write)]


def test_a_failed_write_is_reported_and_a_missing_system_call_is_not(tmp_path, monkeypatch):
    monkeypatch.setattr(writeback, "_sync_file_range", lambda *_: -1)
    with FrameWriter(tmp_path / "file") as file:
        ctypes.set_errno(errno.ENOSYS)
        file.write(bytes(SLICE_BYTES))
        ctypes.set_errno(errno.EIO)
        with pytest.raises(OSError, match="Input/output"):
            file.write(bytes(SLICE_BYTES))


async def test_a_file_that_stays_in_the_cache_is_sent_later_and_then_synced(tmp_path, monkeypatch):
    calls = []
    monkeypatch.setattr(writeback, "_sync_file_range", lambda *arguments: calls.append(arguments[-1]))
    with FrameWriter(tmp_path / "file", stays_in_cache=True) as file:
        file.write(bytes(2 * SLICE_BYTES))
    assert not calls
    monkeypatch.setattr("os.fsync", lambda _: calls.append("sync"))
    writeback.trickle(tmp_path / "file", 0.01)
    await until(lambda: "sync" in calls)
    assert calls == [writeback._WRITE, writeback._WAIT, writeback._WRITE, "sync"]
