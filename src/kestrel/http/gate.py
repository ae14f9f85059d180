"""Whether a gateway lets new connections in freely, or only as fast as it serves them. Pure.

To accept and refuse a connection costs a quarter as much as to serve it. So a large enough crowd that comes straight
back leaves no time for serving, and never gets smaller. Only the kernel can keep it out for nothing, by ignoring its
attempts to connect. That hits light clients as well, so it is the last resort.
"""

import math

LATE_S = 1.0
"""A refusal is promised within this time."""
_TOLERATED = 1.0
"""Seconds of lateness, times the seconds that it lasts. Each moment's counts as one second at most."""
_LONGEST_STEP_S = 0.5
"""A longer time between two reviews was a pause, after which everything is late."""
_CALM_S = 1.2
"""A client's kernel tries again after a second."""
_LONGEST_S = 20.0
"""The crowd may by then be one that it can refuse in time."""


class Gate:
    def __init__(self) -> None:
        self.is_narrow = False
        self._lateness = 0.0
        self._reviewed_at = self._narrowed_at = self._full_at = -math.inf

    def review(self, wait_s: float, is_full: bool, now: float) -> None:
        """`wait_s` is the longest wait for a refusal. `is_full` says that connections are left in the kernel."""
        step_s, self._reviewed_at = min(now - self._reviewed_at, _LONGEST_STEP_S), now
        if self.is_narrow:
            self._full_at = now if is_full else self._full_at
            self.is_narrow = now < min(self._full_at + _CALM_S, self._narrowed_at + _LONGEST_S)
            return
        self._lateness = max(0.0, self._lateness + step_s * min(wait_s - LATE_S, 1.0))
        if self._lateness > _TOLERATED:
            self.is_narrow, self._lateness, self._narrowed_at, self._full_at = True, 0.0, now, now
