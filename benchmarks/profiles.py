"""The CPU time of each process of a machine's nodes, and optionally where it goes. See `sampled/sitecustomize.py`."""

import asyncio
import json
import re
import signal
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil
from msgspec import Struct

from kestrel.bench.plan import Plan, sleep_until
from kestrel.bench.usage import CpuMeter

_SAMPLED = ("node", "serving")
_SHOWN = 45


class Used(Struct):
    node: str
    kind: str
    cores: float
    loop_cores: float
    """Those of its main thread."""
    stacks: dict[str, int] = {}
    """Samples of its main thread. The innermost frame comes first."""
    moments: list[tuple[float, int]] = []
    """When each sample was taken, and its place in `stacks`."""
    turns: list[tuple[float, list[tuple[int, str, float, float]]]] = []
    waits: list[tuple[float, str, float]] = []
    """As in `sampled/tracing.py`."""

    @property
    def name(self) -> str:
        return f"{self.node} {self.kind}"


class Clocks(Struct, array_like=True):
    """A thread's seconds so far."""

    user: float
    system: float
    queued: float
    """Ready to run, but without a core."""


def environment(folder: Path) -> dict[str, str]:
    sampled = str(Path(__file__).with_name("sampled"))
    return {"PYTHONPATH": sampled, "KESTREL_SAMPLES_DIR": str(folder), "KESTREL_SAMPLES_TRACED": "1"}


def _node_of(process: psutil.Process) -> str:
    words = " ".join(word for each in (process, *process.parents()) for word in each.cmdline())
    return found[1] if (found := re.search(r" --name[= ](\S+)", words)) else ""


def _seconds(root: int) -> dict[psutil.Process, Used]:
    """Since each began."""
    found = {}
    for process, kind in CpuMeter([root]).kinds.items():
        with suppress(psutil.Error):
            main = sum(each.user_time + each.system_time for each in process.threads() if each.id == process.pid)
            found[process] = Used(_node_of(process), kind, sum(process.cpu_times()[:2]), main)
    return found


async def watch(plan: Plan, root: int, samples: Path | None, found: list[Used]) -> None:
    """Adds the processes that live at the end of the measured time to `found`."""
    await watch_between(plan.start, plan.end, root, samples, found)


async def watch_between(start: float, end: float, root: int, samples: Path | None, found: list[Used]) -> None:
    await sleep_until(start)
    before = _seconds(root)
    sampled = [process for process, used in before.items() if samples and used.kind in _SAMPLED]
    await _tell(sampled, 1)
    await sleep_until(end)
    after = _seconds(root)
    await _tell(sampled, 2, 3)
    for process, used in after.items():
        earlier = before.get(process, Used("", "", 0, 0))
        used.cores = (used.cores - earlier.cores) / (end - start)
        used.loop_cores = (used.loop_cores - earlier.loop_cores) / (end - start)
        if samples and process in sampled:
            with suppress(OSError, ValueError):
                report = json.loads((samples / f"{process.pid}.json").read_bytes())
                used.stacks = {stack: count for thread, stack, count in report["stacks"] if thread == process.pid}
                places = {stack: place for place, stack in enumerate(used.stacks)}
                used.moments = [(at, places[stack]) for at, stack in report["moments"]]
                used.turns, used.waits = report["turns"], report["waits"]
        found.append(used)


async def watch_loops(start: float, seconds: int, root: int, found: dict[str, list[Clocks]]) -> None:
    """Reads each node's main thread at the start, and after each second."""
    await sleep_until(start)
    nodes = {_node_of(process): process for process, kind in CpuMeter([root]).kinds.items() if kind == "node"}
    for second in range(seconds + 1):
        await sleep_until(start + second)
        for name, process in nodes.items():
            with suppress(OSError, psutil.Error):
                main = next(each for each in process.threads() if each.id == process.pid)
                queued_ns = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1])
                found.setdefault(name, []).append(Clocks(main.user_time, main.system_time, queued_ns / 1e9))


async def _tell(processes: list[psutil.Process], *steps: int) -> None:
    for step in steps:
        for process in processes:
            with suppress(psutil.Error):
                process.send_signal(signal.SIGRTMIN + step)
        await asyncio.sleep(0.7)


def lines(processes: list[Used]) -> Iterator[str]:
    """The dearest functions by themselves, and with what they call, in percent of a core for the mean process."""
    alone: Counter[str] = Counter()
    whole: Counter[str] = Counter()
    for used in processes:
        total = sum(used.stacks.values())
        for stack, count in used.stacks.items():
            frames, share = (stack or "the event loop").split(";"), used.loop_cores * count / total / len(processes)
            alone[frames[0]] += share
            whole.update(dict.fromkeys(frames, share))
    yield f"{len(processes)} processes, whose loops take {alone.total():.0%}"
    for (one, own), (other, total) in zip(alone.most_common(_SHOWN), whole.most_common(_SHOWN), strict=False):
        yield f"{own:5.1%} {one:60.60} {total:5.1%} {other}"
