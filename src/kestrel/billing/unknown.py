"""Billed periods whose counts a restore or an accepted loss has taken away. Pure."""

from collections.abc import Callable, Iterable, Mapping
from decimal import Decimal

from kestrel.billing import charges
from kestrel.billing.books import Billable, Count, Epochs, Line, Period, Positioned
from kestrel.billing.tariff import Tariff
from kestrel.billing.usage import NOTHING, Usage
from kestrel.settings import MINUTE_MS
from kestrel.timeline.timeline import Timeline

Recounter = Callable[[Period, Epochs], Mapping[int, Billable] | None]
"""A period's present raw records, counted under those epochs. None if that can't be done."""
_Price = tuple[object, ...]


def may_have_lost(timeline: Timeline, invoice: Positioned) -> bool:
    """Whether the log may have lost records that the invoice counted."""
    return timeline.has_lost(invoice.position) or invoice.issued_at <= timeline.went_back_at


def stays_as_billed(
    timeline: Timeline, tariff: Tariff, account: charges.Account, count: Count, recount: Recounter | None = None
) -> bool:
    """Whether a loss has left the count without something that the period was billed for.

    An adjustment would then refund real traffic, or charge again for what a replay had credited. Senders keep events
    only for a while. A replay can be repeated, but not for minutes that have expired.
    """
    invoice, last = account[-1]
    if timeline.has_gone_back and _has_older_epochs(count.epochs, last.epochs, expired_until(timeline)):
        return True
    return may_have_lost(timeline, invoice) and _lacks_events(tariff, account, count, recount)


def expired_until(timeline: Timeline) -> int:
    return max(timeline.floor, -((timeline.settings.retention_ms - timeline.time) // MINUTE_MS))


def _has_older_epochs(now: Epochs, billed: Epochs, until: int) -> bool:
    return any(
        number < other and max(start, first) < min(end, last, until)
        for start, end, number in now
        for first, last, other in billed
    )


def _lacks_events(tariff: Tariff, account: charges.Account, count: Count, recount: Recounter | None) -> bool:
    """Under the epochs and prices of a bill, late events only add to it. So any fall is a loss.

    After a replay, only a recount under the billed epochs shows that. Without one, a fall is a loss unless the events
    that are now invalid explain it.
    """
    for campaign, billed in charges.billed_by_campaign(account).items():
        charge, revision = billed.charge, billed.invoice.revision
        prices = tariff.as_of(revision) if revision else None
        has_fallen = _has_fallen(campaign, billed, count.parts, prices)
        if count.epochs != charge.epochs:
            is_unexplained = _is_unexplained(campaign, billed, count)
            parts = recount(charge.period, charge.epochs) if recount and (has_fallen or is_unexplained) else None
            has_fallen = is_unexplained if parts is None else _has_fallen(campaign, billed, parts, prices)
        if has_fallen:
            return True
    return False


def _has_fallen(campaign: str, billed: charges.Billed, parts: Mapping[int, Billable], tariff: Tariff | None) -> bool:
    """Each type is compared at each price, or cheap late events would stand in for dear lost ones.

    An undated invoice has no `tariff`, and one price.
    """
    if tariff is None:
        return _shows_loss(_total(campaign, parts) - billed.usage)
    own = {start: {campaign: part[campaign]} for start, part in parts.items() if campaign in part}
    now, before = _by_price(charges.price(own, tariff, 0)), _by_price(billed.lines)
    return any(_shows_loss(now.get(price, NOTHING) - usage) for price, usage in before.items())


def _shows_loss(change: Usage) -> bool:
    """A late event may have a negative amount, but no sum changes unless an event has come or gone."""
    sums_alone = any(Decimal(each.sum or 0) and not each.count for each in (change.types or {}).values())
    return sums_alone or min(_by_type(change)) < 0


def _is_unexplained(campaign: str, billed: charges.Billed, count: Count) -> bool:
    """Whether events have gone that other rules can't have made invalid."""
    change, invalid = _total(campaign, count.parts) - billed.usage, charges.invalid_of(billed.charge)
    if invalid is None or count.invalid is None:
        return change.events < 0
    fall, invalid_now = -sum(min(0, each) for each in _by_type(change)), count.invalid.get(campaign, 0)
    return fall > invalid_now or change.events + invalid_now < invalid.get(campaign, 0)


def _total(campaign: str, parts: Mapping[int, Billable]) -> Usage:
    return sum((part.get(campaign, NOTHING) for part in parts.values()), NOTHING)


def _by_type(usage: Usage) -> tuple[int, ...]:
    return usage.impressions, usage.clicks, *(each.count for each in (usage.types or {}).values())


def _by_price(lines: Iterable[Line]) -> dict[_Price, Usage]:
    return {_price_of(line): line.usage for line in lines}


def _price_of(line: Line) -> _Price:
    """As numbers, since a line may show one price as 1 or as 1.00."""
    types = sorted(
        (name, Decimal(own.each or 0), Decimal(own.of_sum or 0)) for name, own in (line.prices or {}).items()
    )
    return line.cpm and Decimal(line.cpm), line.cpc and Decimal(line.cpc), *types
