"""How long a gateway collects requests for one turn. Pure: the caller supplies the time.

A turn's messages, syncs and wake-ups cost the same for one request as for a thousand. So a quiet gateway sends each
request on at once, and a busy one once in each tick. See `journal/front-turns.md`.
"""

import math

from kestrel.limits import MIB
from kestrel.times import TICK_S

BUSY_WORK_PER_S = 3 * MIB
"""The linger grows with the square of the load, and reaches a whole tick here."""
SHARE_OF_SENDERS = 1 / 3
"""At most this share of the connections wait for one turn, so senders that wait for each answer are hardly slowed."""
_MEMORY_S = 0.5
_HALVINGS = 3


class Linger:
    def __init__(self) -> None:
        self.period_s = 0.0
        """A tick divided by a power of two, so that the turns of all gateways coincide. 0 for no linger."""
        self._requests = self._work = 0.0
        self._updated_at = -math.inf

    def update(self, requests: int, work: int, connections: int, now: float) -> None:
        """After each turn, with what arrived for it."""
        kept, self._updated_at = math.exp((self._updated_at - now) / _MEMORY_S), now
        self._requests = self._requests * kept + requests / _MEMORY_S
        self._work = self._work * kept + work / _MEMORY_S
        worthwhile_s = TICK_S * (self._work / BUSY_WORK_PER_S) ** 2
        wanted_s = min(TICK_S, worthwhile_s, SHARE_OF_SENDERS * connections / max(1.0, self._requests))
        is_long_enough = wanted_s >= TICK_S / 2**_HALVINGS
        self.period_s = TICK_S / 2 ** math.ceil(math.log2(TICK_S / wanted_s)) if is_long_enough else 0.0
