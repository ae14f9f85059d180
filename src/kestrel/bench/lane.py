"""One generator process during the load: its senders, streams and queries."""

import asyncio
import gc
import time
from contextlib import suppress

import numpy as np

from kestrel.bench.api import Api
from kestrel.bench.ledger import Ledger
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Access, Lane, Load, Plan, sleep_until
from kestrel.bench.readers import Queries, Stream
from kestrel.bench.receipts import Receipts
from kestrel.bench.traffic import Traffic
from kestrel.bench.wire import Gateway

_CONNECT_S = 3.0
_HANDSHAKES_PER_S = 70
"""For each gateway. With P-384 and a slow core, one manages about 100."""


def connect_s(load: Load, access: Access) -> float:
    """Connections open this long before the load begins. Under TLS their handshakes need longer."""
    if not access.gateways[0].startswith("https:"):
        return _CONNECT_S
    return max(
        _CONNECT_S,
        (load.senders * (2 if load.step else 1) + load.streams + load.dashboards)
        / len(access.gateways)
        / _HANDSHAKES_PER_S,
    )


async def run_lane(plan: Plan, lane: Lane, access: Access) -> tuple[Measures, list[Ledger]]:
    measures = Measures()
    streams = [Stream(plan, number, measures) for number in lane.share(plan.load.streams)]
    async with Api(access, lane.number) as api, asyncio.TaskGroup() as tasks:
        receipts = Receipts(api, measures)
        traffic = Traffic(plan, lane, access, [stream.probes for stream in streams], receipts, measures)
        # A full collection over thousands of connections would show up in every latency.
        gc.freeze()
        gc.set_threshold(20_000, 20, 1000)
        await sleep_until(plan.begin - (lead_s := connect_s(plan.load, access)))
        rng = np.random.default_rng([plan.seed, lane.number, 1])
        queries = tasks.create_task(Queries(plan, api, measures).run(plan.load.queries / lane.total, rng))
        sending = (sender.run() for sender in traffic.senders.values())
        jobs = (*sending, receipts.run(), _open(streams, access, lead_s), note_cpu(plan, measures))
        background = [queries, *map(tasks.create_task, jobs)]
        await traffic.run()
        with suppress(TimeoutError):
            async with asyncio.timeout(plan.deadline - time.time()):
                while traffic.unfinished or not queries.done() or any(stream.waiting for stream in streams):
                    await asyncio.sleep(0.05)
                await receipts.drain()
        for task in background:
            task.cancel()
    if traffic.unfinished:
        traffic.note_pause(time.time())
        measures.fail(f"{traffic.unfinished:,} events got no final outcome; a longer --settle waits longer")
    receipts.finish()
    for stream in streams:
        stream.finish()
    return measures, [traffic.tally.finish()]


async def _open(streams: list[Stream], access: Access, within_s: float) -> None:
    gateways = [Gateway(url, access.token) for url in access.gateways]
    async with asyncio.TaskGroup() as tasks:
        for stream in streams:
            tasks.create_task(stream.run(gateways))
            await asyncio.sleep(within_s / len(streams))


async def note_cpu(plan: Plan, measures: Measures) -> None:
    await sleep_until(plan.start)
    before = time.process_time()
    await sleep_until(plan.end - 0.01)
    used = time.process_time() - before
    measures.add("generator_cpu", used)
    measures.peak("generator_busiest", used / plan.load.duration)
