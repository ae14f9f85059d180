"""Drafts and checks invoices. Pure: the counts come from the caller."""

from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from datetime import datetime
from decimal import Decimal
from itertools import takewhile
from typing import Protocol

from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.billing import charges
from kestrel.billing.books import (
    Billable,
    Charge,
    Count,
    Credit,
    Heading,
    Invoice,
    Line,
    Period,
    ids_by_period,
    invoice_id,
)
from kestrel.billing.stored import encode
from kestrel.billing.tariff import Revision, Tariff, next_minute
from kestrel.billing.usage import NOTHING, Parts
from kestrel.errors import Conflict, Invalid
from kestrel.http.tokens import Author
from kestrel.serving.calendar import edges, month_range, zone_named
from kestrel.settings import END_OF_TIME
from kestrel.timeline.absences import joined
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute

INVOICE_BYTES = 32 * limits.MIB
"""Of an invoice's own lines, about 800,000. Its adjustments may take as much again."""
_ZONES_APART = 26 * 60
"""From UTC-12 to UTC+14."""


class Subject(Struct, frozen=True):
    partition: int
    advertiser: str
    period: Period
    month: str | None
    by: Author | None = None
    carried_until: int = 0
    last_restated: int = 0


class Caps(Protocol):
    changes: int

    def add_to(self, charge: Charge, account: charges.Account = ()) -> Charge: ...


class Difference(Struct, frozen=True):
    period: Period
    billed: Line
    recounted: Line


def period_of_month(month: str, tz: str, issued: Collection[Heading], earlier_zones: Collection[str] = ()) -> Period:
    """A month meets the invoices beside it, so that a change of zone or currency leaves no gap and no overlap.

    An invoice is beside it if they would meet in any zone that the advertiser has had, or in one between those.
    A month that begins with invoices is the rest after them or, if there is none, the last of them.
    """
    start, end = month_range(month, zone_named(tz))
    starts, ends = map(list, zip(*(month_range(month, zone_named(each)) for each in {tz, *earlier_zones}), strict=True))
    by_month = {_month_index(each.month) - _month_index(month): each for each in issued if each.month}
    if 0 in by_month:
        return by_month[0].period
    # Undated books don't say which zones they have had, but their months do.
    if 1 in by_month and abs(by_month[1].start - end) <= _ZONES_APART:
        ends.append(by_month[1].start)
    periods = sorted(each.period for each in issued if not each.only_adjusts)
    if -1 in by_month:
        start = by_month[-1].end
    elif not any(first <= start <= last for first, last in periods):
        before = [last for _, last in periods if min(starts) <= last < start]
        start = max(before) if before else next((first for first, _ in periods if start < first <= max(starts)), start)

    rest, closing, opened = start, None, min(start, *starts)
    for first, last in periods:
        if first <= rest < min(last, end):
            if last > max(ends) or (first < opened and last >= min(ends)):
                return closing or (rest, end)  # Without `closing`, it overlaps an invoice for more than this month.
            rest, closing = last, (first, last) if last >= min(ends) else None
    following = next((first for first, _ in periods if first >= rest), END_OF_TIME)
    if rest < following and min(ends) <= following <= max(ends):
        return rest, following
    return closing or (rest, end)


def month_of(period: Period, tz: str) -> str | None:
    """The month that a period is, if it is exactly one."""
    zone = zone_named(tz)
    if edges(period[0] - 1, period[1] + 1, "month", zone)[1:-1] != list(period):
        return None
    return datetime.fromtimestamp(period[0] * 60, zone).strftime("%Y-%m")


def check_billable(timeline: Timeline, period: Period, tariff: Tariff, issued: Mapping[str, Heading]) -> None:
    start, end = period
    for name, other in issued.items():
        if not other.only_adjusts and other.start < end and start < other.end:
            raise Conflict(
                f"the period overlaps invoice {name}, which covers {format_minute(other.start)} to "
                f"{format_minute(other.end)}; changes to that period appear as adjustments on the next invoice"
            )
    if end > timeline.exact_until:
        raise Conflict(
            f"the period is not wholly exact: counts are exact until {format_minute(timeline.exact_until)}; "
            "wait, or end the period there"
        )
    if (last := max((other.end for other in issued.values()), default=0)) > timeline.exact_until:
        raise Conflict(f"a restored invoice ends at {format_minute(last)}; wait until the counts are exact until then")
    currency = tariff.at(start).rates.currency
    if (change := tariff.other_currency(start, end, currency)) is not None:
        raise Conflict(
            f"the currency changes from {currency} to {tariff.at(change).rates.currency} at {format_minute(change)}; "
            "issue one invoice up to then and another from then on, or date the change from the period's start"
        )


