"""The pause of a resize, as a sender sees it, while `kestrel bench` loads a cluster with one partition.

    python benchmarks/resizing.py --over 6@20 --over 1@50 --nodes 9 --rate 600000 --batch 500 --duration 60s

Ten probes each send one impression after another, and at once again if it is refused. The pause is the longest time in
which none of them was saved. With no `--over`, it watches the whole run. Other flags go to `kestrel bench`.
"""

import argparse
import contextlib
import http.client
import json
import secrets
import subprocess
import sys
import tempfile
import threading
import time
from itertools import pairwise
from pathlib import Path
from urllib.parse import urlsplit

KESTREL = [sys.executable, "-m", "kestrel"]
FLAGS = ["--partitions", "1", "--start-at", "now", "--json", "--no-replay", "--history", "0"]
SHOWN = "ok", "saved_per_s", "refused_percent", "worst_10s", "step"
PROBES = 10
AFTERWARDS_S = 5


def change(text: str) -> tuple[float, str]:
    logs, _, seconds = text.partition("@")
    return float(seconds or 0), logs


def probe(gateway: str, token: str, saved_at: list[float]) -> None:
    connection = http.client.HTTPConnection(urlsplit(gateway).netloc, timeout=30)
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/x-ndjson"}
    with contextlib.suppress(OSError, http.client.HTTPException):
        while True:
            event = {"id": secrets.token_hex(8), "type": "impression", "advertiser": "probe", "campaign": "probe"}
            connection.request("POST", "/v1/events", json.dumps(event | {"time": int(time.time() * 1000)}), headers)
            with connection.getresponse() as response:
                response.read()
                if response.status == http.HTTPStatus.OK:
                    saved_at.append(time.monotonic())
            time.sleep(0.02)


def longest_gap(saved_at: list[float], start: float, end: float) -> float:
    moments = [start, *sorted(each for each in saved_at if start < each < end), end]
    return max(later - earlier for earlier, later in pairwise(moments))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--over", type=change, action="append", default=[], metavar="LOGS[@SECOND]")
    options, flags = parser.parse_known_args()
    saved_at: list[float] = []
    with tempfile.TemporaryDirectory() as folder:
        with subprocess.Popen([*KESTREL, "bench", "--dir", folder, *FLAGS, *flags], stdout=subprocess.PIPE) as bench:
            while bench.poll() is None and not Path(folder, "cluster.json").exists():
                time.sleep(0.1)
            began, cluster = time.monotonic(), json.loads(Path(folder, "cluster.json").read_bytes())
            for gateway in (cluster["gateways"] * PROBES)[:PROBES]:
                threading.Thread(target=probe, args=(gateway, cluster["admin_token"], saved_at), daemon=True).start()
            for second, logs in sorted(options.over):
                time.sleep(max(0.0, began + second - time.monotonic()))
                asked = time.monotonic()
                command = [*KESTREL, "cluster", "spread", "any", "--over", logs, "--dir", folder]
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
                took_s = time.monotonic() - asked
                time.sleep(AFTERWARDS_S)
                pause_s = longest_gap(saved_at, asked, time.monotonic())
                print(f"to {logs} logs in {took_s:.1f} s, with a pause of {pause_s:.2f} s", flush=True)
            figures = json.loads(bench.communicate()[0])
        lines = [line for log in Path(folder, "logs").glob("*.log") for line in log.read_text().splitlines()]
    print(
        *sorted(
            line[14:].replace(" INFO kestrel", "")[:120] for line in lines if "resize" in line or " is to have " in line
        ),
        sep="\n",
    )
    print(f"longest pause {longest_gap(saved_at, saved_at[0], saved_at[-1]):.2f} s", end="; ")
    print(*(f"{name} {figures[name]}" for name in SHOWN if name in figures), sep="; ")
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
