"""Late events are not counted while the clocks are behind."""

import asyncio

from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import MINUTE
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED, Scene


@known_bug("steps are paced by log time, which stands still")
def test_late_events_are_counted_while_the_clocks_are_behind():
    async def story(world):
        scene = Scene(world)
        await scene.until(scene.closes_at + 5000)
        await scene.send("first")
        world.skew_ms = dict.fromkeys(world.names, -30 * MINUTE)
        await asyncio.sleep(3)
        for name in "second", "third":
            done, _ = await asyncio.wait([asyncio.create_task(scene.send(name))], timeout=60)
            require(done, "a late event is still pending after 60 s")
            done.pop().result()

    simulate(SEED, story)
