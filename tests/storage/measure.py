"""Times calls between nodes, and the log's commits and recovery: `python -m tests.storage.measure`."""

import asyncio
import tempfile
import time

import numpy as np
import uvloop

from kestrel.bench.events import EventSource, Shape
from kestrel.counting.decode import Router
from kestrel.log.entry import Entry
from kestrel.net.rpc import Network
from kestrel.storage.wal import Wal

EVENTS = 1000


def make_rows(source):
    router = Router(1)
    router.add(bytes(source.render(source.draw(np.full(EVENTS, int(time.time() * 1000)))).body()), False)
    return bytes(router.drain()[0].rows)


async def measure_calls(payloads):
    """CPU nanoseconds and bytes for each call."""

    async def resolve(name):
        return f"127.0.0.1:{receiver.port}"

    async def answer(entry):
        return 0

    sender, receiver = Network("a", "secret", resolve), Network("b", "secret", resolve)
    receiver.handle(Entry, answer)
    await receiver.start("127.0.0.1", 0)
    started = time.process_time_ns()
    for payload in payloads:
        await sender.call("b", Entry(1, 1, 1, True, payload), int, 5)
    spent = time.process_time_ns() - started
    await sender.close()
    await receiver.close()
    return spent / len(payloads), sender.counters.bytes_sent / len(payloads)


async def measure_log(payloads):
    with tempfile.TemporaryDirectory() as folder:
        synced, waits = asyncio.Event(), []
        wal, started = Wal(folder, synced.set), time.process_time_ns()
        for payload in payloads:
            began = time.monotonic()
            for log in map(wal.log, range(3)):
                log.append(Entry(log.last + 1, EVENTS, 0, True, payload))
            wal.flush()
            await synced.wait()
            synced.clear()
            waits.append(1000 * (time.monotonic() - began))
        spent = (time.process_time_ns() - started) / (3 * len(payloads) * EVENTS)
        wal.close()
        began = time.monotonic()
        wal = Wal(folder, synced.set)
        print(f"recovery: {wal.size / 1e6:.0f} MB in {time.monotonic() - began:.2f} s")
        print(f"log: {spent:.0f} ns an event; commit p50 {np.median(waits):.2f}, p99 {np.percentile(waits, 99):.1f} ms")
        wal.close()


async def main():
    source = EventSource(Shape(), seed=1)
    rows = [make_rows(source) for _ in range(50)]
    spent, size = await measure_calls(rows * 40)
    print(f"calls: {spent / EVENTS:.0f} ns and {size / EVENTS:.0f} bytes an event")
    spent, _ = await measure_calls([b"x"] * 20_000)
    print(f"small call: {spent / 1000:.0f} µs")
    await measure_log(rows * 10)


if __name__ == "__main__":
    uvloop.run(main())
