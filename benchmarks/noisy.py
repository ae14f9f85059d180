"""The noisy load: `kestrel bench` on a local cluster under TLS, of whose nodes some are always slow.

    python -m benchmarks.noisy --seed 2
    python -m benchmarks.noisy --seed 2 --slow 0                    # the same without noise
    python -m benchmarks.noisy --kind quota --trace
    taskset -c 0-15 python -m benchmarks.noisy --nodes 6 --slow 1   # half the load, on half the cores

In each spell the seed chooses other nodes. The load is 1.4 million events a second for twelve nodes, and in proportion
for fewer. Other flags go to `kestrel bench`, and override that. The last line has the figures, as JSON.
"""

import argparse
import asyncio
import json
import multiprocessing
import multiprocessing.forkserver
import os
import random
import re
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import aiohttp

from benchmarks import slowing
from kestrel.bench import tls
from kestrel.bench.cluster import LocalCluster, local_cluster
from kestrel.bench.plan import sleep_until
from kestrel.bench.processes import run_loop

NODES = 12
LOAD = {"rate": 1_400_000, "senders": 5600, "streams": 2000, "history": 5_000_000}
_STATUS_EVERY_S = 0.5
_LOG_LINE = re.compile(r"(\d{4}-\S+Z) (\S+) \w+ \S+: (.*)")
_TAKEOVER = re.compile(r"\D*(\d+): partition (\d+): leading term \d+( for slow)?.*ms: (.*)")
_PACE = re.compile(r"^kestrel_event_loop_(?:busy_ratio|lost_ratio|wait_seconds) (\S+)", re.MULTILINE)
_CONNECTIONS = re.compile(r"^kestrel_http_(?:connections|streams) (\S+)", re.MULTILINE)
_OVERLOAD = re.compile(r"^kestrel_overload_level (\S+)", re.MULTILINE)
_STAGE = re.compile(r'^kestrel_ingest_wait_seconds_(sum|count){stage="(\w+)"} (\S+)', re.MULTILINE)

Trace = list[tuple[float, str]]


