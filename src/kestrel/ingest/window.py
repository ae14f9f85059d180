"""How much work a gateway keeps in flight. Pure: the caller supplies the time and the CPU's figures.

While the node is short of CPU, more in flight only makes every answer slower. So the window is what the cluster saves
in `TARGET_S` (Little's law), and the rest waits undecoded, where light senders go first. With CPU to spare, long waits
come from disks or the network, and the window opens. See `journal/front-overload.md`.
"""

import math

from kestrel.limits import MIB

TARGET_S = 0.15
LEAST_WORK = 3 * MIB
"""With less, the fixed cost of turns would take the CPU, and the window would shrink without end."""
LEAST_BULK = LEAST_WORK // 2
"""For long bodies. With more, a starved cluster is so slow that leaders cut their credit, which spoils bodies."""
MOST_IN_A_TURN = 6 * MIB
_OPENING = 8
"""The window is divided by this power of the share of its time in which the node has work."""
_MOST_OPENING, _MOST_OPENING_FOR_BULK = 16, 2
"""So live events may wait as long as a takeover lasts, and long bodies for less than any credit covers."""
MEMORY_S = 0.5
_LEAST_PARSED, _PARSED_S = 128, 0.6
"""A request that needs the parser costs many times its work, above all on a new connection. So they are counted.

To refuse one costs nearly as much, so with less room their retries would keep a node from serving them.
"""


class Window:
    def __init__(self) -> None:
        self.inflight = self.parsed = 0
        self._rate = self._parsed_rate = self._busy = self._runnable_s = 0.0
        self.travel_s = 0.0
        """The time that events spend between zones, when nothing queues."""
        self._finished = self._parsed_finished = 0
        self._updated_at = -math.inf

    def finish(self, work: int, parsed: int = 0) -> None:
        self.parsed -= parsed
        self._parsed_finished += parsed
        self.inflight -= work
        self.count(work)

    def count(self, work: int) -> None:
        """Also for a long body, whose work was never in `inflight`."""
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
    def room(self) -> float:
        """The work that a turn may take, apart from long bodies."""
        return min(MOST_IN_A_TURN, max(LEAST_WORK, self._size(_MOST_OPENING)) - self.inflight)

    @property
    def for_bulk(self) -> float:
        """Long bodies get what the others leave."""
        return max(LEAST_BULK, self._size(_MOST_OPENING_FOR_BULK)) - self.inflight

    def _size(self, most_opening: float) -> float:
        return self._rate * (TARGET_S + self.travel_s) * min(most_opening, self._opening)
