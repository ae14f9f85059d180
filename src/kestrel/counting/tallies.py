"""The rows of every space in memory, and the rows that an event adds to them."""

from bisect import insort
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import partial
from operator import attrgetter
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from kestrel.counting import _native, tables
from kestrel.counting.cells import Cells
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import Epoch
from kestrel.counting.fields import NamedFields
from kestrel.counting.shelf import Shelf, weight
from kestrel.counting.spaces import CAMPAIGNS, COUNT_NAMES, LIMB_BITS, VIEW_KEYS, Space, SpacePart, split_space
from kestrel.counting.text import BOOL, INT32, INT64, Mask, Text, utf8
from kestrel.counting.types import BUILT_IN_TYPES
from kestrel.limits import MIB
from kestrel.settings import END_OF_TIME

Kinds = NDArray[np.uint8]
"""For each record: 1 for a click, plus 2 if it is invalid. Added types apart, that is a place in `COUNT_NAMES`."""

_INVALID = 2
_SECOND = CAMPAIGNS.second[1:]

VIEW_BYTES = 32 * MIB, 160 * MIB
EARNED_BYTES = 64
"""Tallies earn their memory by adding up records. Those of views may take this much for each, within `VIEW_BYTES`."""
PACKED_FOR_A_ROW = 3
"""The shelf packs this many keys for each row that is added. So it keeps ahead, and no call takes long."""
TABLE_ROWS = 2**16
DIGESTED_KEYS, _KEYS_FOR_A_WINDOW = 30_000, 300
"""A slice of `digest_of_level_5`, and what opening a window adds to it."""


_Types = list[tuple[bytes, bool, _native.Tally, _native.Tally]]
"""In order, as `Tally.render` takes them."""


class Addition(NamedTuple):
    """The arguments of `Tally.add`."""

    advertiser: Text
    names: Text
    minute: NDArray[np.int64]
    kinds: Kinds | None
    where: Mask
    amounts: NDArray[np.int64] | None = None
    seconds: NDArray[np.int64] | None = None


class CopiedWindow(NamedTuple):
    """An advertiser's minute of a view, as it was at one moment. Its parts are not yet unpacked or added up."""

    view: str
    minute: int
    advertiser: str
    parts: list[tuple[Space, Cells]]
    shelved: bytes

    def open(self) -> "Tallies":
        """They hold nothing else."""
        tallies = Tallies()
        rows = tallies.shelf.unpack(self.shelved)
        for space, cells in self.parts:
            rows.setdefault(space, []).append(cells)
        tallies.load_window(self.minute, utf8(self.advertiser), rows)
        return tallies

    def rows(self) -> dict[Space, Cells]:
        return self.open().rows(self.advertiser, self.minute, self.minute + 1, view=self.view).get(self.minute, {})


