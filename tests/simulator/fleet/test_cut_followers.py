"""Two followers can't reach each other. The log works, but could not outlast its leader."""

import asyncio

import pytest

from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.test_cut_from_the_coordinator import status_at
from tests.simulator.fleet.test_cut_from_the_store import census_at


@pytest.mark.parametrize("one_coordinates", [True, False])
def test_the_census_names_the_link(one_coordinates):
    async def story(world):
        await world.create(3, partitions=1)
        coordinator = (await world.status()).coordinator
        unfit = {coordinator} if one_coordinates else world.hosts.keys() - {coordinator}
        for name in sorted(unfit):
            world.drain(name)
        await world.until(lambda _: world.routes[0].leader not in unfit, "the leader has moved")
        await asyncio.sleep(5)
        leader = world.routes[0].leader
        assert await census_at(world, leader) == []
        ends = world.hosts.keys() - {leader}
        world.connects = lambda *link: {*link} != ends
        await asyncio.sleep(5)
        assert f"node {min(ends)} can't reach {max(ends)}" in str(await census_at(world, leader))
        assert not one_coordinates or (await status_at(world, leader)).partitions[0].state == "degraded"

    simulate(0, story)
