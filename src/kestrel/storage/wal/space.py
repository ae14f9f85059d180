"""Watches free disk space, holds some in reserve, and frees what the log no longer needs, on a thread of its own."""

import contextlib
import logging
import os
import threading
import time
from collections import deque
from collections.abc import Iterable, Mapping
from pathlib import Path

from kestrel import limits
from kestrel.storage import deleting, disk
from kestrel.storage.wal.format import Segment
from kestrel.storage.wal.thinning import thin

log = logging.getLogger(__name__)

BALLAST_BYTES = 32 * limits.MIB
_BALLAST_NAME = "ballast"
SHORTEST_PAUSE_S, LONGEST_PAUSE_S = 0.25, 2.0
FASTEST_FILL_PER_S = 4 << 30
"""Between those pauses, free space is checked again when it could have run low at this rate."""
READER_GRACE_S = 5.0
"""An obsolete file stays this long for readers that located entries in it, unless the disk is full."""


def make_room(directory: Path) -> None:
    """Before a start, which writes a little."""
    if disk.free_bytes(directory) < BALLAST_BYTES:
        (directory / _BALLAST_NAME).unlink(missing_ok=True)


class Space:
    def __init__(self, directory: Path) -> None:
        self.free_bytes = disk.free_bytes(directory)
        self._directory = directory
        self._ballast = directory / _BALLAST_NAME
        self._obsolete: deque[tuple[float, Path]] = deque()
        self._to_thin: dict[Segment, Mapping[int, int]] = {}
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._run, name="wal-space", daemon=True)
        self._thread.start()

    @property
    def low(self) -> bool:
        return self.free_bytes < limits.FREE_DISK_BYTES

    def free_now(self) -> int:
        """Looks again only if the disk could have filled since the last look."""
        if self.free_bytes < limits.FREE_DISK_BYTES + FASTEST_FILL_PER_S * SHORTEST_PAUSE_S:
            with contextlib.suppress(OSError):  # The writer reports a disk that has failed.
                return disk.free_bytes(self._directory)
        return self.free_bytes

    def delete(self, path: Path) -> None:
        """For a file that a durable manifest has left out."""
        self._obsolete.append((time.monotonic() + READER_GRACE_S, path))

    def thin(self, segments: Iterable[Segment], bases: Mapping[int, int]) -> None:
        self._to_thin.update(dict.fromkeys(segments, bases))

    def release_ballast(self) -> None:
        with contextlib.suppress(OSError):
            self._ballast.unlink(missing_ok=True)

    def close(self) -> None:
        self._closing.set()
        self._thread.join()

    def _run(self) -> None:
        closing, pause_s = False, SHORTEST_PAUSE_S
        while not closing:
            closing = self._closing.wait(pause_s)
            with contextlib.suppress(OSError):
                self._check()
            with contextlib.suppress(OSError):
                while self._obsolete and (closing or self.low or self._obsolete[0][0] < time.monotonic()):
                    deleting.delete(self._obsolete[0][1])
                    self._obsolete.popleft()
            if self._to_thin and not closing:
                segment, bases = self._to_thin.popitem()
                with contextlib.suppress(OSError):  # It has been deleted, or will be once no log needs it.
                    thin(self._directory, segment, bases)
            room_s = (self.free_bytes - limits.FREE_DISK_BYTES) / FASTEST_FILL_PER_S
            pause_s = 0.0 if self._to_thin else max(SHORTEST_PAUSE_S, min(LONGEST_PAUSE_S, room_s))

    def _check(self) -> None:
        was_low, self.free_bytes = self.low, disk.free_bytes(self._directory)
        if self.low != was_low:
            log.warning("the disk of %s %s", self._directory, "is nearly full" if self.low else "has room again")
        if self.free_bytes < BALLAST_BYTES:
            self.release_ballast()
        elif self.free_bytes > limits.FREE_DISK_BYTES + 2 * BALLAST_BYTES and not self._ballast.exists():
            with self._ballast.open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, BALLAST_BYTES)
