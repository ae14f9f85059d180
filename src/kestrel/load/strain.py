"""How near a node is to running out of CPU. Pure: the caller supplies the time and the kernel's figures.

`Overload` says that work is already queueing. This rises earlier and smoothly, so that the node can give up some
freshness and need not refuse anything. See `journal/spending-freshness.md`.
"""

import math

EASY, FULL = 0.7, 0.85
"""Shares of the time in which the node's loop runs, or waits for a core. Even a node that is behind has pauses."""
_MEMORY_S = 1.0


class Strain:
    def __init__(self, runnable_s: float, now: float) -> None:
        self._runnable_s, self._updated_at, self._busy = runnable_s, now, 0.0

    def saturate(self) -> float:
        """For a node that already holds events back. Its average would take seconds to show that."""
        self._busy = max(self._busy, FULL)
        return 1.0

    def update(self, runnable_s: float, now: float) -> float:
        """`runnable_s` is how long the loop has run or waited for a core. Returns the strain, from 0 to 1."""
        if (elapsed_s := now - self._updated_at) > 0:
            share = min(1.0, (runnable_s - self._runnable_s) / elapsed_s)
            self._busy += -math.expm1(-elapsed_s / _MEMORY_S) * (share - self._busy)
            self._runnable_s, self._updated_at = runnable_s, now
        return min(1.0, max(0.0, self._busy - EASY) / (FULL - EASY)) ** 2
