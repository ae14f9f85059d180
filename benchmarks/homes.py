"""What a home's loop pays for many gateways and stripes. The rate is low, so that dozens of nodes fit on a few cores.

    python -m benchmarks.homes --nodes 24 --over 8 [--kestrel OTHER_CHECKOUT/.venv/bin/kestrel] [--functions 40]

The largest advertiser's partition is spread by hand. Stack samples divide each loop's CPU time among its jobs.
"""

import argparse
import asyncio
import json
import os
import shlex
import tempfile
import urllib.request
from collections import Counter
from pathlib import Path

import msgspec

from benchmarks import profiles
from benchmarks import rig as rigs
from benchmarks.rig import Rig, rig
from kestrel.bench import tls
from kestrel.bench.events import advertiser_name
from kestrel.bench.plan import sleep_until
from kestrel.bench.processes import run_loop
from kestrel.names import partition_of

JOBS = {
    "fetches": ("serving/publish",),
    "streams": ("serving/rounds", "serving/stream"),
    "relay": ("http/relay", "http/outbox"),
    "queries": ("serving/",),
    "rounds": ("stripes/",),
    "folding": ("fastpath/",),
    "submits": ("partition/intake", "partition/saving"),
    "gateway": ("http/", "ingest/", "gateway/"),
    "log": ("log/", "partition/", "storage/"),
    "network": ("net/",),
}
"""A sample belongs to the first job that has one of its frames."""
PARTITIONS = 6


def job_of(stack: str) -> str:
    frames = stack.split(";")
    named = (job for job, paths in JOBS.items() if any(frame.startswith(paths) for frame in frames))
    return next(named, "other" if stack else "the loop itself")


def describe(name: str, nodes: list[profiles.Used]) -> str:
    jobs: Counter[str] = Counter()
    for used in nodes:
        for stack, count in used.stacks.items():
            jobs[job_of(stack)] += used.loop_cores * count / sum(used.stacks.values()) / len(nodes)
    shares = ", ".join(f"{job} {1000 * cores:.0f}" for job, cores in jobs.most_common())
    return f"{name} ({len(nodes)}): {1000 * jobs.total():.0f} ms a second: {shares}"


def call(running: Rig, path: str, body: dict | None = None) -> dict:
    access = running.cluster.access()
    headers = {"Authorization": f"Bearer {access.token}", "Content-Type": "application/json"}
    request = urllib.request.Request(access.gateways[0] + path, body and json.dumps(body).encode(), headers)
    with urllib.request.urlopen(request, timeout=30, context=tls.client_context()) as response:
        return json.load(response)


async def run(args: argparse.Namespace) -> None:
    largest, used = partition_of(advertiser_name(0), PARTITIONS), list[profiles.Used]()
    with tempfile.TemporaryDirectory() as folder:
        os.environ.update(profiles.environment(Path(folder)))
        cluster = shlex.join(["--partitions", str(PARTITIONS), *(tls.certify_loopback(Path(folder)) * args.tls)])
        async with rig(args, args.nodes, args.cores, flags=cluster) as running:
            call(running, "/v1/spread", {"advertiser": advertiser_name(0), "over": args.over})
            start = rigs.soon(12 * args.tls)
            load = f"--rate {args.rate} --whale 0.5 --senders {args.senders * args.nodes} --no-replay --too-late 0"
            flags = f"{load} --duration {args.seconds + 2}s --settle 3s --processes 2 {args.flags}"
            bench = asyncio.create_task(running.bench(flags, start))
            await profiles.watch_between(start, start + args.seconds, running.cluster.pid, Path(folder), used)
            await sleep_until(start + args.seconds)
            partitions, figures = call(running, "/v1/status")["partitions"], await bench
    if args.out:
        args.out.write_bytes(msgspec.json.encode({"processes": used, "partitions": partitions, "figures": figures}))
    nodes = {each.node: each for each in used if each.kind == "node"}
    homes = {each["leader"] for each in partitions}
    stripes = {stripe["leader"] for each in partitions for stripe in each["stripes"]} - homes
    spread = partitions[largest]["leader"]
    groups = {
        "the spread home": [nodes[spread]],
        "other homes": [nodes[name] for name in homes - {spread}],
        "stripes' leaders": [nodes[name] for name in stripes],
        "other nodes": [nodes[name] for name in nodes.keys() - homes - stripes],
        "serving processes": [each for each in used if each.kind == "serving"],
    }
    for name, group in groups.items():
        if args.functions and name in args.of:
            print(name, *list(profiles.lines(group))[: args.functions], sep="\n")
    print(*(describe(name, group) for name, group in groups.items() if group), sep="\n")
    shown = (
        "saved_per_s",
        "freshness_ms",
        "worst_10s_largest",
        "acknowledgement_ms",
        "read_hour_by_minute_ms",
        "stream_messages",
        "cores",
    )
    print(*(f"{name} {figures.get(name)}" for name in shown), sep="; ")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--over", type=int, default=8, help="the largest partition's logs")
    parser.add_argument("--rate", type=float, default=60_000)
    parser.add_argument("--senders", type=int, default=16, help="for each gateway")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--cores", type=int, default=0, help="for the cluster alone")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--flags", default="", help="for `kestrel bench`")
    parser.add_argument("--functions", type=int, default=0, help="also list this many of the dearest")
    parser.add_argument("--of", default="the spread home, other homes", help="the groups whose functions are listed")
    parser.add_argument("--out", type=Path, help="write the samples and all figures here, as JSON")
    rigs.add_flags(parser)
    run_loop(run(parser.parse_args()))


if __name__ == "__main__":
    main()
