"""Serving processes, which die at any time, and dashboards that poll them and follow their streams."""

import asyncio
import contextlib
import json
from collections import Counter
from importlib import import_module
from types import SimpleNamespace
from unittest.mock import patch

from msgspec import msgpack

from kestrel.cluster.leaders import Leaders
from kestrel.errors import KestrelError
from kestrel.http.messages import Request
from kestrel.names import partition_of
from kestrel.serving import publish, referrals, source
from kestrel.serving.messages import Fetched, Fetches, Update
from kestrel.serving.reads import COUNTS, STREAM, Reads
from kestrel.times import parse_minute, parse_time
from kestrel.topics import topic
from tests.serving.sessions import Sessions, as_call
from tests.simulator.clients import ADVERTISERS, HISTORY_MINUTES, Reader
from tests.simulator.oracle import SLACK_MS, require
from tests.simulator.process import Background, Process, call

SERVING = (
    "channel",
    "counts",
    "poll",
    "reads",
    "render",
    "rounds",
    "source",
    "stream",
    "streaming",
    "throttle",
    "tops",
)
TIMED = ("cluster.leaders", *(f"serving.{name}" for name in SERVING))
DISCARD = "discard it and what it showed"


@topic(1)
class Poll(SimpleNamespace):
    pass


class ServingProcess(Sessions):
    """It shares its node's fate and network, and may also die alone."""

    def __init__(self, node):
        super().__init__()
        self.node, self.view, self.network = node, node.view, self
        self.handle = node.network.handle
        self.tasks = {}
        self.alive = True
        self.leaders = Leaders(self.view, self)
        self.reads = Reads(self, 2**28)
        node.network.handle(Poll, self._answer)

    async def call(self, node, request, reply_type, timeout, bulk=False):
        reply = await self.node.network.call(node, request, reply_type, timeout)
        return (
            msgpack.decode(msgpack.encode(reply), type=reply_type) if reply_type in (Update, list[Fetched]) else reply
        )

    def spawn(self, work):
        task = self.node.spawn(work)
        self.tasks[task] = None
        task.add_done_callback(self.tasks.pop)
        return task

    def kill(self):
        self.alive = False
        for task in self.tasks:
            task.cancel()
        self.node.serving = ServingProcess(self.node)

    async def _answer(self, poll):
        return (await self.spawn(_settled(self.reads.counts, _request(COUNTS, poll.query))))()


async def _settled(handler, request):
    """An error is for the client, and must not fail the process."""
    try:
        result = await handler(request)
    except KestrelError as error:
        future = asyncio.get_running_loop().create_future()
        future.set_exception(error)
        future.exception()
        return future.result
    return lambda: result


def _request(path, query):
    return Request("GET", path, {}, {name: str(value) for name, value in query.items()}, {}, b"", None)


@contextlib.contextmanager
def installed():
    start, stand_ins = Process.__init__, {"time": SimpleNamespace(monotonic=_now), "uptime": _now}

    def start_with_serving(node, world, name):
        start(node, world, name)
        source.install(node)
        publish.install(node)
        node.network.handlers[Fetches] = as_call(node.network.handlers[Fetches])
        node.serving = ServingProcess(node)

    def half_of_the_time(partition, real=referrals.standbys_with_room):
        return real(partition) if _now() // 7 % 2 else []

    with contextlib.ExitStack() as stack:
        eager = {"LEAST_SENDERS": 1, "LEAST_BUSY": 0, "MARGIN": 0, "standbys_with_room": half_of_the_time}
        stack.enter_context(patch.multiple(referrals, **eager))
        stack.enter_context(patch.object(Process, "__init__", start_with_serving))
        stack.enter_context(patch.object(Background, "prepare", lambda *_: None, create=True))
        for module in TIMED:
            for name in stand_ins.keys() & vars(import_module(f"kestrel.{module}")).keys():
                stack.enter_context(patch(f"kestrel.{module}.{name}", stand_ins[name]))
        yield


def _now():
    return asyncio.get_running_loop().time() + 1000


def _answer_of(text):
    answer = json.loads(text)
    mark = SimpleNamespace(position=answer["cursor"], as_of=parse_time(answer["as_of"]), age_ms=answer["age_ms"])
    require(answer["stale"] or mark.age_ms <= 3000, "P4: an old answer is not marked stale", answer)
    return SimpleNamespace(watermark=mark, windows=json.dumps(answer["windows"]).encode()[1:-1]), answer["windows"]


