"""Which machines would still have a step's files. In the simulator itself, all nodes share one file store.

A drain knows only logs and published files. So a machine that leaves a log may take its unpublished copies away.
It has not done so if the same process returns to that log.
"""

import contextlib
from unittest.mock import patch

from kestrel.partition.shard import Shard
from kestrel.slowpath.archiver import LocalArchiver
from kestrel.timeline.records import Cutover
from tests.simulator.checking import Broken
from tests.simulator.process import Background


class Copies:
    def __init__(self, world, logs, nodes):
        self._world, self._logs, self.stayed = world, logs, set(nodes)
        self._processes = [world.processes[name] for name in nodes]

    def replicas(self):
        return {node for log in self._logs for node in self._world.routes[log].nodes}

    def present(self):
        return self.replicas() & (self.stayed | {each.name for each in self._processes if each.alive})


@contextlib.contextmanager
def checked(world):
    spread, swap_route, propose = Background.spread_or_delete, world.swap_route, Shard.propose
    copy_part, unpublished, writing = LocalArchiver.copy_part, {}, {}

    async def copying(archiver, cutover):
        """A part's log can't be told from its nodes, since a writer puts itself first."""
        writing.update({file.name: [archiver.shard.number] for file in cutover.files})
        return await copy_part(archiver, cutover)

    async def spreading(background, files, nodes, *rest):
        logs = [log for log, each in background.process.partitions.items() if each.replica.route.nodes == tuple(nodes)]
        for name in (file.name for file in files if file.kind == "archive"):
            unpublished[name] = Copies(world, writing.pop(name, logs), nodes)
        return await spread(background, files, nodes, *rest)

    def swapping(old, new):
        route = swap_route(old, new)
        for copies in unpublished.values():
            copies.stayed &= copies.replicas()
        return route

    async def proposing(partition, record, *positions):
        names = [file.name for file in record.files if file.kind == "archive"] if isinstance(record, Cutover) else []
        scarce = {name: nodes for name in names if len(nodes := unpublished.pop(name).present()) < 2}
        if (took_effect := await propose(partition, record, *positions)) and scarce:
            world.fail(Broken(f"P1: an archive was published with under two copies on present machines: {scarce}"))
        return took_effect

    with (
        patch.object(LocalArchiver, "copy_part", copying),
        patch.object(Background, "spread_or_delete", spreading),
        patch.object(world, "swap_route", swapping),
        patch.object(Shard, "propose", proposing),
    ):
        yield
