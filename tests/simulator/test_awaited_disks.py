"""An accepted loss gives up only what the missing disks held, however late the others come."""

import asyncio

import pytest

from kestrel.cluster.rebuild import rebuild, versions_of
from kestrel.cluster.records import PLANS, ROUTES
from kestrel.log.route import Plan, Route
from kestrel.meta import codec
from kestrel.meta.store import Item
from tests.simulator.disasters import kill_all
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import leading, soon
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_witness import settled


@pytest.mark.parametrize("late_s", [10, 40])
def test_a_recovery_waits_for_an_offered_disk(late_s):
    async def story(world):
        scene = await settled(world)
        number, whole = scene.number, scene.leader.name
        behind, emptied = (name for name in world.routes[number].nodes if name != whole)
        world.cuts = {(whole, behind), (behind, whole)}
        await scene.send("b")
        kill_all(world)
        world.cuts = set()
        del world.disks[emptied].images[number]
        versions = versions_of([Item(f"{ROUTES}{number}", codec.encode(world.routes[number]), 1)], 0)
        values, absent = rebuild(versions, {name: {number: world.routes[number].term} for name in (whole, behind)})
        assert absent == {number: [emptied]}
        world.routes[number] = codec.decode(values[f"{ROUTES}{number}"], Route, "a route")
        world.plans[number] = codec.decode(values[f"{PLANS}{number}"], Plan, "a plan")
        for name in sorted(set(world.names) - {whole}):
            world.start(name)
        await asyncio.sleep(late_s)
        world.start(whole)
        await soon(lambda: leading(world, number))
        assert (await scene.window())[2] == 2

    simulate(SEED, story)
