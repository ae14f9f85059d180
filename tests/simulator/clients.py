"""Ad servers, dashboards and an operator."""

import asyncio
import json
from collections import Counter, defaultdict
from itertools import starmap
from types import SimpleNamespace

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from kestrel.cluster.layouts import AskLayout
from kestrel.counting.decode import Router, partition_of
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.routing import share_indexes
from kestrel.counting.text import Text
from kestrel.epochs import orders
from kestrel.errors import KestrelError
from kestrel.partition.claims import Claim
from kestrel.partition.submit import MOVED, Outcome, Part, Result, Submit
from kestrel.serving.counts import ReadCounts
from kestrel.serving.windows import Query
from kestrel.timeline.stripes import home_of, is_stripe
from tests.simulator import custom_rule
from tests.simulator.oracle import receipt_of, require
from tests.simulator.process import call

ADVERTISERS = ["acme", "bolt", "crux"]
HISTORY_MINUTES = 4


def believed_leader(world, partition):
    """Clients go by any node's idea of the route, however old."""
    route = world.processes[name := world.random.choice(world.names)].view.routes.get(partition)
    return route.leader or route.nodes[0] if route else name


def log_of(event, home, stripes):
    if event["type"] == "click" or not stripes:
        return home
    return stripes[share_indexes(Text.from_arrow(pa.array([event["id"]])), len(stripes))[0]]


class Sender:
    def __init__(self, world):
        self.world = world
        self.sent = []
        self._stripes = defaultdict(tuple)
        """By home, as last heard. Like a gateway, it asks only when it has to."""

    def event(self):
        random, now = self.world.random, self.world.true_ms()
        if self.sent and random.random() < 0.25:
            again = random.choice(self.sent[-30:])
            return again if random.random() < 0.5 else {**again, "time": now - random.randrange(0, 130_000)}
        age = random.choice([0, 0, 0, 2000, 6000, HISTORY_MINUTES * 60_000 - 60_000])
        return {
            "id": f"e{len(self.sent)}",
            "type": random.choice(["impression", "click"]),
            "advertiser": random.choice(ADVERTISERS),
            "campaign": random.choice(["c1", "c2"]),
            "time": now - random.randint(0, age),
            "user": random.choice(["u1", "u2"]),
            "publisher": random.choice(["p1", "p2", "p3"]),
            **({"user_agent": random.choice(custom_rule.AGENTS)} if self.world.custom_rule else {}),
        }

    async def run(self, until):
        async with asyncio.TaskGroup() as tasks:
            while self.world.loop.time() < until:
                events = []
                for _ in range(self.world.random.randint(1, 4)):
                    events.append(self.event())
                    self.sent.append(events[-1])
                tasks.create_task(self.send(events))
                await asyncio.sleep(self.world.random.expovariate(2))

    async def send(self, events):
        """Returns once all of them are saved."""
        by_log = defaultdict(list)
        for event in events:
            home = partition_of(event["advertiser"], self.world.settings.partitions)
            by_log[log_of(event, home, self._stripes[home])].append(event)
        chunks = [(replace(*self._route(own), partition=log), own) for log, own in sorted(by_log.items())]
        await asyncio.gather(*starmap(self._deliver, chunks))

    async def offer(self, *events):
        """The first result that any node gives."""
        return await self._submit(*self._route(events))

    def _route(self, events):
        router = Router(self.world.settings.partitions)
        router.add("\n".join(map(json.dumps, events)).encode(), False)
        return router.drain()

    async def _submit(self, chunk, linger_s=0.0):
        part = Part(chunk.partition, chunk.rows, chunk.count, chunk.min_time, chunk.max_time, chunk.size)
        try:
            send = self._try if is_stripe(chunk.partition) else self._insist  # A stripe may be gone for good.
            return (await send(chunk.partition, Submit([part], linger_s))).replies[0][1]
        except KestrelError:
            return Result("unconfirmed")

    async def _deliver(self, chunk, events):
        world, log, number = self.world, chunk.partition, home_of(chunk.partition)
        while True:
            result = await self._submit(chunk)
            outcomes = list(result.outcomes or bytes(chunk.count))
            if result.status == "done" and Outcome.REFUSED not in outcomes:
                break
            await asyncio.sleep(world.random.uniform(0.2, 2))
            if is_stripe(log) or result.reason == MOVED:
                self._stripes[number] = (await self._insist(number, AskLayout(number))).destinations
                return await self.send(events)
        oldest = world.oracle.settings.oldest_ms(number)
        kept = [i for i, event in enumerate(events) if outcomes[i] != Outcome.TOO_OLD or event["time"] >= oldest]
        events, outcomes = [events[i] for i in kept], [outcomes[i] for i in kept]
        require(max(outcomes, default=0) <= Outcome.PENDING, "P5: a good event was rejected", events, outcomes)
        for event in events:
            world.oracle.acknowledged(log, event, result)
        if result.position:
            world.oracle.claims.append(
                (Claim(log, result.position, result.log_time, result.run, result.run > 0), events)
            )
        world.oracle.saved[number] += [e for e, outcome in zip(events, outcomes, strict=True) if not outcome]
        if any(outcomes):
            while await self._insist(number, receipt_of(log, result)) < result.position:
                await asyncio.sleep(2)
            world.oracle.saved[number] += events

    async def _try(self, partition, request):
        return await call(self.world, "client", believed_leader(self.world, partition), request, 2.5)

    async def _insist(self, partition, request):
        while True:
            try:
                return await self._try(partition, request)
            except KestrelError:
                await asyncio.sleep(self.world.random.uniform(0.2, 2))


