"""Bug 1601: a partition whose steps were very slow, though they kept up, never returned to one log."""

import asyncio
import itertools

import pytest

from tests.simulator import process, stripes
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import jobs_go_through
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


@pytest.mark.parametrize(("job_s", "calls_wait"), [(4.5, False), (8, True), (10, True)])
def test_a_partition_returns_to_one_log_although_its_steps_are_starved(job_s, calls_wait, monkeypatch):
    async def call(network, node, request, reply_type, timeout, bulk=False):
        """With the real time-out. The simulator's own ends after 5 s, so a slower part would never be answered."""
        return await process.call(network.world, network.process.name, node, request, timeout)

    async def starve(_, lane, function):
        await asyncio.sleep(job_s * (lane == "step"))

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
    if calls_wait:
        monkeypatch.setattr(process.Network, "call", call)
    simulate(SEED, story)
    assert not left, "it was still spread after 150 s"
