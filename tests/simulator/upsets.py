"""Stories with the faults that are hardest on spread partitions. Saving and closing must go on after each."""

import asyncio
import contextlib
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from kestrel.cluster import layouts
from kestrel.counting.decode import partition_of
from kestrel.errors import Unavailable, Unreachable
from kestrel.log import timing
from kestrel.log.route import Plan
from kestrel.partition.shard import Shard
from kestrel.partition.submit import Outcome
from kestrel.slowpath import duties
from kestrel.timeline import records
from kestrel.timeline.stripes import home_of, is_stripe
from tests.simulator import going_back, holders, measures, run, stripes
from tests.simulator.checking import Broken
from tests.simulator.clients import ADVERTISERS, Reader, Sender, log_of
from tests.simulator.faults import Faults
from tests.simulator.process import Network, View

PATIENCE_S = 60
CONTROL_RECORDS = (
    *(records.Planned, records.Drained, records.Opened, records.Announced, records.Passed, records.Cutover),
    *[records.Adopted] * 4,
)


class Upsets(Faults):
    """They need `installed`."""

    def amend(self, chosen):
        own = [self.move_a_stripe, self.stall_after_a_record, self.stall_after_a_record, self.lose_the_store]
        return chosen + own * (1 + len(chosen) // 4)

    async def move_a_stripe(self, _):
        world = self.world
        if logs := list(filter(is_stripe, world.routes)):
            log = self.random.choice(logs)
            world.plans[log] = world.random_plan(log)
            world.oracle.seen["moves of stripes"] += 1
            world.announce()

    async def lose_the_store(self, name):
        self.world.without_store.add(name)
        await self._a_while()
        self.world.without_store.discard(name)
        self.world.announce()

    async def stall_after_a_record(self, _):
        """In a resize, a leader's followers freeze as it writes a record. They answer again before they sync it."""
        world, random = self.world, self.random
        written = world.awaited_records[random.choice(CONTROL_RECORDS)] = world.loop.create_future()
        stripes.wish(world, random.randrange(world.settings.partitions), random.choice(stripes.COUNTS))
        if not (await asyncio.wait([written], timeout=5))[0]:
            return
        route = written.result()
        sets = layouts.read(world.documents, home_of(route.partition)).sets
        logs = next((each for each in sets if route.partition in each), ())
        followers = [world.processes[name] for name in route.nodes if name != route.leader]
        world.oracle.seen["stalls"] += 1
        for each in followers:
            each.paused, each.wal.disk.hung = each.alive, True
        await asyncio.sleep(timing.STALL + random.uniform(0, 0.5))
        for each in followers:
            world.loop.resume(each)
        offers = []
        for _ in range(random.randint(0, 10)):
            await asyncio.sleep(0.15)
            offers.append(asyncio.create_task(self._offer(route.partition, logs)))
        for each in followers:
            each.wal.disk.hung = False
        await asyncio.gather(*offers)

    async def _offer(self, log, logs):
        """Tries once to save some events in that log, as a gateway that knows only of those stripes."""
        world, sender, home = self.world, Sender(self.world), home_of(log)
        events = [
            each
            for each in _new_events(world, 12)
            if partition_of(each["advertiser"], world.settings.partitions) == home and log_of(each, home, logs) == log
        ]
        if events and (result := await sender._submit(replace(*sender._route(events), partition=log))).status == "done":
            for event, outcome in zip(events, result.outcomes or bytes(len(events)), strict=True):
                if outcome <= Outcome.PENDING:
                    world.oracle.acknowledged(log, event, result)


class HarmlessUpsets(Upsets):
    """None of them harms a disk or a clock."""

    def amend(self, chosen):
        return super().amend([self.crash, self.pause, self.cut, self.kill_workers, self.replan])


@contextlib.contextmanager
def installed(world):
    """Also has a call over a cut link fail at once, as one without a connection does."""
    world.without_store, world.awaited_records = set(), {}
    propose, call, ask, refresh = Shard.propose, Network.call, View._ask, View.refresh

    async def proposing(partition, record, *positions):
        if written := world.awaited_records.pop(type(record), None):
            written.set_result(partition.replica.route)
        return await propose(partition, record, *positions)

    async def calling(network, node, *arguments, **options):
        if network.process.name != node and (network.process.name, node) in world.cuts:
            raise Unreachable(f"no connection to {node}")
        return await call(network, node, *arguments, **options)

    async def asking(view, operation):
        if view.process.name in world.without_store:
            await asyncio.sleep(1)
            raise Unavailable("this node can't reach the metadata store")
        return await ask(view, operation)

    def refreshing(view):
        if view.process.name not in world.without_store or not view.routes:
            refresh(view)

    with (
        patch.object(Shard, "propose", proposing),
        patch.object(Network, "call", calling),
        patch.multiple(View, _ask=asking, refresh=refreshing),
        holders.checked(world),
    ):
        yield


async def passing(world):
    """The usual story of a spread partition, with the upsets among its faults."""
    world.spreads = True
    with installed(world):
        await run._story(world, faults=Upsets)
        await require_closing(world)


async def draining(world):
    """As `passing`, and some steps are so slow that a stripe leaves its machines after it has done its part."""
    random, run_parts = world.random, duties.run_parts

    async def slowly(node, timeline, *rest):
        logs = [each.number for each in timeline.spread.archiving.stripes]
        parts = await run_parts(node, timeline, *rest)
        if logs and world.loop.time() < run.FAULTS_S and random.random() < 0.5:
            old = world.routes[log := random.choice(logs)].nodes
            others_first = sorted(world.names, key=lambda name: (name in old, random.random()))
            world.plans[log] = Plan(log, tuple(others_first[:3]))
            world.announce()
            await asyncio.sleep(random.uniform(0, 12))
        return parts

    with patch.object(duties, "run_parts", slowly):
        await passing(world)


async def trusting(world):
    """Disks go back across upsets, and an operator accepts the loss."""
    world.starts_skewed = False
    with installed(world):
        await going_back.story(world, lambda seconds: HarmlessUpsets(world).run(world.loop.time() + seconds))
        await require_closing(world)


async def lasting(world):
    """One link stays cut, or one node stays without the store, while partitions are resized and stripes are moved."""
    random, homes = world.random, range(world.settings.partitions)
    with installed(world):
        for home in homes:
            stripes.wish(world, home, random.choice(stripes.COUNTS))
        await asyncio.sleep(random.uniform(5, 10))
        one, other = random.sample(world.names, 2)
        if random.random() < 0.5:
            world.cuts |= {(one, other), (other, one)}
        else:
            world.without_store.add(one)
        for _ in range(3):
            await require_saving(world)
            if random.random() < 0.7:
                stripes.wish(world, random.choice(homes), random.choice(stripes.COUNTS))
            else:
                await Upsets(world).move_a_stripe(None)
            await asyncio.sleep(random.uniform(0, 8))
        await require_closing(world)


def _new_events(world, count):
    sender, now = Sender(world), world.true_ms()
    return [sender.event() | {"id": f"{now}-{index}", "time": now} for index in range(count)]


async def require_saving(world):
    """New events are saved, and then read. Returns their minute."""
    now = world.true_ms()
    async with _within(world, PATIENCE_S, "events were not saved"):
        await Sender(world).send(_new_events(world, 24))
    await _require_answers(world)
    return now // 60_000


async def require_closing(world):
    def is_exact(home):
        partitions = (process.partitions.get(home) for process in world.processes.values())
        return any(each and each.timeline.exact_until > minute for each in partitions)

    minute = await require_saving(world)
    async with _within(world, 60 + PATIENCE_S, "a window did not turn exact"):
        while not all(is_exact(partition_of(each, world.settings.partitions)) for each in ADVERTISERS):
            await asyncio.sleep(0.5)
    await _require_answers(world)


async def _require_answers(world):
    async with _within(world, PATIENCE_S, "a read was not answered"):
        for advertiser in ADVERTISERS:
            while not await Reader(world).read(advertiser, confirmed=True):
                await asyncio.sleep(0.1)


@contextlib.asynccontextmanager
async def _within(world, seconds, failure):
    try:
        async with asyncio.timeout(seconds):
            yield
    except TimeoutError:
        faults = f"cuts {sorted(world.cuts)}, no store at {sorted(world.without_store)}"
        raise Broken(f"N4: {failure} in {seconds} s, with {faults}: {run.describe(world)}") from None


STORIES = {story.__name__: story for story in (passing, draining, trusting, lasting)}
WITH_MEASURES = {name: measures.added_to(story, story in (passing, draining)) for name, story in STORIES.items()}


def mixed(seed):
    """Any of the stories, mostly with measures."""
    random = Random(f"story {seed}")
    return random.choice([*STORIES.values(), *[*WITH_MEASURES.values()] * 3])
