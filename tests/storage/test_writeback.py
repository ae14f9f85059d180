import ctypes
import errno

import pytest

from kestrel.archive.frames import FrameWriter
from kestrel.storage import writeback
from kestrel.storage.writeback import SLICE_BYTES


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
