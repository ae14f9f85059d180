"""Sorts the entries of a fold's tables into the pages and filters of a run. `docs/ids.md` gives the format."""

import contextlib
import mmap
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kestrel.counting import _native
from kestrel.counting.text import UINT8

PAGES = 2**14
KEY_BYTES = 12
"""These two as in `native/id_runs.c`."""
FILTER_BITS = (14, 12)
"""For each id of a run. One new id in 500 passes the first filter, and one in 120,000 both. It costs a page's read."""
ENTRY = np.dtype([("key", np.uint64, 2), ("stamp", np.uint32)])
ENTRY_BYTES = ENTRY.itemsize
HUGE_PAGE = 2 << 20
SECTIONS = 64
"""A *section* is that fraction of a run's pages. Ids that don't fit in memory are sorted one section at a time."""
_LINE_BYTES = 64
_DEALT_BYTES = 2**18 * ENTRY_BYTES
"""The most for one native call, which keeps the interpreter's lock."""

Bytes = NDArray[np.uint8]
Sections = Callable[[int], Bytes]
"""Gives the entries that belong in a section."""


def zeros(size: int, huge_pages: bool = True) -> Bytes:
    """A large array takes memory only as it is used, and gives it back to the system at its end.

    Huge pages make random access quicker, but in a virtual machine the first touch of one can take milliseconds.
    """
    if size < HUGE_PAGE // 2:
        memory = np.zeros(size + _LINE_BYTES, UINT8)
        return memory[-memory.ctypes.data % _LINE_BYTES :][:size]
    mapped = mmap.mmap(-1, -(-size // HUGE_PAGE) * HUGE_PAGE, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # A kernel without them.
        if huge_pages:
            mapped.madvise(mmap.MADV_HUGEPAGE, 0, size // HUGE_PAGE * HUGE_PAGE)
        else:  # Or `huge_pages.py` would copy it.
            mapped.madvise(mmap.MADV_NOHUGEPAGE)
    return np.frombuffer(mapped, UINT8, size)


class Contents(NamedTuple):
    """What a new run holds: ids of the minutes [start, end). The filters are whole once all pages have been taken."""

    ids: int
    """An upper bound, since it includes the entries of earlier minutes, which the pages leave out."""
    start: int
    end: int
    width: int
    filters: tuple[Bytes, Bytes]
    pages: Iterator[memoryview]


def contents_of(entries: Sequence[Bytes], start: int, end: int) -> Contents:
    """Sorts them all at once, which takes about 13 bytes of memory for each."""
    return _contents(sum(map(len, entries)) // ENTRY_BYTES, start, end, [(slice(PAGES), entries)])


def contents_in_sections(sources: Sequence[Sections], ids: int, start: int, end: int) -> Contents:
    size = PAGES // SECTIONS
    portions = ((slice(at * size, (at + 1) * size), [each(at) for each in sources]) for at in range(SECTIONS))
    return _contents(ids, start, end, portions)


def sections_of(entries: Bytes) -> Sections:
    rows, high = entries.reshape(-1, ENTRY_BYTES), entries.view(ENTRY)["key"][:, 1]
    section = (high // np.uint64(2**64 // SECTIONS)).astype(UINT8)
    order, ends = section.argsort(kind="stable"), [0, *np.bincount(section, minlength=SECTIONS).cumsum()]
    return lambda at: rows.take(order[ends[at] : ends[at + 1]], axis=0).reshape(-1)


def _contents(ids: int, start: int, end: int, portions: Iterable[tuple[slice, Sequence[Bytes]]]) -> Contents:
    """Each portion has some of the pages, in order, and all entries that belong in those."""
    width = KEY_BYTES + ((2 * (end - start) - 1).bit_length() + 7) // 8
    first, second = (zeros((ids * bits // (8 * _LINE_BYTES) + 1) * _LINE_BYTES) for bits in FILTER_BITS)

    def pages() -> Iterator[memoryview]:
        for numbers, arrays in portions:
            entries = [each[at : at + _DEALT_BYTES] for each in arrays for at in range(0, len(each), _DEALT_BYTES)]
            sizes = np.zeros(PAGES, np.int64)
            for each in entries:
                _native.deal_ids(each, start, width, sizes)
            size, ends = int(sizes.sum()), sizes.cumsum()
            places, dealt = ends - sizes, np.empty(size, UINT8)  # In the heap, whose pages a step has just freed.
            for each in entries if size else ():
                _native.deal_ids(each, start, width, places, (first, second), dealt, size)
            cuts = map(slice, (ends - sizes)[numbers].tolist(), ends[numbers].tolist())
            yield from map(dealt.data.__getitem__, cuts)

    return Contents(ids, start, end, width, (first, second), pages())
