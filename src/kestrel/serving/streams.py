"""`GET /v1/counts/stream`: the gateway's side.

A stream is only a note of what its reader has been sent. Each partition's channel polls the leader for all its streams
at once. A stream that needs blocks read gets them through a queue, so that it holds up no other. One whose reader is
slow is left out of the polls, and later gets each changed window once.
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from dataclasses import dataclass, field
from itertools import islice
from typing import TYPE_CHECKING

from kestrel import limits, metrics
from kestrel.counting.decode import partition_of
from kestrel.errors import Invalid, KestrelError, Overloaded, Unavailable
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

POLL_S = 0.15
"""Most of a stream's delay, and the price of its messages. `journal/streams.md` has the trade-off."""
HEARTBEAT_S = 0.7
SWEEP_S = 0.15
"""A silent stream gets a message after `HEARTBEAT_S`, plus this much at most."""
BYTES_PER_S = 8 * limits.MIB
"""A stream with huge windows is updated less often, rather than taking over the loop."""
_POLL_TIMEOUT_S = 1.0
_RETRY_S = 0.05
_BATCH_STREAMS = 500
_OWED_BATCH = 12
"""Streams miss the polls while their batch is being read, so those that could go on are taken a few at a time."""


class Moment:
    """A snapshot as the gateway knows it: it ages from before the request that fetched it."""

    def __init__(self, mark: Watermark, began: float) -> None:
        self.mark = mark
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


@dataclass(slots=True, eq=False)
class Stream:
    advertiser: str
    campaign: str | None
    start: int
    after: int | None
    opening: bytes
    opened: asyncio.Future[KestrelError | None]
    feed: Feed = field(default_factory=Feed)
    moment: Moment | None = None
    """None until the first message."""
    settled: int = 0
    sent_at: float = 0.0
    due: float = 0.0

    def want(self, settled: int) -> Want:
        if (moment := self.moment) is None:
            return Want(self.advertiser, self.campaign, self.start)
        return Want(self.advertiser, self.campaign, self.start, moment.mark.position, moment.mark.time, settled)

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


Groups = dict[Want, list[Stream]]
"""Streams that follow and have the same share one message."""


