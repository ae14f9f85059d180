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
_SHORT_OF_CPU = 0.7
_CONTENDED = 0.15
"""If the node waits for a core for this share of the time, the window doubles. Each of an answer's hops then waits too,
so it takes about `TARGET_S` however little is in flight, and the window could never grow."""
_CAREFUL_S = 30.0
MEMORY_S = 0.5


class Window:
    def __init__(self) -> None:
        self.inflight = 0
        self._rate = self._busy = self._runnable_s = 0.0
        self.travel_s = 0.0
        """The time that events spend between zones, when nothing queues."""
        self._updated_at = self._careful_until = -math.inf
        self._waiting = self._waited_s = 0.0
        self._finished = 0

    def finish(self, work: int) -> None:
        self.inflight -= work
        self.count(work)

    def count(self, work: int) -> None:
        """Also for a long body, whose work was never in `inflight`."""
        self._finished += work

    def update(self, runnable_s: float, now: float, waited_s: float = 0.0) -> None:
        """`runnable_s` is how long the node has run or waited for a core so far, and `waited_s` the latter."""
        elapsed_s = now - self._updated_at
        weight = -math.expm1(-elapsed_s / MEMORY_S)
        self._rate += weight * (self._finished / elapsed_s - self._rate)
        self._waiting += weight * (min(1.0, (waited_s - self._waited_s) / elapsed_s) - self._waiting)
        self._waited_s = waited_s
        self._busy += weight * (min(1.0, (runnable_s - self._runnable_s) / elapsed_s) - self._busy)
        self._finished, self._runnable_s, self._updated_at = 0, runnable_s, now

    def note_short_credit(self, now: float) -> None:
        """The queue has moved to a leader, whose refusals waste the decoding. So the window is not doubled for now."""
        self._careful_until = now + _CAREFUL_S

    @property
    def is_short_of_cpu(self) -> bool:
        return self._busy > _SHORT_OF_CPU

    @property
    def _opening(self) -> float:
        return max(0.1, self._busy) ** -_OPENING

    @property
    def room(self) -> float:
        """The work that a turn may take, apart from long bodies."""
        stretch = 1 + min(1.0, self._waiting / _CONTENDED) * (self._updated_at > self._careful_until)
        return min(MOST_IN_A_TURN, stretch * max(LEAST_WORK, self._size(_MOST_OPENING)) - self.inflight)

    @property
    def for_bulk(self) -> float:
        """Long bodies get what the others leave."""
        return max(LEAST_BULK, self._size(_MOST_OPENING_FOR_BULK)) - self.inflight

    def _size(self, most_opening: float) -> float:
        return self._rate * (TARGET_S + self.travel_s) * min(most_opening, self._opening)
