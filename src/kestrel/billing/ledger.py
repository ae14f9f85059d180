"""Drafts and checks invoices. Pure: the counts come from the caller."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from datetime import datetime
from decimal import Decimal

from msgspec import Struct

from kestrel.billing.books import Billable, Charge, Count, Heading, Invoice, Line, Period
from kestrel.billing.money import Rates, add_up
from kestrel.errors import Conflict
from kestrel.serving.calendar import edges, month_range, zone_named
from kestrel.serving.windows import check_kept
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute


class Difference(Struct, frozen=True):
    period: Period
    billed: Line
    recounted: Line


def period_of_month(month: str, rates: Rates, issued: Collection[Heading]) -> Period:
    """A month meets the invoices beside it, so that a change of zone or currency leaves no gap and no overlap."""
    start, end = month_range(month, zone_named(rates.tz))
    index = _month_index(month)
    for other in issued:
        distance = _month_index(other.month) - index if other.month else None
        if distance == 0:
            return other.start, other.end
        start, end = other.end if distance == -1 else start, other.start if distance == 1 else end
    for other in sorted(issued, key=lambda other: other.start):
        if other.start <= start < other.end < end:
            start = other.end
    return start, end


def month_of(period: Period, rates: Rates) -> str | None:
    """The month that a period is, if it is exactly one."""
    zone = zone_named(rates.tz)
    if edges(period[0] - 1, period[1] + 1, "month", zone)[1:-1] != list(period):
        return None
    return datetime.fromtimestamp(period[0] * 60, zone).strftime("%Y-%m")


def check_billable(timeline: Timeline, period: Period, issued: Mapping[str, Heading]) -> None:
    start, end = period
    for name, other in issued.items():
        if other.start < end and start < other.end:
            raise Conflict(
                f"the period overlaps invoice {name}, which covers {format_minute(other.start)} to "
                f"{format_minute(other.end)}; changes to that period appear as adjustments on the next invoice"
            )
    if end > timeline.exact_until:
        raise Conflict(
            f"the period is not wholly exact: counts are exact until {format_minute(timeline.exact_until)}; "
            "wait, or end the period there"
        )
    check_kept(timeline.floor, start)


def draft(
    timeline: Timeline,
    period: Period,
    month: str | None,
    rates: Rates,
    issued: Sequence[Invoice],
    counts: Mapping[Period, Count],
) -> Invoice:
    """`counts` holds the exact counts at `timeline` of `period` and of every issued one."""
    billed = _billed(issued)
    due: dict[str, list[Charge]] = defaultdict(list)
    for earlier in sorted(issued, key=lambda earlier: earlier.start):
        part = earlier.start, earlier.end
        if lines := lines_due(earlier.rates, counts[part].campaigns, billed[part]):
            due[earlier.currency].append(Charge(*part, counts[part].epochs, lines))
    adjustments = due.pop(rates.currency, [])
    # With adjustments due in two currencies, one must go first: that of an invoice which returns to a currency.
    if due and not (adjustments and max(issued, key=lambda earlier: earlier.number).currency != rates.currency):
        currency, (first, *_) = next(iter(due.items()))
        raise Conflict(
            f"the period from {format_minute(first.start)} needs an adjustment in {currency}, which "
            f"an invoice in {rates.currency} can't carry; set rates in {currency}, settle it with an "
            "invoice for a short period, then change the currency"
        )
    charge = Charge(*period, counts[period].epochs, lines_due(rates, counts[period].campaigns, {}))
    total = total_of([charge, *adjustments], rates.currency)
    heading = (len(issued) + 1, *period, month or month_of(period, rates), timeline.time, rates.currency, total)
    return Invoice(*heading, timeline.archived, rates, charge, tuple(adjustments))


def lines_due(rates: Rates, counts: Billable, billed: Billable) -> tuple[Line, ...]:
    lines = []
    for campaign in sorted(counts.keys() | billed.keys()):
        now, before = counts.get(campaign, (0, 0)), billed.get(campaign, (0, 0))
        if now != before:
            due = now[0] - before[0], now[1] - before[1]
            lines.append(Line(campaign, *due, format(rates.price(campaign, *due), "f")))
    return tuple(lines)


def total_of(charges: Iterable[Charge], currency: str) -> str:
    return format(add_up((Decimal(line.amount) for charge in charges for line in charge.lines), currency), "f")


def rates_for(period: Period, issued: Iterable[Invoice]) -> Rates:
    return next(invoice.rates for invoice in issued if (invoice.start, invoice.end) == period)


def differences(invoice: Invoice, charge: Charge, issued: Sequence[Invoice], recount: Billable) -> list[Difference]:
    """Compares one of the invoice's charges with what a recount at its pinned epochs and position makes due."""
    period = charge.start, charge.end
    before = _billed(other for other in issued if other.number < invoice.number)[period]
    due = {line.campaign: line for line in lines_due(rates_for(period, issued), recount, before)}
    billed = {line.campaign: line for line in charge.lines}
    return [
        Difference(period, billed.get(name, Line(name, 0, 0, "0")), due.get(name, Line(name, 0, 0, "0")))
        for name in sorted(due.keys() | billed.keys())
        if due.get(name) != billed.get(name)
    ]


def add_to(total: dict[str, tuple[int, int]], counts: Iterable[tuple[str, tuple[int, int]]]) -> None:
    for campaign, (impressions, clicks) in counts:
        before = total.get(campaign, (0, 0))
        total[campaign] = before[0] + impressions, before[1] + clicks


def _billed(issued: Iterable[Invoice]) -> Mapping[Period, Billable]:
    billed: dict[Period, dict[str, tuple[int, int]]] = defaultdict(dict)
    for invoice in issued:
        for charge in (invoice.charge, *invoice.adjustments):
            lines = ((line.campaign, (line.impressions, line.clicks)) for line in charge.lines)
            add_to(billed[charge.start, charge.end], lines)
    return billed


def _month_index(month: str) -> int:
    year, number = month.split("-")
    return int(year) * 12 + int(number)
