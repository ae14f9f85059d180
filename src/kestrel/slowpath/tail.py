"""Reads the part of a log that is not yet archived."""

from collections.abc import Iterator
from itertools import takewhile
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from kestrel.archive.scan import Selection
from kestrel.archive.series import Integers
from kestrel.counting.batches import unpacked_size
from kestrel.counting.columns import Columns
from kestrel.errors import Damaged
from kestrel.log.entry import Entry
from kestrel.storage.wal import Located, read_located

SELECTED_BYTES = 16 * 1024 * 1024


class TailEvents(NamedTuple):
    columns: Columns
    position: Integers

    @classmethod
    def of(cls, entries: list[Entry]) -> "TailEvents":
        events = [entry for entry in entries if entry.events]
        counts = np.array([entry.count for entry in events], np.int64)
        shifts = np.array([entry.position for entry in events], np.int64) - (counts.cumsum() - counts)
        columns = Columns.from_rows([entry.payload for entry in events])
        if len(columns) != counts.sum():
            raise Damaged(f"log entries announce {counts.sum()} events, but hold {len(columns)}")
        position = shifts.repeat(counts) + np.arange(len(columns))
        columns.position = lambda: position
        return cls(columns, position)


def size_of(entry: Entry) -> int:
    return unpacked_size(entry.payload) if entry.events else len(entry.payload)


def gather(entries: Iterator[Entry], most_bytes: int) -> list[Entry]:
    """The next entries, until they hold `most_bytes`."""
    gathered, size = [], 0
    for entry in entries:
        gathered.append(entry)
        size += size_of(entry)
        if size >= most_bytes:
            break
    return gathered


def select_tail(tail: Located | None, selection: Selection) -> Iterator[Columns]:
    """The records in the selection's minutes, positions and advertisers, some at a time and in log order."""
    entries = takewhile(lambda entry: entry.position <= selection.through, read_located(tail) if tail else ())
    later = (entry for entry in entries if entry.events and entry.last > selection.after)
    while gathered := gather(later, SELECTED_BYTES):
        columns, position = TailEvents.of(gathered)
        light = {"time": pa.array(columns.time), "position": pa.array(position)}
        if selection.advertisers is not None:
            light["advertiser"] = columns.text("advertiser").to_arrow()
        if (keep := selection.mask(light.__getitem__, list(light))).any():
            yield columns.take(keep)
