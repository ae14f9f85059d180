"""System calls fail for a while, on one node or on all, beside the other faults. No disk is harmed by them."""

import asyncio
import errno
import os

from kestrel.errors import Damaged, Unavailable, Unreadable
from kestrel.storage.store import FileStore

ERRORS = (errno.EMFILE, errno.ENOMEM, errno.EIO, errno.ENOSPC, errno.EACCES)
KINDS = ("read", "write", "spawn", "socket")


def is_injected(seed):
    """The lower seeds are those that other tests name."""
    return seed >= 500 and seed % 4 == 2


class Calls:
    """What fails on one machine. It outlasts the node's restarts."""

    def __init__(self, world):
        self._world, self.failing = world, {}
        """By kind: the error's number, and the share of calls that get it."""

    def error(self, kind):
        number, share = self.failing.get(kind, (0, 0))
        if share and self._world.random.random() < share:
            self._world.oracle.seen[f"failed {kind}"] += 1
            return OSError(number, os.strerror(number))
        return None

    def read_log(self):
        if error := self.error("read"):
            raise Unreadable(str(error)) from error

    def run_job(self):
        if error := self.error("spawn") or self.error("read") or self.error("write"):
            raise Unavailable(str(error))


class Store(FileStore):
    """For the node's own looks at its files."""

    def __init__(self, root, calls):
        super().__init__(root)
        self._calls = calls

    def has(self, ref):
        if error := self._calls.error("read"):
            raise error
        return super().has(ref)


async def inject(world, until):
    random = world.random
    while world.loop.time() < until:
        await asyncio.sleep(random.uniform(0, 8))
        names = random.choice([world.names, [random.choice(world.names)]])
        kinds, number = random.sample(KINDS, random.choice([1, 1, 2, 4])), random.choice(ERRORS)
        failing = dict.fromkeys(kinds, (number, random.choice([1, 1, 0.3])))
        for name in names:
            world.disks[name].calls.failing = failing
        await asyncio.sleep(random.uniform(0, 6))
        if "read" in kinds and number in (errno.EIO, errno.EACCES) and random.random() < 0.5:
            for name in names:
                set_logs_aside(world.processes[name])
            await asyncio.sleep(random.uniform(0, 4))
        for name in names:
            world.disks[name].calls.failing = {}
        world.announce()  # A watch on the metadata store catches up once it has a socket again.


def set_logs_aside(process):
    """As when entries have been unreadable for a long time."""
    for partition in list(process.partitions.values()) if process.alive and not process.paused else ():
        if entries := len(partition.log.memory.entries):
            partition.log.set_aside(process.world.random.randrange(entries))
            process.context.run(process.replication.rejoin, partition, Damaged("it has been unreadable for long"))
            process.world.oracle.seen["set aside"] += 1
