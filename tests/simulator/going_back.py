"""A story in which a log's disks all go back, amid resizes and traffic, and an operator accepts the loss."""

import asyncio
import contextlib

from msgspec.structs import replace

from kestrel.cluster import layouts
from kestrel.counting.decode import partition_of
from kestrel.errors import Conflict
from kestrel.timeline.stripes import home_of
from tests.simulator import stripes
from tests.simulator.checking import Broken, require
from tests.simulator.clients import ADVERTISERS, Reader, Sender
from tests.simulator.disasters import images_of, kill_all, restart_on, witnessed_beyond
from tests.simulator.run import describe

PATIENCE_S = 60


class ForgivingSender(Sender):
    async def send(self, events):
        """A receipt may be told that its events were lost."""
        with contextlib.suppress(Conflict):
            await super().send(events)


async def story(world, meanwhile=asyncio.sleep):
    """`meanwhile` passes the time after each wish for a resize."""
    random, home = world.random, partition_of(ADVERTISERS[0], world.settings.partitions)
    sender = ForgivingSender(world)
    world.collect = lambda names: None  # Disks that go back have their old files again.
    async with asyncio.TaskGroup() as tasks:
        sending = tasks.create_task(sender.run(float("inf")))
        for _ in range(random.choice([1, 1, 2])):
            await _resize_for_a_while(world, home, meanwhile)
            open_stripes = layouts.read(world.documents, home).stripes if world.retires_slowly else ()
            log = random.choice(open_stripes) if open_stripes and random.random() < 0.5 else home
            old = images_of(world, log)
            await _resize_for_a_while(world, home, meanwhile)
            await go_back(world, log, old, restarts_nodes=random.random() < 0.5, ends_step=log != home)
            await asyncio.sleep(random.choice([0, 0.3, 5]))
        sending.cancel()
    await _until(world, lambda: _is_settled(world, home))
    world.oracle.check_receipts(home, world.processes[world.routes[home].leader].partitions[home].timeline)
    await _check_counts(world)
    world.oracle.check_marks(home, may_have_lost=True)  # After confirmed reads, as a leader's own check is.
    async with asyncio.timeout(2 * PATIENCE_S):
        await sender.send(sender.sent)
    await asyncio.sleep(random.choice([0, 65]))
    await _check_counts(world)


async def _resize_for_a_while(world, home, meanwhile):
    for _ in range(world.random.randint(1, 2)):
        if world.random.random() < 0.8:
            stripes.wish(world, home, world.random.choice(stripes.COUNTS))
        await meanwhile(world.random.uniform(0, world.random.choice([2, 6, 15])))


async def go_back(world, log, images, restarts_nodes, ends_step=False):
    """Either all nodes restart, or only that log's replicas do, and the other logs keep running."""
    while log in world.routes and not witnessed_beyond(world, log, images):
        await asyncio.sleep(0.1)
    if log not in world.routes:
        return
    term = world.routes[log].term
    if restarts_nodes:
        kill_all(world)
        restart_on(world, log, images)
    else:
        for name, process in world.processes.items():
            process.context.run(_restart_replica, process, log, images[name])
        if ends_step:  # A part that is done would save some of the lost events, and the oracle can't tell which.
            world.processes[leader := world.routes[home_of(log)].leader].stop()
            world.start(leader)
    await asyncio.sleep(world.random.uniform(0, 5))
    world.plans[log] = replace(world.plans[log], trust_disks_in_term=term)
    world.announce()
    await _until(world, lambda: log not in world.routes or world.routes[log].term > term)


async def _until(world, condition):
    deadline = world.loop.time() + PATIENCE_S
    while not condition():
        if world.loop.time() > deadline:
            raise Broken(f"no progress after the order: {describe(world)}")
        await asyncio.sleep(0.1)


def _restart_replica(process, number, image):
    if partition := process.partitions.get(number):
        partition.close()
        process.wal.put_back(number, image)
        process.replication._open(partition.replica.route)


def _is_settled(world, home):
    partition = world.processes[world.routes[home].leader].partitions.get(home)
    return bool(partition and partition.leading) and stripes.is_settled(world, home, partition.timeline)


async def _check_counts(world):
    """The oracle checks each answer."""
    async with asyncio.timeout(PATIENCE_S):
        for advertiser in ADVERTISERS:
            while not await Reader(world).read(advertiser, confirmed=True):
                await asyncio.sleep(0.1)
    differences = [each.state.differences for node in world.processes.values() for each in node.partitions.values()]
    require(not any(differences), "P6: the alarm says that the two paths differed")
