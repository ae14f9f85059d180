"""Freshness across three regions, also while one is lost with its member of etcd, and the bytes that cross them.

    sudo python -m benchmarks.regions [--trips 30,50,70] [--lose-for 20] [FLAGS OF kestrel bench]

Each region is a network namespace, and the load comes from a fourth that is near them all. It needs etcd, and Debian's
curl, iproute2 and nftables. Processes delay the links, so a busy machine lengthens them.
"""

import argparse
import contextlib
import json
import os
import re
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from itertools import combinations
from pathlib import Path
from typing import Any

from benchmarks.delay import MTU
from kestrel.times import parse_time

REGIONS = {"a": "192.168.150.1", "b": "192.168.150.2", "c": "192.168.150.3"}
CLIENTS = "clients"
ADDRESSES = REGIONS | {CLIENTS: "192.168.150.4"}
ETCD = {region: f"http://{address}:2379" for region, address in REGIONS.items()}
KESTREL = [sys.executable, "-m", "kestrel"]
WINDOWS = ["--lateness", "10s", "--ahead", "5s"]
TCP = ["net.ipv4.tcp_wmem=4096 16384 33554432", "net.ipv4.tcp_rmem=4096 131072 33554432"]
TCP += ["net.ipv4.tcp_slow_start_after_idle=0"]
LOSE_AFTER_S = 20


