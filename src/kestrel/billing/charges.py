"""Prices a period's counts, and works out what is still due for a period that has been billed. Pure."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Set
from decimal import Decimal

from msgspec import Struct

from kestrel.billing.books import Billable, Cause, Charge, Count, Credit, Epochs, Invoice, Line, Period
from kestrel.billing.money import Price, TypePrice, add_up
from kestrel.billing.tariff import Tariff
from kestrel.billing.usage import NOTHING, Usage
from kestrel.counting.epoch import Summed
from kestrel.timeline.absences import outside

Traffic = Sequence[tuple[int, Usage]]
"""One campaign's usage in each part of a period, after the part's first minute."""
Account = Sequence[tuple[Invoice, Charge]]
"""All that was billed for one period, in order: first its own invoice, then each that adjusted it."""
LateEvents = Callable[[Period, int, Epochs], Mapping[str, int] | None]
"""By campaign, the events of a period that came after a position, without repeats. None if its records are gone, or
if these epochs agree on duplicates, so that the counts say as much."""
SumChanges = Callable[[str, Epochs, Epochs], Set[tuple[Summed | None, Summed | None]]]
"""For a type, and a period's earlier and later epochs: the old and new field, wherever its minutes sum another."""
MayAdmit = Callable[[str, Epochs, Epochs], bool]
"""Whether an event of a type can be invalid under the first epochs of a period, and valid under the second."""


class Since(Struct, frozen=True):
    """What has happened to a period since it was billed, beyond what its counts show."""

    late: LateEvents
    sums: SumChanges
    may_admit: MayAdmit
    incomplete_in: Callable[[int, int], Iterable[Period]]


class Billed(Struct):
    """One campaign's share of an account."""

    invoice: Invoice
    charge: Charge
    """The last to bill it."""
    usage: Usage = NOTHING
    amount: Decimal = Decimal(0)
    lines: Sequence[Line] = ()
    """All its traffic by price, as of that charge."""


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


def total_of(charges: Iterable[Charge], credits: Iterable[Credit], digits: int = 0) -> Decimal:
    amounts = [
        text for each in charges for text in (*(x.amount for x in each.lines), *(x.amount for x in each.overdelivery))
    ]
    return add_up([*map(Decimal, amounts), *(Decimal(credit.amount).copy_negate() for credit in credits)], digits)


def costs(parts: Mapping[int, Billable], tariff: Tariff) -> Iterator[tuple[str, Decimal]]:
    """The campaign and unrounded amount of each line that has a price."""
    for campaign, traffic in _by_campaign(parts).items():
        yield from (
            (campaign, each.cost(usage)) for each, usage in _by_price(campaign, traffic, tariff).items() if each
        )


def price(parts: Mapping[int, Billable], tariff: Tariff, digits: int) -> tuple[Line, ...]:
    campaigns = sorted(_by_campaign(parts).items())
    return tuple(line for campaign, traffic in campaigns for line in _lines(campaign, traffic, tariff, digits))


def adjust(
    count: Count,
    tariff: Tariff,
    account: Account,
    corrects: str,
    since: Since | None = None,
    as_in: Iterable[Line] = (),
) -> Charge:
    """Each amount is the campaign's rounded lines less all that was billed for it, so rounding never adds up.

    No recount shows why an adjustment of nothing was made. So a check gives the lines that were issued, `as_in`.
    """
    stated = {line.campaign: line.causes for line in as_in if not line.usage}
    digits, traffic, billed = account[0][0].digits, _by_campaign(count.parts), billed_by_campaign(account)
    due, restated, accepted = [], [], _accepted_missing(account)
    for campaign in sorted(traffic.keys() | billed.keys()):
        before, parts = billed.get(campaign) or Billed(*account[0]), traffic.get(campaign, ())
        lines = _lines(campaign, parts, tariff, digits)
        more, amount = sum((line.usage for line in lines), NOTHING) - before.usage, amount_of(lines, digits)
        # A new `of_sum` for minutes without a sum changes no amount, but it must not pass unnoticed.
        more_missing = _missing(lines) - accepted.get(campaign, Counter())
        causes, recounted = set[Cause](), False
        if more or amount != before.amount or more_missing:
            at_old_prices = amount_of(_lines(campaign, parts, tariff.as_of(before.invoice.revision), digits))
            # Undated adjustments were rounded one by one. What that left over is no reason for a new one.
            if recounted := bool(more or (before.invoice.revision and at_old_prices != before.amount)):
                causes.update(_why_recounted(campaign, more, count, before, since))
            if at_old_prices != amount or (more_missing and not causes):
                causes.add("rates")
        if since and (types := {name for _, name, _ in +_missing(lines)}):
            if not recounted:
                causes |= _why_exchanged(campaign, types, count, before, since)
            if _reprices_missing(campaign, parts, tariff, before.invoice.revision):
                causes.add("rates")
        if why := tuple(sorted(causes)) or stated.get(campaign):
            difference = format(add_up([amount, before.amount.copy_negate()]), "f")
            due.append(Line(campaign, more.impressions, more.clicks, difference, causes=why, types=more.types))
            restated += lines
    invalid = count.invalid and {line.campaign: count.invalid.get(line.campaign, 0) for line in due}
    return Charge(count.start, count.end, count.epochs, tuple(due), invalid, corrects, tuple(restated))


