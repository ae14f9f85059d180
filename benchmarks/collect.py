"""The hits that one worker of `kestrel collect` answers on kept connections, beside nginx writing its log.

python -m benchmarks.collect [--workers N] [--connections N] [--outage SECONDS]

It needs wrk and nginx on the PATH. Each hit has a ticket of its own, and the collector delivers to a local cluster,
whose count is checked. nginx and each worker are confined to one core.
With --outage, hits arrive instead for that long while the cluster is stopped.
"""

import argparse
import contextlib
import os
import re
import subprocess
import tempfile
import time
from itertools import cycle
from pathlib import Path

import psutil

from tests.cluster import Cluster, Ports, wait_until
from tests.collect.collector import Collector, counted, ticket

TICKETS = 100_000
ROUNDS = 3
SECONDS = 4
AGENT = "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Safari/537.36"
SCRIPT = """
local requests, at = {}, 0
function init(arguments)
  for line in io.lines(arguments[1]) do requests[#requests + 1] = wrk.format("GET", line) end
end
function request() at = at % #requests + 1; return requests[at] end
"""
NGINX = """
daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }
http {
    client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
    keepalive_requests 1000000;
    server { listen 127.0.0.1:%d; access_log access.log; location / { empty_gif; } }
}
"""


def load(name: str, port: int, processes: list[psutil.Process], folder: Path, connections: int) -> int:
    def cpu_s() -> float:
        return sum(sum(each.cpu_times()[:2]) for each in processes)

    before, url = cpu_s(), f"http://127.0.0.1:{port}"
    flags = "-t1", f"-c{connections}", f"-d{SECONDS}s", "--latency", "-H", f"User-Agent: {AGENT}", "-s", "hits.lua"
    said = subprocess.check_output(["wrk", *flags, url, "--", "targets"], cwd=folder, text=True)
    assert "Non-2xx" not in said, said
    hits, median, p99 = (re.findall(each, said)[0] for each in (r"(\d+) requests in", r" 50% +(\S+)", r" 99% +(\S+)"))
    print(
        f"{name:8} {int(hits) / SECONDS:7,.0f} hits/s {int(hits) / (cpu_s() - before):7,.0f} per CPU-second, "
        f"median {median}, p99 {p99}, load {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    return int(hits)


def compare(cluster: Cluster, collector: Collector, folder: Path, connections: int) -> None:
    (folder / "hits.lua").write_text(SCRIPT)
    (folder / "nginx.conf").write_text(NGINX % (port := (ports := Ports(1)).first))
    nginx = psutil.Popen(["nginx", "-p", folder, "-e", "stderr", "-c", "nginx.conf"])
    for process, core in zip([nginx, *collector.workers], cycle(sorted(os.sched_getaffinity(0), reverse=True))):
        for thread in process.threads():
            os.sched_setaffinity(thread.id, {core})
    try:
        for name in (f"round{number}" for number in range(ROUNDS)):
            claims = {"advertiser": name, "url": "https://shop.example/spring?from=news", "publisher": "news.example"}
            tickets = (ticket(f"{number:032x}", **claims) for number in range(TICKETS))
            (folder / "targets").write_text("".join(f"/t/impression/{each}\n" for each in tickets))
            load("nginx", port, [nginx], folder, connections)
            hits = load("collect", collector.port, collector.workers, folder, connections)
            wait_until(lambda: counted(cluster, name)[0] >= min(hits, TICKETS - 1), "the counts")  # noqa: B023
            assert counted(cluster, name)[0] <= hits + connections
    finally:
        nginx.kill()
        ports.release()


def outage(cluster: Cluster, collector: Collector, seconds: float) -> None:
    cluster.stop()
    sent, queued, end = 0, 0, time.monotonic() + seconds
    while time.monotonic() < end:
        sent += 1
        queued += "Kestrel-Queued" in collector.request(f"/t/impression/{ticket(str(sent))}").headers
        time.sleep(0.01)
    cluster.start()
    wait_until(lambda: counted(cluster, "acme")[0] >= queued, "the counts", timeout=300)
    print(f"{sent:,} hits in {seconds:g} s, {queued:,} marked as queued, {counted(cluster, 'acme')[0]:,} counted")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", default="1")
    parser.add_argument("--connections", type=int, default=64)
    parser.add_argument("--outage", type=float)
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as name,
        Cluster((folder := Path(name)) / "data", "--partitions", "2") as cluster,
        contextlib.closing(Collector(folder, cluster.dir, "--workers", args.workers)) as collector,
    ):
        if args.outage:
            outage(cluster, collector, args.outage)
        else:
            compare(cluster, collector, folder, args.connections)


if __name__ == "__main__":
    main()
