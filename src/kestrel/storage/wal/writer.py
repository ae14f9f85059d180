"""The thread that writes and syncs batches, one at a time. `journal/log-writer.md` has what each step costs."""

import contextlib
import logging
import os
import queue
import threading
import time
from collections.abc import Callable
from pathlib import Path

from kestrel.storage import disk
from kestrel.storage.direct import append_direct
from kestrel.storage.wal.format import MARK_NAME, Segment, pack_mark
from kestrel.storage.wal.space import Space
from kestrel.storage.wal.tail import GroupCommit

log = logging.getLogger(__name__)

RETRY_S = 0.1
LINK_CHECK_S = 0.1
"""How often, at most, the writer checks that its file has not been deleted."""
_BUFFERS_IN_WRITE = 1024


class _Closed(Exception):
    """The log was closed while a step was waiting to be retried."""


class Writer:
    def __init__(
        self, directory: Path, space: Space, file_bytes: int, on_synced: Callable[[GroupCommit, float], None]
    ) -> None:
        """`on_synced` is called on the thread once a batch is durable, with the seconds that took."""
        self.obstacle: OSError | None = None
        """Why the current batch is waiting."""
        self.lost: Segment | None = None
        """A file that someone deleted while it was being written."""
        self.is_mirrored = False
        """Whether the mark has a mirror. Once it has, that must never fall behind."""
        self._directory = directory
        self._space = space
        self._file_bytes = file_bytes
        self._on_synced = on_synced
        self._segment: Segment | None = None
        self._file = self._mark = self._folder = -1
        self._end = 0
        self._last_block: bytes | None = None
        """For `append_direct`. None if the file is written through the page cache."""
        self._link_checked = 0.0
        self._closing = False
        # The caller waits for one batch before it submits the next, apart from the last at closing.
        self._queue: queue.SimpleQueue[GroupCommit | None] = queue.SimpleQueue()
        self.submit = self._queue.put
        self._thread = threading.Thread(target=self._run, name="wal-writer", daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._closing = True
        self._queue.put(None)
        self._thread.join()
        for descriptor in (self._file, self._mark, self._folder):
            if descriptor >= 0:
                os.close(descriptor)

    def _run(self) -> None:
        try:
            while batch := self._queue.get():
                self._commit(batch)
            self._finish_file()
        except _Closed:
            pass
        except Exception as error:
            disk.stop_node(f"writing or syncing the log in {self._directory} failed: {error}")

    def _commit(self, batch: GroupCommit) -> None:
        started = time.monotonic()
        if is_new := batch.segment is not self._segment:
            self._finish_file()
            self._retry(lambda: self._open(batch.segment), lambda error: True)
        self._retry(lambda: self._write(batch), disk.is_shortage)
        os.fdatasync(self._file)
        if is_new:
            os.fsync(self._folder)
        self._end = batch.offset + batch.size
        # Only now, since a power cut could otherwise keep the mark and lose the batch. See `journal/second-sync.md`.
        self._retry(lambda: self._write_mark(batch.segment.number, self._end), disk.is_shortage)
        if started - self._link_checked > LINK_CHECK_S:
            self._link_checked = started
            with contextlib.suppress(OSError):
                if not os.fstat(self._file).st_nlink:
                    self.lost = batch.segment
        # This comes last: once the loop is awake, each further call would have to win Python's lock back from it.
        self._on_synced(batch, time.monotonic() - started)
        for segment in batch.obsolete:
            self._space.delete(self._directory / segment.name)
        self._space.thin(batch.thinned, batch.bases)

    def _retry(self, step: Callable[[], None], may_pass: Callable[[OSError], bool]) -> None:
        """Never for a sync: after one has failed, the kernel may have dropped the data, and the next would succeed."""
        while True:
            try:
                step()
            except OSError as error:
                if not may_pass(error):
                    raise
                if self._closing:
                    raise _Closed from error
                if not self.obstacle:
                    log.warning("the log in %s waits until it can be written: %s", self._directory, error)
                self.obstacle = error
                if disk.is_full(error):
                    self._space.release_ballast()
                time.sleep(RETRY_S)
            else:
                self.obstacle = None
                return

    def _open(self, segment: Segment) -> None:
        if self._folder < 0:
            self._folder = os.open(self._directory, os.O_RDONLY)
        self._open_mark()
        if segment.number == 1:  # A log file without a mark counts as damaged.
            self._write_mark(0, 0)
            os.fsync(self._folder)
        self._file = os.open(self._directory / segment.name, os.O_WRONLY | os.O_CREAT, 0o600)
        # The file gets its blocks in advance, so that no sync has to allocate any. The last file shows how many.
        if self._end and not self._space.low:
            with contextlib.suppress(OSError):
                os.posix_fallocate(self._file, 0, min(self._file_bytes, 2 * self._end))
        self._segment, self._end, self._last_block = segment, 0, b"" if segment.direct else None

    def _open_mark(self) -> None:
        """Again for each log file, so that a mark that someone has deleted comes back."""
        mark = os.open(self._directory / MARK_NAME, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
        if self._mark >= 0:
            os.close(self._mark)
        self._mark = mark

    def _write_mark(self, number: int, offset: int) -> None:
        """Writes and syncs it in one call. Unlike a sync, that can be repeated, since it writes the whole file again.

        The mark lies in one sector, which a power cut should leave old or new. The mirror is for one that it garbles.
        """
        mark, written = pack_mark(number, offset, self.is_mirrored), 0
        while written < len(mark):
            written += os.pwrite(self._mark, mark[written:], written)

    def _finish_file(self) -> None:
        """Cuts off the unused space, which recovery would take for damage in any file but the last."""
        if self._file >= 0:
            self._retry(lambda: os.ftruncate(self._file, self._end), disk.is_shortage)
            os.fdatasync(self._file)
            file, self._file = self._file, -1
            os.close(file)

    def _write(self, batch: GroupCommit) -> None:
        offset = batch.offset
        if self._last_block is not None:
            self._last_block = append_direct(self._file, offset, self._last_block, batch.buffers)
            if self._last_block is not None:
                return
        for start in range(0, len(batch.buffers), _BUFFERS_IN_WRITE):
            buffers = batch.buffers[start : start + _BUFFERS_IN_WRITE]
            end = offset + sum(map(len, buffers))
            offset += os.pwritev(self._file, buffers, offset)
            while offset < end:
                offset += os.pwrite(self._file, b"".join(buffers)[offset - end :], offset)