Missing = Counter[tuple[str, str, Decimal]]
"""Valid events that add nothing to a sum that has a price: by campaign, type and `of_sum`."""


def newly_missing(charge: Charge, account: Account) -> Missing:
    """At least so many of those that the charge bills were not billed by the period's earlier charges."""
    missing = _missing(charge.restated if account else charge.lines)
    for accepted in _accepted_missing(account).values():
        missing.subtract(accepted)
    return +missing


def perhaps_newly_missing(charge: Charge, account: Account, sums: SumChanges, is_incomplete: bool) -> Missing:
    """Those of an adjustment that may have taken the place of accepted ones, so that their number proves nothing."""
    doubtful, restated = Missing(), _grouped(charge.restated)
    if not (missing := +_missing(charge.restated)):
        return doubtful
    billed, due = billed_by_campaign(account), {line.campaign: line for line in charge.lines}
    earlier = {name: lines for _, each in account for name, lines in _grouped(each.restated or each.lines).items()}
    for (campaign, name, of_sum), events in missing.items():
        line, last = due[campaign], billed[campaign].charge if campaign in billed else account[0][1]
        may_have_come, may_have_gone = "amendment" in line.causes, is_incomplete
        if "epoch" in line.causes:
            fields, before = sums(name, last.epochs, charge.epochs), invalid_of(last)
            may_have_come |= before is None or bool(before.get(campaign)) or line.usage.of_type(name).count > 0
            may_have_come |= any(old for old, _ in fields)
            may_have_gone |= charge.invalid is None or bool(charge.invalid.get(campaign)) or "amendment" in line.causes
            may_have_gone |= any(new for _, new in fields)
        if "rates" in line.causes:
            may_have_come |= any((campaign, name, of_sum) not in _missing([each]) for each in earlier.get(campaign, ()))
            may_have_gone |= any((campaign, name, of_sum) not in _missing([each]) for each in restated[campaign])
        if may_have_come and may_have_gone:
            doubtful[campaign, name, of_sum] = events
    return doubtful


def _grouped(lines: Iterable[Line]) -> dict[str, list[Line]]:
    by_campaign = defaultdict(list)
    for line in lines:
        by_campaign[line.campaign].append(line)
    return by_campaign


def _missing(lines: Iterable[Line]) -> Missing:
    missing = Missing()
    for line in lines:
        for name, price in (line.prices or {}).items():
            if price.of_sum:
                missing[line.campaign, name, Decimal(price.of_sum)] += line.usage.of_type(name).unsummed
    return missing


def _accepted_missing(account: Account) -> dict[str, Missing]:
    """By campaign, as of the last charge that billed it."""
    accepted: dict[str, Missing] = defaultdict(Missing)
    for _, charge in account:
        for line in charge.lines if accepted else ():
            accepted.pop(line.campaign, None)
        for line in charge.lines + charge.restated:
            if line.prices:
                accepted[line.campaign].update(_missing([line]))
    return accepted


def undated_lines(invoice: Invoice, parts: Mapping[int, Billable], account: Account) -> tuple[Line, ...]:
    """What an undated invoice owed a period: the change in its counts, at the rates of the period's own invoice."""
    rates = account[0][0].rates if account else invoice.rates
    traffic, billed, lines = _by_campaign(parts), billed_by_campaign(account), []
    for campaign in sorted(traffic.keys() | billed.keys()):
        before, now = billed.get(campaign), traffic.get(campaign, ())
        if more := sum((usage for _, usage in now), NOTHING) - (before.usage if before else NOTHING):
            amount = rates.price(campaign).amount(more, invoice.digits)
            lines.append(Line(campaign, more.impressions, more.clicks, format(amount, "f")))
    return tuple(lines)


def invalid_of(charge: Charge) -> Mapping[str, int] | None:
    """Epoch 1 has no rules."""
    return {} if all(epoch == 1 for _, _, epoch in charge.epochs) else charge.invalid


