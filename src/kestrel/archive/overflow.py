"""Finds the exact minutes in which a view has overflowed.

A block's own rows obey the limit on keys. But amendments add blocks, so a minute may exceed it only in their sum.
"""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from kestrel import limits
from kestrel.archive.block import read_batches, read_pages
from kestrel.archive.merge import merge_pages
from kestrel.archive.recent import Recent
from kestrel.archive.series import Integers, Series, key_range
from kestrel.counting.epoch import Schedule
from kestrel.counting.spaces import VIEW_KEYS, Space
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef, visible

_recent_keys = Recent[Integers](32 * limits.MIB)


class _Source(NamedTuple):
    """One advertiser's rows of a view in a block, of which those in [start, end) are shown."""

    path: Path
    block: FileRef
    keys: tuple[bytes, bytes]
    start: int
    end: int

    def pages(self) -> Iterator[Series]:
        return read_pages(self.path, self.block, "counts", 1, *self.keys)

    def most_keys(self, exactly: bool) -> Integers:
        """For each minute that is shown. Unless `exactly`, the whole block's, from its coarsest roll-up."""
        block, name = self.block, (self.path, self.keys[0], exactly)
        if (known := _recent_keys.get(name)) is None:
            if exactly:
                known = _keys_in_minutes(self.pages(), self.keys[0], block.start, block.end)
            else:
                batches = read_batches(self.path, block, np.array([block.start, block.end]), self.keys)
                known = np.array([sum(len(each.keys) + VIEW_KEYS * (each.keys[0] == self.keys[0]) for each in batches)])
            _recent_keys.put(name, known, known.nbytes)
        return known[self.start - block.start : self.end - block.start] if exactly else known


def overflowed_minutes(
    store: FileStore, blocks: Sequence[FileRef], schedule: Schedule, advertiser: str, view: str, start: int, end: int
) -> Integers:
    """Of [start, end), in ascending order. It reads a block more closely only while any of its minutes is in doubt."""
    shown, keys = visible(blocks, schedule, start, end) if start < end else [], key_range(advertiser, None, Space(view))
    sources = [
        _Source(path, block, keys, max(low, block.start), min(high, block.end))
        for path, (block, (low, high)) in zip(store.need(block for block, _ in shown), shown, strict=True)
    ]
    in_doubt, overflowed = np.ones(max(0, end - start), np.bool_), np.zeros(max(0, end - start), np.bool_)
    for exactly in False, True:
        most = np.zeros(len(in_doubt), np.int64)
        for each in sources:
            most[(minutes := slice(each.start - start, each.end - start))] += (own := each.most_keys(exactly))
            overflowed[minutes] |= exactly & (own > VIEW_KEYS)
        in_doubt &= (most > VIEW_KEYS) & ~overflowed
        sources = [each for each in sources if in_doubt[each.start - start : each.end - start].any()]

    def doubtful_rows(source: _Source) -> Iterator[Series]:
        pages = (page.during(source.start, source.end) for page in source.pages())
        return (page.take(np.flatnonzero(in_doubt.take(page.minute - start))) for page in pages)

    if sources:
        name = keys[0], start, end, *((each.path, each.start, each.end) for each in sources)
        if (merged := _recent_keys.get(name)) is None:
            merged = _keys_in_minutes(merge_pages(map(doubtful_rows, sources), np.add), keys[0], start, end)
            _recent_keys.put(name, merged, merged.nbytes)
        overflowed |= merged > VIEW_KEYS
    return start + np.flatnonzero(overflowed)


def _keys_in_minutes(pieces: Iterator[Series], overflow: bytes, start: int, end: int) -> Integers:
    """The key of the overflow counts as more than the limit."""
    keys = np.zeros(end - start, np.int64)
    for rows in pieces:
        np.add.at(keys, rows.minute - start, 1)
        keys[rows.within((overflow, overflow + b"\0")).minute - start] += VIEW_KEYS
    return keys
