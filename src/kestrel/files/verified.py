"""Which versions of a partition's objects have been read through. A name and a size say nothing of the bytes.

The store gives an object a new ETag whenever it is written. The bucket's `verified/PARTITION` keeps a digest of each
sound name and ETag, so a new leader need not read the whole history again.
"""

import asyncio
import logging
from collections.abc import Container, Mapping, Sequence

import xxhash
from msgspec import Struct

from kestrel.errors import Damaged, NotFound
from kestrel.files.slices import in_slices
from kestrel.meta import codec
from kestrel.storage.bucket import Bucket, BucketTrouble, Listed
from kestrel.timeline.files import FileRef

log = logging.getLogger(__name__)


class _Stored(Struct, frozen=True):
    digests: set[int]


def _digest(name: str, tag: str) -> int:
    return xxhash.xxh3_64_intdigest(f"{name} {tag}".encode()) >> 1


class Verified:
    """It lasts while this node leads the partition."""

    def __init__(self, bucket: Bucket, partition: int) -> None:
        self._bucket, self._folder, self._name = bucket, str(partition), f"verified/{partition}"
        self._digests: set[int] = set()
        self._unseen: set[int] = set()
        """Those that the last review did not find. An upload may have ended just after its list was made."""
        self._is_open = self._is_changed = False
        self._turn = asyncio.Lock()

    async def open(self) -> None:
        """Objects from before there was such a list count as they are: each was read back when it was stored."""
        async with self._turn:
            if self._is_open:
                return
            try:
                content, _ = await self._bucket.get(self._name)
                self._digests = codec.decode(content, _Stored, f"{self._bucket.url}/{self._name}").digests
            except NotFound:
                listed = await self._bucket.listing(self._folder)
                self._digests, self._is_changed = {_digest(name, each.tag) for name, each in listed.items()}, True
            except Damaged as error:
                log.warning("the partition's objects will be read again: %s", error)
            self._is_open = True

    def add(self, name: str, tag: str) -> None:
        self._digests.add(_digest(name, tag))
        self._is_changed = True

    async def review(
        self, held: Sequence[FileRef], listed: Mapping[str, Listed], damaged: Container[str]
    ) -> dict[str, str]:
        """The ETags, by name, of the listed objects that must be read. It forgets those that are no longer held."""
        unread, seen = {}, set()
        async for refs in in_slices(held):
            for name in (ref.name for ref in refs if ref.name in listed):
                seen.add(digest := _digest(name, listed[name].tag))
                if name in damaged and digest in self._digests:
                    self._digests.remove(digest)
                    self._is_changed = True
                if digest not in self._digests:
                    unread[name] = listed[name].tag
        if len(seen) == len(held):  # A proxy's own page reads as an empty list.
            unseen = self._digests - seen
            self._digests -= unseen & self._unseen
            self._unseen = unseen
        return unread

    async def save(self) -> None:
        async with self._turn:
            if self._is_open and self._is_changed:
                self._is_changed = False
                try:
                    await self._bucket.set(self._name, codec.encode(_Stored(self._digests)))
                except BucketTrouble:
                    self._is_changed = True
                    raise
