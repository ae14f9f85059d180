"""What a staged epoch would change, in money. It runs in a worker."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec import Struct

from kestrel.billing import charges, ledger
from kestrel.billing.books import Billable, View
from kestrel.billing.money import RATES_KEY
from kestrel.billing.periods import read_parts
from kestrel.billing.tariff import read_tariff
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.schedule import replay_end
from kestrel.slowpath.replay import preview
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range, keeping
from kestrel.timeline.files import FileRef


class Change(Struct):
    advertiser: str
    impressions: int
    clicks: int
    currency: str | None
    amount: str | None


def price_preview(
    store: FileStore,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    epoch: int,
    start: int,
    end: int,
    frozen: Sequence[Range],
    books: Mapping[str, View],
) -> list[Change]:
    """Each minute is priced at its own rates. An advertiser has one change for each of its currencies."""
    until = min(end, replay_end(schedule, epoch))
    switched = keeping(frozen, schedule, [(0, Epoch(epoch))])
    changes = []
    for advertiser, campaigns in preview(store, blocks, schedule, epoch, start, end, frozen).items():
        parts = {start: {campaign: change[:2] for campaign, change in campaigns.items()}}
        if advertiser not in books or RATES_KEY not in books[advertiser].unfiled:
            changes.append(Change(advertiser, *_total(parts), None, None))
            continue
        tariff = read_tariff(store, books[advertiser])
        if len(starts := tariff.starts(start, until)) > 1:
            parts = {}
            for sign, shown in (1, switched), (-1, schedule):
                for first, bucket in read_parts(store, blocks, shown, advertiser, [*starts, until]):
                    signed = {name: (sign * tally[0], sign * tally[1]) for name, tally in bucket.campaigns.items()}
                    ledger.add_to(parts, {first: signed})
        by_currency: dict[str, dict[int, Billable]] = defaultdict(dict)
        for first, part in parts.items():
            by_currency[tariff.at(first).rates.currency][first] = part
        for currency, own in by_currency.items():
            digits = tariff.at(min(own)).digits
            if (lines := charges.price(own, tariff, digits)) or len(by_currency) == 1:
                changes.append(Change(advertiser, *_total(own), currency, f"{charges.amount_of(lines, digits):f}"))
    return changes


def _total(parts: Mapping[int, Billable]) -> tuple[int, int]:
    counts = [count for part in parts.values() for count in part.values()]
    return sum(impressions for impressions, _ in counts), sum(clicks for _, clicks in counts)
