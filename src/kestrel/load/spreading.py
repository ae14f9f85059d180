"""How many logs a partition's load calls for: quickly more, and slowly fewer. Pure: callers pass the time.

A partition gets more logs when its events have queued for 3 s, or when its logs are about to be full. Each change
pauses its impressions for a moment, so the way back is slow. See `journal/spreading-by-load.md`.
"""

import math
from collections import deque

MOST_CORES, AIMED_CORES = 0.6, 0.35
"""A log should cost its leader at most the first, and costs the second after a change. The loop has other work too."""
RISE_AFTER_S = 3.0
"""With a standing queue, or at twice the most. A smaller excess must last longer, and a larger one `SOONEST_S`."""
SOONEST_S = 1.0
HIDDEN_LOAD = 3
"""A queue hides how much more the senders have. The partition gets logs for this many times its load, and more again
if the queue returns."""
LEAST_GROWTH = 1.25
FALL_AFTER_S, LATEST_FALL_S = 600.0, 86_400.0
"""The first doubles whenever the logs turn out to be needed again within `REGRET_S`."""
REGRET_S = 7200.0
SETTLING_S = 5.0
"""After a resize or a takeover, a log's figures mean little for this long."""
CATCH_UP_S, CATCH_UP_PATIENCE = 30.0, 15
"""Senders may need the first to catch up after a fault or a rise. In that time a queue or an excess must last the
second times as long. A ban would never end while overload causes takeovers."""
LEADING_SHARE = 0.4
"""Of the nodes. Leading is under half of an event's cost, and more logs only add messages to every gateway's turn."""
LEAST_FAIR_LOGS = 1.5
"""A partition whose share of those is smaller keeps one log."""
_QUICK_MEMORY_S, _SLOW_MEMORY_S = 0.5, 10.0
_FADED_S = 6 * _SLOW_MEMORY_S


class Demand:
    """One partition's."""

    def __init__(self) -> None:
        self.cores = 0.0
        """Its recent peak, which fades."""
        self._latest_cores = self._usual_cores = self._excess_s = self._queued_s = self._quiet_s = 0.0
        self._peak, self._fall_after_s = 1, FALL_AFTER_S
        self._seen_at = self._fell_at = self._held_until = -math.inf

    @property
    def is_queued(self) -> bool:
        """Its events have waited or been refused for long enough."""
        return self._queued_s >= RISE_AFTER_S

    @property
    def is_in_excess(self) -> bool:
        """That, or its logs have cost too much for long enough."""
        return self.is_queued or self._excess_s >= RISE_AFTER_S

    def hold(self, now: float) -> None:
        """The number of logs is changing."""
        self._held_until, self._excess_s, self._queued_s, self._quiet_s = now + SETTLING_S, 0.0, 0.0, 0.0

    def observe(self, present: int, cores: float, now: float, has_queue: bool = False, patience: int = 1) -> None:
        """A queue or an excess must last `patience` times as long as usual."""
        seconds, self._seen_at = min(now - self._seen_at, _QUICK_MEMORY_S), now
        self._latest_cores += (1 - math.exp(-seconds / _QUICK_MEMORY_S)) * (cores - self._latest_cores)
        self.cores = max(self._latest_cores, self.cores * math.exp(-seconds / _SLOW_MEMORY_S))
        self._usual_cores += (1 - math.exp(-seconds / _SLOW_MEMORY_S)) * (cores - self._usual_cores)
        if now < self._held_until:
            return
        excess = min(cores / (present * MOST_CORES) - 1, RISE_AFTER_S / SOONEST_S)
        self._excess_s = _add(self._excess_s, seconds * excess, patience)
        # Refusals come in waves, so a moment without any undoes only a little.
        self._queued_s = _add(self._queued_s, seconds if has_queue else -seconds / RISE_AFTER_S, patience)
        if 2 * (enough := _enough_for(self._usual_cores)) <= present:
            self._quiet_s += seconds
            self._peak = max(enough, self._peak) if self._quiet_s > _FADED_S else enough
        else:
            self._quiet_s = 0.0

    def logs(self, present: int, most: int, now: float) -> int:
        """1 means the partition's own log. `most` limits only a rise."""
        more = min(_enough_for(self.cores * (HIDDEN_LOAD if self._queued_s else 1)), most)
        if self.is_in_excess and more >= LEAST_GROWTH * present:
            is_regretted, self._fell_at = now < self._fell_at + REGRET_S, -math.inf
            self._fall_after_s = min(self._fall_after_s * (2 if is_regretted else 1), LATEST_FALL_S)
            return more
        if self._quiet_s >= self._fall_after_s:
            self._fell_at = now
            return self._peak
        return present


def _add(total_s: float, seconds: float, patience: int) -> float:
    return min(max(0.0, total_s + (seconds / patience if seconds > 0 else seconds)), RISE_AFTER_S)


def _enough_for(cores: float) -> int:
    return max(1, math.ceil(cores / AIMED_CORES))


class Room:
    """The fewest nodes that have had room in the last `RISE_AFTER_S`, so that a lull counts for nothing."""

    def __init__(self) -> None:
        self._seen: deque[tuple[float, int]] = deque()

    def observe(self, nodes: int, now: float) -> int:
        self._seen.append((now, nodes))
        while self._seen[0][0] < now - RISE_AFTER_S:
            self._seen.popleft()
        return min(count for _, count in self._seen)


def most_logs(present: int, share_of_load: float, nodes: int, nodes_with_room: int) -> int:
    """Spreading costs more CPU in all, so it pays only if it moves work to machines with idle cores."""
    fair = LEADING_SHARE * nodes * share_of_load
    return present if fair < LEAST_FAIR_LOGS else min(present + nodes_with_room, math.ceil(fair - 0.25))
