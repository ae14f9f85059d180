"""The rows of every space in memory, and the rows that an event adds to them."""

from bisect import insort
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from kestrel.counting import _native
from kestrel.counting.cells import Cells
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import Epoch
from kestrel.counting.fields import NamedFields
from kestrel.counting.spaces import CAMPAIGNS, COUNT_NAMES, LIMB_BITS, VIEW_KEYS, Part, Space, split_space
from kestrel.counting.text import BOOL, INT32, INT64, Mask, Text, utf8
from kestrel.counting.types import BUILT_IN_TYPES
from kestrel.settings import END_OF_TIME

Kinds = NDArray[np.uint8]
"""For each record: 1 for a click, plus 2 if it is invalid. Added types apart, that is a place in `COUNT_NAMES`."""

_INVALID, _LIMB = 2, 2**LIMB_BITS - 1


class Tallies:
    """Its rows depend only on which events it has been given, and not on their order or on who counted them first."""

    def __init__(self) -> None:
        self.campaigns = _native.Tally()
        self._others: dict[str, dict[Space, _native.Tally]] = {}
        """By view. It stays empty in a cluster that has no added types, sums or views."""
        self.types: list[tuple[bytes, bool, _native.Tally, _native.Tally]] = []
        """The campaigns' types in order, as `Tally.render` takes them."""

    def __bool__(self) -> bool:
        """Whether it may have rows beyond the campaigns' basic counts."""
        return bool(self._others)

    def _tally(self, space: Space) -> _native.Tally:
        if space == CAMPAIGNS:
            return self.campaigns
        if space not in (tallies := self._others.setdefault(space.view, {})):
            tallies[space] = _native.Tally(VIEW_KEYS) if space.part == Part.BASIC else _native.Tally(0, True)
            if not space.view and space.part != Part.RARE:
                rare = self._tally(space._replace(part=Part.RARE))
                insort(self.types, (space.type.encode(), space.part == Part.SUMMED, tallies[space], rare))
        return tallies[space]

    def _each(self) -> list[tuple[Space, _native.Tally]]:
        return [(CAMPAIGNS, self.campaigns), *(item for each in self._others.values() for item in each.items())]

    def measure(self, columns: Columns, epoch: Epoch, kinds: Kinds, where: Mask) -> None:
        """Adds the selected records to every row but the campaigns' counts of impressions and clicks."""
        fields = NamedFields(columns, epoch)
        typed = _typed_rows(fields, epoch, kinds, where)
        advertiser, minute, added = columns.text("advertiser"), columns.minute, fields.types.is_added
        amounts = np.logical_not(added).astype(INT64)
        for view in "", *epoch.views:
            names = fields.keys(epoch.views[view]) if view else columns.text("campaign")
            if view or columns.types:
                self._tally(Space(view)).add(
                    advertiser, names, minute, kinds, where if view else where & added, amounts
                )
            for type, part, some, measures in typed:
                self._tally(Space(view, type, part)).add(advertiser, names, minute, None, some, measures)
        self._apply_overflow(*columns.span)

    def load(self, table: pa.Table) -> None:
        """Adds rows that `table` gave. They may come in any order, and in slices."""
        for batch in filter(len, table.to_batches()):
            spaces, advertiser = _split_spaces(batch.column("advertiser"))
            names, minute = Text.from_arrow(batch.column("campaign")), batch.column("minute").to_numpy().astype(INT64)
            measures = np.stack([batch.column(name).to_numpy() for name in COUNT_NAMES], axis=1, dtype=INT64)
            for space, some in spaces.items():
                self._tally(space).add(advertiser, names, minute, None, some, measures)
            if self._others:
                self._apply_overflow(int(minute.min()), int(minute.max()) + 1)

    def take(self, other: "Tallies", until: int) -> None:
        """Takes the other's minutes before `until`, where it must have none of its own. It copies no row."""
        for space, tally in other._each():
            self._tally(space).swap(tally, until)

    def _apply_overflow(self, start: int, end: int) -> None:
        for view, tallies in self._others.items():
            if basic := tallies.get(Space(view)):
                for tally in tallies.values():
                    tally.collapse(basic, start, end)

    def has_types(self) -> bool:
        """Whether any campaign may have more than its basic counts."""
        return "" in self._others

    def size(self, advertiser: str, start: int, end: int, view: str = "") -> int:
        """How many names the minutes have in all, without looking at any."""
        tally = self._others.get(view, {}).get(Space(view)) if view else self.campaigns
        return tally.size(utf8(advertiser), start, end) if tally else 0

    def rows(
        self, advertiser: str, start: int, end: int, name: str | None = None, view: str = "", named: bool = True
    ) -> dict[int, dict[Space, Cells]]:
        """Those of the campaigns or of a view, by minute. Minutes without events are left out."""
        tallies = ({} if view else {CAMPAIGNS: self.campaigns}) | self._others.get(view, {})
        asked = utf8(advertiser), start, end, None if name is None else utf8(name), named
        found: dict[int, dict[Space, Cells]] = {}
        for space, tally in tallies.items():
            for minute, names, counts in tally.cells(*asked):
                found.setdefault(minute, {})[space] = Cells(names, counts, space.code)
        return found

    def table(self, start: int = 0, end: int = END_OF_TIME, dictionaries: bool = False, views: bool = True) -> pa.Table:
        """`advertiser`, `campaign`, `minute` (int32) and `COUNT_NAMES` (int64), in order of minute.

        If there are rows of other spaces than `CAMPAIGNS`, `advertiser` is binary and begins with each row's prefix.
        """
        parts = [(space, _export(tally, start, end)) for space, tally in self._each() if views or not space.view]
        parts = [(space, columns) for space, columns in parts if len(columns[0]) or space == CAMPAIGNS]
        columns = parts[0][1] if len(parts) == 1 else _joined(parts)
        if not dictionaries and len(parts) == 1:
            columns[:2] = [Text.from_arrow(column).to_arrow() for column in columns[:2]]
        elif not dictionaries:
            columns[:2] = [column.dictionary_decode() for column in columns[:2]]
        return pa.table(columns, names=["advertiser", "campaign", "minute", *COUNT_NAMES])

    def digest(self, start: int, end: int) -> int:
        """A checksum of the range's rows, below 2**63, whatever order they arose in. 0 if there are none."""
        (_, basic), *others = ((space, tally.digest(start, end)) for space, tally in self._each())
        return (basic + sum(xxh3_64_intdigest(space.prefix, digest) for space, digest in others if digest)) % 2**63

    def forget(self, until: int) -> None:
        for _, tally in self._each():
            tally.forget(until)

    @property
    def memory_bytes(self) -> int:
        return sum(tally.memory_bytes() for _, tally in self._each())


