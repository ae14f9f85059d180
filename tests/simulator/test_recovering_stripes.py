"""A spread partition says truly what is at stake, and comes back from whatever one log comes back from."""

import asyncio
import re
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from kestrel.control import api
from kestrel.control.messages import AskHoldings
from kestrel.log.messages import Fitness
from kestrel.timeline.records import Cutover
from kestrel.times import format_time
from tests.simulator.disasters import images_of, kill_all, restart_on
from tests.simulator.process import Process
from tests.simulator.run import simulate
from tests.simulator.test_home_goes_back import keep_the_window_open
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene
from tests.simulator.test_unpublished import until


def home_of(scene):
    return scene.leader.partitions[scene.number]


@pytest.mark.parametrize("spreads_first", [True, False], ids=["checkpoint has stripes", "only the log has them"])
def test_status_names_a_time_before_every_event_that_a_forgotten_step_takes_along(spreads_first):
    async def story(world):
        scene = SpreadScene(world)
        keep_the_window_open(world)
        await scene.spread(int(spreads_first))
        await scene.send("kept")
        kept_at = world.true_ms()
        await asyncio.sleep(2)
        await home_of(scene).archive_all_written()
        async with home_of(scene).stepping:
            spreading = asyncio.create_task(scene.spread(1))
            await until(lambda: scene.timeline.spread.stripes)
            lost_at = world.true_ms()
            await scene.send("lost")
            await asyncio.sleep(3)
            old = images_of(world, scene.number)
        await spreading
        await home_of(scene).archive_all_written()
        await asyncio.sleep(2)
        kill_all(world)
        restart_on(world, scene.number, old)
        await asyncio.sleep(10)
        replicas = [world.processes[name].partitions[scene.number].replica for name in world.routes[scene.number].nodes]
        named = re.findall(r"saved after (\S+) may be missing", str([each.waiting() for each in replicas]))
        assert named and all(format_time(kept_at) <= each <= format_time(lost_at) for each in named)
        await scene.trust_disks(scene.number, old)
        assert (await scene.window())[2] == 1

    simulate(SEED, story)


def test_a_drain_waits_for_the_files_of_a_cutover_that_is_written_but_not_committed():
    async def story(world):
        scene, answer = SpreadScene(world), world.loop.create_future()
        await scene.spread(1)
        node, home = scene.leader, home_of(scene)
        node.files.replicators = {scene.number: SimpleNamespace(may_place_on=lambda name: False)}
        propose = home.propose

        async def asking_meanwhile(record, *positions):
            if isinstance(record, Cutover) and record.files and not answer.done():
                for disk in world.disks.values():
                    disk.hung = True
                    world.later(0.2, setattr, disk, "hung", False)
                answer.set_result(node.spawn(api._holdings(node, AskHoldings(scene.number, tuple(world.names)))))
            return await propose(record, *positions)

        home.propose = asking_meanwhile
        await scene.send("a")
        assert await (await answer)

    with patch.object(Process, "fitness", Fitness.FIT):  # Otherwise the leader would give way.
        simulate(SEED, story)


def test_an_old_order_to_trust_disks_breaks_no_stripes_after_a_later_crash():
    async def story(world):
        scene = SpreadScene(world)
        await scene.send("a")
        old = images_of(world, scene.number)
        await scene.send("b")
        await scene.trust_disks(scene.number, old)
        await scene.spread(2)
        before, accepted = [each.number for each in scene.timeline.spread.stripes], world.routes[scene.number].loss
        kill_all(world)
        restart_on(world, scene.number, {})
        await asyncio.sleep(10)
        await scene.settle()
        assert world.routes[scene.number].loss != accepted
        assert [each.number for each in scene.timeline.spread.stripes] == before

    simulate(SEED, story)
