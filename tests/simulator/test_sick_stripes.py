"""A plugin or a machine that fails on one stripe must not stop its partition, and old stripes' receipts stay good."""

import asyncio
from unittest.mock import patch

import pytest

from kestrel.counting import sandbox
from kestrel.errors import Unavailable
from kestrel.log.messages import Fitness
from kestrel.partition.shard import STUCK_S, Shard
from kestrel.stripes import reporting
from tests.simulator import custom_rule
from tests.simulator.loop import OWNER
from tests.simulator.process import call
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import jobs_go_through, leading, soon
from tests.simulator.test_home_goes_back import receipt_of_a_late_event
from tests.simulator.test_home_goes_back import (
    test_what_a_stripe_dropped_for_a_forgotten_step_is_reported_as_lost as forget_a_step,
)
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene
from tests.simulator.test_stuck_rounds import has_gathered, send, spread_scene
from tests.simulator.test_unpublished import move


@pytest.mark.parametrize("everywhere", [True, False], ids=["on all nodes", "on one node"])
def test_a_rule_that_fails_on_every_event_is_suspended_unless_another_leader_can_try_it(everywhere):
    async def story(world):
        def attempt(*_):
            tried.add(OWNER.get().name)
            if everywhere or OWNER.get().name == first:
                raise sandbox._no_verdict(custom_rule.NAME, sandbox.Fault.HUNG)
            return sandbox.Trial(None)

        scene, tried = await spread_scene(world, with_custom_rule=True), set()
        await asyncio.sleep(3)
        await send(scene, "a")
        await soon(has_gathered(world, 1))
        first = world.routes[scene.timeline.spread.stripes[0].number].leader
        with patch.object(custom_rule.Sandbox, "attempt", attempt):
            await send(scene, "b")
            await soon(has_gathered(world, 2))
        assert len(tried) > 1 and bool(scene.timeline.unjudged()) == everywhere

    simulate(SEED, story)


def test_one_nodes_fault_suspends_no_rule_however_long_its_trials_take():
    async def story(world):
        def attempt(*_):
            if OWNER.get().name == sick:
                raise sandbox._no_verdict(custom_rule.NAME, sandbox.Fault.HUNG)
            return sandbox.Trial(None)

        async def queue(process, lane, function):
            await asyncio.sleep(25 if (process.name, lane) == (sick, "rules") else 0)

        scene = await spread_scene(world, with_custom_rule=True)
        await asyncio.sleep(3)
        await send(scene, "a")
        await soon(has_gathered(world, 1))
        sick = world.routes[scene.timeline.spread.stripes[0].number].leader
        with patch.object(custom_rule.Sandbox, "attempt", attempt), jobs_go_through(queue):
            await send(scene, "b")
            await soon(has_gathered(world, 2), 40)
        assert not scene.timeline.unjudged()

    simulate(SEED, story)


def test_a_leader_that_none_relieves_suspends_the_rule_in_the_end():
    async def story(world):
        scene = await spread_scene(world, with_custom_rule=True)
        await send(scene, "a")
        await soon(has_gathered(world, 1))
        hung = sandbox._no_verdict(custom_rule.NAME, sandbox.Fault.HUNG)
        with patch.object(custom_rule.Sandbox, "attempt", side_effect=hung), patch.object(Shard, "avoid_leading"):
            await send(scene, "b")
            await soon(has_gathered(world, 2), 70)
        assert scene.timeline.unjudged()

    simulate(SEED, story)


def test_a_leader_whose_plugin_cannot_open_gives_way_at_once():
    async def story(world):
        def supports_all(epochs, calls=False):
            if OWNER.get().name == sick:
                raise Unavailable("the open hook raised FileNotFoundError")
            return True

        scene = await spread_scene(world)
        await asyncio.sleep(3)
        route = world.routes[scene.timeline.spread.stripes[0].number]
        nodes = sorted(route.nodes, key=lambda name: name == route.leader)
        sick = nodes[0]
        with patch("kestrel.stripes.rules.supports_all", supports_all):
            moving = asyncio.create_task(move(world, route.partition, nodes))
            await soon(lambda: world.routes[route.partition].term > route.term)
            moving.cancel()
            async with asyncio.timeout(reporting.FAILING_S - 1):
                await send(scene, "a")
                await soon(has_gathered(world, 1))

    simulate(SEED, story)


@pytest.mark.parametrize("hangs", [False, True], ids=["fails", "hangs"])
@pytest.mark.parametrize("worker", ["step", "closing"])
def test_windows_turn_exact_although_one_node_cannot_do_its_part_and_sound_stripes_keep_their_leaders(worker, hangs):
    async def story(world):
        async def no_folder(process, lane, function):
            if (process.name, lane) == ("n1", worker):
                await asyncio.sleep(3600 * hangs)
                raise Unavailable("its folder is unusable")

        scene = SpreadScene(world)
        await scene.spread(2)
        sick, sound = (each.number for each in scene.timeline.spread.stripes)
        for log, nodes in (scene.number, "n0 n2 n1"), (sick, "n1 n0 n2"), (sound, "n2 n1 n0"):
            await move(world, log, nodes.split())
        await send(scene, *"abcdefgh")
        others, minute = [leading(world, sound), leading(world, scene.number)], world.true_ms() // 60_000
        with jobs_go_through(no_folder):
            await soon(lambda: scene.timeline.exact_until > minute, 90 + (STUCK_S if hangs else STUCK_S / 3))
        assert all(each.leading and each.replica.fitness is Fitness.FIT for each in others)

    simulate(SEED, story)


def test_a_receipt_stays_good_however_many_stripes_have_ended(monkeypatch):
    monkeypatch.setattr("kestrel.timeline.effects.stripes.ENDED_STRIPES", 1)

    async def story(world):
        scene = await spread_scene(world)
        receipt = await receipt_of_a_late_event(scene, "late")
        await scene.spread(2)
        await scene.spread(0)
        assert await call(world, "client", scene.leader.name, receipt, 2) >= receipt.position

    simulate(SEED, story)


def test_a_stripe_tells_its_home_of_a_forgotten_step_also_if_no_loss_is_known():
    with patch.object(Shard, "lost_until", 0):
        forget_a_step()
