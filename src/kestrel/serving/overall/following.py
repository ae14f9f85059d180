"""The stream of the whole network.

Streams that ask alike share one copy of the windows. Each partition is followed at its own pace, so a slow one holds
back only `as_of`. A window is always joined from the partitions' newest parts, so its version can only rise.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import chain, repeat
from typing import Any

from msgspec.structs import replace

from kestrel import limits
from kestrel.errors import Invalid, KestrelError, Overloaded, Unavailable
from kestrel.http.messages import Outlet
from kestrel.serving import source
from kestrel.serving.cache import present_end
from kestrel.serving.host import Asker
from kestrel.serving.overall.asking import SLICE_BYTES, Cursor, rank
from kestrel.serving.overall.joining import OPENING, as_json, check_size, join_marks, join_windows, most_windows
from kestrel.serving.overall.messages import FollowTotals, Names, Share, Totals
from kestrel.serving.render import MESSAGE_END, SHORTEST_ROW_BYTES, Moment, Tally
from kestrel.serving.rounds import UPDATE_S, until_update
from kestrel.serving.stream import HEARTBEAT_S, LAST_HOUR, AwaitedFeed, first_minute
from kestrel.serving.tops import FULL_TOP_S, REVIEW_S
from kestrel.serving.windows import check_kept
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.times import now_ms, uptime

GROUPS = 32
"""So many different `from` and `top` may be followed by one process."""
GROUP_S = 0.02
"""Each of them adds this much to the time between updates, so that together they cost the leaders no more."""
LEAST_REST = 30
"""A partition is left alone for this many times as long as its last update took its loop."""
GATHER_S = 0.015
"""The replies of one round go into one message."""
_NO_EVENTS = Tally()


class NetworkStream(AwaitedFeed):
    def __init__(self, start: int, after: Cursor) -> None:
        super().__init__()
        self.start, self.after, self.arrived = start, after, uptime()
        self.on_attach: Callable[[], None] = lambda: None
        self.attached = False
        self.moment: Moment | None = None
        """Of its last message that left nothing out."""
        self.seen = 0
        """The `_Group.changes` that it has been sent."""
        self.sent_at = uptime()

    def attach(self, outlet: Outlet) -> None:
        super().attach(outlet)
        self.attached = True
        self.on_attach()

    def write(self, moment: Moment, windows: list[bytes]) -> None:
        self.moment, self.sent_at, is_sent = moment, uptime(), False
        listed = [*chain.from_iterable(zip(repeat(b","), windows))][1:]
        is_large = sum(map(len, windows)) > SLICE_BYTES
        while not is_sent:
            pieces = [moment.event, OPENING, moment.fields(uptime()), *listed, MESSAGE_END]
            timing = moment.has_lapsed, moment.fresh_until
            is_sent = self.send_pieces(pieces, *timing) if is_large else self.send(b"".join(pieces), *timing)


@dataclass(slots=True)
class _Part:
    """The copy of one partition's windows, at the position of `last`."""

    number: int
    wanted: Names
    names: Names = ()
    last: Totals | None = None
    windows: dict[int, Share] = field(default_factory=dict)
    """A minute that is absent is open, and has no events."""
    taken: float = -math.inf
    """An `uptime` from before its snapshot."""

    def share(self, minute: int) -> Share:
        """The version of an open window is the log's position."""
        share, last = self.windows.get(minute), self.totals
        if share is None:
            return Share(minute, False, False, last.watermark.position, (last.epoch,))
        return share if share.closed else replace(share, version=last.watermark.position)

    @property
    def totals(self) -> Totals:
        if self.last is None:
            raise RuntimeError(f"partition {self.number} has not answered yet")
        return self.last


