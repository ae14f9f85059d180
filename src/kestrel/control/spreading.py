"""How many stripes a partition's load calls for: quickly more, and slowly fewer. Pure.

Each change pauses the partition's impressions for a moment, so the two thresholds lie far apart.
See `journal/placing-stripes.md`.
"""

import math

from kestrel.timeline.stripes import MOST_STRIPES

RISE_AFTER_S = 2.0
FALL_AFTER_S = 1800.0


class Demand:
    """For one partition. A log should take at most `most_per_s` events a second, and gets half that at a change."""

    def __init__(self, most_per_s: float) -> None:
        self._most_per_s = most_per_s
        self._trend, self._since, self._peak = (0, 0), 0.0, 0

    def logs(self, present: int, events_per_s: float, nodes: int, now: float) -> int:
        """1 means the partition's own log. More logs than nodes would gain nothing."""
        enough = max(1, math.ceil(2 * events_per_s / self._most_per_s))
        direction = 1 if events_per_s > present * self._most_per_s else -1 if 2 * enough <= present else 0
        if self._trend != (present, direction):
            self._trend, self._since, self._peak = (present, direction), now, 0
        self._peak = max(self._peak, enough)
        if direction > 0 and now - self._since >= RISE_AFTER_S:
            return max(present, min(enough, nodes, MOST_STRIPES))
        return self._peak if direction < 0 and now - self._since >= FALL_AFTER_S else present
