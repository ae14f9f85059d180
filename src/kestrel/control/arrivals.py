"""Finds the nodes that are to become a log's replicas, and get nowhere. It has no clock: callers pass the time."""

from collections.abc import Mapping, Set

PATIENCE_S = 15.0
"""Without progress. It doubles with each node that is given up, in case the log's checkpoint takes longer to send."""
SHUNNED_S = 120.0
_MOST_DOUBLINGS = 6


class Arrivals:
    """Of one log."""

    def __init__(self) -> None:
        self._progress: dict[str, tuple[int, float]] = {}
        """Each newcomer's position, and by when that must change."""
        self._shunned_until: dict[str, float] = {}
        self._given_up = 0
        self._running: Set[str] = frozenset()

    def review(self, positions: Mapping[str, int], now: float, running: Set[str] = frozenset()) -> frozenset[str]:
        """Takes the newcomers' positions, and the replicas that run. Returns the nodes that were lately stuck."""
        if running != self._running:  # A failure ends a long patience.
            self._running, self._progress, self._given_up = running, {}, 0
        self._shunned_until = {name: until for name, until in self._shunned_until.items() if now < until}
        before, due = self._progress, now + PATIENCE_S * 2 ** min(self._given_up, _MOST_DOUBLINGS)
        self._progress = {
            name: before[name] if name in before and before[name][0] == position else (position, due)
            for name, position in positions.items()
        }
        for name, (_, deadline) in self._progress.items():
            if now > deadline:
                self._given_up += name not in self._shunned_until
                self._shunned_until[name] = now + SHUNNED_S
        return frozenset(self._shunned_until)
