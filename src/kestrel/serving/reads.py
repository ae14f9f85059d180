"""`GET /v1/counts` and its stream, in one process: from its cache where that can answer, or else from a replica."""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Callable
from functools import lru_cache, partial

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.errors import Invalid, KestrelError, Overloaded
from kestrel.http.api import Access, Api
from kestrel.http.messages import Feed, Reply, Request, Response, problem
from kestrel.load.overload import REFUSE_AFTER_S, Level
from kestrel.names import partition_of
from kestrel.serving import counts, source
from kestrel.serving.admission import LAST_REFUSAL_S, LONG_READ, SHEDDING_PER_S, Admission, Read
from kestrel.serving.calendar import check_range
from kestrel.serving.channel import Memory
from kestrel.serving.counts import Counts, ReadCounts
from kestrel.serving.host import Asker
from kestrel.serving.messages import Selection, Subject, selection_of
from kestrel.serving.overall import asking
from kestrel.serving.overall.following import NetworkStream, NetworkStreams
from kestrel.serving.poll import MOST_WINDOWS, Poll, Question
from kestrel.serving.polling import PollChannel
from kestrel.serving.rounds import Rounds
from kestrel.serving.sharing import Sharing
from kestrel.serving.stream import LAST_HOUR, Stream
from kestrel.serving.streaming import StreamChannel
from kestrel.serving.throttle import Throttle
from kestrel.serving.tops import LARGEST_TOP, Tops
from kestrel.serving.windows import Top
from kestrel.settings import MINUTE_MS
from kestrel.times import now_ms
from kestrel.workers.fair import Haste

COUNTS, STREAM = "/v1/counts", "/v1/counts/stream"
FEW_STREAMS = 16
NETWORK = ""
"""Reads of the whole network take their turns as one advertiser does, under this name."""
_CACHED = {"advertiser", "from", "to", "campaign", "after"}
_CACHED_IF = {"step": "minute", "format": "json", "tz": "UTC"}
_shared_range = lru_cache(maxsize=256)(range)
"""Equal ranges are one object, which compares at once."""


class _Awaited(asyncio.Future[Response | None]):
    """What a handler waits for: its response, or None if a replica must answer."""

    def respond(self, response: Response | None) -> None:
        if not self.done():
            self.set_result(response)

    def delegate(self, *_: object) -> None:
        self.respond(None)

    def fail(self, error: KestrelError) -> None:
        self.respond(problem(error))


class _Ticket(Struct):
    """A handler's place in the queue of reads."""

    advertiser: str
    cost: int
    arrived: float
    begin: Callable[[], object]
    fail: Callable[[KestrelError], object]


