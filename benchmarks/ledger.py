"""Where an event's CPU goes: each stage's nanoseconds beside its floor, and the counts that noise hardly moves.

    python -m benchmarks.ledger [--kestrel OTHER_CHECKOUT/.venv/bin/kestrel] [--flags "--scale 0.5"] [--functions 40]
    taskset -c 0-7 python -m benchmarks.ledger --capacity 400000 [--shape fat] [--kestrel ...]

The first takes the standard load, and the second the nodes and load of `benchmarks.capacity --tls`.
It needs perf and ss on the PATH, and the right to trace processes. The kernel gives each process's and thread's
CPU time. Stack samples only divide a node's threads among the stages, by the innermost package that names one.
Sampling adds a few percent, so take the cost itself from `benchmarks.front standard`.
"""

import argparse
import asyncio
import json
import math
import os
import re
import shlex
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from benchmarks import capacity
from benchmarks import rig as rigs
from benchmarks.front import describe
from benchmarks.rig import rig
from kestrel.bench.plan import sleep_until
from kestrel.bench.processes import run_loop
from kestrel.bench.usage import REPLAY, CpuMeter

STAGES = {
    # The floor in ns on EPYC family 26 (journal/instruments.md), the paths in a node, and the kinds of other processes.
    "Reading and answering requests": (400, "http/ ingest/", "relay"),
    "Decoding and packing": (170, "counting/decode", ""),
    "Messages between nodes": (140, "net/", ""),
    "Log protocol and event loop": (10, "log/ partition/", ""),
    "Log writer": (95, "storage/wal", ""),
    "Live folds": (200, "fastpath/ counting/", ""),
    "Steps": (300, "", "step"),
    "Files, and replays' bookkeeping": (70, "files/ slowpath/ epochs/ timeline/ storage/ archive/ workers/ audit/", ""),
    "Streams and polls": (310, "fastpath/feed serving/publish http/relay", "serving"),
    "Queries": (50, "serving/", "read"),
    "Control plane and timers": (20, "control/ cluster/ meta/ node/ gateway/ billing/ configure/", "supervisor"),
    "Other workers": (50, "", ""),
}
LOOP, FILES, OTHER_WORKERS = "Log protocol and event loop", "Files, and replays' bookkeeping", "Other workers"
BY_PATH = sorted(((path, stage) for stage, row in STAGES.items() for path in row[1].split()), reverse=True)
"""Reversed, so that a file comes before its package."""
HELPERS = "http/tls", "http/sockets", "counting/batches"
"""Their time is their callers'."""
BY_KIND = {row[2]: stage for stage, row in STAGES.items()}
CALLS_S = 4
"""Counting calls slows the nodes, so it follows the measured time."""


def stage_of(frames: list[str], otherwise: str = LOOP) -> str:
    """Each frame begins with its path in the package. The innermost comes first."""
    frames = [frame for frame in frames if not frame.startswith(HELPERS)]
    return next((stage for frame in frames for path, stage in BY_PATH if frame.startswith(path)), otherwise)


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


def counters(urls: Sequence[str], processes: list[psutil.Process]) -> dict[str, Counter]:
    ports = [urlsplit(url).port for url in urls]
    peers, written, faults = [port + 1 for port in ports], 0, Counter[int]()
    for process in processes:
        with suppress(psutil.Error, OSError):
            written += process.io_counters().write_bytes  # This includes the children that it has waited for.
            faults[process.pid] = int(Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[7])
    return {
        "page faults": faults,
        "wake-ups": wake_ups(processes),
        "messages between nodes (TCP segments with data)": socket_counts(peers, "data_segs_in|data_segs_out"),
        "packets between nodes": socket_counts(peers, "segs_in|segs_out"),
        "packets with clients": socket_counts(ports, "segs_in|segs_out"),
        "bytes between nodes": socket_counts(peers, "bytes_acked|bytes_received"),
        "bytes to disks": Counter(all=written),
    }


def tell(processes: list[psutil.Process], step: int) -> None:
    """See sampled/sitecustomize.py."""
    for process in processes:
        process.send_signal(signal.SIGRTMIN + step)