class Reader:
    def __init__(self, world):
        self.world = world
        self.cursors = Counter()
        self.windows = {}

    async def run(self):
        while True:
            await asyncio.sleep(self.world.random.expovariate(1.5))
            await self.read(self.world.random.choice(ADVERTISERS), confirmed=self.world.random.random() < 0.75)

    async def chase_old_leaders(self):
        """After each takeover, read from the new leader and then from the old one, which may not know yet."""
        world = self.world
        while True:
            before = dict(world.routes)
            await asyncio.sleep(0.1)
            for advertiser in ADVERTISERS:
                number = partition_of(advertiser, world.settings.partitions)
                if before[number].leader not in ("", world.routes[number].leader):
                    await self.read(advertiser, True, world.routes[number].leader)
                    await self.read(advertiser, True, before[number].leader)

    async def read(self, advertiser, confirmed, node=None):
        world, oracle = self.world, self.world.oracle
        number = partition_of(advertiser, world.settings.partitions)
        start = max(world.start_ms // 60_000 - HISTORY_MINUTES, world.oldest_minute())
        edges = list(range(start, world.true_ms() // 60_000 + 2))
        at_least = None if confirmed else self.cursors[advertiser]
        request = ReadCounts(Query(advertiser, None, edges), False, partition=number, at_least=at_least)
        asked = SimpleNamespace(
            confirmed=confirmed, time=world.true_ms(), told=oracle.told[number], saved=len(oracle.saved[number])
        )
        node = node or (believed_leader(world, number) if confirmed else world.random.choice(world.names))
        try:
            answer = await call(world, "client", node, request, 1.5)
        except KestrelError:
            return None
        oracle.answered(self, advertiser, answer, asked)
        return answer


async def operate(world):
    """Stages an epoch, perhaps cancels it for another, perhaps pauses, and activates. Returns the last one's number."""
    random = world.random

    async def order(new, pause):
        await asyncio.sleep(random.uniform(0, pause))
        world.documents[orders.key_of(new.epoch.number)] = msgspec.json.encode(new)
        world.announce()
        return new

    for number in (2, 3):
        rules = Rules((random.choice(["p1", "p2"]),), max_clicks_per_user=random.choice([None, 1, 2]))
        if world.custom_rule:
            rules = replace(rules, custom={custom_rule.NAME: {}})
        world.oracle.rules[number], is_strict = rules, bool(rules.custom) and world.cluster.level >= 8
        start = world.start_ms // 60_000 - random.randint(-1, HISTORY_MINUTES)
        current = await order(orders.Order(Epoch(number, rules, strict=is_strict or msgspec.UNSET), start), 4)
        if number == 3 or random.random() < 0.7:
            break
        await order(replace(current, cancelled=True), 4)
    if random.random() < 0.3:
        await order(replace(current, paused=True), 1)
    await order(replace(current, activated=True), 6)
    return number
