"""Exempts logged events that a plugin can't count: no leader has tried them, or it has come to fail since."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive.minutes import Minutes
from kestrel.archive.scan import END_OF_LOG, Selection
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import IDENTITY, PLUGIN, Epoch, Exemption, Schedule, without_reports
from kestrel.counting.guarded import CAP, DefinitionFailed
from kestrel.counting.schedule import epoch_ranges
from kestrel.counting.screening import retry, screen
from kestrel.partition.shard import Shard
from kestrel.settings import END_OF_TIME, Settings
from kestrel.slowpath.blame import LateRecordsFailed
from kestrel.slowpath.replay import screen_batches
from kestrel.slowpath.tail import select_tail
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import ExemptLogged, Record, readable
from kestrel.timeline.timeline import Timeline

Found = list[tuple[int, Exemption]]
"""Each with its epoch's number."""
REQUEST_EVENTS = 32
"""A definition that is too slow for a large batch may still have kept up with the small requests that it got."""

PATIENCE_S = 15.0
"""A leader whose plugin fails offers the lead to the others for this long, since its machine may be at fault."""
FORGOTTEN_S = 60.0
"""Failures that lie further apart are unrelated."""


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


def counted_live(timeline: Timeline) -> list[tuple[int, int, Epoch]]:
    """The minutes and epochs under which a fold calls plugins."""
    found = list(epoch_ranges(timeline.fold_schedule(), timeline.exact_until, END_OF_TIME))
    if (pending := timeline.pending) and pending.screened and timeline.level >= 8:  # Only then can it be suspended.
        found.append((timeline.closed_until, END_OF_TIME, pending.epoch))
    return [each for each in found if each[2].needs_screening()]


def retry_plugins(
    store: FileStore, scopes: Sequence[tuple[int, int, Epoch]], files: Sequence[FileRef], tail: Located | None
) -> list[tuple[int, str]]:
    """A worker's job. The epochs' plugins that would hang or end a node which counted these events."""
    failing: list[tuple[int, str]] = []
    for start, end, epoch in scopes:
        batches = _logged(store, files, tail, Minutes(start, end))
        failing += ((epoch.number, rule) for rule in sorted(retry(epoch, batches, start, end)))
    return failing


def judges_now(
    store: FileStore,
    scopes: Sequence[tuple[int, int, Epoch]],
    files: Sequence[FileRef],
    tail: Located,
    positions: Sequence[int],
) -> bool:
    """A worker's job. Whether the plugins give a verdict on each of these records, in a process of their own."""
    for start, end, epoch in scopes:
        for events in _logged(store, files, tail, Minutes(start, end)):
            some = events.take(np.isin(events.position(), positions)).exempting(epoch.exempt)
            if len(some) and screen(epoch, some, start, end, 0, are_saved=True, is_retrial=True):
                return False
    return True


def _logged(store: FileStore, files: Sequence[FileRef], tail: Located | None, minutes: Minutes) -> Iterator[Columns]:
    selection = Selection(minutes)
    yield from (selection.open(part).events() for part in selection.parts(store, files))
    if tail is not None:
        yield from select_tail(tail, Selection())


def suspending(timeline: Timeline, failing: Iterable[tuple[int, str]]) -> Found:
    """Gives up each epoch's plugin for all the records that no exact count includes."""
    found: Found = []
    for number, rule in failing:
        unarchived = Exemption(rule, timeline.archived + 1, END_OF_LOG, 0, END_OF_TIME)
        found += (number, unarchived), (number, replace(unarchived, first=0, start=timeline.exact_until))
    return found


def fails_everywhere(partition: Shard, rule: str) -> bool:
    """Notes that a plugin has failed here, and lets others lead. True once this replica has had to lead on."""
    partition.avoid_leading(f"{rule!r} fails on this node, so it lets others lead for a while")
    state, now = partition.state, partition.node.now().monotonic
    since, last = state.plugin_failing or (now, now)
    since = now if now > last + FORGOTTEN_S else since
    state.plugin_failing = (since, now) if partition.replica.leader else None
    return now >= since + PATIENCE_S and bool(partition.replica.leader)


def may_exempt(partition: Shard, found: Found) -> bool:
    """A definition may raise on how a batch is cut. A rule has judged these records, so the machine is suspected."""
    rules = [each.rule for _, each in found if not each.rule.startswith(PLUGIN)]
    return fails_everywhere(partition, rules[0]) if rules else bool(found)


def exempting(timeline: Timeline, found: Iterable[tuple[int, Exemption]]) -> ExemptLogged:
    return ExemptLogged(timeline.archived, timeline.switched, tuple(dict.fromkeys(found)))


def exempt(partition: Shard, found: Found) -> None:
    if may_exempt(partition, found):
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
        for low, high, epoch in _epochs_of(timeline, own.start, own.end):
            if any(plugin in (piece.plugin, *piece.rules.custom) for _, piece in epoch.pieces()):
                found.append((epoch.number, own.during(low, high)))
    found = [*dict.fromkeys(found)]
    numbers = sorted({number for number, _ in found})
    earlier = sum(len(without_reports(timeline.exempt.get(number, ()))) for number in numbers)
    if len(found) + earlier <= limits.RULE_EXEMPTIONS:
        return found
    deferred = [each for each in found if each[1].last <= timeline.archived and each[1].start < timeline.exact_until]
    return deferred + suspending(timeline, ((number, error.rule) for number in numbers))


def _epochs_of(timeline: Timeline, start: int, end: int) -> list[tuple[int, int, Epoch]]:
    """A fold also counts the open windows under a pending epoch."""
    found = list(epoch_ranges(timeline.schedule, start, end)) if start < end else []
    if timeline.level >= 8 and timeline.pending and (start := max(start, timeline.closed_until)) < end:
        found.append((start, end, timeline.pending.epoch))
    return found
