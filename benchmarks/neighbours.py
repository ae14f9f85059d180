"""How soon the Python client's other events show on a stream while one partition is dead or overloaded.

    python -m benchmarks.neighbours dead|flood [--tls]

Each sender mixes one partition's advertisers with those of the partitions that the fault leaves alone. `dead` kills two
of that partition's nodes. `flood` has other clients send to one of its advertisers as fast as they can.
"""

import argparse
import asyncio
import json
import os
import random
import tempfile
import time
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

import numpy as np

from kestrel.bench import tls
from kestrel.bench.cluster import local_cluster
from kestrel.bench.processes import in_process
from kestrel.client import AsyncClient
from kestrel.client.access import Access
from kestrel.client.delivery import Parcel
from kestrel.client.errors import Undelivered
from kestrel.names import partition_of

PARTITIONS, BEFORE_S, AFTER_S, TICK_S = 6, 5.0, 4.0, 0.02
FLOOD_EVENTS = 4000


def advertisers(partitions: set[int]) -> list[str]:
    return [name for n in range(600) if partition_of(name := f"a{n}", PARTITIONS) in partitions]


def event(name: str, advertiser: str) -> dict[str, object]:
    return {"id": name, "type": "impression", "advertiser": advertiser, "campaign": "c", "time": int(time.time() * 1e3)}


async def send(access: Access, healthy: set[int], start: float, end: float) -> list[str]:
    """Returns the campaigns of its probes. Each is named after the moment at which it was offered."""
    ours, others = advertisers({0}), advertisers(healthy)
    probes, prefix, numbers = [], random.randbytes(8).hex(), count()
    with suppress(Undelivered):
        async with AsyncClient(access, timeout=AFTER_S) as client:
            sender = client.sender()
            while (now := time.monotonic()) < end:
                for advertiser in random.choice(ours), *random.sample(others[1:], 5):
                    sender.offer(event(f"{prefix}{next(numbers)}", advertiser))
                if now >= start and random.random() < 0.1:
                    probes.append(name := repr(now))
                    sender.offer(event(name, others[0]) | {"campaign": name})
                await asyncio.sleep(TICK_S)
    return probes


async def senders(number: int, *job: object) -> list[str]:
    return [each for found in await asyncio.gather(*(send(*job) for _ in range(number))) for each in found]


async def watch(access: Access, healthy: set[int], _: float, end: float) -> dict[str, float]:
    """When each probe first showed on a stream."""
    seen = {}
    with suppress(TimeoutError):
        async with asyncio.timeout(end + AFTER_S - time.monotonic()), AsyncClient(access) as client:
            async for message in client.reader(advertisers(healthy)[0]).stream():
                names = (name for window in message["windows"] for name in window["campaigns"])
                seen = dict.fromkeys(names, time.monotonic()) | seen
    return seen


async def flood(access: Access, start: float, end: float) -> tuple[int, int]:
    """Returns how many events were saved, and how many were not."""
    saved = left = 0

    async def keep_sending(client: AsyncClient) -> None:
        nonlocal saved, left
        while time.monotonic() < end:
            line = json.dumps(event("?", advertisers({0})[0])).encode()
            body = b"\n".join(line.replace(b"?", b"?%d" % n) for n in range(FLOOD_EVENTS))
            for _ in range(20):
                parcel = Parcel(body.replace(b"?", random.randbytes(8).hex().encode()), FLOOD_EVENTS)
                await parcel.attempt(client.transport, patient=True)
                saved, left = saved + parcel.delivery.saved, left + len(parcel.indexes)

    await asyncio.sleep(start - time.monotonic())
    async with AsyncClient(access) as client:
        with suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*(keep_sending(client) for _ in range(40))), end - start)
    return saved, left


async def measure(args: argparse.Namespace, folder: Path) -> None:
    up = ["--nodes", "9", "--partitions", str(PARTITIONS), "--port", str(args.port), "--no-restart"]
    async with local_cluster(folder, up + (tls.certify_loopback(folder) if args.tls else [])) as cluster:
        found, names = cluster.access(), [node["name"] for node in cluster.description()["nodes"]]
        access = partial(Access.of, token=found.token, ca_file=os.environ.get(tls.CA_VARIABLE))
        async with AsyncClient(access(found.gateways)) as client:
            routes = [each["planned"] for each in (await client.call("GET", "/v1/status"))["partitions"]]
        killed = set(routes[0][:2]) if args.fault == "dead" else set()
        healthy = {n for n, nodes in enumerate(routes) if n and nodes[0] not in killed and len(killed & {*nodes}) < 2}
        alive = access([url for name, url in zip(names, found.gateways, strict=True) if name not in killed])
        start = time.monotonic() + BEFORE_S
        job = alive, healthy, start, start + args.seconds
        sending = asyncio.gather(*(in_process(senders, 10, *job) for _ in range(3)))
        watching = asyncio.create_task(in_process(watch, *job))
        flooding = asyncio.gather(*(in_process(flood, alive, *job[2:]) for _ in range(3 * (not killed))))
        await asyncio.sleep(BEFORE_S)
        for name in killed:
            cluster.kill(names.index(name))
        probes, seen = [name for found in await sending for name in found], await watching
        at, took = np.array([(float(name) - start, seen.get(name, np.inf) - float(name)) for name in probes]).T
        floods = [sum(each) // args.seconds for each in zip(*await flooding, strict=True)]
    figures = {"within_0.5_s": (took < 0.5).mean(), "p99_s": np.quantile(took, 0.99, method="higher")}
    figures |= {"first_3_s_within_0.5_s": (took[at < 3] < 0.5).mean(), "worst_s": took.max()}
    print(args.fault, {name: round(float(value), 4) for name, value in figures.items()}, "flood saved, left:", floods)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=["dead", "flood"])
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--port", type=int, default=25000)
    with tempfile.TemporaryDirectory() as temporary:
        asyncio.run(measure(parser.parse_args(), Path(temporary)))
