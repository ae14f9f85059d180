"""A pool of ad servers' connections that sends each batch until every event in it has a final outcome."""

import asyncio
import random
import time
from collections import deque
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal, Protocol

import msgspec

from kestrel.bench.events import Events, Lines
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Access
from kestrel.bench.wire import Connection, Gateway, Moving
from kestrel.client.watchdog import Patience, Watchdog
from kestrel.hints import AVOID_HEADER

_ANSWER_S = 10.0
_FIRST_BACKOFF_S = 0.1
_LONGEST_BACKOFF_S = 1.0
_OPENED_AT_ONCE = 50
_AVOID = f"\r\n{AVOID_HEADER}:".encode()


class Outcome(msgspec.Struct, gc=False):
    saved: int
    pending: list[int]
    refused: list[int]
    unconfirmed: list[int]
    rejected: list[dict[str, Any]]
    receipt: str | None


_decode_outcome = msgspec.json.Decoder(Outcome).decode


@dataclass(slots=True)
class Post:
    """One request's events, as rows of a larger block."""

    events: Events
    lines: Lines
    rows: range | list[int]
    """Those with no final outcome yet."""
    due: float
    copy: bool = False
    """Repeats events that were acknowledged already."""
    probes: dict[int, Any] = field(default_factory=dict)
    attempts: int = 0
    doubtful: bool = False
    """Some of `rows` may be in the log, so the batch can't be given up."""
    gateway: Gateway | None = None

    def body(self) -> memoryview | bytes:
        if isinstance(self.rows, range):
            return self.lines.body(self.rows.start, self.rows.stop)
        return b"".join([self.lines.body(row, row + 1) for row in self.rows])


class Listener(Protocol):
    def answered(self, batch: Post, outcome: Outcome, now: float) -> None:
        """Called before `batch.rows` shrinks to the events that must be sent again."""

    def abandoned(self, batch: Post) -> None:
        """`batch.rows` were never written, and never will be."""


class _Server(Connection):
    """One ad server: a keep-alive connection with one request at a time."""

    watchdog: Watchdog

    def __init__(self, sender: "Sender", patience: Patience, gateway: Gateway) -> None:
        super().__init__(gateway)
        self._patience = patience
        self._avoided = False
        self.sender = sender
        self.batch: Post | None = None
        self.sent_at = 0.0
        self.lost: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._head = gateway.head("POST", "/v1/events") + b"Content-Type: application/x-ndjson\r\nContent-Length: "
        self._reply = b""

    def send(self, batch: Post, now: float) -> None:
        self.batch, self.sent_at = batch, now
        batch.gateway = self.gateway
        body = batch.body()
        self.transport.writelines((b"%b%d\r\n\r\n" % (self._head, len(body)), body))
        self.watchdog.expect(self._patience.seconds)

    def data_received(self, data: bytes) -> None:
        self._avoided |= _AVOID in data
        super().data_received(data)

    def on_body(self, data: bytes) -> None:
        self._reply += data

    def on_message_complete(self) -> None:
        batch, reply, self.batch, self._reply = self.batch, self._reply, None, b""
        if not self.parser.should_keep_alive() or self._avoided:
            self.transport.abort()
        if batch is not None:  # An overloaded gateway may refuse a connection before its first request.
            self.watchdog.relax()
            self._patience.note(time.time() - self.sent_at, self.parser.get_status_code())
            self.sender.take_reply(batch, self.parser.get_status_code(), reply)
            self.sender.release(self)

    def connection_lost(self, _: Exception | None) -> None:
        if not self.lost.done():
            self.lost.set_result(None)


