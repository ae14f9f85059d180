"""Feeds archived records to the definition's counter, and stores what it counted."""

from collections import defaultdict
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
from kestrel.history.series import Integers, Series, distinct, group_rows
from kestrel.history.sharing import BLOCK_PERIOD, file_edges
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef

Verdicts = Mapping[Part, Integers] | None
"""The result of `find_duplicates`, or None to trust the archive's `duplicate` column."""

QUIET_MINUTE_RECORDS = 10_000
MOST_ITEMS = 6_000_000
"""Records of quiet minutes are itemized rather than tallied, if there are no more than this."""

_NO_ROWS = np.empty(0, np.int64)


def caps_clicks(schedule: Schedule) -> bool:
    return any(definition_of(epoch).click_cap is not None for _, epoch in schedule)


def count_parts(
    counter: Counter, selection: Selection, parts: Sequence[Part], schedule: Schedule, verdicts: Verdicts
) -> tuple[pa.Table, int]:
    """Rows that add up to the counts, and how many records were read, duplicates included."""
    itemize, tables, records = _is_quiet(parts), [], 0
    for part in parts:
        columns, original = _read(selection, part, verdicts)
        if itemize:
            tables.append(counter.itemize(columns, schedule, original))
        else:
            counter.add(columns, schedule, original)
        records += len(columns)
    return pa.concat_tables(tables) if itemize else counter.table(dictionaries=True), records


def _is_quiet(parts: Sequence[Part]) -> bool:
    records = sum(part.group.rows for part in parts)
    minutes = max((part.group.end for part in parts), default=0) - min((part.group.start for part in parts), default=0)
    return 0 < records <= min(MOST_ITEMS, minutes * QUIET_MINUTE_RECORDS)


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
    """A block for each epoch and stretch of days. `marks` has the columns advertiser, minute, version and through."""
    contents: dict[Kind, Series] = {"counts": Series.from_table(counts, COUNT_NAMES, COMBINE["counts"])}
    if marks is not None:
        contents["marks"] = Series.from_table(marks, ("version", "through"), COMBINE["marks"])
    edges = file_edges(np.concatenate([series.minute for series in contents.values()]), BLOCK_PERIOD)
    edges = distinct(np.append(edges, [first for first, _ in schedule]))
    blocks: dict[int, dict[Kind, list[Series]]] = defaultdict(dict)
    for kind, series in contents.items():
        for place, rows in group_rows(edges.searchsorted(series.minute, "right") - 1):
            blocks[int(edges[place])][kind] = [series.take(rows)]
    files: list[FileRef] = []
    for start, pieces in sorted(blocks.items()):
        ((_, _, epoch),) = reigns(schedule, start, start + 1)
        files += write_block(shelf, partition, epoch.number, pieces)
    return tuple(files)
