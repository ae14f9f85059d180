"""Finds the exact minutes in which a view has overflowed.

A block's own rows obey the limit on keys. But amendments add blocks, so a minute may exceed it only in their sum.
"""

from collections.abc import Iterator, Sequence
from itertools import starmap
from pathlib import Path

import numpy as np

from kestrel.archive.block import read_batches, read_pages
from kestrel.archive.merge import merge_pages
from kestrel.archive.series import Integers, Series, key_range
from kestrel.counting.epoch import Schedule
from kestrel.counting.spaces import OVERFLOW, VIEW_KEYS, Space
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef, visible


def overflowed_minutes(
    store: FileStore, blocks: Sequence[FileRef], schedule: Schedule, advertiser: str, view: str, start: int, end: int
) -> Integers:
    """Of [start, end), in ascending order."""
    shown = visible(blocks, schedule, start, end) if start < end else []
    sources = [(path, *each) for path, each in zip(store.need(block for block, _ in shown), shown, strict=True)]
    keys, overflow = key_range(advertiser, None, Space(view)), key_range(advertiser, OVERFLOW, Space(view))[0]

    # Most views have few keys in the whole range, and the blocks' coarsest roll-ups show that.
    names: set[bytes] = set()
    for rows in (rows for path, block, span in sources for rows in read_batches(path, block, np.array(span), keys)):
        names.update(rows.keys)
        if len(names) > VIEW_KEYS or overflow in names:
            break
    else:
        return np.empty(0, np.int64)

    def pages(path: Path, block: FileRef, span: tuple[int, int]) -> Iterator[Series]:
        return (page.during(*span) for page in read_pages(path, block, "counts", 1, *keys))

    keys_in_minute = np.zeros(end - start, np.int64)
    for rows in merge_pages(starmap(pages, sources), np.add):
        np.add.at(keys_in_minute, rows.minute - start, 1)
        keys_in_minute[rows.within((overflow, overflow + b"\0")).minute - start] += VIEW_KEYS
    return start + np.flatnonzero(keys_in_minute > VIEW_KEYS)
