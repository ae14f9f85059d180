"""Prices a period's counts, and works out what is still due for a period that has been billed. Pure."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from decimal import Decimal

from msgspec import Struct

from kestrel.billing.books import Billable, Cause, Charge, Count, Epochs, Invoice, Line, Period
from kestrel.billing.money import Price, add_up
from kestrel.billing.tariff import Tariff

Traffic = Sequence[tuple[int, int, int]]
"""One campaign's (first minute, impressions, clicks) for each part of a period."""
Account = Sequence[tuple[Invoice, Charge]]
"""All that was billed for one period, in order: first its own invoice, then each that adjusted it."""
LateEvents = Callable[[Period, int, Epochs], Mapping[str, int] | None]
"""By campaign, the events of a period that came after a position, without repeats. None if its records are gone, or
if these epochs agree on duplicates, so that the counts say as much."""


class _Billed(Struct):
    """One campaign's share of an account."""

    invoice: Invoice
    charge: Charge
    """The last to bill it."""
    impressions: int = 0
    clicks: int = 0
    amount: Decimal = Decimal(0)


def accounts(issued: Iterable[Invoice]) -> dict[Period, Account]:
    found: dict[Period, list[tuple[Invoice, Charge]]] = defaultdict(list)
    for invoice in sorted(issued, key=lambda invoice: invoice.number):
        for charge in charges_of(invoice):
            found[charge.period].append((invoice, charge))
    return dict(found)


def charges_of(invoice: Invoice) -> tuple[Charge, ...]:
    return invoice.adjustments if invoice.only_adjusts else (invoice.charge, *invoice.adjustments)


def amount_of(lines: Iterable[Line], digits: int = 0) -> Decimal:
    return add_up((Decimal(line.amount) for line in lines), digits)


def price(parts: Mapping[int, Billable], tariff: Tariff, digits: int) -> tuple[Line, ...]:
    campaigns = sorted(_by_campaign(parts).items())
    return tuple(line for campaign, traffic in campaigns for line in _lines(campaign, traffic, tariff, digits))


def adjust(count: Count, tariff: Tariff, account: Account, corrects: str, late: LateEvents | None = None) -> Charge:
    """Each amount is the campaign's rounded lines less all that was billed for it, so rounding never adds up."""
    digits, traffic, billed = account[0][0].digits, _by_campaign(count.parts), _billed(account)
    due, restated = [], []
    for campaign in sorted(traffic.keys() | billed.keys()):
        before, parts = billed.get(campaign) or _Billed(*account[0]), traffic.get(campaign, ())
        lines = _lines(campaign, parts, tariff, digits)
        impressions = sum(line.impressions for line in lines) - before.impressions
        clicks = sum(line.clicks for line in lines) - before.clicks
        amount = amount_of(lines, digits)
        if not impressions and not clicks and amount == before.amount:
            continue
        at_old_prices = amount_of(_lines(campaign, parts, tariff.as_of(before.invoice.revision), digits))
        # Undated adjustments were rounded one by one. What that left over is no reason for a new one.
        recounted = impressions or clicks or (before.invoice.revision and at_old_prices != before.amount)
        causes = _why_recounted(campaign, impressions + clicks, count, before, late) if recounted else []
        if at_old_prices != amount:
            causes.append("rates")
        if causes:
            difference = format(add_up([amount, before.amount.copy_negate()]), "f")
            due.append(Line(campaign, impressions, clicks, difference, causes=tuple(causes)))
            restated += lines
    invalid = count.invalid and {line.campaign: count.invalid.get(line.campaign, 0) for line in due}
    return Charge(count.start, count.end, count.epochs, tuple(due), invalid, corrects, tuple(restated))


def undated_lines(invoice: Invoice, parts: Mapping[int, Billable], account: Account) -> tuple[Line, ...]:
    """What an undated invoice owed a period: the change in its counts, at the rates of the period's own invoice."""
    rates = account[0][0].rates if account else invoice.rates
    traffic, billed, lines = _by_campaign(parts), _billed(account), []
    for campaign in sorted(traffic.keys() | billed.keys()):
        before, now = billed.get(campaign), traffic.get(campaign, ())
        impressions = sum(part[1] for part in now) - (before.impressions if before else 0)
        clicks = sum(part[2] for part in now) - (before.clicks if before else 0)
        if impressions or clicks:
            amount = rates.price(campaign).amount(impressions, clicks, invoice.digits)
            lines.append(Line(campaign, impressions, clicks, format(amount, "f")))
    return tuple(lines)


def _why_recounted(
    campaign: str, more_valid: int, count: Count, billed: _Billed, late: LateEvents | None
) -> list[Cause]:
    """Rules only change which of a campaign's events are valid. Late events change their number, and so does an epoch
    with another idea of a duplicate."""
    if count.epochs == (last := billed.charge).epochs:
        return ["amendment"]
    # Epoch 1 has no rules.
    before = {} if all(epoch == 1 for _, _, epoch in last.epochs) else last.invalid
    if before is None or count.invalid is None:
        return ["epoch"]
    if not (more := more_valid + count.invalid.get(campaign, 0) - before.get(campaign, 0)):
        return ["epoch"]
    found = late(last.period, billed.invoice.position, (*last.epochs, *count.epochs)) if late else None
    if not (came := max(0, more) if found is None else found.get(campaign, 0)):
        return ["epoch"]
    # As many invalid events as before may be other ones, so only a campaign with none was surely left alone.
    is_left_alone = came == more and not count.invalid.get(campaign) and not before.get(campaign)
    return ["amendment"] if is_left_alone else ["amendment", "epoch"]


def _lines(campaign: str, traffic: Traffic, tariff: Tariff, digits: int) -> list[Line]:
    """One for each price, in the order in which they first applied. Traffic without a price costs nothing."""
    counts: dict[Price | None, tuple[int, int]] = {}
    for start, impressions, clicks in traffic:
        before = counts.get(each := tariff.price(start, campaign), (0, 0))
        counts[each] = before[0] + impressions, before[1] + clicks
    return [
        Line(campaign, *count, f"{each.amount(*count, digits):f}", f"{each.cpm:f}", f"{each.cpc:f}")
        if each
        else Line(campaign, *count, f"{add_up((), digits):f}")
        for each, count in counts.items()
    ]


def _by_campaign(parts: Mapping[int, Billable]) -> dict[str, Traffic]:
    traffic: dict[str, list[tuple[int, int, int]]] = defaultdict(list)
    for start in sorted(parts):
        for campaign, (impressions, clicks) in parts[start].items():
            if impressions or clicks:
                traffic[campaign].append((start, impressions, clicks))
    return dict(traffic)


def _billed(account: Account) -> dict[str, _Billed]:
    billed: dict[str, _Billed] = {}
    for invoice, charge in account:
        for line in charge.lines:
            before = billed.get(line.campaign) or _Billed(invoice, charge)
            counts = before.impressions + line.impressions, before.clicks + line.clicks
            billed[line.campaign] = _Billed(invoice, charge, *counts, add_up([before.amount, Decimal(line.amount)]))
    return billed
