"""The books file: entries that never change, sorted, in compressed pages. See `docs/invoices.md`."""

import heapq
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import groupby
from operator import itemgetter
from pathlib import Path

import msgspec
import pyarrow as pa
from msgspec import Struct

from kestrel.archive.frames import Extent, FrameReader, FrameWriter
from kestrel.settings import END_OF_TIME
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

MAGIC = b"KBOO"
FORMAT = 2
"""Format 2 only adds each page's first key, so format 1 reads as it is."""
PAGE_BYTES = 32 * 1024

Key = tuple[str, str]
"""An advertiser, and the key of an entry in its books."""
Entry = tuple[Key, bytes]
LAST = "\U0010ffff" * 129
"""Sorts after every advertiser and every key."""

_ZSTD = pa.Codec("zstd")
_key_of = itemgetter(0)
_decode_page = msgspec.msgpack.Decoder(list[Entry]).decode


class _Page(Struct, frozen=True, array_like=True, gc=False):
    last: Key
    extent: Extent
    raw_size: int
    first: Key = ("", "")


def write_volume(store: FileStore, partition: int, entries: Iterable[Entry]) -> FileRef:
    """The entries come in key order."""
    name, path = store.new(partition, ".books")
    pages, rows = [], 0
    with FrameWriter(path) as file:
        for page in _paged(entries):
            raw = msgspec.msgpack.encode(page)
            pages.append(_Page(page[-1][0], file.write(_ZSTD.compress(raw, asbytes=True)), len(raw), page[0][0]))
            rows += len(page)
        file.finish(msgspec.msgpack.encode(pages), MAGIC, FORMAT)
    # It spans all minutes, so that retention never takes it.
    return store.seal(name, "books", rows, 0, END_OF_TIME)


def read_volumes(
    store: FileStore, volumes: Sequence[FileRef], low: Key, high: Key, others: Iterable[Entry] = ()
) -> Iterator[Entry]:
    """The entries with keys in [low, high], from the files and from `others`, in order and each once.

    Of two values under one key the greater stands. Only an uninvoiced day is rewritten, and its end only rises.
    """
    sources = [_read(path, low, high) for path in store.need(volumes)]
    merged = heapq.merge(*sources, sorted(entry for entry in others if low <= entry[0] <= high))
    return (max(same) for _, same in groupby(merged, key=_key_of))


def _paged(entries: Iterable[Entry]) -> Iterator[list[Entry]]:
    """A large entry gets a page of its own, so that reading its neighbours stays cheap."""
    page: list[Entry] = []
    size = 0
    for entry in entries:
        own = sum(map(len, entry[0])) + len(entry[1])
        if page and size + own > PAGE_BYTES:
            yield page
            page, size = [], 0
        page.append(entry)
        size += own
    if page:
        yield page


@lru_cache(maxsize=256)
def _pages(path: Path) -> list[_Page]:
    with FrameReader(path) as file:
        return msgspec.msgpack.decode(file.header(MAGIC, 1, FORMAT), type=list[_Page])


def _read(path: Path, low: Key, high: Key) -> Iterator[Entry]:
    pages = _pages(path)
    first, last = (bisect_left(pages, key, key=lambda page: page.last) for key in (low, high))
    for page in pages[first : last + 1]:
        if page.first <= high:
            entries = (_read_small_page if page.raw_size <= 2 * PAGE_BYTES else _read_page)(path, page)
            yield from entries[bisect_left(entries, low, key=_key_of) : bisect_right(entries, high, key=_key_of)]


def _read_page(path: Path, page: _Page) -> list[Entry]:
    with FrameReader(path) as file:
        return _decode_page(_ZSTD.decompress(file.read(*page.extent), page.raw_size))


_read_small_page = lru_cache(maxsize=64)(_read_page)
"""A job that goes through all advertisers in order finds hundreds on each page."""
