"""What readers are shown of a campaign or of a view's key, and how that is put together from its rows."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import starmap
from typing import TypeVar

from msgspec import UNSET, Struct, UnsetType

from kestrel.counting.spaces import FINE_UNITS, LIMB_BITS, Counts, Space, SpacePart

Name = TypeVar("Name")

_BILLION = 1_000_000_000
_PLACES = {"impression": 0, "click": 1}


def sum_text(billionths: int) -> str:
    """With six places, or up to nine if it needs them."""
    if billionths < 0:
        return "-" + sum_text(-billionths)
    text = f"{billionths // _BILLION}.{billionths % _BILLION:09}"
    return text[:-3] + text[-3:].rstrip("0")


def billionths_of(text: str) -> int:
    whole, _, fraction = text.partition(".")
    return int(whole + fraction.ljust(9, "0"))


class TypeTally(Struct, frozen=True, omit_defaults=True, gc=False):
    """One type's events. It has `sum` and `missing` if any of its minutes sums the type."""

    count: int
    invalid: int
    sum: str | None = None
    missing: int | None = None

    @property
    def billionths(self) -> int:
        return billionths_of(self.sum) if self.sum else 0

    @property
    def unsummed(self) -> int:
        """The valid events that add nothing to the sum, for lack of a value or because their minutes have no sum."""
        return self.count if self.missing is None else self.missing

    def plus(self, other: "TypeTally", sign: int = 1) -> "TypeTally":
        count, invalid = self.count + sign * other.count, self.invalid + sign * other.invalid
        if self.sum is None and other.sum is None:
            return TypeTally(count, invalid)
        total = sum_text(self.billionths + sign * other.billionths)
        return TypeTally(count, invalid, total, self.unsummed + sign * other.unsummed)

    def __bool__(self) -> bool:
        return bool(self.count or self.invalid or self.missing or self.billionths)


NO_EVENTS, _EMPTY_SUM = TypeTally(0, 0), TypeTally(0, 0, sum_text(0), 0)


class Tally(Struct, frozen=True, gc=False):
    impressions: int = 0
    clicks: int = 0
    invalid_impressions: int = 0
    invalid_clicks: int = 0
    types: dict[str, TypeTally] | UnsetType = UNSET
    """Each added or summed type that has events."""

    @property
    def counts(self) -> Counts:
        return self.impressions, self.clicks, self.invalid_impressions, self.invalid_clicks

    @property
    def events(self) -> int:
        """Of all types, valid or not."""
        if not self.types:
            return sum(self.counts)
        return sum(each.count + each.invalid for each in self.by_type().values())

    @property
    def invalid(self) -> int:
        """The invalid events of all types."""
        if not self.types:
            return self.invalid_impressions + self.invalid_clicks
        return sum(each.invalid for each in self.by_type().values())

    def by_type(self) -> dict[str, TypeTally]:
        """With impressions and clicks, whether they are summed or not."""
        return {
            "impression": TypeTally(self.impressions, self.invalid_impressions),
            "click": TypeTally(self.clicks, self.invalid_clicks),
            **(self.types or {}),
        }

    def plus(self, other: "Tally", sign: int = 1) -> "Tally":
        types = None
        if self.types or other.types:
            own, others = self.by_type(), other.by_type()
            names = sorted({*(self.types or ()), *(other.types or ())})
            totals = ((name, own.get(name, NO_EVENTS).plus(others.get(name, NO_EVENTS), sign)) for name in names)
            types = {name: total for name, total in totals if total}
        return Tally(
            self.impressions + sign * other.impressions,
            self.clicks + sign * other.clicks,
            self.invalid_impressions + sign * other.invalid_impressions,
            self.invalid_clicks + sign * other.invalid_clicks,
            types or UNSET,
        )

    __add__ = plus

    def __sub__(self, other: "Tally") -> "Tally":
        return self.plus(other, -1)

    def summing(self, summed: Iterable[str]) -> "Tally":
        """For a roll-up in which some minute sums these types, though perhaps none that has events of this tally."""
        own = self.by_type()
        types = (self.types or {}) | {name: own[name].plus(_EMPTY_SUM) for name in summed if own.get(name)}
        return Tally(*self.counts, dict(sorted(types.items())) or UNSET)


def tallies_of(rows: Mapping[Space, Mapping[Name, Sequence[int]]]) -> dict[Name, Tally]:
    """Joins the rows that have the same name. The spaces are all of one view."""
    basic: Mapping[Name, Sequence[int]] = {}
    types: dict[Name, dict[str, TypeTally]] = {}
    for space in sorted(rows):
        if space.part == SpacePart.BASIC:
            basic = rows[space]
        elif space.part != SpacePart.RARE:
            _add_type(types, space, rows, basic)
    if not types:
        return dict(zip(basic, starmap(Tally, basic.values()), strict=True))
    return {name: Tally(a, b, c, d, types.get(name, UNSET)) for name, (a, b, c, d) in basic.items()}


def _add_type(
    types: dict[Name, dict[str, TypeTally]],
    space: Space,
    rows: Mapping[Space, Mapping[Name, Sequence[int]]],
    basic: Mapping[Name, Sequence[int]],
) -> None:
    view, kind, part = space
    is_summed, rare, place = (
        part == SpacePart.SUMMED,
        rows.get(Space(view, kind, SpacePart.RARE), {}),
        _PLACES.get(kind),
    )
    for name, (count, invalid, low, middle) in rows[space].items():
        if not (count or invalid):
            continue
        if is_summed:
            missing, high, fine, _ = rare.get(name, (0, 0, 0, 0))
            with_value = count - missing
            if place is not None:  # Only the basic counts have the events of the minutes that don't sum them.
                count, invalid = basic[name][place::2]
            total = sum_text((low + (middle << LIMB_BITS) + (high << 2 * LIMB_BITS)) * FINE_UNITS + fine)
            tally = TypeTally(count, invalid, total, count - with_value)
        else:
            tally = TypeTally(count, invalid)
        own = types.setdefault(name, {})
        own[kind] = own[kind].plus(tally) if kind in own else tally


def rows_of(tally: Tally, view: str) -> Iterator[tuple[Space, Counts]]:
    """Rows from which `tallies_of` gives this tally."""
    yield Space(view), tally.counts
    for name, each in (tally.types or {}).items():
        if each.sum is None:
            yield Space(view, name, SpacePart.COUNTED), (each.count, each.invalid, 0, 0)
        else:
            millionths, fine = divmod(each.billionths, FINE_UNITS)
            high, low = divmod(millionths, 1 << 2 * LIMB_BITS)
            yield Space(view, name, SpacePart.SUMMED), (each.count, each.invalid, low, 0)
            yield Space(view, name, SpacePart.RARE), (each.unsummed, high, fine, 0)
