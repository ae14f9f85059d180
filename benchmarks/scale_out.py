"""Replays billions of events from a bucket, on a cluster that you have started. It replaces the cluster's rules.

python -m benchmarks.scale_out write s3://B/P --shard 0/200    # once for each shard, on any machines
python -m benchmarks.scale_out prepare                         # on a new, running cluster
python -m benchmarks.scale_out adopt s3://B/P NODE_FOLDER...   # on each machine, with all nodes stopped
python -m benchmarks.scale_out replay NODE_URL...              # beside `kestrel bench --no-replay`
python -m benchmarks.scale_out compare s3://B/P                # activates a replay, and recounts a sample in DuckDB

The history has the standard load's events at its density, in the files that steps and compaction would have left.
It has no counts until a replay is activated. Several buckets, with commas between them, take the files in turn.
KESTREL_URL and KESTREL_TOKEN name the cluster.
"""

import argparse
import asyncio
import json
import os
import random
import re
import time
import urllib.request
from collections import Counter
from collections.abc import AsyncIterator
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import msgspec
import numpy as np

from benchmarks import seeding
from benchmarks.history import rows_of
from checks import duckdb_recount
from kestrel.archive import index
from kestrel.archive.layout import write_archive
from kestrel.archive.records import Packer
from kestrel.archive.splice import splice
from kestrel.bench.events import EventSource, Shape, advertiser_name
from kestrel.bench.rules import FIXED
from kestrel.counting.columns import Columns
from kestrel.counting.decode import partition_of
from kestrel.counting.versions import NEWEST, duplicates_version
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.storage.bucket import PART_BYTES, Bucket
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.workers.memory import keep_freed_memory

STEP_MS = 30_000
RESENT = 0.01
DAYS_AGO = 10
SHAPE = Shape()


class Campaigns:
    """One partition's, with the standard load's skew."""

    def __init__(self, partition: int, partitions: int) -> None:
        homes = np.array([partition_of(advertiser_name(each), partitions) for each in range(SHAPE.advertisers)])
        weights = 1 / np.arange(1, SHAPE.campaigns + 1)
        self._own = np.flatnonzero(homes[np.arange(SHAPE.campaigns) % SHAPE.advertisers] == partition)
        self.share = weights[self._own].sum() / weights.sum()
        self._weights = weights[self._own] / weights[self._own].sum()

    def draw(self, rng: np.random.Generator, count: int) -> np.ndarray:
        return rng.permutation(np.repeat(self._own, rng.multinomial(count, self._weights)))


