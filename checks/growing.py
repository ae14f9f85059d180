"""Grows a cluster under load from 3 machines to 12 and back, with only the commands of `docs/deploy.md`.

    python -m checks.growing --rate 100000
    KESTREL_SPREAD_ABOVE=8000 python -m checks.growing --rate 60000   # so that a light load is spread as it grows

Each machine is a `kestrel machine` with one node, on loopback. `kestrel bench` sends to the first three, half of it for
one advertiser, and checks every count. No event may wait over 3 s to be saved or shown. Other flags go to it.
"""

import argparse
import contextlib
import json
import os
import re
import secrets
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from kestrel.times import parse_time

KESTREL = [sys.executable, "-m", "kestrel"]
FEW, MANY = 3, 12
MOST_PAUSE_MS = 3000
LOAD = "--json --start-at now --history 0 --no-replay --whale 0.5 --warm-up 5s --settle 100s"
MACHINE = """etcd = ["http://127.0.0.1:{etcd}"]
secret_file = "secret"
name = "k{number}"
dir = "k{number}"
port = {port}
nodes = 1
expected_nodes = 3
[counting]
lateness = "10s"
ahead = "5s"
"""


@contextlib.contextmanager
def running(command: list[str], log: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log.open("wb") as errors, log.with_suffix(".out").open("wb") as output:
        process = subprocess.Popen(command, stdout=output, stderr=errors)
    with process:
        try:
            yield process
        finally:
            process.terminate()


def kestrel(words: str) -> str:
    return subprocess.run([*KESTREL, *words.split()], check=True, stdout=subprocess.PIPE, text=True).stdout


class Cluster:
    def __init__(self, folder: Path, port: int, stack: contextlib.ExitStack) -> None:
        self._folder, self._port, self._stack = folder, port, stack
        self._machines: dict[int, subprocess.Popen[bytes]] = {}
        client, peer = (f"http://127.0.0.1:{port + each}" for each in (2, 3))
        etcd = f"etcd --data-dir {folder}/etcd --listen-client-urls {client} --advertise-client-urls {client}"
        etcd += f" --listen-peer-urls {peer} --initial-advertise-peer-urls {peer} --initial-cluster default={peer}"
        stack.enter_context(running(etcd.split(), folder / "etcd.log"))
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(secrets.token_hex(32))
        os.environ["KESTREL_URL"] = ",".join(f"http://127.0.0.1:{port + 10 * each}" for each in range(FEW))
        os.environ["KESTREL_TOKEN"] = kestrel(f"cluster admin-token {folder}/secret").strip()

    def start(self, numbers: range) -> None:
        for number in numbers:
            file = self._folder / f"k{number}.toml"
            file.write_text(MACHINE.format(etcd=self._port + 2, number=number, port=self._port + 10 * number))
            machine = running([*KESTREL, "machine", str(file)], file.with_suffix(".log"))
            self._machines[number] = self._stack.enter_context(machine)
        kestrel("cluster wait")
        while len(self.status()["nodes"]) < len(self._machines):
            time.sleep(0.5)
        kestrel("cluster wait")

    def remove(self, number: int) -> None:
        kestrel(f"cluster drain --machine k{number} --wait")
        (machine := self._machines.pop(number)).terminate()
        machine.wait()
        kestrel(f"cluster remove --machine k{number}")

    def status(self) -> dict:
        return json.loads(kestrel("status --json"))

    def describe(self) -> int:
        """Returns how many nodes hold replicas."""
        status = self.status()
        used = sum(bool(node["leads"] or node["follows"]) for node in status["nodes"])
        logs = [partition["logs"] for partition in status["partitions"]]
        print(time.strftime("%T"), f"{used} of {len(status['nodes'])} nodes hold replicas; logs: {logs}", flush=True)
        return used


def grow_and_shrink(folder: Path, options: argparse.Namespace, flags: list[str]) -> list[str]:
    """Returns what went wrong."""
    with contextlib.ExitStack() as stack:
        (cluster := Cluster(folder, options.port, stack)).start(range(FEW))
        load = f"bench --url {os.environ['KESTREL_URL']} {LOAD} --duration {options.seconds}s --rate {options.rate}"
        load += f" --senders {options.rate // 250} --streams {options.rate // 200} --queries {options.rate // 4000}"
        bench = stack.enter_context(running([*KESTREL, *load.split(), *flags], log := folder / "bench.log"))
        while not (found := re.search(r"measuring for .* from (\S+)", log.read_text())):
            if bench.poll() is not None:
                return [log.read_text()]
            time.sleep(0.2)
        time.sleep(max(0.0, (began := parse_time(found[1], "the start") / 1000) - time.time()))
        cluster.describe()
        cluster.start(range(FEW, MANY))
        while (used := cluster.describe()) < MANY and time.time() < began + options.seconds / 2:
            time.sleep(5)
        for number in range(FEW, MANY):
            cluster.remove(number)
        cluster.describe()
        took_s = time.time() - began
        bench.wait()
    figures = json.loads(log.with_suffix(".out").read_text())
    print(*(f"{key}: {figures[key]}" for key in ("acknowledgement_ms", "freshness_ms", "generator")), sep="\n")
    print("p99 over time:", *(each["freshness_p99_ms"] for each in figures["over_time"]))
    if not figures["ok"]:
        return [f"{figures['wrong_groups']} groups are wrong", *figures["failures"]]
    pause_ms = max(figures["acknowledgement_ms"]["max"], figures["freshness_ms"]["max"])
    faults = {
        f"an event waited for {pause_ms} ms": pause_ms > MOST_PAUSE_MS,
        f"only {used} nodes got replicas": used < MANY,
        f"it took {took_s:.0f} s, so the load ended first; raise --seconds": took_s > options.seconds,
    }
    return [fault for fault, is_found in faults.items() if is_found]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, default=100_000, help="events a second")
    parser.add_argument("--seconds", type=int, default=240, help="of load")
    parser.add_argument("--port", type=int, default=17500, help="the first of 120")
    parser.add_argument("--logs", type=Path, help="a folder that gets the logs")
    options, flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="kestrel-growing-") as folder:
        try:
            faults = grow_and_shrink(Path(folder), options, flags)
        finally:
            for log in Path(folder).glob("*.log") if options.logs else ():
                (options.logs / log.name).write_bytes(log.read_bytes())
    print(*faults or ["every count is right, and nothing waited over 3 s"], sep="\n")
    return bool(faults)


if __name__ == "__main__":
    sys.exit(main())
