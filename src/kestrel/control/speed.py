"""How long each machine takes for the same work, so that slower ones lead less. See `journal/machine-speed.md`.

A node's own load is left out. Otherwise a hot partition would mark each of its leaders slow in turn.
"""

import time
from collections import defaultdict, deque
from collections.abc import Iterable
from itertools import islice, repeat
from statistics import fmean, median, median_low

FIRST_SAMPLES, SAMPLES = 9, 15
LOSS_SAMPLES = 61
"""Samples. Time must be lost in most of them, so a fault of seconds moves no replica."""
RECENT_LOSSES = 6
TOLERATED = 1.2
"""Like machines measure this far apart."""
MOST_HANDICAP = 3.0
_PROBE_STEPS = 5000
_PROBE_TRIES = 3


class Speedometer:
    """For the thread of the event loop."""

    def __init__(self) -> None:
        self._samples: deque[float] = deque(maxlen=SAMPLES)
        self._losses: deque[float] = deque([0.0] * LOSS_SAMPLES, maxlen=LOSS_SAMPLES)

    @property
    def work_us(self) -> int:
        """The time that a fixed piece of work takes here, with what the loop usually loses. 0 until that is known."""
        return self._work_us(median(self._losses))

    @property
    def recent_work_us(self) -> int:
        """As `work_us`, but with only the time that the machine has just lost."""
        return self._work_us(fmean(islice(reversed(self._losses), RECENT_LOSSES)))

    def _work_us(self, lost: float) -> int:
        given = max(1 - lost, 1 / MOST_HANDICAP / TOLERATED)
        return round(1e6 * median(self._samples) / given) if len(self._samples) >= FIRST_SAMPLES else 0

    def sample(self, lost: float) -> None:
        """Call it every two seconds or so, with the loop's `Pace.lost`."""
        self._samples.append(min(_time_probe() for _ in range(_PROBE_TRIES)))
        self._losses.append(lost)


def _time_probe() -> float:
    """It allocates nothing, since that takes twice as long in the heap of a node that has led a partition."""
    began_s, small = time.thread_time(), 1
    for _ in repeat(None, _PROBE_STEPS):
        small = (small + 3) % 250
    return time.thread_time() - began_s


def handicaps(measured: Iterable[tuple[str, int]]) -> dict[str, float]:
    """From each node's machine and `work_us`: how many times as much an event costs there as on the median machine."""
    of_nodes = defaultdict(list)
    for machine, work_us in measured:
        if work_us:
            of_nodes[machine].append(work_us)
    of_machines = {machine: median(times) for machine, times in of_nodes.items()}
    usual = TOLERATED * median_low(of_machines.values() or [1])
    return {machine: min(MOST_HANDICAP, work_us / usual) for machine, work_us in of_machines.items() if work_us > usual}
