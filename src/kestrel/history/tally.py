"""Feeds archived records to the definition's counter, and stores what it counted."""

from collections.abc import Iterable, Mapping, Sequence

import numpy as np
import pyarrow as pa

from kestrel.counting.columns import Columns
from kestrel.counting.definition import COUNT_NAMES, Counter
from kestrel.counting.epoch import Schedule
from kestrel.counting.text import Mask
from kestrel.counting.versions import definition_of
from kestrel.history.block import COMBINE, Kind, write_block
from kestrel.history.epochs import reigns
from kestrel.history.scan import Part, Selection
from kestrel.history.series import Integers, Series
from kestrel.settings import DAY_MINUTES
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef

Verdicts = Mapping[Part, Integers] | None
"""The result of `find_duplicates`, or None to trust the archive's `duplicate` column."""

_NO_ROWS = np.empty(0, np.int64)


def caps_clicks(schedule: Schedule) -> bool:
    return any(definition_of(epoch).click_cap is not None for _, epoch in schedule)


def count_parts(
    counter: Counter, selection: Selection, parts: Iterable[Part], schedule: Schedule, verdicts: Verdicts = None
) -> int:
    """Returns how many records it read, duplicates included.

    The parts are not in log order. That changes which of a user's clicks exceed the cap, but not how many.
    """
    records = 0
    for part in parts:
        columns, original = _read(selection, part, verdicts)
        counter.add(columns, schedule, original)
        records += len(columns)
    return records


def prime_parts(
    counter: Counter, selection: Selection, parts: Iterable[Part], schedule: Schedule, verdicts: Verdicts = None
) -> None:
    """Lets clicks that were counted before use up their users' caps."""
    for part in parts:
        columns, original = _read(selection, part, verdicts)
        counter.prime(columns.take(original), schedule)


def _read(selection: Selection, part: Part, verdicts: Verdicts) -> tuple[Columns, Mask]:
    reading = selection.open(part)
    duplicate = reading.duplicate() if verdicts is None else reading.among(verdicts.get(part, _NO_ROWS))
    return reading.events(), ~duplicate


def write_blocks(
    shelf: Shelf, partition: int, schedule: Schedule, counts: pa.Table, marks: pa.Table | None = None
) -> tuple[FileRef, ...]:
    """One block for each day and epoch. `marks` has the columns advertiser, minute, version and through."""
    contents: dict[Kind, Series] = {"counts": Series.from_table(counts, COUNT_NAMES, COMBINE["counts"])}
    if marks is not None:
        contents["marks"] = Series.from_table(marks, ("version", "through"), COMBINE["marks"])
    days = {kind: dict(series.by_day()) for kind, series in contents.items()}
    files: list[FileRef] = []
    for day in sorted({day for by_day in days.values() for day in by_day}):
        for start, end, epoch in reigns(schedule, day * DAY_MINUTES, (day + 1) * DAY_MINUTES):
            pieces: dict[Kind, Sequence[Series]] = {
                kind: [by_day[day].during(start, end)] for kind, by_day in days.items() if day in by_day
            }
            files += write_block(shelf, partition, epoch.number, pieces)
    return tuple(files)
