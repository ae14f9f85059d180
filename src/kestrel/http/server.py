"""The HTTP server: its socket, its connections, and the limits that they share."""

import asyncio
import contextlib
import math
import ssl
import time
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from kestrel import limits, times
from kestrel.errors import Overloaded
from kestrel.http.api import Api, Polls
from kestrel.http.connection import Connection, Mover
from kestrel.http.listener import Divert, Listener, usable_descriptors
from kestrel.http.messages import problem
from kestrel.http.spool import Spool
from kestrel.http.wire import Wire

_SWEEP_S = 1.0
_SWEEP_SLICE = 2000
_REFUSALS = {
    "crowd": "clients are connecting faster than this gateway can take them; try again, and keep connections open",
    "descriptors": "this gateway has no file descriptor to spare; use another, or share connections",
}


class Server:
    """Connections have no timers. One sweep a second checks all their deadlines."""

    def __init__(self, api: Api, tls: ssl.SSLContext | None = None) -> None:
        self.api = api
        self.tls = tls
        self._encrypted = tls is not None
        self.half_closes = tls is None
        """A client that has finished sending may still wait for answers. Under TLS it has left."""
        if tls:
            tls.set_alpn_protocols(["http/1.1"])
        self.new_connection: Callable[[], asyncio.Protocol] = lambda: Connection(self)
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
        self.divert: Divert = lambda client, first: False
        """May answer a new connection, or pass it to another process. That costs a sixth of opening it here."""
        self.informed_until = math.inf
        """After this time it can't tell which tokens are valid, and answers 503."""
        self._revoked = 0
        self.listener: Listener | None = None

    async def listen(self, host: str, port: int) -> int:
        """Starts accepting connections. Returns the port, for a caller who passed 0."""
        self.listener = Listener(self.new_connection, self.tls, self._refusal)
        self.listener.divert = self.divert
        return await self.listener.listen(host, port)

    async def run(self) -> None:
        """Watches over the connections until cancelled, and then ends them."""
        try:
            while True:
                await asyncio.sleep(_SWEEP_S)
                await self.sweep()
        finally:
            if self.listener is not None:
                self.listener.close()
            for connection in list(self.connections):
                connection.out.abort("shutdown")
            for task in self.tasks:
                task.cancel()
            await asyncio.gather(*self.tasks, return_exceptions=True)

    async def sweep(self) -> None:
        self.now = time.monotonic()
        self.wire.next_second(self.avoided)
        self.enforce_expiry()
        connections = list(self.connections)
        for start in range(0, len(connections), _SWEEP_SLICE):
            for connection in connections[start : start + _SWEEP_SLICE]:
                if connection in self.connections:
                    connection.check_time(self.now)
                    if self.avoided:
                        connection.advise(True)
            await asyncio.sleep(0)
        behind = sorted((c.out for c in self.connections if c.out.congested), key=lambda out: out.unsent_bytes)
        room = limits.OUTGOING_BYTES
        for responder in behind:
            room -= responder.unsent_bytes
            if room < 0:
                responder.abort("stalled_reader")

    def avoid(self, avoided: bool) -> None:
        """Tells clients that other gateways are better. It is only advice: every request is still served."""
        if avoided != self.avoided:
            self.avoided = avoided
            self.wire.next_second(avoided)
            for connection in list(self.connections):
                connection.advise(avoided)

    def enforce_expiry(self) -> None:
        """Call before taking requests, since a repeated head is not checked again."""
        if self.api.next_expiry < math.inf and self.api.next_expiry <= times.now_ms():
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

    def has_room(self, descriptor: int) -> bool:
        return len(self.connections) <= limits.CONNECTIONS and descriptor < usable_descriptors()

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

    def _refusal(self, cause: str, keep_alive: bool) -> bytes:
        """For a connection that is not opened. With TLS, there is no way to answer without a handshake."""
        return (
            b"" if self._encrypted else self.wire.whole(problem(Overloaded(_REFUSALS[cause])), keep_alive, False, False)
        )
