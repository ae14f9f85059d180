"""How long each machine takes for the same work, so that slower ones lead less. See `journal/machine-speed.md`.

A node's own load is left out. Otherwise a hot partition would mark each of its leaders slow in turn.
"""

import time
from collections import defaultdict, deque
from collections.abc import Iterable
from statistics import median, median_low

from kestrel import resources

SAMPLES = 15
TOLERATED = 1.2
"""Like machines measure this far apart."""
MOST_HANDICAP = 3.0
_PROBE_ITEMS = 2000


class Speedometer:
    """For the thread of the event loop."""

    def __init__(self) -> None:
        self._samples: deque[float] = deque(maxlen=SAMPLES)
        self._ran_s, self._waited_s = time.thread_time(), resources.waited_s()

    @property
    def work_us(self) -> int:
        """The time that a fixed piece of work takes here, waits for a core included. 0 until that is known."""
        return round(1e6 * median(self._samples)) if len(self._samples) == SAMPLES else 0

    def sample(self) -> None:
        began_s = time.thread_time()
        {str(number): [number] for number in range(_PROBE_ITEMS)}
        ran_s, waited_s = time.thread_time(), resources.waited_s()
        stretch = 1 + max(0.0, waited_s - self._waited_s) / max(1e-6, ran_s - self._ran_s)
        self._samples.append((ran_s - began_s) * stretch)
        self._ran_s, self._waited_s = ran_s, waited_s


def handicaps(measured: Iterable[tuple[str, int]]) -> dict[str, float]:
    """From each node's machine and `work_us`: how many times as much an event costs there as on the median machine."""
    of_nodes = defaultdict(list)
    for machine, work_us in measured:
        if work_us:
            of_nodes[machine].append(work_us)
    of_machines = {machine: median(times) for machine, times in of_nodes.items()}
    usual = TOLERATED * median_low(of_machines.values() or [1])
    return {machine: min(MOST_HANDICAP, work_us / usual) for machine, work_us in of_machines.items() if work_us > usual}
