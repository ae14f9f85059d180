"""New TLS connections wait here, in the node, while their handshakes would take the core that it needs.

A handshake costs ten times as much as to accept a connection and drop it, and needs no token. So a flood of them could
starve the node until its peers took over. See `journal/bug-112-tls-connection-flood.md`.
"""

import asyncio
import math
import socket
import time
from collections.abc import Callable
from functools import partial

from kestrel import resources
from kestrel.http.arrivals import Arrival, Line
from kestrel.http.core_wait import STARVED, CoreWait
from kestrel.http.relay import address_of
from kestrel.http.sockets import has_hung_up, waited_s
from kestrel.overload import REFUSE_AFTER_S, TARGET_S

_LEAST_PER_S, _MOST_PER_S = 60.0, 4000.0
_SMALL_SHARE, _TRICKLE_PER_S = 0.3, 20.0
"""A node that has less of a core than this lets even fewer through, in proportion."""
_RISE_PER_S = 300.0
_BURST_S = 0.1
_SWAMPED_FOR_S = 3.0


class Pace:
    """How many handshakes may begin. The rate halves while the node is starved and behind, and else rises. Pure."""

    def __init__(self, waited_s: Callable[[], float], is_overloaded: Callable[[], bool], now: float) -> None:
        """`waited_s` gives how long the node has waited for a core since it started."""
        self._core, self._is_overloaded = CoreWait(waited_s, now), is_overloaded
        self._per_s, self._credit = 10 * _LEAST_PER_S, 1.0
        self._credited_at = now

    def allows(self, now: float) -> bool:
        if elapsed_s := self._core.review(now):
            if self._core.share > STARVED and self._is_overloaded():
                least = _LEAST_PER_S * min(1.0, (1 - self._core.share) / _SMALL_SHARE)
                self._per_s = max(_TRICKLE_PER_S, least, self._per_s / 2)
            elif self._credit < 1 or self._per_s < _RISE_PER_S:  # A rate that nobody has used proves nothing.
                self._per_s = min(_MOST_PER_S, self._per_s + _RISE_PER_S * min(elapsed_s, 1.0))
        self._credit = min(self._credit + (now - self._credited_at) * self._per_s, _BURST_S * self._per_s)
        self._credited_at = now
        return self._credit >= 1

    def spend(self) -> None:
        self._credit -= 1


class Handshakes:
    """Light addresses go first. The newest and the oldest take turns, for the hasty and the patient."""

    def __init__(
        self,
        begin: Callable[[socket.socket], None],
        is_overloaded: Callable[[], bool],
        is_swamped: Callable[[], bool] = bool,
    ) -> None:
        self._begin, self._is_swamped, self._swamped_at = begin, is_swamped, -math.inf
        self._line, self._pace = Line(), Pace(resources.waited_s, is_overloaded, time.monotonic())
        self._timer: asyncio.TimerHandle | None = None
        self._oldest_next = False

    def __len__(self) -> int:
        return len(self._line)

    def add(self, client: socket.socket) -> None:
        now = time.monotonic()
        self._line.add(Arrival(now - waited_s(client), partial(self._take, client), address_of(client)), now)
        if self._timer is None:
            self._serve()

    def turns_away(self, client: socket.socket) -> bool:
        """Whether to refuse its first write. So few of a flood get that far that their token looks light."""
        return time.monotonic() < self._swamped_at + _SWAMPED_FOR_S and self._line.is_heavy(address_of(client))

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        while arrival := self._line.pop_newest():
            arrival.take(True)

    def _serve(self) -> None:
        line, until = self._line, time.monotonic() + TARGET_S
        while line and (now := time.monotonic()) < until and self._pace.allows(now):
            oldest = line.pop_older(now - REFUSE_AFTER_S) if self._oldest_next else None
            if arrival := oldest or line.pop_newest():
                arrival.take(False)
        if line.heavy and self._is_swamped():
            self._swamped_at = time.monotonic()
        self._timer = asyncio.get_running_loop().call_later(TARGET_S / 2, self._serve) if line else None

    def _take(self, client: socket.socket, refusing: bool) -> None:
        if refusing or has_hung_up(client):
            client.close()
        else:
            self._pace.spend()
            self._oldest_next = not self._oldest_next
            self._begin(client)
