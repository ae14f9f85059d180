"""When each price and each budget held within an invoiced period. Pure."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from decimal import Decimal
from itertools import pairwise

from kestrel.billing.books import Line, Period
from kestrel.billing.budgets import Plan
from kestrel.billing.caps import NO_LIMITS
from kestrel.billing.money import Price
from kestrel.billing.tariff import Tariff
from kestrel.timeline.absences import joined


def of_lines(tariff: Tariff, period: Period, lines: Sequence[Line]) -> Iterator[list[Period]]:
    """A campaign's only line gets the whole period."""
    parts, lines_of = [*pairwise([*tariff.starts(*period), period[1]])], Counter(line.campaign for line in lines)
    for line in lines:
        if lines_of[line.campaign] == 1:
            yield [period]
        else:
            price = _price_of(line)
            yield joined(part for part in parts if tariff.price(part[0], line.campaign) == price)


def _price_of(line: Line) -> Price | None:
    if line.cpm is None or line.cpc is None:
        return None
    types = ((name, Decimal(own.each or 0), Decimal(own.of_sum or 0)) for name, own in (line.prices or {}).items())
    return Price(Decimal(line.cpm), Decimal(line.cpc), tuple(types))


def of_budgets(plan: Plan, period: Period, owners: Sequence[str]) -> dict[str, dict[tuple[str, Decimal], list[Period]]]:
    """By owner, and then by kind and limit."""
    found = {owner: defaultdict[tuple[str, Decimal], list[Period]](list) for owner in owners}
    for part in pairwise([*plan.starts(*period), period[1]]):
        for owner, own in found.items():
            limits = plan.at(part[0]).limits.get(owner, NO_LIMITS)
            for kind, limit in ("day", limits.day), ("total", limits.total):
                if limit is not None:
                    own[kind, limit].append(part)
    return {owner: {key: joined(parts) for key, parts in own.items()} for owner, own in found.items()}
