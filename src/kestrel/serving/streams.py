"""`GET /v1/counts/stream`: the gateway's side.

A stream is only a note of what its reader has been sent. Each partition's channel polls the leader for all its streams
at once. A stream that needs blocks read waits in a queue instead, so that it holds up no other. One whose reader is
slow is left out of the polls, and later gets each changed window once.
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Iterable
from itertools import islice
from typing import TYPE_CHECKING

from kestrel import limits, metrics
from kestrel.counting.decode import partition_of
from kestrel.errors import Invalid, KestrelError, Unavailable
from kestrel.gateway.api import Access
from kestrel.gateway.http import Feed, Request, problem
from kestrel.serving import source
from kestrel.serving.calendar import check_range
from kestrel.serving.changes import LAST_HOUR, Want, last_hour, present_end
from kestrel.serving.counts import campaign_of
from kestrel.serving.polls import CatchUp, Poll, Refusal, Update
from kestrel.serving.render import Watermark, answer_opening, is_stale
from kestrel.serving.windows import check_kept

if TYPE_CHECKING:
    from kestrel.node.node import Node

POLL_S = 0.125
"""Most of a stream's delay, and the price of its messages. `journal/streams.md` has the trade-off."""
HEARTBEAT_S = 0.7
SWEEP_S = 0.15
"""A silent stream gets a message after `HEARTBEAT_S`, plus this much at most."""
BYTES_PER_S = 8 * limits.MIB
"""A stream with huge windows is updated less often, rather than taking over the loop."""
_POLL_TIMEOUT_S = 1.0
_RETRY_S = 0.05
_BATCH = 500


class Moment:
    """A snapshot as the gateway knows it: it ages from before the request that fetched it."""

    def __init__(self, mark: Watermark, began: float) -> None:
        self.mark = mark
        self.listed = present_end(mark.time)
        self._began = began
        self._id = b"id: %d\ndata: " % mark.position
        self._fields, self._stale, self._valid_until = b"", False, 0.0

    def message(self, opening: bytes, windows: bytes, now: float) -> bytes:
        if now > self._valid_until:
            # The age is rounded up, so that one text serves a whole round of streams.
            self._valid_until = now + 0.02
            age_ms = self.mark.age_after(self._valid_until - self._began)
            self._fields, self._stale = self.mark.fields(age_ms), is_stale(age_ms)
        if self._stale:
            metrics.STALE_ANSWERS.inc()
        return b"".join((self._id, opening, self._fields, windows, b"]}\n\n"))


class Stream:
    __slots__ = ("advertiser", "after", "campaign", "due", "feed", "moment", "opened", "opening", "sent_at", "start")

    def __init__(self, advertiser: str, campaign: str | None, start: int, after: int | None) -> None:
        self.advertiser, self.campaign, self.start, self.after = advertiser, campaign, start, after
        self.opening = answer_opening(advertiser)
        self.feed = Feed()
        self.opened: asyncio.Future[KestrelError | None] = asyncio.get_running_loop().create_future()
        self.moment: Moment | None = None
        self.sent_at = self.due = 0.0

    def want(self) -> Want:
        if (moment := self.moment) is None:
            return Want(self.advertiser, self.campaign, self.start)
        return Want(self.advertiser, self.campaign, self.start, moment.mark.position, moment.listed)

    def check_start(self, partition: int, mark: Watermark) -> None:
        """Raises unless `mark` can be this stream's first snapshot."""
        if self.after is not None and self.after > mark.position:
            if mark.age_ms is None:
                raise source.unanswered(partition, self.after)
            raise source.CursorAhead(self.after, mark.position)
        if self.start == LAST_HOUR:
            self.start = last_hour(mark.time, mark.floor)
        check_kept(mark.floor, self.start)
        if present_end(mark.time) - self.start > limits.WINDOWS_IN_ANSWER:
            raise Invalid(
                f"from may lie at most {limits.WINDOWS_IN_ANSWER:,} minutes back; use /v1/counts for the rest"
            )

    def fail(self, error: KestrelError) -> None:
        if self.opened.done():
            self.feed.send(b"event: error\ndata: %b\n\n" % problem(error).body)
        else:
            self.opened.set_result(error)
        self.feed.close()


Pool = dict[Stream, None]
"""A set that keeps its order."""


