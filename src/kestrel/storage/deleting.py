"""Deletes large files without holding up the log.

A file system that is mounted with `discard` tells the disk of all the space that it frees, and syncs wait behind that.
So a file's name goes at once, and its space a slice at a time. See `journal/closings-that-dont-show.md`.
"""

import contextlib
import fcntl
import os
import queue
import signal
import threading
import time
from pathlib import Path

from kestrel import limits
from kestrel.storage import disk

SLICE_BYTES = 4 * limits.MIB
RESTS_FOR_EACH_SLICE, LEAST_REST_S, LONGEST_REST_S = 4, 0.005, 0.04
"""After a slice, the disk gets this many times as long for other work."""
MOST_WAITING = 256
"""Each keeps a descriptor. One merge can replace 128 archives."""
SPARE_SHARE = 8
"""The files that wait take up at most this fraction of the room that is left."""


class Deleter:
    """Any thread may use it."""

    def __init__(self) -> None:
        self._waiting: queue.SimpleQueue[int] = queue.SimpleQueue()
        self._sizes: dict[int, int] = {}
        """By descriptor, of the files that have lost their names."""
        self._lock = threading.Lock()
        self._thread: threading.Thread | None = None

    def delete(self, path: Path) -> None:
        """Blocks. As `path.unlink(missing_ok=True)`."""
        descriptor = self._hold(path)
        try:
            path.unlink(missing_ok=True)
        finally:
            if descriptor is not None:
                self._waiting.put(descriptor)

    def _hold(self, path: Path) -> int | None:
        with contextlib.suppress(OSError, RuntimeError), self._lock:
            if (size := path.stat().st_size) <= SLICE_BYTES or len(self._sizes) >= MOST_WAITING:
                return None
            if (size + sum(self._sizes.values())) * SPARE_SHARE > disk.free_bytes(path) - 2 * limits.FREE_DISK_BYTES:
                return None
            if not (self._thread and self._thread.is_alive()):
                self._thread = threading.Thread(target=self._run, name="deleter", daemon=True)
                self._thread.start()
            self._sizes[descriptor := os.open(path, os.O_WRONLY | os.O_NOFOLLOW)] = size
            return descriptor
        return None

    def _run(self) -> None:
        while True:
            descriptor = self._waiting.get()
            with contextlib.suppress(OSError):
                _shrink(descriptor)
            with self._lock:
                del self._sizes[descriptor]
            with contextlib.suppress(OSError):
                os.close(descriptor)


def _shrink(descriptor: int) -> None:
    """Leaves the file whole if it has another name, or anyone else has it open: Linux then refuses a lease."""
    if (found := os.fstat(descriptor)).st_nlink:
        return
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGWINCH)  # The usual signal of a broken lease ends the process.
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    for size in reversed(range(0, found.st_size, SLICE_BYTES)):
        began = time.monotonic()
        os.ftruncate(descriptor, size)
        time.sleep(min(LONGEST_REST_S, max(LEAST_REST_S, RESTS_FOR_EACH_SLICE * (time.monotonic() - began))))


delete = Deleter().delete
