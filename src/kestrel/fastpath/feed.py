"""The change feed: what has changed in one replica's counts since a log position. Pure.

It keeps nothing about its readers, so its cost follows the changes, and any replica can take over from another.
"""

import weakref
from bisect import bisect_right
from collections import deque
from typing import NamedTuple

from kestrel.counting.fold import Fold
from kestrel.settings import END_OF_TIME
from kestrel.timeline.records import Cutover, Enforce, Record
from kestrel.timeline.timeline import Timeline

Range = tuple[int, int]
Amended = dict[str, tuple[Range, ...]]

_NOTED_CUTOVERS = 16
_NOTED_POSITIONS = 4096


class _Cut(NamedTuple):
    position: int
    amended: Amended
    stamps: list[tuple[int, int]]
    """The minutes that became exact, each with the stamp of its last change."""


class ChangeFeed:
    """The fold stamps each change with the last position at which it was asked. Nobody else may give it a stamp."""

    def __init__(self, timeline: Timeline) -> None:
        self._labels = _labels(timeline)
        self.revised = position = timeline.position
        """No later record has changed an exact count, or any window's label."""
        self.disputed = position
        """At every later cutover, the exact counts were seen to equal the provisional ones."""
        self._fold: weakref.ref[Fold] | None = None
        self._stamps: list[int] = []
        self._cuts_from = position
        self._cuts: deque[_Cut] = deque()

    def observe(self, record: Record, timeline: Timeline, fold: Fold | None) -> None:
        """Takes each record that took effect, before the fold forgets anything because of it."""
        labels, self._labels = self._labels, _labels(timeline)
        if isinstance(record, Cutover | Enforce) or labels != self._labels:
            self.revised = timeline.position
        if isinstance(record, Enforce):
            # The open windows were counted afresh, which the fold does not list as changes.
            self._fold = None
        if isinstance(record, Cutover):
            leaving = fold.changed(0, record.exact_until, []) if fold is not None and self._follows(fold) else []
            if record.amended or leaving:
                amended = {name: record.amended_runs.get(name, (each,)) for name, each in record.amended.items()}
                self._cuts.append(_Cut(timeline.position, amended, [each[:2] for each in leaving]))
            if len(self._cuts) > _NOTED_CUTOVERS:
                self._cuts_from = self._cuts.popleft().position

    def folded(
        self, since: int, timeline: Timeline, fold: Fold, until: int, among: list[str] | None
    ) -> dict[int, list[str]] | None:
        """By minute before `until`, the advertisers whose provisional counts may have changed. None for anyone's."""
        changed = self._changed(since, timeline, fold, until, among)
        return None if changed is None else {minute: advertisers for minute, _, advertisers in changed if advertisers}

    def folded_minutes(self, since: int, timeline: Timeline, fold: Fold) -> list[int] | None:
        """Those in which anyone's provisional counts may have changed. None for all."""
        changed = self._changed(since, timeline, fold, END_OF_TIME, [])
        return None if changed is None else [minute for minute, _, _ in changed]

    def _changed(
        self, since: int, timeline: Timeline, fold: Fold, until: int, among: list[str] | None
    ) -> list[tuple[int, int, list[str]]] | None:
        if not self._follows(fold):
            self._fold, self._stamps = weakref.ref(fold), []
        stamps, position = self._stamps, timeline.position
        if not stamps or stamps[-1] < position:
            stamps.append(position)
            del stamps[:-_NOTED_POSITIONS]
        known = since >= stamps[0]
        changed = fold.changed(self._stamp_at(since), until if known else 0, among, position)
        return changed if known else None

    def amended(self, since: int) -> list[Amended] | None:
        """For each cutover, the exact minutes that late events changed. None if the notes begin too late."""
        if since < self._cuts_from:
            return None
        return [cut.amended for cut in self._cuts if cut.position > since and cut.amended]

    def overtaken(self, since: int) -> list[Range]:
        """The minutes that changed and then became exact, so that the fold can no longer say for whom."""
        cuts, first = (cut for cut in self._cuts if cut.position > since), self._stamp_at(since)
        return [(minute, minute + 1) for cut in cuts for minute, stamp in cut.stamps if stamp >= first]

    def _stamp_at(self, position: int) -> int:
        """The lowest that a change after this position can bear."""
        index = bisect_right(self._stamps, position)
        return self._stamps[index - 1] if index else 0

    def _follows(self, fold: Fold) -> bool:
        return self._fold is not None and self._fold() is fold


def _labels(timeline: Timeline) -> tuple[int, ...]:
    """One of these moves whenever a record of another kind changes an answer."""
    first, epoch = timeline.schedule[-1]
    return timeline.switched, timeline.counts_floor, timeline.restored, first, epoch.number
