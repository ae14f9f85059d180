"""Feeds archived records to the definition's counter, and stores what it counted."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import replace
from typing import NamedTuple, cast

import numpy as np
import pyarrow as pa

from kestrel.archive.block import Kind, write_block
from kestrel.archive.ordered import Verdicts as Verdicts
from kestrel.archive.ordered import read_all
from kestrel.archive.ordered import read_originals as read_originals
from kestrel.archive.scan import ScanPart, Selection
from kestrel.archive.series import ALL_KEYS, SEPARATOR, Integers, Series, Sum, distinct, rank_texts
from kestrel.archive.sharing import BLOCK_PERIOD, file_edges
from kestrel.counting.columns import Columns
from kestrel.counting.definition import COUNT_NAMES, Counter, has_measures
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.lists import without_lists
from kestrel.counting.quiet import QuietTallies
from kestrel.counting.schedule import layer_ranges
from kestrel.counting.spaces import MARK, split_space
from kestrel.counting.sums import Sums
from kestrel.counting.tallies import Tallies
from kestrel.counting.text import Mask
from kestrel.counting.versions import definition_of
from kestrel.errors import Invalid
from kestrel.settings import END_OF_TIME
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

SORTED_RECORDS = 7_000_000
"""How many records are summed at once. A replay task of many minutes has fewer, and so merges no sums."""
SUMMED_RECORDS = 2**30

_NO_ROWS = np.empty(0, np.int64)

Batches = Iterable[tuple[Columns, Mask]]
"""Each comes with the records in it that are not duplicates."""
Edges = Callable[[Integers, int], Integers]


class Counted(NamedTuple):
    """Views have so many rows that they are sorted and written a piece at a time."""

    basic: Series
    """The campaigns' basic counts, in all the minutes that are meant."""
    others: Tallies
    """It has the rows of the other spaces."""

    def whole(self) -> Series:
        return Series.chained([*self._pieces(self.basic)])

    def write(self, store: FileStore, partition: int, schedule: Schedule) -> tuple[FileRef, ...]:
        return write_blocks(store, partition, schedule, {"counts": self.basic}, pieces_of=self._pieces)

    def _pieces(self, basic: Series) -> Iterator[Series]:
        yield basic
        if self.others and len(basic):
            for table in self.others.tables(int(basic.minute.min()), int(basic.minute.max()) + 1):
                yield from Series.in_pieces(table, COUNT_NAMES, np.add)


def caps_clicks(schedule: Schedule) -> bool:
    pieces = (piece for _, epoch in schedule for _, piece in epoch.pieces())
    kinds = {(piece.definition, piece.rules.max_clicks_per_user): piece for piece in pieces}
    return any(map(_may_cap, kinds.values()))


def _may_cap(piece: Epoch) -> bool:
    try:
        return definition_of(without_lists(piece)).click_cap is not None
    except Invalid:  # The code of expired minutes may be uninstalled. Counting a record under it would still raise.
        return bool(piece.plugin) or piece.rules.max_clicks_per_user is not None


def count_parts(
    counter: Counter, selection: Selection, parts: Iterable[ScanPart], schedule: Schedule, verdicts: Verdicts = None
) -> tuple[Series, int]:
    """The counts, and how many records were read, duplicates included."""
    return count_batches(counter, batches_of(selection, parts, schedule, verdicts), schedule)


def batches_of(selection: Selection, parts: Iterable[ScanPart], schedule: Schedule, verdicts: Verdicts) -> Batches:
    return read_all(selection, parts, verdicts, has_measures(schedule) and caps_clicks(schedule))


def count_batches(counter: Counter, batches: Batches, schedule: Schedule) -> tuple[Series, int]:
    counted, records = count_apart(counter, batches, schedule)
    return counted.whole(), records


def count_apart(counter: Counter, batches: Batches, schedule: Schedule) -> tuple[Counted, int]:
    """`count_batches`, before the rows of other spaces have been sorted."""
    total, sums, others, records = Sum(np.add), Sums(SEPARATOR), QuietTallies(), 0
    for columns, original in batches:
        if sums.unsorted >= SORTED_RECORDS or sums.records >= SUMMED_RECORDS:
            total.add(Series(*sums.result()))
            sums = Sums(SEPARATOR)
        kinds = counter.classify(columns, schedule, original)
        sums.add(columns, kinds, columns.built_in(original))
        counter.measure(others, columns, schedule, kinds, original)
        records += len(columns)
    basic = Series(*sums.result())
    if records != sums.records:
        total.add(basic)
        basic = total.result() or basic
    if others and (zeros := _basic(others, 0, END_OF_TIME)):
        basic = Series.merge([basic, zeros], np.add)
    return Counted(basic, others), records