class _Group:
    """The streams with one `from` and one `top`."""

    def __init__(self, host: Asker, start: int, top: int, period_s: Callable[[], float]) -> None:
        self._host, self._start, self._top, self._period_s = host, start, top, period_s
        self._streams: list[NetworkStream] = []
        self._unconfirmed: dict[NetworkStream, set[int]] = {}
        """Those that are joining, each with the partitions that have yet to show that the copy is new enough."""
        self._parts: list[_Part] = []
        self._changes, self._present = 0, 0
        self._changed: dict[int, int] = {}
        """By minute, the value of `_changes` at its last change. The newest come last."""
        self._texts: dict[int, bytes] = {}
        """Of the windows that are closed everywhere."""
        self._has_others = False
        self._woken = asyncio.Event()

    @property
    def streams(self) -> list[NetworkStream]:
        return [stream for stream in (*self._streams, *self._unconfirmed) if not stream.closed]

    def add(self, stream: NetworkStream) -> None:
        self._unconfirmed[stream] = set(range(self._host.view.settings.partitions))
        stream.on_attach = stream.on_close = self._woken.set

    async def run(self) -> None:
        """Until its last stream has closed."""
        tasks: list[asyncio.Task[None]] = []
        try:
            if await self._minutes_back(allowed := limits.WINDOWS_IN_ANSWER + 60) > allowed:
                raise too_far_back(limits.WINDOWS_IN_ANSWER)
            listed = sum(map(len, names := await self._rank()))
            check_size(listed, await self._minutes_back(limits.NETWORK_ROWS // max(1, listed)))
            self._parts = [_Part(number, each) for number, each in enumerate(names)]
            tasks = [*map(self._host.spawn, (*map(self._follow, self._parts), self._review_top()))]
            while self.streams:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(HEARTBEAT_S / 4):
                        await self._woken.wait()
                    await asyncio.sleep(GATHER_S)
                self._woken.clear()
                await self._deliver()
        except KestrelError as error:
            self.fail(error)
        finally:
            for task in tasks:
                task.cancel()

    def fail(self, error: KestrelError) -> None:
        for stream in self.streams:
            stream.fail(error)

    async def _minutes_back(self, allowed: int) -> int:
        """How far back the streams begin. This machine's clock may be wrong, so only log time can make it too far."""
        present = now_ms() // MINUTE_MS
        if self._start != LAST_HOUR and present - self._start > allowed:
            follow = FollowTotals(present, (), 0, 0, True, False, partition=0)
            totals, _ = await source.ask(self._host, follow, Totals, 0, Totals.dated_by)
            present = totals.watermark.time // MINUTE_MS
        return 1 if self._start == LAST_HOUR else max(1, present - self._start)

    # The top

    async def _rank(self) -> list[Names]:
        cursors = [stream.after for stream in self.streams if stream.after]
        after = [*map(min, zip(*cursors, strict=True))] if cursors and not self._parts else None
        return await rank(self._host, self._start, END_OF_TIME, self._top, after, clips=True)

    async def _review_top(self) -> None:
        """As `Tops` does for one advertiser."""
        while self._top:
            is_full = sum(len(part.wanted) for part in self._parts) == self._top
            await asyncio.sleep(FULL_TOP_S if is_full else REVIEW_S)
            if self._has_others and self._is_settled():
                self._has_others = is_full
                try:
                    for part, names in zip(self._parts, await self._rank(), strict=True):
                        part.wanted = names
                except KestrelError:  # Its counts stay right with the top that it has.
                    self._has_others = True

    def _is_settled(self) -> bool:
        return all(part.last and part.names == part.wanted for part in self._parts)

    # The partitions

    async def _follow(self, part: _Part) -> None:
        while True:
            joining = [stream for stream, owed in self._unconfirmed.items() if part.number in owed]
            since, closed_until = (part.last.watermark.position, part.last.closed_until) if part.last else (0, 0)
            is_whole = part.last is None or part.names != part.wanted
            follow = FollowTotals(
                self._start, part.wanted, since, closed_until, is_whole, bool(joining), partition=part.number
            )
            cursors = [stream.after[part.number] for stream in joining if stream.after]
            after, rest_s = since if part.last else min(cursors, default=None), REVIEW_S
            try:
                totals, began = await source.ask(self._host, follow, Totals, after, Totals.dated_by)
                source.check_cursor(part.number, since, totals.watermark)
            except source.CursorAhead as error:
                return self.fail(error)
            except (Unavailable, Overloaded) as error:
                self._give_up_on(joining, error)
            except KestrelError as error:
                return self.fail(error)
            else:
                self._take(part, follow, totals, began)
                self._confirm(part.number, joining, totals)
                rest_s = max(self._period_s(), LEAST_REST * totals.loop_s)
            self._woken.set()
            await asyncio.sleep(until_update(rest_s))

    def _take(self, part: _Part, follow: FollowTotals, totals: Totals, began: float) -> None:
        if follow.whole:
            part.windows = {}
            self._note_all()
        for share in totals.windows():
            old = part.windows.get(share.start) or Share(share.start, False, False, 0, share.epochs)
            part.windows[share.start] = share
            if share != old and (share.closed or replace(old, version=share.version) != share):
                self._note(share.start)
            self._has_others |= share.other != _NO_EVENTS
        if part.last and part.last.epoch != totals.epoch:
            self._note_all()
        part.names, part.last, part.taken = follow.names, replace(totals, packed=b""), began + totals.waited_s

    def _confirm(self, partition: int, joining: list[NetworkStream], totals: Totals) -> None:
        for stream in joining:
            try:
                if stream.after is None and not totals.is_current:
                    raise source.unanswered(source.no_quorum(self._host, partition), None)
                source.check_cursor(partition, stream.after[partition] if stream.after else None, totals.watermark)
                self._unconfirmed.get(stream, set()).discard(partition)
            except source.CursorAhead as error:
                stream.fail(error)
            except Unavailable as error:
                self._give_up_on([stream], error)

    def _give_up_on(self, joining: list[NetworkStream], error: KestrelError) -> None:
        for stream in joining:
            if isinstance(error, Overloaded) or uptime() > stream.arrived + source.PATIENCE_S:
                stream.fail(error)

    def _note(self, minute: int) -> None:
        self._changes += 1
        self._changed.pop(minute, None)
        self._changed[minute] = self._changes
        self._texts.pop(minute, None)

    def _note_all(self) -> None:
        for minute in [*self._changed]:
            self._note(minute)

    # Messages

    async def _deliver(self) -> None:
        self._streams = [stream for stream in self._streams if not stream.closed]
        self._unconfirmed = {stream: owed for stream, owed in self._unconfirmed.items() if not stream.closed}
        if self._is_settled():
            await self._join_closed()
        if self._is_settled():  # A new top must come all at once.
            self._send_changes()
        for stream in self._streams:
            if stream.moment and not stream.congested and uptime() > stream.sent_at + HEARTBEAT_S:
                stream.write(stream.moment, [])

    async def _join_closed(self) -> None:
        """Ahead of their message, and with breaks. A week of windows would else hold up the process's other streams."""
        parts = self._parts
        minutes = range(max(part.totals.start for part in parts), min(part.totals.closed_until for part in parts))
        missing = sorted(set(minutes) - self._texts.keys()) if len(self._texts) < len(minutes) else []
        together = max(1, SLICE_BYTES // 4 // (SHORTEST_ROW_BYTES * (3 + sum(len(part.names) for part in parts))))
        for at in range(0, len(missing), together):
            if at:
                await asyncio.sleep(0)
            self._join(missing[at : at + together])

    def _join(self, minutes: list[int]) -> dict[int, bytes]:
        texts = {minute: self._texts[minute] for minute in minutes if minute in self._texts}
        if missing := [minute for minute in minutes if minute not in texts]:
            shares = [[*map(part.share, missing)] for part in self._parts]
            for label, counts in join_windows(shares, [minute + 1 for minute in missing]):
                texts[label.start] = as_json(label, counts)
                if label.closed:
                    self._texts[label.start] = texts[label.start]
        return texts

    def _send_changes(self) -> None:
        now, parts = uptime(), self._parts
        mark = join_marks([part.totals.watermark for part in parts], [now - part.taken for part in parts])
        moment, present = Moment(mark, now), present_end(mark.time)
        start = max(self._start, *(part.totals.start for part in parts))
        start = max(start, present - most_windows(sum(len(part.names) for part in parts)))
        for stream in [stream for stream, owed in self._unconfirmed.items() if not owed]:
            del self._unconfirmed[stream]
            self._begin(stream, moment, start)
        if self._streams and not self._unconfirmed:
            start = max(start, min(stream.start for stream in self._streams))
        self._move(start, present)
        texts: dict[int, bytes] = {}
        for stream in self._streams:
            if stream.attached and not stream.congested:
                minutes = sorted(self._changed_for(stream))
                texts |= self._join([minute for minute in minutes if minute not in texts])
                if minutes or not stream.moment:
                    stream.write(moment, [texts[minute] for minute in minutes])
                stream.seen, stream.moment = self._changes, moment

    def _begin(self, stream: NetworkStream, moment: Moment, oldest: int) -> None:
        mark = moment.mark
        try:
            if stream.start != LAST_HOUR:
                check_kept(mark.floor, stream.start)
                if stream.start < oldest:
                    raise too_far_back(present_end(mark.time) - oldest)
        except KestrelError as error:
            return stream.fail(error)
        stream.start = first_minute(stream.start, mark.floor, mark.time)
        if not stream.ready.done():  # Its reader may just have left.
            stream.ready.set_result(None)
        self._streams.append(stream)

    def _move(self, start: int, present: int) -> None:
        """Lists the minutes that have begun, and forgets those that no stream holds."""
        if start > self._start:
            self._start = start
            by_minute: list[dict[int, Any]] = [self._changed, self._texts, *(part.windows for part in self._parts)]
            for held in by_minute:
                for minute in [minute for minute in held if minute < start]:
                    del held[minute]
        for minute in range(max(start, self._present), present):
            if minute not in self._changed:
                self._note(minute)
        self._present = present

    def _changed_for(self, stream: NetworkStream) -> list[int]:
        minutes = []
        for minute, change in reversed(self._changed.items()):
            if change <= stream.seen:
                break
            if minute >= max(stream.start, self._start):
                minutes.append(minute)
        return minutes


def too_far_back(minutes: int) -> Invalid:
    return Invalid(f"from may lie at most {minutes:,} minutes back; use a smaller top, or /v1/counts for the rest")


class NetworkStreams:
    """One process's streams of the whole network."""

    def __init__(self, host: Asker, period_s: Callable[[], float]) -> None:
        self._host, self._period_s = host, period_s
        self._groups: dict[tuple[int, int], _Group] = {}

    def add(self, stream: NetworkStream, top: int) -> None:
        if stream.closed:
            return
        if (group := self._groups.get(key := (stream.start, top))) is None or not group.streams:
            self._groups = {key: each for key, each in self._groups.items() if each.streams}
            if len(self._groups) >= GROUPS:
                refusal = f"this gateway follows the network in {GROUPS} ways already; leave out from, or use another"
                return stream.fail(Overloaded(refusal))
            group = self._groups[key] = _Group(self._host, stream.start, top, self._shared_period_s)
            self._host.spawn(self._run(key, group))
        group.add(stream)

    def end_all(self, error: KestrelError) -> None:
        for group in self._groups.values():
            group.fail(error)

    async def _run(self, key: tuple[int, int], group: _Group) -> None:
        await group.run()
        if self._groups.get(key) is group:
            del self._groups[key]

    def _shared_period_s(self) -> float:
        return max(UPDATE_S, self._period_s(), GROUP_S * len(self._groups))