class Tallies:
    """Its rows depend only on which events it has been given, and not on their order or on who counted them first.

    Each space has a tally, except `Space.second`. When the tallies of views grow too large, they move to the shelf. A
    window comes back when it is read, unless the reader takes a `copy_window`.
    """

    def __init__(self) -> None:
        self.campaigns = _native.Tally()
        self._others: dict[str, dict[Space, _native.Tally]] = {}
        """By view. It stays empty in a cluster that has no added types, sums or views."""
        self.types: _Types = []
        self._types = {"": self.types}
        """By view."""
        self.shelf = Shelf(VIEW_KEYS)
        self._added = 0
        """To the present tallies of views."""
        self._lacks_rows = False
        """A read has failed while it moved a window. Its caller doesn't know that it should discard the tallies."""

    def __bool__(self) -> bool:
        """Whether it may have rows beyond the campaigns' basic counts."""
        return bool(self._others or self.shelf)

    def _tally(self, space: Space) -> _native.Tally:
        if space == CAMPAIGNS:
            return self.campaigns
        if space not in (tallies := self._others.setdefault(space.view, {})):
            tallies[space] = _native.Tally(VIEW_KEYS) if space.part == SpacePart.BASIC else _native.Tally(0, True)
            if space.part in (SpacePart.COUNTED, SpacePart.SUMMED):
                self._list_type(space, tallies[space])
        return tallies[space]

    def _list_type(self, space: Space, tally: _native.Tally) -> None:
        types = self._types.setdefault(space.view, [])
        if tally not in [each[2] for each in types]:
            rare = self._tally(space._replace(part=SpacePart.RARE))
            insort(types, (space.type.encode(), space.part == SpacePart.SUMMED, tally, rare))

    def _each(self) -> list[tuple[Space, _native.Tally]]:
        return [(CAMPAIGNS, self.campaigns), *(item for each in self._others.values() for item in each.items())]

    def _add(self, space: Space, rows: Addition) -> None:
        (tally := self._tally(space)).add(*rows)
        if rows.seconds is not None:
            self._list_type(space.second, tally)

    def measure(self, columns: Columns, epoch: Epoch, kinds: Kinds, where: Mask, owed: Mask | None = None) -> None:
        """Adds the selected records to every row but the campaigns' counts of impressions and clicks.

        `owed` has the records that those counts still lack. It loses any that one search could count as well as sum.
        """
        fields = NamedFields(columns, epoch)
        typed = _typed_rows(fields, epoch, kinds, where)
        advertiser, minute = columns.text("advertiser"), columns.minute
        amounts = np.logical_not(columns.types.is_added).astype(INT64) if columns.types else None
        summed, seconds = typed.pop(_SECOND, (None, None))
        for view in "", *epoch.views:
            names = fields.keys(epoch.views[view]) if view else columns.text("campaign")
            rows = Addition(advertiser, names, minute, kinds, where, amounts, seconds)
            if view:
                self._add(Space(view), rows)
            elif summed is not None and owed is not None:
                self._add(CAMPAIGNS, rows)
                np.greater(owed, where, out=owed)
            elif summed is not None or columns.types:
                some = where & fields.types.is_added | (False if summed is None else summed)
                self._add(CAMPAIGNS, rows._replace(where=some, amounts=np.zeros(len(where), INT64)))
            for (type, part), (some, measures) in typed.items():
                self._add(Space(view, type, part), Addition(advertiser, names, minute, None, some, measures))
        if epoch.views:
            self._apply_overflow(*columns.span)
            self._make_room(len(where) * len(epoch.views))

    def load(self, table: pa.Table) -> None:
        """Adds rows that `table` gave. They may come in any order, and in slices."""
        for batch in filter(len, table.to_batches(TABLE_ROWS)):
            spaces, advertiser = tables.split_spaces(batch.column("advertiser"))
            names, minute = Text.from_arrow(batch.column("campaign")), batch.column("minute").to_numpy().astype(INT64)
            measures = np.stack([batch.column(name).to_numpy() for name in COUNT_NAMES], axis=1, dtype=INT64)
            for space, some in spaces.items():
                self._load(space, Addition(advertiser, names, minute, None, some, measures))
                if space.view and space.part == SpacePart.BASIC:  # A row earns as much memory as its events did.
                    self._added += max(0, int(measures[some].sum()) - int(some.sum()))
            if self._others:
                self._apply_overflow(int(minute.min()), int(minute.max()) + 1)
                self._make_room(len(batch))

    def _load(self, space: Space, rows: Addition) -> None:
        if space.is_second:
            space, rows = Space(space.view), rows._replace(amounts=np.zeros_like(rows.amounts), seconds=rows.amounts)
        self._add(space, rows)

    def take(self, other: "Tallies", until: int) -> None:
        """Takes the other's minutes before `until`, where it must have none of its own. It copies no row."""
        for space, tally in other._each():
            self._tally(space).swap(tally, until)
            if not space.type and tally in [each[2] for each in other._types.get(space.view, ())]:
                self._list_type(space.second, self._tally(space))
        self.shelf.take(other.shelf, until)
        self._added += other._added

    def _apply_overflow(self, start: int, end: int) -> None:
        for view, tallies in self._others.items():
            if basic := tallies.get(Space(view)):
                for tally in tallies.values():
                    tally.collapse(basic, start, end)

    def _make_room(self, added: int) -> None:
        self._check_whole()
        self._added += added
        if self.shelf.is_packing:
            for window in self.shelf.pack(PACKED_FOR_A_ROW * added):
                self._recall(*window)
            return
        size = sum([tally.memory_bytes() for view, each in self._others.items() if view for tally in each.values()])
        if size > min(max(VIEW_BYTES[0], EARNED_BYTES * self._added), VIEW_BYTES[1]):
            self._added = 0
            for view in filter(None, [*self._others]):
                self.shelf.receive(view, self._others.pop(view))
                self._types.pop(view, None)

    def _recall(self, view: str, minute: int, advertiser: bytes) -> int:
        """Brings a window back from the shelf, and returns how many rows that were."""
        self._check_whole()
        self._lacks_rows = True
        total = self.load_window(minute, advertiser, self.shelf.remove(view, minute, advertiser))
        self._lacks_rows = False
        return total

    def load_window(self, minute: int, advertiser: bytes, parts: dict[Space, list[Cells]]) -> int:
        total = 0
        for space, cells in parts.items():
            total += (count := len(measures := tables.measures_of(cells)))
            owner = Text(advertiser, np.array([0, len(advertiser)], INT32), 0, 1, 1, np.zeros(count, INT32))
            rows = owner, tables.names_of(cells), np.full(count, minute), None, np.ones(count, BOOL), measures
            self._load(space, Addition(*rows))
        self._apply_overflow(minute, minute + bool(total))
        return total

    def copy_window(self, view: str, minute: int, advertiser: str) -> CopiedWindow:
        """It copies only what lies in tallies, which `VIEW_BYTES` bounds for all windows together."""
        self._check_whole()
        shelved, waiting = self.shelf.peek(view, minute, name := utf8(advertiser))
        parts = [
            (space, Cells(names, counts, space.code))
            for own, tally in (*self._others.get(view, {}).items(), *waiting.items())
            for space in (own, own.second)
            for _, names, counts in tally.cells(name, minute, minute + 1, None, True, space.is_second)
        ]
        return CopiedWindow(view, minute, advertiser, parts, shelved)

    def _check_whole(self) -> None:
        if self._lacks_rows:
            raise MemoryError("a view's live rows were lost while they were being unpacked")

    def _settle(self, start: int, end: int) -> None:
        """Afterwards no window that has overflowed has rows on the shelf."""
        for view, minute in self.shelf.minutes(start, end):
            tally = self._tally(Space(view))
            present = {
                utf8(name) for at, _, own in tally.changed(0, minute + 1, None, 0) if at == minute for name in own
            }
            for advertiser, keys in self.shelf.sizes(view, minute).items():
                if advertiser in present:
                    window = advertiser, minute, minute + 1
                    keys += VIEW_KEYS if tally.cells(*window, b"", False) else tally.size(*window)
                if keys > VIEW_KEYS:
                    self._recall(view, minute, advertiser)

    def has_types(self) -> bool:
        """Whether any campaign may have more than its basic counts."""
        return "" in self._others

    def size(self, advertiser: str, start: int, end: int, view: str) -> int:
        """How many keys the minutes have in all, without looking at any. One that was shelved may count twice."""
        tally, name = self._others.get(view, {}).get(Space(view)), utf8(advertiser)
        shelved = (self.shelf.size(*each, name) for each in self.shelf.minutes(start, end) if each[0] == view)
        return (tally.size(name, start, end) if tally else 0) + sum(min(keys, VIEW_KEYS) for keys in shelved)

    def rows(
        self, advertiser: str, start: int, end: int, name: str | None = None, view: str = "", named: bool = True
    ) -> dict[int, dict[Space, Cells]]:
        """Those of the campaigns or of a view, by minute. Minutes without events are left out."""
        asked = utf8(advertiser), start, end, None if name is None else utf8(name), named
        recalled, found = view and self._recall_all(view, *asked[:3]), dict[int, dict[Space, Cells]]()
        for space, tally in self._of_view(view).items():
            for minute, names, counts in tally.cells(*asked, space.is_second):
                found.setdefault(minute, {})[space] = Cells(names, counts, space.code)
        if recalled:
            self._make_room(recalled)
        return found

    def totals(self, advertisers: list[bytes], start: int, end: int) -> dict[int, dict[Space, NDArray[np.int64]]]:
        """By minute, what the campaigns add up to: a row for each of these advertisers, and a last for everyone."""
        found: dict[int, dict[Space, NDArray[np.int64]]] = {}
        for space, tally in {CAMPAIGNS: self.campaigns, **self._others.get("", {})}.items():
            for minute, data in tally.totals(advertisers, start, end):
                rows = np.frombuffer(data, INT64).reshape(-1, 2, len(COUNT_NAMES))
                found.setdefault(minute, {})[space] = rows[:, 0]
                if rows[-1, 1].any():
                    found[minute][space.second] = rows[:, 1]
        return found

    def render_view(self, view: str, advertiser: str, minute: int, keys: Iterable[str] | None = None) -> bytes:
        """A window's `rows` as JSON, or just those with these keys. It must not have overflowed."""
        recalled = self._recall_all(view, name := utf8(advertiser), minute, minute + 1)
        render, types = partial(self._tally(Space(view)).render, name, minute), self._types.get(view, [])
        pieces = [render(key, types)[1:-1] for key in ([None] if keys is None else map(utf8, keys))]
        self._make_room(recalled)
        return b"[%b]" % b",".join(filter(None, pieces))

    def _recall_all(self, view: str, advertiser: bytes, start: int, end: int) -> int:
        self._check_whole()
        return sum(self._recall(*each, advertiser) for each in self.shelf.minutes(start, end) if each[0] == view)

    def _of_view(self, view: str) -> dict[Space, _native.Tally]:
        """The tally that holds each of its spaces."""
        tallies, basic = ({} if view else {CAMPAIGNS: self.campaigns}) | self._others.get(view, {}), Space(view)
        return tallies | {basic.second: tallies[basic]} if basic in tallies and view in self._others else tallies

    def table(
        self, start: int = 0, end: int = END_OF_TIME, dictionaries: bool = False, views: bool = True, shelf: bool = True
    ) -> pa.Table:
        """`advertiser`, `campaign`, `minute` (int32) and `COUNT_NAMES` (int64), in order of minute.

        If there are rows of other spaces than `CAMPAIGNS`, `advertiser` is binary and begins with each row's prefix.
        With the shelf, a row may come in several parts.
        """
        shelved = self._shelved_spaces(start, end) if views and shelf else ()
        tallies = [(space, tally) for space, tally in self._each() if views or not space.view]
        parts = [part for each in tallies for part in tables.exported(*each, start, end) if part[0] not in shelved]
        parts += [(space, columns) for space in shelved for columns in self._by_advertisers(space, start, end)]
        parts = [(space, columns) for space, columns in parts if len(columns[0]) or space == CAMPAIGNS]
        columns = parts[0][1] if len(parts) == 1 else tables.joined(parts)
        if not dictionaries and len(parts) == 1:
            columns[:2] = [Text.from_arrow(column).to_arrow() for column in columns[:2]]
        elif not dictionaries:
            columns[:2] = [column.dictionary_decode() for column in columns[:2]]
        return pa.table(columns, names=tables.COLUMNS)

    def basic_table(self, start: int, end: int) -> pa.Table:
        """The part of `table` that is in `CAMPAIGNS`."""
        return tables.as_table(*next(tables.exported(CAMPAIGNS, self.campaigns, start, end)))

    def tables(self, start: int, end: int) -> Iterator[pa.Table]:
        """The rest of `table`, in pieces of one space each, whose keys all precede the next one's."""
        shelved, own = self._shelved_spaces(start, end), dict(self._each())
        spaces = {*shelved, *own, *(space.second for space in own)}
        ready: dict[Space, list[object]] = {}
        for space in sorted(spaces, key=attrgetter("prefix")):
            if space in own and space not in shelved:
                ready.update(tables.exported(space, own[space], start, end))
            if space in shelved:
                yield from (tables.as_table(space, each) for each in self._by_advertisers(space, start, end))
            elif space in ready and space != CAMPAIGNS:
                yield tables.as_table(space, ready.pop(space))

    def _shelved_spaces(self, start: int, end: int) -> set[Space]:
        """All those of the views that have any on the shelf."""
        self._settle(start, end)
        minutes = self.shelf.minutes(start, end)
        return {space for view, minute in minutes for space in (*self.shelf.spaces(view, minute), *self._of_view(view))}

    def _by_advertisers(self, space: Space, start: int, end: int) -> Iterator[list[object]]:
        """The rows on the shelf and in the tally, a few advertisers at a time, in the order of their keys."""
        tally = self._of_view(space.view).get(space) or _native.Tally()
        minutes = [minute for view, minute in self.shelf.minutes(start, end) if view == space.view]
        advertisers = {utf8(name) for _, _, names in tally.changed(0, end, None, 0) for name in names}
        advertisers.update(*(self.shelf.sizes(space.view, minute) for minute in minutes))
        windows, size = list[tuple[bytes, int, Cells]](), 0
        for name in sorted(advertisers, key=lambda name: name + b"\xff"):
            found = [(at, cells) for at in minutes for cells in self.shelf.read(space, at, name)]
            for minute, names, counts in tally.cells(name, start, end, None, True, space.is_second):
                found.append((minute, Cells(names, counts, space.code)))
            windows += [(name, *each) for each in found]
            if (size := size + sum([len(cells.counts) for _, cells in found])) >= 16 * TABLE_ROWS:
                yield tables.from_windows(space, windows)
                windows, size = [], 0
        if windows:
            yield tables.from_windows(space, windows)

    def digest(self, start: int, end: int) -> int:
        """A checksum of the range's rows, below 2**63, whatever order they arose in. 0 if there are none."""
        self._settle(start, end)
        others = sum(weight(space) * tally.digest(start, end) for space, tally in self._each()[1:])
        return (self.campaigns.digest(start, end) + others + self.shelf.digest(start, end)) % 2**63

    def digest_of_level_5(self, start: int, end: int) -> Iterator[int | None]:
        """As release 0.5.0 has it. That needs the shelved rows added up, so None comes after each slice of those."""
        sums, work = self._hashes(start, end), 0
        for view, minute in self.shelf.minutes(start, end):
            for name, keys in self.shelf.sizes(view, minute).items():
                sums.subtract(self._hashes(minute, minute + 1, name, view))
                sums.update(self.copy_window(view, minute, name.decode()).open()._hashes(minute, minute + 1))
                if (work := work + keys + _KEYS_FOR_A_WINDOW) >= DIGESTED_KEYS:
                    work = 0
                    yield None
        digests = {space: total % 2**64 >> 1 for space, total in sums.items()}
        basic = digests.pop(CAMPAIGNS)
        yield (basic + sum(xxh3_64_intdigest(space.prefix, each) for space, each in digests.items() if each)) % 2**63

    def _hashes(self, start: int, end: int, advertiser: bytes | None = None, view: str = "") -> Counter[Space]:
        """Of every space, or of one view's."""
        sums = Counter[Space]()
        for space, tally in self._others.get(view, {}).items() if view else self._each():
            for each in space, space.second:
                sums[each] += tally.digest(start, end, advertiser, each.is_second)
        return sums

    def forget(self, until: int) -> None:
        for _, tally in self._each():
            tally.forget(until)
        self.shelf.forget(until)

    @property
    def memory_bytes(self) -> int:
        return sum(tally.memory_bytes() for _, tally in self._each()) + self.shelf.memory_bytes


