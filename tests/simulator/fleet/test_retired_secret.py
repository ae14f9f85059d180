"""A secret's retirement reaches a node that is cut off from the metadata store, as a revocation does."""

import asyncio

import pytest

from kestrel.cluster import rotation
from tests.simulator.fleet.run import simulate

NEW = "the next secret of a simulated cluster"


@pytest.mark.parametrize("coordinates", [False, True])
def test_every_node_refuses_it_within_three_seconds(coordinates):
    async def story(world):
        await world.create(3)
        coordinator = (await world.status()).coordinator
        cut = next(name for name in world.hosts if (name == coordinator) == coordinates)
        asked = next(each for each in world.working() if each.name not in (cut, coordinator))
        [old] = asked.node.keyring.secrets.values()
        for process in world.working():
            process.node._secrets._on_disk = [old, NEW]
        world.etcd.serves = lambda process: process.name != cut
        await world.loop.create_task(rotation.retire(asked.node.view, old, NEW), context=asked.context.copy())
        await asyncio.sleep(3)
        assert [[*each.node.keyring.secrets.values()] for each in world.working()] == [[NEW]] * 3
        assert world.processes[cut].node.view.cluster == asked.node.view.cluster
        del world.etcd.serves
        await world.until_healthy()

    simulate(0, story)
