"""How far away each other zone is, by the past of this node's own link to it. See `journal/regions.md`."""

from collections import defaultdict, deque
from collections.abc import Iterable

LONGEST_TRIP_S = 0.1
"""Zones may be this far apart. Anything beyond it is a fault, even if it has always been so."""
MEMORY_MINUTES = 10
"""A link that stays slower for this long has taken a new path."""
REMOTE_MS = 30
"""A zone is remote if its commits would take this much longer than those of two other zones."""


def remote_zones(nearest_ms: Iterable[tuple[str, int]]) -> set[str]:
    """From each running node's zone, and its round trip to the nearest other one if it has measured any."""
    least: dict[str, int] = {}
    for zone, trip_ms in nearest_ms:
        if trip_ms:
            least[zone] = min(trip_ms, least.get(zone, trip_ms))
    return {zone for zone in least if sum(least[zone] > other + REMOTE_MS for other in least.values()) >= 2}


class Distances:
    def __init__(self) -> None:
        self._least: dict[str, deque[tuple[int, float]]] = defaultdict(lambda: deque(maxlen=MEMORY_MINUTES))
        """By zone, the latest minutes in which it answered, each with its shortest round trip."""
        self._usual: dict[str, float] = {}

    def hear(self, zone: str, trip_s: float, now: float) -> None:
        minutes, minute = self._least[zone], int(now // 60)
        if minutes and minutes[-1][0] == minute:
            trip_s = min(trip_s, minutes.pop()[1])
        minutes.append((minute, trip_s))
        self._usual[zone] = min(LONGEST_TRIP_S, *(least_s for _, least_s in minutes))

    @property
    def nearest_s(self) -> float:
        """What distance adds to a commit of a leader on this node."""
        return min(self._usual.values(), default=0.0)

    @property
    def farthest_s(self) -> float:
        return max(self._usual.values(), default=0.0)

    def trip_s(self, zone: str) -> float:
        """The round trip without any queue. 0 until the zone has answered."""
        return self._usual.get(zone, 0.0)
