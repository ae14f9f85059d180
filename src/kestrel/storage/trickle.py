"""Sends a job's files to the disk while they grow. Synced only at their end, large ones would hold up the log."""

import contextlib
import ctypes
import threading
import time
from pathlib import Path

from kestrel.limits import MIB
from kestrel.storage.shelf import Shelf

EVERY_S = 0.01
LEAST_BYTES = 4 * MIB
MOST_IDLE_LOOKS = 300
"""Then the thread sleeps until the next file, so that a job which hangs is seen to use no CPU."""
_SYNC_FILE_RANGE_WRITE = 2


class TricklingShelf(Shelf):
    def __init__(self, root: str) -> None:
        super().__init__(root)
        self._newest: Path | None = None
        self._writing = threading.Event()
        threading.Thread(target=self._run, name="trickle", daemon=True).start()

    def new(self, partition: int, suffix: str) -> tuple[str, Path]:
        name, self._newest = super().new(partition, suffix)
        self._writing.set()
        return name, self._newest

    def end_job(self) -> None:
        self._writing.clear()

    def _run(self) -> None:
        # Unlike a sync, this call leaves a write error for the sync in `seal` to report.
        start_writing = ctypes.CDLL(None).sync_file_range
        start_writing.argtypes = (ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint)
        path, sent, idle = None, 0, 0
        while self._writing.wait():
            time.sleep(EVERY_S)
            if (idle := idle + 1) > MOST_IDLE_LOOKS:
                self._writing.clear()
            if path != self._newest:
                path, sent, idle = self._newest, 0, 0
                self._writing.set()
            with contextlib.suppress(OSError):
                if path and (size := path.stat().st_size) >= sent + LEAST_BYTES:
                    with path.open("rb", buffering=0) as file:
                        start_writing(file.fileno(), sent, size - sent, _SYNC_FILE_RANGE_WRITE)
                    sent, idle = size, 0
