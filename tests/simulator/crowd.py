"""A crowd of ad servers with a backlog, against one gateway's production `Ingest` on virtual time.

Each sender has one request in flight, gives up after 3 s, and then sends again on a new connection. After a refusal it
repeats its whole body, or only the events that were listed. Reading, decoding and refusing all take the gateway's core.
Saving takes that core too, as when a node leads partitions, or else the leaders' own.

Only events whose sender hears that they are saved count as throughput, and only once.
"""

import asyncio
import json
import os
from collections import deque
from dataclasses import dataclass
from types import SimpleNamespace
from unittest.mock import patch

from kestrel.counting.decode import Router
from kestrel.errors import KestrelError
from kestrel.http.head import SMALL_BYTES
from kestrel.http.messages import Request, problem
from kestrel.ingest.bodies import Form
from kestrel.partition.submit import Result, Submitted
from tests.gateway.stage import ADVERTISERS, NOW, PARTITIONS
from tests.simulator.front import EVENT, Leader, World
from tests.simulator.loop import VirtualLoop

DISCARD_S, READ_S, DECODE_S, SAVE_S = 0.2e-9, 1.5e-9, 8.5e-9, 40e-9
"""For each byte. They are in about the proportions of a real node, and slower, so that a run is short."""
PARSE_S, SERVE_S = 20e-6, 300e-6
"""For each request: all of them, and those that are decoded."""
TIME_OUT_S, BACKOFF_S, ROUND_TRIP_S = 3.0, 0.1, 0.01
SETTLED_S = 3.0
_HEAD_BYTES, _READ_BYTES, _READS_IN_A_PASS = 17 << 10, 128 << 10, 16
_REQUEST = Request("POST", "/v1/events", {}, {}, {}, b"", None)


