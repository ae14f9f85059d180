"""Spend for 120,000 campaigns on three nodes: `python -m tests.billing.measure_spend [EVENTS_PER_SECOND]`.

Every campaign has events in each of the last hours and in every open minute. Live events go on meanwhile, and one in a
hundred is up to nine minutes old. Acknowledgements and a reader's ages are compared with and without the polling.
"""

import multiprocessing
import random
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from kestrel.times import now_ms, parse_time
from tests.cluster import Cluster, wait_until
from tests.serving.reading import MINUTE, ok, this_minute

ADVERTISERS, CAMPAIGNS, BATCH, PHASE_S = 12_000, 10, 2000, 30
ZONES = "UTC", "America/New_York", "Europe/Berlin", "Asia/Kolkata", "Asia/Tokyo"
LINE = b'{"id":"%d","type":"impression","advertiser":"advertiser-%d","campaign":"campaign-%d","time":%d}\n'


def send(cluster: Cluster, campaigns_and_times: list[tuple[int, int]], node: int = 0) -> None:
    body = b"".join(LINE % (random.getrandbits(60), n // CAMPAIGNS, n, at) for n, at in campaigns_and_times)
    headers = {"Content-Type": "application/x-ndjson"}
    wait_until(lambda: cluster.post("/v1/events", body, headers=headers, node=node).status < 300)


def live(cluster: Cluster, node: int, rate: float, until: float) -> None:
    due = time.monotonic()
    while time.monotonic() < until:
        now, ages = now_ms(), [0 if n % 100 else random.randrange(9 * MINUTE) for n in range(BATCH)]
        send(cluster, [(random.randrange(ADVERTISERS * CAMPAIGNS), now - age) for age in ages], node)
        time.sleep(max(0, (due := due + BATCH / rate) - time.monotonic()))


def watch(cluster: Cluster, label: str, until: float) -> None:
    acknowledged, ages = [], []
    while (began := time.monotonic()) < until:
        send(cluster, [(random.randrange(ADVERTISERS * CAMPAIGNS), now_ms()) for _ in range(20)])
        acknowledged.append(1000 * (time.monotonic() - began))
        query = {"advertiser": f"advertiser-{len(ages)}", "from": this_minute(), "to": this_minute() + MINUTE}
        as_of = ok(cluster.get("/v1/counts", query))["as_of"]
        ages.append(now_ms() - parse_time(as_of))
        time.sleep(0.02)
    print(f"{label}: acknowledged in {spread(acknowledged)}; counts aged {spread(ages)}", flush=True)


class Head(msgspec.Struct):
    as_of: str
    cursor: str
    unknown: list[str]


def poll(cluster: Cluster, label: str, until: float, follows: bool) -> None:
    took, ages, query = [], [], {}
    while (began := time.monotonic()) < until:
        body, arrived = cluster.get("/v1/spend", query).body, now_ms()
        took.append(1000 * (time.monotonic() - began))
        head = msgspec.json.decode(body, type=Head)
        assert not head.unknown
        ages.append(arrived - parse_time(head.as_of))
        query = {"after": head.cursor} if follows else {}
    print(
        f"{label}: {len(took)} answers of {len(body) / 1e6:.1f} MB in {spread(took)}; aged {spread(ages)}", flush=True
    )


def spread(values: list[float]) -> str:
    cuts = statistics.quantiles(values, n=100, method="inclusive")
    return f"{cuts[49]:.0f} / {cuts[98]:.0f} / {max(values):.0f} ms"


def main(cluster: Cluster, rate: float) -> None:
    def set_rates(number: int) -> None:
        own = {f"campaign-{number * CAMPAIGNS + n}": {"cpm": f"{n + 1}.25"} for n in range(3)}
        rates = {"currency": "USD", "tz": ZONES[number % len(ZONES)], "cpm": "2.50", "cpc": "0.40", "campaigns": own}
        ok(cluster.request("PUT", f"/v1/advertisers/advertiser-{number}/rates", rates))

    with ThreadPoolExecutor(16) as pool:
        began = time.monotonic()
        list(pool.map(set_rates, range(ADVERTISERS)))
        print(f"set the rates in {time.monotonic() - began:.1f} s")
    for age in *range(24 * 60, 0, -60), *range(9, -1, -1):
        send(cluster, [(n, now_ms() - age * MINUTE) for n in range(ADVERTISERS * CAMPAIGNS)])
    wait_until(lambda: not cluster.status()["summary"]["pending_events"], timeout=300)
    end = time.monotonic() + 4 * PHASE_S + 20
    senders = [multiprocessing.Process(target=live, args=(cluster, node, rate / 3, end)) for node in range(3)]
    for sender in senders:
        sender.start()
    began, answer = time.monotonic(), cluster.get("/v1/spend")
    took, campaigns = time.monotonic() - began, sum(len(each["campaigns"]) for each in ok(answer)["advertisers"])
    print(f"first answer: {campaigns:,} campaigns in {took:.1f} s. Then median / 99th percentile / longest:")
    for label, follows in ("no polling", None), ("whole answers", False), ("with after", True), ("no polling", None):
        until = time.monotonic() + PHASE_S
        (watcher := multiprocessing.Process(target=watch, args=(cluster, label, until))).start()
        if follows is not None:
            cluster.get("/v1/spend")
            poll(cluster, label, until, follows)
        watcher.join()
    for sender in senders:
        sender.join()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), "--partitions", "6") as started:
        main(started, float(sys.argv[1]) if sys.argv[1:] else 100_000)
