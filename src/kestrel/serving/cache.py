"""A serving process's copy of the windows that its readers read, in one partition and at one log position. Pure.

It holds only counts. Labels are stamped from the timeline's outline when a window is sent, so a version depends on
the log prefix alone, and not on what this process happened to see.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import filterfalse, starmap
from typing import TYPE_CHECKING

from msgspec import Struct

from kestrel import limits
from kestrel.serving.messages import LARGE_BYTES, Range, Subject, Update, selection_of
from kestrel.serving.render import EMPTY, NOTHING, Exact, Moment, Watermark, answer_opening, json_windows
from kestrel.serving.rendered import Rendered
from kestrel.serving.windows import label_minute
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.timeline.timeline import Timeline

if TYPE_CHECKING:
    from kestrel.serving.stream import Stream

_OPENINGS = 2000
KEPT_ANSWER_BYTES = 128 * limits.KIB
_WINDOW_BYTES, _VIEW_BYTES = 100, 1000
"""What Python adds to each."""


def present_end(log_time: int) -> int:
    """A stream lists the windows before this minute, and later ones only if they hold counts."""
    return log_time // MINUTE_MS + 1


@dataclass(slots=True, eq=False)
class View:
    """One subject's windows. A minute that is absent is unknown."""

    subject: Subject
    opening: bytes
    """How its answers begin."""
    has_rows: bool = False
    """Whether its windows have `rows` in place of `campaigns`."""
    fields: tuple[str, ...] = ()
    """The fields of those rows' keys."""
    counts: dict[int, bytes] = field(default_factory=dict)
    amendments: dict[int, Exact] = field(default_factory=dict)
    loading: list[set[int]] = field(default_factory=list)
    """For each load under way, its minutes that have not changed since it was sent."""
    streams: dict[Stream, None] = field(default_factory=dict)
    polled: dict[int, float] = field(default_factory=dict)
    """When a poll last began at each minute, to within seconds."""
    large: bool = False
    due: float = 0.0
    """Its large windows are not fetched again before this time."""
    shortfalls: list[int] = field(default_factory=list)
    """How many large windows each fetch has left unknown, since the last one that left none."""
    answer: Rendered | None = None
    """The windows that it was last polled for, until any of their counts change."""
    noted_at: float = 0.0
    """When `polled` was last written."""

    @property
    def size(self) -> int:
        kept = self.answer.size if self.answer else 0
        return _VIEW_BYTES + _WINDOW_BYTES * len(self.counts) + sum(map(len, self.counts.values()), kept)

    def unknown(self, minutes: Iterable[int]) -> list[int]:
        return [*filterfalse(self.counts.__contains__, minutes)]

    def drop(self, minutes: range) -> None:
        self.forget([minute for minute in self.counts if minute in minutes])
        for loading in self.loading:
            loading.difference_update([minute for minute in loading if minute in minutes])

    def forget(self, minutes: Iterable[int]) -> None:
        for minute in minutes:
            del self.counts[minute]
            self.amendments.pop(minute, None)
            self.answer = None


class Effects(Struct):
    """What an update means for streams."""

    before: Moment | None = None
    counted: dict[View, tuple[int, ...]] = {}
    """The provisional minutes that may hold more events, in order."""
    amended: list[tuple[range, View]] = []
    counted_everywhere: list[range] = []
    relabelled: list[range] = []
    """Everyone's windows here have begun, closed, become exact or changed their epoch, with no new events."""


