"""How a new cluster of six partitions meets a load by itself: what it spreads and when, and how fresh it then is.

    python -m benchmarks.surge --nodes 12 --tls --rate 1.6e6 --whale 0.5 --senders 4800 --warm-up 30s --duration 30s
    python -m benchmarks.surge --nodes 12 --tls --rate 4e5 --step 8e5 --step-at 5s --duration 50s

All flags go to `kestrel bench`, which checks every count.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks import scrapes
from kestrel.bench import tls

FLAGS = "--json --partitions 6 --start-at now"
SHOWN = "ok", "saved_per_s", "refused_percent", "freshness_ms", "worst_10s_largest", "worst_10s_others", "step"
DECISIONS = "needs .* cores|planning a resize|ids after a load|resized to|for slow"
WAITS = "wait_seconds|sync_seconds|refused"
LOOK_EVERY_S = 5


def loops_s(folder: Path) -> list[float]:
    """The CPU time of each node's main thread."""
    try:
        nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
        pids = [node["pid"] for node in nodes]
        return [sum(each[1:]) for pid in pids for each in psutil.Process(pid).threads() if each.id == pid]
    except (OSError, psutil.Error):
        return []


def idle_percent() -> int:
    """Of the cores that this process may use, since the last call."""
    every, own = psutil.cpu_times_percent(percpu=True), os.sched_getaffinity(0)
    return round(sum(every[core].idle for core in own) / len(own))


def scrape(folder: Path) -> dict[str, float]:
    if (certificate := tls.files_in(folder)[0]).exists():
        os.environ[tls.CA_VARIABLE] = str(certificate)
    listing = folder / "cluster.json"
    return scrapes.scrape(json.loads(listing.read_text())["gateways"]) if listing.exists() else {}


def main() -> int:
    with tempfile.TemporaryDirectory(prefix="kestrel-surge-") as name, tempfile.TemporaryFile() as output:
        folder, before, looks, totals = Path(name), [], [], {}
        command = [sys.executable, "-m", "kestrel", "bench", "--dir", name, *FLAGS.split(), *sys.argv[1:]]
        with subprocess.Popen(command, stdout=output) as bench:
            while bench.poll() is None:
                time.sleep(LOOK_EVERY_S)
                after = loops_s(folder)
                busy = [round(100 * (new - old) / LOOK_EVERY_S) for old, new in zip(before, after, strict=False)]
                looks.append((sum(busy), busy, idle_percent()))
                before, totals = after, scrape(folder) or totals
        lines = [line for log in folder.glob("logs/*.log") for line in log.read_text().splitlines()]
        output.seek(0)
        figures = json.load(output)
    print(
        *sorted(re.sub(r"^\S{11}(\S{10}).*?: ", r"\1 ", each) for each in lines if re.search(DECISIONS, each)), sep="\n"
    )
    print("loops in percent, in the third busiest look: {1}, with {2}% of cores idle".format(*sorted(looks)[-3]))
    print(*scrapes.lines(totals, WAITS), sep="\n")
    print("p99 over time:", *(each["freshness_p99_ms"] for each in figures["over_time"]))
    print(*(f"{name} {figures.get(name)}" for name in (*SHOWN, "generator")), sep="; ")
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
