"""One process's streams of one partition.

A stream that is up to date needs no bookkeeping: an update's message goes straight to it. Any other notes the windows
that it is owed. So one whose reader is slow is left out, and later gets each changed window once.
"""

from __future__ import annotations

import asyncio
import math
import time
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from operator import attrgetter

from msgspec.structs import replace

from kestrel import limits
from kestrel.errors import Invalid, KestrelError, Overloaded, Unavailable
from kestrel.serving import source
from kestrel.serving.cache import Cache, Effects, View, present_end
from kestrel.serving.channel import Channel, Memory
from kestrel.serving.host import Asker
from kestrel.serving.messages import (
    LARGE_BYTES,
    STREAMED_BYTES,
    TOO_LARGE,
    Fetch,
    Gap,
    Interest,
    Subject,
    Update,
    selection_of,
)
from kestrel.serving.stream import HEARTBEAT_S, Due, Stream, difference, first_minute, send_all
from kestrel.settings import END_OF_TIME

Pool = dict[Stream, None]
"""A set that keeps its order."""

BYTES_PER_S = 16 * limits.MIB
"""A subject with large windows is fetched less often, rather than take over its leader's loop."""
TURN_BYTES = 2 * limits.MIB
"""A channel writes about this much in large or first messages, and then lets the loop turn."""
_OPENING_BYTES = TURN_BYTES // 32
"""Each step towards a first message counts as this much at least, so that a crowd can't hold up open streams."""
UNSENT_BYTES = 128 * limits.MIB
"""No more large messages are begun for a subject while its readers have this much left to read."""
_SLOW_READER_S = 0.5
"""One that takes longer for a message holds up only first messages. Open streams would else wait for the slowest."""
_FEW = 128
"""Every fetch updates all streams. New ones cause one early, unless the last had this many more subjects to send."""
_FUTILE_FETCHES = 8
"""If so many bring a large subject no nearer to having all its windows, more of them change than a reply may hold."""
_STALLED_S = 1.0
_SWITCH_S = 3.0
"""A switch reaches a crowd of streams over about this long, so that live counts keep their pace."""


