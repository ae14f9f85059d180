"""Feeds archived records to the definition's counter, and stores what it counted."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import cast

import numpy as np

from kestrel.archive.block import Kind, write_block
from kestrel.archive.ordered import Verdicts as Verdicts
from kestrel.archive.ordered import read_all
from kestrel.archive.ordered import read_originals as read_originals
from kestrel.archive.scan import Part, Selection
from kestrel.archive.series import SEPARATOR, Integers, Series, Sum, distinct
from kestrel.archive.sharing import BLOCK_PERIOD, file_edges
from kestrel.counting.columns import Columns
from kestrel.counting.definition import COUNT_NAMES, Counter, has_measures
from kestrel.counting.epoch import Schedule
from kestrel.counting.lists import without_lists
from kestrel.counting.schedule import layer_ranges
from kestrel.counting.spaces import MARK
from kestrel.counting.sums import Sums
from kestrel.counting.tallies import Tallies
from kestrel.counting.text import Mask
from kestrel.counting.versions import definition_of
from kestrel.settings import END_OF_TIME
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

SORTED_RECORDS = 7_000_000
"""How many records are summed at once. A replay task of many minutes has fewer, and so merges no sums."""
SUMMED_RECORDS = 2**30

_NO_ROWS = np.empty(0, np.int64)


def caps_clicks(schedule: Schedule) -> bool:
    pieces = (piece for _, epoch in schedule for _, piece in epoch.pieces())
    kinds = {(piece.definition, piece.rules.max_clicks_per_user): piece for piece in pieces}
    return any(definition_of(without_lists(piece)).click_cap is not None for piece in kinds.values())


def count_parts(
    counter: Counter, selection: Selection, parts: Iterable[Part], schedule: Schedule, verdicts: Verdicts = None
) -> tuple[Series, int]:
    """The counts, and how many records were read, duplicates included."""
    ordered = has_measures(schedule) and caps_clicks(schedule)
    return count_batches(counter, read_all(selection, parts, verdicts, ordered), schedule)


def count_batches(counter: Counter, batches: Iterable[tuple[Columns, Mask]], schedule: Schedule) -> tuple[Series, int]:
    """Each batch comes with the records in it that are not duplicates."""
    total, sums, others, records = Sum(np.add), Sums(SEPARATOR), Tallies(), 0
    for columns, original in batches:
        if sums.unsorted >= SORTED_RECORDS or sums.records >= SUMMED_RECORDS:
            total.add(Series(*sums.result()))
            sums = Sums(SEPARATOR)
        kinds = counter.classify(columns, schedule, original)
        sums.add(columns, kinds, columns.built_in(original))
        counter.measure(others, columns, schedule, kinds, original)
        records += len(columns)
    last = Series(*sums.result())
    if others:
        total.add(series_of(others))
    elif records == sums.records:
        return last, records
    total.add(last)
    return total.result() or last, records


def series_of(tallies: Tallies) -> Series:
    return Series.from_table(tallies.table(dictionaries=True), COUNT_NAMES, np.add)


def with_overflow(rows: Series) -> Series:
    """Applies the limit on a view's keys to rows that were added up from several blocks."""
    if not rows.keys or rows.keys[-1] < MARK:
        return rows
    (tallies := Tallies()).load(rows.to_table(tallies.table().schema))
    return series_of(tallies)


def side_by_side(first: Iterable[Series], second: Iterable[Series]) -> tuple[Series, Series]:
    """The totals of both, with the same rows, and so with the same views overflowing. One must have a part."""
    both, width = Sum(np.add), len(COUNT_NAMES)
    for parts, room in (first, (0, width)), (second, (width, 0)):
        for part in parts:
            both.add(replace(part, values=np.pad(part.values, (room, (0, 0)))))
    rows = cast(Series, both.result())
    left, right = (with_overflow(replace(rows, values=half)) for half in np.split(rows.values, 2))
    return left, right


def uncounted(recounted: Series, served: Iterable[Series]) -> Series:
    """The rows that must be added to the served ones, so that they equal the recount."""
    whole, known = side_by_side([recounted], served)
    # A count can only exceed its recount where records were given up, and there it is the better of the two.
    rest = replace(whole, values=(whole.values - known.values).clip(0))
    if rest.values.any() and rest.keys[-1] > MARK:
        return rest  # A name that has only added types needs its basic row of zeros.
    return rest.take(np.flatnonzero(rest.values.any(axis=0)))


def prime_parts(
    counter: Counter, selection: Selection, parts: Iterable[Part], schedule: Schedule, verdicts: Verdicts
) -> None:
    """Lets clicks that were counted before use up their users' caps."""
    for part in parts:
        columns, original = read_originals(selection, part, verdicts)
        counter.prime(columns.take(original), schedule)


def write_blocks(
    store: FileStore,
    partition: int,
    schedule: Schedule,
    contents: Mapping[Kind, Series],
    edges_of: Callable[[Integers, int], Integers] = file_edges,
) -> tuple[FileRef, ...]:
    """A block for each epoch and stretch of days."""
    minutes = [series.minute for series in contents.values()]
    edges = edges_of(minutes[0] if len(minutes) == 1 else np.concatenate(minutes), BLOCK_PERIOD)
    edges = distinct(np.append(edges, [first for first, _, _ in layer_ranges(schedule, 0, END_OF_TIME)]))
    blocks: dict[int, dict[Kind, list[Series]]] = defaultdict(dict)
    for kind, series in contents.items():
        for start, piece in series.split(edges):
            blocks[start][kind] = [piece]
    files: list[FileRef] = []
    for start, pieces in sorted(blocks.items()):
        ((_, _, layer),) = layer_ranges(schedule, start, start + 1)
        files += write_block(store, partition, layer, pieces)
    return tuple(files)
