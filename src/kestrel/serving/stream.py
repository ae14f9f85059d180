"""One stream at its gateway: the windows that its reader is owed, and the writing of its messages."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable
from functools import lru_cache
from itertools import chain, compress, repeat
from operator import ne

import msgspec

from kestrel import limits, metrics
from kestrel.errors import Conflict, Invalid, KestrelError
from kestrel.http import broadcast
from kestrel.http.messages import Feed, Outlet
from kestrel.serving import source
from kestrel.serving.cache import Cache, Effects, View, present_end
from kestrel.serving.messages import LARGE_BYTES, Subject, selection_of
from kestrel.serving.render import EMPTY, MESSAGE_END, NO_ROWS, OVERFLOWED, TYPES, Moment
from kestrel.serving.views import check_view, overflowed
from kestrel.serving.windows import check_kept
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.timeline.timeline import Timeline
from kestrel.times import uptime

LAST_HOUR = -1
"""A `Stream.start` that log time resolves, because the gateway's clock may be wrong."""

HEARTBEAT_S = 0.7
"""A silent stream gets a message at the first review after this long."""

_AT_ONCE, _SHORT_BYTES = 128, 32 * limits.KIB
_CHUNK_END = MESSAGE_END + b"\r\n"
_PIECE_BYTES = 16 * limits.KIB
_CAMPAIGN_BYTES = limits.KIB
"""No campaign's name and counts take more."""
_WINDOW_BYTES = 400
"""Labelling a window takes as long as writing this much."""
_CAMPAIGNS = b'"campaigns":'
_BETWEEN = b'},"'
_LOOKS_BETWEEN = b'},":{'
"""Only a campaign's name that ends in `},` can hold the text that separates two."""


