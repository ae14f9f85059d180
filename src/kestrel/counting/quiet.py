"""Tallies for a recount of many minutes. In quiet ones nearly every record is a row, so a search would find nothing."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from operator import attrgetter

import numpy as np
import pyarrow as pa

from kestrel.counting import tables
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import Epoch
from kestrel.counting.spaces import CAMPAIGNS, Space
from kestrel.counting.tallies import Addition, Kinds, Tallies
from kestrel.counting.text import INT32, Mask, Text
from kestrel.settings import END_OF_TIME

HELD_ROWS = 6_000_000
"""As many as the counts of a replay's long task may have."""
SHELVED_MINUTES = 4


class QuietTallies(Tallies):
    """Holds records as they come, while no minute has enough to overflow.

    Until something is loaded, only `basic_table` and `tables` show those.
    """

    def __init__(self) -> None:
        super().__init__()
        self._held: dict[Space, list[Addition]] | None = defaultdict(list)
        self._records, self._rows = Counter[int](), 0
        self._start, self._end = END_OF_TIME, 0

    def __bool__(self) -> bool:
        return bool(self._held) or super().__bool__()

    def measure(self, columns: Columns, epoch: Epoch, kinds: Kinds, where: Mask, owed: Mask | None = None) -> None:
        self._start, self._end = min(self._start, columns.span[0]), max(self._end, columns.span[1])
        if self._held is not None:
            minutes, records = np.unique(columns.minute, return_counts=True)
            self._records.update(own := dict(zip(minutes.tolist(), records.tolist(), strict=True)))
            self._rows += len(columns) * epoch.rows_for_an_event()
            if self._rows > HELD_ROWS or max(map(self._records.__getitem__, own)) > self.shelf.most_keys:
                self._add_up()
        super().measure(columns, epoch, kinds, where, owed)

    def load(self, table: pa.Table) -> None:
        self._add_up()
        super().load(table)

    def _add_up(self) -> None:
        """From now on it is like any other tallies."""
        held, self._held = self._held or {}, None
        for space, each in held.items():
            while each:
                self._add(space, each.pop())

    def _add(self, space: Space, rows: Addition) -> None:
        if self._held is None:
            super()._add(space, rows)
        else:
            self._held[space].append(rows._replace(advertiser=_own(rows.advertiser), names=_own(rows.names)))

    def _make_room(self, added: int) -> None:
        """The shelf pays only where windows are large. A task of more minutes has few records."""
        if self._end - self._start <= SHELVED_MINUTES:
            super()._make_room(added)

    def basic_table(self, start: int, end: int) -> pa.Table:
        return self._joined(CAMPAIGNS, start, end) or super().basic_table(start, end)

    def tables(self, start: int, end: int) -> Iterator[pa.Table]:
        spaces = {each for space in self._held or () for each in (space, space.second)} - {CAMPAIGNS}
        yield from filter(None, (self._joined(space, start, end) for space in sorted(spaces, key=attrgetter("prefix"))))
        yield from super().tables(start, end)

    def _joined(self, space: Space, start: int, end: int) -> pa.Table | None:
        sources = (self._held or {}).get(Space(space.view) if space.is_second else space, ())
        parts = [part for rows in sources if (part := _table(space, rows, start, end))]
        return pa.concat_tables(parts) if parts else None


def _own(text: Text) -> Text:
    """With each value once, and without the rest of the buffer that it lay in."""
    coded = Text.from_arrow(text._replace(codes=None).to_arrow().dictionary_encode())
    return coded if text.codes is None else coded.take(text.codes)


def _table(space: Space, rows: Addition, start: int, end: int) -> pa.Table | None:
    wanted = rows.where & (rows.minute >= start) & (rows.minute < end)
    if space.is_second or space == CAMPAIGNS:  # A summed impression has its campaign's basic row anyway.
        is_summed = False if rows.seconds is None else (rows.seconds[:, 0] | rows.seconds[:, 1]) > 0
        wanted &= is_summed == space.is_second
    if not len(at := wanted.nonzero()[0]):
        return None
    amounts = rows.seconds if space.is_second else rows.amounts
    if amounts is not None and amounts.ndim == 2:
        measures = [column.take(at).astype(INT32) for column in amounts.T]
    else:
        kinds, counted = np.asarray(rows.kinds).take(at), True if amounts is None else amounts.take(at) > 0
        measures = [((kinds == kind) & counted).view(np.int8) for kind in range(tables.WIDTH)]
    texts = [
        pa.DictionaryArray.from_arrays(
            np.asarray(text.codes).take(at), text._replace(codes=None).to_arrow(), safe=False
        )
        for text in rows[:2]
    ]
    return tables.as_table(space, [*texts, rows.minute.take(at), *measures])
