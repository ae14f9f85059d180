"""The block file: exact counts of one epoch, in small pages that a reader finds by key. See `docs/archive.md`."""

import math
import struct
import threading
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache
from itertools import pairwise
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import zstandard
from msgspec import Struct
from numpy.typing import NDArray

from kestrel.history.frames import Extent, FrameReader, FrameWriter
from kestrel.history.series import Integers, Series, run_starts
from kestrel.settings import DAY_MINUTES, END_OF_TIME
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef

MAGIC = b"KBLK"
FORMAT = 1
PAGE_KEYS = 96
PAGE_ROWS = 8192
ROLL_UPS = (15, 60, DAY_MINUTES)
"""In minutes. Every time zone's hours and days begin on a multiple of 15."""
ROLL_UP_GAIN = 3
"""A roll-up is stored only if it has this many times fewer rows than the next finer section."""

Kind = Literal["counts", "marks"]
"""Counts are the four counts of a campaign. Marks are the (version, through) of an advertiser's last amendment."""
COMBINE: dict[Kind, np.ufunc] = {"counts": np.add, "marks": np.maximum}

_WIDTHS = {width: np.dtype(f"<u{width}") for width in (1, 2, 4, 8)}
_QUICK = zstandard.ZstdCompressionParameters(strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=8)
_EXTENT = struct.Struct("<qqq")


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


class _Zstd(threading.local):
    """Arrow's codec makes a context for each call, which costs more than a page does."""

    def __init__(self) -> None:
        self.compress = zstandard.ZstdCompressor(compression_params=_QUICK).compress
        self.decompress = zstandard.ZstdDecompressor().decompress


_zstd = _Zstd()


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
        most_rows = len(piece) // ROLL_UP_GAIN if deciding else len(piece)
        if (deciding or step in sections) and (rolled := piece.roll_up(step, combine, most_rows)):
            piece = rolled
            _write_pages(file, sections.setdefault(step, _Section()), piece)


def _write_pages(file: FrameWriter, section: _Section, series: Series) -> None:
    key_rows = [*run_starts(series.key).tolist(), len(series)]
    cuts = [0]
    while (low := cuts[-1]) < len(series.keys):
        cuts.append(min(low + PAGE_KEYS, len(series.keys), bisect_left(key_rows, key_rows[low] + PAGE_ROWS)))
    rows = [key_rows[cut] for cut in cuts]
    first = int(series.minute.min())
    columns = [_pack(column, rows) for column in (series.minute - first, *series.values)]
    for (low, high), lengths, minutes, *values in zip(
        pairwise(cuts), _pack(np.diff(key_rows), cuts), *columns, strict=True
    ):
        page = _Page(series.keys[low:high], key_rows[high] - key_rows[low], lengths, first, minutes, values)
        raw = msgspec.msgpack.encode(page)
        section.last_keys.append(page.keys[-1])
        section.extents += _EXTENT.pack(*file.write(_zstd.compress(raw)), len(raw))


def _pack(values: Integers, cuts: list[int]) -> Iterator[bytes]:
    """Each stretch in the narrowest unsigned type that holds it, or as nothing if it is all zeros."""
    for (begin, end), highest in zip(pairwise(cuts), np.maximum.reduceat(values, cuts[:-1]).tolist(), strict=True):
        width = 1 if highest < 2**8 else 2 if highest < 2**16 else 4 if highest < 2**32 else 8
        yield values[begin:end].astype(_WIDTHS[width]).tobytes() if highest else b""


def _unpack(data: bytes, count: int) -> NDArray[np.unsignedinteger]:
    return np.frombuffer(data, _WIDTHS[len(data) // count])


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
    if not (steps := _header(path).get(kind)):
        return
    begin, end = edges.searchsorted((ref.start + 1, ref.end)).tolist()
    grain = math.gcd(*edges[begin:end].tolist())
    for page in read_pages(path, ref, kind, max(step for step in steps if grain % step == 0), low, high):
        rows = page.at(edges[begin:end].searchsorted(page.minute, "right") + (begin - 1))
        yield rows.during(0, len(edges) - 1) if begin == 0 or end == len(edges) else rows


def read_pages(
    path: Path, ref: FileRef, kind: Kind, step: int = 1, low: bytes = b"", high: bytes = b"\xff"
) -> Iterator[Series]:
    """The rows with keys in [low, high), in order. A roll-up's row has the minute at which its window begins."""
    if not (steps := _header(path).get(kind)):
        return
    section = _section(path, steps[step])
    last_keys = section.last_keys
    with FrameReader(path) as file:
        for number in range(bisect_left(last_keys, low), min(bisect_left(last_keys, high) + 1, len(last_keys))):
            offset, size, raw_size = _EXTENT.unpack_from(section.extents, number * _EXTENT.size)
            page = _decode_page(_zstd.decompress(file.read(offset, size), raw_size))
            first, last = bisect_left(page.keys, low), bisect_left(page.keys, high)
            if first < last:
                series = _rows_of(page, first, last)
                if kind == "marks":
                    # A step cannot know the position that will publish its marks, so it writes version 0.
                    series.values[0, series.values[0] == 0] = ref.version
                yield series


def _rows_of(page: _Page, first: int, last: int) -> Series:
    lengths = _unpack(page.lengths, len(page.keys)).tolist()
    key = np.arange(last - first).repeat(lengths[first:last])
    begin = sum(lengths[:first])
    columns = np.zeros((1 + len(page.values), len(key)), np.int64)
    for place, data in enumerate((page.minutes, *page.values)):
        if data:
            columns[place] = _unpack(data, page.rows)[begin : begin + len(key)]
    return Series(page.keys[first:last], key, columns[0] + page.first_minute, columns[1:])