def draft(
    timeline: Timeline,
    subject: Subject,
    tariff: Tariff,
    issued: Mapping[str, Invoice],
    counts: Mapping[Period, Count],
    since: charges.Since | None = None,
    caps: Caps | None = None,
    credits: Sequence[Credit] = (),
    unknown: Container[Period] = (),
) -> dict[str, Invoice]:
    """The invoices to issue together, in order. The period's own is last, and the others only adjust: in other
    currencies, or because the adjustments are too many for one invoice.

    `counts` holds the exact counts at `timeline` of the order's period and of every issued one. `credits` are those
    that no invoice lists yet. A period whose counts are `unknown` stays as it was billed.
    """
    start, end = subject.period
    currency, due = tariff.at(start).rates.currency, defaultdict(list)
    ids = ids_by_period(issued)
    for period, account in sorted(charges.accounts(issued.values()).items()):
        if period in unknown:
            continue
        name = ids[period]
        adjustment = charges.adjust(counts[period], tariff, account, name, since)
        if (adjustment := caps.add_to(adjustment, account) if caps else adjustment).lines or adjustment.overdelivery:
            due[issued[name].currency].append(adjustment)
    *batches, own = _batches(due.pop(currency, []))
    batches += [batch for _, adjustments in sorted(due.items()) for batch in _batches(adjustments)]
    unlisted = defaultdict[str, tuple[Credit, ...]](tuple)
    for code in {credit.currency for credit in credits}:
        unlisted[code] = tuple(credit for credit in credits if credit.currency == code)
    drafts: dict[str, Invoice] = {}

    def compose(
        charge: Charge,
        adjustments: tuple[Charge, ...],
        month: str | None,
        last: Revision,
        *others: tuple[str, str, str],
    ) -> Invoice:
        rates, digits = replace(last.rates, tz=tariff.tz), last.digits
        credited = unlisted.pop(rates.currency, ())
        total = charges.total_of((charge, *adjustments), credited, digits)
        heading = len(issued) + len(drafts) + 1, *charge.period, month, timeline.time, rates.currency, f"{total:f}"
        charged = timeline.archived, rates, charge, adjustments, tariff.latest.number, digits, others
        periods = [each.period for each in (charge, *adjustments)]
        incomplete = tuple(joined(part for period in periods for part in timeline.marked_in(*period)))
        invoice = Invoice(*heading, *charged, last.table, subject.by, incomplete=incomplete)
        changes = caps.changes if caps else 0
        return replace(invoice, credits=credited, budget_changes=changes, last_restated=subject.last_restated)

    def add(adjustments: tuple[Charge, ...], last: Revision) -> None:
        invoice = compose(Charge(start, start, (), ()), adjustments, None, last)
        drafts[invoice_id(subject.partition, subject.advertiser, invoice)] = invoice

    for batch in batches:
        newest = batch[-1]
        if not (last := tariff.at(newest.end - 1)).has_prices:  # Earlier rates since then may have another currency.
            last = tariff.as_of(issued[newest.corrects].revision).at(newest.end - 1)
        add(batch, last)
    for old in sorted(unlisted.keys() - {currency, tariff.at(next_minute(tariff, timeline.time)).rates.currency}):
        add((), next(each for each in reversed(tariff.revisions) if each.rates.currency == old))
    others = [(name, each.currency, each.total) for name, each in (_awaiting_a_period(issued) | drafts).items()]
    count = counts[subject.period]
    charge = Charge(
        start, end, count.epochs, charges.price(count.parts, tariff, tariff.at(end - 1).digits), count.invalid
    )
    charge = caps.add_to(charge) if caps else charge
    if len(encode(replace(charge, opening=None))) > INVOICE_BYTES:
        raise Invalid(f"the invoice's lines would take over {INVOICE_BYTES // limits.MIB} MiB; bill shorter periods")
    invoice = compose(charge, own, subject.month or month_of(subject.period, tariff.tz), tariff.at(end - 1), *others)
    invoice = replace(invoice, carried_until=subject.carried_until, recountable=start >= timeline.floor)
    return drafts | {invoice_id(subject.partition, subject.advertiser, invoice): invoice}


