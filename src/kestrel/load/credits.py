"""How many bytes of one partition's events each gateway may hold unanswered. Pure: the caller supplies the time.

A leader that keeps up grants the most that a gateway can hold, which then also carries events through a takeover. One
with a standing queue grants what it saves in one interval, which by Little's law bounds the wait to that interval.
"""

import math

from kestrel import limits

INTERVAL_S = 0.4
TARGET_S = 0.25
LEAST_BYTES = 256 * limits.KIB
BACKLOGGED_BYTES = LEAST_BYTES - 1
"""For a backlog of archiving. Gateways know it by its size, and never waive it."""
MOST_GROWTH = 1.125
"""In an interval of a standing queue. One large batch can make an interval look far better than the leader is."""


class Credits:
    def __init__(self) -> None:
        self._saved: dict[str, int] = {}
        """Bytes by gateway, in this interval."""
        self._shortest_wait_s, self._byte_seconds = math.inf, 0.0
        self._began = -math.inf
        self.is_backlogged = False
        """Saving is quick, but the steps that archive it are not keeping up."""
        self._granted: dict[str, int] = {}
        self._default = limits.QUEUED_BYTES_PER_PARTITION

    def saved(self, gateway: str, size: int, wait_s: float, now: float) -> None:
        """`wait_s` counts from when the events joined the gateway's queue for this partition."""
        if now >= self._began + INTERVAL_S:
            self._review(now)
        self._saved[gateway] = self._saved.get(gateway, 0) + size
        self._byte_seconds += size * wait_s
        if wait_s < self._shortest_wait_s:
            self._shortest_wait_s = wait_s

    @property
    def is_cut(self) -> bool:
        """A queue stands, before the log or before its steps."""
        return self.is_backlogged or bool(self._granted)

    def of(self, gateway: str) -> int:
        return BACKLOGGED_BYTES if self.is_backlogged else self._granted.get(gateway, self._default)

    def _review(self, now: float) -> None:
        """Credit that was cut comes back by doubling. All at once, it would bring the queue back too."""
        most, calm = limits.QUEUED_BYTES_PER_PARTITION, 2 ** min(16, (now - self._began) / INTERVAL_S)
        granted = {name: int(calm * credit) for name, credit in self._granted.items() if calm * credit < most}
        default = int(min(most, calm * self._default))
        total = sum(self._saved.values())
        # One short wait shows that no queue stands. But under a cut, it may only have come between two large batches.
        if total and (self._byte_seconds / total if self._granted else self._shortest_wait_s) > TARGET_S:
            # Halfway between a gateway's own rate and an equal share: light ones get room to grow, and little is idle.
            equal, scale = total / len(self._saved), INTERVAL_S / (now - self._began) / 2
            for name, own in self._saved.items():
                granted[name] = max(LEAST_BYTES, int(min((own + equal) * scale, MOST_GROWTH * self.of(name))))
            default = max(LEAST_BYTES, int(equal * scale))
        self._granted, self._default = granted, default
        self._saved, self._shortest_wait_s, self._byte_seconds, self._began = {}, math.inf, 0.0, now
