"""Sends a new file to the disk while it grows. Synced only at its end, a large one would hold up the log's syncs."""

import ctypes

from kestrel.limits import MIB

EVERY_BYTES = 4 * MIB
_SYNC_FILE_RANGE_WRITE = 2
_sync_file_range = ctypes.CDLL(None).sync_file_range
_sync_file_range.argtypes = (ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint)


class Writeback:
    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._sent = descriptor, 0

    def reach(self, size: int) -> None:
        """The file has grown to this size. Unlike a sync, this leaves a write error for `FileStore.seal` to report."""
        if size >= self._sent + EVERY_BYTES:
            _sync_file_range(self._descriptor, 0, 0, _SYNC_FILE_RANGE_WRITE)
            self._sent = size
