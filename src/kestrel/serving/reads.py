"""`GET /v1/counts` and its stream, in one process: from its cache where that can answer, or else from a replica."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass

from kestrel import limits, metrics
from kestrel.errors import Invalid, KestrelError, Overloaded
from kestrel.http.api import Access, Api
from kestrel.http.messages import Feed, Reply, Request, Response
from kestrel.names import partition_of
from kestrel.resources import runnable_s
from kestrel.serving import counts, shares, source
from kestrel.serving.calendar import check_range
from kestrel.serving.channel import Memory
from kestrel.serving.host import Asker
from kestrel.serving.messages import Selection, Subject
from kestrel.serving.poll import Outcome, Poll, Question, polled_minutes
from kestrel.serving.polling import PollChannel
from kestrel.serving.rounds import UPDATE_S, Rounds
from kestrel.serving.stream import LAST_HOUR, Stream
from kestrel.serving.streaming import StreamChannel
from kestrel.serving.tops import LARGEST_TOP, Tops

COUNTS, STREAM = "/v1/counts", "/v1/counts/stream"
FEW_STREAMS = 16
_CACHED = {"advertiser": None, "from": None, "to": None, "campaign": None, "after": None}
_CACHED_IF = {"step": "minute", "format": "json", "tz": "UTC"}


@dataclass(frozen=True)
class Allowance:
    """What reads may take of their process."""

    busy: float
    """Past this share of the time, the heaviest readers are refused."""
    cache_bytes: int


OWN_PROCESS = Allowance(0.95, 256 * limits.MIB)
BESIDE_INGEST = Allowance(0.6, 128 * limits.MIB)


class OverShare(Overloaded):
    def __init__(self) -> None:
        super().__init__("this gateway is past its capacity for reads, and this advertiser uses most; read less often")


class Reads:
    def __init__(self, host: Asker, allowance: Allowance) -> None:
        self._host = host
        self._polls: dict[int, PollChannel] = {}
        self._streams: dict[tuple[int, bool], StreamChannel] = {}
        """By partition, and whether it stands by for streams that resume while the usual one is stalled."""
        self.rounds, self._memory = Rounds(host), Memory(allowance.cache_bytes)
        self.shares = shares.Shares(allowance.busy)
        self._in_use = asyncio.Event()
        self._tops = Tops(host)
        host.spawn(self._sweep())
        host.spawn(self.rounds.run())
        host.spawn(self._tops.run())

    @property
    def cached_bytes(self) -> int:
        return sum(self._memory.used.values())

    def install(self, api: Api) -> None:
        api.route("GET", COUNTS, self.counts, Access.ADVERTISER)
        api.route("GET", STREAM, self.stream, Access.ADVERTISER)

    def question(self, request: Request) -> Question | None:
        """None unless the cache can hold the answer."""
        if any(name not in _CACHED and _CACHED_IF.get(name) != value for name, value in request.query.items()):
            return None
        advertiser, minutes = request.advertiser, polled_minutes(request.minute("from"), request.minute("to"))
        if minutes is None:
            return None
        return Question(advertiser, self._partition(advertiser), _subject(request), minutes)

    def poll(self, question: Question, after: int | None, respond: Callable[[Outcome], None]) -> None:
        """Calls `respond` once, perhaps at once."""
        if self._admit(question.advertiser, shares.POLL):
            _, partition, subject, minutes = question
            poll = Poll(partition, subject, minutes, after, respond, time.monotonic())
            (self._polls.get(partition) or self._poll_channel(partition)).add(poll)
        else:
            respond(OverShare())

    async def counts(self, request: Request) -> Reply:
        if (question := self.question(request)) is None:
            return await self.long_read(request)
        after = source.parse_cursor(request.query.get("after"))
        waiter: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self.poll(question, after, lambda outcome: None if waiter.done() else waiter.set_result(outcome))
        if (outcome := await waiter) is None:
            return await self.long_read(request)
        if isinstance(outcome, KestrelError):
            raise outcome
        return Response(outcome)

    async def stream(self, request: Request) -> Feed:
        start = LAST_HOUR
        if "from" in request.query:
            start = request.minute("from")
            check_range(start, start)
        # A browser that reconnects repeats its first address, and adds the newer cursor as a header.
        given = (request.query.get("after"), request.headers.get("last-event-id") or None)
        after = max((cursor for cursor in map(source.parse_cursor, given) if cursor is not None), default=None)
        advertiser, stream = request.advertiser, Stream(_subject(request), start, after, request.flag("delta"))
        stream.takes_advice = request.flag("advice")
        if not self._admit(advertiser, shares.STREAM):
            raise OverShare()
        channel = self._stream_channel(partition := self._partition(advertiser), False)
        if after is not None and channel.is_stalled:
            channel = self._stream_channel(partition, True)
        crowded = sum(each.streams for each in self._streams.values()) >= limits.STREAMS * 3 // 4
        if crowded and channel.streams_of[advertiser] >= FEW_STREAMS:
            raise Overloaded(
                f"this gateway keeps its last streams for advertisers with under {FEW_STREAMS}; use another"
            )
        if (top := counts.top_of(request)) is not None:
            if top.count > LARGEST_TOP:
                raise Invalid(f"a stream's top may be {LARGEST_TOP:,} at most; leave it out to get every campaign")
            await self._tops.add(stream, partition, top.count, channel.redirect)
        channel.add(stream)
        try:
            if error := await stream.ready:
                raise error
        except asyncio.CancelledError:
            stream.close()
            raise
        return stream

    async def long_read(self, request: Request) -> Reply:
        if not self._admit(request.advertiser, shares.LONG_READ):
            raise OverShare()
        reply = await counts.get(self._host, request)
        self.shares.charge(request.advertiser, len(reply.body) if isinstance(reply, Response) else 0)
        return reply

    def _admit(self, advertiser: str, cost: float) -> bool:
        self._in_use.set()
        if not (admitted := self.shares.admit(advertiser, cost)):
            metrics.REFUSED_READS.inc()
        return admitted

    def _partition(self, advertiser: str) -> int:
        return partition_of(advertiser, self._host.view.settings.partitions)

    def _poll_channel(self, partition: int) -> PollChannel:
        self._polls[partition] = channel = PollChannel(self._host, partition, self._memory, self.rounds.wake)
        self.rounds.channels.append(channel)
        return channel

    def _stream_channel(self, partition: int, standby: bool) -> StreamChannel:
        if (channel := self._streams.get((partition, standby))) is None:
            channel = StreamChannel(self._host, partition, self._memory, self.rounds.wake)
            self._streams[partition, standby] = channel
            self.rounds.channels.append(channel)
        return channel

    async def _sweep(self) -> None:
        while await self._in_use.wait():
            self._in_use.clear()
            began, worked = time.monotonic(), runnable_s()
            await asyncio.sleep(UPDATE_S)
            now = time.monotonic()
            if now - began > UPDATE_S / 2:
                # On a crowded machine, a process is saturated long before it has had a whole core.
                self.shares.review(min(1.0, (runnable_s() - worked) / (now - began)))


def _subject(request: Request) -> Subject:
    campaign = counts.campaign_of(request)
    return request.advertiser if campaign is None else Selection(request.advertiser, campaign)
