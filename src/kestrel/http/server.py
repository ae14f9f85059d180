"""The HTTP server: its socket, its connections, and the limits that they share."""

import asyncio
import contextlib
import math
import socket
import ssl
import time
from collections.abc import Callable, Coroutine, Iterator
from functools import partial
from typing import Any

from kestrel import limits, metrics
from kestrel.errors import Overloaded
from kestrel.http.api import Api, Polls
from kestrel.http.arrivals import Share, arrivals_on_running_loop, client_of
from kestrel.http.connection import Connection, Mover
from kestrel.http.handshakes import Handshakes
from kestrel.http.head import is_bulk
from kestrel.http.listener import Listener, usable_descriptors
from kestrel.http.messages import Response, problem
from kestrel.http.preconditions import NO_DELAY, Delay, Stalls
from kestrel.http.relay import Relay
from kestrel.http.sockets import SocketBatch, has_hung_up, waited_s
from kestrel.http.spool import Spool
from kestrel.http.wire import Wire
from kestrel.overload import REFUSE_AFTER_S

_SWEEP_S = 1.0
_SWEEP_SLICE = 2000
_CROWD = 100
_READ_BYTES = 512 * limits.KIB
_REFUSALS = {
    "crowd": "clients are connecting faster than this gateway can take them; try again, and keep connections open",
    "too_many": "this gateway has as many connections as it can hold; use another, or share them",
    "descriptors": "this gateway has no file descriptor to spare; use another, or share connections",
}
_TOO_MANY_REQUESTS = metrics.PROBLEMS.labels(Overloaded.status)


