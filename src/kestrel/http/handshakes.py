"""The TLS handshakes of new connections, which get a bounded share of the event loop's time.

A handshake costs as much as saving a hundred events, and needs no token. Without the bound, a crowd of them would hold
up live events and heartbeats. See `journal/tls-in-the-node.md`.
"""

import asyncio
import contextlib
import math
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from kestrel import limits
from kestrel.http.arrivals import SLICE_S, Arrival, Line
from kestrel.http.key_exchange import KeyExchange
from kestrel.http.sockets import address_of, has_hung_up, waited_s
from kestrel.http.tls import Session, prepare

SHARE, SHARE_IN_OVERLOAD = 1 / 2, 1 / 20
"""Of the time that passes. So a node that must also wait for a core makes fewer handshakes."""
BURST_S = 1.0
"""So much can be saved up, so that a gateway's senders can all reconnect even while it is overloaded."""
_TICK_S = 0.001
"""The loop's timers can fire this much early."""
_PATIENT_S = 4.0
"""Those that are still there after this long get every other turn, so that a stream of newcomers can't starve them."""
_CROWD, _CROWDED_S = 16, 3.0
_RETRY_BYTES = 128
"""So short an answer only asks for another hello, which is the costly one and must wait its turn again."""
_READ_BYTES = 16 * limits.KIB

Adopt = Callable[[socket.socket, bytes, Session], None]
"""Takes a connection whose handshake is complete, with the input that came behind that."""


@dataclass(slots=True, eq=False)
class _Handshake:
    client: socket.socket
    deadline: float
    context: ssl.SSLContext | None = None
    session: Session | None = None
    cpu_s: float = 0.0
    unsent: bytes = b""
    is_answered: bool = False
    """The costly part is done, and its client may already be waiting for a request's answer."""
    is_complete: bool = False
    is_light: bool = False
    """It had its turn while a light address waited."""


class _Budget:
    """Time that some handshakes may take."""

    def __init__(self, most: float) -> None:
        self.rest_until, self._saved_s, self._counted_at, self._most = 0.0, BURST_S, 0.0, most

    def spend(self, seconds: float, share: float, began: float, now: float) -> None:
        seconds = min(seconds, 4 * SLICE_S)  # A longer slice held a pause of the process.
        self.save(BURST_S, share, now)
        self._saved_s -= seconds
        self.rest_until = max(max(self.rest_until, began) + seconds / self._most, now - self._saved_s / share)

    def save(self, most_s: float, share: float, now: float) -> None:
        self._saved_s, self._counted_at = min(most_s, self._saved_s + share * (now - self._counted_at)), now


