"""Remembers which tickets the collector has queued, so that their later uses are not queued again.

The cluster would count those once anyway. But they would fill the queue in an outage, and afterwards one of them could
overtake the first use and decide the event's fields. See journal/repeated-links.md.
"""

import mmap
import os
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path

import msgspec

from kestrel.client import diskqueue
from kestrel.storage.disk import sync_path

QUEUE_SHARE = 16
"""It takes one part in so many of the queue's size: room for one event for each 128 bytes of the queue."""
LEAST_BYTES, MOST_BYTES = 1 << 20, 1 << 30
READ_AT_START = 1_000_000
"""The newest events of the queue. They take about five seconds, in which no click is redirected."""
_TAG_BYTES = 8
_BUCKET_BYTES = 64 * _TAG_BYTES


class _Use(msgspec.Struct, gc=False):
    """What all uses of one ticket for one type share."""

    id: msgspec.Raw
    type: msgspec.Raw
    advertiser: msgspec.Raw
    campaign: msgspec.Raw
    time: msgspec.Raw


_decode, _encode = msgspec.json.Decoder(_Use).decode, msgspec.json.Encoder().encode


class Repeats:
    """A set of digests, in memory that the workers share. A full bucket forgets its oldest.

    It needs no lock. Two writes at once can only lose a digest, and then a repeat is queued, which is harmless.
    """

    def __init__(self, queue_bytes: int) -> None:
        self._buckets = min(max(queue_bytes // QUEUE_SHARE, LEAST_BYTES), MOST_BYTES) // _BUCKET_BYTES
        self._table = mmap.mmap(-1, self._buckets * _BUCKET_BYTES)
        self._salt = os.urandom(16)
        """So that nobody can choose tickets that share a bucket."""

    def digest(self, event: bytes) -> bytes:
        return blake2b(_encode(_decode(event)), digest_size=2 * _TAG_BYTES, salt=self._salt).digest()

    def __contains__(self, digest: bytes) -> bool:
        start = self._bucket(digest)
        return self._table.find(digest[_TAG_BYTES:], start, start + _BUCKET_BYTES) >= 0

    def add(self, digest: bytes) -> None:
        """Only once its event is synced, since a repeat is answered as queued."""
        start, table = self._bucket(digest), self._table
        table[start : start + _BUCKET_BYTES] = digest[_TAG_BYTES:] + table[start : start + _BUCKET_BYTES - _TAG_BYTES]

    def add_queued(self, queue_dir: Path) -> None:
        """Adds what an earlier run has left. It syncs each file, since that run may have been killed before it did."""
        left, paths = READ_AT_START, {}
        for path in queue_dir.glob(f"*/*/*{diskqueue.SUFFIX}"):
            # The cluster has saved what is kept, and no worker sends a folder that someone has renamed or copied.
            if path.parent.name != "kept" and path.parent.parent.name.isdecimal():
                with suppress(OSError):
                    paths[path] = path.stat().st_mtime
        for path in sorted(paths, key=paths.__getitem__, reverse=True):
            if left <= 0:
                break
            with suppress(OSError, msgspec.DecodeError):  # The file's sender reports what is wrong with it.
                events, _damaged = diskqueue.parse(path.read_bytes())
                left -= len(events)
                sync_path(path)
                sync_path(path.parent)
                for event in events:
                    self.add(self.digest(event))

    def _bucket(self, digest: bytes) -> int:
        return int.from_bytes(digest[:_TAG_BYTES]) % self._buckets * _BUCKET_BYTES
