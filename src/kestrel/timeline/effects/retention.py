"""Changes of lateness and retention, and the expiry of old minutes."""

from collections import defaultdict

from msgspec import UNSET

from kestrel.counting.epoch import Exemption
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.timeline import records, unjudged
from kestrel.timeline.absences import inside
from kestrel.timeline.effects.common import drop_files
from kestrel.timeline.effects.exemptions import share_exemptions
from kestrel.timeline.effects.replays import forgo_before
from kestrel.timeline.lists import forgetting
from kestrel.timeline.prefix import Prefix


def configure(timeline: Prefix, record: records.Configure) -> bool:
    change = record.change
    if not change.follows(timeline.change):
        return False
    if record.lowers_floor and timeline.has_first_floor:
        timeline.floor = min(timeline.floor, max(change.floor, (timeline.time - change.retention_ms) // MINUTE_MS))
    if change.counts and timeline.own_counts_floor is None:
        timeline.own_counts_floor = timeline.floor
    announced = timeline.spread.announced  # Stripes close its windows under the old settings.
    timeline.settings = timeline.settings.after(change, announced.closed_until if announced else timeline.closed_until)
    timeline.change, timeline.configured = change, timeline.position
    if timeline.replay:  # A longer retention may admit late events to those minutes again.
        timeline.replay.final_until = 0
    return True


def expire(timeline: Prefix, record: records.Expire) -> bool:
    floor, counts_floor = record.floor, record.counts_floor
    if counts_floor is UNSET:
        counts_floor = floor if timeline.own_counts_floor is None else timeline.own_counts_floor
    elif not (timeline.own_counts_floor or 0) <= counts_floor <= timeline.counts_expirable(floor):
        return False
    is_counts_only = floor == timeline.floor and counts_floor > timeline.counts_floor
    if not (is_counts_only or _raise_floor(timeline, record)):
        return False
    if timeline.own_counts_floor is not None:
        timeline.own_counts_floor = counts_floor
    _drop_expired(timeline)
    return True


def _raise_floor(timeline: Prefix, record: records.Expire) -> bool:
    floor = record.floor
    if timeline.replay and timeline.replay.start < floor and not record.overtakes:
        return False
    # An event that is not yet archived was accepted after `archived_time`, so it lies above this limit.
    if not timeline.floor < floor <= timeline.expirable():
        return False
    if (replay := timeline.replay) and replay.start < floor:
        if not (record.spares and timeline.has_staged(replay, floor)):
            forgo_before(timeline, replay, floor)
        elif timeline.level >= 7 and any(
            block.epoch == replay.epoch.number and len(block.holders) == 1
            for block in timeline.select("block", max(timeline.floor, replay.start), floor)
        ):
            return False  # The leader waits for a draft's copies, but this one was staged after it had looked.
    timeline.floor = floor
    _keep_unjudged(timeline)
    return True


def _drop_expired(timeline: Prefix) -> None:
    floor, counts_floor = timeline.floor, timeline.counts_floor
    if not timeline.books:
        timeline.kept = counts_floor
    # Records just below the floor still decide which ones above it are duplicates.
    old = timeline.table.ending_by(timeline.settings.dedup_start(floor))
    kept = {"block": timeline.kept, "emptied": counts_floor}
    old = [file for file in old if file.end <= kept.get(file.kind, floor)]
    named = timeline.needed_lists() if any(file.kind == "list" for file in old) else ()
    drop_files(timeline, [file for file in old if file.kind != "incoming" and file.name not in named])
    timeline.spans = [span for span in timeline.spans if span.end > counts_floor]
    timeline.erased, timeline.nameless = (
        inside(each, counts_floor, END_OF_TIME) for each in (timeline.erased, timeline.nameless)
    )
    timeline.absent = {
        name: each
        for name, each in timeline.absent.items()
        if each.end > (counts_floor if each.owes_counts else floor) or name in timeline.files
    }
    while len(timeline.schedule) > 1 and timeline.schedule[1][0] <= timeline.kept:
        timeline.schedule[:2] = [(0, timeline.schedule[1][1])]
    if timeline.own_counts_floor is not None:
        timeline.schedule = forgetting(timeline.schedule, timeline.final_until)
    _forget_epochs(timeline)


def _keep_unjudged(timeline: Prefix) -> None:
    """The counts of expired minutes stay, or go into the books, and can still be invoiced."""
    until, marks = timeline.final_until, defaultdict(list)
    for each in timeline.still_judgeable() if timeline.counts_outlast else ():
        if each.start < until:
            marks[each.epoch].append(Exemption(each.rule, 0, 0, each.start, min(each.end, until), each.advertiser))
    for number, own in marks.items():
        unjudged.note(timeline.expired_unjudged, number, own)
    timeline.unjudged_from = until


def _forget_epochs(timeline: Prefix) -> None:
    oldest, reach = timeline.schedule[0][1].number, timeline.settings.dedup_start(timeline.final_until)
    aged = max((number for number, start in timeline.enforced.items() if start <= timeline.floor), default=0)
    timeline.enforced = {number: start for number, start in timeline.enforced.items() if number >= aged}
    timeline.changed = {number: names for number, names in timeline.changed.items() if number >= min(oldest, aged)}
    timeline.restated = {number: each for number, each in timeline.restated.items() if each.end > timeline.counts_floor}
    kept = {number: tuple(each for each in all_ if each.end > reach) for number, all_ in timeline.exempt.items()}
    timeline.exempt = {number: exempt for number, exempt in kept.items() if exempt}
    timeline.accepted = {number: each for number, each in timeline.accepted.items() if number in timeline.exempt}
    timeline.raised = {number: each for number, each in timeline.raised.items() if number >= oldest}
    share_exemptions(timeline)