def _why_recounted(campaign: str, change: Usage, count: Count, billed: Billed, since: Since | None) -> list[Cause]:
    """Rules only change which of a campaign's events are valid. Late events change their number, and so does an epoch
    with another idea of a duplicate. An epoch that sums another field changes no number of events."""
    if count.epochs == (last := billed.charge).epochs:
        return ["amendment"]
    if (before := invalid_of(last)) is None or count.invalid is None:
        return ["epoch"]
    if not (more := change.events + count.invalid.get(campaign, 0) - before.get(campaign, 0)):
        return ["epoch"]
    found = since.late(last.period, billed.invoice.position, (*last.epochs, *count.epochs)) if since else None
    if not (came := max(0, more) if found is None else found.get(campaign, 0)):
        return ["epoch"]
    # As many invalid events as before may be other ones, so only a campaign with none was surely left alone.
    is_left_alone = came == more and not count.invalid.get(campaign) and not before.get(campaign)
    summed = (name for usage in (billed.usage, change) for name, each in (usage.types or {}).items() if each.sum)
    is_summed_anew = since and any(since.sums(name, last.epochs, count.epochs) for name in summed)
    return ["amendment"] if is_left_alone and not is_summed_anew else ["amendment", "epoch"]


def _why_exchanged(campaign: str, types: Set[str], count: Count, billed: Billed, since: Since) -> set[Cause]:
    """What may have put other events of these types in the place of those without a value, though no figure changed."""
    causes, last = set[Cause](), billed.charge
    if any(part for lost in since.incomplete_in(*last.period) for part in outside(billed.invoice.incomplete, *lost)):
        causes.add("amendment")
    for name in types if count.epochs != last.epochs else ():
        before, now = (None if each is None else each.get(campaign, 0) for each in (invalid_of(last), count.invalid))
        may_have_come = before is None or before != now or since.may_admit(name, last.epochs, count.epochs)
        may_have_gone = now != 0 and since.may_admit(name, count.epochs, last.epochs)
        fields = since.sums(name, last.epochs, count.epochs)
        if (may_have_come and may_have_gone) or (any(old for old, _ in fields) and any(new for _, new in fields)):
            causes.update(_why_recounted(campaign, NOTHING, count, billed, since))
    return causes


def _reprices_missing(campaign: str, traffic: Traffic, tariff: Tariff, revision: int) -> bool:
    """Whether any event without a value has got another `of_sum` since that revision."""
    return revision != tariff.latest.number and any(
        _missing(_lines(campaign, [part], tariff, 0)) - _missing(_lines(campaign, [part], tariff.as_of(revision), 0))
        for part in traffic
    )


def _lines(campaign: str, traffic: Traffic, tariff: Tariff, digits: int) -> list[Line]:
    """One for each price, in the order in which they first applied. Traffic without a price costs nothing."""
    return [_line(campaign, usage, each, digits) for each, usage in _by_price(campaign, traffic, tariff).items()]


def _by_price(campaign: str, traffic: Traffic, tariff: Tariff) -> dict[Price | None, Usage]:
    usages: dict[Price | None, Usage] = {}
    for start, usage in traffic:
        each = tariff.price(start, campaign)
        usages[each] = usages.get(each, NOTHING) + usage
    return usages


def _line(campaign: str, usage: Usage, price: Price | None, digits: int) -> Line:
    if price is None:
        return Line(campaign, usage.impressions, usage.clicks, f"{add_up((), digits):f}", types=usage.types)
    prices = {name: TypePrice(*(f"{each:f}" if each else None for each in own)) for name, *own in price.types}
    if prices:
        usage = usage.summing(name for name, each in prices.items() if each.of_sum)
    texts = f"{price.amount(usage, digits):f}", f"{price.cpm:f}", f"{price.cpc:f}"
    return Line(campaign, usage.impressions, usage.clicks, *texts, types=usage.types, prices=prices or None)


def _by_campaign(parts: Mapping[int, Billable]) -> dict[str, Traffic]:
    traffic: dict[str, list[tuple[int, Usage]]] = defaultdict(list)
    for start in sorted(parts):
        for campaign, usage in parts[start].items():
            if usage:
                traffic[campaign].append((start, usage))
    return dict(traffic)


def billed_by_campaign(account: Account) -> dict[str, Billed]:
    billed: dict[str, Billed] = {}
    for invoice, charge in account:
        lines = _grouped(charge.restated if charge.corrects else charge.lines)
        for line in charge.lines:
            before = billed.get(line.campaign) or Billed(invoice, charge)
            usage, amount = before.usage + line.usage, add_up([before.amount, Decimal(line.amount)])
            billed[line.campaign] = Billed(invoice, charge, usage, amount, lines[line.campaign])
    return billed