class Lab(contextlib.ExitStack):
    """Namespaces and processes that end with it."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder
        self._namespaces = {place: f"kestrel-{os.getpid()}-{place}" for place in ADDRESSES}

    def run(self, place: str, *command: Any) -> str:
        return subprocess.check_output(["ip", "netns", "exec", self._namespaces[place], *map(str, command)], text=True)

    def start(self, place: str, name: str, *command: Any, **options: Any) -> subprocess.Popen[bytes]:
        log = self.enter_context((self.folder / f"{name}.log").open("wb"))
        words = ["ip", "netns", "exec", self._namespaces[place], *map(str, command)]
        options = {"stdin": subprocess.PIPE, "stdout": log, "stderr": log} | options
        process = self.enter_context(subprocess.Popen(words, start_new_session=True, **options))
        self.callback(lambda: process.poll() is None and os.killpg(process.pid, signal.SIGKILL))
        return process

    def connect(self, trips_ms: list[float]) -> None:
        for place, namespace in self._namespaces.items():
            subprocess.run(["ip", "netns", "add", namespace], check=True)
            self.callback(subprocess.run, ["ip", "netns", "delete", namespace])
            self.run(place, "ip", "link", "set", "lo", "up")
            self.run(place, "ip", "address", "add", ADDRESSES[place], "dev", "lo")
            self.run(place, "sysctl", "-w", *TCP)
        for region in REGIONS:
            self.run(CLIENTS, "ip", "link", "add", f"{CLIENTS}-{region}", "type", "veth", "peer", f"{region}-{CLIENTS}")
            self._attach(CLIENTS, region)
        for (one, other), trip_ms in zip(combinations(REGIONS, 2), trips_ms, strict=True):
            near, far = f"{one}-{other}", f"{other}-{one}"
            self.start(CLIENTS, f"delay-{near}", sys.executable, "-m", "benchmarks.delay", near, far, trip_ms / 2)
            for name in near, far:
                self._await_device(name)
                self.run(CLIENTS, "ip", "link", "set", name, "mtu", MTU, "txqueuelen", 10_000)
            self._attach(one, other)

    def lose(self, region: str, seconds: float) -> None:
        for hook in "input", "output":
            chain = f"{{ type filter hook {hook} priority 0; policy drop; }}"
            self.run(region, "nft", f"add table ip lost; add chain ip lost {hook} {chain}")
        time.sleep(seconds)
        self.run(region, "nft", "delete table ip lost")

    def bytes_between_regions(self) -> int:
        links = (link for region in REGIONS for link in json.loads(self.run(region, "ip", "-j", "-s", "link")))
        return sum(link["stats64"]["tx"]["bytes"] for link in links if link["ifname"].partition("-")[2] in REGIONS)

    def _attach(self, *places: str) -> None:
        for here, there in places, places[::-1]:
            self.run(CLIENTS, "ip", "link", "set", f"{here}-{there}", "netns", self._namespaces[here], "up")
            self.run(here, "ip", "route", "add", ADDRESSES[there], "dev", f"{here}-{there}", "src", ADDRESSES[here])

    def _await_device(self, name: str) -> None:
        deadline = time.monotonic() + 20
        while f" {name}:" not in self.run(CLIENTS, "ip", "link"):
            if time.monotonic() > deadline:
                raise SystemExit(f"the link {name} did not appear")
            time.sleep(0.1)


def start_cluster(lab: Lab, args: argparse.Namespace) -> None:
    """Returns once it is healthy, with KESTREL_URL and KESTREL_TOKEN set."""
    peers, urls = {region: f"http://{address}:2380" for region, address in REGIONS.items()}, []
    (secret := lab.folder / "secret").touch(0o600)
    secret.write_text(secrets.token_hex(32))
    for region in REGIONS:
        flags = f"""--name {region} --pre-vote
            --heartbeat-interval {args.election_ms // 10} --election-timeout {args.election_ms}
            --initial-cluster {",".join(f"{name}={url}" for name, url in peers.items())}
            --listen-peer-urls {peers[region]} --initial-advertise-peer-urls {peers[region]}
            --listen-client-urls {ETCD[region]} --advertise-client-urls {ETCD[region]}"""
        lab.start(region, f"etcd-{region}", "etcd", "--data-dir", lab.folder / f"etcd-{region}", *flags.split())
    for index in range(args.nodes):
        name, region, port = f"n{index}", list(REGIONS)[index % 3], 7400 + 2 * index
        flags = f"""--name {name} --machine {name} --zone {region} --host {REGIONS[region]} --port {port} --plaintext
            --expected-nodes {args.nodes} --partitions 6 --etcd {",".join(ETCD.values())}"""
        files = "--dir", lab.folder / name, "--secret-file", secret
        lab.start(region, name, args.python, "-m", "kestrel", "node", *files, *flags.split(), *WINDOWS)
        urls.append(f"http://{REGIONS[region]}:{port}")
    os.environ["KESTREL_URL"] = ",".join(urls)
    os.environ["KESTREL_TOKEN"] = lab.run(CLIENTS, *KESTREL, "cluster", "admin-token", secret).strip()
    lab.run(CLIENTS, *KESTREL, "cluster", "wait", "--timeout", "2m")


def region_of_etcds_leader(lab: Lab) -> str:
    for region, url in ETCD.items():
        if "\netcd_server_is_leader 1" in lab.run(region, "curl", "-sS", f"{url}/metrics"):
            return region
    raise SystemExit("etcd has no leader")


def measured_from(bench: subprocess.Popen[bytes], log: Path) -> float:
    """The benchmark says that once it has seeded its history."""
    while not (found := re.search(r"measuring for .* from (\S+)\n", log.read_text())):
        if bench.poll() is not None:
            raise SystemExit(f"the benchmark did not start:\n{log.read_text()}")
        time.sleep(0.5)
    return parse_time(found[1]) / 1000


def measure(lab: Lab, args: argparse.Namespace, flags: list[str]) -> bool:
    lab.connect([float(trip) for trip in args.trips.split(",")])
    start_cluster(lab, args)
    load = [*KESTREL, "bench", "--json", "--url", os.environ["KESTREL_URL"], *WINDOWS, *flags]
    load += ["--duration", f"{args.seconds}s"]
    bench = lab.start(
        CLIENTS,
        "bench",
        *load,
        stdout=subprocess.PIPE,
    )
    start = measured_from(bench, lab.folder / "bench.log")
    time.sleep(max(0, start - time.time()))
    before = lab.bytes_between_regions()
    if args.lose_for:
        time.sleep(LOSE_AFTER_S)
        lab.lose(region_of_etcds_leader(lab), args.lose_for)
    time.sleep(max(0, start + args.seconds - time.time()))
    crossed = lab.bytes_between_regions() - before
    figures = json.loads(bench.communicate()[0])
    print("freshness p99 by second:", *(round(each["freshness_p99_ms"] or 0) for each in figures["by_second"]))
    wanted = "ok", "failures", "fresh", "worst", "saved", "ack", "replay"
    shown = {name: value for name, value in figures.items() if name.startswith(wanted)}
    print(json.dumps({"bytes_between_regions_per_s": crossed // args.seconds, **shown}))
    return bool(figures["ok"])


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--trips", default="30,50,70", help="the round trips a-b, a-c and b-c, in milliseconds")
    parser.add_argument("--lose-for", type=int, default=0, help="seconds without the region of etcd's leader")
    parser.add_argument("--election-ms", type=int, default=350, help="etcd's election timeout, of ten heartbeats")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--seconds", type=int, default=90, help="to measure for")
    parser.add_argument("--python", default=sys.executable, help="an interpreter with the release that the nodes run")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="an empty folder in which logs and data stay")
    args, flags = parser.parse_known_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as temporary, Lab(args.keep or Path(temporary)) as lab:
        return measure(lab, args, flags)


if __name__ == "__main__":
    sys.exit(not main())
