"""The end of the log, in memory: gives frames their place, and hands them over in batches. No I/O."""

from collections import deque
from dataclasses import dataclass, field

import msgspec

from kestrel.log.entry import Entry
from kestrel.storage.wal.format import HEADER_BYTES, Head, Kind, Manifest, Segment, Slot, pack_header

CACHE_BYTES = 16 * 1024 * 1024
DIRECT_CACHE_BYTES = 256 * 1024 * 1024
"""For files that the page cache lacks, so that the loop doesn't wait for the disk. Archived entries leave sooner."""
_SLOT_BYTES = 1024
"""Charged for each cached entry, so that a flood of small ones is bounded too."""
_SMALL_BYTES = 32 * 1024
"""A smaller payload is copied: as a view it could keep a much larger network buffer alive."""


@dataclass(slots=True)
class GroupCommit:
    """One group commit. It never spans files, so every file but the last was synced to its end."""

    segment: Segment
    offset: int
    size: int = 0
    buffers: list[bytes | memoryview] = field(default_factory=list)
    obsolete: list[Segment] = field(default_factory=list)
    """Files to delete once the batch is durable."""
    thinned: list[Segment] = field(default_factory=list)
    bases: dict[int, int] = field(default_factory=dict)
    """Files to thin then, and the positions of the logs' checkpoints."""


class Tail:
    def __init__(self, segment: Segment) -> None:
        self.batch = GroupCommit(segment, 0)
        self.unsynced_bytes = 0
        self._durable = (segment.number, 0)
        self._cached: deque[Slot] = deque()
        self._cached_bytes = 0

    def add_entry(self, partition: int, run: int, entry: Entry) -> Slot:
        segment = self.batch.segment
        if len(entry.payload) < _SMALL_BYTES:
            entry = Entry(entry.position, entry.count, entry.time, entry.events, bytes(entry.payload))
        slot = Slot(
            entry.position, entry.last, entry.time, segment, segment.size, HEADER_BYTES + len(entry.payload), entry
        )
        self._add_entry(partition, run, entry, carried=False)
        segment.entries += 1
        segment.live_bytes += slot.size
        self._cached.append(slot)
        self._cached_bytes += slot.size + _SLOT_BYTES
        return slot

    def add_copy(self, partition: int, run: int, entry: Entry) -> Slot:
        """Of an entry that the log already has."""
        segment, size = self.batch.segment, HEADER_BYTES + len(entry.payload)
        slot = Slot(entry.position, entry.last, entry.time, segment, segment.size, size, carried=True)
        self._add_entry(partition, run, entry, carried=True)
        segment.entries += 1
        return slot

    def add_head(self, partition: int, head: Head) -> Segment:
        self._add(Kind.HEAD, partition, msgspec.msgpack.encode(head))
        return self.batch.segment

    def add_manifest(self, manifest: Manifest) -> None:
        self._add(Kind.MANIFEST, 0, msgspec.msgpack.encode(manifest))

    def take(self, next_segment: Segment) -> GroupCommit:
        batch, self.batch = self.batch, GroupCommit(next_segment, next_segment.size)
        return batch

    def is_written(self, slot: Slot) -> bool:
        return (slot.segment.number, slot.offset) < self._durable

    def synced(self, batch: GroupCommit) -> None:
        self._durable = (batch.segment.number, batch.offset + batch.size)
        self.unsynced_bytes -= batch.size
        while self._cached_bytes > CACHE_BYTES and self.is_written(oldest := self._cached[0]):
            if oldest.entry and oldest.segment.direct and self._cached_bytes <= DIRECT_CACHE_BYTES:
                break
            self._cached.popleft().entry = None
            self._cached_bytes -= oldest.size + _SLOT_BYTES

    def _add_entry(self, partition: int, run: int, entry: Entry, carried: bool) -> None:
        kind = Kind.EVENTS if entry.events else Kind.CONTROL
        self._add(kind, partition, entry.payload, run, entry.position, entry.count, entry.time, carried=carried)

    def _add(self, kind: Kind, partition: int, body: bytes | memoryview, *fields: int, carried: bool = False) -> None:
        batch, size = self.batch, HEADER_BYTES + len(body)
        batch.buffers += (
            pack_header(batch.segment, kind, partition, batch.offset, body, *fields, carried=carried),
            body,
        )
        batch.size += size
        batch.segment.size += size
        self.unsynced_bytes += size
