"""Where an event's CPU goes: each stage's nanoseconds beside its floor, and the counts that noise hardly moves.

    python -m benchmarks.ledger [--kestrel OTHER_CHECKOUT/.venv/bin/kestrel] [--flags "--scale 0.5"] [--functions 40]

It needs py-spy, perf and ss on the PATH, and the right to trace processes. The kernel gives each process's and thread's
CPU time. Stack samples only divide a node's threads among the stages, by the innermost package that names one.
The samplers add a few percent, so take the cost itself from `benchmarks.front standard`.
"""

import argparse
import asyncio
import os
import re
import shlex
import signal
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from benchmarks import rig as rigs
from benchmarks.front import describe
from benchmarks.rig import Rig, rig
from kestrel.bench.plan import sleep_until
from kestrel.bench.processes import run_loop
from kestrel.bench.usage import REPLAY, CpuMeter

STAGES = {
    # The floor in ns on EPYC family 26 (journal/ledger.md), the paths in a node, and the kinds of other processes.
    "Reading and answering requests": (400, "http/ ingest/", "relay"),
    "Decoding and packing": (170, "counting/decode counting/batches", ""),
    "Log protocol, RPC, event loop": (150, "log/ net/ partition/", ""),
    "Log writer": (95, "storage/wal", ""),
    "Two folds": (200, "fastpath/ counting/", ""),
    "Steps": (300, "", "step"),
    "Files, and replays' bookkeeping": (70, "files/ slowpath/ epochs/ timeline/ storage/ archive/ workers/ audit/", ""),
    "Streams and polls": (310, "fastpath/feed", "serving"),
    "Queries": (50, "serving/", "read"),
    "Control plane and timers": (20, "control/ cluster/ meta/ node/ gateway/ billing/ configure/", "supervisor"),
    "Other workers": (50, "", ""),
}
LOOP, OTHER_WORKERS = "Log protocol, RPC, event loop", "Other workers"
BY_PATH = sorted(((path, stage) for stage, row in STAGES.items() for path in row[1].split()), reverse=True)
"""Reversed, so that a file comes before its package."""
BY_KIND = {row[2]: stage for stage, row in STAGES.items()}
CALLS_S = 4
"""Counting calls slows the nodes, so it follows the measured time."""


def stage_of(frames: list[str]) -> str:
    """`frames` are py-spy's, outermost first."""
    paths = [found[1] for frame in frames if (found := re.search(r"\(kestrel/(\S+/\S+)\.py", frame))]
    matches = filter(None, (next((m for m in BY_PATH if path.startswith(m[0])), None) for path in reversed(paths)))
    return next((stage for _, stage in matches), LOOP)


def thread_seconds(processes: list[psutil.Process]) -> Counter[int]:
    return Counter({thread.id: thread.user_time + thread.system_time for p in processes for thread in p.threads()})


def wake_ups(processes: list[psutil.Process]) -> Counter[int]:
    found: Counter[int] = Counter()
    for status in (path for process in processes for path in Path(f"/proc/{process.pid}/task").glob("*/status")):
        with suppress(OSError):
            found[int(status.parent.name)] = int(
                re.search(r"\nvoluntary_ctxt_switches:\s*(\d+)", status.read_text())[1]
            )
    return found


def socket_counts(ports: list[int], fields: str) -> Counter[str]:
    """For each connection that was accepted on `ports`, the sum of `ss`'s fields that match."""
    wanted = " or ".join(f"sport = :{port}" for port in ports)
    lines = subprocess.check_output(["ss", "-tinHO", "state", "established", wanted], text=True).splitlines()
    return Counter({" ".join(ln.split()[2:4]): sum(map(int, re.findall(rf" (?:{fields}):(\d+)", ln))) for ln in lines})


def counters(running: Rig, processes: list[psutil.Process]) -> dict[str, Counter]:
    ports = [urlsplit(url).port for url in running.cluster.access().gateways]
    peers, written = [port + 1 for port in ports], 0
    for process in processes:
        with suppress(psutil.Error):
            written += process.io_counters().write_bytes  # This includes the children that it has waited for.
    return {
        "wake-ups": wake_ups(processes),
        "messages between nodes (TCP segments with data)": socket_counts(peers, "data_segs_in|data_segs_out"),
        "packets between nodes": socket_counts(peers, "segs_in|segs_out"),
        "packets with clients": socket_counts(ports, "segs_in|segs_out"),
        "bytes between nodes": socket_counts(peers, "bytes_acked|bytes_received"),
        "bytes to disks": Counter(all=written),
    }


def stacks_by_thread(folder: Path) -> dict[int, Counter[tuple[str, ...]]]:
    threads: dict[int, Counter[tuple[str, ...]]] = defaultdict(Counter)
    for line in (line for path in folder.glob("*.stacks") for line in path.read_text().splitlines()):
        stack, _, samples = line.rpartition(" ")
        if thread := re.match(r"thread \((\d+)\)", stack):
            threads[int(thread[1])][tuple(stack.split(";")[1:])] += int(samples)
    return threads