class Cache:
    def __init__(self, first: Update, sent: float) -> None:
        if first.outline is None:
            raise ValueError("the first update must bring the outline")
        self.outline: Timeline = first.outline
        self._move_to(first.watermark, sent)
        self.added_bytes = 0
        """Since the last eviction."""
        self.held_until = 0
        """It has no window from this minute on."""
        self._relabelled_at = self.mark.position
        self._views: dict[Subject, View] = {}
        self._selections: dict[str, list[View]] = {}
        self._advertisers: list[str] | None = None
        self.doubted: dict[str, bool] = {}
        """The advertisers that each fetch asks about, and whether a replica has said that it doesn't know them."""
        self._closed_openings: dict[object, bytes] = {}
        """By minute, or by minute and amendment."""

    def _move_to(self, mark: Watermark, sent: float) -> None:
        self.mark, self.moment = mark, Moment(mark, sent)
        self.outline.position, self.outline.time = mark.position, mark.time
        self.open_version = b'"closed":false,"version":%d' % mark.position
        self._open_openings: dict[object, bytes] = {}

    def __iter__(self) -> Iterator[View]:
        return iter(self._views.values())

    def view(self, subject: Subject) -> View:
        if (view := self._views.get(subject)) is None:
            view = self._views[subject] = View(subject, b"")
            self.doubted.setdefault(selection_of(subject).advertiser, False)
            self.write_opening(view)
            if not isinstance(subject, str):
                view.has_rows = bool(subject.view)
                self._selections.setdefault(subject.advertiser, []).append(view)
            self.added_bytes += _VIEW_BYTES
            self._advertisers = None
        return view

    def write_opening(self, view: View) -> None:
        advertiser = selection_of(view.subject).advertiser
        view.opening = answer_opening(advertiser, view.fields, not self.doubted.get(advertiser))

    def note_unknown(self, asked: Iterable[str], unknown: Collection[str]) -> None:
        """Takes a replica's reply about the advertisers that a fetch doubted."""
        changed = [name for name in asked if self.doubted.pop(name, False) != (name in unknown)]
        self.doubted |= dict.fromkeys(unknown, True)
        for view in self._views_of(changed):
            self.write_opening(view)

    def advertisers(self, most: int = END_OF_TIME) -> list[str] | None:
        """Those of whom it has a view. None if it has over `most` views."""
        if len(self._views) > most:
            return None
        if self._advertisers is None:
            self._advertisers = [*{selection_of(subject).advertiser: None for subject in self._views}]
        return self._advertisers

    def continues_with(self, mark: Watermark) -> bool:
        """False if the log has lost records that this copy reflects."""
        position = self.mark.position
        return position <= mark.position and not any(after < position < before for after, before in mark.lost)

    def apply(self, update: Update, sent: float) -> Effects:
        """Moves to the update's position. It must answer a fetch from this one."""
        effects, before, was = Effects(self.moment), self.outline, self.mark
        self.outline = update.outline or before
        self._move_to(update.watermark, sent)
        if update.outline is not None or len(self._closed_openings) > _OPENINGS:
            self._closed_openings = {}
        self._begin_minutes(was.time)
        if update.outline is not None:
            self._relabelled_at = self.mark.position
            self._relabel(before, was.position, effects)
        if (present := present_end(self.mark.time)) > present_end(was.time):
            effects.relabelled.append(range(present_end(was.time), present))
        anyones = [range(*minutes) for minutes in update.doubtful]
        if update.changed is None:
            anyones.append(range(before.closed_until, self.outline.settings.first_unreached(self.mark.time)))
        for minutes in anyones:
            self._drop(minutes)
            effects.counted_everywhere.append(minutes)
        for minute, advertisers in sorted((update.changed or {}).items()):
            self._change(minute, advertisers, effects)
        for amended in update.amended:
            self._amend(amended, effects)
        for subject in update.large:
            self.view(subject).large = True
        for minute, subjects, windows in update.windows:
            self.held_until = max(self.held_until, minute + 1)
            for subject, campaigns in zip(subjects, windows, strict=True):
                (self._views.get(subject) or self.view(subject)).counts[minute] = campaigns
            self.added_bytes += sum(map(len, windows))
        return effects

    def install(self, view: View, start: int, windows: list[Exact], unchanged: Collection[int]) -> None:
        counts = {minute: window.campaigns for minute, window in enumerate(windows, start) if minute in unchanged}
        view.amendments |= {
            minute: each for minute, each in enumerate(windows, start) if each.version and minute in counts
        }
        view.counts |= counts
        view.answer, view.large = None, view.large or max(map(len, counts.values()), default=0) > LARGE_BYTES
        self.added_bytes += sum(map(len, counts.values())) + _WINDOW_BYTES * len(counts)

    def openings(self, view: View, minutes: Iterable[int]) -> list[bytes]:
        """The windows' JSON up to the value of `campaigns`."""
        closed, amendments = self._closed_openings, view.amendments
        if view.has_rows:
            labels = (label_minute(self.outline, minute, amendments.get(minute, NOTHING)) for minute in minutes)
            return [label.opening("rows") for label in labels]
        if amendments:
            return [self._opening(minute, amendments.get(minute, NOTHING)) for minute in minutes]
        return [closed.get(minute) or self._opening(minute) for minute in minutes]

    def _opening(self, minute: int, mark: Exact = NOTHING) -> bytes:
        known = self._closed_openings if minute < self.outline.closed_until else self._open_openings
        key = (minute, mark.version, mark.through) if mark.version else minute
        return known.get(key) or known.setdefault(key, label_minute(self.outline, minute, mark).opening())

    def render(self, view: View, minutes: Sequence[int]) -> bytes:
        """The windows as JSON, without brackets. Raises `KeyError` if one is unknown."""
        campaigns = [*map(view.counts.__getitem__, minutes)]
        return json_windows(self.openings(view, minutes), campaigns)

    def template(self, minutes: Sequence[int]) -> bytes:
        """`render` for any view without rows, with `%b` for each window's counts. Empty unless all are provisional."""
        if minutes[0] < self.mark.exact_until:
            return b""
        return b",".join([self._opening(minute).replace(b"%", b"%%") + b"%b}" for minute in minutes])

    def answer(self, view: View, minutes: range) -> Rendered:
        """`render` for a poll, which is likely to be repeated."""
        if (kept := view.answer) is not None and kept.minutes == minutes and kept.labelled_at == self._relabelled_at:
            return kept
        version = self.open_version if minutes.stop > self.outline.closed_until else b""
        answer = Rendered(self.render(view, minutes), version, minutes, self._relabelled_at)
        if answer.size <= KEPT_ANSWER_BYTES:
            self.added_bytes += answer.size - (kept.size if kept else 0)
            view.answer = answer
        return answer

    def evict(self, unread_since: float, budget: int) -> int:
        """Forgets what nobody reads, and then what was polled longest ago. Returns the size of the rest."""
        views, size = [], 0
        for view in list(self):
            view.polled = {start: when for start, when in view.polled.items() if when >= unread_since}
            if left := self._trim(view):
                views.append(view)
                size += left
        if size > budget:
            for view in sorted(views, key=lambda view: (not view.large, max(view.polled.values(), default=0))):
                if size > budget * 0.9:
                    view.polled.clear()
                    size += -view.size + self._trim(view)
        self.added_bytes = 0
        self.doubted = {name: is_unknown for name, is_unknown in self.doubted.items() if self._views_of([name])}
        self.held_until = 1 + max((max(view.counts) for view in views if view.counts), default=0)
        return size

    def _trim(self, view: View) -> int:
        if not (view.polled or view.streams or view.loading):
            del self._views[view.subject]
            if not isinstance(view.subject, str):
                self._selections[advertiser := view.subject.advertiser].remove(view)
                if not self._selections[advertiser]:
                    del self._selections[advertiser]
            self._advertisers = None
            return 0
        # Streams keep provisional counts, so that closings and cutovers cost the leader nothing.
        kept = END_OF_TIME if view.large else min(view.polled, default=END_OF_TIME)
        kept = min(kept, self.outline.exact_until) if view.streams else kept
        if view.counts and min(view.counts) < kept:
            owed = {minute for stream in view.streams for minute in stream.owed}
            view.forget([minute for minute in view.counts if minute < kept and minute not in owed])
        return view.size

    def _drop(self, minutes: range) -> None:
        for view in self:
            view.drop(minutes)

    def _views_of(self, advertisers: list[str]) -> list[View]:
        views = [*filter(None, map(self._views.get, advertisers))]
        if self._selections:
            views += [view for each in filter(None, map(self._selections.get, advertisers)) for view in each]
        return views

    def _begin_minutes(self, before: int) -> None:
        """A minute that no event could lie in is empty until it is said to have changed, so streams needn't ask."""
        first_unreached = self.outline.settings.first_unreached
        if (minute := first_unreached(before)) < first_unreached(self.mark.time):
            for view in [view for view in self if view.streams and isinstance(view.subject, str)]:
                view.counts[minute] = EMPTY
                self.held_until = max(self.held_until, minute + 1)

    def _change(self, minute: int, advertisers: list[str], effects: Effects) -> None:
        counted, only = effects.counted, (minute,)
        for view in self._views_of(advertisers):
            self.added_bytes -= len(view.counts.pop(minute, b""))
            if view.streams:
                counted[view] = counted[view] + only if view in counted else only
            elif view.answer is not None and minute in view.answer.minutes:
                view.answer = None

    def _amend(self, amended: dict[str, tuple[Range, ...]], effects: Effects) -> None:
        for advertiser, runs in amended.items():
            for view in self._views_of([advertiser]):
                for minutes in starmap(range, runs):
                    view.drop(minutes)
                    effects.amended.append((minutes, view))

    def _relabel(self, before: Timeline, since: int, effects: Effects) -> None:
        """A closed window's counts are also its first exact ones, so a cutover drops nothing."""
        now = self.outline
        if before.absent.keys() != now.absent.keys() or before.lost != now.lost or before.spread != now.spread:
            self._drop(range(END_OF_TIME))
        elif before.switched != now.switched:
            self._drop(range(now.exact_until))
        if before.closed_until < now.closed_until:
            effects.relabelled.append(range(before.closed_until, now.closed_until))
        for span in now.spans:
            if span.version > since:
                added = span.cause == "amendment"
                (effects.counted_everywhere if added else effects.relabelled).append(range(span.start, span.end))
        if before.schedule != now.schedule:
            self._change_epochs(before, effects)

    def _change_epochs(self, before: Timeline, effects: Effects) -> None:
        now = self.outline
        firsts = sorted({first for first, _ in (*before.schedule, *now.schedule)})
        for start, end in zip(firsts, [*firsts[1:], END_OF_TIME], strict=True):
            if before.epoch_of(start).number != now.epoch_of(start).number:
                self._drop(range(start, end))
                effects.relabelled.append(range(start, min(end, now.settings.first_unreached(now.time))))
