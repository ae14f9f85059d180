"""What can be billed of a campaign's traffic: its valid events, and their sums."""

from collections.abc import Iterable
from typing import Annotated

from msgspec import Struct

from kestrel import levels
from kestrel.counting.figures import NO_EVENTS, Tally, TypeTally


class TypeUsage(Struct, frozen=True, omit_defaults=True, gc=False):
    """As `TypeTally`."""

    count: int
    sum: str | None = None
    missing: int | None = None


class Usage(Struct, frozen=True, array_like=True, gc=False):
    impressions: int = 0
    clicks: int = 0
    types: Annotated[dict[str, TypeUsage] | None, levels.Since(5)] = None

    @classmethod
    def of(cls, tally: Tally) -> "Usage":
        types = {
            name: TypeUsage(each.count, each.sum, each.missing)
            for name, each in (tally.types or {}).items()
            if each.count or each.missing or each.billionths
        }
        return cls(tally.impressions, tally.clicks, types or None)

    def _tally(self) -> Tally:
        types = {name: TypeTally(each.count, 0, each.sum, each.missing) for name, each in (self.types or {}).items()}
        return Tally(self.impressions, self.clicks, types=types)

    def of_type(self, name: str) -> TypeTally:
        return self._tally().by_type().get(name, NO_EVENTS)

    def summing(self, types: Iterable[str]) -> "Usage":
        """Those types get a sum, and the events of minutes that have none are `missing`."""
        return Usage.of(self._tally().summing(types))

    @property
    def events(self) -> int:
        return self._tally().events

    def __bool__(self) -> bool:
        return bool(self.impressions or self.clicks or self.types)

    def plus(self, other: "Usage", sign: int = 1) -> "Usage":
        if self.types or other.types:
            return Usage.of(self._tally().plus(other._tally(), sign))
        return Usage(self.impressions + sign * other.impressions, self.clicks + sign * other.clicks)

    __add__ = plus

    def __sub__(self, other: "Usage") -> "Usage":
        return self.plus(other, -1)


NOTHING = Usage()
Parts = dict[int, dict[str, Usage]]
"""By first minute, and then by campaign."""
