"""One run of a node: the production `Replication` and all that it starts, on simulated surroundings."""

import asyncio
import contextlib
import contextvars
from collections import Counter
from functools import partial
from types import MappingProxyType, SimpleNamespace

from msgspec.structs import replace

from kestrel.billing import filing
from kestrel.billing import leader as clerk
from kestrel.cluster.distances import Distances
from kestrel.cluster.leaders import Leaders
from kestrel.cluster.view import ClusterView
from kestrel.epochs import shares
from kestrel.epochs.staging import Task, run_task
from kestrel.errors import JobKilled, KestrelError, NotFound, NotLeader, Unavailable, Unconfirmed
from kestrel.load.overload import Overload
from kestrel.log.messages import Fitness
from kestrel.log.timing import Now
from kestrel.meta.store import Item
from kestrel.node.node import Node
from kestrel.partition.replication import Replication
from kestrel.partition.submit import Submit
from kestrel.serving import direct
from kestrel.slowpath.step import forget_partition, run_step
from kestrel.storage.store import FileStore, MissingFiles, Unfetchable
from kestrel.stripes import ending, service
from kestrel.timeline.records import Placed
from kestrel.troubles import Troubles
from kestrel.workers.scales import Scales
from tests.simulator import deferring, failing_calls, stripes
from tests.simulator.disk import Wal
from tests.simulator.loop import OWNER


class Process:
    full = closed = ""
    judging = None
    fitness = property(lambda self: Fitness.AILING if self.wal.disk.slow or self.wal.disk.hung else Fitness.FIT)
    api, config = None, SimpleNamespace(archive=None)
    leading, lead, warm_up, recount = Node.leading, Node.lead, Node.warm_up, Node.recount

    def __init__(self, world, name):
        self.world, self.name = world, name
        self.alive, self.paused, self.held = True, False, []
        self.context = contextvars.Context()
        self.context.run(OWNER.set, self)
        self._tasks = {}
        self.network = Network(world, self)
        self.view = View(world, self)
        self.leaders = Leaders(self.view, self.network)
        self.files = self.workers = self.pacer = Background(world, self)
        self.overload = Overload()
        self.place = ""
        self.replication = Replication(self)
        self.partitions, self.homes = self.replication.partitions, self.replication.homes
        self.wal = Wal(world, self, world.disks[name], self.replication.wake_all)
        self.network.handle(Task, partial(run_task, self))
        shares.install(self)
        direct.install(self)
        clerk.install(self)
        service.install(self)
        self.spawn(self.replication.run())
        self.spawn(filing.run(self))
        self.troubles = Troubles(name)
        self.spawn(ending.run(self, self.troubles))

    def now(self):
        world = self.world
        monotonic = world.loop.time() + 1000 + world.monotonic_jumps_s.get(self.name, 0)
        return Now(monotonic, world.true_ms() + world.skew_ms.get(self.name, 0), trusted_ms=world.trusted_ms)

    def spawn(self, work):
        task = self.world.loop.create_task(work, context=self.context.copy())
        self._tasks[task] = None
        task.add_done_callback(self._ended)
        if not self.alive:
            task.cancel()
        return task

    def fail(self, error):
        if self.alive:
            self.world.fail(error)

    def crash(self):
        """A power cut: an arbitrary part of what was not yet synced reaches the disk."""
        self.alive = False
        self.wal.persist(self.world.random.randint(0, len(self.wal.unsynced)))
        self.world.loop.resume(self)
        for task in self._tasks:
            task.cancel()
        self.workers.die()

    def stop(self):
        """A clean shutdown."""
        self.context.run(self.replication.close)
        self.wal.commit(len(self.wal.unsynced))
        self.crash()

    def _ended(self, task):
        del self._tasks[task]
        if not task.cancelled() and task.exception():
            self.fail(task.exception())


async def keep(node, partition):
    """Stands in for the file replicator: it moves files about, so that replay tasks run on any node."""
    random = node.world.random
    while True:
        await asyncio.sleep(random.uniform(2, 10))
        holders = {name: tuple(random.sample(node.world.names, 3)) for name in partition.timeline.files}
        with contextlib.suppress(KestrelError):
            await partition.propose(Placed(holders))


class Network:
    name = property(lambda self: self.process.name)

    def __init__(self, world, process):
        self.world, self.process = world, process
        self.handlers = {}

    def handle(self, kind, handler, stoppable=False):
        self.handlers[kind] = handler

    listen = converse = handle

    def send(self, node, message):
        sender = self.process.name
        if self.process.alive:
            self.world.deliver(sender, node, lambda to: to.network.handlers[type(message)](sender, message), True)

    async def call(self, node, request, reply_type, timeout, bulk=False):
        if type(request) not in self.handlers:
            raise NotFound(f"the simulator's nodes don't answer {type(request).__name__}")
        return await call(self.world, self.process.name, node, request, min(timeout, 5.0))


class Session:
    """Carries one `Submit`, and its first reply."""

    closed = False

    def __init__(self, peer):
        self.peer, self.reply = peer, asyncio.get_running_loop().create_future()

    def send(self, message):
        if not self.reply.done():
            self.reply.set_result(message)


async def call(world, sender, node, request, timeout):
    reply = world.loop.create_future()

    def settle(outcome):
        if not reply.done():
            (reply.set_exception if isinstance(outcome, Exception) else reply.set_result)(outcome)

    async def serve(process):
        try:
            if isinstance(request, Submit):
                process.network.handlers[Submit](session := Session(world.random.choice("gh")), request)
                outcome = await session.reply
            else:
                outcome = await process.network.handlers[type(request)](request)
        except KestrelError as error:
            outcome = error
        if process.alive and world.passes(node, sender):
            world.later(world.latency(), settle, outcome)

    world.deliver(sender, node, lambda process: process.spawn(serve(process)))
    world.later(timeout, settle, Unconfirmed(f"{node} did not answer"))
    return await reply


