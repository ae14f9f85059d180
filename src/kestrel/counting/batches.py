"""Events as the log and the network carry them: packed batches, which concatenate. `docs/storage.md` has the format."""

import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import lz4.block
import numpy as np
from numpy.typing import NDArray

from kestrel.counting import _native
from kestrel.counting.extras import LENGTH, Extras, zstd
from kestrel.counting.text import Text
from kestrel.counting.types import Types
from kestrel.errors import Damaged

Rows = bytes | bytearray | memoryview

TEXT_FIELDS = ("id", "advertiser", "campaign", "user", "ip", "user_agent", "publisher", "server", "extra")
"""In the order of a row. `extra` is a JSON object of the fields that Kestrel does not know."""

_VERSION = 0x20
_HEADER = struct.Struct("<BIIII")  # version, records, their size as rows, plain bytes, compressed bytes
_TYPES = 0x21
"""In place of the version: no batch, but the types of the next one's records. Only added types need that."""
_EXTRAS = 0x22
"""Likewise: values of the next batch's column `extra`. It comes after any types."""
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
    types: bytes
    """As in `Types.numbers`."""

    def pack(self, records: NDArray[np.int32], added: Sequence[str] = ()) -> Batch:
        body, plain, size, min_time, max_time = _native.pack_batch(*self, records)
        types = frame_types(added, np.frombuffer(self.types, np.uint8).take(records).tobytes()) if added else b""
        return Batch(types + frame(body, plain, len(records), size), size, min_time, max_time)


def frame(body: bytes, plain: int, records: int, size: int) -> bytes:
    """A whole batch, from a packed body whose long texts begin at `plain`."""
    view = memoryview(body)
    if len(body) - plain > _SAMPLED_FROM_BYTES and not _shrinks(view[-_SAMPLE_BYTES:]):
        plain = len(body)
    tail = lz4.block.compress(view[plain:])
    return b"".join((_HEADER.pack(_VERSION, records, size, plain, len(tail)), view[:plain], tail))


def frame_types(added: Sequence[str], numbers: bytes) -> bytes:
    """What must precede a batch whose records have these `Types`. Nothing, if all are impressions and clicks."""
    if not numbers.translate(None, b"\0\1"):
        return b""
    names, packed = " ".join(added).encode(), lz4.block.compress(numbers)
    return b"".join((_HEADER.pack(_TYPES, len(numbers), 0, len(names), len(packed)), names, packed))


def frame_extras(lengths: bytes, texts: Rows) -> bytes:
    """What precedes a batch that was packed without these values of its column `extra`."""
    packed = zstd.compress(texts)
    return b"".join(
        (_HEADER.pack(_EXTRAS, len(lengths) // LENGTH.itemsize, 0, len(lengths), len(packed)), lengths, packed)
    )


def _read_extras(view: memoryview, at: int, first: int) -> tuple[Extras, int]:
    """Also where their batch begins."""
    try:
        _, count, _, plain, compressed = _HEADER.unpack_from(view, at)
        end = (middle := at + _HEADER.size + plain) + compressed
        version, records, size, _, _ = _HEADER.unpack_from(view, end)
    except struct.error:
        raise _damaged(at) from None
    if not count or (version, records, plain) != (_VERSION, count, count * LENGTH.itemsize):
        raise _damaged(at)
    return Extras(first, view[middle - plain : middle], view[middle:end], size), end


def _read_types(view: memoryview, at: int) -> tuple[Types, int]:
    """Also where their batch begins."""
    try:
        _, count, _, plain, compressed = _HEADER.unpack_from(view, at)
        end = (middle := at + _HEADER.size + plain) + compressed
        if _HEADER.unpack_from(view, end)[:2] not in ((_VERSION, count), (_EXTRAS, count)) or count > 255 * compressed:
            raise _damaged(at)
        numbers = np.frombuffer(lz4.block.decompress(view[middle + 4 : end], count), np.uint8)
        types = Types(str(view[middle - plain : middle], "ascii").split(), numbers)
        if len(numbers) != count or numbers.max() >= len(types.names):
            raise _damaged(at)
    except (ValueError, struct.error, lz4.block.LZ4BlockError):
        raise _damaged(at) from None
    return types, end


def _shrinks(sample: memoryview) -> bool:
    """Large unknown fields are often tokens. Unpacking those in every fold would cost much, and save nothing."""
    return len(lz4.block.compress(sample)) < _WORTHWHILE * len(sample)


def scan_rows(rows: Rows) -> tuple[Loose, int]:
    """The rows of `native/row.h` with which `rows` begins, and where they end."""
    time, types, bounds, end = _native.scan_rows(rows)
    fields = len(TEXT_FIELDS)
    return Loose(tuple(Text(rows, bounds, field, fields + 1, len(types)) for field in range(fields)), time, types), end


def unpacked_size(rows: Rows) -> int:
    """The events' size as plain rows. Limits on time and memory go by it, since a repeated value packs into a byte."""
    size = at = 0
    while at + _HEADER.size <= len(rows) and rows[at] in (_VERSION, _TYPES, _EXTRAS):
        _, _, own, plain, compressed = _HEADER.unpack_from(rows, at)
        size, at = size + own, at + _HEADER.size + plain + compressed
    return size + max(0, len(rows) - at)


def compressed_extras(rows: Rows) -> Iterator[memoryview]:
    """Each `Extras.compressed`, without reading any batch."""
    view, at = memoryview(rows), 0
    while at + _HEADER.size <= len(view) and view[at] in (_VERSION, _TYPES, _EXTRAS):
        version, _, _, plain, compressed = _HEADER.unpack_from(view, at)
        at += _HEADER.size + plain + compressed
        if version == _EXTRAS:
            yield view[at - compressed : at]


class Bodies:
    """Takes batches out of their frames. Plain rows are packed."""

    __slots__ = ("extras", "pieces", "records", "typed")

    def __init__(self, rows: Iterable[Rows] = ()) -> None:
        self.records = 0
        self.pieces: list[Rows] = []
        """Joined, they are the batches' bodies."""
        self.typed: dict[int, Types] = {}
        """The types of the batches that have added ones, each under the index of its first record."""
        self.extras: list[Extras] = []
        for each in rows:
            self.add(each)

    def add(self, rows: Rows) -> None:
        view, at = memoryview(rows), 0
        while at < len(view):
            if view[at] == _TYPES:
                self.typed[self.records], at = _read_types(view, at)
            if view[at] == _EXTRAS:
                extras, at = _read_extras(view, at, self.records)
                self.extras.append(extras)
            if view[at] == _VERSION and at + _HEADER.size <= len(view):
                _, count, size, plain, compressed = _HEADER.unpack_from(view, at)
                middle = at + _HEADER.size + plain
                end = middle + compressed
                # No record's packed form is twice its size as a row.
                if end > len(view) or int.from_bytes(view[middle : middle + 4], "little") > 2 * size:
                    raise _damaged(at)
                try:
                    self.pieces += view[middle - plain : middle], lz4.block.decompress(view[middle:end])
                except (ValueError, lz4.block.LZ4BlockError):
                    raise _damaged(at) from None
            else:
                loose, length = scan_rows(view[at:])
                if not length or max(loose.types) > 1:
                    raise _damaged(at)
                count, end = len(loose.types), at + length
                self.pieces.append(_native.pack_batch(*loose, np.arange(count, dtype=np.int32))[0])
            at, self.records = end, self.records + count


def _damaged(at: int) -> Damaged:
    return Damaged(f"the events at byte {at} are damaged, cut short or from a newer release")
