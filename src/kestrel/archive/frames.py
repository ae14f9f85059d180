"""The container that blocks and indexes share: checksummed frames, then a header frame and a fixed trailer."""

import os
import struct
from collections.abc import Sequence
from contextlib import nullcontext
from itertools import chain
from pathlib import Path
from typing import NoReturn, Self

from xxhash import xxh3_64_digest

from kestrel.errors import KestrelError, Unavailable
from kestrel.storage.ranges import Remote
from kestrel.storage.store import DamagedFile, Source, reading
from kestrel.storage.writeback import Writeback

CHECKSUM_BYTES = 8
_WRITE_BYTES = 2**16
_TRAILER = struct.Struct("<QQ4sI")

Extent = tuple[int, int]
"""A frame's offset and size, without its checksum."""


def file_name(path: Source) -> str:
    """The name under which the timeline knows a file that this package wrote."""
    return path.name if isinstance(path, Remote) else f"{path.parent.name}/{path.name}"


def damage_in(path: Source) -> KestrelError:
    return path.damaged() if isinstance(path, Remote) else DamagedFile(file_name(path))


def raise_unreadable(path: Source, error: OSError) -> NoReturn:
    """A failed read is never damage. If it may lie in a local file, the error names that, so that it is replaced."""
    with nullcontext() if isinstance(path, Remote) else reading(file_name(path)):
        raise error


def check_format(path: Source, found: int, *known: int) -> None:
    if found not in known:
        raise Unavailable(f"{file_name(path)} has format {found}, which this release does not know; upgrade the node")


class FrameWriter:
    def __init__(self, path: Path, stays_in_cache: bool = False) -> None:
        self._file = path.open("wb", buffering=_WRITE_BYTES)
        self._reach = (lambda _: None) if stays_in_cache else Writeback(self._file.fileno()).reach
        self.offset = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()

    def write(self, data: bytes | memoryview) -> Extent:
        offset = self.offset
        self.offset += self._file.write(data) + self._file.write(xxh3_64_digest(data))
        self._reach(self.offset)
        return offset, len(data)

    def write_all(self, frames: Sequence[bytes | memoryview]) -> None:
        """For many small ones, whose calls would cost more than their bytes."""
        self.offset += self._file.write(b"".join(chain(*zip(frames, map(xxh3_64_digest, frames), strict=True))))
        self._reach(self.offset)

    def copy(self, source: "FrameReader", offset: int, size: int) -> int:
        """Some whole frames, as they are. Returns their new offset."""
        start = self.offset
        self.offset += self._file.write(source.unchecked(offset, size))
        self._reach(self.offset)
        return start

    def finish(self, header: bytes, magic: bytes, version: int) -> None:
        self.write(_TRAILER.pack(*self.write(header), magic, version))


class FrameReader:
    def __init__(self, path: Source) -> None:
        self.path = path
        try:
            self._descriptor = -1 if isinstance(path, Remote) else os.open(path, os.O_RDONLY)
        except OSError as error:
            raise_unreadable(path, error)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)

    def read(self, offset: int, size: int) -> bytes:
        frame = self.unchecked(offset, size + CHECKSUM_BYTES) if offset >= 0 else b""
        data = frame[:size]
        if xxh3_64_digest(data) != frame[size:]:
            raise damage_in(self.path)
        return data

    def header(self, magic: bytes, *versions: int) -> bytes:
        end = self.path.ref.size if isinstance(self.path, Remote) else os.fstat(self._descriptor).st_size
        trailer_at = end - _TRAILER.size - CHECKSUM_BYTES
        offset, size, found_magic, found_version = _TRAILER.unpack(self.read(trailer_at, _TRAILER.size))
        if found_magic != magic:
            raise damage_in(self.path)
        check_format(self.path, found_version, *versions)
        return self.read(offset, size)

    def unchecked(self, offset: int, size: int) -> bytes:
        if isinstance(self.path, Remote):
            return bytes(self.path.read(offset, size))
        try:
            return os.pread(self._descriptor, size, offset)
        except OSError as error:
            raise_unreadable(self.path, error)
