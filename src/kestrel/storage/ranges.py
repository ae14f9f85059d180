"""Reads parts of the files in a bucket or on other nodes, several at a time and through a bounded cache."""

from __future__ import annotations

import io
import os
from collections import OrderedDict
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any, BinaryIO, NamedTuple, cast

from kestrel.errors import Damaged, KestrelError, NotFound
from kestrel.limits import MIB
from kestrel.storage.bucket import TRAFFIC, Bucket
from kestrel.storage.missing import Fetching, MissingFiles
from kestrel.timeline.files import FileRef

CACHE_BYTES = 96 * MIB
STEP_CACHE_BYTES = 256 * MIB
"""A step is run again until all that it reads is in the cache together."""
REQUESTS_AT_ONCE = 128
GAP_BYTES = 64 * 1024
"""Ranges this near share a request."""
REQUEST_BYTES = 8 * MIB
STRIPED_BYTES = 8 * MIB
"""A larger archive of a stripe is read in parts, or a home's audits would fetch all that its stripes write."""
MERGED_BYTES = 128 * MIB
"""So is any archive over this. It may have moved to emptier disks, and one late click would fetch it back."""
_TAIL_BYTES = 64 * 1024
_TAIL_SHARE = 1024
"""A file's footer nearly always lies within this fraction of it, or within `_TAIL_BYTES`."""


