"""Loads for the front, each on a new local cluster of any version, with every count checked.

    taskset -c 0-7 python -m benchmarks.front LOAD... [--kestrel OTHER_CHECKOUT/.venv/bin/kestrel]

Where a load names its cores, the cluster gets the first of those that this command may use, and the senders the rest.
"""

import argparse
import asyncio
import itertools
import random
import time
from collections import Counter
from collections.abc import Coroutine
from contextlib import suppress
from functools import partial
from ipaddress import IPv4Address

from benchmarks import rig as rigs
from benchmarks.rig import rig, soon
from benchmarks.senders import Account, Sender, post_head
from kestrel.bench.measures import Histogram
from kestrel.bench.plan import Access, sleep_until
from kestrel.bench.processes import in_process, run_loop
from kestrel.bench.readers import ServerEvents
from kestrel.bench.usage import CpuMeter
from kestrel.bench.wire import Exchanges
from kestrel.errors import KestrelError

QUICK_S = 0.5
"""A light sender is back to normal once all its events are saved within this."""
LIVE = "--scale 0.05 --no-replay"
CROWD_PROCESSES = 4
FIRST_SOURCE = IPv4Address("127.1.0.1")
"""Each of the crowd has its own loopback address. One address would run out of ports."""


def milliseconds(times: Histogram) -> str:
    return f"p50 {1000 * times.quantile(0.5):.0f} ms, p99 {1000 * times.quantile(0.99):.0f} ms"


def describe(figures: dict) -> str:
    answers, polls = figures["acknowledgement_ms"], figures.get("dashboards")
    text = (
        f"{figures['saved_per_s']} of {figures['offered_per_s']} saved a second, {figures['refused_percent']:.1f}% "
        f"refused, acknowledged p50 {answers['p50']} ms, p99 {answers['p99']} ms, "
        f"generator late {figures['generator']['lag_p99_ms']} ms"
    )
    if polls:
        text += ", {answered_per_s} polls answered a second, in all {refused} refused and {failed} failed".format(
            **polls
        )
    if not figures["ok"]:
        raise KestrelError(f"NO SCORE: {figures['failures'][0]}; {text}")
    return f"{text}, freshness p99 {figures['freshness_ms']['p99']} ms"


async def until(moment: float, *jobs: Coroutine) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(moment - time.time()), asyncio.TaskGroup() as tasks:
            for job in jobs:
                tasks.create_task(job)


async def send_lightly(account: Account, start: float, end: float, size: int = 1) -> list[tuple[float, float]]:
    """Ten requests a second, each on a new connection. Returns when each was due, and how long it took to save."""

    async def one(number: int) -> tuple[float, float]:
        await sleep_until(due := start + number / 10)
        with Sender(account.gateways[number % len(account.gateways)], timeout_s=2) as sender:
            await until(end + 5, sender.deliver(account.batch(size)))
        return due, time.time() - due

    return await asyncio.gather(*map(one, range(int((end - start) * 10))))


def light_report(tries: list[tuple[float, float]], ended: float) -> str:
    during = Histogram()
    for due, took in tries:
        if due < ended:
            during.add(took)
    slow_until = max([ended, *(due for due, took in tries if took > QUICK_S)])
    normal = (
        f"after {slow_until - ended:.1f} s" if slow_until < tries[-1][0] - 2 else f"not in {tries[-1][0] - ended:.0f} s"
    )
    return f"a light sender: {milliseconds(during)}; back to normal {normal}"


async def standard(args: argparse.Namespace) -> None:
    """The standard load, or the one that --flags give, on --nodes and --cores."""
    async with rig(args, args.nodes, args.cores) as running:
        figures = await running.bench(args.flags)
    cores = " ".join(f"{kind} {used:.2f}" for kind, used in figures["cores"].items() if used >= 0.01)
    print(f"seed {figures['seed']}: {describe(figures)}; cores: {cores}; replay: {figures['replay']}")
    print("p99, ms:", *(f"{k[:-3]} {v['p99']}" for k, v in figures.items() if k.endswith("_ms") and type(v) is dict))
    print(f"memory, MiB: {figures['over_time'][-1]['memory_mib']}; {figures.get('dashboards', '')}")
    print(f"saved_events_per_cpu_second: {figures['saved_events_per_cpu_second']}")


async def waiting(args: argparse.Namespace) -> None:
    """One connection that waits for each answer: alone, beside 120 small requests a second, and beside idle sockets."""
    async with rig(args, nodes=3) as running:
        account = Account(running.cluster.access(), advertisers=10)
        gateway, seconds = account.gateways[0], 5

        async def one_by_one(answered: list[float]) -> None:
            with Sender(gateway) as sender:
                while True:
                    await sender.deliver(account.batch(10))
                    answered.append(time.time())

        async def other() -> None:
            with Sender(gateway) as sender:
                for due in itertools.count(time.time() + random.random(), 1.0):
                    await sleep_until(due)
                    await sender.deliver(account.batch(10))

        for name, others, idle in ("alone", 0, 0), ("beside 120 requests/s", 120, 0), ("beside 500 sockets", 0, 500):
            sockets = [await gateway.connect(partial(Exchanges, print, gateway)) for _ in range(idle)]
            answered, end = [], time.time() + 2 + seconds
            await until(end, one_by_one(answered), *(other() for _ in range(others)))
            print(f"{name}: {sum(at > end - seconds for at in answered) / seconds:.1f} requests/s")
            for socket in filter(None, sockets):
                socket.transport.abort()
        await account.check()


