"""Billed periods whose counts a restore or an accepted loss has taken away. Pure."""

from collections.abc import Mapping, Set

from kestrel.billing import charges
from kestrel.billing.books import Count, Epochs
from kestrel.billing.usage import NOTHING
from kestrel.settings import MINUTE_MS
from kestrel.timeline.timeline import Timeline


def stays_as_billed(
    timeline: Timeline, versions: Mapping[int, Set[int]], account: charges.Account, count: Count
) -> bool:
    """Whether a loss has left the count without something that the period was billed for.

    An adjustment would then refund real traffic, or charge again for what a replay had credited. Senders keep events
    only for a while. A replay can be repeated, but not for minutes that have expired.
    `versions` has each epoch's ideas of a duplicate.
    """
    invoice, last = account[-1]
    # A replay under a plugin's definition can lower counts too, by finding more duplicates.
    replays = {number for *_, number in count.epochs} - {number for *_, number in last.epochs}
    may_have_joined = any(versions[number] != {1} for number in replays & versions.keys())
    if timeline.has_lost(invoice.position) and not may_have_joined and _lacks_events(count, account):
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
    """Rules only move events between the valid and the invalid, and late events only add. So any other fall is a loss.

    Each type is compared by itself, or late impressions would stand in for lost clicks.
    """
    for campaign, billed in charges.billed_by_campaign(account).items():
        change = sum((part.get(campaign, NOTHING) for part in count.parts.values()), NOTHING) - billed.usage
        by_type = change.impressions, change.clicks, *(each.count for each in (change.types or {}).values())
        fall, invalid = -sum(min(0, each) for each in by_type), charges.invalid_of(billed.charge)
        if count.epochs == billed.charge.epochs:
            is_lacking = fall > 0
        elif invalid is None or count.invalid is None:
            is_lacking = change.events < 0
        else:
            invalid_now = count.invalid.get(campaign, 0)
            is_lacking = fall > invalid_now or change.events + invalid_now < invalid.get(campaign, 0)
        if is_lacking:
            return True
    return False
