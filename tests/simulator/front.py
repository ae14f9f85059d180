"""One gateway's production `Ingest` on virtual time, between unruly senders and leaders that grant `Credits`.

The gateway has one core: decoding and refusing move the clock. Each leader is a queue with a rate of its own.
"""

import asyncio
import itertools
import json
import os
import random
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from kestrel import limits
from kestrel.counting.columns import Columns
from kestrel.counting.decode import Router
from kestrel.http.api import Sender
from kestrel.http.messages import Request, Response
from kestrel.ingest import bodies
from kestrel.ingest.answers import Context
from kestrel.ingest.bodies import Form
from kestrel.ingest.endpoint import Ingest
from kestrel.ingest.rejections import Rejections
from kestrel.load.credits import Credits
from kestrel.load.overload import Level, Overload
from kestrel.partition.submit import Result, Submitted
from kestrel.settings import Settings
from tests.gateway.stage import ADVERTISERS, NOW, PARTITIONS
from tests.simulator.loop import VirtualLoop
from tests.simulator.oracle import require

CPU_S_PER_BYTE, REFUSAL_CPU_S = 20e-9, 30e-6
HEAVY_BYTES, LIGHT_BYTES = 60_000, 1000
CAPACITY = 1 / (CPU_S_PER_BYTE * HEAVY_BYTES)
"""In heavy requests a second."""
LEADER_BYTES_PER_S, SLOW_BYTES_PER_S = 500e6, 4e6
SHORT_QUEUE_S = 0.6
CALM_S, TROUBLE_S, RECOVERY_S = 1.0, 4.0, 2.0
TROUBLES = "flood", "pipelines", "time-outs", "slow leader", "stall", "takeover"
EVENT = '{"id":"%d","type":"click","advertiser":"%s","campaign":"c","time":%d,"pad":"%s"}\n'


@dataclass(eq=False)
class Exchange:
    """A request of one event, whose id is its number."""

    world: "World"
    number: int
    sender: Sender
    partition: int
    is_light: bool
    sent_at: float
    answered: asyncio.Future[None]
    form, is_pipelined = Form.LINES, False
    status, answered_at = 0, 0.0

    @property
    def head(self):
        return SimpleNamespace(sender=self.sender, request=Request("POST", "/v1/events", {}, {}, {}, b"", None))

    @property
    def wait_s(self):
        return self.answered_at - self.sent_at

    def waited_s(self):
        return 0.0

    def has_left(self):
        """These senders vanish without a close."""
        return False

    def turn_away(self):
        """They use no TLS."""

    def respond(self, response):
        require(not self.status, "a request was answered twice", self.number)
        self.status, self.answered_at = response.status, self.world.loop.time()
        if response.status == 200:
            require(json.loads(response.body)["saved"] == 1 and self.number in self.world.written, "P1: not written")
        self.answered.set_result(None)


class Leader:
    """It is also the gateway's session with it."""

    closed = False

    def __init__(self, world, name):
        self.world, self.peer = world, name
        self.rate, self.frozen, self.free_at, self.credits = LEADER_BYTES_PER_S, False, 0.0, Credits()

    def send(self, message):
        now = self.world.loop.time()
        for part in message.parts:
            self.free_at = max(self.free_at, now + 0.002) + part.size / self.rate
            self.world.loop.call_at(self.free_at, self._save, part, now)

    def _save(self, part, arrived):
        world, now = self.world, self.world.loop.time()
        for number in Columns.from_rows(part.rows).to_arrow()["id"].to_pylist():
            world.written.setdefault(int(number), len(world.written))
        if not (self.frozen or self.closed):
            self.credits.saved("gateway", part.size, part.waited_s + now - arrived, now)
            world.receive(
                self, Submitted([(part.ticket, Result("done"), self.credits.of("gateway"))], 0.0, int(now * 1000))
            )


