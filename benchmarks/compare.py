"""One load against several versions in turn, each on a new cluster, with a line of figures for each run.

    ../old/.venv/bin/python -m benchmarks.compare ../old . --rounds 3 [FLAGS OF kestrel bench]

The interpreter that runs this script makes the load. Each checkout's .venv runs a cluster, under TLS if it has that.
The default is the standard load. A cluster is prepared while the counts of the one before it are checked.
It needs ss on the PATH.
"""

import argparse
import asyncio
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil

from benchmarks import ledger, surroundings
from kestrel.bench import tls
from kestrel.bench.cluster import LocalCluster, local_cluster
from kestrel.bench.plan import sleep_until
from kestrel.bench.processes import run_loop
from kestrel.bench.usage import REPLAY
from kestrel.times import parse_time

WINDOWS = "--lateness=10s", "--ahead=5s"
BYTES = {"wire": "bytes between nodes", "disks": "bytes to disks"}
COPIES = 3


async def start_of(log: asyncio.StreamReader) -> float:
    lines = []
    async for line in log:
        if found := re.search(r"measuring for .* from (\S+)", text := line.decode()):
            return parse_time(found[1]) / 1000
        lines.append(text)
    raise SystemExit(f"the benchmark did not start:\n{''.join(lines)}")


async def bytes_moved(cluster: LocalCluster, start: float, seconds: int) -> dict[str, float]:
    """In each second. Connections and processes that end in between are missed."""
    counts = []
    for moment in start, start + seconds:
        await sleep_until(moment)
        processes = psutil.Process(cluster.pid).children(recursive=True)
        counts.append(await asyncio.to_thread(ledger.counters, cluster.access().gateways, processes))
    return {name: (counts[1][key] - counts[0][key]).total() / seconds for name, key in BYTES.items()}


async def kill(cluster: LocalCluster, start: float, args: argparse.Namespace) -> dict[str, float]:
    if args.kill_at is not None:
        await sleep_until(start + args.kill_at)
        cluster.kill(0)
    if args.restart_at is None:
        return {}
    await sleep_until(start + args.restart_at)
    command = [sys.executable, "-m", "benchmarks.restart", cluster.directory]
    trusting = os.environ | {"SSL_CERT_FILE": str(tls.files_in(cluster.directory)[0])}
    output = await asyncio.to_thread(subprocess.check_output, command, env=trusting)
    return {"fresh_after_restart_s": float(output.split()[-1])}


def summary(figures: dict, kill_at: int | None) -> dict:
    """Times are in ms, and p99 unless they say otherwise. A run with a wrong or unfinished count has no freshness."""
    by_second = [each["freshness_p99_ms"] or 0 for each in figures["by_second"]]
    return {
        "ok": figures["ok"] or str(figures["failures"][:2])[:200],
        "saved": figures["saved_per_s"],
        "refused_percent": figures["refused_percent"],
        "fresh": [(figures["freshness_ms"] or {}).get(name) for name in ("p50", "p99")],
        "worst_10s": [(figures[f"worst_10s_{of}"] or {}).get("freshness_p99_ms") for of in ("largest", "others")],
        "worst_1s": max(by_second if kill_at is None else by_second[kill_at - 1 : kill_at + 10]),
        "ack": [figures["acknowledgement_ms"][name] for name in ("p50", "p99")],
        "per_cpu_s": figures["saved_events_per_cpu_second"],
        "cores": {kind: round(figures["cores"].get(kind, 0), 2) for kind in ("node", "serving", "step", REPLAY)},
        "replayed": (figures["replay"] or {}).get("events_per_s"),
        "exact": figures["closed_to_exact_ms"]["p99"],
        "pending": figures["pending_to_saved_ms"]["p99"],
        "reads": [each["p99"] for name, each in figures.items() if name.startswith("read_")],
        "mib": figures["over_time"][-1]["memory_mib"],
        "lag": figures["generator"]["lag_p99_ms"],
    }


async def run(checkout: Path, port: int, args: argparse.Namespace, flags: list[str], turn: asyncio.Lock) -> bool:
    kestrel = [str(checkout.absolute() / ".venv/bin/kestrel")]
    has_tls = b"--tls-cert" in subprocess.check_output([*kestrel, "up", "--help"])
    await turn.acquire()
    with tempfile.TemporaryDirectory(prefix="kestrel-compare-") as name:
        folder = Path(name)
        up = [f"--nodes={args.nodes}", f"--port={port}", *WINDOWS, *(tls.certify_loopback(folder) if has_tls else ())]
        async with local_cluster(folder, up, kestrel=kestrel) as cluster:
            access = cluster.access()
            command = [sys.executable, "-m", "kestrel", "bench", "--json", f"--url={','.join(access.gateways)}"]
            command += [f"--pid={cluster.pid}", f"--duration={args.seconds}s", *WINDOWS, *flags]
            pipes = dict.fromkeys(("stdout", "stderr"), asyncio.subprocess.PIPE)
            environment = os.environ | {"KESTREL_TOKEN": access.token}
            bench = await asyncio.create_subprocess_exec(*command, env=environment, **pipes)
            try:
                start = await start_of(bench.stderr)
                killing = asyncio.create_task(kill(cluster, start, args))
                watching = surroundings.watch(folder, start, args.seconds)
                moved, seconds = await asyncio.gather(bytes_moved(cluster, start, args.seconds), watching)
                restart = await killing
                turn.release()
                output, log = await bench.communicate()
            finally:
                if bench.returncode is None:
                    bench.terminate()
            archived = cluster.disk_bytes().get("parquet", 0) / COPIES
    if not output:
        print(checkout, "failed:", log.decode()[-300:], flush=True)
        return False
    figures = json.loads(output)
    each_event = {name: round(rate / max(1, figures["saved_per_s"])) for name, rate in moved.items()}
    each_event["archive"] = round(archived / max(1, figures["events_checked"]), 1)
    machine = {"withheld_s": round(sum(each.withheld_s for each in seconds), 1)}
    machine["sync"] = round(1000 * max(each.sync_s for each in seconds))
    shown = summary(figures, args.kill_at) | restart | {"bytes": each_event} | machine
    print(checkout, "TLS" if has_tls else "plain", json.dumps(shown, separators=",:").replace('"', ""), flush=True)
    return figures["ok"]


async def in_turn(args: argparse.Namespace, flags: list[str]) -> bool:
    turn, checkouts = asyncio.Lock(), enumerate(args.checkouts * args.rounds)
    runs = (run(each, args.port + number % 3 * 10 * args.nodes, args, flags, turn) for number, each in checkouts)
    return all(await asyncio.gather(*runs))


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    add = parser.add_argument
    add("checkouts", nargs="+", type=Path)
    add("--rounds", type=int, default=1)
    add("--nodes", type=int, default=6)
    add("--port", type=int, default=13500)
    add("--seconds", type=int, default=90, help="the measured time (default: %(default)s)")
    add("--kill-at", type=int, metavar="SECOND", help="kill a node then. worst_1s is of the next ten seconds")
    add("--restart-at", type=int, metavar="SECOND", help="kill all nodes then, and watch for 30 s")
    return not run_loop(in_turn(*parser.parse_known_args()))


if __name__ == "__main__":
    sys.exit(main())
