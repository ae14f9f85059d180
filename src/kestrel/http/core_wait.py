"""For what share of its time a process has lately waited for a core. Pure."""

from collections.abc import Callable

STARVED = 0.4
"""A process that waits more has rivals which need the core, such as its own children."""
_REVIEW_S = 0.1


class CoreWait:
    def __init__(self, waited_s: Callable[[], float], now: float) -> None:
        """`waited_s` gives how long it has waited since it started."""
        self._waited_s, self._reviewed, self.share = waited_s, (now, waited_s()), 0.0

    def review(self, now: float) -> float:
        """Returns the time that the new `share` covers, or 0 if it is too soon for one."""
        if (elapsed_s := now - self._reviewed[0]) < _REVIEW_S:
            return 0.0
        before_s, self._reviewed = self._reviewed[1], (now, self._waited_s())
        self.share = (self._reviewed[1] - before_s) / elapsed_s
        return elapsed_s

    def is_starved(self, now: float) -> bool:
        self.review(now)
        return self.share > STARVED