def first_minute() -> int:
    return (int(time.time()) // 86_400 - DAYS_AGO) * DAY_MINUTES


def write(args: argparse.Namespace) -> None:
    keep_freed_memory()
    shard, shards = map(int, args.shard.split("/"))
    minutes, buckets = round(args.events / args.rate / 60), args.buckets.split(",")
    campaigns = [Campaigns(partition, args.partitions) for partition in range(args.partitions)]
    archives = [
        (partition, span)
        for partition, own in enumerate(campaigns)
        for span in pairwise(np.linspace(0, minutes, max(1, round(own.share * args.events / args.rows)) + 1, dtype=int))
    ]
    written: list[FileRef] = []
    for number, (partition, (start, end)) in list(enumerate(archives))[shard::shards]:
        source = EventSource(SHAPE, 1, phase=number)
        source.campaigns = campaigns[partition]
        count = int(campaigns[partition].share * args.rate * STEP_MS / 1000)
        with TemporaryDirectory() as folder:
            store, steps = FileStore(folder), range(start * MINUTE_MS // STEP_MS, end * MINUTE_MS // STEP_MS)
            files = splice(store, partition, [write_step(store, partition, source, at, count) for at in steps], 2)
            for file in files:
                written.append(msgspec.structs.replace(file, bucket=buckets[number % len(buckets)]))
                asyncio.run(Bucket(written[-1].bucket).put(file, chunks_of(store.path(file.name))))
    asyncio.run(Bucket(buckets[0]).swap(f"lists/{shard}", msgspec.msgpack.encode(written), None))


def write_step(store: FileStore, partition: int, source: EventSource, step: int, count: int) -> FileRef:
    new = int(count * (1 - RESENT))
    events = source.draw(first_minute() * MINUTE_MS + step * STEP_MS + np.arange(new) * STEP_MS // new)
    order = np.sort(np.append(np.arange(new), source.rng.integers(0, new, count - new)))
    packer, position = Packer(count, b""), 1000 + step * count
    for size, rows in rows_of(source, events.take(order)):
        packer.add(Columns.from_rows(rows), np.arange(position, position := position + size))
    records = packer.finish()
    records.duplicate[1:] = order[1:] == order[:-1]
    return write_archive(store, partition, records, np.arange(count), duplicates_version(NEWEST), index.LEAN_BITS)[0]


async def chunks_of(path: Path) -> AsyncIterator[bytes]:
    with path.open("rb") as file:
        while chunk := file.read(PART_BYTES):
            yield chunk


def history(buckets: str) -> list[FileRef]:
    async def lists() -> list[tuple[bytes, object]]:
        bucket = Bucket(buckets.split(",")[0])
        return await asyncio.gather(*map(bucket.get, sorted(await bucket.sizes("lists"))))

    return [file for each, _ in asyncio.run(lists()) for file in msgspec.msgpack.decode(each, type=list[FileRef])]


def adopt(args: argparse.Namespace) -> None:
    files = history(args.buckets)
    for node in args.nodes:
        seeding.adopt(node, lambda partition: (file for file in files if file.name.startswith(f"{partition}/")))
    records = sum(file.rows for file in files if file.kind == "archive")
    print(f"{records:,} events in {len(files)} objects of {sum(file.size for file in files):,} bytes")


def call(path: str, body: Any = None) -> Any:
    url, data = os.environ["KESTREL_URL"].split(",")[0], None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {os.environ['KESTREL_TOKEN']}", "Content-Type": "application/json"}
    with urllib.request.urlopen(urllib.request.Request(f"{url}/v1/{path}", data, headers), timeout=60) as response:
        return json.load(response)


def traffic(nodes: list[str]) -> Counter[str]:
    total: Counter[str] = Counter()
    for url in nodes:
        with urllib.request.urlopen(f"{url}/metrics", timeout=60) as response:
            for name, value in re.findall(r"^kestrel_(bucket_\w+)_total (\S+)", response.read().decode(), re.M):
                total[name] += int(float(value))
    return total


def begin(activate: bool) -> str:
    order = {"rules": FIXED.document(), "replay_from": first_minute() * MINUTE_MS, "activate": activate}
    return f"epochs/{call('epochs', order)['epoch']}"


def replay(args: argparse.Namespace) -> None:
    """One replay after another. The rate includes ordering and cancelling them."""
    before, began, events = traffic(args.nodes), time.monotonic(), 0
    while time.monotonic() < began + args.seconds:
        epoch, ordered, course = begin(activate=False), time.monotonic(), {}
        while (status := call(epoch))["state"] == "replaying" and time.monotonic() < began + args.seconds:
            course.setdefault(int(time.monotonic() - ordered), status["events_done"] // 1_000_000)
            time.sleep(0.2)
        events += status["events_done"]
        took, waiting = time.monotonic() - ordered, status.get("waiting") or ""
        print(f"{status['state']}, {status['events_done']:,} events in {took:.1f} s {waiting}", flush=True)
        print("  millions by each second:", *course.values(), flush=True)
        call(f"{epoch}/cancel", {})
    took, used = time.monotonic() - began, traffic(args.nodes) - before
    print(f"{events / took / 1e6:.1f} million events a second for {took:.0f} s; {dict(used)}")
    print(f"{used['bucket_read_bytes'] / events:.2f} bytes for each event")


def compare(args: argparse.Namespace) -> None:
    epoch = begin(activate=True)
    while call(epoch)["state"] != "active":
        time.sleep(0.5)
    api = duckdb_recount.Api(os.environ["KESTREL_URL"].split(",")[0], os.environ["KESTREL_TOKEN"])
    settings, totals = call("status")["settings"], Counter()
    names = sorted(map(advertiser_name, range(SHAPE.advertisers)))
    for file in random.sample([file for file in history(args.buckets) if file.kind == "archive"], args.samples):
        partition, minute = int(file.name.partition("/")[0]), random.randrange(file.start, file.end)
        listed = [name for name in names if partition_of(name, settings["partitions"]) == partition]
        with TemporaryDirectory() as folder:
            (path := Path(folder, "sample.parquet")).write_bytes(Bucket(file.bucket).read_now(file, 0, file.size))
            margin = settings["dedup_window_ms"] // MINUTE_MS
            task = duckdb_recount.Task(api, [str(path)], margin, minute, minute + 1, "", None, listed)
            compared, differences = duckdb_recount.check(task)
        totals += compared
        print(file.name, dict(compared), *differences, flush=True)
    print(f"{totals['events']:,} events compared; {totals['different']} windows differ")
    raise SystemExit(int(bool(totals["different"]) or not totals["events"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    parsers = {run: commands.add_parser(run.__name__) for run in (write, adopt, replay, compare)}
    for run, each in parsers.items():
        each.set_defaults(run=run)
        if run is not replay:
            each.add_argument("buckets")
    commands.add_parser("prepare").set_defaults(run=lambda _: seeding.skip_positions())
    parsers[write].add_argument("--shard", default="0/1")
    parsers[write].add_argument("--events", type=float, default=5e9)
    parsers[write].add_argument("--rate", type=float, default=400_000, help="events a second of history")
    parsers[write].add_argument("--rows", type=float, default=25e6, help="in each archive")
    parsers[write].add_argument("--partitions", type=int, default=12)
    parsers[adopt].add_argument("nodes", type=Path, nargs="+")
    parsers[replay].add_argument("nodes", nargs="*", help="the URLs of all nodes, for their traffic with the bucket")
    parsers[replay].add_argument("--seconds", type=float, default=60)
    parsers[compare].add_argument("--samples", type=int, default=3, help="each is one minute of one partition")
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
