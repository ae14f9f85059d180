"""What a replay's switch does to each advertiser's billable counts. It runs in a worker, just before the switch."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import chain, islice, zip_longest
from operator import add
from typing import Any

from msgspec.structs import replace

from kestrel.counting.epoch import Schedule
from kestrel.counting.schedule import replay_end
from kestrel.epochs.changed_minutes import with_minutes
from kestrel.epochs.changed_types import with_types
from kestrel.slowpath.comparing import compare
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Restatement

CAMPAIGNS = 10_000
"""Kept for one replay in one partition, since they are part of every checkpoint."""

_NOTHING = (0, 0, 0, 0)
_Row = tuple[str, str, tuple[int, ...]]
"""An advertiser, a campaign, and its valid impressions and clicks before and then after."""


def only_changed(restatement: Restatement) -> Restatement:
    counts = {name: restatement.counts[name] for name in restatement.campaigns}
    return replace(restatement, counts=counts, types={k: own for k, own in restatement.types.items() if k in counts})


def restate_with_later(
    store: FileStore, first: Restatement, blocks: Sequence[FileRef], schedule: Schedule, number: int, *scope: Any
) -> Restatement:
    """Adds to a result of `compare_totals` the few blocks, served and staged, that were written after it."""
    counts, campaigns, abridged = dict(first.counts), dict(first.campaigns), set(first.abridged)
    room = CAMPAIGNS - sum(map(len, campaigns.values()))
    for name, campaign, before, after, has_changed in compare(store, blocks, schedule, number, *scope):
        row = (*before[:2], *after[:2])
        counts[name] = _sum(counts.get(name, _NOTHING), row)
        if campaign in campaigns.get(name, ()):
            campaigns[name][campaign] = _sum(campaigns[name][campaign], row)
        elif has_changed:
            listed = campaigns.setdefault(name, {})
            if name not in first.counts and room > 0:
                listed[campaign], room = row, room - 1
            else:  # Its earlier counts were not kept.
                abridged.add(name)
    restated = replace(first, counts=counts, campaigns=campaigns, abridged=tuple(sorted(abridged)))
    restated = with_types(store, restated, blocks, schedule, number, *scope)
    return only_changed(with_minutes(store, restated, blocks, schedule, number, *scope))


def _sum(one: tuple[int, ...], other: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(map(add, one, other))


def compare_totals(
    store: FileStore,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    number: int,
    start: int,
    end: int,
    frozen: Sequence[Range] = (),
) -> Restatement:
    """With the totals of unchanged advertisers too.

    If there isn't room for every changed campaign, advertisers take turns to list their most changed one.
    """
    totals: dict[str, tuple[int, ...]] = {}
    changed, candidates = Counter[str](), list[_Row]()
    for advertiser, campaign, before, after, has_changed in compare(
        store, blocks, schedule, number, start, end, frozen
    ):
        counts = (*before[:2], *after[:2])
        totals[advertiser] = _sum(totals.get(advertiser, _NOTHING), counts)
        if has_changed:
            changed[advertiser] += 1
            candidates.append((advertiser, campaign, counts))
            if len(candidates) > 4 * CAMPAIGNS:  # Further rows can't give a turn to one that has none now.
                candidates = _most_changed_in_turns(candidates)
    campaigns: dict[str, dict[str, tuple[int, ...]]] = {advertiser: {} for advertiser in sorted(changed)}
    for advertiser, campaign, counts in _most_changed_in_turns(candidates):
        campaigns[advertiser][campaign] = counts
    abridged = tuple(name for name, listed in campaigns.items() if len(listed) < changed[name])
    restated = Restatement(start, min(end, replay_end(schedule, number)), totals, campaigns, abridged)
    restated = with_types(store, restated, blocks, schedule, number, start, end, frozen)
    return with_minutes(store, restated, blocks, schedule, number, start, end, frozen)


def _most_changed_in_turns(rows: list[_Row]) -> list[_Row]:
    """Up to `CAMPAIGNS` rows. Advertisers take turns to give their most changed campaign."""
    own: dict[str, list[_Row]] = defaultdict(list)
    for row in rows:
        own[row[0]].append(row)
    turns = zip_longest(*(sorted(own[advertiser], key=_most_changed) for advertiser in sorted(own)))
    return list(islice(filter(None, chain.from_iterable(turns)), CAMPAIGNS))


def _most_changed(row: _Row) -> tuple[int, str]:
    _, campaign, (old_impressions, old_clicks, impressions, clicks) = row
    return -abs(impressions - old_impressions) - abs(clicks - old_clicks), campaign
