"""How much work a gateway keeps in flight. Pure: the caller supplies the time and the CPU's figures.

While the node is short of CPU, more in flight only makes every answer slower. So the window is what the cluster saves
in `TARGET_S` (Little's law), and the rest waits undecoded, where light senders go first. With CPU to spare, long waits
come from disks or the network, and the window opens. See `journal/front-overload.md` and `live-before-backlogs.md`.
"""

import math
from collections.abc import Iterable

from kestrel.limits import MIB
from kestrel.load.credits import INTERVAL_S

TARGET_S = 0.15
LEAST_WORK = 3 * MIB
"""With less, the fixed cost of turns would take the CPU, and the window would shrink without end."""
MOST_IN_A_TURN = 2 * LEAST_WORK
LIVE_SHARE = 1 / 8
"""While short bodies are this share of the work, a backlog gets as little as half the window, and no floor. An ad
server has one request in flight and 0.25 s for it, so behind a longer queue it would fall behind without end."""
HURRIED_PER_S = 1.5
"""Senders with fewer requests a second have time for a longer queue. Yielding to them would only slow a backlog."""
_OPENING = 8
"""The window is divided by this power of the share of its time in which the node has work."""
_MOST_OPENING = 16
"""So live events may wait as long as a takeover lasts. For long bodies it only doubles, which any credit covers."""
_SHORT_OF_CPU = 0.7
_CONTENDED = 0.15
"""If the node waits for a core for this share of the time, the window doubles. Each of an answer's hops then waits too,
so it takes about `TARGET_S` however little is in flight, and the window could never grow."""
MEMORY_S = 0.5


class Window:
    def __init__(self) -> None:
        self.inflight = 0
        self._rate = self._live_rate = self._busy = self._runnable_s = 0.0
        self.travel_s = 0.0
        """The time that events spend between zones, when nothing queues."""
        self.replaces_credit = False
        """Every log is slow, and the node is short of CPU. The window is then the only limit, and opens no further than
        credit would. If it didn't open at all, slow commits would shrink it until the node had CPU to spare."""
        self._updated_at = -math.inf
        self._waiting = self._waited_s = 0.0
        self._finished = self._live_finished = 0
        self._senders: list[int] = []
        self._listed_from = self._patient_until = -math.inf

    def note_senders(self, connections: Iterable[int], now: float) -> None:
        """Those of a turn's short bodies, while long ones are being refused or wait."""
        if now >= self._listed_from + 1:
            if now < self._listed_from + 2:
                is_patient = len(self._senders) < HURRIED_PER_S * len({*self._senders})
                self._patient_until = now + 2 * is_patient
            self._senders, self._listed_from = [], now
        self._senders += connections

    def finish(self, work: int) -> None:
        self.inflight -= work
        self._live_finished += work
        self.count(work)

    def count(self, work: int) -> None:
        """Also for a long body, whose work was never in `inflight`."""
        self._finished += work

    def update(self, runnable_s: float, now: float, waited_s: float = 0.0) -> None:
        """`runnable_s` is how long the node has run or waited for a core so far, and `waited_s` the latter."""
        elapsed_s = now - self._updated_at
        weight = -math.expm1(-min(elapsed_s, TARGET_S) / MEMORY_S)  # A pause must not shut the window on its backlog.
        self._rate += weight * (self._finished / elapsed_s - self._rate)
        self._live_rate += weight * (self._live_finished / elapsed_s - self._live_rate)
        self._waiting += weight * (min(1.0, (waited_s - self._waited_s) / elapsed_s) - self._waiting)
        self._busy += weight * (min(1.0, (runnable_s - self._runnable_s) / elapsed_s) - self._busy)
        self._finished = self._live_finished = 0
        self._runnable_s, self._waited_s, self._updated_at = runnable_s, waited_s, now

    @property
    def is_short_of_cpu(self) -> bool:
        return self._busy > _SHORT_OF_CPU

    @property
    def room(self) -> float:
        """The work that a turn may take, apart from long bodies."""
        stretch = 1 if self.replaces_credit else 1 + min(1.0, self._waiting / _CONTENDED)
        size = max(stretch * max(LEAST_WORK, self._size(1)), self._size(_MOST_OPENING))
        return min(MOST_IN_A_TURN, size - self.inflight)

    def for_bulk(self, asked_work: int) -> tuple[float, int]:
        """Long bodies get what the others leave, and at least so many places.

        With two, one body is decoded while the other is saved. They yield further only if they are a backlog, which
        asks for more than the whole window. Holding back a steady stream would turn it into one.
        """
        size = max(LEAST_WORK, self._size(2))
        is_hurried = self._updated_at > self._patient_until
        if asked_work > size and is_hurried and self.is_short_of_cpu and self._live_rate > LIVE_SHARE * self._rate:
            opening = min(2, max(1, self._busy**-_OPENING / 2))  # Long bodies may be live too, while there is room.
            return self._rate * (TARGET_S / 2 * opening + self.travel_s) - self.inflight, 1
        return size - self.inflight, 2

    def _size(self, most_opening: float) -> float:
        most_opening = min(most_opening, INTERVAL_S / TARGET_S if self.replaces_credit else math.inf)
        return self._rate * (TARGET_S + self.travel_s) * min(most_opening, max(0.1, self._busy) ** -_OPENING)
