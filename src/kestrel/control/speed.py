"""How long each machine takes for the same work, so that slower ones lead less. See `journal/machine-speed.md`.

A node's own load is left out. Otherwise a hot partition would mark each of its leaders slow in turn.
"""

import time
from collections import defaultdict, deque
from collections.abc import Iterable
from itertools import repeat
from statistics import median, median_low

import psutil

from kestrel import resources

FIRST_SAMPLES, SAMPLES = 9, 15
TOLERATED = 1.2
"""Like machines measure this far apart."""
MOST_HANDICAP = 3.0
STEAL_EVERY_S = 1.0
STEAL_HALF_LIFE = 120
"""In samples. A host withholds less once its guest leads less, so leaders would otherwise come straight back."""
_PROBE_STEPS = 5000
_PROBE_TRIES = 3
_LEAST_GIVEN_S = 0.8
"""The kernel counts in steps of 10 ms, so the ratio on a nearly idle machine would be noise."""


class Steal:
    """The time in which a virtual machine's cores had work, but its host ran something else.

    Linux counts it neither as a thread's CPU time nor as its wait for a core.
    """

    def __init__(self) -> None:
        self._given_s = self._stolen_s = 0.0
        self.stretch()

    def stretch(self) -> float:
        """How many times as long it has made work take, since the last call."""
        try:
            times = psutil.cpu_times()
        except OSError:
            return 1.0
        total_s = times.user + times.nice + times.system + times.irq + times.softirq
        given_s, stolen_s = total_s - self._given_s, times.steal - self._stolen_s
        self._given_s, self._stolen_s = total_s, times.steal
        return 1 + max(0.0, stolen_s) / max(_LEAST_GIVEN_S, given_s)


class Speedometer:
    """For the thread of the event loop."""

    def __init__(self) -> None:
        self._samples: deque[float] = deque(maxlen=SAMPLES)
        self._ran_s, self._waited_s = time.thread_time(), resources.waited_s()
        self._steal, self._last_stretch, self._withheld = Steal(), 1.0, 0.0

    @property
    def work_us(self) -> int:
        """The time that a fixed piece of work takes here, with waits for a core or the host. 0 until that is known.

        The host's part counts twice, since it comes in long slices, and holds up the network and the disk too.
        """
        is_known = len(self._samples) >= FIRST_SAMPLES
        return round(1e6 * median(self._samples) * (1 + self._withheld) ** 2) if is_known else 0

    def sample(self) -> None:
        probe_s = min(_time_probe() for _ in range(_PROBE_TRIES))
        ran_s, waited_s = time.thread_time(), resources.waited_s()
        stretch = 1 + max(0.0, waited_s - self._waited_s) / max(1e-6, ran_s - self._ran_s)
        self._samples.append(probe_s * stretch)
        self._ran_s, self._waited_s = ran_s, waited_s

    def sample_steal(self) -> None:
        """Call it every `STEAL_EVERY_S`."""
        before, self._last_stretch = self._last_stretch, self._steal.stretch()
        self._withheld = max(min(before, self._last_stretch) - 1, self._withheld * 0.5 ** (1 / STEAL_HALF_LIFE))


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
