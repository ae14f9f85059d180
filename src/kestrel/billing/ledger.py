"""Drafts and checks invoices. Pure: the counts come from the caller."""

from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal

from msgspec import Struct

from kestrel.billing.books import Charge, Heading, Invoice, Line
from kestrel.billing.money import Rates, add_up
from kestrel.errors import Conflict
from kestrel.history.epochs import reigns
from kestrel.serving.calendar import month_range, zone_named
from kestrel.serving.windows import check_kept
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute

Period = tuple[int, int]
Billable = Mapping[str, tuple[int, int]]
"""Valid impressions and clicks, by campaign."""


class Difference(Struct, frozen=True):
    period: Period
    billed: Line
    recounted: Line


def period_of_month(month: str, rates: Rates, issued: Iterable[Heading]) -> Period:
    """A month meets the invoices of the months beside it, so that a change of zone leaves no gap and no overlap."""
    start, end = month_range(month, zone_named(rates.tz))
    index = _month_index(month)
    for other in issued:
        distance = _month_index(other.month) - index if other.month else None
        if distance == 0:
            return other.start, other.end
        start, end = other.end if distance == -1 else start, other.start if distance == 1 else end
    return start, end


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


def adjustable(timeline: Timeline, issued: Iterable[Heading]) -> list[Period]:
    """Once its first minute has expired, a period's count is unknown, so what was billed for it stands."""
    return sorted((other.start, other.end) for other in issued if other.start >= timeline.floor)


def draft(
    timeline: Timeline,
    period: Period,
    month: str | None,
    rates: Rates,
    issued: Sequence[Invoice],
    counts: Mapping[Period, Billable],
) -> Invoice:
    """`counts` holds the exact counts at `timeline` of `period` and of every `adjustable` one."""
    adjustments = []
    for earlier in adjustable(timeline, issued):
        pinned = rates_for(earlier, issued)
        if lines := lines_due(pinned, counts[earlier], _billed(earlier, issued)):
            if pinned.currency != rates.currency:
                raise Conflict(
                    f"the period from {format_minute(earlier[0])} needs an adjustment in {pinned.currency}, which "
                    f"an invoice in {rates.currency} can't carry; set rates in {pinned.currency}, settle it with an "
                    "invoice for a short period, then change the currency"
                )
            adjustments.append(_charge(timeline, earlier, lines))
    charge = _charge(timeline, period, lines_due(rates, counts[period], {}))
    total = total_of([charge, *adjustments], rates.currency)
    heading = (len(issued) + 1, *period, month, timeline.time, rates.currency, total)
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
    before = _billed(period, (other for other in issued if other.number < invoice.number))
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


def _billed(period: Period, issued: Iterable[Invoice]) -> Billable:
    billed: dict[str, tuple[int, int]] = {}
    for invoice in issued:
        for charge in (invoice.charge, *invoice.adjustments):
            if (charge.start, charge.end) == period:
                add_to(billed, ((line.campaign, (line.impressions, line.clicks)) for line in charge.lines))
    return billed


def _charge(timeline: Timeline, period: Period, lines: tuple[Line, ...]) -> Charge:
    epochs = tuple((start, end, epoch.number) for start, end, epoch in reigns(timeline.schedule, *period))
    return Charge(*period, epochs, lines)


def _month_index(month: str) -> int:
    year, number = month.split("-")
    return int(year) * 12 + int(number)
