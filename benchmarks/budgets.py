"""What budgets cost: `python -m benchmarks.budgets [--without] [--invoices] [FLAGS OF kestrel bench]`.

It is the standard load, under TLS. Every advertiser has rates. Unless `--without` is given, it and each of its
campaigns have budgets, and ad servers follow the stream. In the first minute, a *probe* is one click that spends a
campaign's budget, timed until each tenth ad server hears of it. With `--invoices`, everyone is then billed for
thirty days.
"""

import argparse
import asyncio
import json
import os
import re
import resource
import sys
import tempfile
import time
from asyncio.subprocess import PIPE, Process
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil

from kestrel.bench.cluster import LocalCluster, local_cluster
from kestrel.bench.events import advertiser_name, campaign_name, tag_of
from kestrel.bench.tls import CA_VARIABLE, certify_loopback, client_context
from kestrel.client import AsyncClient
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.times import now_ms, parse_time

SEED, CAMPAIGNS_EACH, PROBES, PROBE_EVERY_S = 62, 10, 600, 0.1
PROBE = re.compile(rb'"campaign":"probe-(\d+)"')


async def for_each(numbers: Iterable[int], work: Callable[[int], Awaitable[object]]) -> None:
    async def worker() -> None:
        for number in waiting:
            await work(number)

    waiting = iter(numbers)
    await asyncio.gather(*(worker() for _ in range(48)))


async def set_rates(client: AsyncClient, options: argparse.Namespace) -> None:
    async def put(name: str, campaigns: Iterable[str], budgets: dict[str, str]) -> None:
        rates = {"currency": "USD", "cpm": "2.50", "cpc": "0.40"}
        more = {"budgets": {"total": "100000"}, "campaigns": {each: {"budgets": budgets} for each in campaigns}}
        await client.call("PUT", f"/v1/advertisers/{name}/rates", rates if options.without else rates | more)

    async def of_advertiser(number: int) -> None:
        own = range(number, CAMPAIGNS_EACH * options.advertisers, options.advertisers)
        await put(advertiser_name(number), (campaign_name(n, tag_of(SEED)) for n in own), {"day": "5", "total": "5000"})

    async def of_probes(number: int) -> None:
        await put(f"probes-{number}", (f"probe-{n}" for n in range(number, PROBES, 60)), {"total": "0.40"})

    await for_each(range(options.advertisers), of_advertiser)
    await for_each(range(60), of_probes)