async def turn(args: argparse.Namespace) -> None:
    """The CPU for one turn of six nodes: each gateway gets one small request for all partitions, at the same moment."""
    async with rig(args, nodes=6) as running:
        account, seconds, used = Account(running.cluster.access(), advertisers=60), 10, Counter()
        senders = list(map(Sender, account.gateways))
        # The difference between two rates leaves out the timers and the slow path. The first period only warms up.
        for weight, rate in (0, 10), (-1, 2), (1, 12), (1, 12), (-1, 2):
            meter, start = CpuMeter([running.cluster.pid]), time.time()
            for number in range(1, rate * seconds + 1):
                await asyncio.gather(*(sender.deliver(account.batch(60)) for sender in senders))
                await sleep_until(start + number / rate)
            meter.sample()
            used.update({kind: weight * meter.seconds[kind] for kind in ("node", "serving")})
        await account.check()
    print(f"CPU for one turn: {1000 * used.total() / (2 * 10 * seconds):.1f} ms")


async def overload(args: argparse.Namespace) -> None:
    """Three nodes on one core. Finds the most that they save, or takes --capacity, and then offers four times that."""

    async def offer(rate: int) -> int:
        async with rig(args, nodes=3, cores=1) as running:
            account, start, seconds = Account(running.cluster.access()), soon(), 20
            flags = f"--rate {rate} --batch 33 --senders 3000 --streams 500 --queries 25 --no-replay --give-up 2s"
            figures, tries = await asyncio.gather(
                running.bench(f"{flags} --duration {seconds}s", start),
                send_lightly(account, start, start + seconds + 15),
            )
            await account.check()
        print(f"{describe(figures)}; {light_report(tries, start + seconds)}")
        return figures["saved_per_s"]

    capacity, rate = args.capacity, 100_000
    while not args.capacity:
        capacity = max(capacity, await offer(rate))
        if rate > 1.25 * capacity:
            break
        rate = round(rate * 1.5)
    print(f"with four times the capacity of {capacity}: {await offer(4 * capacity) / capacity:.0%} of it")


async def crowd(access: Access, senders: range, start: float, spike: range, end: float) -> Counter[tuple[int, str]]:
    """Each sender has an event every 10 s, and in the spike one after another. It retries at once after a time-out."""
    account, outcomes = Account(access, advertisers=10), Counter()

    async def send(number: int) -> None:
        due = start + random.uniform(0, 10)
        while True:
            await sleep_until(min(due, spike.start + random.random()) if time.time() < spike.stop else due)
            batch = account.batch(1, number % 10)
            while batch.rows:
                began = time.time()
                with Sender(account.gateways[0], timeout_s=2, source=str(FIRST_SOURCE + number)) as sender:
                    status = await sender.post(batch)
                outcomes[int(time.time()), "saved" if not batch.rows else "refused" if status else "timed out"] += 1
                if batch.rows:
                    await sleep_until(time.time() + random.uniform(1, 2) if status else began + 2)
            due = time.time() + random.uniform(0, 20)

    await until(end, *map(send, senders))
    await account.check()
    return outcomes


async def spike(args: argparse.Namespace) -> None:
    """One core, and 12,000 senders with a time-out of 2 s and a new connection for each event. A spike lasts 8 s."""
    async with rig(args, nodes=3, cores=1) as running:
        access, start = running.cluster.access(), int(time.time()) + 4
        access = Access(access.gateways[:1], access.token)
        account, span, end = Account(access), range(start + 5, start + 13), start + 43
        shares = (range(first, 12_000, CROWD_PROCESSES) for first in range(CROWD_PROCESSES))
        parts = (in_process(crowd, access, share, start, span, end) for share in shares)
        tries, *found = await asyncio.gather(send_lightly(account, span.start, end), *parts)
        await account.check()
    outcomes = sum(found, Counter())
    for outcome in "saved", "refused", "timed out":
        print(f"{outcome}, by second:", *(outcomes[second, outcome] for second in range(start, end)))
    failing = [second + 1 for second, outcome in outcomes if outcome != "saved" and second < end]
    normal = max([span.stop, *failing])
    print(f"the crowd's last failed attempt came {normal - span.stop} s after the spike, of {end - span.stop} watched")
    print(light_report(tries, span.stop))


async def flush(access: Access, senders: int, start: float, end: float) -> int:
    """A minute of an ad server's events is eight requests of 1,000."""
    account = Account(access, advertisers=100, campaigns=1000, age_s=60)

    async def send(number: int) -> None:
        with Sender(account.gateways[number % len(account.gateways)]) as sender:
            for _ in range(8):
                await sender.deliver(account.batch(1000))

    await sleep_until(start)
    await until(end, *map(send, range(senders)))
    saved = account.saved.total()
    await sleep_until(end + 15)
    await account.check()
    return saved


