"""What a staged epoch would change, in money. It runs in a worker."""

import dataclasses
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from kestrel.archive.minutes import Minutes
from kestrel.archive.repeats import find_duplicates, is_unjudged
from kestrel.archive.scan import END_OF_LOG, Selection
from kestrel.archive.series import Series, split_key
from kestrel.archive.tally import count_parts
from kestrel.billing import charges, ledger
from kestrel.billing.books import Billable, View
from kestrel.billing.money import RATES_KEY
from kestrel.billing.periods import read_parts
from kestrel.billing.tariff import read_tariff
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.schedule import between, replay_end
from kestrel.settings import END_OF_TIME, Settings
from kestrel.slowpath.replay import preview, screen_range
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range, keeping
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

_Parts = dict[int, dict[str, tuple[int, int]]]


class Change(Struct):
    advertiser: str
    impressions: int
    clicks: int
    currency: str | None
    amount: str | None


class Unfinished(Struct, frozen=True):
    """The minutes [start, end), which have no blocks yet, and which an epoch would count again."""

    settings: Settings
    files: Sequence[FileRef]
    schedule: Schedule
    epoch: Epoch
    start: int
    end: int

    @classmethod
    def of(cls, timeline: Timeline, epoch: Epoch, start: int) -> "Unfinished":
        files = timeline.foldable(timeline.settings.dedup_start(start), END_OF_TIME)
        schedule, end = between(timeline.fold_schedule(), start), replay_end(timeline.schedule, epoch.number)
        return cls(timeline.settings, files, schedule, epoch, start, end)


def price_unfinished(store: FileStore, books: Mapping[str, View], unfinished: Unfinished) -> list[Change]:
    """For an epoch without a replay."""
    return price_preview(store, (), unfinished.schedule, unfinished.epoch.number, 0, 0, (), books, unfinished)


def price_preview(
    store: FileStore,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    epoch: int,
    start: int,
    end: int,
    frozen: Sequence[Range],
    books: Mapping[str, View],
    unfinished: Unfinished | None = None,
) -> list[Change]:
    """Each minute is priced at its own rates. An advertiser has one change for each of its currencies."""
    until = min(end, replay_end(schedule, epoch))
    switched = keeping(frozen, schedule, [(0, Epoch(epoch))])
    exact = preview(store, blocks, schedule, epoch, start, end, frozen) if start < end else {}
    live, changes = _recount(store, unfinished) if unfinished else {}, []
    for advertiser in dict.fromkeys([*exact, *live]):
        parts: _Parts = {}
        if advertiser in exact:
            parts[start] = {campaign: change[:2] for campaign, change in exact[advertiser].items()}
        if advertiser not in books or RATES_KEY not in books[advertiser].unfiled:
            ledger.add_to(parts, live.get(advertiser, {}))
            changes.append(Change(advertiser, *_total(parts), None, None))
            continue
        tariff = read_tariff(store, books[advertiser])
        if parts and len(starts := tariff.starts(start, until)) > 1:
            parts = {}
            for sign, shown in (1, switched), (-1, schedule):
                for first, bucket in read_parts(store, blocks, shown, advertiser, [*starts, until]):
                    signed = {name: (sign * tally[0], sign * tally[1]) for name, tally in bucket.campaigns.items()}
                    ledger.add_to(parts, {first: signed})
        ledger.add_to(parts, live.get(advertiser, {}))
        by_currency: dict[str, dict[int, Billable]] = defaultdict(dict)
        for first, part in parts.items():
            by_currency[tariff.at(first).rates.currency][first] = part
        for currency, own in by_currency.items():
            digits = tariff.at(min(own)).digits
            if (lines := charges.price(own, tariff, digits)) or len(by_currency) == 1:
                changes.append(Change(advertiser, *_total(own), currency, f"{charges.amount_of(lines, digits):f}"))
    return changes


def _recount(store: FileStore, job: Unfinished) -> dict[str, _Parts]:
    """By advertiser and minute, what the epoch would add to the valid counts of those whose counts it changes."""
    if job.start >= job.end:
        return {}
    epoch, selection = job.epoch, Selection(Minutes(job.start, job.end))
    if epoch.needs_screening():
        exempt = screen_range(store, job.settings, job.files, epoch, 0, END_OF_LOG, job.start, job.end)
        epoch = replace(epoch, exempt=epoch.exempt + exempt)
    parts, sides = selection.parts(store, job.files), []
    for sign, schedule in (1, [(0, epoch)]), (-1, job.schedule):
        afresh = is_unjudged(parts, schedule)
        verdicts = find_duplicates(store, job.settings, job.files, selection, schedule) if afresh else None
        counts, _ = count_parts(Counter(), selection, parts, schedule, verdicts)
        sides.append(dataclasses.replace(counts, values=sign * counts.values.astype(np.int64)))
    rows, found = Series.merge(sides, np.add), defaultdict[str, _Parts](dict)
    rows = rows.take(np.flatnonzero(rows.values.any(axis=0)))
    for key, minute, impressions, clicks in zip(
        *(each.tolist() for each in (rows.key, rows.minute, *rows.values[:2])), strict=True
    ):
        advertiser, campaign = split_key(rows.keys[key])
        found[advertiser].setdefault(minute, {})[campaign] = impressions, clicks
    return found


def _total(parts: Mapping[int, Billable]) -> tuple[int, int]:
    counts = [count for part in parts.values() for count in part.values()]
    return sum(impressions for impressions, _ in counts), sum(clicks for _, clicks in counts)
