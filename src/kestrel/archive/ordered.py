"""Archived records in log order, which decides which of a user's clicks exceed the cap."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pyarrow as pa

from kestrel.archive.scan import Reading, ScanPart, Selection
from kestrel.archive.schema import Fields
from kestrel.archive.series import Integers, sort_order
from kestrel.counting.columns import Columns
from kestrel.counting.text import Mask
from kestrel.counting.types import Types
from kestrel.errors import Damaged

Verdicts = Mapping[ScanPart, Integers] | None
"""The result of `find_duplicates`, or None to trust the archive's `duplicate` column."""

BATCH_RECORDS = 500_000
BATCH_BYTES = 128 << 20


def read_originals(selection: Selection, part: ScanPart, verdicts: Verdicts) -> tuple[Columns, Mask]:
    reading = selection.open(part)
    return reading.events(), originals_in(reading, verdicts)


def originals_in(reading: Reading, verdicts: Verdicts) -> Mask:
    if verdicts is None:
        return ~reading.duplicate()
    if not len(reading):
        return np.ones(0, np.bool_)
    if (duplicates := verdicts.get(reading.part)) is None:
        raise Damaged(f"row group {reading.part.number} of {reading.part.name} was never searched for duplicates")
    return ~reading.among(duplicates)


def read_all(
    selection: Selection, parts: Iterable[ScanPart], verdicts: Verdicts, orders_clicks: bool
) -> Iterator[tuple[Columns, Mask]]:
    """`read_originals` of each part. With `orders_clicks`, the clicks come last and `in_window_order`."""
    clicks = []
    for part in parts:
        if orders_clicks and part.group.clicks:
            clicks.append(part)
        else:
            yield read_originals(selection, part, verdicts)
    if clicks:
        yield from in_window_order(selection, clicks, verdicts)


def in_window_order(
    selection: Selection, parts: Sequence[ScanPart], verdicts: Verdicts
) -> Iterator[tuple[Columns, Mask]]:
    """`read_originals`, so that each advertiser's minute comes in log order. The parts are all of one type."""
    parts = sorted(parts, key=lambda part: part.group.first)
    if _interleave(parts):
        return in_log_order(selection, parts, verdicts)
    return (read_originals(selection, part, verdicts) for part in parts)


def _interleave(parts: Sequence[ScanPart]) -> bool:
    """Whether any two share both a minute and a stretch of the log. They are sorted by their first positions."""
    groups = [part.group for part in parts]
    first, start, end = np.array([(each.first, each.start, each.end) for each in groups], np.int64).reshape(-1, 3).T
    for at, group in enumerate(groups):
        later = slice(at + 1, first.searchsorted(group.last, "right"))
        if ((start[later] < group.end) & (group.start < end[later])).any():
            return True
    return False


def in_log_order(selection: Selection, parts: Sequence[ScanPart], verdicts: Verdicts) -> Iterator[tuple[Columns, Mask]]:
    """`read_originals` of all the parts, merged by position into batches of bounded size."""
    positions = [selection.open(part).stored("position").to_numpy() for part in parts]
    everyone = np.sort(np.concatenate([np.empty(0, np.int64), *positions]))
    size = max(1, min([BATCH_RECORDS, *(BATCH_BYTES * part.group.rows // part.group.size for part in parts)]))
    cuts = np.append(everyone[::size] - 1, everyone[-1:]).tolist()
    for after, through in pairwise(cuts):
        holding = [part for part, own in zip(parts, positions, strict=True) if ((own > after) & (own <= through)).any()]
        yield _merged(replace(selection, after=after, through=through), holding, verdicts)


def _merged(selection: Selection, parts: Sequence[ScanPart], verdicts: Verdicts) -> tuple[Columns, Mask]:
    """No file stays open: a column is gathered from all the parts when it is first asked for."""
    pieces, places = [], []
    for part in parts:
        reading = selection.open(part)
        events = reading.events()
        pieces.append((events.position(), events.minute, events.click, originals_in(reading, verdicts)))
        places.append(reading.numbers(np.arange(len(reading))))
    position, minute, click, original = (np.concatenate(column) for column in zip(*pieces, strict=True))
    order = sort_order(position - selection.after)

    def stored(name: str) -> pa.Array:
        return pa.concat_arrays([p.reader()(name).take(rows) for p, rows in zip(parts, places, strict=True)]).take(
            order
        )

    def time() -> Integers:
        return np.asarray(fields.stored("time").to_numpy())

    fields = Fields(stored)
    types = Types.from_arrow(fields.stored("type")) if any(part.group.added_types for part in parts) else None
    return fields.columns(time, minute.take(order), click.take(order), types), original.take(order)