class Channel:
    """One gateway's streams of one partition."""

    def __init__(self, node: Node, partition: int) -> None:
        self._node, self._partition = node, partition
        self._open: Pool = {}
        self._polled: Pool = {}
        self._in_use = asyncio.Event()
        # Apart, so that a crowd of new readers can't delay the old, and those with a cursor can go without a leader.
        self._new, self._resumed = _Queue(), _Queue()
        self._behind = _Queue()
        """Lacks events that only blocks hold, and so is not polled."""
        self._owed = _Queue(_OWED_BATCH)
        """Lacks only a cutover or a switch, and is polled while it waits."""
        self._queues = self._new, self._resumed, self._behind, self._owed
        for work in (self._poll(), self._beat(), *map(self._serve, self._queues)):
            node.spawn(work)

    def add(self, stream: Stream) -> None:
        stream.feed.on_close = lambda: self._remove(stream)
        (self._new if stream.after is None else self._resumed).add(stream)

    def _remove(self, stream: Stream) -> None:
        for pool in (self._open, self._polled, *(queue.streams for queue in self._queues)):
            pool.pop(stream, None)
        if not self._open:
            self._in_use.clear()

    async def _poll(self) -> None:
        while await self._in_use.wait():
            began, groups = time.monotonic(), Groups()
            for stream in self._polled:
                if stream.due <= began and not stream.feed.congested:
                    groups.setdefault(stream.want(0), []).append(stream)
            if groups:
                with contextlib.suppress(KestrelError):  # The heartbeats tell readers how long this goes on.
                    await self._poll_once(groups, began)
            await asyncio.sleep(max(began + POLL_S - time.monotonic(), _RETRY_S))

    async def _poll_once(self, groups: Groups, began: float) -> None:
        poll = Poll(self._partition, list(groups))
        update = await self._node.leaders.call(self._partition, poll, Update, _POLL_TIMEOUT_S)
        served, left = _deliver(groups, update, began)
        for stream in served:
            if stream.settled < update.rewritten and not stream.feed.closed:
                self._owed.add(stream)
        for stream in left:
            if stream in self._polled:
                del self._polled[stream]
                self._owed.streams.pop(stream, None)
                self._behind.add(stream)

    async def _serve(self, queue: _Queue) -> None:
        while await queue.filled.wait():
            if not queue.streams:
                queue.filled.clear()
            elif not await self._catch_up(queue):
                await asyncio.sleep(_RETRY_S)

    async def _catch_up(self, queue: _Queue) -> bool:
        """Serves the head of the queue. Returns whether any stream moved on."""
        groups = queue.batch()
        batch = [stream for streams in groups.values() for stream in streams]
        # A poll that overtook the reply would make it useless.
        held = [stream for stream in batch if stream in self._polled]
        for stream in held:
            del self._polled[stream]
        request = CatchUp(list(groups), partition=self._partition)
        after = min(stream.after or 0 for stream in batch) if queue is self._resumed else None
        try:
            update, began = await source.ask(self._node, request, Update, after)
        except KestrelError as error:
            for stream in batch:
                if stream.moment is None or not isinstance(error, Unavailable | Overloaded):
                    stream.fail(error)
            return False
        finally:
            self._polled.update((stream, None) for stream in held if not stream.feed.closed)
        for stream in batch:
            if stream.moment is None:
                try:
                    stream.check_start(self._partition, update.watermark)
                except KestrelError as error:
                    stream.fail(error)
        served, _ = _deliver(groups, update, began)
        for stream in served:
            if not stream.feed.closed:
                stream.settled = update.watermark.position
                queue.streams.pop(stream, None)
                self._polled[stream] = self._open[stream] = None
                self._in_use.set()
        return bool(served)

    async def _beat(self) -> None:
        while await self._in_use.wait():
            silent_since = time.monotonic() - HEARTBEAT_S
            for stream in [stream for stream in self._open if stream.sent_at < silent_since]:
                if stream.moment is not None and not stream.feed.congested:
                    stream.sent_at = time.monotonic()
                    stream.feed.send(stream.moment.message(stream.opening, b"", stream.sent_at))
            await asyncio.sleep(SWEEP_S)


class _Queue:
    def __init__(self, most_wants: int = _BATCH_STREAMS) -> None:
        self.streams: Pool = {}
        self.filled = asyncio.Event()
        self._most_wants = most_wants

    def add(self, stream: Stream) -> None:
        self.streams[stream] = None
        self.filled.set()

    def batch(self) -> Groups:
        groups = Groups()
        for stream in islice(self.streams, _BATCH_STREAMS):
            want = stream.want(stream.settled)
            if want not in groups and len(groups) == self._most_wants:
                break
            groups.setdefault(want, []).append(stream)
        return groups


def _deliver(groups: Groups, update: Update, began: float) -> tuple[list[Stream], list[Stream]]:
    """Returns the streams that have reached the update's position, and those that it could not serve."""
    moment, position = Moment(update.watermark, began), update.watermark.position
    served: list[Stream] = []
    left: list[Stream] = []
    for streams, outcome in zip(groups.values(), update.outcomes, strict=True):
        if outcome is None:
            left += streams
            continue
        message = b""
        for stream in streams:
            if isinstance(outcome, Refusal):
                stream.fail(Invalid(outcome.reason))
            elif (before := stream.moment) is None or before.mark.position <= position:
                if outcome or before is None:
                    stream.sent_at = time.monotonic()
                    message = message or moment.message(stream.opening, outcome, stream.sent_at)
                    stream.due = began + len(message) / BYTES_PER_S
                    stream.feed.send(message)
                if before is None and not stream.opened.done():
                    stream.opened.set_result(None)
                stream.moment = moment
                served.append(stream)
    return served, left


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
        advertiser, opened = request.advertiser, asyncio.get_running_loop().create_future()
        stream = Stream(advertiser, campaign_of(request), start, after, answer_opening(advertiser), opened)
        partition = partition_of(advertiser, node.view.settings.partitions)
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
