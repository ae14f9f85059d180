"""Measures the questions about the whole network on real nodes.

python -m benchmarks.network load --tls            # streams and ranges, beside `kestrel bench`
python -m benchmarks.network scans --events 2e7    # breakdowns, against DuckDB on the same archive

The readers of the stream come and go every 20 s. So two minutes have each part of a minute with them and without.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import sys
import tempfile
import time
from collections.abc import Callable
from itertools import count
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import psutil

from kestrel.bench.cluster import LocalCluster, local_cluster
from kestrel.bench.events import EventSource, Shape
from kestrel.bench.tls import certify_loopback
from kestrel.client import AsyncClient
from kestrel.client.transport import Request
from kestrel.times import now_ms

MINUTE, DAY = 60_000, 86_400_000
TURN_S = 20
COUNTRIES = [first + second for first in "ABCDEFGH" for second in "ABCDEFGHIJKLMNOP"]


def cpu_s(cluster: LocalCluster) -> float:
    """Of all its processes, those that have ended included."""
    total = 0.0
    for process in psutil.Process(cluster.pid).children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            total += sum(process.cpu_times()[:4])
    return total


def percentiles(values: list[float]) -> dict[str, float]:
    return {f"p{share}": round(float(np.percentile(values, share)), 3) for share in (50, 99, 100)} if values else {}


class Watcher:
    """One reader of the network's stream. It notes when each count of clicks first shows in each window."""

    def __init__(self) -> None:
        self.clicks: dict[str, int] = {}
        self.changed, self.stale = asyncio.Event(), 0

    async def watch(self, client: AsyncClient, top: int) -> None:
        async for message in client.network_reader().stream(top=top):
            self.stale += message["stale"]
            for window in message["windows"][-3:]:
                self.clicks[window["start"]] = sum(
                    t["clicks"] for t in (*window["advertisers"].values(), window["other"])
                )
            self.changed.set()

    async def wait_for(self, start: str, clicks: int, began: float) -> float:
        while self.clicks.get(start, 0) < clicks:
            self.changed.clear()
            await self.changed.wait()
        return time.monotonic() - began


async def probe(
    client: AsyncClient, watchers: list[Watcher], waits: list[float], sent: dict[str, int], end: float
) -> None:
    """Ten a second, each in a future minute that has no other events. The Nth is timed until a stream shows N there."""

    async def one(due: float) -> None:
        minute = (now_ms() + 110_000) // MINUTE * MINUTE
        start = time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime(minute / 1000))
        sent[start] = number = sent.get(start, 0) + 1
        event = {"id": os.urandom(8).hex(), "type": "click", "advertiser": f"probe{random.randrange(100)}"}
        sending = client.call("POST", "/v1/events", [event | {"campaign": "c", "time": minute}])
        waits.extend((await asyncio.gather(sending, *(each.wait_for(start, number, due) for each in watchers)))[1:])

    due = time.monotonic()
    async with asyncio.TaskGroup() as probes:
        while (due := due + random.expovariate(10)) < end:
            await asyncio.sleep(due - time.monotonic())
            probes.create_task(one(due))


async def read_in_turns(
    own: AsyncClient, clients: list[AsyncClient], watchers: list[Watcher], waits: list[float]
) -> None:
    """The readers are there in the first turn, the third and so on. Their coming and going falls within those."""
    sent, began = dict[str, int](), time.monotonic()
    for end in count(began + TURN_S, 2 * TURN_S):
        async with asyncio.TaskGroup() as group:
            pairs = enumerate(zip(watchers, clients, strict=True))
            tasks = [group.create_task(each.watch(client, 100 * (at % 2))) for at, (each, client) in pairs]
            await asyncio.sleep(2)
            await probe(own, watchers, waits, sent, end - 0.5)
            for task in tasks:
                task.cancel()
        await asyncio.sleep(end + TURN_S - time.monotonic())


