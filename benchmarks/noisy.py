"""The noisy load: `kestrel bench` on a local cluster under TLS, of whose nodes some are always slow.

    python -m benchmarks.noisy --seed 2
    python -m benchmarks.noisy --seed 2 --slow 0                    # the same without noise
    python -m benchmarks.noisy --kind quota --trace
    python -m benchmarks.noisy --slow 0 --delay 0.12                # slack: the most delay at which it is carried
    python -m benchmarks.noisy --slow 0 --profile samples           # tables of where the time goes
    taskset -c 0-15 python -m benchmarks.noisy --nodes 6 --slow 1   # half the load, on half the cores

In each spell the seed chooses other nodes. The load is 1.4 million events a second for twelve nodes, and in proportion
for fewer. Other flags go to `kestrel bench`, and override that. The last line has the figures, as JSON.

The load begins on a whole minute, so every run closes a full minute in the same second. With TMPDIR=/dev/shm the data
stays in memory, which stands for a disk for each machine.
"""

import argparse
import asyncio
import json
import math
import multiprocessing
import multiprocessing.forkserver
import os
import random
import re
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import aiohttp

from benchmarks import machines, profiles, scrapes, slowing, surroundings, where
from benchmarks.observed import Observed
from kestrel.bench import tls
from kestrel.bench.cluster import LocalCluster, local_cluster
from kestrel.bench.measures import Measures
from kestrel.bench.plan import sleep_until
from kestrel.bench.processes import run_loop

NODES = 12
LOAD = {"rate": 1_400_000, "senders": 5600, "streams": 2000, "history": 5_000_000, "processes": 14}
LATENESS_S, CLOSING_S = 10, 35
"""The second of the measured time in which the full minute closes."""
WARM_UP_S = 60 + LATENESS_S - CLOSING_S
_STATUS_EVERY_S = 0.5
_LOG_LINE = re.compile(r"(\d{4}-\S+Z) (\S+) \w+ \S+: (.*)")
_TAKEOVER = re.compile(r"(\S+): partition (\d+): leading term")
_PACE = re.compile(r"^kestrel_event_loop_(?:busy_ratio|lost_ratio|wait_seconds) (\S+)", re.MULTILINE)
_CONNECTIONS = re.compile(r"^kestrel_http_(?:connections|streams) (\S+)", re.MULTILINE)
_OVERLOAD = re.compile(r"^kestrel_overload_level (\S+)", re.MULTILINE)
_WAITS = re.compile(r'^kestrel_(ingest|feed)_wait_seconds_bucket{le="(\S+)",stage="(\w+)"} (\S+)', re.MULTILINE)
_REFUSALS = re.compile(r'^kestrel_ingest_(refusals|shed_requests)_total{cause="(.+)"} (\S+)', re.MULTILINE)
_SLOWED = " IS SLOWED"

Trace = list[tuple[float, str]]
Buckets = Counter[tuple[str, float]]
"""By stage and upper bound, how many waits were no longer."""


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
                trace.append((begin, node["name"] + _SLOWED))
            for node in cluster.description()["nodes"] if args.others else ():
                if node not in chosen:
                    spell = slowing.Spell(node["pid"], begin + args.spell, args.others, args.slice, [], random.random())
                    processes.append(multiprocessing.Process(target=slowing.slow, args=("pause", spell)))
                    processes[-1].start()
        await sleep_until(start + args.seconds)
    finally:
        for process in processes:
            process.terminate()
            process.join()


async def follow_leaders(cluster: LocalCluster, start: float, end: float, changes: Trace, trace: Trace) -> None:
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
                    if number not in terms:  # Nodes don't log a log's first leader.
                        trace.append((start - 1, f"{log['leader']}: partition {number}: leading term {log['term']}"))
                    term, leader = terms.setdefault(number, (log["term"], log["leader"]))
                    if log["term"] > term:
                        terms[number] = log["term"], log["leader"]
                        text = f"log {number}: {leader} -> {log['leader']}, in term {log['term']}"
                        changes += [(time.time(), text)] * (log["term"] - term)
            await asyncio.sleep(_STATUS_EVERY_S)


async def scrape(cluster: LocalCluster, at: float) -> list[str]:
    """Each node's metrics, or nothing for one that doesn't answer."""

    async def ask(url: str) -> str:
        with suppress(aiohttp.ClientError, TimeoutError):
            async with session.get(f"{url}/metrics", ssl=tls.client_context()) as reply:
                return await reply.text()
        return ""

    await sleep_until(at)
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=3)) as session:
        return await asyncio.gather(*map(ask, cluster.access().gateways))


