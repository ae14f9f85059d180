"""After `trust-disks`, a home's checkpoint may know of a resize that its log no longer holds."""

import asyncio

import pytest

from tests.simulator import stripes
from tests.simulator.disasters import images_of
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import jobs_go_through
from tests.simulator.test_home_goes_back import keep_the_window_open
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene
from tests.simulator.test_unpublished import move, until


@pytest.mark.parametrize("counts", [(0, 2), (1, 2), (0, 2, 3), (2, 1, 3)], ids=str)
def test_it_goes_on_with_every_event_that_its_stripes_hold(counts):
    async def story(world):
        async def wait(process, lane, function):
            while lane == "step" and not (may_step or world.routes[scene.number].loss):
                await asyncio.sleep(0.05)

        scene, may_step = SpreadScene(world), False
        keep_the_window_open(world)
        await scene.spread(counts[0])
        await asyncio.sleep(2)
        home = scene.leader.partitions[scene.number]
        await home.stepping.acquire()
        with jobs_go_through(wait):
            await scene.send("first")
            await scene.window()
            home.hurry(home.log.last)
            home.stepping.release()
            await until(home.stepping.locked)
            for count in counts[1:]:
                stripes.wish(world, scene.number, count)
                await until(lambda count=count: len(scene.timeline.spread.stripes) == count)
                await scene.send(*(f"{count}{name}" for name in "abcd"))
                await scene.window()
            may_step = True
            await home.stepping.acquire()
            may_step = False
            await asyncio.sleep(1)
            old, opened = images_of(world, scene.number), scene.timeline.spread.retiring[0].until
            for _ in range(2):  # A log that is two terms behind is dropped, and only its checkpoint stays.
                await move(world, scene.number, world.plans[scene.number].nodes[::-1])
            await scene.trust_disks(scene.number, old)
        assert world.routes[scene.number].loss.end < opened < world.routes[scene.number].loss.reach
        events = 1 + 4 * len(counts[1:])
        assert (await scene.window())[2] == events
        await scene.send("first", f"{counts[-1]}a", "new")
        await scene.until(scene.closes_at + 47_000)
        await scene.end_with(events + 1)

    simulate(SEED, story)
