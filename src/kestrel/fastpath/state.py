"""What one replica has made of its committed log: the timeline always, and the fast path once it is warm."""

import logging
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel import levels
from kestrel.archive.keys import NOTHING, Loaded
from kestrel.counting.batches import Bodies, unpacked_size
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter, supports_all
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.fold import ECHOES_LATE, LATE, Fold
from kestrel.counting.guarded import DefinitionFailed
from kestrel.counting.identities import OwnIds, own_ranges
from kestrel.counting.ids import Ids, Lookup
from kestrel.counting.opening import StillOpening
from kestrel.counting.schedule import applying_from, between
from kestrel.counting.screening import CALL_EVENTS
from kestrel.counting.tallies import Tallies
from kestrel.errors import Unavailable
from kestrel.fastpath.feed import ChangeFeed
from kestrel.fastpath.runs import read_runs_now
from kestrel.fastpath.striped_counts import StripedCounts
from kestrel.log.entry import Entry, Snapshot
from kestrel.settings import MINUTE_MS, Settings
from kestrel.timeline.records import (
    Book,
    Cutover,
    Enforce,
    Exempt,
    Exported,
    Gathered,
    Opened,
    Placed,
    Record,
    Restore,
    Rewrite,
    Sealed,
    Staged,
)
from kestrel.timeline.timeline import Timeline

log = logging.getLogger(__name__)

STEP_BYTES, STEP_EVENTS = 96 << 20, 750_000
"""The most log that one step of the slow path takes on. A short event takes ten times its size in a step's memory."""
SPREAD_STEPS = 3
"""A spread partition that has fallen behind takes this many times as much. Each of its steps costs messages and
files for every stripe, so it catches up sooner by taking fewer."""
WEIGHED_FROM_BYTES = 2 * STEP_BYTES
"""The size of late events matters only in a backlog. Below this one, they are taken to be of their entry's average."""
STEP_EVERY_MS = 30_000
OVERDUE_CLOSING_MS = 75_000
"""An idle partition leaves its step to the next closing, unless log time stands still for this long."""
LATE_CLOSING_MS = 2000
CLEAR_AHEAD_MS = 1500
CLEARED_STEPS = 1 / 4
"""Halfway from the last step to a closing, or this long before it, that much log gets a step of its own.
Windows then wait only for a short one, and partitions don't all take a long one at the same moment."""
AMEND_EVERY_MS = 10_000
QUIET_BYTES = 256 << 10
QUIET_AMEND_EVERY_MS = 1000
"""A step costs a nearly idle partition next to nothing, so its late events need not wait."""
IDLE_AFTER_MS = 400
"""Nor need they once events have stopped coming, as at the end of an import."""
TRICKLE_ENTRIES = 8
TRICKLE_GAP_MS = 2000
"""Late events in that many entries, each this near the last, are a trickle. A step for each would never end."""
TRICKLE_ENDS_AFTER_GAPS = 5
GROUP_BYTES = 1 << 20
"""The most that is folded in one call, as plain rows. Larger groups no longer fit a core's cache."""


class Mark(NamedTuple):
    """The end of an entry, with running totals."""

    position: int
    time: int
    bytes: int
    events: int
    beside: int = 0
    """Those of the events that went to another stripe than their round's fullest."""


class _Late(NamedTuple):
    """The late events of the entry that ends at a position."""

    position: int
    events: int
    bytes: int


class Bounds(NamedTuple):
    """One step of the slow path: it archives the positions (after, through] and closes the windows before a minute."""

    after: int
    through: int
    through_time: int
    close_until: int


class _Prepared(NamedTuple):
    positions: tuple[int, int]
    columns: Columns
    lookup: Lookup


class Judged(NamedTuple):
    """A group of entries that has passed a fold's first stage."""

    fold: Fold
    columns: Columns
    verdicts: NDArray[np.uint8]


