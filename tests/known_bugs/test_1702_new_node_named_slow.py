"""A node that takes a log while it builds another's fold fails its trial, and is called slow long after."""

import asyncio

from kestrel.control.slowness import HOLD_S
from tests.known_bugs.expecting import known_bug, require
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.test_slow_machines import loaded, slowed


@known_bug("a trial counts although the node was building a fold")
def test_a_node_that_lost_time_while_it_built_a_fold_is_soon_trusted_again(monkeypatch):
    async def story(world):
        async with loaded(world, partitions=2):
            first, other = world.routes[0].leader, world.routes[1].leader
            (new,) = world.processes.keys() - {first, other}
            node, released = world.processes[new].node, asyncio.Event()
            monkeypatch.setattr(node, "warm_up", lambda _: released.wait())
            node.partitions[1].state.fold = None
            with slowed(world, first, other):
                await asyncio.sleep(1.5)
            assert world.routes[0].leader == new
            with slowed(world, new):
                await asyncio.sleep(2.5)
            assert world.routes[0].leader != new and node.partitions[1].warming_s
            monkeypatch.undo()
            released.set()
            await asyncio.sleep(HOLD_S + 2)
            require(not (await world.status()).problems, "status still calls its machine slow")

    simulate(0, story)