def describe_loop(metrics: str) -> str:
    if not (pace := _PACE.findall(metrics)):
        return "?"
    busy, lost, wait_s = map(float, pace)
    connections, streams = map(float, _CONNECTIONS.findall(metrics))
    shed = "!" * int(float(_OVERLOAD.findall(metrics)[0]))
    return f"{100 * busy:.0f}/{100 * lost:.0f}/{1000 * wait_s:.0f}/{connections - streams:.0f}{shed}"


def describe_waits(before: list[str], after: list[str]) -> str:
    buckets = Buckets()
    for pair in filter(all, zip(before, after, strict=True)):
        for sign, metrics in zip((-1, 1), pair, strict=True):
            for kind, bound, stage, count in _WAITS.findall(metrics):
                buckets[stage if kind == "ingest" else f"{kind}-{stage}", float(bound)] += sign * int(float(count))
    stages = [stage for (stage, bound), count in buckets.items() if bound == math.inf and count]
    return ", ".join(f"{each} {quantile_ms(buckets, each, 0.5)}/{quantile_ms(buckets, each, 0.99)}" for each in stages)


def describe_refusals(before: list[str], after: list[str]) -> str:
    causes = Counter[str]()
    for pair in filter(all, zip(before, after, strict=True)):
        for sign, metrics in zip((-1, 1), pair, strict=True):
            for kind, cause, count in _REFUSALS.findall(metrics):
                causes[f"{'events' if kind == 'refusals' else 'requests'} for {cause}"] += sign * int(float(count))
    return ", ".join(f"{count:,} {cause}" for cause, count in causes.most_common() if count)


async def observe(cluster: LocalCluster, start: float, seconds: int, samples: Path) -> Observed:
    seen = Observed("this machine", (), Measures(), {}, [], [], {})
    seen.seconds, *_ = await asyncio.gather(
        scrapes.rises(lambda: machines.kernel_counters("localhost"), start, seconds),
        profiles.watch_between(start, start + seconds, cluster.pid, samples, seen.processes),
        profiles.watch_loops(start, seconds, cluster.pid, seen.loops),
    )
    return seen


def describe_profile(seen: Observed, start: float, figures: dict) -> Iterator[str]:
    traces = where.Traces([seen], start)
    yield from (*where.tables(traces), "", *where.seconds(traces, figures))
    yield from machines.node_lines(seen, {})
    yield from profiles.lines([used for used in seen.processes if used.kind == "node"])


def quantile_ms(buckets: Buckets, stage: str, share: float) -> int:
    """Interpolated within its bucket."""
    rank, lower, below = share * buckets[stage, math.inf], 0.0, 0
    for bound, count in sorted((bound, count) for (each, bound), count in buckets.items() if each == stage)[:-1]:
        if count >= rank:
            return round(1000 * (lower + (bound - lower) * (rank - below) / (count - below)))
        lower, below = bound, count
    return round(1000 * lower)


def slow_leads(lines: Trace, spell_s: float) -> Iterator[str]:
    """For each slowed node and each log that it led, for how many seconds of its spell it did."""
    takeovers = [(at, found[1], found[2]) for at, text in lines if (found := _TAKEOVER.match(text))]
    for begin, slow in [(at, text.removesuffix(_SLOWED)) for at, text in lines if text.endswith(_SLOWED)]:
        led_s, until = defaultdict[str, float](float), dict[str, float]()
        for at, node, log in reversed(takeovers):
            if node == slow:
                led_s[log] += max(0, min(until.get(log, math.inf), begin + spell_s) - max(at, begin))
            until[log] = at
        yield f"{slow}:" + "+".join(f"{seconds:.1f}" for seconds in led_s.values() if seconds)


def logged(folder: Path) -> Iterator[tuple[float, str]]:
    for path in folder.rglob("*.log"):
        for found in filter(None, map(_LOG_LINE.match, path.read_text(errors="replace").splitlines())):
            yield datetime.fromisoformat(found[1]).timestamp(), f"{found[2]}: {found[3]}"


def summary(figures: dict) -> dict:
    """A run with a wrong or unfinished count has no freshness."""
    fresh, acknowledged = figures["freshness_ms"] or {}, figures["acknowledgement_ms"]
    worst = (f"worst_10s{whose}" for whose in ("", "_largest", "_others"))
    return {
        "ok": figures["ok"],
        "failures": figures["failures"][:2],
        **{name: figures[name] for name in ("offered_per_s", "saved_per_s", "refused_percent")},
        "requests_for_each_batch": figures.get("requests_for_each_batch"),
        "cores": round(sum(figures["cores"].values()), 1),
        "memory_mib": figures["over_time"][-1]["memory_mib"],
        "generator_lag_p99_ms": figures["generator"]["lag_p99_ms"],
        "generator_busiest": figures["generator"]["busiest_percent"],
        "replayed_per_s": (figures["replay"] or {}).get("events_per_s"),
        **{f"acknowledgement_{name}_ms": acknowledged[name] for name in ("p50", "p99")},
        **{f"{name}_ms": (figures[name] or {}).get("freshness_p99_ms") for name in worst},
        **{f"freshness_{name}_ms": fresh.get(name) for name in ("p50", "p99")},
    }


