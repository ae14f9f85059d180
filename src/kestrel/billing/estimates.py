"""What a staged epoch would change, in money. It runs in a worker."""

import dataclasses
from collections import defaultdict
from collections.abc import Mapping, Sequence
from decimal import Decimal

import numpy as np
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from kestrel.archive.minutes import Minutes
from kestrel.archive.repeats import find_duplicates, is_unjudged
from kestrel.archive.scan import END_OF_LOG, Selection
from kestrel.archive.series import Series, split_key
from kestrel.archive.tally import count_parts
from kestrel.billing import balances, charges, ledger
from kestrel.billing.balances import History
from kestrel.billing.books import Billable, View
from kestrel.billing.budgets import Plan, has_budgets, read_plan
from kestrel.billing.caps import ZERO
from kestrel.billing.money import EXACT, EXACT_DIGITS, RATES_KEY, add_up, rounded
from kestrel.billing.periods import read_parts
from kestrel.billing.tariff import read_tariff
from kestrel.billing.usage import NOTHING, Parts, TypeUsage, Usage
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.figures import Tally
from kestrel.counting.schedule import between, replay_end
from kestrel.counting.spaces import MARK
from kestrel.serving.windows import visible_blocks
from kestrel.settings import END_OF_TIME, Settings
from kestrel.slowpath.comparing import changed_campaigns, served_and_staged, totals_by_campaign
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
    unrounded: str | UnsetType = UNSET
    """The amount. A preview's total is rounded once, or many small changes would add up to nothing."""
    billed: str | UnsetType = UNSET
    """The change in what is billed, if the advertiser has budgets. Unrounded until it is shown."""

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


class Served(Struct, frozen=True):
    """The counts in force, which tell how much budgets have left."""

    history: History
    unfinished: Unfinished

    @classmethod
    def of(cls, timeline: Timeline, epoch: Epoch, books: Mapping[str, View]) -> "Served | None":
        if not any(map(has_budgets, books.values())):
            return None
        history = History.of(timeline, visible_blocks(timeline, timeline.kept, timeline.exact_until))
        return cls(history, replace(Unfinished.of(timeline, epoch, timeline.exact_until), end=END_OF_TIME))

    @property
    def files(self) -> list[FileRef]:
        return [*self.history.blocks, *self.unfinished.files]


def price_unfinished(
    store: FileStore, books: Mapping[str, View], unfinished: Unfinished, served: Served | None = None
) -> list[Change]:
    """For an epoch without a replay."""
    return price_preview(store, (), unfinished.schedule, unfinished.epoch.number, 0, 0, (), books, unfinished, served)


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
    served: Served | None = None,
) -> list[Change]:
    """Each minute is priced at its own rates. An advertiser has one change for each of its currencies."""
    until = min(end, replay_end(schedule, epoch))
    switched = keeping(frozen, schedule, [(0, Epoch(epoch))])
    exact = _compare(store, blocks, schedule, epoch, start, end, frozen) if start < end else {}
    live, changes = _recount(store, unfinished) if unfinished else {}, []
    provisional = _count_served(store, served.unfinished) if served else {}
    for advertiser in dict.fromkeys([*exact, *live]):
        parts = {start: exact[advertiser][0]} if advertiser in exact else {}
        if advertiser not in books or RATES_KEY not in books[advertiser].unfiled:
            ledger.add_to(parts, live.get(advertiser, {}))
            changes.append(Change.of(advertiser, parts, None, None))
            continue
        tariff = read_tariff(store, books[advertiser])
        plan, billed = read_plan(store, books[advertiser], tariff), None
        if parts and len(starts := plan.stretches(start, until)) > 1:
            parts = {}
            for sign, shown in (1, switched), (-1, schedule):
                for first, bucket in read_parts(store, blocks, shown, advertiser, [*starts, until]):
                    signed = {name: NOTHING.plus(Usage.of(tally), sign) for name, tally in bucket.items()}
                    ledger.add_to(parts, {first: signed})
        ledger.add_to(parts, live.get(advertiser, {}))
        if plan and served:
            own_served = provisional.get(advertiser, {})
            billed = _change_in_billed(store, served.history, books[advertiser], plan, own_served, parts)
        by_currency: dict[str, dict[int, Billable]] = defaultdict(dict)
        for first, part in parts.items():
            by_currency[tariff.at(first).rates.currency][first] = part
        for currency, own in by_currency.items():
            if (lines := charges.price(own, tariff, EXACT_DIGITS)) or len(by_currency) == 1:
                amount = charges.amount_of(lines)
                change = Change.of(advertiser, own, currency, f"{rounded(amount, tariff.at(min(own)).digits):f}")
                capped = UNSET if billed is None else f"{billed.get(currency, ZERO):f}"
                changes.append(replace(change, unrounded=f"{amount:f}", billed=capped))
    return changes