class Ledger:
    """Its figures are for each second."""

    def __init__(self) -> None:
        self.stages: Counter[str] = Counter()
        self.functions: Counter[str] = Counter()
        self.counts: dict[str, float] = {}

    async def measure(self, roots: list[int], urls: Sequence[str], start: float, seconds: int, folder: Path) -> None:
        await sleep_until(start)
        meter = CpuMeter(roots)
        live = {process: kind for process, kind in meter.kinds.items() if kind in ("node", "serving")}
        pids = ",".join(str(process.pid) for process, kind in meter.kinds.items() if kind != REPLAY)
        perf = f"perf stat -x, -e raw_syscalls:sys_enter -o {folder}/perf -p {pids} sleep {seconds}"
        with subprocess.Popen(shlex.split(perf)):
            tell(list(live), 1)
            threads, counted = thread_seconds(list(live)), counters(urls, list(meter.kinds))
            while time.time() < start + seconds:
                await sleep_until(min(start + seconds, time.time() + 0.5))
                meter.sample()
            threads = thread_seconds(list(live)) - threads
            for name, after in counters(urls, list(meter.kinds)).items():
                self.counts[name] = (after - counted[name]).total() / seconds
        self.counts["system calls"] = int(re.search(r"^(\d+),", (folder / "perf").read_text(), re.M)[1]) / seconds
        for step, wait_s in (2, CALLS_S), (3, 2):
            tell(list(live), step)
            await asyncio.sleep(wait_s)
        reports = {process: json.loads((folder / f"{process.pid}.json").read_bytes()) for process in live}
        self.counts["Python calls in nodes and serving"] = sum(each["calls"] for each in reports.values()) / CALLS_S
        cores = Counter({kind: used / seconds for kind, used in meter.seconds.items() if kind != REPLAY})
        for process, report in reports.items():
            for thread in {thread for thread, _, _ in report["stacks"]}:
                # A pool's idle threads show no frame of Kestrel's. Their jobs are the reading and writing of files.
                stacks = Counter({stack: n for each, stack, n in report["stacks"] if each == thread and stack})
                used = threads[thread] / seconds
                self._divide(live[process], stacks or Counter({"a pool's thread": 1}), used, thread == process.pid)
                cores[live[process]] -= used
        for kind, used in cores.items():
            self.functions[f"{kind}: {'other threads' if kind in live.values() else 'all'}"] += used
            self.stages[FILES if kind == "node" else BY_KIND.get(kind, OTHER_WORKERS)] += used

    def _divide(self, kind: str, stacks: Counter[str], cores: float, is_main: bool) -> None:
        for stack, samples in stacks.items():
            frames, share = stack.split(";"), cores * samples / stacks.total()
            self.functions[f"{kind}{'' if is_main else ', thread'}: {frames[0]}"] += share
            self.stages[BY_KIND.get(kind) or stage_of(frames, LOOP if is_main else FILES)] += share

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


async def standard_load(args: argparse.Namespace, ledger: Ledger, folder: Path) -> dict:
    async with rig(args, args.nodes) as running:
        start = math.ceil(rigs.soon(20) / 60) * 60  # Every run then sees the same closings and cutovers.
        flags = f"--warm-up 10s --history 1e6 --duration {args.seconds + CALLS_S + 4}s {args.flags}"
        measuring = ledger.measure(
            [running.cluster.pid], running.cluster.access().gateways, start, args.seconds, folder
        )
        figures, _ = await asyncio.gather(running.bench(flags, start), measuring)
    return figures


def capacity_load(args: argparse.Namespace, ledger: Ledger, folder: Path) -> dict:
    checkout = Path(args.kestrel).parents[2]
    cluster = argparse.Namespace(tls=True, checkout=checkout, cores=3, apart=False, port=args.port)
    with capacity.three_nodes(cluster) as nodes, ThreadPoolExecutor() as pool:
        start = capacity.next_start()
        flags = f"--start-at {start * 1000} --duration {args.seconds + CALLS_S + 4}s {args.flags}"
        load = pool.submit(capacity.bench, nodes, args.capacity, args.shape, shlex.split(flags))
        run_loop(ledger.measure(nodes.pids, nodes.urls, start, args.seconds, folder))
        return json.loads(load.result().stdout)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--flags", default="", help="for `kestrel bench`")
    parser.add_argument("--functions", type=int, default=0, help="also list this many of the dearest")
    parser.add_argument("--capacity", type=int, metavar="RATE", help="events a second, for three nodes on three cores")
    parser.add_argument("--shape", choices=capacity.SHAPES, default="standard", help="with --capacity")
    rigs.add_flags(parser)
    args, ledger = parser.parse_args(), Ledger()
    with tempfile.TemporaryDirectory() as folder:
        os.environ.update(PYTHONPATH=str(Path(__file__).with_name("sampled")), KESTREL_SAMPLES_DIR=folder)
        job = args, ledger, Path(folder)
        figures = capacity_load(*job) if args.capacity else run_loop(standard_load(*job))
    print(describe(figures))
    ledger.print(figures["saved_per_s"], args.functions)


if __name__ == "__main__":
    main()
