"""Billed periods whose counts a restore or an accepted loss has taken away. Pure."""

from kestrel.billing import charges
from kestrel.billing.books import Count, Epochs
from kestrel.billing.usage import NOTHING
from kestrel.settings import MINUTE_MS
from kestrel.timeline.timeline import Timeline


def stays_as_billed(timeline: Timeline, account: charges.Account, count: Count) -> bool:
    """Whether a loss has left the count without something that the period was billed for.

    An adjustment would then refund real traffic, or charge again for what a replay had credited. Senders keep events
    only for a while. A replay can be repeated, but not for minutes that have expired.
    """
    invoice, last = account[-1]
    if timeline.has_lost(invoice.position) and _lacks_events(count, account):
        return True
    expired_until = max(timeline.floor, -((timeline.settings.retention_ms - timeline.time) // MINUTE_MS))
    return bool(timeline.lost) and _has_older_epochs(count.epochs, last.epochs, expired_until)


def _has_older_epochs(now: Epochs, billed: Epochs, until: int) -> bool:
    return any(
        number < other and max(start, first) < min(end, last, until)
        for start, end, number in now
        for first, last, other in billed
    )


def _lacks_events(count: Count, account: charges.Account) -> bool:
    """A replay only moves events between the valid and the invalid, so their sum can fall only by a loss."""
    for campaign, billed in charges.billed_by_campaign(account).items():
        valid = sum((part.get(campaign, NOTHING) for part in count.parts.values()), NOTHING).events
        invalid = charges.invalid_of(billed.charge)
        since = (
            0 if invalid is None or count.invalid is None else count.invalid.get(campaign, 0) - invalid.get(campaign, 0)
        )
        if valid + since < billed.usage.events:
            return True
    return False
