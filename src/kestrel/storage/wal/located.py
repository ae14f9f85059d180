"""Reading entries from the log's files, in any process."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec import Struct

from kestrel.errors import Damaged, Unreadable
from kestrel.limits import MIB
from kestrel.log.entry import Entry
from kestrel.storage.reader import read_cold
from kestrel.storage.wal.format import Segment, unpack_entry

_READ_BYTES, _GAP_BYTES = 2 * MIB, MIB // 16
"""Each direct read waits for the disk, so one takes several frames, and short gaps between them."""


class Extent(Struct, frozen=True):
    segment: Segment
    frames: list[tuple[int, int]]
    """(offset, size)"""


class Located(Struct, frozen=True, weakref=True):
    """Where a range of entries lies. Written bytes never change, so it reads the same entries or fails.

    Keep it while a worker reads a copy of it. If its entries are carried forward, their old files then stay a while.
    """

    directory: str = ""
    extents: list[Extent] = []
    unwritten: list[tuple[int, int, int, bool, bytes]] = []
    """The fields of the last entries, if the other replicas committed them before this node's disk had them."""

    @property
    def size(self) -> int:
        written = sum(size for extent in self.extents for _, size in extent.frames)
        return written + sum(len(fields[-1]) for fields in self.unwritten)


def read_located(located: Located) -> Iterator[Entry]:
    """Raises `Damaged` on a bad checksum, or if a file is gone, which also happens a while after a checkpoint.

    Any other failure raises `Unreadable`.
    """
    for extent in located.extents:
        with open_segment(Path(located.directory), extent.segment) as descriptor:
            read = read_cold if extent.segment.direct else os.pread
            for frames in _read_together(extent):
                start = frames[0][0]
                data = memoryview(read(descriptor, sum(frames[-1]) - start, start))
                for offset, size in frames:
                    yield unpack_entry(data[offset - start :][:size], extent.segment, offset)
    for fields in located.unwritten:
        yield Entry(*fields)


def _read_together(extent: Extent) -> Iterator[list[tuple[int, int]]]:
    group: list[tuple[int, int]] = []
    most = _READ_BYTES if extent.segment.direct else 0
    for offset, size in extent.frames:
        if group and not (0 <= offset - sum(group[-1]) <= _GAP_BYTES and offset + size - group[0][0] <= most):
            yield group
            group = []
        group.append((offset, size))
    if group:
        yield group


@contextmanager
def open_segment(directory: Path, segment: Segment) -> Iterator[int]:
    try:
        with (directory / segment.name).open("rb", buffering=0) as file:
            yield file.fileno()
    except FileNotFoundError as error:
        raise Damaged(f"the log file {segment.name} is gone") from error
    except OSError as error:
        raise Unreadable(f"the log file {segment.name} can't be read: {error.strerror}") from error
