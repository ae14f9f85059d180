"""A stripe's disks go back after it has archived its part of a step, and before the home has published that."""

import asyncio
from unittest.mock import patch

import pytest

from kestrel.slowpath.parts import run_parts
from tests.simulator.clients import Reader
from tests.simulator.disasters import images_of
from tests.simulator.going_back import go_back
from tests.simulator.run import simulate
from tests.simulator.test_home_goes_back import keep_the_window_open
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_retiring import RetiringScene


@pytest.mark.parametrize("proposed", ["before the order", "after the loss is known", "after the resends"])
def test_the_part_saves_all_its_events_or_none_and_resends_count_once(proposed):
    """The round that notes the loss makes the step's record void."""

    async def story(world):
        scene, merger = RetiringScene(world), world.oracle.merger
        finished, may_publish, lose = asyncio.Event(), asyncio.Event(), merger._lose

        async def held(*job):
            parts = await run_parts(*job)
            finished.set()
            await may_publish.wait()
            return parts

        keep_the_window_open(world)
        await scene.spread(1)
        await scene.send("kept")
        await asyncio.sleep(5)
        home, log = scene.leader.partitions[scene.number], scene.timeline.spread.stripes[0].number
        async with home.stepping:
            old = images_of(world, log)
            await scene.send(*"abcd")
            await scene.window()
        in_part, cursor_in_part = {each.position for each in merger._logged[log]}, scene.reader.cursors["acme"]
        with patch("kestrel.slowpath.duties.run_parts", held):
            home.hurry(home.state.position)
            await scene.wait_for(finished.is_set)
            await scene.send("e", "f")
            assert (await scene.window())[2] == 7
            cursor, replica = scene.reader.cursors["acme"], world.processes[world.routes[log].leader].partitions[log]
            going_back = asyncio.create_task(go_back(world, log, old, restarts_nodes=False))
            if is_saved := proposed == "before the order":
                merger._lose = lambda stripe, positions: lose(stripe, positions - in_part)
                await scene.wait_for(lambda: not replica.leading)
                may_publish.set()
            await going_back
            await scene.wait_for(lambda: scene.timeline.has_lost(cursor))
            if proposed == "after the loss is known":
                may_publish.set()
                await scene.settle()
            resending = asyncio.create_task(scene.send(*"abe"))
            await asyncio.sleep(2)
            may_publish.set()
            await resending
        await scene.settle()
        scene.reader = Reader(world)
        assert is_saved or scene.timeline.has_lost(cursor_in_part)
        assert (await scene.window())[2] == (6 if is_saved else 4)
        await scene.send("kept", *"abce")
        await scene.end_late_with(6 if is_saved else 5)

    simulate(SEED, story)