async def follow(gateway: str, token: str, heard: list[tuple[int, float]] | None, times: list[float]) -> None:
    url = urlsplit(gateway)
    reader, writer = await asyncio.open_connection(url.hostname, url.port, limit=2**24, ssl=client_context())
    writer.write(f"GET /v1/spend/stream HTTP/1.1\r\nHost: kestrel\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
    try:
        while True:
            message = await reader.readuntil(b"\n\n")
            if heard is not None:
                times.append(time.monotonic())
                heard += ((int(number), time.monotonic()) for number in PROBE.findall(message))
    finally:
        writer.close()


async def probe(client: AsyncClient, sent: dict[int, float], seconds: float) -> None:
    sending = []
    for number in range(min(PROBES, int(seconds / PROBE_EVERY_S))):
        click = {"id": str(number), "type": "click", "advertiser": f"probes-{number % 60}", "time": now_ms()}
        sent[number] = time.monotonic()
        sending.append(asyncio.create_task(client.send([click | {"campaign": f"probe-{number}"}])))
        await asyncio.sleep(PROBE_EVERY_S)
    await asyncio.gather(*sending)


async def start_of(bench: Process) -> int:
    """When its measured time begins."""
    assert bench.stderr
    async for line in bench.stderr:
        print(line.decode(), end="", file=sys.stderr)
        if b"measuring for" in line:
            return parse_time(line.split()[-1].decode())
    raise SystemExit("the benchmark failed")


def cpu_seconds(cluster: LocalCluster) -> float:
    return sum(sum(each.cpu_times()[:4]) for each in psutil.Process(cluster.pid).children(recursive=True))


async def issue(client: AsyncClient, cluster: LocalCluster, advertisers: int) -> dict[str, float]:
    end = now_ms() // MINUTE_MS // DAY_MINUTES * DAY_MINUTES
    period = {"from": (end - 30 * DAY_MINUTES) * MINUTE_MS, "to": end * MINUTE_MS}
    began, used = time.monotonic(), cpu_seconds(cluster)
    await for_each(
        range(advertisers), lambda n: client.call("POST", "/v1/invoices", {"advertiser": advertiser_name(n)} | period)
    )
    return {"seconds": round(time.monotonic() - began, 1), "cpu_seconds": round(cpu_seconds(cluster) - used, 1)}


async def run(cluster: LocalCluster, options: argparse.Namespace, flags: list[str]) -> dict[str, object]:
    gateways, token = cluster.access().gateways, cluster.description()["admin_token"]
    heard, sent, found = list[tuple[int, float]](), dict[int, float](), dict[str, object]()
    times: list[float] = []
    async with AsyncClient(list(gateways), token, ca_file=os.environ[CA_VARIABLE]) as client:
        await set_rates(client, options)
        servers = range(0 if options.without else options.servers)
        readers = [
            asyncio.create_task(follow(gateways[n // 10 % len(gateways)], token, None if n % 10 else heard, times))
            for n in servers
        ]
        flags = [*flags, "--url", ",".join(gateways), "--pid", str(cluster.pid), "--start-at", "now", "--json", "--tls"]
        flags += "--seed", str(SEED), "--advertisers", str(options.advertisers), "--duration", str(options.seconds)
        command, environment = (sys.executable, "-m", "kestrel", "bench", *flags), os.environ | {"KESTREL_TOKEN": token}
        bench = await asyncio.create_subprocess_exec(*command, stdout=PIPE, stderr=PIPE, env=environment)
        await asyncio.sleep((await start_of(bench) - now_ms()) / 1000)
        await probe(client, sent, options.seconds - 2)
        result = json.loads((await bench.communicate())[0])
        if not result["freshness_ms"]:
            print(result, file=sys.stderr)
        found = {name: result[name] for name in ("cores", "freshness_ms", "saved_events_per_cpu_second")}
        if readers:
            p50, p99, most = np.percentile([1000 * (at - sent[number]) for number, at in heard], (50, 99, 100)).round()
            found["spent_ms"] = {
                "p50": p50,
                "p99": p99,
                "max": most,
                "heard": len(heard),
                "due": len(sent) * len(readers[::10]),
            }
            first, last = min(sent.values()), max(sent.values())
            messages = sum(first <= each < last for each in times) / len(readers[::10])
            found["messages_a_second_each"] = round(messages / (last - first), 2)
            found["streams_ended"] = sum(each.done() for each in readers)
        for each in readers:
            each.cancel()
        if options.invoices:
            found["invoices"] = await issue(client, cluster, options.advertisers)
    return found


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--without", action="store_true", help="the control: rates, but no budgets and no stream")
    parser.add_argument("--invoices", action="store_true")
    for name, default in ("advertisers", 12_000), ("servers", 3000), ("nodes", 6), ("seconds", 60), ("port", 13500):
        parser.add_argument(f"--{name}", type=int, default=default, help="default: %(default)s")
    options, flags = parser.parse_known_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    up = ["--nodes", str(options.nodes), "--port", str(options.port), "--lateness", "10s", "--ahead", "5s"]
    with tempfile.TemporaryDirectory() as folder:
        up += "--retention", "100d", *certify_loopback(Path(folder))
        async with local_cluster(Path(folder), up) as cluster:
            print(json.dumps(await run(cluster, options, flags)))


if __name__ == "__main__":
    asyncio.run(main())
