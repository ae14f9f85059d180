"""Retention beside an unfinished replay. Invoices get its credit for an expired minute only if it has staged that."""

from kestrel.cluster.view import ClusterView
from kestrel.epochs import orders
from kestrel.epochs.catching_up import first_owed
from kestrel.files.drafts import on_one_machine
from kestrel.partition.home import Home
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.slowpath.duties import cut_floor, longest_hold
from kestrel.timeline.epochs import Replay
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_duration

HOLD_WARNING_MINUTES = 60


def is_falling_behind(timeline: Timeline, replay: Replay) -> bool:
    """Whether minutes will soon expire whose late events it may not have counted. It could not keep those minutes."""
    soon = max(timeline.expirable() - longest_hold(timeline.settings) // 2, cut_floor(timeline))
    return timeline.counts_outlast and max(replay.start, replay.final_until) < soon


def is_paused(order: orders.Order, timeline: Timeline, replay: Replay) -> bool:
    """A pause doesn't stop the round without which a staged or activated replay would lose its oldest minutes."""
    return order.paused and not ((replay.rounds or order.activated) and is_falling_behind(timeline, replay))


def forgone_until(timeline: Timeline, number: int, ordered_from: int) -> int:
    """Where a replay now begins, if it has lost minutes whose counts still matter. Otherwise 0."""
    if (replay := timeline.replay) and replay.epoch.number == number:
        if replay.forgone_until:
            return replay.forgone_until
        start = replay.start
    else:
        start = timeline.floor if number > timeline.last_replay else 0
    if not timeline.counts_outlast or start <= ordered_from:
        return 0
    may_be_filed = bool(timeline.books) and ordered_from < timeline.kept
    return start if may_be_filed or timeline.counted_ranges(ordered_from, start) else 0


def first_awaited(view: ClusterView, partition: Home) -> int:
    """The first minute that must not expire for now."""
    timeline = partition.timeline
    owed = first_owed(view, partition, timeline.expirable())[0] if timeline.counts_outlast else END_OF_TIME
    held = max(owed, timeline.expirable() - longest_hold(timeline.settings))
    return min(awaited_by_cut(view, partition)[0], held, _first_uncopied(view, timeline))


def _first_uncopied(view: ClusterView, timeline: Timeline) -> int:
    """Staged counts that only one machine has could not be made again once their raw records had expired."""
    if not (timeline.replay and timeline.counts_outlast):
        return END_OF_TIME
    first = min((block.start for block in on_one_machine(timeline, view.machine_of)), default=END_OF_TIME)
    return max(first, timeline.replay.start)


def awaited_by_cut(view: ClusterView, partition: Home) -> tuple[int, int]:
    """The first minute that a cut must leave for now, and the epoch that has yet to recount it."""
    timeline = partition.timeline
    cut, replay, waits = cut_floor(timeline), timeline.replay, [(END_OF_TIME, 0)]
    is_overdue = timeline.expirable() - cut >= longest_hold(timeline.settings)
    if not timeline.counts_outlast or cut <= timeline.floor or is_overdue:
        return waits[0]
    waits.append(first_owed(view, partition, cut))
    for due in orders.after(view, timeline.last_replay):
        # Also one that has ended, since a log that has gone back must carry it out again.
        if due.activated and not due.abandoned and due.replay_from is not None:
            waits.append((due.replay_from, due.epoch.number))
    if replay:
        order = orders.known(view, replay.epoch.number)
        if order is None or order.activated:
            is_safe = timeline.has_staged(replay, cut)
        else:  # One that can be previewed may be activated at any moment.
            is_safe = not replay.rounds or timeline.has_staged(replay, cut)
        if not is_safe:
            waits.append((replay.start, replay.epoch.number))
    return min(waits) if min(waits)[0] < cut else waits[0]


def describe_hold(view: ClusterView, partition: Home) -> list[str]:
    """For status. A replay that reaches back to the floor holds it from the start, which is not worth a warning."""
    timeline = partition.timeline
    replay, most = timeline.replay, longest_hold(timeline.settings)
    if number := awaited_by_cut(view, partition)[1]:
        is_beside = number == first_owed(view, partition, cut_floor(timeline))[1]
        first = replay.epoch.number if replay and not is_beside else number
        advice = "let it finish" if first == number else f"it follows epoch {first}, so let that finish"
        return [
            f"the cut of retention waits, for {format_duration(most * MINUTE_MS)} at most, for the unfinished epoch "
            f"{number}, whose credit invoices could not get otherwise; {advice}, or cancel it"
        ]
    if replay is None or (held := timeline.expirable() - replay.start) <= min(HOLD_WARNING_MINUTES, most // 2):
        return []
    what = "is expiring the oldest raw records of" if held >= most else "is waiting for"
    return [
        f"retention {what} the unfinished epoch {replay.epoch.number}, which can hold it back by "
        f"{format_duration(most * MINUTE_MS)} at most; activate, resume or cancel the epoch"
    ]
