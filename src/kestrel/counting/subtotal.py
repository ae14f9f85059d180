"""Counts that one process works out for another's `Counter`, which goes on counting further records meanwhile.

Counts add up, except under the click cap. So the clicks that a cap applies to are handed over one by one.
"""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from pickle import PickleBuffer
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel.counting import _native
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Schedule, Summed
from kestrel.counting.rules import Definition
from kestrel.counting.tallies import Kinds, Tallies
from kestrel.counting.text import Mask
from kestrel.counting.types import CLICK

SLICE_ROWS = 16_384
"""A few milliseconds' work."""
_TABLE_ROWS = 200
"""Handling a table at all costs as much as this many rows."""
_SAMPLED_EVERY = 128

_MEASURED_FIELDS = ("type", "advertiser", "campaign", "time", "publisher", "server", "extra")


class _Terms(NamedTuple):
    """All that it takes of an epoch to measure a click that only the cap can still make invalid."""

    cap: int
    summed: Summed | None
    views: tuple[tuple[str, tuple[str, ...]], ...]


Withheld = dict[_Terms, list[pa.Table]]
"""Clicks that sums and views still lack: `_MEASURED_FIELDS`, `position` and `clicker`."""


class Subtotal(NamedTuple):
    counts: pa.Table
    """As `Counter.table`, and as if there were no click cap."""
    clicks: dict[int, pa.Table]
    """By cap, the valid clicks that it applies to: `advertiser`, `campaign`, `minute` and `clicker`."""
    withheld: Withheld

    def __reduce__(self) -> tuple[Any, ...]:
        """In one piece, many clicks or a view's rows would hold the receiver's loop for seconds."""
        is_large = len(self.counts) > SLICE_ROWS
        counts = _in_pieces(map(_decoded, self.counts.to_batches(SLICE_ROWS))) if is_large else self.counts
        clicks = {cap: _in_pieces([table]) for cap, table in self.clicks.items() if len(table)}
        return _from_pieces, (counts, clicks, {terms: _in_pieces(each) for terms, each in self.withheld.items()})

    def add_to(self, counter: Counter) -> Iterator[None]:
        """Does a slice of the work for each item."""
        for start in range(0, len(self.counts), SLICE_ROWS):
            counter.load(self.counts.slice(start, SLICE_ROWS))
            yield
        for cap, table in self.clicks.items():
            for clicks in table.to_batches(SLICE_ROWS):
                counter.cap_clicks(clicks, cap)
                yield
        if isinstance(counter, Unordered):
            for terms, tables in self.withheld.items():
                counter.withheld.setdefault(terms, []).extend(tables)
        else:
            yield from _measure_in_order(dict(self.withheld), counter.tallies)


_Pieces = list[tuple[pa.Schema, PickleBuffer]]


def _decoded(batch: pa.RecordBatch) -> pa.Table:
    columns = [each.dictionary_decode() if pa.types.is_dictionary(each.type) else each for each in batch.columns]
    return pa.table(columns, names=batch.schema.names)


def _in_pieces(tables: Iterable[pa.Table]) -> _Pieces:
    batches = (batch for table in tables for batch in table.to_batches(SLICE_ROWS))
    return [(batch.schema, PickleBuffer(batch.serialize().to_pybytes())) for batch in batches]


def _from_pieces(counts: "pa.Table | _Pieces", clicks: dict[int, _Pieces], withheld: dict[_Terms, _Pieces]) -> Subtotal:
    def tables(pieces: _Pieces) -> list[pa.Table]:
        return [pa.table(pa.ipc.read_record_batch(pa.py_buffer(data), schema)) for schema, data in pieces]

    joined = {cap: pa.concat_tables(tables(pieces)) for cap, pieces in clicks.items()}
    counts = pa.concat_tables(tables(counts)) if isinstance(counts, list) else counts
    return Subtotal(counts, joined, {terms: tables(pieces) for terms, pieces in withheld.items()})


def _measure_in_order(withheld: Withheld, tallies: Tallies) -> Iterator[None]:
    """Empties `withheld`, a slice for each item. Clicks may be added meanwhile, if they come later in the log."""
    work = 0
    for rows in _measure_all(withheld, tallies):
        if (work := work + rows + _TABLE_ROWS) > SLICE_ROWS:
            work = 0
            yield


