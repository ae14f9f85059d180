"""How much longer than usual a leader asks its followers to wait for it. Pure: the caller supplies the times.

A node that is short of CPU sends late heartbeats. Replacing it would add to the overload, since the next leader's
standby must build a fast path. See `journal/floods.md`.
"""

import heapq
from collections import deque

from kestrel.log.timing import LONGEST_GRACE

_HARMLESS_LAG_S = 0.04
_MEMORY_S = 10.0
_HICCUPS = 2
"""So many of the worst lags are left out, so that a pause earns no grace."""
_FACTOR = 15
"""On a starved node, a garbage collection or a closing takes about ten times the usual lag."""


class Grace:
    def __init__(self) -> None:
        self._lags: deque[tuple[float, float]] = deque()

    def observe(self, lag_s: float, now: float) -> float:
        """Takes how late a timer of the node's event loop has fired, and returns the grace."""
        lags = self._lags
        if lag_s > _HARMLESS_LAG_S:
            lags.append((lag_s, now))
        while lags and lags[0][1] < now - _MEMORY_S:
            lags.popleft()
        if len(lags) <= _HICCUPS:
            return 0.0
        usual_s, _ = heapq.nlargest(_HICCUPS + 1, lags)[-1]
        return min(LONGEST_GRACE, _FACTOR * (usual_s - _HARMLESS_LAG_S))