def _change_in_billed(
    store: FileStore, history: History, books: View, plan: Plan, provisional: Parts, changes: Parts
) -> dict[str, Decimal]:
    """By currency. It reaches beyond the changed minutes, since they leave more or less for the later ones."""
    first, tariff = history.first_counted(plan), plan.tariff
    starts = plan.stretches(first, max(first, history.end, *(minute + 1 for minute in (*provisional, *changes))))
    costs = history.costs(store, books.advertiser, tariff, [*(s for s in starts if s < history.end), history.end])
    balances.add_usage(costs, tariff, starts, provisional)
    opening, found = balances.balances_at(store, history, books, plan, first), defaultdict[str, list[Decimal]](list)
    for minute in (minute for minute in changes if minute < first):  # Before any budget.
        found[tariff.at(minute).rates.currency] += (
            cost for _, cost in charges.costs({minute: changes[minute]}, tariff)
        )
    for sign in -1, 1:
        used = opening.copy()
        for start, each in sorted(costs.items()):
            billed = used.bill(start, plan.at(start), each, {})
            found[tariff.at(start).rates.currency].append(EXACT.multiply(billed, sign))
        balances.add_usage(costs, tariff, starts, changes)
    return {currency: add_up(amounts) for currency, amounts in found.items()}


def _count_served(store: FileStore, job: Unfinished) -> dict[str, Parts]:
    found = defaultdict[str, Parts](dict)
    for (advertiser, campaign, minute), tally in _count(store, job, job.schedule).tallies().items():
        found[advertiser].setdefault(minute, {})[campaign] = Usage.of(tally)
    return found


def _count(store: FileStore, job: Unfinished, schedule: Schedule) -> Series:
    selection = Selection(Minutes(job.start, job.end))
    parts = selection.parts(store, job.files)
    afresh = is_unjudged(selection, parts, schedule)
    verdicts = find_duplicates(store, job.settings, job.files, selection, schedule) if afresh else None
    return count_parts(Counter(), selection, parts, schedule, verdicts)[0]


def _recount(store: FileStore, job: Unfinished) -> dict[str, Parts]:
    """By advertiser and minute, what the epoch would add to the valid counts of those whose counts it changes."""
    if job.start >= job.end:
        return {}
    if (epoch := job.epoch).needs_screening():
        exempt = screen_range(store, job.settings, job.files, epoch, 0, END_OF_LOG, job.start, job.end)
        epoch = replace(epoch, exempt=epoch.exempt + exempt)
    return _differences(_count(store, job, job.schedule), _count(store, job, [(0, epoch)]))


def _compare(
    store: FileStore,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    epoch: int,
    start: int,
    end: int,
    frozen: Sequence[Range],
) -> dict[str, Parts]:
    """The same for the exact minutes, from blocks. They are one part, under the number 0.

    The part is empty if the changes cancel out. They may yet lie under different prices and budgets.
    """
    shown = served_and_staged(blocks, schedule, epoch, start, end, frozen)
    found = defaultdict[str, Parts](dict, {split_key(key)[0]: {0: {}} for key in changed_campaigns(store, shown)})
    for sides in totals_by_campaign(store, shown):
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
