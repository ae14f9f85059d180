"""The HTTP server: its socket, its connections, and the limits that they share."""

import asyncio
import contextlib
import socket
import ssl
import time
from collections.abc import Callable
from functools import partial

from kestrel import limits
from kestrel.errors import Overloaded
from kestrel.http import frames
from kestrel.http.api import Api
from kestrel.http.arrivals import Share, client_of
from kestrel.http.connection import Connection
from kestrel.http.handshakes import Handshakes
from kestrel.http.listener import Listener
from kestrel.http.preconditions import NO_DELAY, Delay
from kestrel.http.relay import Relay
from kestrel.http.shared import Shared
from kestrel.http.sockets import has_hung_up, usable_descriptors, waited_s
from kestrel.http.tls import Session
from kestrel.load.overload import CROWD, REFUSE_AFTER_S

_SWEEP_S = 1.0
_SWEEP_SLICE = 2000
_READ_BYTES = 512 * limits.KIB
_REFUSALS = {
    "crowd": Overloaded(
        "clients are connecting faster than this gateway can take them; try again, and keep connections open"
    ),
    "too_many": Overloaded("this gateway has as many connections as it can hold; use another, or share them"),
    "descriptors": Overloaded("this gateway has no file descriptor to spare; use another, or share connections"),
}


class Server(Shared):
    """Connections have no timers. One sweep a second checks all their deadlines."""

    connections: set[Connection]

    def __init__(self, api: Api, tls: ssl.SSLContext | None = None) -> None:
        super().__init__(api)
        self._reading = Share()
        self.is_overloaded: Callable[[], bool] = lambda: False
        self._handshakes: Handshakes | None = None
        if tls is not None:
            self.relay = Relay(self._resume)
            self._handshakes = Handshakes(tls, self._open, lambda: self.is_overloaded())
        self.listener = Listener(self._take, self._refusal, self.arrivals)
        self.avoided = False
        self._revoked: object = 0, None

    def adopt(self, client: socket.socket, first: bytes = b"", delay: Delay = NO_DELAY) -> None:
        """`first` is what another process has read from it, and `delay` how its input has fared there."""
        if self.relay is not None:
            self.relay.take_back(client, first, delay)
        else:
            self._open(client, first, delay=self.stalls.add_to(delay))

    def note_turned_away(self, address: str) -> None:
        if self._handshakes is not None:
            self._handshakes.put_last(address)

    def _resume(self, client: socket.socket, first: bytes, delay: Delay, tls: Session | None) -> None:
        self._open(client, first, tls, self.stalls.add_to(self.stalls.backdate(delay)))

    def _open(
        self,
        client: socket.socket,
        first: bytes,
        tls: Session | None = None,
        delay: Delay = NO_DELAY,
        has_queued: bool = False,
    ) -> None:
        encode = tls.encrypt if tls else frames.undated if self.is_relayed else bytes
        if client.fileno() >= usable_descriptors():  # The kernel gives out the lowest free number.
            self.listener.refuse(client, "descriptors", encode=encode)
        elif len(self.connections) >= limits.CONNECTIONS:
            self.listener.refuse(client, "too_many", encode=encode)
        else:
            self.connections.add(connection := Connection(self, client, tls, has_queued))
            connection.begin(first, delay)

    async def run(self) -> None:
        """Serves the connections until cancelled, and then ends them."""
        (loop := asyncio.get_running_loop()).add_reader(self.others.fileno(), self._read_others)
        self.long_bodies.watch()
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
            if self._handshakes is not None:
                self._handshakes.close()
            for connection in list(self.connections):
                connection.out.abort("shutdown")
            self.others.close()
            self.long_bodies.close()
            for task in self.tasks:
                task.cancel()
            await asyncio.gather(*self.tasks, return_exceptions=True)

    async def sweep(self) -> None:
        self.now = time.monotonic()
        self.wire.next_second(self.avoided)
        self.probes.clear()
        self.accepted_heads.clear()
        self.enforce_expiry()
        if self._handshakes is not None and self.relay is not None:
            self._handshakes.drop_overdue(self.now)
            self.relay.check_time(self.now)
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

    def enforce_revocations(self) -> None:
        """Call when the revoked tokens may have changed. Open connections and streams are not exempt from them."""
        if (revoked := (len(self.api.revoked()), self.api.probation())) != self._revoked:
            self._revoked = revoked
            self.review_tokens()

    def _read_others(self) -> None:
        until = (now := time.monotonic()) + self._reading.slice_s(now)
        while self.others.read([], [], _READ_BYTES) and time.monotonic() < until:
            pass
        self._reading.rested_at = time.monotonic()

    def _take(self, client: socket.socket) -> None:
        if self._handshakes is None:
            self._take_plain(client)
        elif client.fileno() >= usable_descriptors(for_refusals=True) or len(self._handshakes) >= limits.CONNECTIONS:
            client.close()
        else:
            self._handshakes.add(client)

    def _take_plain(self, client: socket.socket) -> None:
        try:
            first = client.recv(limits.HEADER_BYTES, socket.MSG_DONTWAIT)
        except OSError:
            first = b""
        if (probe := self.probes.get(first)) and (response := probe()):
            with client, contextlib.suppress(OSError):
                client.send(self.wire.whole(response, False, False, True), socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
        elif not self._must_queue(first) or client.fileno() >= usable_descriptors():
            self._open(client, first)
        elif len(self.arrivals) >= 2 * limits.CONNECTIONS:
            self.listener.refuse(client, "too_many")
        elif first.startswith(b"POST "):
            self.arrivals.add_newcomer(partial(self._take_queued, client, first), waited_s(client), client_of(first))
        else:
            self.arrivals.add(partial(self._take_queued, client, first), True, waited_s(client), client_of(first))

    def _must_queue(self, first: bytes) -> bool:
        """A client waits unopened, so that the kernel's queue stays short. That one serves the oldest first."""
        if first.startswith(b"POST ") or (len(self.arrivals) > self.arrivals.newcomers and first.startswith(b"GET ")):
            return True
        return self.mover is not None and self.mover.belongs_elsewhere(first)

    def _take_queued(self, client: socket.socket, first: bytes, refusing: bool) -> None:
        refusing = refusing and not self.stalls.have_held_write(first, waited_s(client))
        if refusing or (self._is_crowded() and has_hung_up(client) and waited_s(client) > REFUSE_AFTER_S):
            self.listener.refuse(client, "crowd", is_quiet=True)
        else:
            self._open(client, first, has_queued=True)

    def _is_crowded(self) -> bool:
        return len(self.arrivals) > CROWD

    def _refusal(self, cause: str) -> bytes:
        return self.wire.refusal(_REFUSALS[cause], keep_alive=False)