async def backlog(args: argparse.Namespace) -> None:
    """One core and 20,000 live events a second, while 1,200 other senders flush a minute's backlog for 20 s."""
    async with rig(args, nodes=3, cores=1, lateness="5m") as running:
        access, start, seconds = running.cluster.access(), soon(), 20
        account = Account(access)
        parts = (in_process(flush, access, 600, start, start + seconds) for _ in range(2))
        figures, tries, *flushed = await asyncio.gather(
            running.bench(f"{LIVE} --duration {seconds}s", start),
            send_lightly(account, start, start + seconds + 15),
            *parts,
        )
        await account.check()
    print(f"the backlog: {sum(flushed) / seconds:.0f} saved a second; {light_report(tries, start + seconds)}")
    print(f"live senders: {describe(figures)}")


async def large_streams(args: argparse.Namespace) -> None:
    """Three cores and 20,000 events a second, beside 300 delta streams of an advertiser with 20,000 campaigns."""
    async with rig(args, nodes=3, cores=3) as running:
        account, start, seconds = Account(running.cluster.access(), campaigns=20_000), soon(), 30
        received = Counter()

        class Discarding(ServerEvents):
            def on_body(self, data: bytes) -> None:
                received.update(bytes=len(data), messages=data.count(b"data:"))

        async def follow(number: int) -> None:
            gateway = account.gateways[number % len(account.gateways)]
            head = gateway.head("GET", f"/v1/counts/stream?advertiser={account.names[0]}&delta=true")
            await sleep_until(start + number / 100)
            while connection := await gateway.connect(partial(Discarding, print, gateway)):
                try:
                    connection.transport.write(head + b"\r\n")
                    await connection.ended.wait()
                finally:
                    connection.transport.abort()
                received.update(ended=1)
                await asyncio.sleep(1)

        async def send() -> None:
            """Each campaign gets an event every 10 s."""
            with Sender(account.gateways[0]) as sender:
                for number in itertools.count():
                    await sleep_until(start - 10 + number / 4)
                    await sender.deliver(account.batch(500, number * 500 % 20_000))

        large = until(start + seconds, send(), *map(follow, range(300)))
        figures, _ = await asyncio.gather(running.bench(f"{LIVE} --duration {seconds}s", start), large)
        await account.check()
    print(f"the large streams, in {seconds} s: {dict(received)}")
    print(f"others: {describe(figures)}")


async def readers(args: argparse.Namespace) -> None:
    """Three cores and 100,000 events a second, without and then with busy dashboards. The load needs ten more."""
    slowest = []
    for name, flags in ("alone", "--streams 500"), ("beside busy dashboards", "--dashboards spread"):
        async with rig(args, nodes=3, cores=3) as running:
            flags += " --rate 100000 --senders 750 --queries 25 --no-replay --history 0 --duration 30s --start-at now"
            figures = await running.bench(flags)
        print(f"{name}: {describe(figures)}")
        slowest.append(figures["acknowledgement_ms"]["p99"])
    print(f"acknowledgement p99 is {slowest[1] / slowest[0]:.2f} times what it was")


async def stalled(args: argparse.Namespace) -> None:
    """400 uploads of 512 KiB stall after their head. Beside them, ten batches of 1,000 events a second, for 20 s."""
    async with rig(args, nodes=3) as running:
        access = running.cluster.access()
        account = Account(Access(access.gateways[:1], access.token), advertisers=10)
        gateway = account.gateways[0]
        uploads = [await gateway.connect(partial(Exchanges, lambda *_: None, gateway)) for _ in range(400)]
        for upload in filter(None, uploads):
            upload.send(post_head(gateway, 512 * 1024))
        start = time.time() + 1
        tries = await send_lightly(account, start, start + 20, size=1000)
        for upload in filter(None, uploads):
            upload.transport.abort()
        await account.check()
    slow = sum(took > QUICK_S for _, took in tries)
    print(f"{slow} of {len(tries)} batches took over {QUICK_S} s; the slowest {max(took for _, took in tries):.2f} s")


LOADS = {
    load.__name__.replace("_", "-"): load
    for load in (standard, waiting, turn, overload, spike, backlog, large_streams, readers, stalled)
}


def main() -> None:
    listing = "\n".join(f"{name}: {load.__doc__}" for name, load in LOADS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=listing, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("loads", nargs="+", choices=list(LOADS))
    parser.add_argument("--flags", default="", help="for `kestrel bench`, with the load `standard`")
    parser.add_argument("--nodes", type=int, default=6, help="likewise")
    parser.add_argument("--cores", type=int, default=0, help="likewise (default: all, shared with the senders)")
    parser.add_argument("--capacity", type=int, default=0, help="events a second, with the load `overload`")
    rigs.add_flags(parser)
    args, failed = parser.parse_args(), False
    for name in args.loads:
        print(f"== {name}", flush=True)
        try:
            run_loop(LOADS[name](args))
        except KestrelError as error:
            print(error)
            failed = True
    raise SystemExit(failed)


if __name__ == "__main__":
    main()
