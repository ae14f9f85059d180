"""Windows of counts as a table, for CSV answers and for every format of `kestrel export`. Pure."""

from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from decimal import Decimal
from itertools import chain, repeat
from operator import itemgetter
from typing import Any

from msgspec import Struct

from kestrel.counting.spaces import COUNT_NAMES

Json = Mapping[str, Any]
Row = tuple[Any, ...]
Column = list[Any]

_LABELS = {"start": datetime, "end": datetime, "kind": str, "closed": bool, "version": int, "epoch": int}
_FIGURES = {"count": int, "invalid": int, "sum": Decimal, "missing": int}
_VIEW_FLAGS = {"other": bool, "overflow": bool}
_ADDED_BY_WRITERS = ("as_of", "stale", "incomplete")
_NO_EVENTS = dict.fromkeys(COUNT_NAMES, 0)
_NO_TYPES: Json = {}
_BUILT_IN = {"impression": slice(0, 4, 2), "click": slice(1, 4, 2)}
_counts_of = itemgetter(*COUNT_NAMES)


class Table(Struct, frozen=True):
    """A choice of columns."""

    fields: tuple[str, ...] = ()
    """Those of a view. They take the place of `campaign`."""
    types: dict[str, bool] = {}
    """The types that have columns, in order, and whether each has those of a sum."""
    is_network: bool = False
    """Its rows are advertisers, and have no campaign."""

    @property
    def member(self) -> str:
        """The member of a window that holds its counts."""
        return "rows" if self.fields else "advertisers" if self.is_network else "campaigns"

    @property
    def columns(self) -> dict[str, type]:
        """Times and sums are text in a row. A field that is named like another column gets `key_` before its name.

        SQL reads names in any case, so `Version` is named like `version`.
        """
        rest = _LABELS | self.count_columns | (_VIEW_FLAGS if self.fields else {})
        columns: dict[str, type] = {"advertiser": str}
        taken = {*columns, *rest, *_ADDED_BY_WRITERS}
        for name in () if self.is_network else self.fields or ("campaign",):
            while name.lower() in taken:
                name = f"key_{name}"
            taken.add(name.lower())
            columns[name] = str
        return columns | rest

    @property
    def count_columns(self) -> dict[str, type]:
        return dict.fromkeys(COUNT_NAMES, int) | {f"{name}_{each}": _FIGURES[each] for name, each in self._figures()}

    def counts(self, tally: Json) -> Row:
        """Its cells for `count_columns`."""
        cells: Row = _counts_of(tally)
        for name, is_summed in self.types.items():
            if own := tally.get("types", _NO_TYPES).get(name):
                cells += own["count"], own["invalid"]
            else:
                cells += cells[_BUILT_IN[name]] if name in _BUILT_IN else (0, 0)
            if is_summed:  # These are null where the row has no events of the type, or its minutes have no sum.
                cells += (own.get("sum"), own.get("missing")) if own else (None, None)
        return cells

    def _figures(self) -> list[tuple[str, str]]:
        return [(name, figure) for name, summed in self.types.items() for figure in [*_FIGURES][: 4 if summed else 2]]

    def with_types(self, found: Iterable[tuple[str, bool]]) -> "Table":
        """Each type comes with whether it has a sum."""
        return Table(self.fields, dict(sorted({*self.types.items(), *found})), self.is_network)

    def cells(self, advertisers: Sequence[str], windows: Sequence[Json]) -> list[Column]:
        """The windows' rows, as one list for each of `columns`. Each window has its advertiser.

        A row without names holds `other`, or stands for an empty window, which might otherwise seem missing.
        """
        named = self._named(windows)
        owner = [*chain.from_iterable(map(repeat, range(len(windows)), map(len, named)))]
        names, tallies = [*chain.from_iterable(named)], [*chain.from_iterable(map(dict.values, named))]
        windows = [*map(windows.__getitem__, owner)]
        cells: list[Column] = [] if self.is_network else [[*map(advertisers.__getitem__, owner)]]
        cells += [[name and name[at] for name in names] for at in range(len(self.fields))] or [names]
        cells += ([*map(itemgetter(name), windows)] for name in _LABELS)
        if self.types:
            cells += map(list, zip(*map(self.counts, tallies), strict=True))
        else:
            cells += ([*map(itemgetter(name), tallies)] for name in COUNT_NAMES)
        if self.fields:
            cells += [name is None for name in names], [window.get("overflow", False) for window in windows]
        return cells

    def _named(self, windows: Sequence[Json]) -> list[dict[Any, Json]]:
        """Each window's tallies in the order of their rows, by name or key."""
        if self.fields:
            named = [{tuple(row["key"]): row for row in window["rows"]} for window in windows]
            others = [None if window["other"] == _NO_EVENTS else window["other"] for window in windows]
        else:
            named = [
                own if len(own) < 2 else dict(sorted(own.items())) for own in map(itemgetter(self.member), windows)
            ]
            others = [window.get("other") for window in windows]
        pairs = zip(named, others, strict=True)
        return [own | {None: other or _NO_EVENTS} if other or not own else own for own, other in pairs]


def types_in(*windows: Json) -> set[tuple[str, bool]]:
    """For `Table.with_types`."""
    named = (window.get("campaigns") or window.get("advertisers", _NO_TYPES) for window in windows)
    tallies = chain(
        chain.from_iterable(map(dict.values, named)),
        (row for window in windows if "rows" in window for row in window["rows"]),
        (window["other"] for window in windows if "other" in window),
    )
    return {(name, "sum" in each) for tally in tallies if "types" in tally for name, each in tally["types"].items()}


def has_events(window: Json) -> bool:
    return any(map(window.get, ("campaigns", "advertisers", "rows"))) or window.get("other", _NO_EVENTS) != _NO_EVENTS
