"""Half of the events in one advertiser, the whale, on a new local cluster of any version with six partitions.

    python -m benchmarks.whale 2000000 [--over 6] [--kestrel CHECKOUT/.venv/bin/kestrel] [--generator LIKEWISE]

The generator's freshness pools 2,000 streams, of which the whale has one. So this script also probes the whale alone.
It checks every count, and shows which processes were busiest. Other flags go to `kestrel bench`.
"""

import argparse
import asyncio
import json
import os
import re
import secrets
import subprocess
import sys
import tempfile
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks import rig, scrapes
from kestrel.bench.cluster import LocalCluster, local_cluster
from kestrel.bench.events import Shape, advertiser_name
from kestrel.bench.lane import run_lane
from kestrel.bench.plan import Lane, Load, Plan, sleep_until
from kestrel.bench.processes import in_process
from kestrel.bench.report import Figures, figures_of
from kestrel.bench.usage import CpuMeter
from kestrel.times import parse_time

_EVENTS_PER_SENDER = 330
_SETTLE_S = 30
_LOAD = f"--whale 0.5 --history 0 --no-replay --too-late 0 --give-up 3s --warm-up 5s --settle {_SETTLE_S}s"
_SHOWN = 6


def give_each_node_a_core(cluster: LocalCluster) -> None:
    """Also moves this process, and so the generator, to the remaining cores."""
    cores, nodes = sorted(os.sched_getaffinity(0)), cluster.description()["nodes"]
    if len(cores) <= len(nodes):
        sys.exit(f"the nodes take {len(nodes)} cores, which leaves none for the generator")
    for core, node in zip(cores, nodes, strict=False):
        for process in CpuMeter([node["pid"]]).kinds:
            with suppress(psutil.Error, ProcessLookupError):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, [core])
    os.sched_setaffinity(0, cores[len(nodes) :])


async def watch_machine(plan: Plan, root: int) -> str:
    def cpu_by_process() -> dict[tuple[str, int], float]:
        seconds = {}
        for process, kind in CpuMeter([root]).kinds.items():
            with suppress(psutil.Error):
                seconds[kind, process.pid] = sum(process.cpu_times()[:2])
        return seconds

    await sleep_until(plan.start)
    before, cores = cpu_by_process(), defaultdict(list)
    psutil.cpu_times_percent()
    await sleep_until(plan.end)
    for key, seconds in cpu_by_process().items():
        cores[key[0]].append(round((seconds - before.get(key, 0)) / plan.load.duration, 2))
    busiest = {kind: sorted(each, reverse=True)[:_SHOWN] for kind, each in cores.items() if max(each) >= 0.1}
    machine = psutil.cpu_times_percent()
    return f"{machine.idle}% idle, {machine.iowait}% waiting for disks, {machine.steal}% stolen; busiest {busiest}"


def describe(figures: Figures) -> str:
    return (
        f"saved {figures['saved_per_s']} of {figures['offered_per_s']} events/s, "
        f"{figures['refused_percent']:.1f}% refused, freshness p99 {(figures['freshness_ms'] or {}).get('p99')} ms, "
        f"worst 10 s {(figures['worst_10s'] or {}).get('freshness_p99_ms')} ms, "
        f"acknowledgement p50 {figures['acknowledgement_ms']['p50']} ms, p99 {figures['acknowledgement_ms']['p99']} ms"
        + ("" if figures["ok"] else f", FAILED: {figures['wrong_groups']} wrong groups, {figures['failures'][:2]}")
    )


async def apply_load(args: argparse.Namespace, flags: list[str], cluster: LocalCluster) -> bool:
    access, said = cluster.access(), ""
    command = [args.generator, "bench", "--json", f"--url={','.join(access.gateways)}", f"--pid={cluster.pid}"]
    command += [f"--rate={args.rate}", f"--senders={args.rate // _EVENTS_PER_SENDER}", f"--duration={args.seconds}s"]
    command += ["--start-at=now", *_LOAD.split(), *flags]
    env = os.environ | {"KESTREL_TOKEN": access.token}
    bench = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=env)
    assert bench.stderr
    while not (found := re.search(r"measuring for .* from (\S+)", said)):
        if not (line := await bench.stderr.readline()):
            sys.exit(said)
        said += line.decode()
    probing = Load(Shape(1, 10), 200, 50, 50, 10, 0, too_late=0, warm_up=2, duration=args.seconds, settle=_SETTLE_S)
    plan = Plan(probing, secrets.randbits(48), parse_time(found[1], "the start") / 1000)
    (probes, _), machine, (output, errors) = await asyncio.gather(
        in_process(run_lane, plan, Lane(0, 1), access), watch_machine(plan, cluster.pid), bench.communicate()
    )
    if not output:
        sys.exit(errors.decode())
    figures, whale = json.loads(output), figures_of(plan, probes, [])
    print(f"all: {describe(figures)}\nthe whale's probes: {describe(whale)}\n{machine}")
    print("cores:", *(f"{kind} {used:.1f}" for kind, used in figures["cores"].items() if used >= 0.1), end="; ")
    print("generator {cores}, late by {lag_p99_ms} ms".format(**figures["generator"]), end="; ")
    print(f"{figures['over_time'][-1]['memory_mib']} MiB")
    is_right = figures["ok"] and whale["ok"]
    print("every count is right" if is_right else "NO SCORE")
    return is_right


async def measure(args: argparse.Namespace, flags: list[str], folder: Path) -> bool:
    up = f"--nodes {args.nodes} --partitions 6 --port {args.port} --lateness 10s --ahead 5s".split()
    async with local_cluster(folder, up, kestrel=[args.kestrel]) as cluster:
        if args.over:
            spread = [args.kestrel, "cluster", "spread", advertiser_name(0), f"--over={args.over}", "--timeout=1m"]
            await asyncio.to_thread(subprocess.run, [*spread, f"--dir={folder}"], check=True)
        if args.apart:
            give_each_node_a_core(cluster)
        is_right = await apply_load(args, flags, cluster)
        if args.metrics:
            print(*scrapes.lines(scrapes.scrape(list(cluster.access().gateways)), args.metrics), sep="\n")
        logs = "".join(log.read_text() for log in sorted((folder / "logs").glob("*.log")))
    print(*sorted(line[11:] for line in logs.splitlines() if re.search("is to have|resized to", line)), sep="\n")
    complaints = [line[:200] for line in logs.splitlines() if " INFO " not in line]
    print(f"{len(complaints)} lines of warnings in the logs", *complaints[-2:], sep="\n")
    return is_right


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    rig.add_flags(parser)
    parser.add_argument("rate", type=int, help="events a second, of all advertisers")
    parser.add_argument("--over", type=int, help="logs for the whale's partition (default: the cluster chooses)")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--apart", action="store_true", help="one core for each node with its workers")
    parser.add_argument("--seconds", type=int, default=60, help="to measure for")
    parser.add_argument("--generator", default=parser.get_default("kestrel"), help="the `kestrel` that makes the load")
    with tempfile.TemporaryDirectory(prefix="kestrel-whale-") as temporary:
        sys.exit(not asyncio.run(measure(*parser.parse_known_args(), Path(temporary))))
