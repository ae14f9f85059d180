"""`trust-disks` takes a home back to before a resize. That loses events (bug 391), which must never be silent."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.errors import Conflict
from kestrel.partition.submit import Archived, Outcome
from kestrel.stripes.gathering import Gatherer
from tests.simulator.clients import log_of
from tests.simulator.disasters import images_of, kill_all, restart_on
from tests.simulator.process import call
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


async def cursor_at(scene, impressions):
    assert (await scene.window())[2] == impressions
    return scene.reader.cursors["acme"]


async def receipt_of_a_late_event(scene, name):
    event = scene.event(name, scene.world.start_ms - 120_000)
    log = log_of(event, scene.number, [each.number for each in scene.timeline.spread.stripes])
    result = await scene.sender._submit(replace(*scene.sender._route([event]), partition=log))
    assert list(result.outcomes) == [Outcome.PENDING]
    return Archived(log, result.position)


async def check_lost(scene, cursor, receipt):
    assert scene.timeline.has_lost(cursor)
    with pytest.raises(Conflict, match="lost"):
        await call(scene.world, "client", scene.leader.name, receipt, 2)


@pytest.mark.parametrize(("stripes_before", "first_round_after_s"), [(0, 0), (1, 0), (1, 3)])
def test_the_loss_waits_for_an_operator_and_its_cursors_and_receipts_get_errors(stripes_before, first_round_after_s):
    async def story(world):
        scene = SpreadScene(world)
        home = scene.number
        await scene.spread(stripes_before)
        await scene.send("archived")
        sound_cursor = await cursor_at(scene, 1)
        await scene.leader.partitions[home].archive_all_written()
        async with scene.leader.partitions[home].stepping:
            await scene.send("before")
            early_receipt, early_cursor = await receipt_of_a_late_event(scene, "early"), await cursor_at(scene, 2)
            await asyncio.sleep(0.5)
            old = images_of(world, home)
        await scene.spread(2)
        async with scene.leader.partitions[home].stepping:
            await scene.send(*"abcd")
            receipt, cursor = await receipt_of_a_late_event(scene, "later"), await cursor_at(scene, 6)
            kill_all(world)
        restart_on(world, home, old)

        await asyncio.sleep(10)
        assert not world.routes[home].loss and await scene.reader.read("acme", confirmed=True) is None
        said = str([world.processes[name].partitions[home].replica.waiting() for name in world.routes[home].nodes])
        assert "may be missing" in said and "knows of none" not in said

        # The oracle neither undoes a resize nor expects stripes to be lost, so the counts are checked here.
        world.oracle.settings.spread(home, 0, bool(stripes_before))
        with patch.object(world.oracle.merger, "deleted"), patch.object(world.oracle, "answered"), delayed_rounds():
            await scene.trust_disks(home, old)
            assert not scene.timeline.has_lost(sound_cursor)
            await check_lost(scene, cursor, receipt)
            if stripes_before:  # The resize archived that stripe's events in files that the home has forgotten.
                await check_lost(scene, early_cursor, early_receipt)
            assert (await scene.window())[2] == (1 if stripes_before else 2)
            await scene.send("archived", "before", *"abcd")
            await scene.end_with(6)

    def delayed_rounds():
        run = Gatherer.run

        async def later(gatherer):
            await asyncio.sleep(first_round_after_s)
            await run(gatherer)

        return patch.object(Gatherer, "run", later)

    simulate(SEED, story)
