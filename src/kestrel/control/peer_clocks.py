"""Bounds on the time, from other machines' clocks, so that one wrong clock ends and prolongs no token. Pure."""

import math

from kestrel.times import NO_PEER_HEARD, ClockBounds

LONGEST_TRIP_S = 1.0
KEPT_S = 10.0


class PeerClocks:
    def __init__(self) -> None:
        self._heard: dict[str, tuple[float, float]] = {}
        """By peer: this machine's uptime at its last answer, and how far its clock was ahead of that."""

    def hear(self, name: str, wall_ms: int, trip_s: float, uptime_s: float) -> None:
        if trip_s <= LONGEST_TRIP_S:
            self._heard[name] = uptime_s, wall_ms / 1000 - uptime_s

    def bounds(self, uptime_s: float) -> ClockBounds:
        """Of two peers one is right, so a right clock always lies within them. The last two outlast any silence."""
        latest = enumerate(sorted(self._heard.items(), key=lambda item: item[1], reverse=True))
        self._heard = {name: each for rank, (name, each) in latest if rank < 2 or each[0] >= uptime_s - KEPT_S}
        if not (ahead := [each for _, each in self._heard.values()]):
            return NO_PEER_HEARD
        return ClockBounds(math.floor(min(ahead) - 0.5), math.ceil(max(ahead) + LONGEST_TRIP_S), len(ahead) > 1)
