"""Bug 2221: an accepted loss in a stripe marks its partition's open minutes, and a power cut marks none."""

import asyncio
import json

import pytest

from tests.simulator.disasters import images_of, kill_all, restart_on
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


@pytest.mark.parametrize("loses", [True, False])
def test_a_window_is_marked_only_if_its_stripe_has_lost_records(loses):
    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(1)
        await scene.send("a", "b")
        await asyncio.sleep(0.5)
        old = images_of(world, log := scene.timeline.spread.stripes[0].number)
        async with scene.leader.partitions[scene.number].stepping:
            await scene.send("c")
            if loses:
                await scene.trust_disks(log, old)
            else:
                kill_all(world)
                restart_on(world, log, {})
                await asyncio.sleep(10)
                await scene.settle()
        await scene.end_with(2 if loses else 3)
        window = json.loads(b"[%b]" % (await scene.reader.read("acme", confirmed=True)).windows)[4]
        assert window.get("incomplete", False) == loses

    simulate(SEED, story)
