"""Counts that one process works out for another's `Counter`, which goes on counting further records meanwhile.

Counts add up, except under the click cap. So the clicks that a cap applies to are handed over one by one.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel.counting import _native
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.rules import Definition
from kestrel.counting.tallies import Kinds, Tallies
from kestrel.counting.text import Mask
from kestrel.counting.types import CLICK

SLICE_ROWS = 4096
"""About a millisecond's work."""


_MEASURED_FIELDS = ("type", "advertiser", "campaign", "time", "publisher", "server", "extra")


class _Terms(NamedTuple):
    """All that it takes of an epoch to measure a click that only the cap can still make invalid."""

    cap: int
    summed: str | None
    views: tuple[tuple[str, tuple[str, ...]], ...]


Withheld = dict[_Terms, list[pa.Table]]
"""Clicks that sums and views still lack: `_MEASURED_FIELDS`, `position` and `clicker`."""


class Subtotal(NamedTuple):
    counts: pa.Table
    """As `Counter.table`, and as if there were no click cap."""
    clicks: dict[int, pa.Table]
    """By cap, the valid clicks that it applies to: `advertiser`, `campaign`, `minute` and `clicker`."""
    withheld: Withheld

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


def _measure_in_order(withheld: Withheld, tallies: Tallies) -> Iterator[None]:
    """Empties `withheld`, a slice for each item. Clicks may be added meanwhile, if they come later in the log."""
    ranks = _native.Ranks()
    while withheld:
        terms, tables = withheld.popitem()
        epoch = Epoch(0, sums={CLICK: terms.summed} if terms.summed else {}, views=dict(terms.views))
        table = pa.concat_tables(tables).combine_chunks()
        order = table["position"].to_numpy().argsort(kind="stable")
        for start in range(0, len(order), SLICE_ROWS):
            if start:
                yield
            clicks = Columns.from_arrow(table.take(order[start : start + SLICE_ROWS]))
            names, over = (clicks.text("advertiser"), clicks.text("campaign")), np.zeros(len(clicks), np.bool_)
            records = np.arange(len(clicks), dtype=np.int32)
            ranks.cap(*names, records, clicks.minute, clicks.text("clicker"), terms.cap, over)
            tallies.measure(clicks, epoch, 1 + 2 * over.view(np.uint8), clicks.click)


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

    def measure(self, tallies: Tallies, columns: Columns, schedule: Schedule, kinds: Kinds, where: Mask) -> None:
        if self._just_withheld:
            where = where & ~np.isin(columns.position(), np.concatenate(self._just_withheld))
            self._just_withheld = []
        super().measure(tallies, columns, schedule, kinds, where)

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