class Ledger:
    """Its figures are for each second."""

    def __init__(self) -> None:
        self.stages: Counter[str] = Counter()
        self.functions: Counter[str] = Counter()
        self.counts: dict[str, float] = {}

    async def measure(self, running: Rig, start: float, seconds: int, folder: Path) -> None:
        await sleep_until(start)
        meter = CpuMeter([running.cluster.pid])
        live = {process: kind for process, kind in meter.kinds.items() if kind in ("node", "serving")}
        spy = f"py-spy record --nonblocking --nolineno --threads --rate 30 --format raw --duration {seconds}"
        commands = [f"{spy} --pid {process.pid} --output {folder}/{process.pid}.stacks" for process in live]
        pids = ",".join(str(process.pid) for process, kind in meter.kinds.items() if kind != REPLAY)
        commands.append(f"perf stat -x, -e raw_syscalls:sys_enter -o {folder}/perf -p {pids} sleep {seconds}")
        tools = [subprocess.Popen(shlex.split(command), stdout=subprocess.DEVNULL) for command in commands]
        nodes = [process for process, kind in live.items() if kind == "node"]
        threads, counted = thread_seconds(list(live)), counters(running, list(meter.kinds))
        while time.time() < start + seconds:
            await sleep_until(min(start + seconds, time.time() + 0.5))
            meter.sample()
        threads = thread_seconds(list(live)) - threads
        for name, after in counters(running, list(meter.kinds)).items():
            self.counts[name] = (after - counted[name]).total() / seconds
        for tool in tools:
            await asyncio.to_thread(tool.wait)
        self.counts["system calls"] = int(re.search(r"^(\d+),", (folder / "perf").read_text(), re.M)[1]) / seconds
        self._divide(meter, threads, set(thread_seconds(nodes)), stacks_by_thread(folder), seconds)
        await self._count_calls(list(live), folder)

    def _divide(self, meter: CpuMeter, threads: Counter[int], of_nodes: set[int], stacks: dict, seconds: int) -> None:
        unsampled = meter.seconds["node"]
        for thread, samples in stacks.items():
            for frames, count in samples.items():
                used = threads[thread] * count / samples.total()
                own = [frame for frame in frames if "(kestrel/" in frame] or ["no Python of Kestrel's"]
                self.functions[f"{'node' if thread in of_nodes else 'serving'}: {own[-1]}"] += used / seconds
                if thread in of_nodes:
                    self.stages[stage_of(list(frames))] += used / seconds
                    unsampled -= used
        self.stages[LOOP] += unsampled / seconds
        for kind, used in meter.seconds.items():
            if kind not in ("node", REPLAY):
                self.stages[BY_KIND.get(kind, OTHER_WORKERS)] += used / seconds

    async def _count_calls(self, processes: list[psutil.Process], folder: Path) -> None:
        for number, wait_s in (signal.SIGRTMIN + 1, CALLS_S), (signal.SIGRTMIN + 2, 1):
            for process in processes:
                process.send_signal(number)
            await asyncio.sleep(wait_s)
        calls = sum(int(path.read_text()) for path in folder.glob("*.calls"))
        self.counts["Python calls in nodes and serving"] = calls / CALLS_S

    def print(self, events_per_s: int, functions: int) -> None:
        for name, cores in self.functions.most_common(functions):
            print(f"{1e9 * cores / events_per_s:6.0f}  {name}")
        print(f"{'':50}{'a second':>12}{'an event':>10}")
        for name, count in self.counts.items():
            print(f"{name:50}{count:12,.0f}{count / events_per_s:10.3f}")
        print(f"{'ns for each event':50}{'now':>12}{'floor':>10}")
        rows = [(stage, self.stages[stage], row[0]) for stage, row in STAGES.items()]
        for name, cores, floor in *rows, ("All", self.stages.total(), sum(row[2] for row in rows)):
            print(f"{name:50}{1e9 * cores / events_per_s:12,.0f}{floor:10,}")


async def run(args: argparse.Namespace) -> None:
    ledger = Ledger()
    with tempfile.TemporaryDirectory() as folder:
        os.environ.update(PYTHONPATH=str(Path(__file__).with_name("counted")), KESTREL_CALLS_DIR=folder)
        async with rig(args, args.nodes) as running:
            start = rigs.soon(25)
            flags = f"--warm-up 10s --history 1e6 --duration {args.seconds + CALLS_S + 4}s {args.flags}"
            figures, _ = await asyncio.gather(
                running.bench(flags, start), ledger.measure(running, start, args.seconds, Path(folder))
            )
    print(describe(figures))
    ledger.print(figures["saved_per_s"], args.functions)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--seconds", type=int, default=60, help="a whole minute has one closing")
    parser.add_argument("--flags", default="", help="for `kestrel bench`")
    parser.add_argument("--functions", type=int, default=0, help="also list this many of the dearest")
    rigs.add_flags(parser)
    run_loop(run(parser.parse_args()))


if __name__ == "__main__":
    main()
