"""What a replay's switch does to each advertiser's billable counts. It runs in a worker, just before the switch."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import chain, islice, zip_longest

from kestrel.counting.epoch import Schedule
from kestrel.counting.schedule import replay_end
from kestrel.slowpath.replay import compare
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Restatement

CAMPAIGNS = 10_000
"""Kept for one replay in one partition, since they are part of every checkpoint."""

_Row = tuple[str, str, tuple[int, ...]]
"""An advertiser, a campaign, and its valid impressions and clicks before and then after."""


def restate(
    store: FileStore,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    number: int,
    start: int,
    end: int,
    frozen: Sequence[Range] = (),
) -> Restatement:
    """If there isn't room for every changed campaign, advertisers take turns to list their most changed one."""
    totals: dict[str, tuple[int, ...]] = defaultdict(lambda: (0, 0, 0, 0))
    changed: dict[str, list[_Row]] = defaultdict(list)
    for (advertiser, campaign), before, after in compare(store, blocks, schedule, number, start, end, frozen):
        counts = (*before[:2], *after[:2])
        totals[advertiser] = tuple(map(sum, zip(totals[advertiser], counts, strict=True)))
        if before != after:
            changed[advertiser].append((advertiser, campaign, counts))
    campaigns: dict[str, dict[str, tuple[int, ...]]] = {advertiser: {} for advertiser in sorted(changed)}
    turns = zip_longest(*(sorted(changed[advertiser], key=_most_changed) for advertiser in campaigns))
    for advertiser, campaign, counts in islice(filter(None, chain.from_iterable(turns)), CAMPAIGNS):
        campaigns[advertiser][campaign] = counts
    abridged = tuple(name for name, listed in campaigns.items() if len(listed) < len(changed[name]))
    end = min(end, replay_end(schedule, number))
    return Restatement(start, end, {name: totals[name] for name in campaigns}, campaigns, abridged)


def _most_changed(row: _Row) -> tuple[int, str]:
    _, campaign, (old_impressions, old_clicks, impressions, clicks) = row
    return -abs(impressions - old_impressions) - abs(clicks - old_clicks), campaign