async def measure(args: argparse.Namespace, bench_flags: list[str], folder: Path) -> int:
    trace, changes = Trace(), Trace()
    flags = [f"--nodes={args.nodes}", f"--port={args.port}", f"--lateness={LATENESS_S}s", "--ahead=5s"]
    flags += [f"--partitions={args.partitions}"] if args.partitions else []
    inside = profiles.environment(folder) | ({"KESTREL_DELAY_S": str(args.delay)} if args.delay else {})
    kestrel = ["env", *map("=".join, inside.items() if args.profile or args.delay else ()), args.kestrel]
    async with local_cluster(folder, flags + tls.certify_loopback(folder), kestrel=kestrel) as cluster:
        access, start = cluster.access(), math.ceil((time.time() + args.prepare) / 60) * 60 + WARM_UP_S
        command = [args.generator, "bench", "--json", f"--url={','.join(access.gateways)}", f"--pid={cluster.pid}"]
        command += [f"--seed={args.seed}", f"--start-at={start * 1000}", f"--duration={args.seconds:g}s", "--batch=62"]
        command.append(f"--warm-up={WARM_UP_S}s")
        for name, value in LOAD.items():
            if not any(flag.partition("=")[0] == f"--{name}" for flag in bench_flags):
                command.append(f"--{name}={value * args.nodes // NODES}")
        environment = os.environ | {"KESTREL_TOKEN": access.token}
        bench = await asyncio.create_subprocess_exec(
            *command, *bench_flags, stdout=asyncio.subprocess.PIPE, env=environment
        )
        following = follow_leaders(cluster, start, start + args.seconds, changes, trace)
        beside = disturb(cluster, start, args, trace), following
        late_in_spells = [(number + 0.7) * args.spell for number in range(int(args.seconds // args.spell))]
        scraping = [asyncio.create_task(scrape(cluster, start + at)) for at in (-1, args.seconds, *late_in_spells)]
        watching = asyncio.create_task(surroundings.watch(folder, start, int(args.seconds)))
        observing = [asyncio.create_task(observe(cluster, start, int(args.seconds), folder))] if args.profile else []
        tasks: list[asyncio.Task] = [*map(asyncio.create_task, beside), *scraping, *observing, watching]
        try:
            output, _ = await bench.communicate()
            if output:
                await asyncio.wait(scraping + observing)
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
    all_lines = sorted({*trace, *changes, *logged(folder)})
    lines = [each for each in all_lines if -1 <= each[0] - start <= args.seconds]
    for at, text in lines if args.trace else ():
        print(f"{at - start:7.3f}  {text}")
    (before, after, *samples), seconds = (each.result() for each in scraping), watching.result()
    for task in observing:
        print(*describe_profile(task.result(), start, figures), sep="\n")
        task.result().write(args.profile)
    print("each loop's busy %, lost %, wait in ms and senders (! for each level of overload):")
    for sample in samples:
        print(*map(describe_loop, sample))
    print("seconds that slowed nodes led:", *slow_leads(all_lines, args.spell))
    print("waits, p50/p99 in ms:", describe_waits(before, after))
    print("refused:", describe_refusals(before, after))
    print("freshness p99 by second, ms:", *(round(row["freshness_p99_ms"] or 0) for row in figures["by_second"]))
    print(surroundings.describe(seconds))
    about = {
        "start": start,
        "leader_changes": len(changes),
        "host_withheld_s": round(sum(each.withheld_s for each in seconds)),
    }
    about["longest_sync_ms"] = round(1000 * max(each.sync_s for each in seconds))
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
    add("--others", type=float, default=0, help="the share that all other nodes lose (default: %(default)s)")
    add("--slice", type=float, default=0.02, help="seconds of a pause, on average (default: %(default)s)")
    add("--spell", type=float, default=15, help="seconds until others are slow instead (default: %(default)s)")
    add("--seconds", type=float, default=60, help="the measured time (default: %(default)s)")
    add("--prepare", type=float, default=30, help="the least seconds to seed and connect (default: %(default)s)")
    add("--delay", type=float, default=0, help="seconds by which each leader's answer is held back")
    add("--profile", type=Path, metavar="FILE", help="print where the time goes, and keep the samples in this file")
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
