"""CPU time and memory of process trees, by kind of process, including processes that have exited."""

import asyncio
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass

import psutil

from kestrel.bench.measures import Measures
from kestrel.bench.plan import Plan, sleep_until

REPLAY = "replay"
_WORKER = "kestrel.workers.worker"
_NAME_PREFIX = "kestrel-"
_SAMPLE_S = 0.5
_MEMORY_SAMPLE_S = 5.0
"""Reading a process's share of its pages walks its page tables, which delays the process's own mappings."""


def kind_of(name: str, command: list[str]) -> str:
    """A forked worker has its parent's command line, so it gives its lane in its process name."""
    if name.startswith(_NAME_PREFIX):
        return name.removeprefix(_NAME_PREFIX)
    if _WORKER in command[:-1]:
        return command[command.index(_WORKER) + 1]
    if "kestrel.gateway.serving_process" in command:
        return "serving"
    if "kestrel.gateway.relay_process" in command:
        return "relay"
    if "up" in command or "machine" in command:
        return "supervisor"
    return "node" if "node" in command else "other"


@dataclass(slots=True)
class _Reading:
    kind: str
    parent: int
    own: float
    reaped: float
    """CPU time of the descendants that it has waited for."""


class CpuMeter:
    """Each process is charged what it used between samples.

    What a process used after its last sample, and all of one that lived between two samples, shows only in the total
    that its parent reaps. That remainder is charged as `exited`, which counts against the cluster.
    """

    def __init__(self, roots: list[int]) -> None:
        self.seconds: defaultdict[str, float] = defaultdict(float)
        self._roots = [psutil.Process(pid) for pid in roots]
        self._readings: dict[psutil.Process, _Reading] = {}
        self._readings = self._read()
        self._unexplained: defaultdict[int, float] = defaultdict(float)

    def _read(self) -> dict[psutil.Process, _Reading]:
        # Known processes stay in view when the death of their parent takes them out of the tree.
        processes = {*self._roots, *self._readings}
        for root in self._roots:
            with suppress(psutil.Error):
                processes.update(root.children(recursive=True))
        readings = {}
        for process in processes:
            with suppress(psutil.Error), process.oneshot():
                times, known = process.cpu_times(), self._readings.get(process)
                exiting = known is not None and process.status() == psutil.STATUS_ZOMBIE
                readings[process] = _Reading(
                    known.kind if known and exiting else kind_of(process.name(), process.cmdline()),
                    process.ppid(),
                    times.user + times.system,
                    times.children_user + times.children_system,
                )
        return readings

    def sample(self) -> None:
        previous, self._readings = self._readings, self._read()
        for process, reading in self._readings.items():
            before = previous.pop(process, None)
            self.seconds[reading.kind] += reading.own - (before.own if before else 0)
            self._unexplained[process.pid] += reading.reaped - (before.reaped if before else 0)
        for gone in previous.values():
            self._unexplained[gone.parent] -= gone.own + gone.reaped
        self.seconds["exited"] = sum(max(0.0, seconds) for seconds in self._unexplained.values())

    @property
    def kinds(self) -> dict[psutil.Process, str]:
        """The processes of the last sample."""
        return {process: reading.kind for process, reading in self._readings.items()}

    def memory(self) -> int:
        """Resident bytes. A page that several processes share is divided among them (PSS), so it counts once."""
        total = 0
        for process in self.kinds:
            with suppress(psutil.Error):
                total += process.memory_full_info().pss
        return total


async def watch_usage(plan: Plan, roots: list[int], measures: Measures) -> None:
    await sleep_until(plan.start)
    meter = CpuMeter(roots)
    await asyncio.gather(_watch_cpu(plan, meter, measures), _watch_memory(plan, meter, measures))


async def _watch_cpu(plan: Plan, meter: CpuMeter, measures: Measures) -> None:
    while (now := time.time()) < plan.end:
        await sleep_until(min(plan.end, now + _SAMPLE_S))
        meter.sample()
    for kind, seconds in meter.seconds.items():
        measures.add(f"cpu:{kind}", seconds)


async def _watch_memory(plan: Plan, meter: CpuMeter, measures: Measures) -> None:
    peaks: dict[str, int] = {}
    while (now := time.time()) < plan.end:
        name = plan.series("memory", now)
        peaks[name] = max(peaks.get(name, 0), await asyncio.to_thread(meter.memory))
        await sleep_until(min(plan.end, now + _MEMORY_SAMPLE_S))
    for name, size in peaks.items():
        measures.add(name, size)