class Server:
    """Connections have no timers. One sweep a second checks all their deadlines."""

    def __init__(self, api: Api, tls: ssl.SSLContext | None = None) -> None:
        self.api = api
        self.relay = None if tls is None else Relay(tls, self._take_decrypted)
        self.relay_elsewhere: Callable[[socket.socket], bool] = lambda client: False
        """Offers a new connection with TLS to another process."""
        self.half_closes = tls is None
        """A client that has finished sending may still wait for answers. Under TLS it has left."""
        if tls:
            tls.set_alpn_protocols(["http/1.1"])
        self.others = SocketBatch(self)
        """The connections that repeat no request. They are read at once."""
        self._reading = Share()
        self._reading_behind_until = 0.0
        self.is_backed_up: Callable[[], bool] = lambda: False
        """Whether events wait after they are read."""
        self.arrivals = arrivals_on_running_loop()
        self.arrivals.is_backed_up = lambda: time.monotonic() < self._reading_behind_until or self.is_backed_up()
        self.is_overloaded: Callable[[], bool] = lambda: False
        self.saves_slowly: Callable[[], bool] = lambda: False
        self.handshakes = Handshakes(
            self._begin_handshake, lambda: self.is_overloaded(), lambda: self.is_overloaded() and self.saves_slowly()
        )
        take = self._take_plain if tls is None else self._take_encrypted
        self.listener = Listener(take, self._refusal, self.arrivals, lambda: self.is_overloaded())
        self.stalls = Stalls()
        self.wire = Wire()
        self.spool = Spool()
        self.connections: set[Connection] = set()
        self.tasks: set[asyncio.Task[None]] = set()
        self.streams = 0
        self.incoming_bytes = 0
        self.avoided = False
        self.now = time.monotonic()
        """The time of the last sweep."""
        self.polls: Polls | None = None
        self.mover: Mover | None = None
        self.probes: dict[bytes, Callable[[], Response | None]] = {}
        """Requests that the parser has accepted lately, each with its endpoint's `probe`."""
        self.informed_until = math.inf
        """After this time it can't tell which tokens are valid, and answers 503."""
        self._revoked = 0
        self._refusals: dict[str, bytes] = {}
        """By cause, since the last sweep."""

    def adopt(
        self, client: socket.socket, first: bytes = b"", delay: Delay = NO_DELAY, has_queued: bool = False
    ) -> None:
        """`first` is what another process has read from it, and `delay` how its input has fared there."""
        if self.relay is not None and client.family != socket.AF_UNIX:
            self.relay.add(client)
        elif client.fileno() >= usable_descriptors():  # The kernel gives out the lowest free number.
            self.listener.refuse(client, "descriptors")
        elif len(self.connections) >= limits.CONNECTIONS:
            self.listener.refuse(client, "too_many")
        else:
            self.connections.add(connection := Connection(self, client, has_queued))
            connection.begin(first, delay)

    async def run(self) -> None:
        """Serves the connections until cancelled, and then ends them."""
        (loop := asyncio.get_running_loop()).add_reader(self.others.fileno(), self._read_others)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.stalls.run())
                if self.relay is not None:
                    tasks.create_task(self.relay.run())
                while True:
                    await asyncio.sleep(_SWEEP_S)
                    await self.sweep()
        finally:
            loop.remove_reader(self.others.fileno())
            self.listener.close()
            self.handshakes.close()
            for connection in list(self.connections):
                connection.out.abort("shutdown")
            self.others.close()
            for task in self.tasks:
                task.cancel()
            await asyncio.gather(*self.tasks, return_exceptions=True)

    async def sweep(self) -> None:
        self.now = time.monotonic()
        self.wire.next_second(self.avoided)
        self.probes.clear()
        self._refusals.clear()
        self.enforce_expiry()
        connections = list(self.connections)
        for start in range(0, len(connections), _SWEEP_SLICE):
            for connection in connections[start : start + _SWEEP_SLICE]:
                if connection in self.connections:
                    connection.check_time(self.now)
                    if self.avoided:
                        connection.advise(True)
            await asyncio.sleep(0)
        room = limits.OUTGOING_BYTES
        for connection in sorted((c for c in self.connections if c.unsent_bytes), key=lambda c: c.unsent_bytes):
            room -= connection.unsent_bytes
            if room < 0:
                connection.out.abort("stalled_reader")

    def avoid(self, avoided: bool) -> None:
        """Tells clients that other gateways are better. It is only advice: every request is still served."""
        if avoided != self.avoided:
            self.avoided = avoided
            self.wire.next_second(avoided)
            for connection in list(self.connections):
                connection.advise(avoided)

    def enforce_expiry(self) -> None:
        """Call before taking requests, since a repeated head is not checked again."""
        if self.api.next_expiry < math.inf and self.api.next_expiry <= self.api.clock_bounds().span_ms()[1]:
            self.review_tokens()

    def enforce_revocations(self) -> None:
        """Call when the revoked tokens may have changed. Open connections and streams are not exempt from them."""
        if (revoked := len(self.api.revoked())) != self._revoked:
            self._revoked = revoked
            self.review_tokens()

    def review_tokens(self) -> None:
        """Checks again every token that a connection or a stream relies on."""
        self.api.next_expiry = math.inf
        if self.polls is not None:
            self.polls.keep(self.api.is_valid)
        for connection in list(self.connections):
            connection.review_token()

    def start(self, handling: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(handling)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    @property
    def is_short_of_room(self) -> bool:
        return self.incoming_bytes > limits.INCOMING_BYTES // 2

    def check_room(self, more: int, body_bytes: int) -> None:
        """Raises unless the server can hold `more` of a body of this size."""
        # Small bodies keep a quarter to themselves, so that large uploads can't shut them out.
        limit = limits.INCOMING_BYTES if body_bytes < limits.MIB else limits.INCOMING_BYTES * 3 // 4
        if more and self.incoming_bytes + more > limit:
            raise Overloaded("this gateway is receiving as many bodies as it can hold; send it again shortly")

    @contextlib.contextmanager
    def holding(self, size: int) -> Iterator[None]:
        self.check_room(size, size)
        self.incoming_bytes += size
        try:
            yield
        finally:
            self.incoming_bytes -= size

    def _read_others(self) -> None:
        until = (now := time.monotonic()) + self._reading.slice_s(now)
        while (more := self.others.read([], [], _READ_BYTES)) and time.monotonic() < until:
            pass
        self._reading_behind_until = time.monotonic() + REFUSE_AFTER_S / 2 if more else 0.0
        self._reading.rested_at = time.monotonic()

    def _take_encrypted(self, client: socket.socket) -> None:
        if client.fileno() >= usable_descriptors() or len(self.handshakes) >= limits.CONNECTIONS:
            client.close()
        else:
            self.handshakes.add(client)

    def _begin_handshake(self, client: socket.socket) -> None:
        if not self.relay_elsewhere(client):
            self.adopt(client)

    def _take_plain(self, client: socket.socket) -> None:
        try:
            first = client.recv(limits.HEADER_BYTES, socket.MSG_DONTWAIT)
        except OSError:
            first = b""
        if (probe := self.probes.get(first)) and (response := probe()):
            with client, contextlib.suppress(OSError):
                client.send(self.wire.whole(response, False, False, True), socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
        elif not self._must_queue(first) or client.fileno() >= usable_descriptors():
            self.adopt(client, first)
        elif len(self.arrivals) >= 2 * limits.CONNECTIONS:
            self.listener.refuse(client, "too_many")
        else:
            take = partial(self._take_queued, client, first)
            self.arrivals.add(take, first.startswith(b"GET "), waited_s(client), client_of(first), is_bulk(first))

    def _must_queue(self, first: bytes) -> bool:
        """A client waits unopened, so that the kernel's queue stays short. That one serves the oldest first."""
        if self.arrivals:
            return first.startswith((b"POST ", b"GET "))
        return self.mover is not None and self.mover.belongs_elsewhere(first)

    def _take_queued(self, client: socket.socket, first: bytes, refusing: bool) -> None:
        if refusing or (len(self.arrivals) > _CROWD and has_hung_up(client) and waited_s(client) > REFUSE_AFTER_S):
            self.listener.refuse(client, "crowd", is_quiet=True)
        else:
            self.adopt(client, first, has_queued=True)

    def _take_decrypted(self, inner: socket.socket) -> bool:
        self.adopt(inner.dup())
        return True

    def _refusal(self, cause: str) -> bytes:
        if refusal := self._refusals.get(cause):
            _TOO_MANY_REQUESTS.inc()
            return refusal
        self._refusals[cause] = refusal = self.wire.whole(problem(Overloaded(_REFUSALS[cause])), False, False, False)
        return refusal
