"""A spread partition says truly what is at stake, and comes back from whatever one log comes back from."""

import asyncio
import re
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.control import api
from kestrel.control.messages import AskHoldings
from kestrel.errors import Unreachable
from kestrel.log.messages import Fitness
from kestrel.timeline.records import Cutover
from kestrel.timeline.stripes import stripe_number
from kestrel.times import format_time
from tests.simulator import stripes
from tests.simulator.disasters import images_of, kill_all, restart_on
from tests.simulator.disk import Image
from tests.simulator.going_back import go_back
from tests.simulator.process import Network, Process
from tests.simulator.run import simulate
from tests.simulator.test_home_goes_back import keep_the_window_open
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene
from tests.simulator.test_unpublished import move, until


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
        node.files.replicators = {scene.number: SimpleNamespace(may_place_on=lambda name: False, ownerships=())}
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


def test_a_home_that_goes_back_to_before_a_resize_recovers():
    async def story(world):
        scene = SpreadScene(world)
        keep_the_window_open(world)
        await scene.send("before")
        await asyncio.sleep(0.5)
        old = images_of(world, scene.number)
        await scene.spread(2)
        async with home_of(scene).stepping:
            await scene.send(*"abcd")
            await scene.trust_disks(scene.number, old)
        assert (await scene.window())[2] == 5
        await scene.send("before", *"abcde")
        await scene.until(scene.closes_at + 47_000)
        await scene.end_with(6)

    simulate(SEED, story)


def test_restarted_stripes_that_are_ahead_of_their_home_get_their_folds():
    async def story(world):
        scene = SpreadScene(world)
        keep_the_window_open(world)
        await scene.spread(2)
        old = images_of(world, scene.number)
        await scene.send(*"abcd")
        await scene.window()
        await home_of(scene).archive_all_written()
        async with home_of(scene).stepping:
            await scene.send(*"efgh")
            await scene.trust_disks(scene.number, old)
        await scene.send("i")
        assert (await scene.window())[2] == 5

    simulate(SEED, story)


def test_one_log_takes_the_impressions_while_broken_stripes_cannot_be_replaced():
    async def story(world):
        scene = SpreadScene(world)
        keep_the_window_open(world)
        await scene.spread(2)
        with patch.object(stripes, "place", lambda world: None):
            for names in "abc", "def":  # The second order finds stripes that are planned, and were never placed.
                old = images_of(world, scene.number)
                await scene.send(names[0])
                await go_back(world, scene.number, old, restarts_nodes=True)
                await until(lambda: scene._is_led() and not scene.timeline.spread.stripes)
                await asyncio.sleep(3)
                async with asyncio.timeout(10):
                    await scene.send(*names)
        stripes.place(world)
        await scene.spread(2)
        assert (await scene.window())[2] == 6

    simulate(SEED, story)


def test_a_cut_link_between_a_home_and_a_stripe_moves_a_leader():
    async def story(world):
        scene = SpreadScene(world)
        keep_the_window_open(world)
        await scene.spread(1)
        await asyncio.sleep(5)
        first, second, third = world.plans[scene.number].nodes
        await move(world, scene.timeline.spread.stripes[0].number, (second, first, third))
        await scene.send("a")
        world.cuts |= {(first, second), (second, first)}
        async with asyncio.timeout(15):
            assert (await scene.window())[2] == 1

    async def refusing(network, node, *arguments, **options):
        if (network.name, node) in network.world.cuts:
            raise Unreachable(f"no connection to {node}")
        return await call(network, node, *arguments, **options)

    call, name = Network.call, property(lambda network: network.process.name)
    with patch.multiple(Network, call=refusing, name=name, create=True):
        simulate(SEED, story)


def test_an_order_brings_back_a_planned_stripe_that_holds_nothing():
    async def story(world):
        scene, log = SpreadScene(world), stripe_number(0, 1)
        await scene.send("a")
        stripes.wish(world, scene.number, 1)
        while not (log in world.routes and (dead := world.routes[log].leader)):
            await asyncio.sleep(0.001)
        kill_all(world)
        for name in sorted(set(world.names) - {dead}):
            world.disks[name].images[log] = Image()
            world.start(name)
        await asyncio.sleep(10)
        assert world.routes[log].term == 2
        world.plans[log] = replace(world.plans[log], trust_disks_in_term=2)
        world.announce()
        await until(lambda: world.routes[log].term > 2)

    simulate(SEED, story)
