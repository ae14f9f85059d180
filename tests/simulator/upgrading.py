"""The usual story in a cluster that begins at an earlier level, and is finished in the middle of the faults.

Nodes hear of that at different times, one of them half a minute late, so leaders and followers differ in level.
"""

import sys
from collections import defaultdict
from functools import partial
from unittest.mock import patch

from kestrel import levels
from kestrel.cluster import layouts
from kestrel.partition.shard import Shard
from tests.simulator.oracle import Broken, require
from tests.simulator.process import Network, View
from tests.simulator.run import FAULTS_S, simulate
from tests.simulator.world import World


class UpgradingWorld(World):
    def __init__(self, *arguments, **options):
        self.logs, self.upgraded, self.laggard = defaultdict(dict), set(), None
        super().__init__(*arguments, **options)
        self.before = self.cluster
        self.later(self.random.uniform(10, FAULTS_S - 30), self._finish)

    def _finish(self):
        self.cluster, self.laggard = self.cluster.at_newest_level(), self.random.choice(self.names)
        self.announce()
        self.later(30, self._tell_laggard)

    def _tell_laggard(self):
        self.laggard = None
        self.announce()

    def vet(self, value):
        if self.cluster.level < levels.NEWEST and (new := levels.novelty(value, self.cluster.level, is_message=True)):
            self.fail(Broken(f"{new} was used before the upgrade was finished"))


def simulate_upgrade(seed, level=levels.PREVIOUS, **options):
    refresh, send, call, apply = View.refresh, Network.send, Network.call, Shard._apply_entry

    def refreshing(view):
        refresh(view)
        if view.process.name == view.world.laggard:
            view.cluster = view.world.before

    def vetting(method):
        def vetted(network, node, message, *arguments, **options):
            network.world.vet(message)
            return method(network, node, message, *arguments, **options)

        return vetted

    def applying(partition, *group):
        apply(partition, *group)
        if partition.node.alive:
            partition.node.world.logs[partition.number] |= {entry.position: entry for entry in group}
            if partition.timeline.level == levels.NEWEST:
                partition.node.world.upgraded.add(partition.number)
            if group[-1].payload and not group[-1].events:
                partition.node.world.vet(partition.timeline)
            if partition.timeline.level > partition.node.world.cluster.level:
                partition.node.world.fail(Broken("a log's level rose before the upgrade was finished"))

    with (
        patch("tests.simulator.run.World", partial(UpgradingWorld, level=level)),
        patch.object(View, "refresh", refreshing),
        patch.multiple(Network, send=vetting(send), call=vetting(call)),
        patch.object(Shard, "_apply_entry", applying),
    ):
        world = simulate(seed, **options)
    logs = {number for number in world.routes if not layouts.has_ended(world.documents, number)}
    require(world.upgraded >= logs, "a partition never reached the new level", world.upgraded)
    return world


if __name__ == "__main__":
    for each in range(*map(int, sys.argv[1:])):
        simulate_upgrade(each)
        print(f"seed {each} passed")
