"""Which machines' disks a busy log's archives would fill first. Pure. See `journal/placing-stripes.md`."""

import math
from collections import defaultdict
from collections.abc import Iterable
from statistics import median_high

ARCHIVED_BYTES = 36
"""For each event."""
HORIZON_S = 86_400
"""Archives stay at least this long before they move to history nodes."""
TOLERATED = 1.2
"""Times the median machine's pace of filling."""


class Disks:
    def __init__(self, free_bytes: Iterable[tuple[str, float]]) -> None:
        """Takes each node's machine and free space. A machine's nodes usually share a disk."""
        self._free_bytes: dict[str, float] = {}
        for machine, size in free_bytes:
            self._free_bytes[machine] = max(1, min(size, self._free_bytes.get(machine, math.inf)))
        self._events_per_s = defaultdict[str, float](float)

    def move(self, old: Iterable[str], new: Iterable[str], events_per_s: float) -> None:
        for sign, machines in (-1, old), (1, new):
            for machine in machines:
                self._events_per_s[machine] += sign * events_per_s

    def cramped(self, events_per_s: float) -> set[str]:
        """The machines that a further log would fill within a day, and sooner than most. At most half of them."""
        filled = {
            machine: (self._events_per_s[machine] + events_per_s) * ARCHIVED_BYTES * HORIZON_S / size
            for machine, size in self._free_bytes.items()
        }
        most = max(1.0, TOLERATED * median_high(filled.values() or [0.0]))
        return {machine for machine, share in filled.items() if share > most}