@dataclass
class Recount:
    """The open windows under another epoch. It gets each further entry, while others add what came before."""

    epoch: int
    counter: Counter
    own_ids: OwnIds | None = None
    """Only if the epoch has an identity of its own."""
    backlog: deque[tuple[Entry, NDArray[np.uint8]]] | None = None
    """Entries, with their flags, that wait until `own_ids` has all earlier records."""
    has_stripes: bool = False
    """Whether `counter` has been made a follower of the stripes' sum."""
    ready: bool = False

    def add(self, columns: Columns, flags: NDArray[np.uint8], closed_until: int, schedule: Schedule) -> None:
        flags = self.own_ids.flags(columns, flags, closed_until, schedule) if self.own_ids else flags
        self.counter.add(columns, schedule, np.logical_not(flags))


_NO_RULES = Epoch(0)
_ROUTINE = Book | Exempt | Exported | Gathered | Placed | Rewrite | Sealed | Staged
"""The records that change nothing about epochs or folds."""


def _positions(entries: Sequence[Entry]) -> tuple[int, int]:
    return entries[0].position, entries[-1].position


def calls_plugins(timeline: Timeline) -> bool:
    """Whether counting its open windows may call custom rules, or a plugin's definition."""
    pending = [(0, timeline.pending.epoch)] if timeline.pending else []
    return any(epoch.needs_screening() for _, epoch in (*between(timeline.schedule, timeline.exact_until), *pending))


