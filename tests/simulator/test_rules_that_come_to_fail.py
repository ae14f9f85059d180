"""A rule that has judged an event in its trial may still fail on it later. That lets it pass only under a hold."""

import asyncio
from unittest.mock import patch

import pytest

from kestrel.counting.custom import BoundRule
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.sandbox import Fault, Trial
from kestrel.errors import JobKilled
from kestrel.slowpath.untried import PATIENCE_S
from tests.simulator import custom_rule
from tests.simulator.clients import ADVERTISERS, Reader, Sender
from tests.simulator.loop import OWNER
from tests.simulator.oracle import Broken
from tests.simulator.process import Process
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import jobs_go_through, leading, order, soon
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stuck_rounds import has_gathered, send, spread_scene

EPOCH = Epoch(2, Rules(custom={custom_rule.NAME: {}}), strict=True)


def short_of_descriptors(nodes):
    """The rule's trial passes, and so does a call on an event without optional fields."""
    call = BoundRule._call

    def short(rule, table):
        if OWNER.get().name in nodes and table["user_agent"].null_count < len(table):
            raise ValueError("unable to open database file")
        return call(rule, table)

    return patch.object(BoundRule, "_call", short)


async def under_the_rule(world):
    world.custom_rule = True
    order(world, EPOCH, activated=True)
    await soon(lambda: all((home := leading(world, n)) and home.timeline.has_finished(2, True) for n in world.routes))


def unjudged(world):
    partitions = (each for process in world.processes.values() for each in process.partitions.values())
    return [each for partition in partitions for each in partition.timeline.unjudged()]


async def check_exact_counts(world):
    await asyncio.sleep(180)
    for advertiser in ADVERTISERS:
        assert await Reader(world).read(advertiser, True)


@pytest.fixture(autouse=True)
def only_sound_events(monkeypatch):
    monkeypatch.setattr(custom_rule, "AGENTS", ["human", "bot"])


@pytest.mark.parametrize("everywhere", [False, True], ids=["one node for good", "all nodes for a while"])
def test_a_shortage_in_a_librarys_own_words_lets_no_event_pass(everywhere):
    async def story(world):
        await under_the_rule(world)
        with short_of_descriptors(nodes := {*world.processes} if everywhere else {world.routes[0].leader}):
            sending = asyncio.create_task(Sender(world).run(world.loop.time() + 5))
            await asyncio.sleep(PATIENCE_S / 2)
            if everywhere:
                nodes.clear()
            await sending
            await check_exact_counts(world)
        assert not unjudged(world)

    simulate(0, story)


@pytest.mark.parametrize("lasts", [False, True], ids=["a restart mends it", "it lasts"])
def test_an_error_on_every_replica_is_exempted_only_after_a_restart_and_holds_invoices(lasts):
    async def story(world):
        def restart(process, error):
            assert "has to start again" in str(error)
            restarted.append(process.name)
            process.stop()
            world.later(1, world.start, process.name)
            if not lasts:
                nodes.discard(process.name)

        await under_the_rule(world)
        nodes, restarted, world.oracle.exemptible = {*world.processes}, [], custom_rule.AGENTS
        with short_of_descriptors(nodes), patch.object(Process, "fail", restart):
            await Sender(world).run(world.loop.time() + 2)
            await check_exact_counts(world)
        assert restarted and len(restarted) == len(set(restarted)) and bool(unjudged(world)) == lasts

    simulate(0, story)


def test_under_an_epoch_of_an_earlier_level_the_checker_sees_those_events_pass():
    async def story(world):
        await under_the_rule(world)
        with short_of_descriptors({*world.processes}):
            await Sender(world).run(world.loop.time() + 5)
            await check_exact_counts(world)

    with patch(f"{__name__}.EPOCH", Epoch(2, EPOCH.rules)), pytest.raises(Broken, match=r"P\d"):
        simulate(0, story)


def test_a_stripe_that_is_short_lets_another_node_count():
    async def story(world):
        scene = await spread_scene(world)
        order(world, EPOCH, activated=True)
        await soon(lambda: scene.timeline.has_finished(2, True), 60)
        sick = world.routes[stripe := scene.timeline.spread.stripes[0].number].leader
        world.custom_rule = True
        with short_of_descriptors({sick}):
            await send(scene, "a")
            await soon(has_gathered(world, 1), 40)
        assert world.routes[stripe].leader != sick and not unjudged(world)

    simulate(SEED, story)


@pytest.mark.parametrize("everywhere", [False, True], ids=["on one node", "on all nodes"])
def test_a_rule_that_has_come_to_end_the_steps_of_running_nodes_holds_no_window_open(everywhere):
    async def story(world):
        def is_sick(name):
            return everywhere or name == first

        def attempt(*_):
            return Trial(Fault.CRASHED if is_sick(OWNER.get().name) else None)

        async def end_steps(process, lane, function):
            is_called = not any(partition.timeline.unjudged() for partition in process.partitions.values())
            if lane in ("step", "closing") and is_sick(process.name) and is_called:
                raise JobKilled("a background job ended")

        await under_the_rule(world)
        await Sender(world).run(world.loop.time() + 1)
        first, minute = world.routes[0].leader, world.true_ms() // 60_000
        with patch.object(custom_rule.Sandbox, "attempt", attempt), jobs_go_through(end_steps):
            await soon(lambda: (home := leading(world, 0)) and home.timeline.exact_until > minute, 170)
        assert bool(unjudged(world)) == everywhere

    simulate(0, story)
