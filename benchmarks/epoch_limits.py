"""Whether requests about epochs hold up a node at their limits: `python -m benchmarks.epoch_limits [EPOCHS]`.

While each request runs, another process keeps asking every node for a static file, and reports its longest wait.
"""

import asyncio
import http.client
import json
import multiprocessing
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

import msgspec

from kestrel import limits
from kestrel.cluster.records import SHARED
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs.orders import Order, key_of
from kestrel.meta import codec
from kestrel.meta.sqlite import SqliteStore
from tests.cluster import Cluster, wait_until


def longest_waits(gateways: list[str], done: Event, results: Any) -> None:
    def watch(gateway: str) -> float:
        connection, longest = http.client.HTTPConnection(gateway.removeprefix("http://")), 0.0
        while not done.is_set():
            began = time.monotonic()
            connection.request("GET", "/static/shared/icon.svg")
            connection.getresponse().read()
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.002)
        return longest

    with ThreadPoolExecutor() as threads:
        results.put(max(threads.map(watch, gateways)))


def measure(cluster: Cluster, what: str, path: str, body: Any = None) -> None:
    sent = body and json.dumps(body, separators=(",", ":")).encode()
    done, results = multiprocessing.Event(), multiprocessing.SimpleQueue()
    (watcher := multiprocessing.Process(target=longest_waits, args=(cluster.gateways, done, results))).start()
    time.sleep(0.3)
    began = time.monotonic()
    reply = cluster.request("POST" if sent else "GET", path, sent, timeout=600)
    took = time.monotonic() - began
    done.set()
    sizes = f"{len(sent or b'') / limits.MIB:6.1f} MiB in {len(reply.body) / limits.MIB:6.1f} out"
    print(f"{what:42} {reply.status} {sizes} {took:6.2f} s, longest wait {results.get() * 1000:5.0f} ms", flush=True)
    watcher.join()


async def store_orders(path: Path, numbers: range) -> None:
    store = SqliteStore(path)
    for number in numbers:
        order = Order(
            Epoch(number, Rules(tuple(f"p{number}-{n}" for n in range(20)))), activated=True, finished_events=0
        )
        await store.commit({}, {SHARED + key_of(number): codec.wrap(msgspec.json.encode(order))})
    await store.close()


def main() -> None:
    names = [f"{n:024x}" for n in range(limits.RULE_VALUES)]
    addresses = [f"2001:db8::{n >> 16:x}:{n & 0xFFFF:x}" for n in range(limits.RULE_VALUES)]
    lists = dict.fromkeys(("block_publishers", "block_servers", "block_users"), names) | {"block_ips": addresses}
    huge = "x" * (limits.ORDER_BYTES - 100)
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder)) as cluster:

        def newest() -> int:
            epochs = cluster.get("/v1/epochs", timeout=120).json()["epochs"]
            assert epochs[-1]["state"] in ("active", "staged")
            return len(epochs)

        measure(cluster, "Nothing much", "/v1/epochs")
        measure(cluster, "Four lists of a million", "/v1/epochs", {"rules": lists})
        wait_until(newest, timeout=300)
        measure(cluster, "Reading them", "/v1/epochs/2")
        others = [f"10.{n >> 16}.{n >> 8 & 255}.{n & 255}/32" for n in range(limits.RULE_VALUES)]
        measure(cluster, "Removing a million unlisted", "/v1/epochs", {"remove": {"block_ips": others}})
        measure(cluster, "A huge unknown key", "/v1/epochs", {huge: 1})
        measure(cluster, "A huge time", "/v1/epochs", {"rules": {}, "replay_from": huge})
        measure(cluster, "A huge address", "/v1/epochs", {"rules": {"block_ips": [huge]}})
        measure(cluster, "A huge name of a custom rule", "/v1/epochs", {"rules": {"custom": {huge: 1}}})
        measure(cluster, "Ten million parameters", "/v1/epochs", {"rules": {"custom": {"r": [0.5] * 10_000_000}}})
        measure(cluster, "Half a million parameters", "/v1/epochs", {"rules": {"custom": {"r": [0] * 500_000}}})
        first, count = wait_until(newest, timeout=300) + 1, int(sys.argv[1]) if sys.argv[1:] else 20_000
        asyncio.run(store_orders(Path(folder, "meta.sqlite"), range(first, first + count)))
        time.sleep(5)
        for _ in range(2):
            measure(cluster, f"Listing {count:,} epochs", "/v1/epochs")
        measure(cluster, "Their notes", "/v1/epoch-notes")
        edit = {
            "add": {"block_user_agents": ["bot"]},
            "replay_from": int(time.time() - 86_400) * 1000,
            "activate": False,
        }
        measure(cluster, "A replay over them", "/v1/epochs", edit)
        measure(cluster, "Its activation", f"/v1/epochs/{first + count}/activate", {"history_only": False})


if __name__ == "__main__":
    main()