def differing(old: pa.Table, new: pa.Table) -> tuple[str, ...]:
    """The advertisers that have a campaign's row in the old table, and another or none in the new."""
    old, new = (each.cast(each.schema.set(0, pa.field("advertiser", pa.binary()))) for each in (old, new))
    rows = old.join(new, old.column_names, join_type="left anti", use_threads=False)
    owners = map(split_space, rows["advertiser"].unique().to_pylist())
    return tuple(sorted({name.decode() for space, name in owners if not space.view}))


def _typed_rows(
    fields: NamedFields, epoch: Epoch, kinds: Kinds, where: Mask
) -> dict[tuple[str, SpacePart], tuple[Mask, NDArray[np.int64]]]:
    """For each type and part that gets rows: the records that add to it, and every record's four measures."""
    rows, types = {}, fields.types
    for number, name in enumerate(types.names):
        field = epoch.sums.get(name)
        if (field is None and name in BUILT_IN_TYPES) or not (some := where & (types.numbers == number)).any():
            continue
        valid, measures = some & (kinds < _INVALID), np.empty((len(where), len(COUNT_NAMES)), INT64)
        amounts = np.zeros(len(where), INT64) if field is None else fields.amounts(field, valid)
        rows[name, SpacePart.COUNTED if field is None else SpacePart.SUMMED] = some, measures
        if _native.typed_measures(some, valid, amounts, LIMB_BITS, measures):
            rows[name, SpacePart.RARE] = rare = np.empty_like(some), np.empty_like(measures)
            _native.rare_measures(amounts, LIMB_BITS, *rare)
    return rows
