"""A replay counts history again under a new epoch, out of sight, and then switches to it at once."""

from kestrel.counting.caught import added
from kestrel.counting.epoch import Epoch
from kestrel.counting.schedule import replay_end
from kestrel.limits import RESTATEMENTS
from kestrel.settings import END_OF_TIME
from kestrel.timeline import records
from kestrel.timeline.absences import keeping, outside
from kestrel.timeline.effects.block_lists import end_lack_of_lists, has_lists, keep_lists
from kestrel.timeline.effects.common import add_files, drop_files, govern, mark_span, note_changed
from kestrel.timeline.effects.exemptions import add_earlier_exemptions, add_exemptions, note_raised
from kestrel.timeline.epochs import Replay, during
from kestrel.timeline.files import FileRef
from kestrel.timeline.prefix import Prefix


def begin(timeline: Prefix, record: records.BeginEpoch) -> bool:
    if not has_lists(timeline, record, record.epoch):
        return False
    number = record.epoch.number
    if timeline.replay or (number > timeline.in_force.number if record.catches_up else number <= timeline.last_replay):
        return False
    if not record.catches_up:
        timeline.last_epoch, timeline.last_replay, timeline.replayed_events = (
            max(timeline.last_epoch, number),
            number,
            0,
        )
    start = END_OF_TIME if record.replay_from is None else max(record.replay_from, timeline.floor)
    timeline.replay = Replay(timeline.with_exemptions(record.epoch), start, catches_up=record.catches_up)
    bound_replay(timeline)
    return True


def stage(timeline: Prefix, record: records.Staged) -> bool:
    if (replay := _replay_of(timeline, record.epoch)) is None:
        return False
    if record.after != replay.counted or not record.after <= record.through <= timeline.archived:
        return False
    if replay.done and record.through != replay.through:
        return False
    if not any(start <= record.start < record.end <= end for start, end in replay.gaps()):
        return False
    replay.through = record.through
    replay.cover(record.start, record.end)
    replay.events += record.events
    replay.caught = added(replay.caught, record.caught)
    if record.exempt:
        exempt = during(record.exempt, 0, replay.governs or END_OF_TIME)
        add_exemptions(timeline, record.epoch, note_raised(timeline, record.epoch, exempt))
    add_files(timeline, record.files)
    if not replay.gaps():
        replay.end_round()
        if timeline.configured <= record.through:
            replay.final_until = max(replay.final_until, record.final_until)
    return True


def activate(timeline: Prefix, record: records.Activate) -> bool:
    if (replay := _replay_of(timeline, record.epoch)) is None:
        return False
    if replay.governs is not None:
        return False
    replay.governs = timeline.settings.first_unreached(timeline.time)
    govern(timeline, replay.governs, replay.epoch)
    if replay.start >= replay.governs:
        timeline.replay = None
    return True


def switch(timeline: Prefix, record: records.Switch) -> bool:
    if (replay := _replay_of(timeline, record.epoch)) is None or not has_lists(timeline, record, replay.epoch):
        return False
    if replay.governs is None or timeline.exact_until < replay.governs or replay.counted != timeline.archived:
        return False
    if timeline.deferred:  # The replay has counted those records, and the next step would count them again.
        return False
    if replay.start >= replay.governs:  # Retention has passed all its minutes.
        _drop_replay(timeline, replay)
        return True
    _change_epoch(timeline, replay.epoch, replay.start, replay.governs, record)
    drop_files(timeline, _replaced_blocks(timeline, replay.start, replay.governs))
    timeline.replay = None
    if not replay.catches_up:
        timeline.replayed_events = replay.events
    return True


def catch_up(timeline: Prefix, record: records.CaughtUp) -> bool:
    number, start, end = record.epoch.number, record.start, record.end
    if (record.through, record.switched) != (timeline.archived, timeline.switched) or timeline.deferred:
        return False
    if not timeline.floor <= start < end <= timeline.exact_until or end != replay_end(timeline.schedule, number):
        return False
    if _replay_of(timeline, number) or not timeline.holds(record.epoch.list_files()):
        return False
    if exempt := note_raised(timeline, number, record.exempt):
        add_earlier_exemptions(timeline, number, exempt)
    replaced = _replaced_blocks(timeline, start, end)
    add_files(timeline, record.files)
    _change_epoch(timeline, timeline.with_exemptions(record.epoch), start, end, record)
    drop_files(timeline, replaced)
    bound_replay(timeline)
    return True


def _change_epoch(
    timeline: Prefix, epoch: Epoch, start: int, until: int, record: records.Switch | records.CaughtUp
) -> None:
    frozen, before = timeline.frozen(), timeline.schedule
    keep_lists(timeline, epoch.list_files())
    govern(timeline, start, epoch)
    timeline.schedule = keeping(frozen, before, [*timeline.schedule, *(item for item in before if item[0] >= until)])
    end_lack_of_lists(timeline, start, until)
    note_changed(timeline, epoch.number, record.changed)
    if record.restated and record.restated.counts:
        timeline.restated = dict([*timeline.restated.items(), (epoch.number, record.restated)][-RESTATEMENTS:])
    for low, high in outside(frozen, max(start, timeline.counts_floor), until):
        mark_span(timeline, low, high, timeline.archived, "epoch")
    timeline.switched = timeline.position


def _replaced_blocks(timeline: Prefix, start: int, until: int) -> list[FileRef]:
    """Those within the minutes, unless the unfinished replay has staged them, or frozen minutes keep them."""
    staged, frozen = timeline.replay and timeline.replay.epoch.number, timeline.frozen()
    within = [f for f in timeline.select("block") if f.epoch != staged and start <= f.start and f.end <= until]
    return [file for file in within if not any(file.overlaps(*minutes) for minutes in frozen)]


def forgo(timeline: Prefix, record: records.Forgo) -> bool:
    if (replay := _replay_of(timeline, record.epoch)) is None:
        return False
    forgo_before(timeline, replay, max(replay.start, timeline.floor))
    return True


def cancel(timeline: Prefix, record: records.Cancel) -> bool:
    if (replay := _replay_of(timeline, record.epoch)) is None:
        return False
    number = replay.epoch.number
    governs = any(epoch.number == number for _, epoch in timeline.schedule)
    if replay.start < END_OF_TIME and governs and not record.abandons:
        return False
    _drop_replay(timeline, replay)
    if replay.start < END_OF_TIME and not governs:
        timeline.exempt.pop(number, None)
        timeline.raised.pop(number, None)
    return True


def bound_replay(timeline: Prefix) -> None:
    """A replay ends where its own epoch, or a newer one, has taken over the open windows."""
    if (replay := timeline.replay) and (end := replay_end(timeline.schedule, replay.epoch.number)) < END_OF_TIME:
        replay.governs = end
        if replay.start >= end:
            _drop_replay(timeline, replay)


def forgo_before(timeline: Prefix, replay: Replay, floor: int) -> None:
    if timeline.counts_outlast and replay.rounds and timeline.counted_ranges(replay.start, floor):
        replay.forgone_until = floor
    replay.begin_at(floor)


def _replay_of(timeline: Prefix, number: int) -> Replay | None:
    return timeline.replay if timeline.replay and timeline.replay.epoch.number == number else None


def _drop_replay(timeline: Prefix, replay: Replay) -> None:
    timeline.replay, number = None, replay.epoch.number
    if not any(epoch.layer == number for _, epoch in timeline.schedule):
        drop_files(timeline, [file for file in timeline.select("block") if file.epoch == number])
