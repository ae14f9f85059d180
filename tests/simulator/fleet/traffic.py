"""A trickle of events, some of them for old days, whose archives move to history nodes."""

import asyncio
import itertools
import json
from collections import defaultdict

from msgspec.structs import replace

from kestrel.counting.decode import Router, partition_of
from kestrel.partition.submit import Outcome, Part, Submit, Submitted
from tests.simulator.clients import log_of

ADVERTISERS = [f"advertiser-{index}" for index in range(100)]
DAY_MS = 86_400_000
RESEND_S = 0.25


class Traffic:
    def __init__(self, world):
        self.world = world
        self.saved = set()
        self.waits_s = []
        """From each event's first sending until it was saved."""
        self._numbers, self._results = itertools.count(1), defaultdict(asyncio.Queue)
        self._series = itertools.count()
        """Each attempt has its own: a node that has sent a part back does so with the rest of its series."""

    async def run(self, per_s=1.0, old_share=0.05):
        """Each partition gets one event after another, until this is cancelled."""
        random, partitions = self.world.random, self.world.settings.partitions

        async def keep_sending(advertiser):
            while True:
                await self.send(advertiser, random.randint(3, 5) if random.random() < old_share else 0)
                await asyncio.sleep(random.expovariate(per_s))

        advertisers = {partition_of(name, partitions): name for name in ADVERTISERS}
        await asyncio.gather(*map(keep_sending, advertisers.values()))

    async def send(self, advertiser, days_ago=0):
        world, number, began = self.world, next(self._numbers), self.world.loop.time()
        event = {"id": f"e{number}", "type": "impression", "advertiser": advertiser, "campaign": "c"}
        router = Router(world.settings.partitions)
        router.add(json.dumps(event | {"time": world.true_ms() - int(days_ago * DAY_MS)}).encode(), False)
        (chunk,) = router.drain()
        part = Part(chunk.partition, chunk.rows, chunk.count, chunk.min_time, chunk.max_time, chunk.size, ticket=number)

        async def submit(node):
            node.network.listen(Submitted, self._hear)
            log = log_of(event, chunk.partition, node.view.layout(chunk.partition).stripes)
            if leader := node.leaders.leader_of(log):
                node.network.send(leader, Submit([replace(part, partition=log, series=next(self._series))]))

        while True:
            await world.on_any_node(submit)
            try:
                async with asyncio.timeout(RESEND_S):
                    result = await self._results[number].get()
            except TimeoutError:
                continue
            if result.status == "done" and Outcome.REFUSED not in (result.outcomes or b""):
                self.saved.add(event["id"])
                return self.waits_s.append(world.loop.time() - began)
            await asyncio.sleep(0.05)

    def _hear(self, sender, message):
        for ticket, result, *_ in message.replies:
            self._results[ticket].put_nowait(result)
