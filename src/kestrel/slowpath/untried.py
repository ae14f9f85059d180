"""Exempts logged events that a plugin's definition can't count: no leader has tried them, or not in that batch."""

from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive.scan import END_OF_LOG, Selection
from kestrel.counting.epoch import IDENTITY, Exemption, Schedule
from kestrel.counting.guarded import CAP, DefinitionFailed
from kestrel.counting.schedule import epoch_ranges
from kestrel.partition.shard import Shard
from kestrel.settings import END_OF_TIME, Settings
from kestrel.slowpath.blame import LateRecordsFailed
from kestrel.slowpath.replay import screen_batches
from kestrel.slowpath.tail import select_tail
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.timeline.records import ExemptLogged, Record, readable
from kestrel.timeline.timeline import Timeline

Found = list[tuple[int, Exemption]]
"""Each with its epoch's number."""
REQUEST_EVENTS = 32
"""A definition that is too slow for a large batch may still have kept up with the small requests that it got."""


def screen_tail(store: FileStore, settings: Settings, schedule: Schedule, tail: Located) -> Found:
    found: Found = []
    for events in select_tail(tail, Selection()):
        first, last = events.position()[[0, -1]].tolist()
        for start, end, epoch in epoch_ranges(schedule, *settings.dedup_reach(*events.span)):
            if epoch.has_plugin():
                exempt = screen_batches([events], settings, epoch, first - 1, last, start, end)
                if any(each.first < each.last for each in exempt):
                    rows = np.array_split(np.arange(len(events), dtype=np.int32), -(-len(events) // REQUEST_EVENTS))
                    exempt = screen_batches(map(events.pick, rows), settings, epoch, first - 1, last, start, end)
                found += [(epoch.number, each) for each in exempt if not each.raised]
    return found


def exempting(timeline: Timeline, found: Iterable[tuple[int, Exemption]]) -> ExemptLogged:
    return ExemptLogged(timeline.archived, timeline.switched, tuple(dict.fromkeys(found)))


def exempt(partition: Shard, found: Found) -> None:
    if found:
        append_unserved(partition, exempting(partition.timeline, found))


def append_unserved(partition: Shard, record: Record) -> None:
    """If this replica leads. Without a fast path, it can't `propose`."""
    if (leader := partition.replica.leader) and leader.accepting(now := partition.node.now()):
        leader.append(now, leader.stamp(now), readable(record, partition.timeline.level))
        partition.node.replication.wake(partition)


def at_fault(timeline: Timeline, error: DefinitionFailed) -> Found:
    """The batch's records, under each epoch that calls the code on them. No exact count changes by that."""
    reach = timeline.settings.dedup_minutes if error.rule.endswith(IDENTITY) else 0
    plugin = error.rule.removesuffix(IDENTITY).removesuffix(CAP)
    found: Found = []
    for position, minute, advertiser in error.records:
        own = Exemption(error.rule, position, position, minute - reach, minute + 1 + reach, advertiser)
        is_counted = position <= timeline.archived and not isinstance(error, LateRecordsFailed)
        if is_counted and own.start < timeline.exact_until:
            # Exact minutes depend on this record. So an identity is suspended in the other minutes that would read it.
            own = Exemption(error.rule, 0, END_OF_LOG, timeline.exact_until, own.end)
        for low, high, epoch in epoch_ranges(timeline.schedule, own.start, own.end) if own.start < own.end else ():
            if any(piece.plugin == plugin for _, piece in epoch.pieces()):
                found.append((epoch.number, own.during(low, high)))
    found = [*dict.fromkeys(found)]
    numbers = sorted({number for number, _ in found})
    if len(found) + sum(len(timeline.exempt.get(number, ())) for number in numbers) <= limits.RULE_EXEMPTIONS:
        return found
    unarchived = Exemption(error.rule, timeline.archived + 1, END_OF_LOG, 0, END_OF_TIME)
    inexact = replace(unarchived, first=0, start=timeline.exact_until)
    deferred = [each for each in found if each[1].last <= timeline.archived and each[1].start < timeline.exact_until]
    return deferred + [(number, each) for number in numbers for each in (unarchived, inexact)]
