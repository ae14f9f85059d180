"""How long a gateway collects requests for one turn. Pure: the caller supplies the time.

A turn's messages, syncs and wake-ups cost the same for one request as for a thousand. So a quiet gateway sends each
request on at once, and any other once in each tick, unless that would hold a sender back.
See `journal/front-turns.md`.
"""

import math
from collections import Counter

from kestrel.http.api import Exchange
from kestrel.limits import MIB
from kestrel.load.window import MEMORY_S
from kestrel.times import TICK_S, until_next

EAGER_PER_S = 12
"""A connection that sends this many requests a second may be waiting for each answer."""
BUSY_WORK_PER_S = 3 * MIB
"""Beside such a connection, the linger grows with the square of the load, and reaches a whole tick here."""
SHARE_OF_SENDERS = 0.45
"""At most this share of the connections wait for one turn, so senders that wait for each answer are not held back."""
SHARE_WHEN_COSTLY = 0.7
"""A node that is short of CPU keeps a whole tick up to this share. Shorter turns would only slow it further."""
MANY_LEADERS = 40
"""With so many, a gateway with enough senders lingers for two ticks."""
STRAINED, FEW_LEADERS = 0.1, 6
"""So does a node of a small cluster that is above this strain, or sheds events. In a large cluster, senders would lose
more time than the node saves."""
_NEARLY_ALL = 0.8
_SHORTEST_S = TICK_S / 8


class Linger:
    def __init__(self) -> None:
        self.period_s = 0.0
        """A tick times a power of two, so that the turns of all gateways coincide. 0 for no linger."""
        self._requests = self._work = 0.0
        self._updated_at = self._counted_from = self._eager_until = self._hurried_until = -math.inf
        self._by_connection = Counter[int]()
        self._reference = "", -math.inf, 0.0
        """A leader's name, when it was last heard, and by how much its clock is ahead."""

    def update(self, requests: list[Exchange], work: int, connections: int, turns_are_costly: bool, now: float) -> None:
        """After each turn, with what arrived for it."""
        kept, self._updated_at = math.exp((self._updated_at - now) / MEMORY_S), now
        self._requests = self._requests * kept + len(requests) / MEMORY_S
        self._work = self._work * kept + work / MEMORY_S
        worthwhile_s = min(TICK_S * (1 + turns_are_costly), TICK_S * (self._work / BUSY_WORK_PER_S) ** 2)
        if worthwhile_s < TICK_S and not self._has_eager_sender(requests, now) and self._requests > 2 * EAGER_PER_S:
            worthwhile_s = TICK_S
        cycle_s = connections / max(1.0, self._requests)
        harmless_s = max(
            SHARE_OF_SENDERS * cycle_s, min(TICK_S, SHARE_WHEN_COSTLY * cycle_s) if turns_are_costly else 0.0
        )
        wanted_s = min(worthwhile_s, harmless_s, TICK_S if now < self._hurried_until else math.inf)
        self.period_s = TICK_S * 2.0 ** math.floor(math.log2(wanted_s / TICK_S)) if wanted_s >= _SHORTEST_S else 0.0

    def note_unanswered(self, requests: int, connections: int, now: float) -> None:
        """If nearly all senders wait, their rate is low only because answers are slow. Long turns would keep it so."""
        if requests > _NEARLY_ALL * connections:
            self._hurried_until = now + 2

    def _has_eager_sender(self, requests: list[Exchange], now: float) -> bool:
        if now > self._counted_from + 1:
            self._counted_from, self._by_connection = now, Counter()
        for request in requests:
            self._by_connection[connection := request.head.sender.connection] += 1
            if self._by_connection[connection] >= EAGER_PER_S:
                self._eager_until = now + 2
        return now < self._eager_until

    def hear(self, leader: str, ahead_s: float, now: float) -> None:
        """Clocks may differ by a good part of a tick, so all gateways go by that of the leader with the first name.

        A message that was delayed makes that clock look slow. So the estimate rises at once, and falls only gradually.
        """
        name, heard_at, known_s = self._reference
        if leader == name:
            self._reference = name, now, max(ahead_s, known_s + (ahead_s - known_s) / 64)
        elif leader < name or now > heard_at + 2 * MEMORY_S:
            self._reference = leader, now, ahead_s

    def wait_s(self, wall_s: float) -> float:
        return until_next(self.period_s, -self._reference[2], wall_s) if self.period_s else 0.0