class World:
    """It stands in for the gateway's node, network, routes and sockets."""

    def __init__(self, seed, descriptor):
        self.random, self.loop = random.Random(seed), asyncio.get_running_loop()
        self.leaders = self.network = self
        self.worked_s = self.longest_lag_s = 0.0
        self.overload, self.fileno = Overload(), lambda: descriptor
        self.routes = [Leader(self, f"leader {number}") for number in range(PARTITIONS)]
        self.exchanges, self.written, self.connections = [], {}, itertools.count()
        context = Context(Settings(partitions=PARTITIONS), str, Rejections(Path("/nonexistent")))
        self.ingest = Ingest(self, context, self, lambda: 3000, self.loop.time, lambda: self.worked_s)

    def leader_of(self, partition):
        return self.routes[partition].peer

    def session_with(self, name):
        return next(leader for leader in self.routes if leader.peer == name)

    def converse(self, kind, handler):
        self.receive = handler

    def respond_ok(self, exchanges, answers):
        self.respond(exchanges, map(Response, answers))

    def respond(self, exchanges, responses):
        for exchange, response in zip(exchanges, responses, strict=True):
            exchange.respond(response)

    is_reading = False

    def read_then(self, exchanges, bodies, most_bytes, decoding, then):
        then(False)

    def close(self, *_):
        pass

    doubt = on_connect = close

    def work(self, seconds):
        self.loop.now += seconds
        self.worked_s += seconds

    def post(self, sender, is_light, due, partition=None):
        partition = self.random.randrange(PARTITIONS) if partition is None else partition
        exchange = Exchange(self, len(self.exchanges), sender, partition, is_light, due, self.loop.create_future())
        self.exchanges.append(exchange)
        pad = "x" * (LIGHT_BYTES if is_light else HEAVY_BYTES)
        self.ingest.handle(exchange, (EVENT % (exchange.number, ADVERTISERS[partition], NOW, pad)).encode())
        return exchange.answered

    def connect(self, origin):
        return Sender(origin, next(self.connections))

    async def observe(self):
        while True:
            due = self.loop.time() + 0.1
            await asyncio.sleep(0.1)
            self.overload.observe(lag_s := self.loop.time() - due, self.loop.time())
            self.longest_lag_s = max(self.longest_lag_s, lag_s)

    async def send_lightly(self, origin):
        sender = self.connect(origin)
        while True:
            due = self.loop.time() + (pause_s := self.random.expovariate(4))
            await asyncio.sleep(pause_s)
            await asyncio.shield(self.post(sender, True, due))

    async def flood(self, origin, depth, patience_s, partition):
        """Sends again at once, whatever the answer. One that runs out of patience opens a new connection."""
        sender = self.connect(origin)
        partition = self.random.randrange(PARTITIONS) if partition is None and depth > 1 else partition
        while True:
            posts = [self.post(sender, False, self.loop.time(), partition) for _ in range(depth)]
            if (await asyncio.wait(posts, timeout=patience_s))[1]:
                sender = self.connect(origin)

    async def trouble(self, kind):
        origin, floods = self.random.choice(["fleet", "elsewhere"]), []
        if kind in ("flood", "pipelines", "time-outs"):
            depth, patience_s = 8 if kind == "pipelines" else 1, 0.3 if kind == "time-outs" else None
            # A new connection from the fleet's own address and token can't be told from a light one.
            origin = "elsewhere" if patience_s else origin
            floods = [(origin, depth, patience_s, None)] * (self.random.randint(400, 700) // depth)
        elif kind == "slow leader":
            self.routes[0].rate, floods = SLOW_BYTES_PER_S, [(origin, 1, 0.25, 0)] * 30
        elif kind == "stall":
            self.work(self.random.uniform(0.3, 2))
        else:
            old, old.frozen = self.routes[0], True
            await asyncio.sleep(self.random.uniform(0.3, 1.5))
            old.closed, self.routes[0] = self.random.random() < 0.5, Leader(self, "heir")
        tasks = [self.loop.create_task(self.flood(*each)) for each in floods]
        await asyncio.sleep(CALM_S + TROUBLE_S - self.loop.time())
        self.routes[0].rate = LEADER_BYTES_PER_S
        for task in tasks:
            task.cancel()


def simulate_front(seed, kind):
    """Returns the statuses of all requests. Raises `Broken` if a promise is."""
    read_end, write_end = os.pipe()
    try:
        with asyncio.Runner(loop_factory=VirtualLoop) as runner:
            return runner.run(_run(seed, kind, read_end))
    finally:
        os.close(read_end)
        os.close(write_end)


async def _run(seed, kind, descriptor):
    add, refusal = Router.add, bodies.refusals

    def slow_add(router, body, document):
        world.work(len(body) * CPU_S_PER_BYTE)
        return add(router, body, document)

    def slow_refusal(requests, *limit):
        world.work(REFUSAL_CPU_S * len(requests))
        return refusal(requests, *limit)

    wall = SimpleNamespace(time=asyncio.get_running_loop().time)
    with patch.object(Router, "add", slow_add), patch.object(bodies, "refusals", slow_refusal):
        world = World(seed, descriptor)
        with patch("kestrel.ingest.endpoint.time", wall):
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(world.ingest.run()), group.create_task(world.observe())]
                senders = [group.create_task(world.send_lightly("fleet")) for _ in range(30)]
                await asyncio.sleep(CALM_S)
                await world.trouble(kind)
                await asyncio.sleep(2 * RECOVERY_S + 1)
                for task in senders:
                    task.cancel()
                await asyncio.sleep(limits.INGEST_DEADLINE_S + 1)
                for task in tasks:
                    task.cancel()
    _check(world, kind)
    return Counter(exchange.status for exchange in world.exchanges)


