"""The file that lists windows which have lost all their counts, since no block names those any more."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from kestrel.archive.block import write_block
from kestrel.archive.query import visible_rows
from kestrel.archive.series import ALL_KEYS, Series, Sum
from kestrel.counting.definition import COUNT_NAMES
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef


def write_emptied(
    store: FileStore, partition: int, blocks: list[FileRef], schedule: Schedule, number: int, start: int, end: int
) -> tuple[FileRef, ...]:
    """A file in the format of a block, with a mark for each window that has served counts and no staged ones.

    Each campaign that loses all its counts has a row of zeros, so that spend can still name it.
    """
    is_staged, campaigns = Sum(np.maximum), (set[bytes](), set[bytes]())
    for side, epochs in enumerate((schedule, [(0, Epoch(number))])):
        pages = visible_rows(store, blocks, epochs, "counts", start, end)
        for rows in filter(len, (page.within(ALL_KEYS) for page in pages)):
            windows = rows.by_advertiser(minutes=True)
            is_staged.add(dataclasses.replace(windows, values=np.full((2, len(windows)), side)))
            campaigns[side].update(rows.keys)
    if (windows_of_both := is_staged.result()) is None:
        return ()
    emptied = windows_of_both.take(np.flatnonzero(windows_of_both.values[0] == 0))
    gone = sorted(campaigns[0] - campaigns[1])
    zeros = Series(
        gone, np.arange(len(gone)), np.full(len(gone), end - 1), np.zeros((len(COUNT_NAMES), len(gone)), np.int64)
    )
    written = write_block(store, partition, 0, {"counts": [zeros], "marks": [emptied]})
    return tuple(replace(file, kind="emptied") for file in written)
