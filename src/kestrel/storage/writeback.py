"""Sends a new file to the disk a slice at a time while it grows. A log's sync waits for all that was sent before it."""

import ctypes
import errno
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from kestrel.limits import MIB

SLICE_BYTES = MIB
_WAIT, _WRITE = 1, 2
_UNSUPPORTED = (errno.ENOSYS, errno.EINVAL, errno.ESPIPE, errno.EOPNOTSUPP, errno.EPERM)
_sync_file_range = ctypes.CDLL(None, use_errno=True).sync_file_range
_sync_file_range.argtypes = (ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint)


class Writeback:
    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._sent = descriptor, 0

    def reach(self, size: int) -> None:
        """The file has grown to this size. It still needs a sync."""
        while self._sent + SLICE_BYTES <= size:
            if self._sent:
                self._slice(self._sent - SLICE_BYTES, _WAIT)
            self._slice(self._sent, _WRITE)
            self._sent += SLICE_BYTES

    def _slice(self, offset: int, action: int) -> None:
        """An error must be raised here. Once a wait has seen it, Linux does not tell the sync."""
        failed = _sync_file_range(self._descriptor, offset, SLICE_BYTES, action)
        if failed and (number := ctypes.get_errno()) not in _UNSUPPORTED:
            raise OSError(number, os.strerror(number))


def trickle(path: Path, seconds: float) -> None:
    """Sends a finished file to the disk over that time, on a thread. Only for one that need not outlast a power cut."""

    def send() -> None:
        with suppress(OSError), path.open("rb") as file:
            writeback, size = Writeback(file.fileno()), os.fstat(file.fileno()).st_size
            for sent in range(SLICE_BYTES, size + 1, SLICE_BYTES):
                writeback.reach(sent)
                time.sleep(seconds * SLICE_BYTES / size)
            os.fsync(file.fileno())

    with suppress(RuntimeError):  # Linux then writes it within about half a minute.
        threading.Thread(target=send, name="trickle", daemon=True).start()