def _check(world, kind):
    everyone, ended = world.exchanges, CALM_S + TROUBLE_S
    require(all(each.status for each in everyone), "a request was never answered")
    require(not world.ingest.dispatcher.queued_bytes, "credit leaked")
    refused = [each for each in everyone if each.status == 429]
    require(not any(each.number in world.written for each in refused), "P5: a refused event was written")
    require(all(each.wait_s < 1 for each in refused), "P5: a refusal came after more than a second")
    require(not any(each.sent_at > ended + 1 for each in refused), "refusals outlasted the overload")
    require(kind == "stall" or world.longest_lag_s < 0.25, "a turn held the loop", world.longest_lag_s)
    later = [each for each in everyone if each.sent_at > ended + RECOVERY_S]
    is_normal = all(each.status == 200 and each.wait_s < 0.1 for each in later) and world.overload.level is Level.NONE
    require(later and is_normal, "the overload did not end")
    newest = {}
    for each in everyone:
        if each.status == 200 and kind != "takeover":
            place, key = world.written[each.number], (each.sender, each.partition)
            require(newest.get(key, -1) < place, "a connection's requests were written out of order")
            newest[key] = place
    if kind in ("stall", "takeover"):
        require(all(each.status == 200 for each in everyone), "a pause caused refusals")
        return
    # Credit is cut only after a whole interval of long waits, and the queue from before that must drain.
    settled = [each for each in everyone if CALM_S + (2.5 if kind == "slow leader" else 1) < each.sent_at < ended]
    light, heavy = ([each for each in settled if each.is_light == wanted] for wanted in (True, False))
    served = sum(each.status == 200 and each.wait_s < 1 for each in light)
    require(served >= 0.99 * len(light), "P5: light senders were not served", served, len(light))
    require(not any(each.status == 429 for each in light), "P5: a light sender was refused")
    require(any(each.status == 429 for each in heavy), "P5: a flood was slowed, and never refused")
    if kind == "slow leader":
        done = [each for each in everyone if each.status == 200 and each.partition == 0 and not each.is_light]
        saved = sum(CALM_S + 1 < each.answered_at < ended for each in done)
        require(saved * HEAVY_BYTES > 0.9 * SLOW_BYTES_PER_S * (TROUBLE_S - 1), "a slow leader was left idle", saved)
        waits_s = [each.wait_s for each in heavy if each.status == 200]
        require(max(waits_s) < SHORT_QUEUE_S, "a slow leader's queue stayed long", max(waits_s))
    else:
        saved = sum(
            each.status == 200 and CALM_S + 1 < each.answered_at < ended for each in everyone if not each.is_light
        )
        require(saved > 0.9 * CAPACITY * (TROUBLE_S - 1), "refusing took the core from saving", saved)