def counted_in(tallies: Tallies, start: int = 0, end: int = END_OF_TIME) -> Counted:
    return Counted(_basic(tallies, start, end), tallies)


def series_of(tallies: Tallies, start: int = 0, end: int = END_OF_TIME) -> Series:
    return counted_in(tallies, start, end).whole()


def _basic(tallies: Tallies, start: int, end: int) -> Series:
    return Series.from_table(tallies.basic_table(start, end), COUNT_NAMES, np.add)


def with_overflow(rows: Series) -> Series:
    """Applies the limit on a view's keys to rows that were added up from several blocks."""
    if not rows.keys or rows.keys[-1] < MARK:
        return rows
    (tallies := Tallies()).load(rows.to_table(tallies.table().schema))
    return series_of(tallies)


def side_by_side(first: Iterable[Series], second: Iterable[Series]) -> tuple[Series, Series]:
    """The totals of both, with the same rows, and so with the same views overflowing. One must have a part."""
    left, right = _with_same_rows(first, second)
    has_spaces = bool(left.keys) and left.keys[-1] > MARK
    return _with_same_rows([with_overflow(left)], [with_overflow(right)]) if has_spaces else (left, right)


def _with_same_rows(first: Iterable[Series], second: Iterable[Series]) -> tuple[Series, Series]:
    both, width = Sum(np.add), len(COUNT_NAMES)
    for parts, room in (first, (0, width)), (second, (width, 0)):
        for part in parts:
            both.add(replace(part, values=np.pad(part.values, (room, (0, 0)))))
    rows = cast(Series, both.result())
    left, right = (replace(rows, values=half) for half in np.split(rows.values, 2))
    return left, right


def uncounted(recounted: Series, served: Iterable[Series]) -> Series:
    """The rows that must be added to the served ones, so that they equal the recount."""
    whole, known = side_by_side([recounted], served)
    # A count can only exceed its recount where records were given up, and there it is the better of the two.
    rest = replace(whole, values=(whole.values - known.values).clip(0))
    if rest.values.any() and rest.keys[-1] > MARK:
        rest = rest.take(np.flatnonzero(~_in_same_window(rest, np.logical_or.reduce(known.values > whole.values))))
        if rest.values.any():
            return rest  # A name that has only added types needs its basic row of zeros.
    return rest.take(np.flatnonzero(rest.values.any(axis=0)))


def _in_same_window(rows: Series, exceeding: Mask) -> Mask:
    """The rows that must stay as they are with the exceeding ones, or a sum or view would mix two sets of events.

    A view has blocks of its own, so the campaigns don't wait for it.
    """
    spaces, names = zip(*map(split_space, rows.keys), strict=True)
    advertiser = rank_texts(pa.array([name.partition(SEPARATOR)[0] for name in names]))[1].take(rows.key)
    views, view = rank_texts(pa.array(["", *(space.view for space in spaces)]))
    window, view = (advertiser.astype(np.int64) << 32 | rows.minute) * len(views), view[1:].take(rows.key)
    kept = (window + view)[exceeding]
    has_measures = np.isin(window, window[len(rows.within(ALL_KEYS)) :])
    return has_measures & (np.isin(window, kept) | np.isin(window + view, kept))


def prime_parts(
    counter: Counter, selection: Selection, parts: Iterable[ScanPart], schedule: Schedule, verdicts: Verdicts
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
    edges_of: Edges = file_edges,
    pieces_of: Callable[[Series], Iterable[Series]] = Series.campaigns_first,
) -> tuple[FileRef, ...]:
    """A block for each epoch and stretch of days. The campaigns decide those, or views would slow their readers."""
    minutes = [series.within(ALL_KEYS).minute for series in contents.values()]
    edges = edges_of(minutes[0] if len(minutes) == 1 else np.concatenate(minutes), BLOCK_PERIOD)
    edges = distinct(np.append(edges, [first for first, _, _ in layer_ranges(schedule, 0, END_OF_TIME)]))
    blocks: dict[int, dict[Kind, Iterable[Series]]] = defaultdict(dict)
    for kind, series in contents.items():
        for start, piece in series.split(edges):
            blocks[start][kind] = pieces_of(piece)
    files: list[FileRef] = []
    for start, pieces in sorted(blocks.items()):
        ((_, _, layer),) = layer_ranges(schedule, start, start + 1)
        files += write_block(store, partition, layer, pieces)
    return tuple(files)