def _events_in(counts):
    """`types` repeats the impressions and clicks that have sums."""
    added = (each for name, each in counts.get("types", {}).items() if name not in ("impression", "click"))
    basic = sum(count for name, count in counts.items() if name != "types")
    return basic + sum(each["count"] + each["invalid"] for each in added)


class Dashboard:
    def __init__(self, world):
        self.world = world
        self.cursors = Counter()
        self.windows = {}

    def first_minute(self):
        return max(self.world.start_ms // 60_000 - HISTORY_MINUTES, self.world.oldest_minute())

    def partition(self, advertiser):
        return partition_of(advertiser, self.world.settings.partitions)

    def is_lost(self, advertiser, cursor):
        return cursor in self.world.oracle.lost_cursors[self.partition(advertiser)]

    def start_over(self, advertiser):
        require(any(self.world.oracle.lost_cursors.values()), "P2: a cursor was refused although nothing is lost")
        self.world.oracle.seen["discarded cursors"] += 1
        self.cursors[advertiser] = 0
        self.windows = {key: seen for key, seen in self.windows.items() if key[0] != advertiser}

    def check(self, advertiser, answer, asked, with_cursor):
        """False for an answer from before an accepted loss, which the oracle can no longer recount."""
        if self.is_lost(advertiser, cursor := answer.watermark.position):
            self.cursors[advertiser] = cursor
            return False
        if self.is_lost(advertiser, self.cursors[advertiser]):
            require(not with_cursor, "P2: a reader with a cursor was not told of a loss", self.cursors, cursor)
            self.start_over(advertiser)
        self.world.oracle.answered(self, advertiser, answer, asked)
        return True


class Poller(Dashboard):
    async def run(self):
        random = self.world.random
        while True:
            await asyncio.sleep(random.expovariate(2))
            await self.poll(random.choice(ADVERTISERS), random.choice(self.world.names), random.random() < 0.3)

    async def chase_old_leaders(self, advertiser):
        """After each takeover, read from the new leader and then poll the old one's gateway, which may not know yet."""
        world, number = self.world, self.partition(advertiser)
        while True:
            old = world.routes[number].leader
            await asyncio.sleep(0.02)
            if old not in ("", new := world.routes[number].leader):
                for _ in range(5):
                    if await Reader(world).read(advertiser, True, new):
                        break
                await self.poll(advertiser, old, False)

    async def poll(self, advertiser, node, with_cursor, timeout=4.0):
        world, oracle, number = self.world, self.world.oracle, self.partition(advertiser)
        query = {"advertiser": advertiser, "from": self.first_minute() * 60_000}
        query["to"] = (world.true_ms() // 60_000 + 2) * 60_000
        if with_cursor:
            query["after"] = self.cursors[advertiser]
        asked = SimpleNamespace(time=world.true_ms(), told=oracle.told[number], saved=len(oracle.saved[number]))
        try:
            response = await call(world, "client", node, Poll(query=query), timeout)
        except KestrelError as error:
            if DISCARD in str(error):
                self.start_over(advertiser)
            return False
        if response.status != 200:
            return False
        answer, _ = _answer_of(response.body)
        asked.confirmed = not with_cursor or answer.watermark.age_ms is not None
        if not self.check(advertiser, answer, asked, with_cursor):
            return False
        oracle.seen["polls" if asked.confirmed else "stale polls"] += 1
        return True


class Follower(Dashboard):
    """Follows one stream, and resumes it elsewhere when it ends or falls silent."""

    def __init__(self, world, advertiser, delta):
        super().__init__(world)
        self.advertiser, self.delta = advertiser, delta
        self.as_of = 0
        self._shown, self._heard, self._saved = {}, 0.0, [(0, None, 0)]

    async def run(self):
        world = self.world
        while True:
            serving = world.processes[world.random.choice(world.names)].serving
            opening = serving.spawn(_settled(serving.reads.stream, self.request()))
            await asyncio.wait([opening], timeout=8)
            if not opening.cancel() and not opening.cancelled():
                try:
                    await self._follow(opening.result()())
                except KestrelError as error:
                    if DISCARD in str(error):
                        self.start_over(self.advertiser)
            await asyncio.sleep(world.random.uniform(0, 1))

    def events_shown(self):
        return sum(_events_in(each) for window in self._shown.values() for each in window["campaigns"].values())

    def request(self):
        query = {"advertiser": self.advertiser, "from": self.first_minute() * 60_000}
        return _request(STREAM, query | {"after": self.cursors[self.advertiser], "delta": str(self.delta).lower()})

    async def _follow(self, feed):
        world, self._shown = self.world, {}
        feed.attach(self)
        while not feed.closed and (feed.congested or world.loop.time() < self._heard + 2):
            await asyncio.sleep(0.25)
            saved = world.oracle.saved[self.partition(self.advertiser)]
            self._saved.append((world.true_ms(), saved, len(saved)))
            if world.random.random() < (0.2 if feed.congested else 0.01):
                feed.congested, self._heard = not feed.congested, world.loop.time()
        feed.close()

    def push(self, pieces, fresh_until):
        data = b"".join(pieces)
        self._heard = self.world.loop.time()
        for message in data.split(b"\n\n")[:-1]:
            try:
                if not message.startswith(b"event: error"):
                    self._take(*_answer_of(message.partition(b"data: ")[2]))
                elif DISCARD in message.decode():
                    self.start_over(self.advertiser)
            except AssertionError as error:
                self.world.fail(error)

    def end_stream(self):
        pass

    def _take(self, answer, windows):
        world, mark = self.world, answer.watermark
        for window in windows:
            minute = parse_minute(window["start"])
            if window.pop("delta", False):
                window["campaigns"] = self._shown[minute]["campaigns"] | window["campaigns"]
            self._shown[minute] = window
        answer.windows = json.dumps(windows).encode()[1:-1]
        asked = SimpleNamespace(confirmed=False, time=world.true_ms())
        if not self.check(self.advertiser, answer, asked, with_cursor=True):
            return
        world.oracle.seen["stream messages"] += 1
        if mark.as_of > self.as_of:
            self.as_of = mark.as_of
            self._check_held(mark)

    def _check_held(self, mark):
        """After any message, the windows that a reader holds include every event saved before its `as_of`."""
        oracle, number = self.world.oracle, self.partition(self.advertiser)
        _, events, count = next(each for each in reversed(self._saved) if each[0] < mark.as_of - SLACK_MS)
        saved = count if events is oracle.saved[number] else 0  # A loss begins a new list.
        due = Counter()
        for position, event, minute, is_late, duplicate in oracle.records[number]:
            if event["advertiser"] == self.advertiser and not duplicate and minute >= self.first_minute():
                was_saved = is_late and any(event == other for other in oracle.saved[number][:saved])
                due[minute] += was_saved or (not is_late and position <= mark.position)
        for minute, least in due.items():
            held = self._shown.get(minute, {"campaigns": {}})
            events = sum(map(_events_in, held["campaigns"].values()))
            require(events >= least, "P4: a stream lacks an event from before its as_of", minute, held, least)


async def run(world):
    """Runs beside a story, until cancelled."""
    async with asyncio.TaskGroup() as tasks:
        for work in Poller(world).run(), Poller(world).run():
            tasks.create_task(work)
        for advertiser in ADVERTISERS:
            tasks.create_task(Poller(world).chase_old_leaders(advertiser))
        world.followers = [Follower(world, name, delta=index == 1) for index, name in enumerate(ADVERTISERS)]
        for follower in world.followers:
            tasks.create_task(follower.run())
        while True:
            await asyncio.sleep(world.random.expovariate(1 / 20))
            world.processes[world.random.choice(world.names)].serving.kill()


async def verify(world):
    """A healed cluster answers through every gateway, and its streams are fresh."""
    if world.cuts or getattr(world, "without_store", None):  # The story has left its fault in place.
        world.cuts.clear()
        world.announce()
        await asyncio.sleep(1)
    for advertiser in ADVERTISERS:
        for name in world.names:
            answers = [await Poller(world).poll(advertiser, name, False) for _ in range(3)]
            require(any(answers), "a healed gateway did not answer", name)
    deadline, began = world.loop.time() + 30, world.true_ms()
    while any(follower.as_of < began for follower in world.followers):
        require(world.loop.time() < deadline, "a stream did not catch up after healing")
        await asyncio.sleep(0.5)