class Handshakes:
    """Light addresses go first, and then the newest, who are least likely to give up.

    One that has been answered is finished at once. That time counts against the share too.

    Heavy addresses rest for the time that all have taken. Light ones rest only for their own, and so never for a flood.
    """

    def __init__(
        self,
        context: ssl.SSLContext,
        adopt: Adopt,
        is_overloaded: Callable[[], bool],
        patience_s: float | None = None,
        share: float | None = None,
    ) -> None:
        self._patience_s, self._usual_share = patience_s, share or SHARE
        self._key_exchange, self._adopt, self._is_overloaded = KeyExchange(context), adopt, is_overloaded
        for each in self._key_exchange.costs_s:
            prepare(each)
        self._crowded_until, self._begun_at = 0.0, deque([-math.inf], _CROWD)
        self._all: dict[_Handshake, None] = {}
        """The oldest comes first."""
        self._new, self._answered = Line(), deque[_Handshake]()
        """Those that may have input."""
        self._timer: asyncio.Handle | None = None
        self._budget, self._light_budget = _Budget(self._usual_share), _Budget(self._usual_share)
        self._is_oldests_turn = self._is_lights_turn = False

    def __len__(self) -> int:
        return len(self._all)

    def add(self, client: socket.socket) -> None:
        handshake = _Handshake(client, time.monotonic() + (self._patience_s or limits.SLOW_REQUEST_S))
        self._all[handshake] = None
        self._enqueue(handshake)

    def put_last(self, address: str) -> None:
        """For a sender that was turned away. A gateway that does so has no use for a burst of others."""
        self._new.make_heavy(address)
        for budget in self._budget, self._light_budget:
            budget.save(0.0, self._share(), time.monotonic())

    def drop_overdue(self, now: float) -> None:
        for handshake in [each for each in self._all if each.deadline < now]:
            self._drop(handshake)

    def drop_oldest(self) -> None:
        self._drop(next(iter(self._all)))

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        for handshake in list(self._all):
            self._drop(handshake)

    def _enqueue(self, handshake: _Handshake) -> None:
        if handshake.is_answered:
            self._answered.append(handshake)
        else:
            client, now = handshake.client, time.monotonic()
            self._new.add(Arrival(now - waited_s(client), partial(self._take, handshake), address_of(client)), now)
        if self._timer is None or handshake.is_answered or self._new.has_light():
            self._plan()

    def _plan(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        wait_s = 0.0 if self._answered else self._rest_until - time.monotonic()
        self._timer = asyncio.get_running_loop().call_later(wait_s, self._serve)

    @property
    def _rest_until(self) -> float:
        return (self._light_budget if self._new.has_light() else self._budget).rest_until

    def _share(self) -> float:
        return SHARE_IN_OVERLOAD if self._is_overloaded() else self._usual_share

    def _serve(self) -> None:
        now = began = time.monotonic()
        light_s, self._timer = 0.0, None
        while now < began + SLICE_S:
            if self._answered:
                self._is_lights_turn = self._answered[0].is_light
                self._take(self._answered.popleft(), False)
            else:
                self._is_lights_turn = self._new.has_light()
                if began + _TICK_S < self._rest_until or not (arrival := self._next_new(now)):
                    break
                arrival.take(False)
            before, now = now, time.monotonic()
            light_s += (now - before) * self._is_lights_turn
        self._budget.spend(now - began, share := self._share(), began, now)
        self._light_budget.spend(light_s, share, began, now)
        if self._answered or self._new:
            self._plan()

    def _next_new(self, now: float) -> Arrival | None:
        oldest = self._new.pop_older(now - _PATIENT_S) if self._is_oldests_turn else None
        return oldest or self._new.pop_newest()

    def _take(self, handshake: _Handshake, refusing: bool) -> None:
        if handshake not in self._all:
            return
        if refusing or (not handshake.is_answered and has_hung_up(handshake.client)):
            self._drop(handshake)
        else:
            self._is_oldests_turn ^= not handshake.is_answered
            handshake.is_light = self._is_lights_turn
            self._advance(handshake)

    def _is_crowded(self, now: float) -> bool:
        """Call it for each new handshake. A crowd may wait together, or come one by one, as senders that move do."""
        if len(self._new) > _CROWD:  # It outlasts the queue, or costly handshakes would fill the time that was freed.
            self._crowded_until = now + _CROWDED_S
        is_frequent = now < self._begun_at[0] + _CROWDED_S
        self._begun_at.append(now)
        return is_frequent or now < self._crowded_until or self._is_overloaded()

    def _shake_hands(self, handshake: _Handshake, received: bytes) -> tuple[bytes, bool]:
        """A client that lacks P-256 must connect too. So a hello that gets no answer that way gets the usual groups."""
        if handshake.session is None:
            context, usual = self._key_exchange.choose(self._is_crowded(time.monotonic())), self._key_exchange.usual
            if context is not usual:
                handshake.context, handshake.session = context, Session(context, handshake.client)
                with contextlib.suppress(ssl.SSLError):
                    if (answer := handshake.session.shake_hands(received))[0]:
                        return answer
            handshake.context, handshake.session = usual, Session(usual, handshake.client)
        return handshake.session.shake_hands(received)

    def _advance(self, handshake: _Handshake) -> None:
        client, loop = handshake.client, asyncio.get_running_loop()
        try:
            with contextlib.suppress(BlockingIOError):
                if not handshake.unsent:
                    if not (received := client.recv(_READ_BYTES, socket.MSG_DONTWAIT)):
                        raise ConnectionResetError
                    before_s = time.thread_time()
                    handshake.unsent, handshake.is_complete = self._shake_hands(handshake, received)
                    handshake.cpu_s += time.thread_time() - before_s
                    handshake.is_answered |= len(handshake.unsent) > _RETRY_BYTES
                sent = client.send(handshake.unsent, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
                handshake.unsent = handshake.unsent[sent:]
            context, session = handshake.context, handshake.session
            if handshake.unsent or not (context and session and handshake.is_complete):
                (loop.add_writer if handshake.unsent else loop.add_reader)(client.fileno(), self._wake, handshake)
                return
            first = session.decrypt(b"")
        except OSError:
            self._drop(handshake)
            return
        del self._all[handshake]
        self._key_exchange.note(context, handshake.cpu_s)
        self._adopt(client, first, session)

    def _wake(self, handshake: _Handshake) -> None:
        _unwatch(handshake.client)
        self._enqueue(handshake)

    def _drop(self, handshake: _Handshake) -> None:
        del self._all[handshake]
        _unwatch(handshake.client)
        if handshake.session is not None:
            handshake.session.end()
        handshake.client.close()


def _unwatch(client: socket.socket) -> None:
    (loop := asyncio.get_running_loop()).remove_reader(client.fileno())
    loop.remove_writer(client.fileno())
