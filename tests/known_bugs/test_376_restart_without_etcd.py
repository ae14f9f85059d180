"""Unlike real nodes, simulated ones start from the last routes without the store. Even that is not enough."""

import asyncio

from tests.known_bugs.expecting import known_bug, require
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED, Scene


@known_bug("bug 376: while etcd is down, the partitions of a node that has crashed and restarted stay down")
def test_a_partition_goes_on_after_its_leader_restarts_without_the_store():
    async def story(world):
        scene = Scene(world)
        await scene.send("a")
        world.meta_down = True
        scene.leader.crash()
        world.start(scene.leader.name)
        await asyncio.sleep(30)
        assert scene.number in scene.leader.partitions
        replicas = filter(None, (each.partitions.get(scene.number) for each in world.processes.values()))
        require(any(each.leading for each in replicas), "the partition has had no leader for 30 s")

    simulate(SEED, story)
