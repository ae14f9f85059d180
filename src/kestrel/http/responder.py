"""The writing side of one connection: runs handlers, and sends their answers in the order of the requests."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import time
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from dataclasses import replace
from enum import Enum, auto
from functools import partial

from kestrel import limits, metrics
from kestrel.errors import KestrelError, Overloaded, Unavailable
from kestrel.hints import AVOID_COMMENT, VERSION_HEADER
from kestrel.http.api import Endpoint, Head
from kestrel.http.messages import Download, Feed, Reply, Request, Response, chunk_of, problem
from kestrel.http.preconditions import DATED_BYTES, NO_DELAY, Precondition
from kestrel.http.progress import Progress
from kestrel.http.shared import Shared
from kestrel.http.sockets import LINGER_S, Socket, has_hung_up
from kestrel.http.tokens import Token
from kestrel.http.unzip import unzip
from kestrel.load.overload import REFUSE_AFTER_S
from kestrel.times import uptime

log = logging.getLogger(__name__)

_RELAYED_S = 0.25
"""Assumed for the waits of a read and its answer in a TLS relay, which are unknown."""
_PROBE_AFTER_S = 2.0
_CHUNK_FRESH_S = 1.0
"""The later chunks of a download that states its age may do so too. A relay must pass them on within this time."""
_SPOOLING_S = 1.0, limits.STALE_AFTER_MS / 1000
"""What a download for HTTP/1.0 adds to its age. If spooling takes longer, it is made again, and then says `stale`."""
_CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"


class Phase(Enum):
    """A connection only moves down this table.

    | Phase     | Input                     | Output                  | Ends when                                 |
    |-----------|---------------------------|-------------------------|-------------------------------------------|
    | OPEN      | Parsed, or `held`         | Answers, in order       | Either side asks to close, or input fails |
    | CLOSING   | Dropped                   | The answers that remain | They are written                          |
    | LINGERING | Dropped                   | Shut down               | The client closes, or `LINGER_S`  passes  |
    | GONE      | None                      | None                    | It was lost, aborted or handed over       |
    """

    OPEN = auto()
    CLOSING = auto()
    LINGERING = auto()
    GONE = auto()


OPEN = Phase.OPEN
"""For the paths of every request. Looking up the member of an enum takes as long as a call."""


class Input(Socket):
    """What a responder needs of its connection's reading side."""

    read_at = 0.0
    """When the last input was read."""
    queued_s = 0.0
    """How long the current request waited for the parser."""
    delay = NO_DELAY
    """How another process may have held up the input in hand."""

    def settle(self) -> None:
        raise NotImplementedError

    def age_s(self) -> float:
        """Of the input in hand, as far as it is known."""
        return time.monotonic() - self.read_at + self.delay.waited_s if self.is_relayed else self.waited_s()

    def turn_away(self) -> None:
        raise NotImplementedError

    def has_more_input(self) -> bool:
        """Whether anything has come behind the last whole request."""
        raise NotImplementedError

    def has_left(self) -> bool:
        return self.closed or has_hung_up(self.raw)


class Turn:
    """One request's place in the order of answers."""

    __slots__ = ("_responder", "answer", "head_only", "keep_alive", "public", "read_at", "takes_chunks", "unstarted")

    def __init__(self, responder: Responder, keep_alive: bool, head_only: bool = False) -> None:
        self._responder = responder
        self.keep_alive = keep_alive
        self.head_only = head_only
        self.public = False
        self.takes_chunks = True
        self.read_at = responder.socket.read_at
        self.answer: Response | None = None
        self.unstarted: tuple[Endpoint, Request, bytes] | None = None

    def respond(self, response: Response) -> None:
        self.answer = response
        self._responder.advance()

    def delegate(self, endpoint: Endpoint, request: Request, body: bytes = b"") -> None:
        self.head_only, self.public = request.method == "HEAD", request.token is None
        self.unstarted = endpoint, request, body
        self._responder.advance()


