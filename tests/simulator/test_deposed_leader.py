"""What a leader's duties leave behind when another node takes over."""

import asyncio
from unittest.mock import patch

from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED, Scene


async def keep_confirming(node, partition):
    """As the bucket's duties, it is a few tasks down, and so hears late that it is cancelled."""

    async def repeat():
        while True:
            with partition.trouble.attempt("confirming"):
                await partition.confirm()
            await asyncio.sleep(0)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(repeat())


def test_a_duty_that_outlives_the_leadership_by_a_moment_leaves_no_alarm():
    async def story(world):
        scene = Scene(world)
        await scene.send("first")
        with patch("kestrel.node.duties.replicate", keep_confirming):
            for turn in range(3):
                old = scene.leader
                old.paused = True
                await scene.send(f"e{turn}")
                world.loop.resume(old)
                while old.partitions[scene.number].leading:
                    await asyncio.sleep(0.001)
                await asyncio.sleep(0.002)  # The next heartbeat begins to hand the log back, as the plan says.
                assert not (partition := old.partitions[scene.number]).leading and not partition.trouble
                await asyncio.sleep(10)

    simulate(SEED, story)
