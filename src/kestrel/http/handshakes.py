"""The TLS handshakes of new connections, which get a bounded share of the event loop's time.

A handshake costs as much as saving a hundred events, and needs no token. Without the bound, a crowd of them would hold
up live events and heartbeats. See `journal/tls-in-the-node.md`.
"""

import asyncio
import contextlib
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from kestrel import limits
from kestrel.http.arrivals import Arrival, Line
from kestrel.http.sockets import address_of, has_hung_up, waited_s
from kestrel.http.tls import Session, prepare
from kestrel.overload import REFUSE_AFTER_S, TARGET_S

SHARE, SHARE_IN_OVERLOAD = 1 / 2, 1 / 10
"""Of the time that passes. So a node that must also wait for a core makes fewer handshakes."""
_SLICE_S = TARGET_S / 2
_LONGEST_WAIT_S = 10.0
"""For a handshake to begin. Most clients have left by then, and their descriptors are needed."""
_READ_BYTES = 16 * limits.KIB

Adopt = Callable[[socket.socket, bytes, Session], None]
"""Takes a connection whose handshake is complete, with the input that came behind that."""


@dataclass(slots=True, eq=False)
class _Handshake:
    client: socket.socket
    session: Session
    deadline: float
    unsent: bytes = b""
    is_complete: bool = False


class Handshakes:
    """Those that have begun go first, then light addresses, and then the newest, who are least likely to give up."""

    def __init__(self, context: ssl.SSLContext, adopt: Adopt, is_overloaded: Callable[[], bool]) -> None:
        prepare(context)
        self._context, self._adopt, self._is_overloaded = context, adopt, is_overloaded
        self._line = Line()
        self._begun: set[_Handshake] = set()
        self._ready: deque[_Handshake] = deque()
        self._timer: asyncio.Handle | None = None
        self._rest_until = 0.0

    def __len__(self) -> int:
        return len(self._line) + len(self._begun)

    def add(self, client: socket.socket) -> None:
        now = time.monotonic()
        self._line.add(Arrival(now - waited_s(client), partial(self._begin, client), address_of(client)), now)
        self._plan()

    def drop_overdue(self, now: float) -> None:
        while arrival := self._line.pop_older(now - _LONGEST_WAIT_S):
            arrival.take(True)
        for handshake in [each for each in self._begun if each.deadline < now]:
            self._drop(handshake)

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        while arrival := self._line.pop_newest():
            arrival.take(True)
        for handshake in list(self._begun):
            self._drop(handshake)

    def _plan(self) -> None:
        if self._timer is None and (self._ready or self._line):
            self._timer = asyncio.get_running_loop().call_later(self._rest_until - time.monotonic(), self._serve)

    def _serve(self) -> None:
        began, line = time.monotonic(), self._line
        while (now := time.monotonic()) < began + _SLICE_S and (self._ready or line):
            if self._ready:
                self._advance(self._ready.popleft())
            elif arrival := line.pop_newest():
                arrival.take(False)
        self._rest_until = began + (now - began) / (SHARE_IN_OVERLOAD if self._is_overloaded() else SHARE)
        self._rest_until = min(self._rest_until, now + REFUSE_AFTER_S)  # A longer slice was a pause of the process.
        self._timer = None
        self._plan()

    def _begin(self, client: socket.socket, refusing: bool) -> None:
        if refusing or has_hung_up(client):
            client.close()
            return
        handshake = _Handshake(client, Session(self._context, client), time.monotonic() + limits.SLOW_REQUEST_S)
        self._begun.add(handshake)
        self._advance(handshake)

    def _advance(self, handshake: _Handshake) -> None:
        if handshake not in self._begun:
            return
        client, session, loop = handshake.client, handshake.session, asyncio.get_running_loop()
        try:
            with contextlib.suppress(BlockingIOError):
                if not handshake.unsent:
                    if not (received := client.recv(_READ_BYTES, socket.MSG_DONTWAIT)):
                        raise ConnectionResetError
                    handshake.unsent, handshake.is_complete = session.shake_hands(received)
                sent = client.send(handshake.unsent, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
                handshake.unsent = handshake.unsent[sent:]
            if handshake.unsent or not handshake.is_complete:
                (loop.add_writer if handshake.unsent else loop.add_reader)(client.fileno(), self._wake, handshake)
                return
            first = session.decrypt(b"")
        except OSError:
            self._drop(handshake)
            return
        self._begun.remove(handshake)
        self._adopt(client, first, session)

    def _wake(self, handshake: _Handshake) -> None:
        _unwatch(handshake.client)
        self._ready.append(handshake)
        self._plan()

    def _drop(self, handshake: _Handshake) -> None:
        self._begun.remove(handshake)
        _unwatch(handshake.client)
        handshake.session.end()
        handshake.client.close()


def _unwatch(client: socket.socket) -> None:
    (loop := asyncio.get_running_loop()).remove_reader(client.fileno())
    loop.remove_writer(client.fileno())