class Sender:
    """Batches wait for a free connection. Those that provably weren't written are dropped at `give_up` seconds old."""

    def __init__(self, access: Access, servers: range, give_up: float, listener: Listener, measures: Measures) -> None:
        self.unfinished = 0
        """Events queued, in flight or backing off."""
        self._gateways = [Gateway(url, access.token) for url in access.gateways]
        self._homes = servers
        self._give_up, self._listener, self._measures = give_up, listener, measures
        self._servers: set[_Server] = set()
        self._idle: deque[_Server] = deque()
        self._waiting: deque[Post] = deque()
        self._resending: deque[Post] = deque()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for count, home in enumerate(self._homes, 1):
                tasks.create_task(self._keep_connected(home))
                if count % _OPENED_AT_ONCE == 0:
                    await asyncio.sleep(0.02)
            while True:
                await asyncio.sleep(0.25)
                self._expire(time.time())

    async def _keep_connected(self, home: int) -> None:
        moving, factory = Moving(self._gateways, home), partial(_Server, self, Patience())
        while True:
            server, watchdog = await moving.connect(factory)
            server.watchdog = watchdog
            self._servers.add(server)
            self.release(server)
            try:
                await server.lost
            finally:
                watchdog.close()
                server.transport.abort()
                self._servers.discard(server)
            if server.batch is not None:
                self._measures.add("connections_broken")
                self._unanswered(server.batch, written="maybe")
            await asyncio.sleep(random.uniform(0, _FIRST_BACKOFF_S))

    def _expire(self, now: float) -> None:
        for server in self._servers:
            if server.batch is not None and now - server.sent_at > _ANSWER_S:
                server.transport.abort()
        if self._waiting and now - self._waiting[0].due > self._give_up:
            self._waiting = deque(batch for batch in self._waiting if not self._drop_if_old(batch, now))

    def submit(self, batch: Post) -> None:
        self.unfinished += len(batch.rows)
        self._offer(batch)

    def _offer(self, batch: Post) -> None:
        # A resend goes through another gateway if one of the next few free connections leads to one.
        for skips_left in range(min(len(self._idle), 8) - 1, -1, -1):
            if self._idle[0].gateway is not batch.gateway or not skips_left:
                break
            self._idle.rotate(-1)
        while self._idle:
            server = self._idle.popleft()
            if not server.transport.is_closing():
                server.send(batch, time.time())
                return
        # As in the Python client, a resend doesn't queue behind new events.
        (self._resending if batch.attempts else self._waiting).append(batch)

    def release(self, server: _Server) -> None:
        if server.transport.is_closing():
            return
        now = time.time()
        while queue := self._resending or self._waiting:
            batch = queue.popleft()
            if not self._drop_if_old(batch, now):
                server.send(batch, now)
                return
        self._idle.append(server)

    def _drop_if_old(self, batch: Post, now: float) -> bool:
        if now - batch.due <= self._give_up or (batch.doubtful and not batch.copy):
            return False
        self.unfinished -= len(batch.rows)
        self._listener.abandoned(batch)
        return True

    def take_reply(self, batch: Post, status: int, reply: bytes) -> None:
        try:
            outcome = _decode_outcome(reply)
        except msgspec.DecodeError:
            if status not in (408, 429, 503):
                self._measures.fail(f"POST /v1/events answered {status}: {reply[:300].decode(errors='replace')}")
            self._unanswered(batch, written="no" if status in (408, 429) else "maybe")
            return
        again = outcome.refused + outcome.unconfirmed
        if outcome.rejected:
            self._measures.fail(f"a valid event was rejected: {outcome.rejected[0].get('reason')}")
        if outcome.saved + len(outcome.pending) + len(again) + len(outcome.rejected) != len(batch.rows):
            self._measures.fail(f"{len(batch.rows)} events got another number of outcomes: {reply[:300]!r}")
        self._conclude(batch, outcome, again)

    def _unanswered(self, batch: Post, written: Literal["no", "maybe"]) -> None:
        everything = list(range(len(batch.rows)))
        refused, unconfirmed = (everything, []) if written == "no" else ([], everything)
        self._conclude(batch, Outcome(0, [], refused, unconfirmed, [], None), everything)

    def _conclude(self, batch: Post, outcome: Outcome, again: list[int]) -> None:
        now = time.time()
        self.unfinished -= len(batch.rows) - len(again)
        self._listener.answered(batch, outcome, now)
        if not again:
            return
        if len(again) < len(batch.rows):
            batch.rows = [batch.rows[index] for index in again]
        batch.doubtful |= bool(outcome.unconfirmed)
        backoff = min(_LONGEST_BACKOFF_S, _FIRST_BACKOFF_S * 2 ** min(batch.attempts, 10))
        batch.attempts += 1
        if not self._drop_if_old(batch, now):
            asyncio.get_running_loop().call_later(backoff * random.uniform(0.5, 1), self._offer, batch)