def _measure_all(withheld: Withheld, tallies: Tallies) -> Iterator[int]:
    """Each item is a number of rows that it has handled."""
    ranks = _native.Ranks()
    while withheld:
        terms, tables = withheld.popitem()
        epoch = Epoch(0, sums={CLICK: terms.summed} if terms.summed else {}, views=dict(terms.views))
        runs = []
        for table in tables:
            for start in range(0, len(table), SLICE_ROWS):
                runs.append(_by_position(table.slice(start, SLICE_ROWS)))
                yield len(runs[-1])
        del tables
        for table in _merged(runs):
            clicks = Columns.from_arrow(table)
            names, over = (clicks.text("advertiser"), clicks.text("campaign")), np.zeros(len(clicks), np.bool_)
            records = np.arange(len(clicks), dtype=np.int32)
            ranks.cap(*names, records, clicks.minute, clicks.text("clicker"), terms.cap, over)
            tallies.measure(clicks, epoch, 1 + 2 * over.view(np.uint8), clicks.click)
            yield len(table)


def _by_position(table: pa.Table) -> pa.Table:
    return table.combine_chunks().take(table["position"].to_numpy().argsort(kind="stable"))


def _merged(runs: list[pa.Table]) -> Iterator[pa.Table]:
    """Sorted tables as sorted slices. One sort of a large advertiser's clicks would hold the loop for seconds."""
    if not runs:
        return
    positions = [run["position"].to_numpy() for run in runs]
    firsts, lasts = (np.array([each[end] for each in positions]) for end in (0, -1))
    samples = np.sort(np.concatenate([each[::_SAMPLED_EVERY] for each in positions]))
    for low, high in pairwise([*np.unique(samples[:: SLICE_ROWS // _SAMPLED_EVERY or 1]), lasts.max() + 1]):
        overlapping = np.flatnonzero((firsts < high) & (lasts >= low))
        parts = [runs[index][slice(*positions[index].searchsorted([low, high]))] for index in overlapping]
        yield _by_position(pa.concat_tables(parts))


class Unordered(Counter):
    """Takes records in any order. Its sums and views lack the clicks that a cap applies to, until it is settled."""

    def __init__(self) -> None:
        super().__init__()
        self.withheld: Withheld = {}
        self._just_withheld: list[NDArray[np.int64]] = []
        self._is_settled = False

    def settle(self) -> Iterator[None]:
        """Does a slice of the work for each item. Further records must come in log order, after all those so far."""
        yield from _measure_in_order(self.withheld, self.tallies)
        self._is_settled = True

    def measure(
        self,
        tallies: Tallies,
        columns: Columns,
        schedule: Schedule,
        kinds: Kinds,
        where: Mask,
        owed: Mask | None = None,
    ) -> None:
        if self._just_withheld:
            where = where & ~np.isin(columns.position(), np.concatenate(self._just_withheld))
            self._just_withheld = []
        super().measure(tallies, columns, schedule, kinds, where, owed)

    def _before_cap(self, epoch: Epoch, cap: int, columns: Columns, records: NDArray[np.int32]) -> None:
        if self._is_settled or not (epoch.views or CLICK in epoch.sums):
            return
        clicks, terms = columns.pick(records), _Terms(cap, epoch.sums.get(CLICK), tuple(epoch.views.items()))
        table = clicks.to_arrow(_MEASURED_FIELDS).append_column("position", [clicks.position()])
        table = table.append_column("clicker", self._definition(epoch).clicker(clicks).to_arrow())
        self.withheld.setdefault(terms, []).append(table)
        self._just_withheld.append(clicks.position())


class Uncapped(Unordered):
    """Notes the clicks that a cap applies to, and lets them all pass."""

    def __init__(self) -> None:
        super().__init__()
        self._noted: dict[int, list[pa.Table]] = {}

    def clicks(self) -> dict[int, pa.Table]:
        return {cap: pa.concat_tables(tables).combine_chunks() for cap, tables in self._noted.items()}

    def _cap(self, definition: Definition, cap: int, columns: Columns, records: NDArray[np.int32], out: Mask) -> None:
        clicks = columns.pick(records)
        names = {name: clicks.text(name).to_arrow() for name in ("advertiser", "campaign")}
        table = pa.table(names | {"minute": clicks.minute, "clicker": definition.clicker(clicks).to_arrow()})
        self._noted.setdefault(cap, []).append(table.drop_null())
