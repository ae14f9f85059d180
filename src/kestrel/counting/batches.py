"""Events as the log and the network carry them: packed batches, which concatenate. `docs/storage.md` has the format."""

import struct
from typing import NamedTuple

import lz4.block
import numpy as np
from numpy.typing import NDArray

from kestrel.counting import _native
from kestrel.counting.text import Mask, Text
from kestrel.errors import Damaged

Rows = bytes | bytearray | memoryview

TEXT_FIELDS = ("id", "advertiser", "campaign", "user", "ip", "user_agent", "publisher", "server", "extra")
"""In the order of a row. `extra` is a JSON object of the fields that Kestrel does not know."""

_VERSION = 0x20
_HEADER = struct.Struct("<BIIII")  # version, records, their size as rows, plain bytes, compressed bytes
_SAMPLE_BYTES, _SAMPLED_FROM_BYTES, _WORTHWHILE = 16 << 10, 128 << 10, 0.85


class Batch(NamedTuple):
    rows: bytes
    size: int
    """Its `unpacked_size`."""
    min_time: int
    max_time: int


class Loose(NamedTuple):
    """Records to pack."""

    texts: tuple[Text, ...]
    time: bytes | NDArray[np.int64]
    click: bytes | Mask

    def pack(self, records: NDArray[np.int32]) -> Batch:
        body, plain, size, min_time, max_time = _native.pack_batch(*self, records)
        return Batch(frame(body, plain, len(records), size), size, min_time, max_time)


def frame(body: bytes, plain: int, records: int, size: int) -> bytes:
    """A whole batch, from a packed body whose long texts begin at `plain`."""
    view = memoryview(body)
    if len(body) - plain > _SAMPLED_FROM_BYTES and not _shrinks(view[-_SAMPLE_BYTES:]):
        plain = len(body)
    tail = lz4.block.compress(view[plain:])
    return b"".join((_HEADER.pack(_VERSION, records, size, plain, len(tail)), view[:plain], tail))


def _shrinks(sample: memoryview) -> bool:
    """Large unknown fields are often tokens. Unpacking those in every fold would cost much, and save nothing."""
    return len(lz4.block.compress(sample)) < _WORTHWHILE * len(sample)


def scan_rows(rows: Rows) -> tuple[Loose, int]:
    """The rows of `native/row.h` with which `rows` begins, and where they end."""
    time, click, bounds, end = _native.scan_rows(rows)
    fields = len(TEXT_FIELDS)
    return Loose(tuple(Text(rows, bounds, field, fields + 1, len(click)) for field in range(fields)), time, click), end


def unpacked_size(rows: Rows) -> int:
    """The events' size as plain rows. Limits on time and memory go by it, since a repeated value packs into a byte."""
    size = at = 0
    while at + _HEADER.size <= len(rows) and rows[at] == _VERSION:
        _, _, own, plain, compressed = _HEADER.unpack_from(rows, at)
        size, at = size + own, at + _HEADER.size + plain + compressed
    return size + max(0, len(rows) - at)


def bodies(rows: Rows) -> tuple[list[Rows], int]:
    """The pieces of the batches without frames or compression, and their records' number. Plain rows are packed."""
    view, at, records = memoryview(rows), 0, 0
    pieces: list[Rows] = []
    while at < len(view):
        if view[at] == _VERSION and at + _HEADER.size <= len(view):
            _, count, size, plain, compressed = _HEADER.unpack_from(view, at)
            middle = at + _HEADER.size + plain
            end = middle + compressed
            # No record's packed form is twice its size as a row.
            if end > len(view) or int.from_bytes(view[middle : middle + 4], "little") > 2 * size:
                raise _damaged(at)
            try:
                pieces += view[middle - plain : middle], lz4.block.decompress(view[middle:end])
            except (ValueError, lz4.block.LZ4BlockError):
                raise _damaged(at) from None
        else:
            loose, length = scan_rows(view[at:])
            if not length:
                raise _damaged(at)
            count, end = len(loose.click), at + length
            pieces.append(_native.pack_batch(*loose, np.arange(count, dtype=np.int32))[0])
        at, records = end, records + count
    return pieces, records


def _damaged(at: int) -> Damaged:
    return Damaged(f"the events at byte {at} are damaged, cut short or from a newer release")
