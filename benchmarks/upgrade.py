"""Freshness while every node is upgraded under load. The previous release starts the cluster, and makes the load.

    python -m benchmarks.upgrade $(scripts/install-previous) [FLAGS OF kestrel bench]

The measured time begins before the first restart, and must outlast `finish-upgrade`.
"""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from kestrel.bench.cluster import LocalCluster, local_cluster

WINDOWS = ["--lateness", "10s", "--ahead", "5s"]


def roll(cluster: LocalCluster, start: int, cleanup: contextlib.ExitStack) -> float:
    """Returns how many seconds after `start` the upgrade was finished."""

    def command(action: str) -> None:
        words = [sys.executable, "-m", "kestrel", "cluster", action, "--timeout", "3m", "--dir", cluster.directory]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)

    time.sleep(max(0, start + 3 - time.time()))
    for node in cluster.description()["nodes"]:
        old = psutil.Process(node["pid"])
        old.terminate()
        old.wait()
        log = cleanup.enter_context((cluster.directory / "logs" / f"{node['name']}.log").open("ab"))
        new = subprocess.Popen([sys.executable, *node["command"][1:]], stderr=log, start_new_session=True)
        cleanup.enter_context(new)
        cleanup.callback(new.send_signal, signal.SIGINT)
        command("wait")
    command("finish-upgrade")
    return time.time() - start


async def measure(args: argparse.Namespace, flags: list[str], folder: Path) -> bool:
    up = ["--nodes", str(args.nodes), "--port", str(args.port), "--no-restart", *WINDOWS]
    async with local_cluster(folder, up, kestrel=[args.previous, "-m", "kestrel"]) as cluster:
        access, start = cluster.access(), int(time.time()) + args.seeding
        load = [args.previous, "-m", "kestrel", "bench", "--json", "--url", ",".join(access.gateways), *WINDOWS]
        load += ["--start-at", str(start * 1000), "--duration", f"{args.seconds}s", *flags]
        with contextlib.ExitStack() as cleanup:
            env = os.environ | {"KESTREL_TOKEN": access.token}
            bench = cleanup.enter_context(subprocess.Popen(load, stdout=subprocess.PIPE, env=env))
            cleanup.callback(bench.terminate)
            finished_s = roll(cluster, start, cleanup)
            figures = json.loads(bench.communicate()[0])
    print("freshness p99 by second:", *(round(each["freshness_p99_ms"] or 0) for each in figures["by_second"]))
    shown = {name: value for name, value in figures.items() if name.startswith(("ok", "failures", "fresh", "worst"))}
    print(json.dumps({"finished_after_s": round(finished_s), **shown}))
    return figures["ok"] and finished_s < args.seconds


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("previous", help="an interpreter with the previous release")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--port", type=int, default=24000)
    parser.add_argument("--seconds", type=int, default=180, help="to measure for")
    parser.add_argument("--seeding", type=int, default=90, help="seconds allowed for seeding history")
    with tempfile.TemporaryDirectory() as temporary:
        sys.exit(not asyncio.run(measure(*parser.parse_known_args(), Path(temporary))))
