"""Only the census tries the link between two followers."""

import asyncio

from tests.known_bugs.expecting import known_bug, require
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.test_cut_from_the_coordinator import status_at


@known_bug("no follower reports on its link to the other")
def test_status_shows_that_the_followers_could_not_take_over():
    async def story(world):
        await world.create(5, partitions=1)
        leader = world.routes[0].leader
        ends = {*world.routes[0].nodes} - {leader}
        assert (await world.status()).coordinator not in ends
        world.connects = lambda *link: {*link} != ends
        await asyncio.sleep(30)
        require((await status_at(world, leader)).state != "healthy", "the cluster is called healthy")

    simulate(0, story)
