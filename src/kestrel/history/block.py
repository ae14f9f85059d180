"""The block file: exact counts of one epoch, in small pages that a reader finds by key. See `docs/archive.md`."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import Struct

from kestrel.history.frames import Extent, FrameReader, FrameWriter
from kestrel.history.series import Integers, Series
from kestrel.settings import DAY_MINUTES, END_OF_TIME
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef

MAGIC = b"KBLK"
FORMAT = 1
PAGE_KEYS = 512
PAGE_ROWS = 8192
ROLL_UPS = (15, 60, DAY_MINUTES)
"""In minutes. Every time zone's hours and days begin on a multiple of 15."""
ROLL_UP_GAIN = 3
"""A roll-up is stored only if it has this many times fewer rows than the next finer section."""

Kind = Literal["counts", "marks"]
"""Counts are the four counts of a campaign. Marks are the (version, through) of an advertiser's last amendment."""
COMBINE: dict[Kind, np.ufunc] = {"counts": np.add, "marks": np.maximum}

_ZSTD = pa.Codec("zstd", compression_level=1)


class _Page(Struct, array_like=True, gc=False):
    keys: list[bytes]
    rows: int
    lengths: bytes
    first_minute: int
    minutes: bytes
    values: list[bytes]


class _Section(Struct, array_like=True, gc=False):
    """For each page: its last key, and its offset, size and uncompressed size."""

    last_keys: list[bytes] = []
    extents: bytearray = msgspec.field(default_factory=bytearray)


_Header = dict[Kind, dict[int, Extent]]
"""Where each section is described, by kind and by the minutes in one of its windows."""

_decode_page = msgspec.msgpack.Decoder(_Page).decode


def write_block(
    shelf: Shelf, partition: int, epoch: int, contents: Mapping[Kind, Iterable[Series]], level: int = 0
) -> tuple[FileRef, ...]:
    """Each kind's pieces come in key order and share no key. Gives no file if they are all empty."""
    name, path = shelf.new(partition, ".block")
    header: _Header = {}
    rows, start, end = 0, END_OF_TIME, 0
    with FrameWriter(path) as file:
        for kind, pieces in contents.items():
            sections: dict[int, _Section] = {}
            for piece in filter(len, pieces):
                rows += len(piece)
                start, end = min(start, int(piece.minute.min())), max(end, int(piece.minute.max()) + 1)
                _write_piece(file, sections, piece, COMBINE[kind])
            if sections:
                header[kind] = {step: file.write(msgspec.msgpack.encode(each)) for step, each in sections.items()}
        file.finish(msgspec.msgpack.encode(header), MAGIC, FORMAT)
    if not rows:
        path.unlink()
        return ()
    return (shelf.seal(name, "block", rows, start, end, epoch=epoch, level=level),)


def _write_piece(file: FrameWriter, sections: dict[int, _Section], piece: Series, combine: np.ufunc) -> None:
    """The first piece decides which roll-ups the block gets."""
    deciding = not sections
    _write_pages(file, sections.setdefault(1, _Section()), piece)
    for step in ROLL_UPS:
        if deciding or step in sections:
            rolled = piece.at(piece.minute // step * step).collapse(combine)
            if not deciding or len(rolled) * ROLL_UP_GAIN <= len(piece):
                piece = rolled
                _write_pages(file, sections.setdefault(step, _Section()), piece)


def _write_pages(file: FrameWriter, section: _Section, series: Series) -> None:
    low = row = 0
    while low < len(series.keys):
        high = min(low + PAGE_KEYS, int(series.key[min(row + PAGE_ROWS, len(series)) - 1]) + 1)
        page = series.cut(low, high)
        first = int(page.minute.min())
        lengths, minutes = _pack(np.bincount(page.key)), _pack(page.minute - first)
        raw = msgspec.msgpack.encode(_Page(page.keys, len(page), lengths, first, minutes, [*map(_pack, page.values)]))
        section.last_keys.append(page.keys[-1])
        section.extents += np.array([*file.write(_ZSTD.compress(raw, asbytes=True)), len(raw)], "<i8").tobytes()
        low, row = high, row + len(page)


def _pack(values: Integers) -> bytes:
    """In the narrowest unsigned type that holds them all, or as nothing if they are all zero."""
    highest = int(values.max())
    return values.astype(np.min_scalar_type(highest).newbyteorder("<")).tobytes() if highest else b""


def _unpack(data: bytes, count: int, begin: int, out: Integers) -> Integers:
    out[:] = np.frombuffer(data, f"<u{len(data) // count}")[begin : begin + len(out)] if data else 0
    return out


@lru_cache(maxsize=8192)
def _header(path: Path) -> _Header:
    with FrameReader(path) as file:
        return msgspec.msgpack.decode(file.header(MAGIC, FORMAT), type=_Header)


@lru_cache(maxsize=2048)
def _section(path: Path, extent: Extent) -> _Section:
    with FrameReader(path) as file:
        return msgspec.msgpack.decode(file.read(*extent), type=_Section)


def read_range(
    path: Path, ref: FileRef, kind: Kind, edges: Integers, low: bytes = b"", high: bytes = b"\xff"
) -> Iterator[Series]:
    """The rows between the first and last edge, each with its bucket's number in place of its minute.

    They come from the coarsest roll-up that no edge cuts through.
    """
    if kind not in _header(path):
        return
    grain = int(np.gcd.reduce(edges[edges.searchsorted(ref.start, "right") : edges.searchsorted(ref.end)]))
    step = max(step for step in _header(path)[kind] if grain % step == 0)
    start, end = int(edges[0]), int(edges[-1])
    for page in read_pages(path, ref, kind, step, low, high):
        rows = page.at(np.maximum(page.minute, ref.start))
        if ref.start < start or end < ref.end:
            rows = rows.during(start, end)
        yield rows.at(edges.searchsorted(rows.minute, "right") - 1)


def read_pages(
    path: Path, ref: FileRef, kind: Kind, step: int = 1, low: bytes = b"", high: bytes = b"\xff"
) -> Iterator[Series]:
    """The rows with keys in [low, high), in order. A roll-up's row has the minute at which its window begins."""
    if kind not in _header(path):
        return
    section = _section(path, _header(path)[kind][step])
    pages = slice(bisect_left(section.last_keys, low), bisect_right(section.last_keys, high) + 1)
    with FrameReader(path) as file:
        for offset, size, raw_size in np.frombuffer(section.extents, "<i8").reshape(-1, 3)[pages].tolist():
            page = _decode_page(_ZSTD.decompress(file.read(offset, size), raw_size))
            first, last = bisect_left(page.keys, low), bisect_left(page.keys, high)
            if first < last:
                series = _rows_of(page, first, last)
                if kind == "marks":
                    # A step cannot know the position that will publish its marks, so it writes version 0.
                    series.values[0, series.values[0] == 0] = ref.version
                yield series


def _rows_of(page: _Page, first: int, last: int) -> Series:
    lengths = _unpack(page.lengths, len(page.keys), 0, np.empty(last, np.int64))
    key = np.arange(last - first).repeat(lengths[first:])
    begin = int(lengths[:first].sum())
    minute = _unpack(page.minutes, page.rows, begin, np.empty(len(key), np.int64))
    minute += page.first_minute
    values = np.empty((len(page.values), len(key)), np.int64)
    for data, out in zip(page.values, values, strict=True):
        _unpack(data, page.rows, begin, out)
    return Series(page.keys[first:last], key, minute, values)
