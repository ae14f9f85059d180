"""How much work a gateway keeps in flight. Pure: the caller supplies the time and the CPU's figures.

While the node is short of CPU, more in flight only makes every answer slower. So the window is what the cluster saves
in `TARGET_S` (Little's law), and the rest waits undecoded, where light senders go first. With CPU to spare, long waits
come from disks or the network, and the window opens. See `journal/front-overload.md`.
"""

import math
from typing import NamedTuple

from kestrel.limits import KIB, MIB

TARGET_S = 0.15
LEAST_WORK = 3 * MIB
"""With less, the fixed cost of turns would take the CPU, and the window would shrink without end."""
BULK_BYTES, BULK_SHARE = 64 * KIB, 1 / 3
"""A larger body is a backlog or an import. It gets in only below this share of the window, and has no minimum."""
MOST_IN_A_TURN = 6 * MIB
_OPENING = 8
"""The window is divided by this power of the share of its time in which the node has work."""
MEMORY_S = 0.5
_LEAST_PARSED, _PARSED_S = 128, 0.6
"""A request that needs the parser costs many times its work, above all on a new connection. So they are counted.

To refuse one costs nearly as much, so with less room their retries would keep a node from serving them.
"""


class Room(NamedTuple):
    """The work that a turn may take, indexed by whether the next request is bulk."""

    ordinary: float
    bulk: float


class Window:
    def __init__(self) -> None:
        self.inflight = self.parsed = 0
        self._rate = self._parsed_rate = self._busy = self._runnable_s = 0.0
        self._finished = self._parsed_finished = 0
        self._updated_at = -math.inf

    def finish(self, work: int, parsed: int = 0) -> None:
        self.parsed -= parsed
        self._parsed_finished += parsed
        self.inflight -= work
        self._finished += work

    def update(self, runnable_s: float, now: float) -> None:
        """`runnable_s` is how long the node has run or waited for a core since it started."""
        elapsed_s = now - self._updated_at
        weight = -math.expm1(-elapsed_s / MEMORY_S)
        self._rate += weight * (self._finished / elapsed_s - self._rate)
        self._parsed_rate += weight * (self._parsed_finished / elapsed_s - self._parsed_rate)
        self._busy += weight * (min(1.0, (runnable_s - self._runnable_s) / elapsed_s) - self._busy)
        self._finished, self._parsed_finished, self._runnable_s, self._updated_at = 0, 0, runnable_s, now

    @property
    def _opening(self) -> float:
        return max(0.1, self._busy) ** -_OPENING

    def has_room_to_parse(self, waiting: int) -> bool:
        """`waiting` have been parsed since the last turn."""
        return self.parsed + waiting < max(_LEAST_PARSED, self._parsed_rate * _PARSED_S) * self._opening

    @property
    def room(self) -> Room:
        size = max(BULK_BYTES, self._rate * TARGET_S) * self._opening
        ordinary, bulk = (
            min(MOST_IN_A_TURN, each - self.inflight) for each in (max(LEAST_WORK, size), BULK_SHARE * size)
        )
        return Room(ordinary, bulk)