@dataclass(frozen=True)
class Remote:
    """A file in a bucket, or on other nodes."""

    name: str
    ref: FileRef = field(compare=False)
    cache: RangeCache = field(compare=False)

    @property
    def is_awaited(self) -> bool:
        """Even a step waits for other nodes, as it does for a whole download."""
        return self.cache.waits or not self.ref.bucket

    @property
    def tail(self) -> Range:
        size = min(self.ref.size, max(_TAIL_BYTES, self.ref.size // _TAIL_SHARE))
        return Range(self, self.ref.size - size, size)

    def read(self, offset: int, size: int) -> memoryview:
        """As `os.pread`."""
        size = min(size, self.ref.size - offset)
        return self.cache.read(Range(self, offset, size)) if size > 0 else memoryview(b"")

    def open(self, mode: str = "rb") -> BinaryIO:
        return cast(BinaryIO, _Stream(self))

    def damaged(self) -> KestrelError:
        """The error for bytes that failed a checksum. Only a whole download tells whether the file is at fault."""
        self.cache.forget(self.name)
        return MissingFiles([self.ref]) if self.is_awaited else _fetching([self.name])


class Range(NamedTuple):
    file: Remote
    offset: int
    size: int

    @property
    def end(self) -> int:
        return self.offset + self.size


@dataclass(eq=False)
class _Request:
    extent: Range
    ranges: list[Range]
    reply: Future[memoryview]

    @property
    def failed(self) -> bool:
        return self.reply.done() and self.reply.exception() is not None


class RangeCache:
    """For one thread. One that doesn't `wait` for the bucket raises `Fetching`, and goes on in the background."""

    def __init__(self, capacity: int = CACHE_BYTES, waits: bool = True) -> None:
        self.capacity = capacity
        self.waits = waits
        self.size = 0
        self.whole_bytes = MERGED_BYTES
        """A larger archive of other nodes is read in parts."""
        self.from_holders: Callable[[FileRef, int, int], memoryview] | None = None
        """Reads a part of a file that other nodes hold. Only workers can."""
        self._requests: OrderedDict[_Request, None] = OrderedDict()
        """The least recently used come first."""
        self._request_of: dict[Range, _Request] = {}
        self._threads = ThreadPoolExecutor(REQUESTS_AT_ONCE, "bucket")

    def reads(self, ref: FileRef) -> bool:
        """Whether a file that is not on this node is read in parts, or else fetched whole."""
        is_large = ref.is_joined or (ref.kind == "archive" and ref.size > self.whole_bytes)
        is_large |= self.waits and ref.share is not None and ref.size > STRIPED_BYTES
        return bool(ref.bucket or (self.from_holders and is_large))

    def prefetch(self, ranges: Iterable[Range]) -> None:
        """Asks for those that the cache lacks, in order, as far as there is room for them all."""
        wanted = [*dict.fromkeys(map(_covering, ranges))]
        unawaited = [each for each in wanted if not each.file.is_awaited]
        room = self.capacity if unawaited else self.capacity // 2
        for run in _runs([each for each in wanted if not self._use(each)]):
            extent = Range(run[0].file, run[0].offset, max(each.end for each in run) - run[0].offset)
            if (room := room - extent.size) < 0:
                break
            self._start(extent, run)
        if names := {each.file.name for each in unawaited if not self._has_come(each)}:
            raise _fetching(names)

    def read(self, wanted: Range) -> memoryview:
        covering = _covering(wanted)
        request = self._use(covering) or self._start(covering, [covering])
        if not wanted.file.is_awaited and not self._has_come(covering):
            raise _fetching([wanted.file.name])
        try:
            data = request.reply.result()
        except (NotFound, Damaged):
            raise wanted.file.damaged() from None
        return data[wanted.offset - request.extent.offset : wanted.end - request.extent.offset]

    def forget(self, name: str) -> None:
        for request in [each for each in self._requests if each.extent.file.name == name]:
            self._drop(request)

    def _has_come(self, wanted: Range) -> bool:
        request = self._request_of.get(wanted)
        return request is not None and request.reply.done() and not request.failed

    def _use(self, wanted: Range) -> _Request | None:
        if request := self._request_of.get(wanted):
            if not request.failed:
                self._requests.move_to_end(request)
                return request
            self._drop(request)
        return None

    def _start(self, extent: Range, ranges: list[Range]) -> _Request:
        while self._requests and self.size + extent.size > self.capacity:
            self._drop(next(iter(self._requests)))
        request = _Request(extent, ranges, self._threads.submit(self._fetch, extent))
        self._requests[request] = None
        self._request_of.update(dict.fromkeys(ranges, request))
        self.size += extent.size
        return request

    def _fetch(self, extent: Range) -> memoryview:
        ref = extent.file.ref
        read = self.from_holders if self.from_holders and not ref.bucket else Bucket(ref.bucket).read_now
        return read(ref, extent.offset, extent.size)

    def _drop(self, request: _Request) -> None:
        request.reply.cancel()
        del self._requests[request]
        for each in request.ranges:
            del self._request_of[each]
        self.size -= request.extent.size


def prefetch(ranges: Iterable[Range]) -> None:
    if wanted := list(ranges):
        wanted[0].file.cache.prefetch(wanted)


def _fetching(names: Iterable[str]) -> Fetching:
    return Fetching(tuple(sorted(names)), TRAFFIC.bytes_read)


def _covering(wanted: Range) -> Range:
    """A file's tail is fetched in one piece, and for a small file that is all of it."""
    tail = wanted.file.tail
    return tail if wanted.offset >= tail.offset else wanted


def _runs(ranges: list[Range]) -> list[list[Range]]:
    """The ranges that share each request."""
    by_file: dict[Remote, list[Range]] = {}
    for each in ranges:
        by_file.setdefault(each.file, []).append(each)
    runs: list[list[Range]] = []
    for same in by_file.values():
        run: list[Range] = []
        for each in sorted(same, key=lambda each: each.offset):
            if not run or each.offset > run[-1].end + GAP_BYTES or each.end > run[0].offset + REQUEST_BYTES:
                runs.append(run := [])
            run.append(each)
    return runs


class _Stream(io.RawIOBase):
    def __init__(self, file: Remote) -> None:
        self._file, self._offset = file, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        offset += {os.SEEK_SET: 0, os.SEEK_CUR: self._offset, os.SEEK_END: self._file.ref.size}[whence]
        if offset < 0:
            raise ValueError("a place before the start of the file")
        self._offset = offset
        return offset

    def readinto(self, buffer: Any) -> int:
        data = self._file.read(self._offset, len(buffer))
        buffer[: len(data)] = data
        self._offset += len(data)
        return len(data)
