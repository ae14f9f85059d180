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

    @property
    def name(self) -> str:
        return f"{self.node} {self.kind}"


def environment(folder: Path) -> dict[str, str]:
    return {"PYTHONPATH": str(Path(__file__).with_name("sampled")), "KESTREL_SAMPLES_DIR": str(folder)}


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
                stacks = json.loads((samples / f"{process.pid}.json").read_bytes())["stacks"]
                used.stacks = {stack: count for thread, stack, count in stacks if thread == process.pid}
        found.append(used)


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