class State:
    def __init__(
        self, settings: Settings, snapshot: Snapshot | Timeline | None, first_level: int = levels.NEWEST
    ) -> None:
        restored = Timeline.restore(snapshot) if isinstance(snapshot, Snapshot) else snapshot
        self.timeline = restored or Timeline(settings, level=first_level)
        self._fold: Fold | None = None
        self.striped = StripedCounts(self.timeline)
        self.feed = ChangeFeed(self.timeline)
        self.recount: Recount | None = None
        self._own_ids: OwnIds | None = None
        self._outdated_from: int | None = None
        """From this minute on, the fold's counts lack an `Enforce` that came before its recount was ready."""
        self._verdicts: list[tuple[int, NDArray[np.uint8]]] = []
        """(position, flags) for each unarchived entry of events, so that a recount needs no ids."""
        self._inherited_through: int | None = None
        """The fold has the stripes' ids up to this position."""
        self.keys = NOTHING
        """The ids that this log has inherited, until its first step."""
        self.hurry_until = 0
        """The events up to this position are to be archived at once."""
        self.differences = 0
        """How often the two paths have disagreed here. Anything but 0 is a bug."""
        self._comparing: deque[tuple[Iterator[int | None], int]] = deque()
        self.able = True
        """Whether this node has every version of the definition, and every custom rule, that governs a window."""
        self.able_to_replay = True
        """The same for the unfinished replay, on which live counting does not depend."""
        self.able_to_recount = True
        """The same for the pending epoch."""
        self.shortage = ""
        """What kept the last review from finding that out, if anything did."""
        self.is_opening = False
        """That was only a plugin which is loading its data, as it does on every replica."""
        self.dropped_lists: list[str] = []
        self.retried: int | None = None
        """Up to here, this node's trial has shown that plugins still judge the logged events. It calls none before."""
        self.inherited = 0
        self._plugins: set[str] = set()
        self._plugin_dropped = 0
        """Where one was last needed. A step is due, since replicas that restart from an older checkpoint need it."""
        self._review_epochs()
        self._marks = [Mark(self.timeline.archived, self.timeline.archived_time, 0, 0)]
        self._late: list[_Late] = []
        """The entries with late events that the slow path has yet to count."""
        self._late_events = self._late_bytes = 0
        self._trickle: deque[int] = deque(maxlen=TRICKLE_ENTRIES)
        """The log times of the latest such entries, counted or not, as far back as they came in close succession."""
        self._prepared: _Prepared | None = None
        self.decoded: Callable[[Entry], Columns | None] = lambda _: None
        """An entry's events, if its leader still has them from before it wrote it."""
        self.judged: Judged | None = None
        """Set only while the entries that `judging` was given are applied."""
        self.tried = 0
        """The entries up to `inherited` may be from an earlier release. Those up to `tried` were tried here."""
        self.plugin_failing: tuple[float, float] | None = None
        """When a plugin first and last failed here while this replica led."""

    @property
    def fold(self) -> Fold | None:
        """The fast path, if there is one and its counts are those of the timeline's epochs."""
        return self._fold if self._outdated_from is None else None

    @fold.setter
    def fold(self, fold: Fold | None) -> None:
        """A new fold must have the stripes' counts so far."""
        if self._fold:
            self.striped.drop_follower(self._fold.counter)
        self._fold, self.recount, self._own_ids, self._inherited_through = fold, None, None, None
        if fold:
            self.striped.current.followers.add(fold.counter)

    def inherit(self, ids: Ids, through: int) -> None:
        """With the ids of all that its stripes have saved, a home's fold outlasts the `Opened` that ends them."""
        if self._fold:
            self._fold.ids.absorb(ids)
            self._inherited_through = through

    def take_keys(self) -> Loaded:
        keys, self.keys = self.keys, NOTHING
        return keys

    @property
    def folding(self) -> Fold | None:
        """The fast path, even while its counts wait for a recount."""
        return self._fold

    @property
    def position(self) -> int:
        """The last entry read. After a restart it trails the timeline, whose checkpoint is ahead of the archive."""
        return self._marks[-1].position

    @property
    def needs_trial(self) -> bool:
        return self.has_untried_events or self.needs_retrial

    @property
    def needs_retrial(self) -> bool:
        """Whether it has since applied entries from before its start, whose plugins may have come to crash."""
        is_behind = self.retried is not None and self.retried < min(self.position, self.inherited)
        return is_behind and calls_plugins(self.timeline)

    def pass_retrial(self, position: int) -> None:
        self.retried = position
        self._review_epochs()

    @property
    def has_untried_events(self) -> bool:
        """Whether a fold could meet an event that was written before leaders tried plugins' definitions."""
        timeline = self.timeline
        # Only a release that tries them notes advertisers, and only once its leader has a fold.
        if timeline.advertisers or max(self.tried, timeline.archived) >= min(self.position, self.inherited):
            return False
        return any(epoch.has_plugin() for _, epoch in timeline.schedule)

    @property
    def unarchived_bytes(self) -> int:
        return self._marks[-1].bytes - self._marks[0].bytes

    @property
    def backlog_bytes(self) -> int:
        """The most of those that lie in one era, and so in one log."""
        ends = (self.mark_at(era.until) for era in self.timeline.spread.retiring)
        return max(end.bytes - start.bytes for start, end in pairwise([self._marks[0], *ends, self._marks[-1]]))

    @property
    def ungathered_bytes(self) -> int:
        """Only a stripe's events wait for a round."""
        return 0

    @property
    def total_bytes(self) -> int:
        """Of all events since this state was made. Only differences mean anything."""
        return self._marks[-1].bytes

    @property
    def unarchived_steps(self) -> float:
        """How many full steps of one log the unarchived events would fill."""
        return self._steps_until(self._marks[-1])

    def _steps_until(self, mark: Mark, start: Mark | None = None, logs: float = 1) -> float:
        """The bytes are those of the largest part. The events are divided by `logs`, unless one part may have more."""
        start = start or self._marks[0]
        events = mark.events - start.events
        most = max(events / logs, events - (mark.beside - start.beside))
        return max((mark.bytes - start.bytes) / STEP_BYTES, most / STEP_EVENTS)

    def _longest_step(self, start: Mark, scale: float) -> int:
        """The index of the mark where it ends. However many stripes there are, each may get a full step's events."""
        size = partial(
            self._steps_until, start=start, logs=max(1, len(self.timeline.spread.archiving.stripes) / SPREAD_STEPS)
        )
        return bisect_right(self._marks, scale * self.steps_at_once, key=size) - 1

    @property
    def steps_at_once(self) -> int:
        return SPREAD_STEPS if self.timeline.spread.stripes or self.timeline.spread.resize else 1

    @property
    def is_hurried(self) -> bool:
        return self.timeline.archived < self.hurry_until <= self.position and self.unarchived_events > 0

    @property
    def unarchived_events(self) -> int:
        return self._marks[-1].events - self._marks[0].events

    @property
    def pending_events(self) -> int:
        deferred = self.timeline.deferred
        return self._late_events + (deferred.file.rows if deferred else 0)

    @property
    def late_share(self) -> float:
        """Of the unarchived bytes. An import's events may be a thousand times as large as the live ones."""
        return self._late_bytes / max(1, self.unarchived_bytes)

    @property
    def closing_lag_ms(self) -> int:
        """For how long the oldest closed window has waited to become exact, while the partition was running.

        Downtime closes all its windows at once, and leaves no backlog that would be a reason to refuse events.
        """
        timeline = self.timeline
        if not timeline.closings:
            return 0
        newest = timeline.closed_until * MINUTE_MS + timeline.settings.lateness_ms
        return (len(timeline.closings) - 1) * MINUTE_MS + max(0, timeline.time - newest)

    @property
    def awaits_step(self) -> bool:
        """Whether a window waits for the slow path, or is about to."""
        return bool(self.timeline.closings) or self._closes_within(CLEAR_AHEAD_MS // 2)

    @property
    def is_step_overdue(self) -> bool:
        """Whether a window has waited long for the slow path, or new rules or a second step's worth of log wait."""
        is_late = self.closing_lag_ms > LATE_CLOSING_MS
        return is_late or self.timeline.archived < self.hurry_until or self.unarchived_steps > 2

    def _closes_within(self, milliseconds: int) -> bool:
        timeline = self.timeline
        return timeline.settings.closed_until(timeline.time + milliseconds) > timeline.closed_until

    def has_archived(self, position: int) -> bool:
        """Whether every event up to the position is in the archive."""
        return self.timeline.archived >= position or (self.position >= position and not self.unarchived_events)

    def entry_end_before(self, position: int) -> int:
        """The last unarchived entry's end at or before `position`, or else the archive's."""
        return self.mark_at(position).position

    def mark_at(self, position: int) -> Mark:
        return self._marks[max(0, bisect_right(self._marks, position, key=lambda mark: mark.position) - 1)]

    def stretch_end(self, after: int, limit: int, most_bytes: int) -> Mark:
        """The last entry up to `limit` that fits, or else the first one with events."""
        marks, start = self._marks, self.mark_at(after)
        index = bisect_right(marks, start.bytes + most_bytes, key=lambda mark: mark.bytes) - 1
        if marks[index].bytes == start.bytes and index + 1 < len(marks):
            index += 1
        return min(marks[index], self.mark_at(limit))

    def last_events_by(self, position: int) -> int:
        """Where the last unarchived entry of events up to the position ends, or else the archive."""
        marks = self._marks
        return marks[bisect_left(marks, self.mark_at(position).events, key=lambda mark: mark.events)].position

    def snapshot(self) -> Snapshot:
        return replace(self.timeline, files=self.timeline.table, striped_counts=self.striped.export()).snapshot()

    def groups(self, entries: Iterable[Entry], most_bytes: int = GROUP_BYTES) -> Iterator[list[Entry]]:
        """Splits the next entries into groups for `apply` or `count`. Use each group before asking for the next.

        Folding has a fixed cost for each call, so neighbouring entries of events go together unless a window closes
        between them. Any other entry is a group by itself. Plugins may be slow, so they get small groups.
        """
        group: list[Entry] = []
        size, closed_at = 0, self.timeline.closed_at

        def may_join(entry: Entry, first: Entry) -> bool:
            are_many = entry.last - first.position >= CALL_EVENTS
            return closed_at(entry) == closed_at(first) and not (are_many and calls_plugins(self.timeline))

        for entry in entries:
            own = unpacked_size(entry.payload) if entry.events else 0
            if group and not (entry.events and size + own <= most_bytes and may_join(entry, group[0])):
                yield group
                group, size = [], 0
            if entry.events:
                group.append(entry)
                size += own
            else:
                yield [entry]
        if group:
            yield group

    def apply(self, *entries: Entry) -> Record | NDArray[np.bool_] | None:
        """Takes one entry, or one of `groups`.

        Returns the control record that took effect, or which of the events are pending, if any are.
        """
        timeline, marks, unseen = self.timeline, self._marks, []
        if self._comparing:
            self._go_on_comparing()
        for entry in entries:
            size, events = (unpacked_size(entry.payload), entry.count) if entry.events else (0, 0)
            last = marks[-1]
            marks.append(Mark(entry.last, entry.time, last.bytes + size, last.events + events, last.beside))
            if not entry.events:
                record = self._apply_record(entry) if entry.last > timeline.position else None
                if entry.count > 1:
                    self._note_gathered(entry)
                return record
            if entry.last > timeline.position:
                timeline.apply(entry)
                unseen.append(entry)
        if self._fold and self.needs_trial:
            self.fold = None
        try:
            return self.count(self._fold, *unseen) if self._fold and unseen else None
        except DefinitionFailed as error:  # If the next fold meets it too, its leader exempts the batch.
            log.warning("a fast path has to be built again: %s", error)
            self.fold = None
            return None

    def _note_gathered(self, entry: Entry) -> None:
        """Stripes' events make a step due just as this log's own do."""
        rounds, mark = self.timeline.spread.rounds, self._marks[-1]
        low, high = (bisect_left(rounds, at, key=lambda each: each.position) for at in (entry.position, entry.last + 1))
        if own := rounds[low:high]:
            size, events = sum(each.size for each in own), sum(each.events for each in own)
            beside = mark.beside + events - sum(max(count for _, count in each.stretches) for each in own)
            self._marks[-1] = mark._replace(bytes=mark.bytes + size, events=mark.events + events, beside=beside)
            late = sum(each.late for each in own)  # A round tells only how many they are.
            self._note_late(entry, late, size * late // max(1, events))

    def _apply_record(self, entry: Entry) -> Record | None:
        timeline = self.timeline
        exact_until = timeline.exact_until
        if self.retried is not None and self.retried < self.inherited and not calls_plugins(timeline):
            self.retried = entry.position - 1
        record = timeline.apply(entry)
        if record:
            self.feed.observe(record, timeline, self.fold)
        if record or timeline.spread.current.since == timeline.position:
            self.striped.observe(record)
            if self.recount and self.recount.has_stripes and not self.striped.is_followed_by(self.recount.counter):
                self.recount = None
        if timeline.spread.current.since == timeline.position:
            self.fold = None
        if isinstance(record, Cutover):
            agreed = record.exact_until == exact_until
            if self.fold and exact_until < record.exact_until <= timeline.spread.current.owed_from:
                hidden = any(each.hides(exact_until, record.exact_until) for each in timeline.absent.values())
                if not hidden:
                    agreed = self._compare(self.fold, exact_until, record)
            self._forget_archived()
            if not agreed:
                self.feed.disputed = timeline.position
        elif record and not isinstance(record, _ROUTINE):
            if isinstance(record, Restore):
                self.fold, self._late, self._late_events, self._late_bytes = None, [], 0, 0
                self._marks = [Mark(timeline.archived, timeline.archived_time, 0, 0)]
            elif isinstance(record, Enforce):
                self._outdated_from = self.recount_start()
                self._take_recount()
            self._review_epochs()
            is_heir = isinstance(record, Opened) and self._inherited_through == timeline.archived
            if not self.able or (timeline.refolded == timeline.position and not is_heir) or self.needs_trial:
                self.fold = None
            if self.recount and self.recount.epoch != self.recount_due():
                self.recount = None
        return record

    def _compare(self, fold: Fold, start: int, record: Cutover) -> bool:
        """Returns whether the two paths are known to agree. For shelved rows, level 5's digest takes many entries."""
        if record.linear_digest or not (tallies := fold.counter.tallies):
            digests: Iterator[int | None] = iter([fold.digest(start, record.exact_until)])
        else:
            (closed := Tallies()).take(tallies, record.exact_until)
            digests = closed.digest_of_level_5(start, record.exact_until)
        self._comparing.appendleft((digests, record.digest))
        return self._go_on_comparing()

    def _go_on_comparing(self) -> bool:
        if (digest := next(self._comparing[0][0])) is None:
            return False
        agreed = digest == self._comparing.popleft()[1]
        self.differences += not agreed
        return agreed

    def _forget_archived(self) -> None:
        timeline = self.timeline
        del self._marks[: bisect_left(self._marks, timeline.archived, key=lambda mark: mark.position)]
        counted = bisect_right(self._late, timeline.archived, key=lambda late: late.position)
        self._late_events -= sum(late.events for late in self._late[:counted])
        self._late_bytes -= sum(late.bytes for late in self._late[:counted])
        del self._late[:counted]
        del self._verdicts[: bisect_right(self._verdicts, timeline.archived, key=lambda entry: entry[0])]
        if self._fold:
            self._fold.ids.settings = timeline.settings
            self._fold.forget(timeline.exact_until)

    def _columns(self, entries: Sequence[Entry]) -> Columns:
        known = self.decoded(entries[0]) if len(entries) == 1 else None
        return known or Columns.from_rows([entry.payload for entry in entries], entries[0].position)

    def awaits_disk(self, fold: Fold, *entries: Entry) -> Lookup | None:
        """What another thread should `read` first, so that counting the entries does not wait for the disk."""
        prepared, self._prepared = self._prepared, None
        if not (entries[0].events and fold.ids.runs):
            return None
        if prepared is None or prepared.positions != _positions(entries) or not fold.ids.is_current(prepared.lookup):
            columns, fold.ids.settings = self._columns(entries), self.timeline.settings
            lookup = fold.look_up(columns, self.timeline.closed_at(entries[0]))
            prepared = _Prepared(_positions(entries), columns, lookup)
        self._prepared = prepared
        return prepared.lookup if prepared.lookup.needs_disk else None

    def judging(self, fold: Fold, *entries: Entry) -> Callable[[], Judged]:
        """For another thread, which has the fold's ids to itself. Its result belongs in `judged`."""
        bodies = Bodies(entry.payload for entry in entries)  # A thread would have to win the lock back for each batch.
        closed_until, fold.ids.settings = self.timeline.closed_at(entries[0]), self.timeline.settings

        def judge() -> Judged:
            columns = Columns.from_bodies(bodies, entries[0].position)
            read_runs_now(lookup := fold.look_up(columns, closed_until))
            return Judged(fold, columns, fold.judge(columns, closed_until, lookup))

        return judge

    def begin_rebuild(self) -> None:
        """A new fold is about to be counted under the timeline's present schedule, with the built-in identity."""
        start = self.timeline.exact_until
        self._outdated_from, self._verdicts = start if own_ranges(self.timeline.schedule, start) else None, []

    def recount_due(self) -> int | None:
        """The epoch under which the fold's open windows should be counted again, if any."""
        if self._fold is None:
            return None
        if self._outdated_from is not None:
            return self.timeline.in_force.number
        pending = self.timeline.pending
        return pending.epoch.number if pending and pending.screened and self.able_to_recount else None

    def recount_start(self) -> int:
        if self._outdated_from is None:
            return self.timeline.closed_until
        return max(self._outdated_from, self.timeline.exact_until)

    def recount_schedule(self) -> Schedule:
        timeline = self.timeline
        if timeline.pending and self._outdated_from is None:
            return [(0, _NO_RULES), (timeline.closed_until, timeline.pending.epoch)]
        return timeline.fold_schedule()

    def verdicts(self, after: int = 0) -> dict[int, NDArray[np.uint8]]:
        """The flags of each unarchived entry of events, by its position."""
        start = bisect_right(self._verdicts, max(after, self.timeline.archived), key=lambda entry: entry[0])
        return dict(self._verdicts[start:])

    def uncounted(self) -> NDArray[np.int64]:
        """The unarchived positions of duplicates and late events."""
        if not (entries := self.verdicts()):
            return np.empty(0, np.int64)
        firsts, flags = zip(*entries.items(), strict=True)
        flagged, starts = np.concatenate(flags).nonzero()[0], np.cumsum([0, *map(len, flags[:-1])])
        shifts: NDArray[np.int64] = (np.array(firsts) - starts).take(starts.searchsorted(flagged, "right") - 1)
        return flagged + shifts

    def add_stripes(self, recount: Recount) -> Iterator[int]:
        """Gives it the stripes' counts under its epoch, a slice for each item."""
        recount.has_stripes, is_in_force = True, recount.epoch == self.timeline.in_force.number
        return (self.striped.current if is_in_force else self.striped.pending).copy_to(recount.counter)

    def recounted(self, epoch: int) -> None:
        if self.recount and self.recount.epoch == epoch:
            self.recount.ready = True
            self._take_recount()

    def _take_recount(self) -> None:
        recount = self.recount
        if self._fold and recount and recount.ready and recount.epoch == self.timeline.in_force.number:
            self._fold.counter.take_over(recount.counter, self.recount_start())
            self.striped.drop_follower(recount.counter)
            self.striped.current.followers.add(self._fold.counter)
            self._own_ids = recount.own_ids
            self.recount = self._outdated_from = None

    def count(self, fold: Fold, *entries: Entry) -> NDArray[np.bool_] | None:
        """Folds a group of entries of events. A fold that is catching up gets the entries that it missed here too."""
        timeline, prepared, self._prepared = self.timeline, self._prepared, None
        closed_until, fold.ids.settings = timeline.closed_at(entries[0]), timeline.settings
        if self.judged and self.judged.fold is fold:
            _, columns, verdicts = self.judged
        elif prepared and prepared.positions == _positions(entries):
            verdicts = fold.judge(columns := prepared.columns, closed_until, prepared.lookup)
        else:
            verdicts = fold.judge(columns := self._columns(entries), closed_until)
        first = entries[0].position
        parts = [slice(entry.position - first, entry.position - first + entry.count) for entry in entries]
        self._verdicts += [(first + part.start, verdicts[part]) for part in parts]
        if self.recount and self.recount.backlog is not None:
            self.recount.backlog += [(entry, verdicts[part]) for entry, part in zip(entries, parts, strict=True)]
        elif self.recount:
            self.recount.add(columns, verdicts, closed_until, self.recount_schedule())
        pending = self._tally(fold, columns, verdicts, closed_until) & (LATE | ECHOES_LATE)
        if not np.count_nonzero(pending):
            return None
        for entry, part in zip(entries, parts, strict=True):
            if len(late := np.flatnonzero(pending[part] & LATE) + part.start):
                size = unpacked_size(entry.payload) * len(late) // entry.count
                if len(late) < entry.count and self.unarchived_bytes > WEIGHED_FROM_BYTES:
                    size = columns.unpacked_size(late)
                self._note_late(entry, len(late), size)
        return pending.astype(np.bool_) if self._may_owe_late_counts() else None

    def _may_owe_late_counts(self) -> bool:
        return bool(self._late) or any(each.held and not each.frozen for each in self.timeline.absent.values())

    def _tally(self, fold: Fold, columns: Columns, verdicts: NDArray[np.uint8], closed_until: int) -> NDArray[np.uint8]:
        """Returns the verdicts under the epochs' own identities."""
        exact_until = self.timeline.exact_until
        schedule = self.timeline.fold_schedule(exact_until)
        if (outdated := self._outdated_from) is not None:
            # The new rules may not be compiled yet, and these counts will be replaced anyway.
            schedule = [*between(schedule, min(exact_until, outdated - 1), outdated), (outdated, _NO_RULES)]
        if self._own_ids:
            verdicts = self._own_ids.flags(columns, verdicts, closed_until, schedule)
        fold.counter.add(columns, schedule, np.logical_not(verdicts))
        return verdicts

    def _note_late(self, entry: Entry, late: int, size: int) -> None:
        """A fold that catches up may meet entries that are noted already, and others between those."""
        at = bisect_left(self._late, entry.last, key=lambda each: each.position)
        is_noted = at < len(self._late) and self._late[at].position == entry.last
        if late and entry.last > self.timeline.archived and not is_noted:
            self._late.insert(at, _Late(entry.last, late, size))
            self._late_events += late
            self._late_bytes += size
            if self._trickle and entry.time - self._trickle[-1] > TRICKLE_GAP_MS:
                self._trickle.clear()
            self._trickle.append(entry.time)

    def next_step(self, waited_ms: float = 0, scale: float = 1) -> Bounds | None:
        """What the slow path should do now, if anything. A step never crosses a closing.

        `waited_ms` is the real time since the last step, which passes even while log time stands still.
        `scale` is the fraction of a full step that it may take.
        """
        timeline, marks = self.timeline, self._marks
        if len(marks) == 1:
            return None
        through = marks[max(1, self._longest_step(marks[0], scale))]
        through = min(through, self.mark_at(timeline.spread.archiving.until))
        if timeline.closings and timeline.closings[0].through <= through.position:
            closing = timeline.closings[0]
            through = marks[bisect_left(marks, closing.through, key=lambda mark: mark.position)]
            return Bounds(timeline.archived, through.position, through.time, closing.until)
        due = max(through.time - marks[0].time, waited_ms) >= self._step_interval(scale) or timeline.spread.retiring
        is_cutting = timeline.change is not None and timeline.floor < timeline.change.floor
        awaited = timeline.spread.passed if is_cutting else 0  # `expirable` holds the floor until then.
        has_changed = timeline.archived < max(timeline.configured, self._plugin_dropped, awaited)
        if due or timeline.deferred or self.unarchived_steps > scale or has_changed:
            return Bounds(timeline.archived, through.position, through.time, timeline.exact_until)
        return None

    def step_after(self, position: int, scale: float) -> Bounds | None:
        """The step to follow one that ends there, if the log has a full one before the next closing or resize."""
        timeline, marks, start = self.timeline, self._marks, self.mark_at(position)
        limit = self.mark_at(min([timeline.spread.archiving.until, *(each.through for each in timeline.closings[:1])]))
        through = min(limit, marks[self._longest_step(start, scale)])
        is_due = self._steps_until(limit, start) > scale and through > start
        return Bounds(position, through.position, through.time, timeline.exact_until) if is_due else None

    def _step_interval(self, scale: float) -> int:
        if not self.unarchived_events:  # Clock ticks alone would keep every file of the node's log.
            return OVERDUE_CLOSING_MS if self._closes_within(MINUTE_MS) else STEP_EVERY_MS
        if self.is_hurried:
            return 0
        ahead_ms = max(CLEAR_AHEAD_MS, self._marks[-1].time - self._marks[0].time)
        if self._closes_within(ahead_ms) and self.unarchived_steps >= CLEARED_STEPS * scale:
            return 0
        if not self._late:
            return STEP_EVERY_MS
        marks, trickle = self._marks, self._trickle
        if len(trickle) == TRICKLE_ENTRIES:
            gap_ms = (trickle[-1] - trickle[0]) / (TRICKLE_ENTRIES - 1)
            if marks[-1].time - trickle[-1] < max(IDLE_AFTER_MS, TRICKLE_ENDS_AFTER_GAPS * gap_ms):
                return AMEND_EVERY_MS
        last_events = marks[bisect_left(marks, marks[-1].events, key=lambda mark: mark.events)]
        quiet = self.unarchived_bytes < QUIET_BYTES or marks[-1].time - last_events.time >= IDLE_AFTER_MS
        return QUIET_AMEND_EVERY_MS if quiet else AMEND_EVERY_MS

    def review_if_unable(self) -> None:
        """What made a rule fail, such as a shortage, may have passed."""
        if not (self.able and self.able_to_replay and self.able_to_recount):
            self._review_epochs()

    def _supports(self, epochs: Iterable[Epoch], calls: bool = False) -> bool:
        try:
            return supports_all(epochs, calls and self.retried is not None and not self.needs_retrial)
        except Unavailable as error:
            self.shortage, self.is_opening = str(error), isinstance(error, StillOpening)
            return False

    def _review_epochs(self) -> None:
        timeline, self.shortage, self.is_opening = self.timeline, "", False
        self.dropped_lists = list(timeline.dropped_lists())
        self.able = self._supports(judging := list(timeline.judging_epochs()))
        self.able = self.able and self._supports(applying_from(timeline.schedule, timeline.exact_until), calls=True)
        plugins = {name for epoch in judging for name in (epoch.plugin, *epoch.rules.custom) if name}
        if self._plugins - plugins:
            self._plugin_dropped = timeline.position
        self._plugins = plugins
        self.able_to_recount = (pending := timeline.pending) is None or (
            self._supports([pending.epoch]) and self._supports(pending.applying_from(timeline.closed_until), calls=True)
        )
        # Once its custom rules count as screened, a leader that can't go on screening them must write nothing.
        if timeline.pending and timeline.pending.screened and timeline.pending.epoch.needs_screening():
            self.able &= self.able_to_recount
        self.able_to_replay = timeline.replay is None or self._supports([timeline.replay.epoch])
