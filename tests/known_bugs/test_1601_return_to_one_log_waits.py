"""A partition whose steps are very slow, though they keep up, never returns to one log."""

import asyncio
import itertools

from tests.known_bugs.expecting import known_bug, require
from tests.simulator import stripes
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import jobs_go_through
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


@known_bug("two more steps must fit between the end of a closing and the next one")
def test_a_partition_returns_to_one_log_although_its_steps_are_starved():
    async def starve(process, lane, function):
        await asyncio.sleep(4.5 * (lane == "step"))

    async def story(world):
        async def send():
            for number in itertools.count():
                await scene.sender.send([scene.event(f"e{number}", world.true_ms())])
                await asyncio.sleep(1)

        await (scene := SpreadScene(world)).spread(2)
        sending = asyncio.create_task(send())
        with jobs_go_through(starve):
            await asyncio.sleep(3)
            stripes.wish(world, scene.number, 0)
            await asyncio.sleep(150)
        sending.cancel()
        left.extend(scene.timeline.spread.stripes)

    left = []
    simulate(SEED, story)
    require(not left, "it was still spread after 150 s")