@dataclass(frozen=True)
class Crowd:
    senders: int
    body_bytes: int
    repeats_whole: bool
    shares_core: bool = True

    @property
    def capacity(self):
        """In bytes a second, if nothing is wasted."""
        own_s = READ_S + DECODE_S + (PARSE_S + SERVE_S) / self.body_bytes
        return 1 / (own_s + SAVE_S if self.shares_core else max(own_s, SAVE_S))

    @property
    def stays_s(self):
        """Long enough that one body more or less doesn't matter."""
        return SETTLED_S + max(6, 25 * self.body_bytes / self.capacity)

    def lines(self):
        count = 1 if self.body_bytes < 1000 else PARTITIONS * (1 + self.body_bytes // 150_000)
        events = [EVENT % (number, ADVERTISERS[number % PARTITIONS], NOW, "%s") for number in range(max(count, 3))]
        return [(each % ("x" * (self.body_bytes // count - len(each)))).encode() for each in events], count


class Post:
    """One request: the server's `Upload` until its body is whole, and then its `Exchange`."""

    form, is_pipelined, is_held = Form.LINES, False, False

    def __init__(self, world, sender, body):
        self.world, self.body, self.answer = world, body, world.loop.create_future()
        self.head = SimpleNamespace(sender=sender, request=_REQUEST)
        self.length = len(body)
        self.unread, self.is_over, self.was_closed = len(body), False, False

    def waited_s(self):
        return 0.0

    def has_left(self):
        """A close travels behind the body."""
        return self.was_closed and self.unread <= _READ_BYTES

    def turn_away(self):
        """It uses no TLS."""

    def has_unread_input(self):
        return self.unread > 0

    def read(self, most):
        self.world.work(min(self.unread, most) * READ_S)
        self.unread = max(0, self.unread - most)

    def arrive(self):
        self.world.work(PARSE_S)
        self.read(self.length if self.length <= SMALL_BYTES else _HEAD_BYTES)
        if not self.unread:
            self.complete()
        else:
            self.is_held = True
            self.world.ingest.admit(self)

    def proceed(self):
        self.is_held = False
        self.world.reading.append(self)
        self.world.has_input.set()

    def complete(self):
        try:
            self.world.ingest.handle(self, self.body)
        except KestrelError as error:
            self.respond(problem(error))
        self.is_over = True

    def refuse(self, error):
        self.world.work(self.unread * DISCARD_S)
        self.is_over, self.is_held = True, False
        self.respond(problem(error))

    def respond(self, response):
        self.answer.set_result(response)


class SavingLeader(Leader):
    def send(self, message):
        world, now = self.world, self.world.loop.time()
        for part in message.parts:
            if world.crowd.shares_core:
                world.loop.call_later(ROUND_TRIP_S, world.unsaved.put_nowait, (self, part, now))
            else:
                self.free_at = max(self.free_at, now + ROUND_TRIP_S) + part.size * SAVE_S * PARTITIONS
                world.loop.call_at(self.free_at, self.answer, part, now)

    def answer(self, part, arrived):
        now = self.world.loop.time()
        self.credits.saved("gateway", part.size, part.waited_s + now - arrived, now)
        reply = part.ticket, Result("done"), self.credits.of("gateway")
        self.world.receive(self, Submitted([reply], now - arrived, int(now * 1000)))


class CrowdedWorld(World):
    def __init__(self, seed, descriptor, crowd):
        super().__init__(seed, descriptor)
        self.crowd, self.routes = crowd, [SavingLeader(self, f"leader {number}") for number in range(PARTITIONS)]
        self.reading, self.has_input, self.unsaved = deque(), asyncio.Event(), asyncio.Queue()
        self.acknowledged, self.light = [], []

    async def read_bodies(self):
        while await self.has_input.wait():
            for _ in range(_READS_IN_A_PASS):
                if self.reading:
                    (post := self.reading.popleft()).read(_READ_BYTES)
                    self.reading.append(post) if post.unread else post.complete()
            await asyncio.sleep(0)
            if not self.reading:
                self.has_input.clear()

    async def save(self):
        while True:
            leader, part, arrived = await self.unsaved.get()
            self.work(part.size * SAVE_S)
            leader.answer(part, arrived)
            await asyncio.sleep(0)

    async def ask(self, sender, body):
        (post := Post(self, sender, body)).arrive()
        await asyncio.wait([post.answer], timeout=TIME_OUT_S)
        post.was_closed = not post.answer.done()
        return None if post.was_closed else post.answer.result()

    async def send_backlog(self, origin, lines, whole):
        sender, left = self.connect(origin), lines
        await asyncio.sleep(self.random.uniform(0, 0.5))
        while self.loop.time() < self.crowd.stays_s:
            if (response := await self.ask(sender, whole if left is lines else b"".join(left))) is None:
                sender = self.connect(origin)
            elif response.status == 200:
                self.acknowledged.append((self.loop.time(), sum(map(len, left))))
                left = lines
            else:
                answer = json.loads(response.body)
                if answer.get("saved") and not self.crowd.repeats_whole:
                    again = [left[index] for index in sorted(answer["refused"] + answer["unconfirmed"])]
                    self.acknowledged.append((self.loop.time(), sum(map(len, left)) - sum(map(len, again))))
                    left = again
                await asyncio.sleep(BACKOFF_S * self.random.uniform(1, 1.3))

    async def send_live(self, body):
        sender = self.connect("live")
        while True:
            await asyncio.sleep(0.1)
            sent_at, response = self.loop.time(), await self.ask(sender, body)
            self.light.append((sent_at, response and response.status, self.loop.time() - sent_at))


@dataclass(frozen=True)
class Figures:
    share_of_capacity: float
    """Once the overload has settled."""
    live_share: float
    """Of a light sender's requests in that time, those that were saved within a second."""
    recovery_s: float
    """From the crowd's last request until the light sender's are all saved within 0.1 s."""


def simulate_crowd(crowd, seed=0):
    read_end, write_end = os.pipe()
    try:
        with asyncio.Runner(loop_factory=VirtualLoop) as runner:
            return runner.run(_run(crowd, seed, read_end))
    finally:
        os.close(read_end)
        os.close(write_end)


async def _run(crowd, seed, descriptor):
    def slow_add(router, body, document, add=Router.add):
        world.work(SERVE_S + len(body) * DECODE_S)
        return add(router, body, document)

    world, (lines, count) = CrowdedWorld(seed, descriptor, crowd), crowd.lines()
    bodies = [(lines[at : at + count], b"".join(lines[at : at + count])) for at in range(len(lines) - count + 1)]
    live = "".join(EVENT % (0, advertiser, NOW, "") for advertiser in ADVERTISERS[:count]).encode()
    with patch.object(Router, "add", slow_add), patch("kestrel.ingest.endpoint.time", world.loop):
        async with asyncio.TaskGroup() as group:
            jobs = world.ingest.run(), world.observe(), world.read_bodies(), world.save(), world.send_live(live)
            tasks = [*map(group.create_task, jobs)]
            for number in range(crowd.senders):
                group.create_task(world.send_backlog("crowd", *bodies[number % len(bodies)]))
            await asyncio.sleep(crowd.stays_s + 12)
            for task in tasks:
                task.cancel()
    saved = sum(size for at, size in world.acknowledged if SETTLED_S < at <= crowd.stays_s)
    during = [status == 200 and took_s < 1 for at, status, took_s in world.light if SETTLED_S < at <= crowd.stays_s]
    troubled = [at + took_s for at, status, took_s in world.light if status != 200 or took_s > 0.1]
    share = saved / (crowd.stays_s - SETTLED_S) / crowd.capacity
    return Figures(share, sum(during) / len(during), max([crowd.stays_s, *troubled]) - crowd.stays_s)
