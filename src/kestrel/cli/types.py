"""Added and summed types, and their prices, in words."""

from collections.abc import Iterable, Iterator, Mapping
from decimal import Decimal
from typing import Any


def describe_types(counts: Mapping[str, Any], sign: str = "") -> Iterator[str]:
    """Such as `3 conversion (sum 12.500000, 1 missing)`. With the sign `+`, the counts read as differences."""
    for name, each in counts.get("types", {}).items():
        missing = f", {each['missing']:{sign},} missing" if each.get("missing") else ""
        total = f" (sum {Decimal(each['sum']):{sign}f}{missing})" if "sum" in each else ""
        yield f"{each['count']:{sign},} {name}{total}"


def added_types(rows: Iterable[Mapping[str, Any]]) -> list[str]:
    return sorted({name for counts in rows for name in counts.get("types", ())} - {"impression", "click"})


def events_of(counts: Mapping[str, Any], added: list[str]) -> list[int]:
    """The impressions, the clicks, and the events of each of those types."""
    types = counts.get("types", {})
    return [counts["impressions"], counts["clicks"], *(types.get(name, {}).get("count", 0) for name in added)]


def describe_prices(rates: Mapping[str, Any]) -> Iterator[str]:
    """Such as `conversion at 5 each + 0.1 of the sum`."""
    for name, price in rates.get("prices", {}).items():
        parts = [f"{price[key]} {words}" for key, words in (("each", "each"), ("of_sum", "of the sum")) if key in price]
        yield f"{name} at {' + '.join(parts) or 0}"
