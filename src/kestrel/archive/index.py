"""The index file: a Bloom filter of each row group's id keys, so that a late record need not read any ids."""

from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from kestrel.archive import _kernels
from kestrel.archive.footers import Footers
from kestrel.archive.frames import CHECKSUM_BYTES, FrameReader, FrameWriter
from kestrel.archive.parquet import Group
from kestrel.archive.series import Integers
from kestrel.counting.text import Keys, Mask
from kestrel.levels import trimmed
from kestrel.storage.ranges import Range, Remote
from kestrel.storage.store import Source

MAGIC = b"KIDX"
FORMAT = 1
SUFFIX = ".index"

LEAN_BITS = 18
"""Bits for each key, for one false hit in 3,600 probes. Enough for stragglers, and used for live traffic."""
RICH_BITS = 28
"""For one in 65,000. An import probes the filters of imported records by the million."""

_PAGE_BITS = 2**14
_PAGE_BYTES = _PAGE_BITS // 8
_STRIDE = _PAGE_BYTES + CHECKSUM_BYTES


class Filter(Struct, frozen=True, array_like=True, gc=False):
    """A key sets 8 bits in one page, so a probe reads and checks one page."""

    group: Group
    offset: int
    pages: int


def index_name(archive: str) -> str:
    return archive.rpartition(".")[0] + SUFFIX


def _pages_of(keys: Keys, pages: int) -> Integers:
    mixed = (keys[:, 0] ^ keys[:, 1]) * np.uint64(0x9E3779B97F4A7C15)
    return ((mixed >> np.uint64(32)) * np.uint64(pages) >> np.uint64(32)).view(np.int64)


def _quarters(keys: Keys) -> NDArray[np.uint16]:
    """The low bits of each give a bit of the key's page."""
    return np.ascontiguousarray(keys, "<u8").view("<u2")


def write_filter(file: FrameWriter, group: Group, keys: Keys, bits_per_key: int) -> Filter:
    pages = -(-len(keys) * bits_per_key // _PAGE_BITS)
    bits, offset = np.zeros((pages, _PAGE_BYTES), np.uint8), file.offset
    _kernels.fill_filter(_pages_of(keys, pages), _quarters(keys), bits)
    for page in bits:
        file.write(page.data)
    return Filter(group, offset, pages)


def copy_filter(source: FrameReader, each: Filter, file: FrameWriter) -> Filter:
    """With its checksums, so that damage stays visible."""
    return Filter(each.group, file.copy(source, each.offset, each.pages * _STRIDE), each.pages)


def finish_index(file: FrameWriter, filters: Sequence[Filter]) -> None:
    file.finish(msgspec.msgpack.encode(trimmed(filters)), MAGIC, FORMAT)


def _read_filters(path: Source) -> list[Filter]:
    """In the order of the archive's row groups."""
    with FrameReader(path) as file:
        return msgspec.msgpack.decode(file.header(MAGIC, FORMAT), type=list[Filter])


filters_of = Footers(_read_filters, len)


def probed_ranges(file: Remote, each: Filter, keys: Keys) -> list[Range]:
    """What `probe` will read."""
    return [Range(file, each.offset + at * _STRIDE, _STRIDE) for at in set(_pages_of(keys, each.pages).tolist())]


def probe(file: FrameReader, each: Filter, keys: Keys) -> Mask:
    """Which of the keys the row group may hold."""
    page = _pages_of(keys, each.pages)
    wanted = np.bincount(page).astype(np.bool_)
    data = b"".join([file.read(each.offset + at * _STRIDE, _PAGE_BYTES) for at in wanted.nonzero()[0].tolist()])
    bits = _quarters(keys) & np.uint16(_PAGE_BITS - 1)
    found = np.frombuffer(data, np.uint8).take(((wanted.cumsum() - 1).take(page) * _PAGE_BYTES)[:, None] + (bits >> 3))
    result: Mask = np.asarray((found >> (bits & 7) & 1).all(axis=1))
    return result
