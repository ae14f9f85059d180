"""Previewing a staged epoch whose rule hangs holds up amendments."""

import asyncio

from kestrel.counting.epoch import Epoch
from kestrel.epochs.staging import staged_view
from kestrel.slowpath.replay import count_range
from tests.known_bugs.expecting import known_bug, require
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import jobs_go_through, leading, order, soon
from tests.simulator.test_named_failures import SEED, Scene


@known_bug("steps wait while a preview catches up")
def test_late_events_are_counted_during_a_preview():
    async def story(world):
        scene, waits = Scene(world), []
        await scene.send("first")
        await scene.until(scene.closes_at + 5000)
        order(world, Epoch(2))
        partition = leading(world, scene.number)
        await soon(lambda: partition.timeline.replay)
        await asyncio.sleep(10)

        async def send_late():
            began = world.loop.time()
            await scene.send(f"late at {began}")
            waits.append(world.loop.time() - began)

        async def hang(process, lane, function):
            """One more late event comes during each job, so that the rounds of catching up go on."""
            if function is count_range:
                world.later(0, lambda: sending.append(asyncio.create_task(send_late())))
                await asyncio.sleep(4.5)

        sending = []
        with jobs_go_through(hang):
            await scene.send("second")
            preview = partition.node.spawn(staged_view(partition.node, partition, partition.timeline.replay))
            await asyncio.wait([preview], timeout=400)
        await asyncio.gather(*sending)
        require(max(waits) < 4, f"a late event waited {max(waits):.1f} s")

    simulate(SEED, story)
