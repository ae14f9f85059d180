"""What a staged epoch would change, in money. It runs in a worker."""

import dataclasses
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Annotated

import numpy as np
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from kestrel import levels
from kestrel.archive.minutes import Minutes
from kestrel.archive.repeats import find_duplicates, is_unjudged
from kestrel.archive.scan import END_OF_LOG, Selection
from kestrel.archive.series import Series
from kestrel.archive.tally import count_parts
from kestrel.billing import charges, ledger
from kestrel.billing.books import Billable, View
from kestrel.billing.money import EXACT_DIGITS, RATES_KEY, rounded
from kestrel.billing.periods import read_parts
from kestrel.billing.tariff import read_tariff
from kestrel.billing.usage import NOTHING, Parts, TypeUsage, Usage
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.figures import Tally
from kestrel.counting.schedule import between, replay_end
from kestrel.counting.spaces import MARK
from kestrel.settings import END_OF_TIME, Settings
from kestrel.slowpath.comparing import served_and_staged, totals_by_campaign
from kestrel.slowpath.replay import screen_range
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range, keeping
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline


class Change(Struct):
    advertiser: str
    impressions: int
    clicks: int
    currency: str | None
    amount: str | None
    types: dict[str, TypeUsage] | UnsetType = UNSET
    unrounded: Annotated[str | UnsetType, levels.Since(7, ignorable=True)] = UNSET
    """The amount. A preview's total is rounded once, or many small changes would add up to nothing."""

    @classmethod
    def of(cls, advertiser: str, parts: Mapping[int, Billable], currency: str | None, amount: str | None) -> "Change":
        total = sum((usage for part in parts.values() for usage in part.values()), NOTHING)
        return cls(advertiser, total.impressions, total.clicks, currency, amount, total.types or UNSET)

    @property
    def usage(self) -> Usage:
        return Usage(self.impressions, self.clicks, self.types or None)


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
    exact = _compare(store, blocks, schedule, epoch, start, end, frozen) if start < end else {}
    live, changes = _recount(store, unfinished) if unfinished else {}, []
    for advertiser in dict.fromkeys([*exact, *live]):
        parts = {start: exact[advertiser][0]} if advertiser in exact else {}
        if advertiser not in books or RATES_KEY not in books[advertiser].unfiled:
            ledger.add_to(parts, live.get(advertiser, {}))
            changes.append(Change.of(advertiser, parts, None, None))
            continue
        tariff = read_tariff(store, books[advertiser])
        if parts and len(starts := tariff.starts(start, until)) > 1:
            parts = {}
            for sign, shown in (1, switched), (-1, schedule):
                for first, bucket in read_parts(store, blocks, shown, advertiser, [*starts, until]):
                    signed = {name: NOTHING.plus(Usage.of(tally), sign) for name, tally in bucket.items()}
                    ledger.add_to(parts, {first: signed})
        ledger.add_to(parts, live.get(advertiser, {}))
        by_currency: dict[str, dict[int, Billable]] = defaultdict(dict)
        for first, part in parts.items():
            by_currency[tariff.at(first).rates.currency][first] = part
        for currency, own in by_currency.items():
            if (lines := charges.price(own, tariff, EXACT_DIGITS)) or len(by_currency) == 1:
                amount = charges.amount_of(lines)
                change = Change.of(advertiser, own, currency, f"{rounded(amount, tariff.at(min(own)).digits):f}")
                changes.append(replace(change, unrounded=f"{amount:f}"))
    return changes


def _recount(store: FileStore, job: Unfinished) -> dict[str, Parts]:
    """By advertiser and minute, what the epoch would add to the valid counts of those whose counts it changes."""
    if job.start >= job.end:
        return {}
    epoch, selection = job.epoch, Selection(Minutes(job.start, job.end))
    if epoch.needs_screening():
        exempt = screen_range(store, job.settings, job.files, epoch, 0, END_OF_LOG, job.start, job.end)
        epoch = replace(epoch, exempt=epoch.exempt + exempt)
    parts, sides = selection.parts(store, job.files), []
    for schedule in job.schedule, [(0, epoch)]:
        afresh = is_unjudged(selection, parts, schedule)
        verdicts = find_duplicates(store, job.settings, job.files, selection, schedule) if afresh else None
        sides.append(count_parts(Counter(), selection, parts, schedule, verdicts)[0])
    return _differences(*sides)


def _compare(
    store: FileStore,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    epoch: int,
    start: int,
    end: int,
    frozen: Sequence[Range],
) -> dict[str, Parts]:
    """The same for the exact minutes, from blocks. They are one part, under the number 0."""
    found = defaultdict[str, Parts](dict)
    for sides in totals_by_campaign(store, served_and_staged(blocks, schedule, epoch, start, end, frozen)):
        for advertiser, parts in _differences(*sides).items():
            found[advertiser].setdefault(0, {}).update(parts[0])
    return dict(found)


def _differences(before: Series, after: Series) -> dict[str, Parts]:
    if all(not each or each.keys[-1] < MARK for each in (before, after)):  # Then unchanged rows need no objects.
        rows = Series.merge([after, dataclasses.replace(before, values=-before.values.astype(np.int64))], np.add)
        changes = rows.take(np.flatnonzero(rows.values.any(axis=0))).tallies()
    else:
        old, new = before.tallies(), after.tallies()
        changes = {
            row: new.get(row, Tally()) - old.get(row, Tally()) for row in old | new if old.get(row) != new.get(row)
        }
    found = defaultdict[str, Parts](dict)
    for (advertiser, campaign, minute), change in changes.items():
        if change != Tally():  # A sum that all its events are missing from changes nothing.
            found[advertiser].setdefault(minute, {})[campaign] = Usage.of(change)
    return dict(found)