def differing(old: pa.Table, new: pa.Table) -> tuple[str, ...]:
    """The advertisers that have a campaign's row in the old table, and another or none in the new."""
    old, new = (each.cast(each.schema.set(0, pa.field("advertiser", pa.binary()))) for each in (old, new))
    rows = old.join(new, old.column_names, join_type="left anti", use_threads=False)
    owners = map(split_space, rows["advertiser"].unique().to_pylist())
    return tuple(sorted({name.decode() for space, name in owners if not space.view}))


def _typed_rows(
    fields: NamedFields, epoch: Epoch, kinds: Kinds, where: Mask
) -> list[tuple[str, Part, Mask, NDArray[np.int64]]]:
    """Each type and part that gets rows, the records that add to it, and every record's four measures."""
    rows, types = [], fields.types
    for number, name in enumerate(types.names):
        field = epoch.sums.get(name)
        if (field is None and name in BUILT_IN_TYPES) or not (some := where & (types.numbers == number)).any():
            continue
        measures, valid = np.zeros((len(where), len(COUNT_NAMES)), INT64), kinds < _INVALID
        measures[:, 0], measures[:, 1] = valid, ~valid
        rows.append((name, Part.COUNTED if field is None else Part.SUMMED, some, measures))
        if field is None:
            continue
        records = (some & valid).nonzero()[0]
        amounts = fields.amounts(field, records)
        missing, amounts = amounts < 0, np.maximum(amounts, 0)
        measures[records, 2], measures[records, 3] = amounts & _LIMB, amounts >> LIMB_BITS & _LIMB
        if (high := amounts >> 2 * LIMB_BITS).any() or missing.any():
            rare = np.zeros_like(measures)
            rare[records, 0], rare[records, 1] = missing, high
            rows.append((name, Part.RARE, np.logical_or(rare[:, 0], rare[:, 1]), rare))
    return rows


def _export(tally: _native.Tally, start: int, end: int) -> list[Any]:
    advertisers, campaigns, minutes, counts = tally.export(start, end)
    names = [
        pa.DictionaryArray.from_arrays(
            np.frombuffer(codes, INT32),
            pa.Array.from_buffers(pa.string(), values, [None, pa.py_buffer(bounds), pa.py_buffer(data)]),
            safe=False,
        )
        for data, bounds, values, codes in (advertisers, campaigns)
    ]
    return [*names, np.frombuffer(minutes, INT32), *np.frombuffer(counts, INT64).reshape(len(COUNT_NAMES), -1)]


def _joined(parts: list[tuple[Space, list[Any]]]) -> list[Any]:
    """The columns of several spaces as one table's."""
    advertisers, campaigns, *numbers = zip(*(columns for _, columns in parts), strict=True)
    order = np.concatenate(numbers[0]).argsort(kind="stable")

    def coded(pieces: tuple[pa.DictionaryArray, ...], dictionary: pa.Array) -> pa.DictionaryArray:
        firsts = np.cumsum([0, *(len(each.dictionary) for each in pieces[:-1])], dtype=INT32)
        codes = np.concatenate([each.indices.to_numpy() + first for each, first in zip(pieces, firsts, strict=True)])
        return pa.DictionaryArray.from_arrays(codes.take(order), dictionary, safe=False)

    prefixed: list[bytes] = []
    for (space, _), each in zip(parts, advertisers, strict=True):
        prefixed += map(space.prefix.__add__, each.dictionary.view(pa.binary()).to_numpy(zero_copy_only=False))
    return [
        coded(advertisers, pa.array(prefixed, pa.binary())),
        coded(campaigns, pa.concat_arrays([each.dictionary for each in campaigns])),
        *(np.concatenate(column).take(order) for column in numbers),
    ]


def _split_spaces(column: pa.Array) -> tuple[dict[Space, Mask], Text]:
    """The rows of each space, and the advertisers without their prefixes."""
    if getattr(column.type, "value_type", column.type) != pa.binary():
        return {CAMPAIGNS: np.ones(len(column), BOOL)}, Text.from_arrow(column)
    coded = column if pa.types.is_dictionary(column.type) else column.dictionary_encode()
    used, codes = np.unique(coded.indices.to_numpy(), return_inverse=True)
    spaces, names = zip(*map(split_space, coded.dictionary.take(used).to_numpy(zero_copy_only=False)), strict=True)
    numbers = {space: number for number, space in enumerate(set(spaces))}
    space_of = np.array([*map(numbers.__getitem__, spaces)]).take(codes)
    advertiser = Text.from_arrow(pa.array(names, pa.binary())).take(codes.astype(INT32))
    return {space: space_of == number for space, number in numbers.items()}, advertiser