class View:
    """Follows the metadata store late, and not at all during an outage."""

    machine_of = staticmethod(str)
    level, upgraded = ClusterView.level, ClusterView.upgraded
    items = MappingProxyType({})

    def __init__(self, world, process):
        self.world, self.process = world, process
        self.settings, self.cluster = world.settings, world.cluster
        self.routes, self.plans, self.documents = {}, {}, {}
        self.distances, self._callbacks = Distances(), []
        self.meta = Unwatched(world)
        self.refresh()

    def on_change(self, callback):
        self._callbacks.append(callback)

    def refresh(self):
        self.cluster = self.world.cluster
        self.plans, self.documents = dict(self.world.plans), dict(self.world.documents)
        for number in self.world.routes.ended:
            self.routes.pop(number, None)
        for route in self.world.routes.values():
            self.learn(route)
        for callback in self._callbacks:
            callback()

    def learn(self, route):
        if route.partition not in self.routes or route.change > self.routes[route.partition].change:
            self.routes[route.partition] = route

    async def read(self, key):
        return await self._ask(lambda: (value := self.world.documents.get(key), value))

    async def write(self, key, value, revision):
        def swap():
            if unchanged := self.world.documents.get(key) == revision:
                self.world.documents[key] = value
                stripes.place(self.world)
                self.world.announce()
            return unchanged

        return await self._write(swap)

    async def read_route(self, partition):
        return await self._ask(lambda: self.world.routes[partition])

    async def swap_route(self, old, new):
        return await self._write(partial(self.world.swap_route, old, new))

    async def probe(self, partition):
        return await self._write(lambda: (self.world.routes[partition], self.world.witness_of(partition)))

    async def witness(self, partition, witness, durable):
        if not await self._write(partial(self.world.witness, partition, witness)):
            raise NotLeader("the term has ended")

    async def _write(self, operation):
        if self.world.meta_full:
            raise Unavailable("the metadata store is out of space")
        return await self._ask(operation)

    async def _ask(self, operation):
        world = self.world
        if not self.process.alive:
            raise Unavailable("the process has ended")
        if world.meta_down or world.random.random() < world.loss:
            # A request that timed out may take effect all the same, much later.
            if world.random.random() < 0.3:
                world.later(world.random.uniform(0, 4), operation)
            await asyncio.sleep(1)
            raise Unavailable("the metadata store did not answer")
        await asyncio.sleep(world.latency())
        result = operation()
        await asyncio.sleep(world.latency())
        return result


class Unwatched:
    """The metadata store's keys that no view follows. It answers at once."""

    def __init__(self, world):
        self.world = world

    async def commit(self, expect, values):
        self.world.unwatched |= values

    async def list(self, prefix):
        return [Item(key, value, 1) for key, value in self.world.unwatched.items() if value and key.startswith(prefix)]


class Background:
    """The workers, the pacer and the file store. Jobs run at once, and their results arrive later."""

    def __init__(self, world, process):
        self.world, self.process = world, process
        self._calls, self._jobs_store = world.disks[process.name].calls, FileStore(world.store_for(process.name))
        self.store = failing_calls.Store(self._jobs_store.root, self._calls)
        self.helpers, self.spreading = Counter(), set()
        self._deaths, self.scales = 0, Scales()

    def die(self):
        self._deaths += 1
        for number in self.world.routes:
            forget_partition(self.store, number)

    async def run(self, lane, function, *arguments):
        await asyncio.sleep(self.world.random.expovariate(100))
        if function is run_step and self.world.defers:
            arguments = [deferring.hurried(self.world, *arguments)]
        home = function is run_step and self.process.partitions.get(arguments[0].partition)
        if home and home.timeline.spread.retiring and self.world.retires_slowly:
            await asyncio.sleep(self.world.random.uniform(0, 10))
        self._calls.run_job()
        try:
            result, deaths = function(self._jobs_store, *arguments), self._deaths
        except MissingFiles as error:
            await self.fetch(error.refs)
            raise
        await asyncio.sleep(self.world.random.expovariate(100 if lane == "read" else 3))
        if deaths != self._deaths:
            raise JobKilled(f"the {lane} process ended")
        return result

    async def read(self, *job):
        return await self.run(*job)

    def turn(self, lane, client, prompt=None):
        return contextlib.nullcontext()

    def reads_have_stalled(self):
        return False

    def turn_in_group(self, lane, group, client, haste=None):
        return contextlib.nullcontext()

    async def fetch(self, refs, spread_s=0.0):
        if lacking := tuple(ref.name for ref in refs if not self._jobs_store.has(ref)):
            raise Unfetchable(f"no node has {lacking}", lacking)

    def is_coming_slowly(self, ref):
        return False

    def lost(self, partition):
        return [
            name
            for name, ref in self.process.partitions[partition].timeline.files.items()
            if not self._jobs_store.has(ref)
        ]

    def notify(self, lane, function, *arguments):
        if self.process.alive:
            function(self._jobs_store, *arguments)

    async def spend(self, size, essential):
        pass

    def note_wait(self, seconds):
        pass

    def require_room(self, size):
        pass

    async def spread_or_delete(self, files, nodes, urgency=None):
        await asyncio.sleep(self.world.latency())
        if self.world.random.random() < self.world.loss:
            raise Unavailable("the files could not be copied")
        return [replace(file, holders=tuple(nodes)) for file in files]

    spread = spread_or_delete
