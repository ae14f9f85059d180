"""Which windows a stream lacks, given the log position that it has reached. Pure, like `windows`.

Versions are log positions, so the timeline alone can answer that, on any replica. A leader also keeps notes on recent
changes. They only narrow the search, and a new leader does without them.
"""

from bisect import bisect_left
from collections import deque
from collections.abc import Iterable
from functools import cache

from msgspec import Struct

from kestrel import limits
from kestrel.counting.fold import Fold
from kestrel.serving.render import EMPTY
from kestrel.serving.windows import label_minute, only
from kestrel.settings import MINUTE_MS
from kestrel.timeline.records import Cutover, Record
from kestrel.timeline.timeline import Timeline

LAST_HOUR = -1
"""A `Want.start` that the replica resolves, because the gateway's clock may be wrong."""

Range = tuple[int, int]

_NOTED_CUTOVERS = 16


class Want(Struct, frozen=True, array_like=True, gc=False):
    """What one stream, or several alike, follows and has."""

    advertiser: str
    campaign: str | None
    start: int
    since: int = 0
    """It has every change up to this position."""
    listed: int = 0
    """It has been sent all its windows before this minute, empty ones too."""


def present_end(log_time: int) -> int:
    """A stream lists the windows before this minute, and later ones only if they hold counts."""
    return log_time // MINUTE_MS + 1


def last_hour(log_time: int, floor: int) -> int:
    return max(floor, log_time // MINUTE_MS - 60)


class Notes:
    """What changed lately in one replica's fold and exact counts. Nobody else may call the fold's `changed`."""

    def __init__(self, fold: Fold, position: int) -> None:
        fold.changed()
        self.fold = fold
        self._folded_from = self._newer_from = self._amended_from = position
        # For each advertiser, its minutes and the positions by which they last changed, oldest change first.
        # Two generations, so that forgetting takes no search.
        self._newer: dict[str, dict[int, int]] = {}
        self._older: dict[str, dict[int, int]] = {}
        self._minute = 0
        self._amendments: deque[tuple[int, dict[str, Range]]] = deque()

    def observe(self, record: Record, position: int) -> None:
        if isinstance(record, Cutover) and record.amended:
            self._amendments.append((position, record.amended))
            if len(self._amendments) > _NOTED_CUTOVERS:
                self._amended_from = self._amendments.popleft()[0]

    def catch_up(self, timeline: Timeline) -> None:
        position, newer = timeline.position, self._newer
        for advertiser, minute in self.fold.changed():
            if (minutes := newer.get(advertiser)) is None:
                newer[advertiser] = {minute: position}
            else:
                minutes.pop(minute, None)
                minutes[minute] = position
        if self._minute != timeline.time // MINUTE_MS:
            self._minute = timeline.time // MINUTE_MS
            self._older, self._newer = newer, {}
            self._folded_from, self._newer_from = self._newer_from, position

    def folded(self, advertiser: str, since: int) -> list[int] | None:
        """The advertiser's minutes whose provisional counts may have changed. None if the notes begin too late."""
        if since < self._folded_from:
            return None
        changed = []
        for generation in (self._newer,) if since >= self._newer_from else (self._newer, self._older):
            if minutes := generation.get(advertiser):
                for minute in reversed(minutes):
                    if minutes[minute] <= since:
                        break
                    changed.append(minute)
        return changed

    def amended(self, since: int) -> list[dict[str, Range]] | None:
        if since < self._amended_from:
            return None
        return [amended for position, amended in self._amendments if position > since]


class Changes:
    """Answers for many streams from one snapshot. Use it before the timeline moves on."""

    def __init__(self, timeline: Timeline, fold: Fold, notes: Notes | None) -> None:
        self._timeline, self._fold, self._notes = timeline, fold, notes
        self._present_end = present_end(timeline.time)
        self._oldest = max(timeline.floor, self._present_end - limits.WINDOWS_IN_ANSWER)
        self._last_hour = last_hour(timeline.time, timeline.floor)
        self._open = range(timeline.closed_until, timeline.settings.first_unreached(timeline.time))
        self._shared: dict[int, tuple[list[Range], list[dict[str, Range]], range]] = {}
        self._opening = cache(lambda minute: label_minute(timeline, minute).opening())

    def of(self, want: Want) -> tuple[list[Range], bytes]:
        """The exact ranges that may hold a window newer than `want.since`, and the changed provisional windows."""
        if (shared := self._shared.get(want.since)) is None:
            shared = self._shared[want.since] = self._for_everyone(want.since)
        rewritten, amendments, closed = shared
        start = self._last_hour if want.start == LAST_HOUR else max(want.start, self._oldest)
        exact: list[Range] = []
        if rewritten or amendments:
            own = [amended[want.advertiser] for amended in amendments if want.advertiser in amended]
            exact = _union([*rewritten, *own], start, self._timeline.exact_until)
        return exact, self._provisional(want, start, closed)

    def _for_everyone(self, since: int) -> tuple[list[Range], list[dict[str, Range]], range]:
        timeline = self._timeline
        rewritten = [(span.start, span.end) for span in timeline.spans if span.version > since]
        amendments = self._notes.amended(since) if self._notes else None
        if amendments is None:
            blocks = timeline.select("block", self._oldest, timeline.exact_until)
            rewritten += [(block.start, block.end) for block in blocks if block.version > since]
        known = bisect_left(timeline.closings, since, key=lambda closing: closing.through)
        closed = range(timeline.closings[known - 1].until if known else timeline.exact_until, timeline.closed_until)
        return _union(rewritten, self._oldest, timeline.exact_until), amendments or [], closed

    def _provisional(self, want: Want, start: int, closed: range) -> bytes:
        advertiser, campaign, present, first_open = want.advertiser, want.campaign, self._present_end, self._open.start
        minutes = self._notes.folded(advertiser, want.since) if self._notes else None
        if minutes is None:
            minutes = list(range(max(start, first_open), self._open.stop))
        if closed or want.listed < present:
            minutes += [
                *range(max(start, closed.start), closed.stop),
                *range(max(start, want.listed, first_open), present),
            ]
        if len(minutes) > 1:
            minutes = sorted(set(minutes))
        lowest, render, windows = max(start, closed.start), self._fold.render, []
        for minute in minutes:
            if minute >= lowest:
                campaigns = (
                    render(advertiser, minute) if campaign is None else only(render(advertiser, minute), campaign)
                )
                if minute < present or campaigns != EMPTY:
                    windows.append(b"%b%b}" % (self._opening(minute), campaigns))
        return b",".join(windows)


def _union(ranges: Iterable[Range], start: int, end: int) -> list[Range]:
    """Sorted, disjoint and clipped to [start, end)."""
    merged: list[Range] = []
    for low, high in sorted((max(low, start), min(high, end)) for low, high in ranges):
        if low >= high:
            continue
        if merged and low <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(high, merged[-1][1]))
        else:
            merged.append((low, high))
    return merged
