"""Billed periods whose counts a restore or an accepted loss has taken away for good. Pure."""

from kestrel.billing import charges
from kestrel.billing.books import Count, Epochs
from kestrel.billing.usage import NOTHING
from kestrel.settings import MINUTE_MS
from kestrel.timeline.timeline import Timeline


def stays_as_billed(timeline: Timeline, account: charges.Account, count: Count) -> bool:
    """Whether the count lacks something that the period was billed for, and that can never come back.

    An adjustment would then refund real traffic, or charge again for what a replay had credited. Events can be sent
    again, and replays repeated, only while their minutes are within retention.
    """
    invoice, last = account[-1]
    expired_until = max(timeline.floor, -((timeline.settings.retention_ms - timeline.time) // MINUTE_MS))
    if count.start >= expired_until or not timeline.lost:
        return False
    if _has_older_epochs(count.epochs, last.epochs, expired_until):
        return True
    return timeline.has_lost(invoice.position) and _lacks_events(count, account)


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
