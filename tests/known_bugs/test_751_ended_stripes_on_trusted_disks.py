"""Whole disks go back to before a resize. They hold the old stripes' logs, which the metadata store calls ended."""

import asyncio

from tests.known_bugs.expecting import known_bug, require
from tests.simulator.disasters import images_of, kill_all
from tests.simulator.run import simulate
from tests.simulator.test_home_goes_back import keep_the_window_open
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


@known_bug("bug 751: the log of a stripe that has ended is never read again")
def test_trust_disks_keeps_the_events_that_those_disks_hold():
    async def story(world):
        scene = SpreadScene(world)
        keep_the_window_open(world)
        await scene.spread(1)
        stripe = scene.timeline.spread.stripes[0].number
        async with scene.leader.partitions[scene.number].stepping:
            await scene.send("a", "b")
            await asyncio.sleep(0.5)
            of_home, of_stripe = images_of(world, scene.number), images_of(world, stripe)
        await scene.spread(2)
        assert stripe in world.routes.ended
        kill_all(world)
        for name, image in of_stripe.items():
            world.disks[name].images[stripe] = image
        await scene.trust_disks(scene.number, of_home)
        await scene.send("new")
        counted = (await scene.window())[2] - 1
        require(counted == 2, f"{counted} of 2 events on the trusted disks are counted")

    simulate(SEED, story)
