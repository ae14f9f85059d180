"""Windows of counts as a table, for CSV answers and for every format of `kestrel export`. Pure."""

from collections.abc import Iterable, Mapping
from datetime import datetime
from decimal import Decimal
from operator import itemgetter
from typing import Any

from msgspec import Struct

from kestrel.counting.spaces import COUNT_NAMES

Json = Mapping[str, Any]
Row = tuple[Any, ...]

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

    def rows(self, advertiser: str, window: Json, *more: object) -> list[Row]:
        """A row without names holds `other`, or stands for an empty window, which might otherwise seem missing."""
        about, other = itemgetter(*_LABELS)(window), window.get("other")
        if self.fields:
            flags = [(is_other, window.get("overflow", False), *more) for is_other in (False, True)]
            named = [(row["key"], row, flags[0]) for row in window["rows"]]
            if other != _NO_EVENTS or not named:
                named.append(([None] * len(self.fields), other, flags[1]))
        else:
            named = [((name,), tally, more) for name, tally in sorted(window[self.member].items())]
            if other or not named:
                named.append(((None,), other or _NO_EVENTS, more))
        owner = () if self.is_network else (advertiser,)
        return [(*owner, *names, *about, *self.counts(tally), *last) for names, tally, last in named]


def types_in(window: Json) -> set[tuple[str, bool]]:
    """For `Table.with_types`."""
    named = window.get("campaigns") or window.get("advertisers", {})
    tallies = *named.values(), *window.get("rows", ()), window.get("other", {})
    return {(name, "sum" in each) for tally in tallies if "types" in tally for name, each in tally["types"].items()}


def has_events(window: Json) -> bool:
    return any(map(window.get, ("campaigns", "advertisers", "rows"))) or window.get("other", _NO_EVENTS) != _NO_EVENTS
