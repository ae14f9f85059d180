"""One run of a production `Node`, and the stand-ins for its threads and workers."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import pickle

from kestrel.cluster.view import ClusterView
from kestrel.load.lost_time import Cores
from kestrel.node.node import Node
from kestrel.node.report import work_of
from kestrel.storage.store import with_files
from kestrel.workers.scales import Scales
from tests.simulator import disk
from tests.simulator.fleet import etcd
from tests.simulator.loop import OWNER

DISK_BYTES = 1 << 40


class Process:
    def __init__(self, world, host):
        self.world, self.host, self.name = world, host, host.name
        self.alive, self.paused, self.held = True, False, []
        self.context = contextvars.Context()
        self.context.run(OWNER.set, self)
        self.tasks = {}
        self.busy = 0.0
        """The share of the time in which its loop seems to compute, unless it is stopped."""
        self.waited_s = self.rivals = 0.0
        """How long its loop has waited for its one core, and the share of that core which other programs use."""
        self._ran_s, self._ran_until = 0.0, world.loop.time()
        self.node = self.network = None
        """It has a network once it listens."""
        self.spawn(self._run())

    def spawn(self, work):
        def ended(task):
            if not task.cancelled() and task.exception() and self.alive:
                self.world.fail(task.exception())

        task = self.world.loop.create_task(work, context=self.context.copy())
        task.add_done_callback(ended)
        return task

    def loop_s(self):
        """The CPU time that its loop would have used."""
        work = map(work_of, self.node.partitions.values())
        return self.world.loop_s_per_byte * sum(each.role * each.total_bytes for each in work)

    def ran_s(self):
        """What its clock of CPU time shows."""
        now = self.world.loop.time()
        self._ran_s, self._ran_until = self._ran_s + self.busy * max(0.0, now - self._ran_until), now
        return self._ran_s

    def cores(self):
        """Its own processes use what the rivals leave."""
        return Cores(1, 1.0, 1 - self.rivals)

    async def stutter(self, share=0.5, slice_s=0.02, only_while=lambda: True, waits=False):
        """It loses that share of its time, in slices, until this is cancelled. It is stopped, or waits for its core."""
        loop = self.world.loop
        while self.alive:
            stopped_s = slice_s * self.world.random.uniform(0.5, 1.5)
            if only_while() and not self.paused:
                self.ran_s()
                self.paused = True
                try:
                    await asyncio.sleep(stopped_s)
                finally:
                    self.waited_s += waits * (loop.time() - self._ran_until)
                    self._ran_until = loop.time()
                    loop.resume(self)
            await asyncio.sleep(stopped_s * (1 - share) / share)

    def crash(self):
        """An arbitrary part of the log that was not yet synced reaches the disk."""
        if self.alive and self.node:
            self.node.wal.persist(self.world.random.randint(0, len(self.node.wal.unsynced)))
        self.alive = False
        self.world.loop.resume(self)
        self._cancel_tasks()

    async def stop(self):
        """As on SIGTERM."""
        if self.alive and self.network:
            await asyncio.wait([self.spawn(self.node.control.leave())])
        if self.alive and self.network:
            self.context.run(self.node.replication.close)
            self.node.wal.commit(len(self.node.wal.unsynced))
        self.crash()

    async def _run(self):
        config, view = self.world.config_of(self.host), ClusterView(etcd.Client(self))
        await view.start(config)
        self.node = Node(config, view, Wal(self.world, self, self.host.disk, None))
        await self.node.start()
        await self.node.failure

    def _cancel_tasks(self):
        """A task may swallow one cancellation, or start another while it ends."""
        for task in self.tasks:
            task.cancel()
        if self.tasks:
            self.world.loop.call_later(0.01, self._cancel_tasks)


def owned_task(loop, work, context=None):
    """A task factory, by which a crash finds all of its process's tasks."""
    task = asyncio.Task(work, loop=loop, context=context)
    if process := context.get(OWNER) if context else OWNER.get():
        process.tasks[task] = None
        task.add_done_callback(process.tasks.pop)
    return task


class Wal(disk.Wal):
    directory, full, obstacle, free_bytes, sync_seconds = None, False, "", DISK_BYTES, 0.005
    ended_files = ()

    def delete_remains(self):
        pass

    def mirror_mark(self):
        pass


class Threads:
    """Each job runs whole, a moment later, unless its process has died by then."""

    def __init__(self, *_):
        self._process = OWNER.get()

    def submit(self, step, *arguments):
        world, job = self._process.world, concurrent.futures.Future()

        def run():
            try:
                if not self._process.alive:
                    raise OSError("the process has ended")
                job.set_result(step(*arguments))
            except Exception as error:
                job.set_exception(error)

        world.loop.call_later(world.random.expovariate(500), run)
        return job


class Workers:
    """A job runs at once, on a copy of its arguments, and its result arrives later."""

    def __init__(self, node):
        self._node, self._process, self.scales = node, OWNER.get(), Scales()

    async def run(self, lane, function, *arguments):
        files, random, packed = self._node.files, self._process.world.random, pickle.dumps(arguments, 5)

        async def attempt():
            await asyncio.sleep(random.expovariate(100))
            result = function(files.store, *pickle.loads(packed))
            await asyncio.sleep(random.expovariate(10))
            return result

        return await with_files(files, attempt)

    read = run

    def cpu_s(self, lane):
        return 0.0

    def notify(self, lane, function, *arguments):
        function(self._node.files.store, *arguments)

    def turn(self, *_):
        return contextlib.nullcontext()

    turn_in_group = turn

    def reads_have_stalled(self):
        return False

    async def retire(self):
        pass
