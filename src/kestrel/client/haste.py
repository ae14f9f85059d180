"""Chooses the `?wait=` of a request that others wait behind.

A gateway holds a request while one of its partitions has no leader. With a deadline, it answers for the other events,
and calls that partition's unconfirmed. Those are then sent twice, so the deadline stays well above what answers take.
"""

from kestrel.client.watchdog import LEADERLESS_S

WAITS_MS = 300, 600, 1200
"""Few, since a gateway reads a head fastest if it repeats."""
_SLACK = 2
_UNKNOWN_S = 600.0
"""It fades in about 50 answers."""


class Haste:
    def __init__(self) -> None:
        self._slowest_s = 0.0

    @property
    def wait(self) -> str | None:
        """None while answers take so long that a gateway's own deadline comes as soon."""
        return next((f"{wait}ms" for wait in WAITS_MS if wait / 1000 >= _SLACK * self._slowest_s), None)

    def note(self, took_s: float, is_complete: bool) -> None:
        """For an answer that took some events, and that no deadline of the client's has cut short."""
        if is_complete or took_s < LEADERLESS_S:
            self._slowest_s = max(took_s, self._slowest_s + (took_s - self._slowest_s) / 8)

    def note_unknown(self) -> None:
        """During an upgrade, a gateway of the release before rejects the parameter."""
        self._slowest_s = _UNKNOWN_S
