"""Measures how long planned moves pause a partition, by draining each node of a running cluster in turn.

Run it beside `kestrel bench --url`, with KESTREL_URL and KESTREL_TOKEN set. It adds events of its own.
"""

import argparse
import asyncio
import itertools
import os
import statistics
import time

import aiohttp

from kestrel.counting.decode import partition_of

PROBE_EVERY_S = 0.01
AROUND_S = 1.0


async def probe(session, advertiser, saved_at):
    """Open loop, so that the gaps between answers are the partition's and not the sender's."""

    async def send(number):
        event = {"id": f"{time.time_ns()}-{number}", "type": "impression", "time": time.time_ns() // 1_000_000}
        async with session.post("/v1/events", json=[event | {"advertiser": advertiser, "campaign": "c"}]) as reply:
            if reply.status == 200:
                saved_at.append(time.monotonic())

    async with asyncio.TaskGroup() as tasks:
        for number in itertools.count():
            tasks.create_task(send(number))
            await asyncio.sleep(PROBE_EVERY_S)


def longest_gap_ms(saved_at, start, end):
    return 1000 * max(later - earlier for earlier, later in itertools.pairwise(saved_at) if start < later <= end)


async def measure(session, rounds):
    async def status():
        async with session.get("/v1/status", params={"nodes": "all"}) as reply:
            return await reply.json()

    partitions, pauses, usual = len((await status())["partitions"]), [], []
    for partition in itertools.islice(itertools.cycle(range(partitions)), rounds):
        names = (f"mover{number}" for number in itertools.count())
        advertiser = next(name for name in names if partition_of(name, partitions) == partition)
        while (before := await status())["state"] != "healthy":
            await asyncio.sleep(0.2)
        leader, saved_at = before["partitions"][partition]["leader"], []
        probing = asyncio.create_task(probe(session, advertiser, saved_at))
        await asyncio.sleep(AROUND_S)
        began = time.monotonic()
        await session.post(f"/v1/nodes/{leader}/drain", raise_for_status=True)
        while (await status())["partitions"][partition]["leader"] == leader:
            await asyncio.sleep(0.1)
        await asyncio.sleep(AROUND_S)
        probing.cancel()
        await session.post(f"/v1/nodes/{leader}/undrain", raise_for_status=True)
        usual.append(longest_gap_ms(saved_at, 0, began))
        pauses.append(longest_gap_ms(saved_at, began, time.monotonic()))
    print("longest gap between acknowledgements before a move, ms:", f"{statistics.median(usual):.0f} (median)")
    print("and during each move, ms:", *(f"{pause:.0f}" for pause in sorted(pauses)))


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=15)
    rounds, gateway = parser.parse_args().rounds, os.environ["KESTREL_URL"].split(",")[0]
    headers = {"Authorization": f"Bearer {os.environ['KESTREL_TOKEN']}"}
    async with aiohttp.ClientSession(gateway, headers=headers) as session:
        await measure(session, rounds)


if __name__ == "__main__":
    asyncio.run(main())
