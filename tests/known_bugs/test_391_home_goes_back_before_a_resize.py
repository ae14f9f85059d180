"""`trust-disks` on a home loses events that its stripes' sound disks hold, if it goes back to before a resize."""

import asyncio

from tests.known_bugs.expecting import known_bug, require
from tests.simulator.disasters import images_of
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


@known_bug("391: a home deletes the stripes that its log does not name")
def test_events_on_the_newer_stripes_sound_disks_are_kept():
    counted = []

    async def story(world):
        scene = SpreadScene(world)
        await scene.send("a", "b")
        await asyncio.sleep(0.5)
        old = images_of(world, scene.number)
        await scene.spread(2)
        async with scene.leader.partitions[scene.number].stepping:  # So that only the stripes' logs hold these.
            await scene.send(*"cdef")
            world.oracle.merger.deleted = lambda log: None  # It would end the story at the loss itself.
            await scene.trust_disks(scene.number, old)
        counted.append((await scene.watch_until_exact())[-1][2])

    simulate(SEED, story)
    require(counted == [6], f"{counted[0]} of 6 saved events were counted")