class Channel:
    """One gateway's streams of one partition. Each is in `_live` or in one of the queues."""

    def __init__(self, node: Node, partition: int) -> None:
        self._node, self._partition = node, partition
        self._open: Pool = {}
        self._live: Pool = {}
        # Apart, so that a crowd of new readers can't delay the old, and those with a cursor can go without a leader.
        self._behind, self._new, self._resumed = _Queue(), _Queue(), _Queue()
        self._in_use = asyncio.Event()
        node.spawn(self._poll())
        node.spawn(self._beat())
        for queue in (self._behind, self._new, self._resumed):
            node.spawn(self._serve(queue))

    def add(self, stream: Stream) -> None:
        stream.feed.on_close = lambda: self._remove(stream)
        (self._new if stream.after is None else self._resumed).add(stream)

    def _remove(self, stream: Stream) -> None:
        for pool in (self._open, self._live, self._behind.streams, self._new.streams, self._resumed.streams):
            pool.pop(stream, None)
        if not self._open:
            self._in_use.clear()

    async def _poll(self) -> None:
        while await self._in_use.wait():
            began = time.monotonic()
            if groups := _group(s for s in self._live if s.due <= began and not s.feed.congested):
                poll = Poll(self._partition, list(groups))
                with contextlib.suppress(KestrelError):  # The heartbeats tell readers how long this goes on.
                    update = await self._node.leaders.call(self._partition, poll, Update, _POLL_TIMEOUT_S)
                    for stream in self._deliver(groups, update, began):
                        del self._live[stream]
                        self._behind.add(stream)
            await asyncio.sleep(max(began + POLL_S - time.monotonic(), _RETRY_S))

    async def _serve(self, queue: _Queue) -> None:
        while await queue.filled.wait():
            batch = list(islice(queue.streams, _BATCH))
            progress = await self._catch_up(batch, resumed=queue is self._resumed) if batch else []
            for stream in progress:
                del queue.streams[stream]
                self._live[stream] = self._open[stream] = None
                self._in_use.set()
            if not queue.streams:
                queue.filled.clear()
            elif not progress:
                await asyncio.sleep(_RETRY_S)

    async def _catch_up(self, batch: list[Stream], resumed: bool) -> list[Stream]:
        """Returns the streams that are now up to date."""
        groups = _group(batch)
        after = min(stream.after or 0 for stream in batch) if resumed else None
        try:
            update, began = await source.ask(
                self._node, CatchUp(list(groups), partition=self._partition), Update, after
            )
        except KestrelError as error:
            for stream in batch:
                if stream.moment is None or not isinstance(error, Unavailable):
                    stream.fail(error)
            return []
        for stream in batch:
            if stream.moment is None:
                try:
                    stream.check_start(self._partition, update.watermark)
                except KestrelError as error:
                    stream.fail(error)
        left = set(self._deliver(groups, update, began))
        return [stream for stream in batch if stream not in left and not stream.feed.closed]

    def _deliver(self, groups: dict[Want, list[Stream]], update: Update, began: float) -> list[Stream]:
        """Returns the streams that the update could not serve."""
        moment, position, left = Moment(update.watermark, began), update.watermark.position, []
        for (want, streams), outcome in zip(groups.items(), update.outcomes, strict=True):
            if outcome is None or want.since > position:
                left += streams
            elif isinstance(outcome, Refusal):
                for stream in streams:
                    stream.fail(Invalid(outcome.reason))
            elif not outcome and want.since:
                for stream in streams:
                    stream.moment = moment
            else:
                now = time.monotonic()
                message = moment.message(streams[0].opening, outcome, now)
                for stream in streams:
                    stream.moment, stream.sent_at, stream.due = moment, now, began + len(message) / BYTES_PER_S
                    stream.feed.send(message)
                    if not want.since and not stream.opened.done():
                        stream.opened.set_result(None)
        return [stream for stream in left if not stream.feed.closed]

    async def _beat(self) -> None:
        while await self._in_use.wait():
            silent_since = time.monotonic() - HEARTBEAT_S
            for stream in [stream for stream in self._open if stream.sent_at < silent_since]:
                if stream.moment is not None and not stream.feed.congested:
                    stream.sent_at = time.monotonic()
                    stream.feed.send(stream.moment.message(stream.opening, b"", stream.sent_at))
            await asyncio.sleep(SWEEP_S)


class _Queue:
    def __init__(self) -> None:
        self.streams: Pool = {}
        self.filled = asyncio.Event()

    def add(self, stream: Stream) -> None:
        self.streams[stream] = None
        self.filled.set()


def _group(streams: Iterable[Stream]) -> dict[Want, list[Stream]]:
    """Streams that follow and have the same share one message."""
    groups: dict[Want, list[Stream]] = {}
    for stream in streams:
        groups.setdefault(stream.want(), []).append(stream)
    return groups


def install(node: Node) -> None:
    channels: dict[int, Channel] = {}

    async def get(request: Request) -> Feed:
        start = LAST_HOUR
        if "from" in request.query:
            start = request.minute("from")
            check_range(start, start)
        # A browser that reconnects repeats its first address, and adds the newer cursor as a header.
        given = (request.query.get("after"), request.headers.get("last-event-id") or None)
        after = max((cursor for cursor in map(source.parse_cursor, given) if cursor is not None), default=None)
        stream = Stream(request.advertiser, campaign_of(request), start, after)
        partition = partition_of(stream.advertiser, node.view.settings.partitions)
        if partition not in channels:
            channels[partition] = Channel(node, partition)
        channels[partition].add(stream)
        try:
            if error := await stream.opened:
                raise error
        except asyncio.CancelledError:
            stream.feed.close()
            raise
        return stream.feed

    if node.api is not None:
        node.api.route("GET", "/v1/counts/stream", get, Access.ADVERTISER)
