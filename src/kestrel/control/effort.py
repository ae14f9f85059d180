"""What each log costs the node that leads it, and whether that node has room for more. `spreading.py` goes by it.

The loop serves a gateway and many replicas, and nothing can time them apart. So its CPU time is divided among them by
their bytes and roles, less a share for messages.
"""

import math
import os
import time
from collections import Counter
from collections.abc import Mapping
from typing import Any, NamedTuple

import psutil

from kestrel.control.placement import SHARES
from kestrel.limits import MIB
from kestrel.load.lost_time import MANY_CORES

LEADER, STANDBY = SHARES[:2]
FOLLOWER = 0.25
"""One that has no fold, and only stores the log."""
GATEWAY = 1.0
"""What a byte costs the gateway that takes it, if it costs its leader 1."""
MESSAGE_BYTES = 12_000
"""A message from a peer costs as much as leading this much. Stripes don't spare a partition's leader any messages."""
LEAST_BYTES_PER_CORE = 16 * MIB
"""A second. No machine is as slow as that, so a loop that seems to be is busy with something else."""
LEAST_FREE = 0.25
"""A node has room while this share of its cores is free."""
SATURATED_FREE, SATURATED_AFTER_S = 0.4, 3.0
"""A machine is saturated once less than this share of its cores has been free for this long. Steps and serving
count as free, so a machine that is quite full still shows a quarter."""
RELIEVED_FREE, RELIEVED_AFTER_S = 0.55, 20.0
"""The same for the way back. The folds that are then built again must not saturate it."""
_BUSY_LOOP = 0.3
_EVERY_S, _CORES_EVERY_S = 0.3, 2.0
_STEP_MEMORY_S = 30.0
"""Steps come in bursts, so their cost for a byte is an average. Times the present rate, it shows a surge at once."""


class Usage(NamedTuple):
    """Running totals, in seconds."""

    now: float
    loop: float
    step: float
    messages: int = 0
    """How many it has received from peers."""

    @classmethod
    def measure(cls, step_s: float, messages: int) -> "Usage":
        """For the loop's thread."""
        return cls(time.monotonic(), time.thread_time(), step_s, messages)


class Work(NamedTuple):
    """A replica's."""

    role: float
    total_bytes: int
    clicks: float = 0.0
    """Their share of its latest events."""


class Effort(NamedTuple):
    cores: float = 0.0
    """The larger of its shares of the loop and of the process that runs steps. Clicks are left out, since stripes
    don't take them."""
    bytes_per_s: int = 0


IDLE = Effort()


class Efforts:
    """Pure."""

    def __init__(self) -> None:
        self.of_logs: dict[int, Effort] = {}
        """Of those that the node leads."""
        self.refused: dict[int, int] = {}
        """By log, the bytes a second that the node's gateway has refused."""
        self._usage: Usage | None = None
        self._totals: dict[int, int] = {}
        self._usual: dict[int, float] = {}
        """Each replica's bytes a second, with the same memory as the steps' time, whether it led or not."""
        self._offered, self._refused, self._step = 0, Counter[int](), 0.0

    def note_offer(self, log: int, size: int, is_refused: bool) -> None:
        self._offered += size
        if is_refused:
            self._refused[log] += size

    def is_due(self, now: float) -> bool:
        return self._usage is None or now >= self._usage.now + _EVERY_S

    def update(self, usage: Usage, replicas: Mapping[int, Work]) -> None:
        last, totals, offered, refused = self._usage, self._totals, self._offered, self._refused
        self._usage, self._totals = usage, {log: work.total_bytes for log, work in replicas.items()}
        self._offered, self._refused = 0, Counter()
        if last is None:
            return
        seconds = usage.now - last.now
        loop, step = (usage.loop - last.loop) / seconds, max(0.0, usage.step - last.step) / seconds
        self._step += (weight := 1 - math.exp(-seconds / _STEP_MEMORY_S)) * (step - self._step)
        self.refused = {log: round(size / seconds) for log, size in refused.items()}
        sizes = {log: max(0, total - totals.get(log, total)) for log, total in self._totals.items()}
        led = {log: size for log, size in sizes.items() if size and replicas[log].role == LEADER}
        weighted = GATEWAY * offered + sum(replicas[log].role * size for log, size in sizes.items())
        weighted += MESSAGE_BYTES * (usage.messages - last.messages)
        self._usual = {
            log: (1 - weight) * self._usual.get(log, size / seconds) + weight * size / seconds
            for log, size in sizes.items()
        }
        usual = sum(rate for log, rate in self._usual.items() if replicas[log].role == LEADER)
        costs = loop / (weighted or 1), self._step / (usual * seconds or 1)
        cost = min(max(costs), 1 / (LEAST_BYTES_PER_CORE * seconds))
        self.of_logs = {
            log: Effort(round(cost * size * (1 - replicas[log].clicks), 3), round(size / seconds))
            for log, size in led.items()
        }


class Saturation:
    """Whether the machine has lastingly run out of cores, with this node at work. Pure."""

    def __init__(self, cores: int) -> None:
        self._scale = max(1.0, cores / MANY_CORES)
        self._is_saturated, self._agreed_at = False, math.inf

    def observe(self, free_share: float, loop_share: float, now: float, stolen_share: float = 0.0) -> bool:
        """What a host withholds makes a machine slow, and not saturated: there a handover does help."""
        free_share = (free_share + stolen_share) * self._scale
        if self._is_saturated:
            differs, patience_s = free_share > RELIEVED_FREE or loop_share < _BUSY_LOOP / 2, RELIEVED_AFTER_S
        else:
            differs, patience_s = free_share < SATURATED_FREE and loop_share > _BUSY_LOOP, SATURATED_AFTER_S
        if not differs or now < self._agreed_at:
            self._agreed_at = now
        elif now >= self._agreed_at + patience_s:
            self._is_saturated, self._agreed_at = not self._is_saturated, now
        return self._is_saturated


def core_times() -> list[Any]:
    """The kernel's running totals, for each core that this process may use. Raises `OSError`."""
    allowed, every = os.sched_getaffinity(0), psutil.cpu_times(percpu=True)
    return [times for core, times in enumerate(every) if core in allowed] or every


class FreeCores:
    """Of those that this process may use. Work of a lower priority gives way, so its time counts as free."""

    def __init__(self) -> None:
        self._share, self._due_at, self._free_s, self._all_s = 0.0, -math.inf, 0.0, 0.0
        self.stolen = self._stolen_s = 0.0
        """The share that the host withheld, in the time that the last answer covers."""

    def share(self, now: float) -> float:
        """While the kernel's figures can't be read, the last answer stands."""
        if now >= self._due_at:
            self._due_at = now + _CORES_EVERY_S
            try:
                own = core_times()
            except OSError:
                return self._share
            free_s = sum(each.idle + each.iowait + each.nice for each in own)
            all_s = free_s + sum(each.user + each.system + each.irq + each.softirq + each.steal for each in own)
            stolen_s = sum(each.steal for each in own)
            if all_s > self._all_s:
                self.stolen = (stolen_s - self._stolen_s) / (all_s - self._all_s)
                self._share = (free_s - self._free_s) / (all_s - self._all_s)
            self._free_s, self._stolen_s, self._all_s = free_s, stolen_s, all_s
        return self._share
