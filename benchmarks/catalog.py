"""Runs a cluster on loopback that lists as many files as 100 days at full size, and disturbs it under load.

python -m benchmarks.catalog              # three nodes, each of which holds every file
python -m benchmarks.catalog --days 0     # for comparison
python -m benchmarks.catalog --archive s3://BUCKET/PREFIX     # with AWS_* variables for a test server
python -m benchmarks.catalog --rate 4e6 --whale 0.5 --archive-rows 230e6     # ten times as much, in joined archives

The catalog gives each archive its millions of records, so that compaction and replays plan as they would. On the disk
it is a link to a file of one expired record. `turns/` reports each phase's longest turns of any node's loop.
"""

import argparse
import asyncio
import json
import os
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count, product
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks import history, seeding
from kestrel.backup.work import for_each
from kestrel.bench.events import EventSource
from kestrel.counting.epoch import Rules
from kestrel.names import partition_of
from kestrel.settings import DAY_MINUTES, MINUTE_MS, Settings
from kestrel.storage.bucket import Bucket
from kestrel.timeline.files import FileRef
from tests.cluster import KESTREL, Cluster, event, wait_until
from tests.serving.reading import save

STRIPE_RATE = 300_000
"""A partition's history has a share for each so many events a second."""
LINKS = 60_000
"""To one file. Ext4 allows few more."""
SUFFIXES = {"archive": ".parquet", "index": ".index", "block": ".block"}


def originals(folder: Path) -> dict[str, tuple[FileRef, bytes]]:
    partition, source = history.Partition(str(folder), Settings(), Rules()), EventSource(history.PARTITION, 1)
    ((size, rows),) = history.rows_of(source, source.draw(np.array([MINUTE_MS])))
    partition.append(MINUTE_MS, size, rows, events=True)
    partition.append(60 * MINUTE_MS)
    partition.step()
    return {ref.kind: (ref, partition.store.path(ref.name).read_bytes()) for ref in partition.timeline.files.values()}


