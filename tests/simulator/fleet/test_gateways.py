"""Each node's dispatcher and each leader's credit, on whole nodes. The archives show what was written."""

import asyncio
from unittest.mock import patch

import pytest

from kestrel.ingest.dispatch import PartitionBatch
from tests.simulator.fleet import promises
from tests.simulator.fleet.gateways import ThroughGateways
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.traffic import ADVERTISERS
from tests.simulator.oracle import Broken, require


async def flood(world, traffic, seconds):
    async with asyncio.TaskGroup() as tasks:
        for _ in range(seconds * 20):
            for _ in range(8):
                tasks.create_task(traffic.send(ADVERTISERS[0], pad="x" * 40_000))
            await asyncio.sleep(0.05)


async def slow_links_and_then_quick_ones(world):
    await world.create(3, partitions=1)
    traffic = ThroughGateways(world)
    world.delays_s.update(dict.fromkeys(world.machines(), 0.2))
    await flood(world, traffic, 3)
    require(traffic.answers["credit"] and traffic.saved, "credit did not limit the flood", traffic.answers)
    world.delays_s.clear()
    await flood(world, traffic, 1)
    refused = len(traffic.refused)
    await flood(world, traffic, 1)
    require(len(traffic.refused) == refused, "credit did not return")
    await promises.converges(world, traffic.saved, within_s=60, refused=traffic.refused)


async def both_followers_pause(world):
    await world.create(3, partitions=1)
    traffic = ThroughGateways(world)
    sending = asyncio.create_task(traffic.run(per_s=20, old_share=0))
    await asyncio.sleep(1)
    for process in (followers := [world.processes[name] for name in world.plans[0].nodes[1:]]):
        process.paused = True
    await asyncio.sleep(6)
    for process in followers:
        world.loop.resume(process)
    await asyncio.sleep(5)
    sending.cancel()
    require(traffic.answers["unconfirmed"] and traffic.answers["deadline"], "nothing was given up", traffic.answers)
    await promises.converges(world, traffic.saved, within_s=60, refused=traffic.refused)


@pytest.mark.parametrize("story", [slow_links_and_then_quick_ones, both_followers_pause])
def test_what_is_saved_is_archived_and_what_is_refused_is_not(story):
    simulate(0, story)


def test_a_dispatcher_that_forgets_its_attempts_is_caught():
    async def story(world):
        await world.create(3, partitions=1)
        await (traffic := ThroughGateways(world)).send(ADVERTISERS[0])
        for process in (followers := [world.processes[name] for name in world.plans[0].nodes[1:]]):
            process.paused = True
        await traffic.send(ADVERTISERS[0])
        for process in followers:
            world.loop.resume(process)
        await promises.converges(world, traffic.saved, within_s=60, refused=traffic.refused)

    forgetful = patch.object(PartitionBatch, "maybe_written", property(lambda _: False, lambda *_: None))
    with forgetful, pytest.raises(Broken, match="refused events were written"):
        simulate(0, story)