def first_minute(start: int, floor: int, log_time: int) -> int:
    return max(floor, log_time // MINUTE_MS - 60) if start == LAST_HOUR else start


class AwaitedFeed(Feed):
    """A feed whose request waits for its first message, so that an error before that becomes the response."""

    __slots__ = ("ready",)

    def __init__(self) -> None:
        super().__init__()
        self.ready: asyncio.Future[KestrelError | None] = asyncio.get_running_loop().create_future()
        """Its first message can be sent, or else why not. That is written, and given its age, on `attach`."""

    def fail(self, error: KestrelError) -> None:
        if self.ready.done():
            super().fail(error)
        else:
            self.ready.set_result(error)
            self.close()


class Stream(AwaitedFeed):
    __slots__ = (
        "_fields", "_held", "_shown", "after", "attached", "awaits_load", "lacking", "on_attach", "owed", "plain",
        "sent_at", "sent_bytes", "start", "started", "subject", "view",
    )  # fmt: skip
    view: View

    def __init__(self, subject: Subject, start: int, after: int | None, delta: bool = False) -> None:
        """With `delta`, a changed window holds only its changed campaigns, which saves the reader's bytes.

        It is off because the reader must merge them, and this process must compare texts and can't broadcast. It is for
        readers of many campaigns on thin links. See `journal/serving.md` and `journal/cheaper-readers.md`.
        """
        super().__init__()
        self.subject, self.start, self.after = subject, start, after
        self.on_attach: Callable[[], None] | None = None
        self.attached = self.started = False
        self.awaits_load = False
        self.plain = False
        """It lacks no event and takes whole windows, so an update's message can go straight to it."""
        self.owed: set[int] = set()
        """The windows that have changed since they were sent."""
        self.lacking: set[int] = set()
        """Those among them that may hold new events. It must get these before its `as_of` moves on."""
        self.sent_at, self.sent_bytes = time.monotonic(), 0
        self._fields: tuple[str, ...] = ()
        """Those of its view."""
        self._held: Moment | None = None
        """The last snapshot of which it has every event, while it lacks any."""
        self._shown: dict[int, bytes] | None = {} if delta and not selection_of(subject).view else None
        """The campaigns that its reader has of each provisional window. A view's windows are always sent whole."""

    def attach(self, outlet: Outlet) -> None:
        super().attach(outlet)
        self.attached = True
        if self.on_attach is not None and not self.closed:
            self.on_attach()

    def begin(self, partition: int, cache: Cache) -> None:
        """Raises unless the cache's position can be this stream's first."""
        mark = cache.mark
        source.check_cursor(partition, self.after, mark)
        self.start = first_minute(self.start, mark.floor, mark.time)
        check_kept(mark.floor, self.start)
        if present_end(mark.time) - self.start > limits.WINDOWS_IN_ANSWER:
            raise Invalid(
                f"from may lie at most {limits.WINDOWS_IN_ANSWER:,} minutes back; use /v1/counts for the rest"
            )
        self.check(cache.outline)
        self.follow(self.subject, cache)

    def check(self, outline: Timeline) -> None:
        """Raises unless all its minutes can be read, and mean what they did in its earlier messages."""
        outline.check_counted(self.start, END_OF_TIME)
        if not isinstance(subject := self.subject, str):
            fields = check_view(outline, subject.view, subject.campaign, self.start, END_OF_TIME, subject.where)
            if self._fields not in ((), fields):
                raise Conflict(f"the view {subject.view!r} now counts by {', '.join(fields)}; open the stream again")
            self._fields = fields

    def follow(self, subject: Subject, cache: Cache) -> None:
        """The next message holds every window of `subject`, whole."""
        self.subject, self.view = subject, cache.view(subject)
        self.view.streams[self] = None
        if self._fields:
            self.view.fields = self._fields
            cache.write_opening(self.view)
        if self._shown:
            self._shown.clear()
        self.lack(range(cache.outline.settings.first_unreached(cache.mark.time)), cache.moment)

    def take(self, effects: Effects, cache: Cache) -> None:
        """Notes what an update has changed for every subject."""
        if self.start < (oldest := max(cache.mark.floor, present_end(cache.mark.time) - limits.WINDOWS_IN_ANSWER)):
            self.start, self.owed = oldest, {minute for minute in self.owed if minute >= oldest}
            self.lacking &= self.owed
        for minutes in effects.counted_everywhere:
            self.lack(minutes, effects.before)
        for minutes in effects.relabelled:
            self.owed.update(range(max(minutes.start, self.start), minutes.stop))

    def lack(self, minutes: range, before: Moment | None) -> None:
        if minutes := range(max(minutes.start, self.start), minutes.stop):
            self._held, self.plain = self._held if self.lacking else before, False
            self.lacking.update(minutes)
            self.owed.update(minutes)

    def deliver(self, cache: Cache) -> int:
        """Sends what it is owed and the cache holds, unless that would leave an event out. Returns the size."""
        ready, counts = self.owed, self.view.counts
        if not counts.keys() >= ready:
            missing, exact_until = ready - counts.keys(), cache.mark.exact_until
            # Exact windows go together, so that nobody sees half a replay.
            lowest = exact_until if min(missing) < exact_until else 0
            ready = {minute for minute in ready if minute >= lowest and minute not in missing}
            if not ready or not ready >= self.lacking:
                return 0
        chosen = selection_of(self.subject)
        if chosen.where and (unknown := [minute for minute in ready if counts[minute].startswith(OVERFLOWED)]):
            self.fail(overflowed(chosen.view, min(unknown)))
            return 0
        if not self.attached:
            if not self.ready.done():
                self.ready.set_result(None)
            return _WINDOW_BYTES * len(ready) + sum(map(len, map(counts.__getitem__, ready)))
        present = present_end(cache.mark.time)
        minutes = [minute for minute in sorted(ready) if minute < present or counts[minute] not in (EMPTY, NO_ROWS)]
        self.owed, self.lacking, self.plain = self.owed - ready, set(), self._shown is None and not chosen.where
        if not minutes and self.started:
            return 0
        openings, texts = cache.openings(self.view, minutes), [*map(counts.__getitem__, minutes)]
        if (shown := self._shown) is not None:
            for index, minute in enumerate(minutes):
                before = shown.pop(minute, None)
                if minute >= cache.mark.exact_until:
                    shown[minute] = texts[index]
                if before is not None and (changed := difference(before, texts[index])) is not None:
                    openings[index] = b'%b"delta":true,%b' % (openings[index].removesuffix(_CAMPAIGNS), _CAMPAIGNS)
                    texts[index] = changed
        pieces = [*chain.from_iterable(zip(openings, texts, repeat(b"},")))]
        self.started, self.sent_bytes = True, sum(map(len, pieces))
        self._send(cache.moment, [*pieces[:-1], b"}"] if pieces else [])
        return self.sent_bytes

    def beat_as_before(self) -> None:
        """While it lacks events, a heartbeat states the last snapshot of which it has them all."""
        if self._held is not None:
            self._send(self._held, [])

    def keep_waiting(self) -> None:
        """Until its first message, comments show its reader that the gateway is alive."""
        if not (self.started or self.closed):
            if not self.ready.done():
                self.ready.set_result(None)
            self.send(b": wait\n\n")
            asyncio.get_running_loop().call_later(HEARTBEAT_S, self.keep_waiting)

    def _send(self, moment: Moment, windows: list[bytes]) -> None:
        self.sent_at = time.monotonic()
        is_large, is_sent = self.sent_bytes > LARGE_BYTES and windows, False
        while not is_sent:
            pieces = [moment.event, self.view.opening, moment.fields(uptime()), *windows, MESSAGE_END]
            timing = moment.has_lapsed, moment.fresh_until
            is_sent = self.send_pieces(pieces, *timing) if is_large else self.send(b"".join(pieces), *timing)


Due = tuple[Stream, bytes, bytes]
"""A stream, the opening of its message, and its windows."""


def send_all(due: list[Due], moment: Moment) -> None:
    """Short messages go in one pass for each few, which share one look at the clock."""
    event, now = moment.event, time.monotonic()
    for start in range(0, len(due), _AT_ONCE):
        some, fields, streams, chunks = due[start : start + _AT_ONCE], moment.fields(uptime()), [], []
        shared = len(event) + len(fields) + len(MESSAGE_END)
        for stream, opening, windows in some:
            stream.sent_at = now
            streams.append(stream)
            size = shared + len(opening) + len(windows)
            pieces = b"%x\r\n" % size, event, opening, fields, windows, _CHUNK_END
            chunks.append(b"".join(pieces) if size < _SHORT_BYTES else b"")
        left = broadcast.send_each(streams, chunks, moment.good_until, moment.fresh_until)
        if moment.stale:  # Each call of `fields` counts one.
            metrics.STALE_ANSWERS.inc(max(0, len(some) - len(left) - 1))
        for stream, opening, windows in map(some.__getitem__, left):
            while not stream.send(
                b"".join((event, opening, moment.fields(uptime()), windows, MESSAGE_END)),
                moment.has_lapsed,
                moment.fresh_until,
            ):
                pass


@lru_cache(maxsize=64)
def difference(before: bytes, after: bytes) -> bytes | None:
    """The campaigns that have changed, with any `other`. None if the window is to be sent whole.

    The fast path lists a window's campaigns in the order in which they appeared, so nothing needs parsing. If one has
    lost its place, it may have gone, which no difference can say. An advertiser's streams have the same two texts, so
    it is worked out once. The channel clears the results after use.
    """
    if before.startswith(EMPTY) or after.startswith(EMPTY) or _LOOKS_BETWEEN in after:
        return None
    if TYPES in before or TYPES in after:
        return _nested_difference(before, after)
    end, old_end, changed = _end_of_cells(after), _end_of_cells(before), list[bytes]()
    at = old_at = 2
    while at < end:  # In pieces, which stay in the processor's cache. One that is unchanged isn't split.
        cut = after.find(_BETWEEN, at + _PIECE_BYTES, end)
        piece = after[at : end if cut < 0 else cut]
        if before.startswith(piece + b"}", old_at):
            old_at += len(piece) + len(_BETWEEN)
        else:
            new, reach = piece.split(_BETWEEN), old_at + len(piece) + _CAMPAIGN_BYTES
            old = before[old_at : min(reach, old_end)].split(_BETWEEN) if old_at < old_end else []
            old = old[: min(len(new), len(old) - (reach < old_end))]  # The last may be cut short.
            for cell, was in compress(zip(new, old, strict=False), map(ne, new, old)):
                if not was.startswith(cell[: cell.rindex(b"{") + 1]):
                    return None
                changed.append(cell)
            changed += new[len(old) :]
            old_at += sum(map(len, old)) + len(_BETWEEN) * len(old)
        at += len(piece) + len(_BETWEEN)
    if old_at != old_end + len(_BETWEEN):
        return None
    return b'{"%b%b' % (_BETWEEN.join(changed), after[end:]) if changed else b"{" + after[end + 1 :]


class _Window(msgspec.Struct):
    campaigns: dict[str, msgspec.Raw]
    other: msgspec.Raw = msgspec.field(default_factory=msgspec.Raw)


def _nested_difference(before: bytes, after: bytes) -> bytes | None:
    """`difference` for campaigns with `types`, whose text can't be cut without parsing it."""
    old, new = (msgspec.json.decode(b'{"campaigns":%b}' % text, type=_Window) for text in (before, after))
    if not old.campaigns.keys() <= new.campaigns.keys():
        return None
    changed = {name: text for name, text in new.campaigns.items() if old.campaigns.get(name) != text}
    return msgspec.json.encode(changed) + (b',"other":' + bytes(new.other) if len(new.other) else b"")


def _end_of_cells(campaigns: bytes) -> int:
    """Where the last campaign's counts end."""
    return len(campaigns) - 2 if campaigns.endswith(b"}}") else campaigns.rindex(b'}},"other":')
