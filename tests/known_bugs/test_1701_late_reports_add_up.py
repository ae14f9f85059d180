"""A read needs two reports of each stripe. Between them, a round can wait for another stripe's."""

import asyncio
from types import SimpleNamespace

from tests.known_bugs.expecting import known_bug, require
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_rounds import delaying
from tests.simulator.test_stripes import SpreadScene

LATE_S = 0.6


@known_bug("a round whose quickest report is late waits three times as long for the others")
def test_a_read_waits_little_longer_than_for_two_late_reports():
    waits_s = []

    async def story(world):
        async def confirm(after_s):
            await asyncio.sleep(after_s)
            began = world.loop.time()
            await scene.leader.partitions[0].confirm()
            waits_s.append(world.loop.time() - began)

        await (scene := SpreadScene(world)).spread(3)
        await scene.send("first")
        await scene.window()
        for prompt in range(2, 7):
            delays_s = [LATE_S, LATE_S], [*[0] * prompt, 0.2], [*[0] * prompt, LATE_S]
            left = {each.number: iter(own) for each, own in zip(scene.timeline.spread.stripes, delays_s, strict=True)}
            with delaying(SimpleNamespace(get=lambda number, _, left=left: next(left[number], 0))):
                await asyncio.gather(*(confirm(step / 20) for step in range(10)))

    simulate(SEED, story)
    require(max(waits_s) < 1.5, f"a read waited for {max(waits_s):.2f} s")