class StreamChannel(Channel):
    def __init__(self, host: Asker, partition: int, memory: Memory, wake: Callable[[], None]) -> None:
        super().__init__(host, partition, memory, wake)
        self.streams_of: Counter[str] = Counter()
        self._joining: dict[Stream, bool] = {}
        """Each with whether it came before the fetch that is under way."""
        self._streams: Pool = {}
        self._owing: Pool = {}
        """Those that the next update may help. One that waits only for exact windows returns when they are loaded."""
        self._postponed: Pool = {}
        """They have large messages to get, in later turns of the loop."""
        self._redirected: dict[Stream, View] = {}
        self._followed: tuple[Interest, dict[View, None]] | None = None
        """What each update asks for: the small subjects, and the large ones."""
        self._is_due, self._last_sent = False, 0
        self._beat_at = 0.0
        # Apart, so that neither a crowd of new readers nor a replay's switch can delay a reader who lacks events.
        self._for_new, self._for_events = self._loader(True), self._loader(True)
        self._for_switch = self._loader(True, 1000, _SWITCH_S)

    @property
    def streams(self) -> int:
        return len(self._streams) + len(self._joining)

    @property
    def is_stalled(self) -> bool:
        """Its streams hold its cache at a position that the replicas in reach may not know to be committed."""
        return bool(self._streams) and self._is_unanswered_for(_STALLED_S, time.monotonic())

    def add(self, stream: Stream) -> None:
        self.streams_of[selection_of(stream.subject).advertiser] += 1
        stream.on_close = partial(self._remove, stream)
        stream.sent_at, self._joining[stream] = time.monotonic(), False
        if self.waiting:
            self._wake()

    def redirect(self, stream: Stream, subject: Subject) -> None:
        """Gives an open stream another top. It goes on with the old one until the exact windows have been read."""
        if self._cache is not None and stream in self._streams:
            view = self._redirected[stream] = self._cache.view(subject)
            view.polled[stream.start] = time.monotonic()
            self._for_switch.add(view, range(stream.start, self._cache.mark.exact_until))

    def _remove(self, stream: Stream) -> None:
        advertiser = selection_of(stream.subject).advertiser
        if left := self.streams_of.pop(advertiser) - 1:
            self.streams_of[advertiser] = left
        if stream in self._streams:
            del stream.view.streams[stream]
            self._followed = None
        for pool in self._joining, self._streams, self._owing, self._postponed, self._redirected:
            pool.pop(stream, None)
        stream.on_close = stream.on_attach = None

    # Fetching

    @property
    def waiting(self) -> int:
        joining = len(self._joining)
        return (joining if self._last_sent < _FEW + joining or not self._streams else 0) + self._is_due

    def request(self) -> Fetch | None:
        if not (self.streams and (self.waiting or self._behind)):
            return None
        self._joining, self._is_due, self._behind = dict.fromkeys(self._joining, True), False, True
        if not self._streams:
            self._cache = None  # So that a replica that is behind it can stand in.
        if (cache := self._cache) is None:
            return Fetch(0, 0, True, doubted=tuple(self.streams_of), partition=self.partition)
        if self._followed is None:
            views = {stream.view: None for stream in self._streams}
            small = Interest(0, END_OF_TIME, [view.subject for view in views if not view.large])
            self._followed = small, {view: None for view in views if view.large}
        (interest, large), mark, now = self._followed, cache.mark, time.monotonic()
        provisional = range(mark.exact_until, cache.outline.settings.first_unreached(mark.time))
        wanted: dict[View, set[int]] = {view: set() for view in large}
        for stream in self._owing:
            if not (stream.congested or stream.awaits_load):
                wanted.setdefault(stream.view, set()).update(filter(provisional.__contains__, stream.owed))
        for stream in self._joining:  # Their first windows come with the leader's confirmation.
            start = max(first_minute(stream.start, mark.floor, mark.time), provisional.start)
            if not (view := cache.view(stream.subject)).large:
                wanted.setdefault(view, set()).update(range(start, provisional.stop)[-limits.WINDOWS_IN_ANSWER :])
        known = mark.position, cache.outline.closed_until
        fetch = Fetch(*known, bool(self._joining), cache.advertisers(), interests=[interest], partition=self.partition)
        for view in sorted(wanted, key=lambda view: view.due):
            unknown = sorted(view.unknown(wanted[view]))
            if view.due <= now and (unknown or (view.large and not all(each.congested for each in view.streams))):
                start = min((stream.start for stream in view.streams), default=min(wanted[view], default=0))
                (fetch.large if view.large else fetch.gaps).append(Gap(view.subject, unknown, start))
        return replace(fetch, doubted=tuple(cache.doubted)) if cache.doubted else fetch

    def end_all(self, error: KestrelError) -> None:
        for stream in [*self._joining, *self._streams]:
            stream.fail(error)

    def cursors(self) -> list[int]:
        return [stream.after for stream in self._unstarted() if stream.after is not None]

    def refuse(self, error: KestrelError) -> None:
        """The heartbeats tell open streams how long this goes on."""
        for stream in self._unstarted():
            stream.fail(error)

    def _unstarted(self) -> list[Stream]:
        return [*self._joining, *(stream for stream in self._owing if not stream.started)]

    def _is_unanswered_for(self, seconds: float, now: float) -> bool:
        return self.unanswered_since is not None and now > self.unanswered_since + seconds

    def _start_over(self, lost: int) -> None:
        for stream in list(self._streams):
            stream.fail(source.CursorAhead(lost))

    # Messages

    def _serve(self, fetch: Fetch, update: Update, cache: Cache, effects: Effects) -> None:
        self._follow_sizes(fetch, update, cache)
        if update.outline is not None or effects.relabelled or effects.counted_everywhere:
            for stream in list(self._streams):
                stream.take(effects, cache)
                self._check(stream, partial(stream.check, cache.outline))
            self._owing |= {stream: None for stream in self._streams if stream.owed}
        for minutes, view in effects.amended:
            self._note(view.streams, minutes, effects)
        self._pass_on(effects, cache)
        self._last_sent = len(effects.counted)
        for stream, is_confirmed in list(self._joining.items()):
            is_reached = stream.after is not None and stream.after <= update.watermark.position
            if is_confirmed and (is_reached or not update.by_replica):
                del self._joining[stream]
                if self._check(stream, partial(stream.begin, self.partition, cache)):
                    self._streams[stream] = self._owing[stream] = self._followed = None
                    stream.on_attach = partial(self._deliver, [stream])
        self._deliver(list(self._owing))
        self._behind |= bool(self._streams) and (update.changed is None or update.full) and not update.by_replica

    def _check(self, stream: Stream, check: Callable[[], None]) -> bool:
        try:
            check()
        except KestrelError as error:
            stream.fail(error)
        return not stream.closed

    def _follow_sizes(self, fetch: Fetch, update: Update, cache: Cache) -> None:
        if update.large:
            self._followed = None
        refused, asked = [*map(cache.view, update.refused)], {gap.subject: gap.minutes for gap in fetch.large}
        for subject, cost in update.costs:
            (view := cache.view(subject)).due = time.monotonic() + cost / BYTES_PER_S
            left = len(view.unknown(asked[subject]))
            view.shortfalls = past = [*view.shortfalls, left] if left else []
            if len(past) > _FUTILE_FETCHES and min(past[-_FUTILE_FETCHES:]) >= min(past[:-_FUTILE_FETCHES]):
                refused.append(view)
        for view in refused:  # Its streams are fetched together, so the narrower ones may fit without the widest.
            view.shortfalls, first = [], min((stream.start for stream in view.streams), default=0)
            for stream in [stream for stream in view.streams if stream.start == first]:
                stream.fail(Invalid(TOO_LARGE))

    def _pass_on(self, effects: Effects, cache: Cache) -> None:
        """Writes each subject's changed windows to its plain streams. The others note them.

        The writes come last and back to back, since each pushes the interpreter out of the processor's caches.
        """
        end, due = 0 if effects.relabelled else present_end(cache.mark.time), list[Due]()
        templates = {minutes: cache.template(minutes) for minutes in {*effects.counted.values()} if minutes[-1] < end}
        for view, minutes in effects.counted.items():
            try:
                if view.large or (template := templates.get(minutes)) is None:
                    windows = b""
                elif template and not view.has_rows:
                    windows = template % (*map(view.counts.__getitem__, minutes),)
                else:
                    windows = cache.render(view, minutes)
            except KeyError:
                windows = b""
            for stream in view.streams:
                if windows and stream.plain and stream.start <= minutes[0] and not stream.congested:
                    due.append((stream, view.opening, windows))
                else:
                    for minute in minutes:
                        self._note((stream,), range(minute, minute + 1), effects)
        send_all(due, cache.moment)

    def _note(self, streams: Iterable[Stream], minutes: range, effects: Effects) -> None:
        for stream in streams:
            stream.lack(minutes, effects.before)
            self._owing[stream] = None

    def _deliver(self, streams: Iterable[Stream]) -> None:
        is_scheduled, room, unsent = bool(self._postponed), TURN_BYTES, dict[tuple[View, bool], int]()
        for stream in streams:
            if stream.closed or stream.congested or stream.awaits_load or (cache := self._cache) is None:
                continue
            if (view := stream.view).large and (not stream.started or stream.sent_bytes > LARGE_BYTES):
                if (key := (view, stream.started)) not in unsent:
                    since = time.monotonic() - _SLOW_READER_S if stream.started else -math.inf
                    unsent[key] = sum(
                        each.sent_bytes for each in view.streams if each.congested and each.sent_at > since
                    )
                if unsent[key] > UNSENT_BYTES and stream.attached:
                    continue
            if room <= 0 and (view.large or not stream.started):
                self._postponed[stream] = None
                continue
            room -= max(0 if stream.started else _OPENING_BYTES, stream.deliver(cache))
            if stream.owed and not stream.closed:
                self._seek(stream, cache.mark.exact_until)
            elif stream.started:
                self._owing.pop(stream, None)
        if not self._postponed:
            difference.cache_clear()
        elif not is_scheduled:
            asyncio.get_running_loop().call_soon(self._deliver_postponed)

    def _deliver_postponed(self) -> None:
        streams, self._postponed = self._postponed, {}
        self._deliver(streams)

    def _seek(self, stream: Stream, exact_until: int) -> None:
        """Arranges for the windows that a stream is owed and the cache lacks."""
        view, unknown = stream.view, stream.view.unknown(stream.owed)
        if not stream.started and max(unknown, default=-1) >= exact_until and view.due <= time.monotonic():
            self._fetch_soon()
        if exact := [minute for minute in unknown if minute < exact_until]:
            lacks_exact = min(stream.lacking, default=exact_until) < exact_until
            loader = self._for_new if not stream.started else self._for_events if lacks_exact else self._for_switch
            stream.awaits_load = not stream.started
            if not view.loading:
                loader.add(view, exact)
            if stream.started and not stream.lacking and max(stream.owed) < exact_until:
                self._owing.pop(stream, None)

    def _loaded(self, cache: Cache, views: list[tuple[View, KestrelError | None]]) -> None:
        owing: Pool = {}
        for view, error in views:
            for stream in [stream for stream, wanted in self._redirected.items() if wanted is view]:
                del self._redirected[stream]
                if error is None:
                    del stream.view.streams[stream]
                    stream.follow(view.subject, cache)
                    self._followed = None
            for stream in view.streams:
                stream.awaits_load = False
            if view.large:
                self._followed = None
            self._owing |= (own := {stream: None for stream in view.streams if stream.owed})
            if (error := Invalid(TOO_LARGE) if view.size > STREAMED_BYTES else error) is None:
                owing |= own
                continue
            for stream in list(view.streams):
                if not isinstance(error, Unavailable | Overloaded if stream.started else Overloaded):
                    stream.fail(error)
        self._deliver(owing)

    def _review(self, now: float, update: bool) -> bool:
        self._is_due = bool(self._streams) and (self._is_due or update)
        for stream in self._unstarted() if self._is_unanswered_for(_STALLED_S, now) else ():
            if now > stream.sent_at + source.PATIENCE_S * (1 if stream.after is None else 2):
                stream.fail(source.unanswered(source.no_quorum(self._host, self.partition), stream.after))
        if self._cache is not None and now > self._beat_at:
            silent = [each for each in self._streams if each.sent_at < now - HEARTBEAT_S]
            silent = [each for each in silent if each.started and not each.congested]
            for stream in [each for each in silent if each.lacking]:
                stream.beat_as_before()
            send_all([(each, each.view.opening, b"") for each in silent if not each.lacking], self._cache.moment)
            self._beat_at = min([now, *map(attrgetter("sent_at"), self._streams)]) + HEARTBEAT_S
        return bool(self._streams or self._joining)
