"""One seed: load and faults together, then a healed cluster that must finish everything."""

import asyncio
import contextlib
import itertools
import logging
import tempfile
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from kestrel.counting.decode import partition_of
from kestrel.partition.shard import Shard
from kestrel.settings import Settings
from kestrel.timeline.stripes import is_stripe
from tests.simulator import custom_rule, deferring, failing_calls, lasting_faults, lost_files, settings, stripes
from tests.simulator import serving as dashboards
from tests.simulator.billing import Biller
from tests.simulator.chance import seeded
from tests.simulator.clients import ADVERTISERS, Reader, Sender, operate
from tests.simulator.faults import Faults, starts_skewed
from tests.simulator.loop import VirtualLoop
from tests.simulator.oracle import Broken, require
from tests.simulator.process import keep
from tests.simulator.world import World
from tests.slowpath.full_search import beside_full_search

FAULTS_S = 85.0
HEALED_S = 150.0
RETENTION_MS = (Settings().retention_ms, 150_000)
"""For even and for odd seeds."""


def simulate(seed, story=None, serving=False, spread=False):
    """Returns the finished world. Raises an error that names the seed if a promise is broken."""
    story = story or (lasting_faults.story if lasting_faults.is_injected(seed) and not (serving or spread) else _story)
    with (
        tempfile.TemporaryDirectory() as folder,
        seeded(seed),
        _surroundings(),
        custom_rule.sandboxed(seed),
        dashboards.installed() if serving else contextlib.nullcontext(),
        asyncio.Runner(loop_factory=VirtualLoop) as runner,
    ):
        try:
            return runner.run(_supervise(seed, Path(folder), story, serving, spread))
        except Exception as error:
            flags = " --serving" * serving + " --spread" * spread
            error.add_note(f"repeat it with: python -m tests.simulator --seed {seed}{flags}")
            raise


def _monotonic():
    return asyncio.get_running_loop().time() + 1000


@contextlib.contextmanager
def _surroundings():
    names, apply = itertools.count(), Shard._apply_entry

    def observed(partition, *group):
        world, timeline = partition.node.world, partition.timeline
        for entry in group:
            if partition.node.alive:
                world.oracle.applied(partition.number, partition.replica.route.term, entry)
        is_record = entry.payload and not entry.events and entry.last > timeline.position
        files = set(timeline.files) if is_record else set()
        partition.observers.append((effective := []).append)
        apply(partition, *group)
        partition.observers.remove(effective.append)
        if is_record and partition.node.alive and world.oracle.reached(partition.number, entry, timeline):
            world.collect(files - timeline.files.keys())
            for record in effective:
                world.oracle.merger.took_effect(partition.number, entry, record, timeline)
        if partition.node.alive:
            world.oracle.exempted(partition.number, timeline)
            world.oracle.lost_cursors[partition.number].follow(timeline)
        if partition.node.alive and entry.payload and entry.last == timeline.position:
            world.oracle.kept(partition.number, timeline)

    logging.disable(logging.ERROR)
    try:
        with (
            patch.object(Shard, "_apply_entry", observed),
            patch("secrets.token_hex", lambda size: f"{next(names):0{2 * size}x}"),
            patch("time.time", lambda: 0.0),
            patch("kestrel.cluster.leaders.time", SimpleNamespace(monotonic=_monotonic)),
            patch("kestrel.serving.direct.time", SimpleNamespace(monotonic=_monotonic)),
            patch("kestrel.serving.publish.time", SimpleNamespace(monotonic=_monotonic)),
            patch("os.fsync", lambda descriptor: None),
            patch("kestrel.slowpath.step.read_located", iter),
            patch("kestrel.slowpath.tail.read_located", iter),
            patch("kestrel.stripes.tails.read_located", iter),
            patch("kestrel.stripes.loading.LAST_PIECES", 1),
            patch("kestrel.stripes.loading.HELPED_ROWS", 2),
            patch("kestrel.archive.runs.LEAST_IDS", 1),
            patch("kestrel.epochs.shares.WORTHWHILE_BYTES", 1),
            patch("kestrel.slowpath.subtotals.read_located", iter),
            patch("kestrel.billing.filing.UNFILED_BYTES", 300),
            patch("kestrel.node.duties.replicate", keep),
            beside_full_search(),
        ):
            yield
    finally:
        logging.disable(logging.NOTSET)