async def time_ranges(client: AsyncClient, times: dict[str, list[float]]) -> None:
    ranges = {
        "day by minute": (DAY, "minute", 0),
        "90 days by day": (90 * DAY, "day", 0),
        "hour by minute, top 100": (60 * MINUTE, "minute", 100),
        "90 days by day, top 100": (90 * DAY, "day", 100),
    }
    while True:
        for name, (length, step, top) in ranges.items():
            end, began = now_ms() // MINUTE * MINUTE + MINUTE, time.monotonic()
            query = {"all": "true", "from": end - length, "to": end, "step": step, "top": top}
            await client.transport.call(Request("GET", "/v1/counts", query), 60)  # type: ignore[arg-type]
            times.setdefault(name, []).append(time.monotonic() - began)
            await asyncio.sleep(random.uniform(0.5, 1.5))


async def under_load(cluster: LocalCluster, args: argparse.Namespace) -> None:
    access, watchers = cluster.access(), [Watcher() for _ in range(args.readers)]
    command = [sys.executable, "-m", "kestrel", "bench", "--json", "--url", ",".join(access.gateways), *args.bench]
    command += ["--scale", str(args.scale), "--pid", str(cluster.pid), "--lateness", args.lateness, "--ahead", "2m"]
    pipe, environment = asyncio.subprocess.PIPE, os.environ | {"KESTREL_TOKEN": access.token}
    bench = await asyncio.create_subprocess_exec(
        *command, "--duration", f"{args.seconds}s", stdout=pipe, stderr=pipe, env=environment
    )
    assert bench.stderr
    while b"measuring for" not in (line := await bench.stderr.readline()):
        assert line, "the benchmark ended before its load"
    begins = time.mktime(time.strptime(line.split()[-1].decode()[:19], "%Y-%m-%dT%H:%M:%S")) - time.timezone
    waits, times, ca_file = list[float](), dict[str, list[float]](), os.environ.get("KESTREL_CA_FILE")
    async with contextlib.AsyncExitStack() as stack:
        gateways = [access.gateways[number % len(access.gateways)] for number in range(args.readers + 1)]
        own, *clients = [
            await stack.enter_async_context(AsyncClient(each, access.token, ca_file=ca_file)) for each in gateways
        ]
        for client in own, *clients:  # A client's first request imports aiohttp, and holds up this loop.
            await client.call("GET", "/v1/token")
        await asyncio.sleep(begins - time.time())
        tasks = [*map(asyncio.create_task, [read_in_turns(own, clients, watchers, waits), time_ranges(own, times)])]
        done, _ = await asyncio.wait(
            [*tasks, asyncio.create_task(asyncio.sleep(args.seconds))], return_when="FIRST_COMPLETED"
        )
        for task in done:
            task.result()
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    print(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores, {args.readers} readers")
    print("freshness of the network's streams, in s:", percentiles(waits), f"of {len(waits)}")
    print("stale messages:", sum(each.stale for each in watchers))
    for name, own_times in times.items():
        print(f"{name}, in s: first {own_times[0]:.3f}, then", percentiles(own_times[1:]), f"of {len(own_times) - 1}")
    figures = json.loads((await bench.communicate())[0])
    print({name: value for name, value in figures.items() if name.startswith(("ok", "fresh", "ack", "saved", "worst"))})
    for turn, name in enumerate(["with", "without"]):
        p99s = [row["freshness_p99_ms"] for row in figures["over_time"] if row["second"] // TURN_S % 2 == turn]
        print(f"the other streams' p99 in each 10 s {name} readers, in ms: {p99s}")


class WithFields(EventSource):
    def _ending(self) -> str:
        country, device = self.rng.choice(COUNTRIES), self.rng.choice(["tv", "phone", "desktop"])
        return f'","slot":"top-{self.rng.integers(50)}","country":"{country}","device":"{device}","price":0.0021}}\n'


async def fill(client: AsyncClient, events: int, start: int) -> None:
    """Half an hour of late events, with users that nearly all differ."""
    source, receipts = WithFields(Shape(), 1), set()
    for first in range(0, events, 20_000):
        times = start + (first + np.arange(20_000)) * 30 * MINUTE // events
        body = source.render(source.draw(times)).body(0, len(times))
        request = Request("POST", "/v1/events", body=bytes(body), content_type="application/x-ndjson")
        while (reply := await client.transport.exchange(request)).status >= 300:
            await asyncio.sleep(0.3)
        receipts.add(reply.json()["receipt"])
    for receipt in receipts - {None}:
        while not (await client.call("GET", f"/v1/receipts/{receipt}"))["saved"]:
            await asyncio.sleep(0.5)


def in_duckdb(files: list[str], by: str, counts_users: bool) -> list[tuple[Any, ...]]:
    """It trusts the stored verdicts, and tests no range of times."""
    key = by if by == "publisher" else f"extra ->> '{by}'"
    counts = "count(*) FILTER (type = 'impression'), count(*) FILTER (type = 'click')"
    users = ", count(DISTINCT \"user\") FILTER (type = 'impression')" if counts_users else ""
    source, connection = "read_parquet($files) WHERE NOT duplicate", duckdb.connect(config={"threads": 1})
    query = f"SELECT {key} AS key, {counts}{users} FROM {source} GROUP BY key ORDER BY count(*) DESC, key LIMIT 100"
    rows = connection.execute(query, {"files": files}).fetchall()
    whole = f"SELECT count(DISTINCT \"user\") FROM {source} AND type = 'impression'"
    return rows + (connection.execute(whole, {"files": files}).fetchall() if counts_users else [])


async def scans(cluster: LocalCluster, args: argparse.Namespace) -> None:
    """Kestrel's CPU time is that of the whole cluster, with what it takes when idle."""
    start = now_ms() // MINUTE * MINUTE - DAY
    async with AsyncClient((access := cluster.access()).gateways, access.token, timeout=600) as client:
        await fill(client, args.events, start)
        await asyncio.sleep(20)  # For compaction.
        before = cpu_s(cluster)
        await asyncio.sleep(10)
        idle = (cpu_s(cluster) - before) / 10
        for by, distinct in ("country", None), ("publisher", "user"), ("country", "user"):
            for _ in range(3):
                before, began = cpu_s(cluster), time.monotonic()
                answer = await client.breakdown([by], start, start + DAY // 2, distinct=distinct)
                ours, took = cpu_s(cluster) - before, time.monotonic() - began
                files = {path.name: str(path) for path in cluster.directory.glob("n0/**/*.parquet")}
                listed = json.dumps(await client.call("GET", "/v1/files"))
                theirs, right = timed(
                    in_duckdb, [path for name, path in files.items() if name in listed], by, bool(distinct)
                )
                rows = [
                    (row[by], row["impressions"], row["clicks"], *([row["users"]] if distinct else []))
                    for row in answer["rows"]
                ]
                assert rows + ([(answer["users"],)] if distinct else []) == right, "the answers differ"
                print(
                    f"by {by}, distinct {distinct}: {ours:.2f} CPU-s in {took:.1f} s, of which {idle * took:.2f} idle; "
                    f"DuckDB {theirs:.2f} CPU-s; "
                    f"{theirs / ours:.1f} times; {answer.get('users', 0):,} users; load {os.getloadavg()[0]:.0f}",
                    flush=True,
                )


def timed(job: Callable[..., Any], *arguments: Any) -> tuple[float, Any]:
    began, result = time.process_time(), job(*arguments)
    return time.process_time() - began, result


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["load", "scans"])
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--readers", type=int, default=10, help="every other one follows the top 100")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--lateness", default="10s")
    parser.add_argument("--events", type=lambda text: int(float(text)), default=20_000_000)
    parser.add_argument("--nodes", default="3")
    parser.add_argument("--port", default="13500")
    parser.add_argument("--tls", action="store_true", help="for load")
    args, rest = parser.parse_known_args()
    args.bench = rest
    with tempfile.TemporaryDirectory() as folder:
        flags = ["--port", args.port, "--nodes", args.nodes, "--lateness", args.lateness]
        flags += certify_loopback(Path(folder)) if args.tls else []
        async with local_cluster(Path(folder), flags) as cluster:
            await (under_load if args.what == "load" else scans)(cluster, args)


if __name__ == "__main__":
    asyncio.run(main())
