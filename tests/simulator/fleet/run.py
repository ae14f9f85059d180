"""Runs one story, with every clock, thread and source of chance replaced."""

import asyncio
import contextlib
import itertools
import logging
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from kestrel.control.effort import Usage
from kestrel.files.files import Files
from kestrel.partition.shard import Shard
from kestrel.storage.copies import Copies
from kestrel.troubles import DutyState, Troubles
from tests.simulator.chance import seeded
from tests.simulator.fleet import faults, promises
from tests.simulator.fleet.network import Network
from tests.simulator.fleet.process import DISK_BYTES, Threads, Workers, owned_task
from tests.simulator.fleet.world import START_S, World
from tests.simulator.loop import OWNER, VirtualLoop


def simulate(seed, story=faults.story, quiet=True):
    """Returns the finished world. Raises `Broken` if a promise is."""
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        runner = asyncio.Runner(loop_factory=VirtualLoop)
        for name, stand_in in (_clocks(runner.get_loop()) | _machine() | _observers()).items():
            stack.enter_context(patch(name, stand_in))
        stack.enter_context(seeded(seed))
        stack.callback(logging.disable, logging.NOTSET)
        logging.disable(logging.ERROR if quiet else logging.NOTSET)
        with runner:
            return runner.run(_supervise(seed, Path(folder), story))


async def _supervise(seed, folder, story):
    loop = asyncio.get_running_loop()
    world = World(seed, loop, folder)
    loop.set_task_factory(owned_task)
    loop.set_exception_handler(lambda _, report: "handle" in report and world.fail(report["exception"]))
    telling = asyncio.create_task(story(world))
    try:
        await asyncio.wait([telling, world.failure], return_when=asyncio.FIRST_COMPLETED)
        (world.failure if world.failure.done() else telling).result()
        return world
    finally:
        for process in world.processes.values():
            process.crash()


def _clocks(loop):
    return {
        "time.monotonic": lambda: 1000 + loop.time(),
        "time.clock_gettime": lambda clock: 1000 + loop.time(),
        "time.time": lambda: START_S + loop.time(),
        "time.time_ns": lambda: START_S * 10**9 + int(1e9 * loop.time()),
        "time.process_time": lambda: OWNER.get().ran_s() if OWNER.get() else 0.0,
    }


def _machine():
    async def never(*_):
        await asyncio.Event().wait()

    async def no(*_):
        return False

    numbers = itertools.count(1)
    process = SimpleNamespace(cpu_percent=float, memory_info=lambda: SimpleNamespace(rss=0))
    return {
        "secrets.token_hex": lambda size: f"{next(numbers):0{2 * size}x}",
        "os.fsync": lambda descriptor: None,
        "os.fdatasync": lambda descriptor: None,
        "shutil.disk_usage": lambda path: SimpleNamespace(free=DISK_BYTES, total=DISK_BYTES),
        "kestrel.cluster.membership.is_listening": no,
        "kestrel.control.agent.psutil": SimpleNamespace(Process=lambda: process, Error=OSError),
        "kestrel.control.effort.FreeCores.share": lambda self, now: 1.0,
        "kestrel.control.effort.Usage.measure": lambda *_: Usage(time.monotonic(), OWNER.get().loop_s(), 0),
        "kestrel.control.pulse.ChildrenTime": lambda: SimpleNamespace(since_last=float),
        "kestrel.control.pulse.CoreUse": lambda: SimpleNamespace(since_last=lambda: OWNER.get().cores()),
        "kestrel.control.pulse.ThreadsTime": lambda: SimpleNamespace(since_last=float),
        "kestrel.control.pulse.ran_s": lambda: OWNER.get().ran_s(),
        "kestrel.control.pulse.waited_s": lambda: OWNER.get().waited_s,
        "kestrel.gateway.service.serve": never,
        "kestrel.node.log_rereading.stretches": lambda partition: (),
        "kestrel.node.node.Network": Network,
        "kestrel.node.node.Workers": Workers,
        "kestrel.node.node.gather_while_busy": never,
        "kestrel.node.node.release_now_and_then": never,
        "kestrel.node.node.scrub_logs": never,
        "kestrel.node.node.MemoryGuard.run": lambda self: never(),
        "kestrel.slowpath.step.read_located": iter,
        "kestrel.slowpath.subtotals.read_located": iter,
        "kestrel.slowpath.tail.read_located": iter,
        "kestrel.storage.copies.Threads": Threads,
        "kestrel.storage.disk.free_bytes": lambda path: DISK_BYTES,
    }


def _observers():
    apply, delete, download, note = Shard._apply_entry, Copies.delete, Files._download, Troubles.note

    def applied(partition, *group):
        apply(partition, *group)
        timelines = OWNER.get().world.timelines
        if partition.timeline.position > timelines.setdefault(partition.number, partition.timeline).position:
            timelines[partition.number] = partition.timeline

    def deleted(copies, name, stamp):
        if done := delete(copies, name, stamp):
            process = OWNER.get()
            process.world.loop.call_soon(promises.after_deletion, process.world, process.name, name)
        return done

    def fetching(files, ref, *spread_s):
        process = OWNER.get()
        process.world.fetched[process.name, ref.name] = process.world.loop.time()
        return download(files, ref, *spread_s)

    def noted(troubles, duty, error):
        note(troubles, duty, error)
        if troubles.state_of(duty) is DutyState.FAILING and OWNER.get().alive:
            OWNER.get().world.fail(error)

    return {
        "kestrel.files.files.Files._download": fetching,
        "kestrel.partition.shard.Shard._apply_entry": applied,
        "kestrel.storage.copies.Copies.delete": deleted,
        "kestrel.troubles.Troubles.note": noted,
    }