async def disturb(cluster: LocalCluster, start: float, args: argparse.Namespace, trace: Trace) -> None:
    draws, cores = random.Random(args.seed), sorted(os.sched_getaffinity(0))
    processes = list[multiprocessing.Process]()
    try:
        for number in range(int(args.seconds // args.spell)):
            await sleep_until(begin := start + number * args.spell)
            chosen = draws.sample(cluster.description()["nodes"], args.slow)
            for place, node in enumerate(chosen):
                own = cores[place * slowing.MACHINE_CORES % len(cores) :][: slowing.MACHINE_CORES]
                spell = slowing.Spell(node["pid"], begin + args.spell, args.share, args.slice, own, draws.random())
                processes.append(multiprocessing.Process(target=slowing.slow, args=(args.kind, spell)))
                processes[-1].start()
                trace.append((begin, f"{node['name']} IS SLOWED"))
        await sleep_until(start + args.seconds)
    finally:
        for process in processes:
            process.terminate()
            process.join()


async def follow_leaders(cluster: LocalCluster, start: float, end: float, changes: Trace) -> None:
    """Each new term of each log, to within `_STATUS_EVERY_S`. Terms that came in between are counted too."""
    access, terms = cluster.access(), dict[int, tuple[int, str | None]]()
    headers, timeout = {"Authorization": f"Bearer {access.token}"}, aiohttp.ClientTimeout(total=2)
    await sleep_until(start - 1)
    async with aiohttp.ClientSession(headers=headers, timeout=timeout) as session:
        while time.time() < end:
            with suppress(aiohttp.ClientError, TimeoutError):
                url = f"{random.choice(access.gateways)}/v1/status"
                async with session.get(url, ssl=tls.client_context(), raise_for_status=True) as reply:
                    homes = (await reply.json())["partitions"]
                for log in [each for home in homes for each in (home, *home.get("stripes", ())) if each["leader"]]:
                    number = log.get("stripe", log.get("partition"))
                    term, leader = terms.setdefault(number, (log["term"], log["leader"]))
                    if log["term"] > term:
                        terms[number] = log["term"], log["leader"]
                        text = f"log {number}: {leader} -> {log['leader']}, in term {log['term']}"
                        changes += [(time.time(), text)] * (log["term"] - term)
            await asyncio.sleep(_STATUS_EVERY_S)


async def sample_loops(cluster: LocalCluster, start: float, args: argparse.Namespace, paces: list[str]) -> None:
    """Late in each spell."""
    totals = dict[tuple[str, str], float]()
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=2)) as session:
        for number in range(int(args.seconds // args.spell)):
            await sleep_until(start + (number + 0.7) * args.spell)
            found, totals = [], defaultdict(float)
            for url in cluster.access().gateways:
                with suppress(aiohttp.ClientError, TimeoutError, ValueError):
                    async with session.get(f"{url}/metrics", ssl=tls.client_context()) as reply:
                        text = await reply.text()
                    for kind, stage, value in _STAGE.findall(text):
                        totals[kind, stage] += float(value)
                    busy, lost, wait_s = map(float, _PACE.findall(text))
                    connections, streams = map(float, _CONNECTIONS.findall(text))
                    shed = "!" * int(float(_OVERLOAD.findall(text)[0]))
                    pace = f"{100 * busy:.0f}/{100 * lost:.0f}/{1000 * wait_s:.0f}"
                    found.append(f"{pace}/{connections - streams:.0f}{shed}")
            paces.append(" ".join(found))
        stages = [(stage, count) for (kind, stage), count in totals.items() if kind == "count" and count]
        means = (f"{stage} {1000 * totals['sum', stage] / count:.0f}" for stage, count in stages)
        paces.append("mean waits until then, ms: " + ", ".join(means))


def takeovers(lines: Trace, start: float) -> Iterator[str]:
    for at, text in lines:
        if found := _TAKEOVER.match(text):
            node, log, is_slow, phases = found.groups()
            times = "+".join(phase.split()[1] for phase in phases.split(", "))
            yield f"{at - start:.1f} p{log}>n{node}{'' if is_slow else '*'} {times}"


def logged(folder: Path) -> Iterator[tuple[float, str]]:
    for path in folder.rglob("*.log"):
        for found in filter(None, map(_LOG_LINE.match, path.read_text(errors="replace").splitlines())):
            yield datetime.fromisoformat(found[1]).timestamp(), f"{found[2]}: {found[3]}"


def withheld_s() -> float:
    """The CPU time that this machine's own host has withheld since it booted."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def summary(figures: dict) -> dict:
    """A run with a wrong or unfinished count has no freshness."""
    fresh, acknowledged = figures["freshness_ms"] or {}, figures["acknowledgement_ms"]
    worst = (f"worst_10s{whose}" for whose in ("", "_largest", "_others"))
    return {
        "ok": figures["ok"],
        "failures": figures["failures"][:2],
        **{name: figures[name] for name in ("offered_per_s", "saved_per_s", "refused_percent")},
        "cores": round(sum(figures["cores"].values()), 1),
        "memory_mib": figures["over_time"][-1]["memory_mib"],
        "generator_lag_p99_ms": figures["generator"]["lag_p99_ms"],
        "replayed_per_s": (figures["replay"] or {}).get("events_per_s"),
        **{f"acknowledgement_{name}_ms": acknowledged[name] for name in ("p50", "p99")},
        **{f"{name}_ms": (figures[name] or {}).get("freshness_p99_ms") for name in worst},
        **{f"freshness_{name}_ms": fresh.get(name) for name in ("p50", "p99")},
    }


async def measure(args: argparse.Namespace, bench_flags: list[str], folder: Path) -> int:
    start, trace, changes = int(time.time() + args.prepare), Trace(), Trace()
    paces = list[str]()
    flags = [f"--nodes={args.nodes}", f"--port={args.port}", "--lateness=10s", "--ahead=5s"]
    flags += [f"--partitions={args.partitions}"] if args.partitions else []
    async with local_cluster(folder, flags + tls.certify_loopback(folder), kestrel=[args.kestrel]) as cluster:
        access = cluster.access()
        command = [args.generator, "bench", "--json", f"--url={','.join(access.gateways)}", f"--pid={cluster.pid}"]
        command += [f"--seed={args.seed}", f"--start-at={start * 1000}", f"--duration={args.seconds:g}s", "--batch=62"]
        for name, value in LOAD.items():
            if not any(flag.partition("=")[0] == f"--{name}" for flag in bench_flags):
                command.append(f"--{name}={value * args.nodes // NODES}")
        environment, withheld = os.environ | {"KESTREL_TOKEN": access.token}, withheld_s()
        bench = await asyncio.create_subprocess_exec(
            *command, *bench_flags, stdout=asyncio.subprocess.PIPE, env=environment
        )
        beside = disturb(cluster, start, args, trace), follow_leaders(cluster, start, start + args.seconds, changes)
        tasks = [*map(asyncio.create_task, (*beside, sample_loops(cluster, start, args, paces)))]
        try:
            output, _ = await bench.communicate()
        finally:
            if bench.returncode is None:
                bench.terminate()
            for task in tasks:
                task.cancel()
            for outcome in await asyncio.gather(*tasks, return_exceptions=True):
                if isinstance(outcome, Exception):
                    raise outcome
    if not output:
        return 2
    figures = json.loads(output)
    lines = sorted(each for each in {*trace, *changes, *logged(folder)} if -1 <= each[0] - start <= args.seconds)
    for at, text in lines if args.trace else ():
        print(f"{at - start:7.3f}  {text}")
    print("each loop's busy %, lost %, wait in ms and senders (! for each level of overload):", *paces, sep="\n")
    print("new leaders (* not for a slow one), with ms in each phase:", ", ".join(takeovers(lines, start)))
    print("freshness p99 by second, ms:", *(round(row["freshness_p99_ms"] or 0) for row in figures["by_second"]))
    about = {"leader_changes": len(changes), "host_withheld_s": round(withheld_s() - withheld)}
    for name, sign in ("plans", "is to be on"), ("new_folds", "built a fast path"):
        about[name] = sum(sign in text for _, text in lines)
    print(json.dumps(about | summary(figures)))
    return not figures["ok"]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    add, own = parser.add_argument, str(Path(sys.executable).with_name("kestrel"))
    add("--kind", choices=slowing.KINDS, default="pause", help="of slowness (default: %(default)s)")
    add("--slow", type=int, default=2, help="nodes that are slow at a time (default: %(default)s)")
    add("--share", type=float, default=0.5, help="of their time that they lose (default: %(default)s)")
    add("--slice", type=float, default=0.02, help="seconds of a pause, on average (default: %(default)s)")
    add("--spell", type=float, default=15, help="seconds until others are slow instead (default: %(default)s)")
    add("--seconds", type=float, default=60, help="the measured time (default: %(default)s)")
    add("--prepare", type=float, default=60, help="seconds to start, seed and warm up (default: %(default)s)")
    add("--seed", type=int, default=1)
    add("--nodes", type=int, default=NODES)
    add("--partitions", type=int, help="default: that of `kestrel up`")
    add("--port", type=int, default=13500)
    add("--kestrel", default=own, help="the command that runs the cluster (default: this installation's)")
    add("--generator", default=own, help="the command that sends the load (default: this installation's)")
    add("--trace", action="store_true", help="print each spell, change of leader and log line, by second")
    args, bench_flags = parser.parse_known_args()
    multiprocessing.set_start_method("forkserver")
    multiprocessing.set_forkserver_preload(["benchmarks.slowing", "aiohttp", "kestrel.bench.cluster"])
    multiprocessing.forkserver.ensure_running()  # Or the first spell would begin late.
    with tempfile.TemporaryDirectory(prefix="kestrel-noisy-") as folder:
        return run_loop(measure(args, bench_flags, Path(folder)))


if __name__ == "__main__":
    sys.exit(main())