def _batches(adjustments: Iterable[Charge]) -> list[tuple[Charge, ...]]:
    """At least one. A period's adjustment is checked as a whole, so it is never cut."""
    batches: list[list[Charge]] = [[]]
    room = INVOICE_BYTES
    for adjustment in adjustments:
        if (size := len(encode(adjustment))) > room and batches[-1]:
            batches.append([])
            room = INVOICE_BYTES
        batches[-1].append(adjustment)
        room -= size
    return [*map(tuple, batches)]


def _awaiting_a_period(issued: Mapping[str, Invoice]) -> dict[str, Invoice]:
    """The invoices that only adjust, and came after the last one for a period. Releases up to 0.7.0 left some."""
    newest_first = sorted(issued.items(), key=lambda item: -item[1].number)
    return dict(reversed(list(takewhile(lambda item: item[1].only_adjusts, newest_first))))


def check_nothing_missing(drafts: Iterable[Invoice], issued: Iterable[Invoice], sums: charges.SumChanges) -> None:
    """An event without a value costs nothing under `of_sum`, which is more often a mistake than meant."""
    accounts = charges.accounts(issued)
    for invoice, charge in ((each, charge) for each in drafts for charge in charges.charges_of(each)):
        account = accounts.get(charge.period, ())
        is_incomplete = any(start < charge.end and charge.start < end for start, end in invoice.incomplete)
        doubtful = charges.perhaps_newly_missing(charge, account, sums, is_incomplete)
        if missing := (new := charges.newly_missing(charge, account)) | doubtful:
            ((campaign, name, _), events), *_ = missing.most_common(1)
            doubt = "" if missing == new else "They may not be the ones that an earlier invoice accepted. "
            raise Conflict(
                f"of_sum prices events that have no value: {missing.total():,} from {format_minute(charge.start)} to "
                f"{format_minute(charge.end)}, {events:,} of them of the type {name} in campaign {campaign!r}. {doubt}"
                "Their field is missing, or their minutes have no sum. "
                f"Add one with `kestrel measure --sum {name}=FIELD "
                '--from TIME`, or bill them at nothing with "accept_missing": true (--accept-missing)'
            )


def total_is_right(invoice: Invoice) -> bool:
    return Decimal(invoice.total) == charges.total_of(charges.charges_of(invoice), invoice.credits)


def differences(
    invoice: Invoice, charge: Charge, tariff: Tariff, issued: Iterable[Invoice], recount: Mapping[int, Billable]
) -> list[Difference]:
    """Compares one of the invoice's charges with what a recount makes due, at the prices known when it was issued."""
    account = charges.accounts(other for other in issued if other.number < invoice.number).get(charge.period, ())
    known = tariff.as_of(invoice.revision)
    if not invoice.revision:
        lines = charges.undated_lines(invoice, recount, account)
    elif account:
        count = Count(*charge.period, charge.epochs, {start: dict(part) for start, part in recount.items()}, None)
        adjustment = charges.adjust(count, known, account, charge.corrects, as_in=charge.lines)
        lines = adjustment.lines + adjustment.restated
    else:
        lines = charges.price(recount, known, invoice.digits)
    billed, due = _by_price(charge.lines + charge.restated), _by_price(lines)
    return [
        Difference(charge.period, billed.get(key, Line(key[0], 0, 0, "0")), due.get(key, Line(key[0], 0, 0, "0")))
        for key in sorted(due.keys() | billed.keys())
        if key not in due or key not in billed or not _agree(due[key], billed[key])
    ]


def _agree(one: Line, other: Line) -> bool:
    """A sum that all its events are missing from says the same as no sum."""
    return replace(one, types=None) == replace(other, types=None) and not one.usage - other.usage


def add_to(total: Parts, parts: Mapping[int, Billable]) -> None:
    for start, part in parts.items():
        sums = total.setdefault(start, {})
        for campaign, usage in part.items():
            sums[campaign] = sums.get(campaign, NOTHING) + usage


def _by_price(lines: Iterable[Line]) -> dict[tuple[str, str, str, str, bool], Line]:
    """An adjustment is told from a line without a price by its causes."""
    return {
        (line.campaign, line.cpm or "", line.cpc or "", str(line.prices), bool(line.causes)): replace(line, causes=())
        for line in lines
    }


def _month_index(month: str) -> int:
    year, number = month.split("-")
    return int(year) * 12 + int(number)