class DirectTurn(Turn):
    """The `Exchange` of a direct request that came through the parser."""

    __slots__ = ("_queued_s", "form", "head", "is_pipelined")

    def __init__(self, responder: Responder, keep_alive: bool, head: Head) -> None:
        super().__init__(responder, keep_alive)
        self.head, self.form, self.is_pipelined = head, head.form, not responder.idle
        self._queued_s = responder.socket.queued_s

    def pause_reading(self) -> None:
        if self._responder.phase is not Phase.GONE:
            self._responder.hold_input()
            self._responder.socket.settle()

    def waited_s(self) -> float:
        return max(self._responder.socket.waited_s(), self._queued_s)

    def has_left(self) -> bool:
        return self._responder.socket.has_left()

    def turn_away(self) -> None:
        self._responder.socket.turn_away()


class Responder:
    """Direct requests run as they arrive. Any other waits until all before it are answered, and sees their effects."""

    def __init__(self, server: Shared, socket: Input) -> None:
        self.phase = Phase.OPEN
        self.stream_token: Token | None = None
        """The token of the feed or download being sent."""
        self.congested = False
        self.held = False
        """No input is read until the requests in hand are answered."""
        self.at_end = False
        """The client will send no more."""
        self._server, self.socket = server, socket
        self._turns: deque[Turn] = deque()
        self._running: tuple[Endpoint, Request, asyncio.Task[None]] | None = None
        self._chunked = True
        """The `takes_chunks` of the running handler's request. Those behind it may be of another version."""
        self._feed: Feed | None = None
        self._drained: asyncio.Event | None = None
        self._active_at = server.now
        self._progress = Progress()
        self._owes_continue = False
        self._outstayed = self._head_only = False

    @property
    def idle(self) -> bool:
        return self.phase is Phase.OPEN and not self._turns

    @property
    def is_plain(self) -> bool:
        """It is idle, and the next answer may be written as it is."""
        return self.idle and not (self.congested or self._outstayed or self._owes_continue or self.held)

    def note_activity(self, at: float) -> None:
        """For requests that were answered without it."""
        self._active_at = max(self._active_at, at)

    def next_turn(self) -> Turn:
        """For a request that keeps the connection alive, and that the caller answers."""
        self._enqueue(turn := Turn(self, True))
        return turn

    def take(self, head: Head, body: bytes, keep_alive: bool) -> None:
        if self.phase is not Phase.OPEN:
            return
        if (direct := head.endpoint.direct) is not None:
            self._enqueue(exchange := DirectTurn(self, keep_alive, head))
            try:
                direct.handle(exchange, body)
            except KestrelError as error:
                exchange.respond(problem(error))
            return
        self._enqueue(turn := Turn(self, keep_alive))
        turn.takes_chunks = head.takes_chunks
        if len(self._turns) > 1:
            self.hold_input()
        turn.delegate(head.endpoint, head.request, body)

    def refuse(self, error: KestrelError, keep_alive: bool, head_only: bool) -> None:
        if self.phase is Phase.OPEN:
            turn = Turn(self, keep_alive, head_only)
            self._enqueue(turn)
            turn.respond(problem(error))

    def ask_for_body(self) -> None:
        self._owes_continue = True
        self.advance()

    def close_after_answers(self) -> None:
        self._take_no_more()
        self.advance()

    def advise(self, leave: bool) -> None:
        """The next answer then closes the connection, so that even a plain client connects anew."""
        self._outstayed = leave
        if leave:
            self.comment(AVOID_COMMENT)

    def comment(self, advice: bytes) -> None:
        """For a stream that has asked for advice."""
        if self._feed is not None and self._feed.takes_advice and not self.congested:
            self._feed.send(advice + b"\n")

    def client_finished(self) -> None:
        """The client will send no more, but may still be waiting for answers."""
        self.at_end = True
        if not self.congested:
            self._active_at = self._server.now
        if self._feed is not None or self.phase is Phase.LINGERING:
            self.socket.close()
        else:
            self.close_after_answers()

    def _enqueue(self, turn: Turn) -> None:
        self._turns.append(turn)
        self._owes_continue = False
        depth = len(self._turns)
        if depth >= limits.PIPELINED_REQUESTS:
            turn.keep_alive = False
        if not turn.keep_alive:
            self._take_no_more()
        if depth == limits.PIPELINED_REQUESTS // 4:
            self.hold_input()

    def advance(self) -> None:
        """Sends the answers that are next in order and ready, and starts the handler after them."""
        turns = self._turns
        while turns:
            turn = turns[0]
            if self.congested or self.phase is Phase.GONE:
                return
            if turn.answer is None:
                if turn.unstarted is not None:
                    (endpoint, request, body), turn.unstarted = turn.unstarted, None
                    self._chunked = turn.takes_chunks
                    self._running = endpoint, request, self._server.start(self._run(turn, endpoint, request, body))
                return
            turns.popleft()
            self._active_at = self._server.now
            if turn.answer is not _STREAMED:
                if self._outstayed and not turns:
                    turn.keep_alive = False
                    self._take_no_more()
                self.socket.write(*turn.answer.as_written(partial(self._whole, turn)))
                if turn.answer.rest and not turn.head_only:
                    self.socket.write_pieces(turn.answer.rest)
        self.held = False
        if self.phase is Phase.CLOSING and not self.congested:
            self._linger()
        elif self._owes_continue:
            self._owes_continue = False
            self.socket.write(_CONTINUE)
        self.socket.settle()

    def _whole(self, turn: Turn, response: Response) -> bytes:
        return self._server.wire.whole(response, turn.keep_alive, turn.head_only, turn.public)

    async def _run(self, turn: Turn, endpoint: Endpoint, request: Request, body: bytes) -> None:
        request.waited_s = self.socket.age_s() + _RELAYED_S * self.socket.is_relayed if endpoint.only_reads else 0.0
        started = time.monotonic() - request.waited_s
        try:
            for ahead_s in _SPOOLING_S:
                reply = await self._handle(turn, endpoint, request, body)
                if isinstance(reply, Feed):
                    self._open_feed(turn, request, reply)
                elif not isinstance(reply, Download):
                    turn.respond(reply)
                elif not await self._download(turn, request, reply, ahead_s):
                    continue
                break
        except KestrelError as error:
            wait_s = started + REFUSE_AFTER_S - time.monotonic()
            if isinstance(error, Overloaded) and endpoint.only_reads and wait_s > 0:
                asyncio.get_running_loop().call_later(wait_s, turn.respond, problem(error))
            else:
                turn.respond(problem(error))
        except (OSError, MemoryError) as error:  # Such as a lack of descriptors, which passes.
            log.warning("the handler of %s %s failed: %r", endpoint.method, endpoint.path, error)
            cause = getattr(error, "strerror", None) or type(error).__name__
            turn.respond(problem(Unavailable(f"this gateway's system failed a call ({cause}); try again, or another")))
        except Exception:
            log.exception("the handler of %s %s failed", endpoint.method, endpoint.path)
            turn.respond(problem(KestrelError("the gateway met a bug; its log has the details")))

    async def _handle(self, turn: Turn, endpoint: Endpoint, request: Request, body: bytes) -> Reply:
        if endpoint.handler is None:
            raise TypeError(f"{endpoint.path} has no handler")
        if request.token is not None:
            self._server.api.check(request.token)  # It may have waited behind others.
            if len(self._server.tasks) > limits.RUNNING_REQUESTS:
                raise Overloaded(
                    f"this gateway is working on {limits.RUNNING_REQUESTS} requests; try again, or another"
                )
            await self._server.api.check_clients(request)
            if not endpoint.only_reads:
                request.precondition = self._precondition(turn, request, len(body))
                await request.precondition.await_close()
                request.precondition.require_fresh()
        started = time.monotonic()
        try:
            with self._server.holding(len(body)):
                if body and request.coding:
                    body = await unzip(body, request.coding, endpoint.body_bytes)
                request.body = body
                return await endpoint.handler(request)
        finally:
            metrics.HANDLER_SECONDS.labels(endpoint.path).observe(time.monotonic() - started)

    def _precondition(self, turn: Turn, request: Request, size: int) -> Precondition:
        """The kernel dates only the last input, which may be a later request, or the closing alert of TLS."""

        def has_left() -> bool:
            """While input is held, only the kernel knows."""
            is_over = bool(socket.tls and socket.tls.is_over)
            return self.at_end or self.phase is Phase.GONE or is_over or socket.has_left()

        socket, header = self.socket, request.headers.get(VERSION_HEADER.lower())
        is_exact = size <= DATED_BYTES and len(self._turns) == 1 and not (socket.closed or socket.has_more_input())
        waited_s = max(socket.waited_s(), time.monotonic() - turn.read_at)
        return Precondition(header, self._server.stalls, waited_s, is_exact, has_left, socket.delay)

    def _open_feed(self, turn: Turn, request: Request, feed: Feed) -> None:
        try:
            if self._server.streams >= limits.STREAMS:
                raise Overloaded(f"this gateway has {limits.STREAMS} streams; use another")
            self._begin_stream(turn, request)
            self.socket.write(self._opening(turn, Response(b"", 200, feed.content_type, {"X-Accel-Buffering": "no"})))
        except KestrelError:
            feed.close()
            raise
        self._server.streams += 1
        self._feed = feed
        feed.congested = self.congested
        if self._chunked and not feed.closed:
            feed.socket, feed.outbox = self.socket, (outbox := self._server.outbox)
            feed.write_chunk = outbox.writer_for(self.socket) if outbox else self.socket.write
        if self.held and not turn.head_only:
            self.hold_input()
            self.socket.settle()
        if turn.head_only or self.at_end:
            feed.close()
        feed.attach(self)

    async def _download(self, turn: Turn, request: Request, download: Download, ahead_s: float) -> bool:
        """Returns False, with nothing sent, if it has aged by more than `ahead_s` in the spool."""
        chunks, good_until, fresh_until = download.chunks, math.inf, math.inf
        async with contextlib.AsyncExitStack() as stack:
            if isinstance(chunks, AsyncGenerator):
                stack.push_async_callback(chunks.aclose)
            if not (self._chunked or turn.head_only):
                if download.stamp is not None:
                    first = download.stamp(ahead_s)
                    download = Download(_after(first.body, chunks), first.content_type, first.headers)
                    good_until, fresh_until = first.good_until, first.fresh_until
                download = await stack.enter_async_context(self._server.spool.measured(download))
                chunks = download.chunks
            chunk = await anext(chunks, None)
            if uptime() > good_until:
                return False
            self._begin_stream(turn, request)
            if download.stamp is None:
                first = Response(b"", 200, download.content_type, download.headers, fresh_until=fresh_until)
            else:
                first = replace(download.stamp(0), restamp=partial(download.stamp, 0))
            self.socket.write(*first.as_written(partial(self._opening, turn)))
            try:
                while chunk is not None and not turn.head_only:
                    self.push([chunk], uptime() + _CHUNK_FRESH_S if download.stamp else fresh_until)
                    fresh_until = math.inf
                    if self.congested:
                        self._drained = asyncio.Event()
                        await self._drained.wait()
                    else:
                        await asyncio.sleep(0)
                    chunk = await anext(chunks, None)
            except Exception as error:
                log.warning("%s was cut short: %s", request.path, error, exc_info=not isinstance(error, KestrelError))
                self.abort("failed_download")
                return True
        self.end_stream()
        return True

    def _begin_stream(self, turn: Turn, request: Request) -> None:
        if self.phase is Phase.GONE:
            raise Unavailable("the client has left")
        if request.token is not None:
            self._server.api.check(request.token)  # From here on, the server reviews it.
        if not self._chunked:
            turn.keep_alive = False
            self._take_no_more()
        self.stream_token, self._head_only = request.token, turn.head_only

    def _opening(self, turn: Turn, first: Response) -> bytes:
        head = self._server.wire.stream_head(first.content_type, first.headers or {}, self._chunked, turn.keep_alive)
        return head + chunk_of(first.body) if first.body and not turn.head_only else head

    def push(self, pieces: Sequence[bytes], fresh_until: float) -> None:
        if self.socket.unsent_bytes > limits.STREAM_BACKLOG_BYTES:
            self.abort("stalled_reader")
        elif (size := sum(map(len, pieces))) and not self._head_only:
            self.socket.write_pieces((b"%x\r\n" % size, *pieces, b"\r\n") if self._chunked else pieces, fresh_until)

    def end_stream(self) -> None:
        if self._feed is not None:
            self._feed = None
            self._server.streams -= 1
        self.stream_token = None
        turn = self._turns[0]
        if self._chunked and not turn.head_only:
            self.socket.write(b"0\r\n\r\n")
        turn.respond(_STREAMED)

    def stop_stream(self, error: KestrelError) -> None:
        """A feed can say why. A download is cut, so that it doesn't look whole."""
        if self._feed is None:
            self.abort("revoked")
        else:
            self._feed.fail(error)

    def set_congested(self, congested: bool) -> None:
        self.congested, self._active_at = congested, self._server.now
        self._progress.set_untaken(self.socket.unsent_bytes, self._server.now)
        if self._feed is not None:
            self._feed.congested = congested
        if not congested:
            if self._drained is not None:
                self._drained.set()
            self.advance()

    def hold_input(self) -> None:
        self.held = self._feed is None
        if not self.held:  # A feed may never end, and only by reading can the server see its client leave.
            self._take_no_more()

    def _take_no_more(self) -> None:
        if self.phase is Phase.OPEN:
            self.phase = Phase.CLOSING

    def _linger(self) -> None:
        self.phase, self._active_at = Phase.LINGERING, self._server.now
        if self.at_end:
            self.socket.close()
        else:
            self.socket.end_output()

    def check_time(self, now: float) -> None:
        quiet = now - self._active_at
        if self.congested:
            self.check_reader(now)
        elif self.phase is Phase.LINGERING and quiet > LINGER_S:
            self.socket.close()
        elif not self._turns and quiet > limits.IDLE_CONNECTION_S:
            self.abort("idle")
        elif self.at_end and quiet > _PROBE_AFTER_S:
            self._probe()

    def _probe(self) -> None:
        """Ends a long read whose client has left. That looks like one that has only finished sending, until a write."""
        if self._running is None or self.stream_token is not None:
            return
        endpoint, request, task = self._running
        if endpoint.only_reads and request.token is not None and not task.done():
            if self._chunked:
                self.socket.write(_CONTINUE)
            else:  # HTTP/1.0 has no interim answer.
                self.abort("client_left")

    def check_reader(self, now: float) -> None:
        """Behind a relay, the relay does this, since it sees the client's own socket."""
        if not self._server.is_relayed and self._progress.has_stalled(self.socket.untaken_bytes(), now):
            self.abort("stalled_reader")

    def abort(self, cause: str) -> None:
        if self.phase is not Phase.GONE:
            metrics.DROPPED_CONNECTIONS.labels(cause).inc()
            self.phase = Phase.GONE
            self.socket.close()

    def lost(self) -> None:
        self.phase = Phase.GONE
        if self._feed is not None:
            self._feed.close()
        # A change runs to its end whether or not anyone hears the answer.
        if self._running is not None:
            endpoint, _, task = self._running
            if endpoint.only_reads or self.stream_token is not None:
                task.cancel()
        self._turns.clear()


async def _after(first: bytes, chunks: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    yield first
    async for chunk in chunks:
        yield chunk


_STREAMED = Response()
"""Stands for an answer that has been sent piece by piece."""
