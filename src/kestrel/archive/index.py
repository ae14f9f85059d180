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


class Bloom:
    """A filter in memory."""

    def __init__(self, keys: int, bits_per_key: int) -> None:
        self.pages = np.zeros((-(-keys * bits_per_key // _PAGE_BITS), _PAGE_BYTES), np.uint8)

    def add(self, keys: Keys) -> None:
        _kernels.use_filter(_pages_of(keys, len(self.pages)), _quarters(keys), self.pages)

    def may_hold(self, keys: Keys) -> Mask:
        return _test_filter(_pages_of(keys, len(self.pages)), keys, self.pages)


def _test_filter(page: Integers, keys: Keys, pages: NDArray[np.uint8]) -> Mask:
    _kernels.use_filter(page, _quarters(keys), pages, found := np.empty(len(keys), np.bool_))
    return found


def write_filter(file: FrameWriter, group: Group, keys: Keys, bits_per_key: int) -> Filter:
    bloom, offset = Bloom(len(keys), bits_per_key), file.offset
    bloom.add(keys)
    file.write_all([page.data for page in bloom.pages])
    return Filter(group, offset, len(bloom.pages))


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
    data = bytearray().join([file.read(each.offset + at * _STRIDE, _PAGE_BYTES) for at in wanted.nonzero()[0].tolist()])
    return _test_filter((wanted.cumsum() - 1).take(page), keys, np.frombuffer(data, np.uint8))