def catalog(tiny: dict[str, FileRef], partition: int, first: int, args: argparse.Namespace) -> Iterator[FileRef]:
    """The large advertiser is in partition 0."""
    rate = args.rate * ((1 - args.whale) / args.partitions + args.whale * (partition == 0))
    days, rows, shares = args.days, int(args.archive_rows), -(-int(rate) // STRIPE_RATE)
    in_day = int(rate * 86_400) // rows // shares
    for number, share in product(range(days * in_day), range(shares)):
        start, end = (first + at * DAY_MINUTES // in_day for at in (number, number + 1))
        place = {"start": start, "end": end, "first": (number + 1) << 20, "last": ((number + 2) << 20) - 1}
        for kind in "archive", "index":
            name = f"{partition}/{start:08x}-{number * shares + share:020}{SUFFIXES[kind]}"
            own = (share, shares) if shares > 1 else None
            yield replace(tiny[kind], name=name, rows=rows, level=2, share=own, **place)
    for day in range(first, first + days * DAY_MINUTES, DAY_MINUTES):
        yield replace(tiny["block"], name=f"{partition}/{day:x}.block", rows=2**25, start=day, end=day + DAY_MINUTES)


def seed(cluster: Cluster, folder: Path, first: int, args: argparse.Namespace) -> None:
    seeding.skip_positions("--dir", str(cluster.dir))
    cluster.wait_healthy()
    url = args.archive and f"{args.archive}/{cluster.status()['cluster']}"
    time.sleep(1)
    cluster.stop()
    tiny, nodes = originals(folder / "originals"), tuple(node["name"] for node in cluster.nodes)
    files = {
        partition: [
            replace(ref, bucket=url) if url and ref.kind != "block" else replace(ref, holders=nodes)
            for ref in catalog({kind: ref for kind, (ref, _) in tiny.items()}, partition, first, args)
        ]
        for partition in range(args.partitions)
    }
    for node in map(cluster.node_dir, nodes):
        seeding.adopt(node, files.__getitem__)
        for partition, refs in files.items():
            (node / "files" / str(partition)).mkdir(parents=True, exist_ok=True)
            linked: dict[tuple[str, int], str] = {}
            for number, ref in enumerate(ref for ref in refs if ref.holders):
                path = f"{node}/files/{ref.name}"
                if path == (original := linked.setdefault((ref.kind, number // LINKS), path)):
                    Path(path).write_bytes(tiny[ref.kind][1])
                else:
                    os.link(original, path)
    objects = (ref for refs in files.values() for ref in refs if ref.bucket)
    asyncio.run(for_each(objects, lambda ref: Bucket(url).swap(ref.name, tiny[ref.kind][1], None), 32))
    print(f"{sum(map(len, files.values())):,} files, {len(files[0]):,} of them in partition 0", flush=True)


def print_turns(since: float) -> None:
    """The longest of each kind."""
    longest: dict[str, int] = {}
    for line in Path(os.environ["KESTREL_TURNS"]).read_text().splitlines():
        when, milliseconds, stack = line.split(" ", 2)
        if float(when) >= since:
            longest[stack] = max(longest.get(stack, 0), int(milliseconds))
    for stack in sorted(longest, key=longest.__getitem__, reverse=True)[:6]:
        print(f"    a turn of {longest[stack]} ms: {stack}", flush=True)


def advertiser_of(partition: int, partitions: int) -> str:
    return next(name for name in map(str, count()) if partition_of(name, partitions) == partition)


def time_readers(cluster: Cluster, advertiser: str, first: int) -> None:
    month = {"advertiser": advertiser, "from": first * MINUTE_MS, "to": (first + 30 * DAY_MINUTES) * MINUTE_MS}
    cluster.request("PUT", f"/v1/advertisers/{advertiser}/rates", {"currency": "USD", "cpc": "1"})
    for title, ask in {
        "a month's read": lambda: cluster.get("/v1/counts", month | {"step": "day"}, timeout=120),
        "an invoice": lambda: cluster.post("/v1/invoices", month, timeout=120),
    }.items():
        began, reply = time.monotonic(), ask()
        print(f"{title}: status {reply.status} after {time.monotonic() - began:.2f} s", flush=True)


def probes(now: float) -> list[dict[str, object]]:
    """Some for every partition."""
    return [event(f"probe {now} {number}", f"probe{number}") for number in range(40)]


@contextmanager
def probing(cluster: Cluster, title: str, node: int) -> Iterator[None]:
    """Times requests that reach every partition. An event that is saved is visible."""
    waits, ended = [], threading.Event()

    def probe() -> None:
        while not ended.wait(0.02):
            events = probes(began := time.monotonic())
            while cluster.send(events, node=node).status != 200 and not ended.wait(0.02):
                pass
            waits.append(1000 * (time.monotonic() - began))

    def cpu() -> float:
        return sum(psutil.Process(cluster.pid(node)).cpu_times()[:2])

    thread, began, used = threading.Thread(target=probe), time.monotonic(), cpu()
    since = time.time()
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()
    took, (p50, p99, longest) = time.monotonic() - began, np.percentile(waits, (50, 99, 100))
    print(
        f"{title}: {took:.1f} s; saved after {p50:.0f} ms, p99 {p99:.0f}, longest {longest:.0f};"
        f" a node uses {(cpu() - used) / took:.2f} cores",
        flush=True,
    )
    print_turns(since)


def disturb(cluster: Cluster, folder: Path, first: int, seconds: int, advertiser: str) -> None:
    with probing(cluster, "checkpoints, compaction and the collector", 0):
        time.sleep(2 * seconds)
    with probing(cluster, "status five times a second, and the list of files", 0):
        cluster.get("/v1/files", node=1, timeout=120)
        for _ in range(5 * seconds):
            cluster.status(1)
            time.sleep(0.2)
    with probing(cluster, "readers", 0):
        save(cluster, [event("the first that a replay finds", advertiser, time=first * MINUTE_MS)])
        time_readers(cluster, advertiser, first)
    with probing(cluster, "a replay", 0):
        order = {"rules": {"block_publishers": ["p1"]}, "replay_from": first * MINUTE_MS, "activate": False}
        epoch = f"/v1/epochs/{cluster.post('/v1/epochs', order).json()['epoch']}"
        began, started = time.monotonic(), None
        while (waited := time.monotonic() - began) < seconds:
            done = cluster.get(epoch).json()["events_done"]
            started = started or (waited if done else None)
            time.sleep(0.2)
        print(f"the replay shows progress after {started:.1f} s" if started else "the replay shows no progress")
        cluster.post(f"{epoch}/cancel")
    with probing(cluster, "a backup", 0), suppress(subprocess.TimeoutExpired):
        cluster.cli("backup", str(folder / "backup"), timeout=seconds)
    print(f"it copied {sum(len(names) for *_, names in os.walk(folder / 'backup')):,} files")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--days", type=int, default=100)
    parser.add_argument("--partitions", type=int, default=6)
    parser.add_argument("--rate", type=float, default=400_000, help="events a second in the history")
    parser.add_argument("--whale", type=float, default=0, help="one advertiser's share of them; it gets two stripes")
    parser.add_argument("--archive-rows", type=float, default=24e6)
    parser.add_argument("--archive", default="")
    parser.add_argument("--scale", default="0.25", help="of the standard load")
    parser.add_argument("--seconds", type=int, default=15, help="for each disturbance")
    args = parser.parse_args()
    first = (int(time.time()) // 86_400 - args.days - 2) * DAY_MINUTES
    flags = ["--partitions", str(args.partitions), "--lateness", "10s", "--ahead", "5s", "--retention", "110d"]
    flags += ["--archive", args.archive] if args.archive else []
    with TemporaryDirectory() as name, Cluster(Path(name, "cluster"), *flags) as cluster:
        seed(cluster, Path(name), first, args)
        os.environ["PYTHONPATH"] = str(Path(__file__).parent / "turns")
        os.environ["KESTREL_TURNS"] = f"{name}/turns"
        Path(name, "turns").touch()
        began, advertiser = time.monotonic(), advertiser_of(0, args.partitions)
        with ThreadPoolExecutor() as threads:
            starting = threads.submit(cluster.start, timeout=600)
            wait_until(lambda: cluster.send(probes(began), node=0).status == 200, "the first save", 600)
            print(f"all nodes restarted, and saved events after {time.monotonic() - began:.1f} s", flush=True)
            starting.result()
        print(f"they had found their files after {time.monotonic() - began:.1f} s", flush=True)
        print_turns(0)
        print(f"a node has {psutil.Process(cluster.pid(0)).memory_info().rss >> 20:,} MiB in memory", flush=True)
        if args.whale:
            cluster.post("/v1/spread", {"advertiser": advertiser, "over": 2})
            wait_until(lambda: cluster.status()["partitions"][0]["logs"] == 2, "the stripes to open")
        start = int(time.time()) + 20
        load = ["--url", ",".join(cluster.gateways), "--scale", args.scale, "--no-replay", "--history", "0", "--json"]
        load += ["--warm-up", "5s", "--start-at", f"{start}000", "--duration", f"{5 * args.seconds + 3}s"]
        environment = os.environ | {"KESTREL_TOKEN": cluster.admin_token}
        with subprocess.Popen([*KESTREL, "bench", *load], env=environment, stdout=subprocess.PIPE) as bench:
            time.sleep(start - time.time())
            disturb(cluster, Path(name), first, args.seconds, advertiser)
            figures = json.loads(bench.communicate()[0])
        print({name: value for name, value in figures.items() if name.startswith(("fresh", "read", "wrong"))})
        victim = cluster.index(cluster.leader(0))
        with probing(cluster, "a leader is killed", (victim + 1) % 3):
            cluster.kill(victim)
            time.sleep(5)
        with probing(cluster, "it restarts, until it is healthy", (victim + 1) % 3):
            cluster.restart(victim)
            wait_until(lambda: cluster.get("/healthz", node=victim).status == 200, "the restart", 300)
        with probing(cluster, "leaders move back, and `kestrel cluster wait`", (victim + 1) % 3):
            print(cluster.cli("cluster", "wait", "--timeout", "10m", timeout=700).stdout.splitlines()[-1])
            time.sleep(args.seconds)
        print(*(problem["what"] for problem in cluster.status()["problems"]), sep="\n")


if __name__ == "__main__":
    main()