async def _supervise(seed, folder, tell, serving, spread):
    loop = asyncio.get_running_loop()
    world = World(seed, loop, folder, RETENTION_MS[seed % 2 if tell is _story else 0])
    world.custom_rule = tell is _story and custom_rule.is_injected(seed)
    world.loses_files = tell is _story and lost_files.is_injected(seed)
    world.changes_settings = tell is _story and settings.is_injected(seed)
    world.defers = tell is _story and deferring.is_injected(seed)
    world.calls_fail = tell is _story and failing_calls.is_injected(seed)
    world.spreads, world.retires_slowly = spread, stripes.retires_slowly(seed)
    world.starts_skewed = starts_skewed(seed)
    loop.set_exception_handler(lambda _, report: "handle" in report and world.fail(report["exception"]))
    story = asyncio.create_task(_told(world, tell, serving))
    try:
        done, _ = await asyncio.wait([story, world.failure], return_when=asyncio.FIRST_COMPLETED)
        (world.failure if world.failure in done else story).result()
        return world
    except ExceptionGroup as group:
        while isinstance(group, ExceptionGroup):
            group = group.exceptions[0]
        raise group from None
    finally:
        for process in world.processes.values():
            if process.alive:
                process.crash()


async def _told(world, tell, serving):
    """What a story enters in `until_the_end` also lasts while the dashboards finish."""
    with contextlib.ExitStack() as world.until_the_end:
        await (_beside_dashboards(world, tell) if serving else tell(world))


async def _beside_dashboards(world, tell):
    async with asyncio.TaskGroup() as tasks:
        reading = tasks.create_task(dashboards.run(world))
        await tell(world)
        await dashboards.verify(world)
        reading.cancel()


async def _story(world, operate=operate, faults=Faults):
    async with asyncio.TaskGroup() as tasks:
        readers = [tasks.create_task(Reader(world).run()) for _ in range(2)]
        readers.append(tasks.create_task(Reader(world).chase_old_leaders()))
        biller = Biller(world)
        readers.append(tasks.create_task(biller.run()))
        sender = tasks.create_task(Sender(world).run(FAULTS_S))
        operator = tasks.create_task(operate(world))
        losing = [lost_files.inject(world, FAULTS_S)] if world.loses_files else []
        changing = [settings.inject(world, FAULTS_S)] if world.changes_settings else []
        failing = [failing_calls.inject(world, FAULTS_S)] if world.calls_fail else []
        spreading = [stripes.inject(world, FAULTS_S)] if world.spreads else []
        await asyncio.gather(faults(world).run(FAULTS_S), *losing, *changing, *failing, *spreading)
        epoch = await operator
        deadline = world.loop.time() + HEALED_S
        while not (sender.done() and _settled(world, epoch)):
            if world.loop.time() > deadline:
                raise Broken(f"no progress after healing: {describe(world)}")
            await asyncio.sleep(0.5)
        for advertiser in ADVERTISERS:
            leader = world.routes[partition_of(advertiser, world.settings.partitions)].leader
            require(await Reader(world).read(advertiser, True, leader), "a healed cluster did not answer")
            world.oracle.check_marks(partition_of(advertiser, world.settings.partitions), may_have_lost=False)
        for reader in readers:
            reader.cancel()
        await biller.verify()


def _settled(world, epoch):
    """Every partition is where its plan wants it, on three up-to-date replicas, and has finished the epoch."""
    for number, route in world.routes.items():
        plan = world.plans[number]
        if route.leader != plan.nodes[0] or set(route.nodes) != set(plan.nodes):
            return False
        partitions = [world.processes[name].partitions.get(number) for name in plan.nodes]
        if not all(partition and partition.caught_up for partition in partitions):
            return False
        if any(p.replica.plan != plan or p.replica.fitness != p.node.fitness for p in partitions):
            return False
        if is_stripe(number):
            continue
        if not stripes.is_settled(world, number, partitions[0].timeline):
            return False
        require(not any(p.state.differences for p in partitions), "P6: the alarm says that the two paths differed")
        if [partitions[0].timeline.change] != (world.oracle.settings.orders[-1:] or [None]):
            return False
        if not partitions[0].timeline.has_finished(epoch, replays=True) or partitions[0].timeline.replay:
            return False
    return True


def describe(world):
    replicas = [
        (name, number, partition.leading, partition.replica.waiting(), partition.trouble, partition.timeline.replay)
        for name, process in world.processes.items()
        for number, partition in process.partitions.items()
    ]
    spreads = [timeline.spread for timeline in lost_files.timelines(world) if timeline.spread.serials]
    return world.routes, world.plans, replicas, spreads
