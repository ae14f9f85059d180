"""Adds up judged records by sorting them. Unlike a tally it can't be read as it goes, and a new cell costs nothing."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.counting import _native
from kestrel.counting.columns import Columns
from kestrel.counting.definition import COUNT_NAMES
from kestrel.counting.text import Mask

_Integers = NDArray[np.int32]
_KIND_BITS = 2


class Sums:
    """Holds 5 to 12 bytes for each record, and takes fewer than 2**31 of them."""

    def __init__(self, separator: bytes) -> None:
        """The byte stands between advertiser and campaign in a key."""
        self._pairs = _native.Pairs(separator)
        self._batches: list[tuple[NDArray[np.uint32], NDArray[np.unsignedinteger], int, int]] = []
        self.records = 0

    def add(self, columns: Columns, kinds: NDArray[np.uint8], where: Mask) -> None:
        """`kinds` comes from `Counter.classify`."""
        if not len(columns):
            return
        pairs = np.empty(len(columns), np.uint32)
        self._pairs.number(columns.text("advertiser"), columns.text("campaign"), np.ascontiguousarray(where), pairs)
        start, end = columns.span
        places: NDArray[np.unsignedinteger] = kinds
        if end > start + 1:
            places = (columns.minute - start).astype(_word_type((end - start) << _KIND_BITS))
            places <<= _KIND_BITS
            places |= kinds
        self._batches.append((pairs, places, start, end))
        self.records += len(columns)

    def result(self) -> tuple[list[bytes], _Integers, _Integers, _Integers]:
        """The keys in order; then, by key and minute, each row's key number, its minute, and the four counts."""
        count, bounds, data = self._pairs.names()
        names = pa.Array.from_buffers(pa.binary(), count, [None, pa.py_buffer(bounds), pa.py_buffer(data)])
        order = pc.sort_indices(names).to_numpy()
        first = min((start for *_, start, _ in self._batches), default=0)
        minute_bits = (max((end for *_, end in self._batches), default=1) - 1 - first).bit_length()
        words = self._sorted_words(order, first, minute_bits)
        rows = _distinct_cells(words)
        table = np.zeros((2 + len(COUNT_NAMES), rows), np.int32)
        _native.sum_words(words, words.itemsize == 8, minute_bits, first, rows, table)
        return names.take(order).to_numpy(zero_copy_only=False).tolist(), table[0], table[1], table[2:]

    def _sorted_words(self, order: NDArray[np.uint64], first: int, minute_bits: int) -> NDArray[np.unsignedinteger]:
        """One word for each selected record: its key's rank, then its minute, then its kind."""
        shift = minute_bits + _KIND_BITS
        word = _word_type((len(order) + 1) << shift)
        # Records that were not selected have pair 0. They rank last, and are cut off.
        ranks = np.full(len(order) + 1, len(order) << shift, word)
        ranks[order + 1] = np.arange(len(order), dtype=word) << shift
        words, at = np.empty(self.records, word), 0
        for pairs, places, start, _ in self._batches:
            some = words[at : at + len(pairs)]
            ranks.take(pairs, out=some, mode="clip")
            some += word((start - first) << _KIND_BITS)
            some += places
            at += len(pairs)
        words.sort()
        return words[: words.searchsorted(ranks[0])]


def _word_type(end: int) -> type[np.unsignedinteger]:
    """For numbers below `end`. Narrow words sort twice as fast."""
    return np.uint32 if end <= 2**32 else np.uint64


def _distinct_cells(words: NDArray[np.unsignedinteger]) -> int:
    stride, changes = 2**16, 0
    for start in range(0, len(words), stride):
        cells = words[start : start + stride + 1] >> _KIND_BITS
        changes += int(np.count_nonzero(cells[1:] != cells[:-1]))
    return changes + bool(len(words))