class Reads:
    def __init__(self, host: Asker, cache_bytes: int, shedding_per_s: int = SHEDDING_PER_S) -> None:
        self._host = host
        self._polls: dict[tuple[int, bool], PollChannel] = {}
        self._streams: dict[tuple[int, bool], StreamChannel] = {}
        """By partition, and whether it stands by for readers with a cursor while the usual one is stalled."""
        self._memory, self._admission, self._tops = Memory(cache_bytes), Admission(shedding_per_s), Tops(host)
        self._throttle, self._sharing = Throttle(), Sharing[tuple[Counts, float]]()
        self.rounds = rounds = Rounds(host)
        self._network = NetworkStreams(host, rounds.period_s)
        rounds.before.append(self._admit_waiting)
        rounds.overload.watch(self._admission.wait_s)
        host.spawn(rounds.run())
        host.spawn(self._tops.run())

    @property
    def cached_bytes(self) -> int:
        return sum(self._memory.used.values())

    def install(self, api: Api) -> None:
        api.route("GET", COUNTS, self.counts, Access.ADVERTISER)
        api.route("GET", STREAM, self.stream, Access.ADVERTISER)

    def question(self, request: Request, pass_on: Callable[[Poll], None]) -> Question | None:
        """None unless the cache can hold the answer."""
        if not _is_plain(request):
            return None
        advertiser, minutes = request.advertiser, _shared_range(request.minute("from"), request.minute("to"))
        check_range(minutes.start, minutes.stop)
        if not 0 < len(minutes) <= MOST_WINDOWS:
            return None
        channel = self._poll_channel(self._partition(advertiser), False)
        return Question(request, advertiser, _subject(request), minutes, channel, pass_on)

    def offer(self, read: Read) -> None:
        if not self._admission.offer(read, time.monotonic()):
            self.rounds.wake()

    async def counts(self, request: Request) -> Reply:
        if asking.is_asked_for(self._host, request):
            return await self._network_counts(request)
        after, arrived = source.parse_cursor(request.query.get("after")), time.monotonic() - request.waited_s
        answer = _Awaited()
        if (question := self.question(request, answer.delegate)) is None:
            self.offer(_Ticket(request.advertiser, LONG_READ, arrived, answer.delegate, answer.fail))
        else:
            self.offer(Poll(question, after, answer, time.monotonic()))
        return await answer or await self.long_read(request, after, arrived)

    async def _network_counts(self, request: Request) -> Reply:
        question, arrived, turn = (
            asking.question_of(self._host, request),
            time.monotonic() - request.waited_s,
            _Awaited(),
        )
        self.offer(_Ticket(NETWORK, LONG_READ * self._host.view.settings.partitions, arrived, turn.delegate, turn.fail))
        read = partial(asking.get, self._host, request, question)
        return await turn or await self._throttle.run(NETWORK, COUNTS, read, arrived)

    async def long_read(self, request: Request, after: int | None, arrived: float) -> Reply:
        is_poll = _is_plain(request) and request.minute("to") - request.minute("from") <= MOST_WINDOWS
        return await counts.get(self._host, request, after, is_poll, partial(self._ask, after, arrived))

    async def _ask(self, after: int | None, arrived: float, read: ReadCounts) -> tuple[Counts, float]:
        """A stall makes hundreds of a crowd's reads too old to be refused. Equal ones then take one answer."""
        key, query = (msgspec.msgpack.encode(read), after), read.query
        kind = query.top is not None, query.steps is None  # These choose its queue at the leader.

        async def ask(haste: Haste) -> tuple[Counts, float]:
            share = self._sharing.begin(key)
            answer = await source.ask(self._host, replace(read, haste=haste), Counts, after, Counts.dated_by)
            if answer[0].rest is None:  # Each piece can be taken only once.
                share(answer)
            return answer

        in_turn = partial(self._throttle.run, query.advertiser, kind, ask, arrived)
        return await self._sharing.run(key, in_turn, lambda: time.monotonic() > arrived + LAST_REFUSAL_S)

    async def stream(self, request: Request) -> Feed:
        start = LAST_HOUR
        if "from" in request.query:
            start = request.minute("from")
            check_range(start, start)
        # A browser that reconnects repeats its first address, and adds the newer cursor as a header.
        given = (request.query.get("after"), request.headers.get("last-event-id") or None)
        if asking.is_asked_for(self._host, request):
            return await self._network_stream(request, NetworkStream(start, asking.cursor_in(self._host, *given)))
        after = max((cursor for cursor in map(source.parse_cursor, given) if cursor is not None), default=None)
        advertiser, stream = request.advertiser, Stream(_subject(request), start, after, request.flag("delta"))
        stream.takes_advice = request.flag("advice")
        if (top := counts.top_of(request)) is not None and top.count > LARGEST_TOP:
            raise Invalid(f"a stream's top may be {LARGEST_TOP:,} at most; leave it out to get every campaign")
        hours = 0 if start == LAST_HOUR else min(now_ms() // MINUTE_MS - start, limits.WINDOWS_IN_ANSWER) // 60
        arrived = time.monotonic() - request.waited_s
        if stream.takes_advice:
            # A refused stream comes back on a new connection, which costs as much as to open it. So it may wait.
            asyncio.get_running_loop().call_later(REFUSE_AFTER_S - request.waited_s, stream.keep_waiting)
            arrived = -math.inf
        begin = partial(self._open, stream, advertiser, top, arrived)
        self.offer(_Ticket(advertiser, LONG_READ + max(0, hours), arrived, begin, stream.fail))
        return await _once_ready(stream)

    async def _network_stream(self, request: Request, stream: NetworkStream) -> Feed:
        request.flag("delta")  # Its windows are always whole.
        stream.takes_advice, arrived = request.flag("advice"), time.monotonic() - request.waited_s
        begin = partial(self._network.add, stream, asking.top_in(request, LARGEST_TOP))
        self.offer(_Ticket(NETWORK, LONG_READ, arrived, begin, stream.fail))
        return await _once_ready(stream)

    def _open(self, stream: Stream, advertiser: str, top: Top | None, arrived: float) -> None:
        if stream.closed:
            return
        channel = self._stream_channel(partition := self._partition(advertiser), False)
        if stream.after is not None and channel.is_stalled:
            channel = self._stream_channel(partition, True)
        crowded = sum(each.streams for each in self._streams.values()) >= limits.STREAMS * 3 // 4
        if crowded and channel.streams_of[advertiser] >= FEW_STREAMS:
            refusal = f"this gateway keeps its last streams for advertisers with under {FEW_STREAMS}; use another"
            stream.fail(Overloaded(refusal))
        elif top is None:
            channel.add(stream)
        else:
            stream.on_close = self._host.spawn(self._open_top(stream, channel, top.count, arrived)).cancel

    async def _open_top(self, stream: Stream, channel: StreamChannel, count: int, arrived: float) -> None:
        try:
            add = partial(self._tops.add, stream, channel.partition, count, channel.redirect)
            await self._throttle.run(selection_of(stream.subject).advertiser, STREAM, lambda _: add(), arrived)
            channel.add(stream)
        except KestrelError as error:
            stream.fail(error)

    def end_streams(self, error: KestrelError) -> None:
        self._network.end_all(error)
        for channel in self._streams.values():
            channel.end_all(error)

    def _admit_waiting(self, now: float) -> bool:
        unfinished = sum(poll.cost for channel in self._polls.values() for poll in channel.ready)
        return self._admission.round(self.rounds.machine >= Level.READS, unfinished, now)

    def _partition(self, advertiser: str) -> int:
        return partition_of(advertiser, self._host.view.settings.partitions)

    def _poll_channel(self, partition: int, standby: bool) -> PollChannel:
        if (channel := self._polls.get((partition, standby))) is None:
            other = None if standby else partial(self._poll_channel, partition, True)
            channel = PollChannel(self._host, partition, self._memory, self.rounds.wake, other)
            self._polls[partition, standby] = channel
            self.rounds.channels.append(channel)
        return channel

    def _stream_channel(self, partition: int, standby: bool) -> StreamChannel:
        if (channel := self._streams.get((partition, standby))) is None:
            channel = StreamChannel(self._host, partition, self._memory, self.rounds.wake)
            self._streams[partition, standby] = channel
            self.rounds.channels.append(channel)
        return channel


async def _once_ready(stream: Stream | NetworkStream) -> Feed:
    try:
        if error := await stream.ready:
            raise error
    except asyncio.CancelledError:
        stream.close()
        raise
    return stream


def _is_plain(request: Request) -> bool:
    """It asks for JSON, by the minute."""
    return all(name in _CACHED or _CACHED_IF.get(name) == value for name, value in request.query.items())


def _subject(request: Request) -> Subject:
    (campaign, where), view = counts.narrowing_of(request), counts.view_of(request)
    if campaign is None and not view:
        return request.advertiser
    return Selection(request.advertiser, campaign, view=view, where=where)
