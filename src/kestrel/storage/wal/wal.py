"""Group commit, and the choice of files to start and to delete."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

from kestrel.errors import Conflict
from kestrel.limits import MIB
from kestrel.storage import disk
from kestrel.storage.wal.format import Head, Manifest, Segment
from kestrel.storage.wal.log import PartitionLog
from kestrel.storage.wal.memory import Memory
from kestrel.storage.wal.recovery import recover
from kestrel.storage.wal.space import Space, make_room
from kestrel.storage.wal.tail import GroupCommit, Tail
from kestrel.storage.wal.writer import Writer

FILE_BYTES = 64 * MIB
FILE_SECONDS = 60.0
"""A file also ends at this age. Only a file that has ended can be deleted, and its raw records must not linger."""
BUSY_FILE_BYTES, BUSY_FILE_SECONDS = FILE_BYTES, 5.0
"""If a file gets that large that soon, the next bypasses the page cache. See `journal/direct-log.md`."""
THINNED_SHARE = 1 / 16
"""On a full disk, a file is thinned whenever that much more of it is no longer needed."""


class Wal:
    """The constructor blocks while it recovers. Everything else belongs to one event loop, which runs `on_synced`."""

    def __init__(
        self, directory: str | Path, on_synced: Callable[[], None], file_bytes: int = FILE_BYTES, cluster: str = ""
    ) -> None:
        self.directory = Path(directory).absolute()
        self.syncs = 0
        self.on_synced = on_synced
        self._file_bytes = file_bytes
        self._sync_s = 0.0
        self._syncing_since: float | None = None
        self._syncing_ends: list[tuple[PartitionLog, int, int]] = []
        """The run and last position of each log that the commit under way advances."""
        self._loop: asyncio.AbstractEventLoop | None = None
        self._flush_again = self._emptied = False
        self._closed = False
        disk.make_directory(self.directory)
        if (lock := disk.lock(self.directory)) is None:
            raise Conflict(f"another process is using {self.directory}; stop it, or choose another folder")
        self._lock = lock
        try:
            make_room(self.directory)
            recovered = recover(self.directory)
            self._space = Space(self.directory)
        except BaseException:
            os.close(lock)
            raise
        self._segments = recovered.segments
        """The finished files."""
        self._kept: dict[Segment, int] = {}
        """How many bytes of each were still needed when it was last thinned."""
        self.found_damage = recovered.damaged
        self._tail = Tail(Segment.new(recovered.next_number))
        self._file_began = time.monotonic()
        self._memory = Memory(self.directory, cluster)
        self._logs = {
            partition: PartitionLog(partition, self.directory, self._tail, self._memory, head, slots, remnant)
            for partition, (head, slots, remnant) in recovered.logs.items()
        }
        if recovered.is_marked:
            for log in self._logs.values():
                log.mark_synced(log.run, log.last)
        if self._space.low:  # There may be no room even for the first commit.
            self._space.thin(self._due_for_thinning(self._segments[:-1]), self._bases())
        self._writer = Writer(self.directory, self._space, file_bytes, self._wake_loop)
        self._writer.is_mirrored = recovered.is_mirrored

    def mirror_mark(self) -> None:
        """From the next commit on, and for good. Only at level 8, since 0.7.0 would leave the mirror behind."""
        self._writer.is_mirrored = True

    @property
    def full(self) -> bool:
        """Whether to refuse events. It turns true while there is still room to archive and trim."""
        return self._space.low or bool((error := self._writer.obstacle) and disk.is_full(error))

    def room(self) -> int:
        """The bytes that will be free once all that was appended is written."""
        return self._space.free_now() - self.unsynced_bytes

    @property
    def unarchived_sizes(self) -> list[int]:
        """Of the logs that have any entries."""
        return [log.unarchived_bytes for log in self._logs.values() if log.unarchived_bytes]

    @property
    def obstacle(self) -> str:
        """Why nothing can be written at present, or empty."""
        return str(error.strerror) if (error := self._writer.obstacle) else ""

    @property
    def free_bytes(self) -> int:
        return self._space.free_bytes

    @property
    def size(self) -> int:
        return sum(segment.size for segment in self._segments) + self._tail.batch.segment.size

    @property
    def ended_files(self) -> tuple[Segment, ...]:
        return tuple(self._segments)

    @property
    def unsynced_bytes(self) -> int:
        """These are held in memory. Whoever appends must stop when a slow or full disk lets them pile up."""
        return self._tail.unsynced_bytes

    @property
    def sync_seconds(self) -> float:
        """The recent mean time of a group commit, or the age of the one under way if that is more."""
        return max(self._sync_s, 0.0 if self._syncing_since is None else time.monotonic() - self._syncing_since)

    def partitions(self) -> list[int]:
        return sorted(partition for partition, log in self._logs.items() if not log.head.dropped)

    def log(self, partition: int) -> PartitionLog:
        """The partition's log. It is blank if the node had none, or if damage has wiped out every trace of it."""
        if partition not in self._logs:
            head = Head.blank(damaged=self.found_damage)
            self._logs[partition] = PartitionLog(partition, self.directory, self._tail, self._memory, head, [])
        elif self._logs[partition].head.dropped:
            self._logs[partition].reset(dropped=False)
        return self._logs[partition]

    def drop(self, partition: int) -> None:
        """A blank head stays behind, to hide the partition's frames in files that others still need."""
        if partition in self._logs:
            self._logs[partition].reset(dropped=True)
            self._memory.forget(partition)
            self._emptied = not self.partitions()

    def delete_remains(self) -> None:
        """Old files hold users' addresses, and without logs nothing else asks for the commit that deletes them."""
        if self._emptied or self._has_remains():
            self.flush()

    def flush(self) -> None:
        """Start a group commit of all changes so far, or, if one is under way, another right after it."""
        if self._syncing_since is not None:
            self._flush_again = True
        elif (self._tail.batch.size or self._has_remains()) and not self._closed:
            self._loop = self._loop or asyncio.get_running_loop()
            batch = self._take_batch()
            self._syncing_ends = [(log, log.run, log.last) for log in self._logs.values() if log.synced != log.last]
            self._syncing_since = time.monotonic()
            self._writer.submit(batch)

    def close(self) -> None:
        """Blocks until all changes are durable, unless the disk is full."""
        if self._closed:
            return
        self._closed = True
        if self._tail.batch.size:
            self._writer.submit(self._take_batch())
        self._writer.close()
        self._space.close()
        self._memory.close()
        os.close(self._lock)

    def _has_remains(self) -> bool:
        """Whether it has no log, but still an old file."""
        is_idle = all(log.head.dropped for log in self._logs.values()) and not self.found_damage
        return is_idle and any(not segment.entries for segment in self._segments)

    def _is_read(self, segment: Segment) -> bool:
        return not self.full and any(log.is_read_in(segment) for log in self._logs.values())

    def _bases(self) -> dict[int, int]:
        return {partition: log.base for partition, log in self._logs.items()}

    def _due_for_thinning(self, segments: list[Segment]) -> list[Segment]:
        kept = {each: self._kept.get(each, each.size) for each in segments}
        due = [each for each, size in kept.items() if size - each.live_bytes > THINNED_SHARE * each.size]
        self._kept = kept | {each: each.live_bytes for each in due}
        return due

    def _wake_loop(self, batch: GroupCommit, seconds: float) -> None:
        if self._loop:
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                self._loop.call_soon_threadsafe(self._synced, batch, seconds)

    def _synced(self, batch: GroupCommit, seconds: float) -> None:
        if self._closed:
            return
        self._syncing_since = None
        self._sync_s += (seconds - self._sync_s) / 8
        self.syncs += 1
        self._tail.synced(batch)
        for log, run, last in self._syncing_ends:
            log.mark_synced(run, last)
        if self._flush_again:
            self._flush_again = False
            self.flush()
        self.on_synced()

    def _take_batch(self) -> GroupCommit:
        batch = self._tail.batch
        batch.obsolete = [each for each in self._segments if not each.entries and not self._is_read(each)]
        if batch.obsolete or batch.offset == 0:
            self._segments = [segment for segment in self._segments if segment not in batch.obsolete]
            for log in self._logs.values():
                if log.head_segment in (*batch.obsolete, self._writer.lost):
                    log.write_head()
            # It comes last: a torn batch must not stop listing a lost file before the heads have recorded the loss.
            self._tail.add_manifest(Manifest({s.number: s.size for s in self._segments}, list(self._logs)))
        if self.full:
            batch.thinned, batch.bases = self._due_for_thinning(self._segments), self._bases()
        segment = batch.segment
        # Small files give their space back sooner.
        file_bytes = min(self._file_bytes, MIB) if self.full else self._file_bytes
        age_s = time.monotonic() - self._file_began
        if segment.size >= file_bytes or age_s >= FILE_SECONDS or segment is self._writer.lost or self._emptied:
            self._emptied, self._file_began = False, time.monotonic()
            self._segments.append(segment)
            is_busy = segment.size >= BUSY_FILE_BYTES and age_s < BUSY_FILE_SECONDS
            segment = Segment.new(segment.number + 1, direct=is_busy)
        return self._tail.take(segment)
