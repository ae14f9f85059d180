"""A spread partition waits for each of its stripes, so no backlog, slow link or sick leader may stop its rounds."""

import asyncio
from unittest.mock import Mock, patch

import pytest

from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.opening import StillOpening
from kestrel.errors import Unavailable
from kestrel.stripes import gathering
from kestrel.stripes.messages import AskStretch
from kestrel.timeline.records import Gathered
from kestrel.timeline.timeline import EFFECTS
from tests.simulator import custom_rule
from tests.simulator.process import Network
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import jobs_go_through, order, soon
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


@pytest.fixture
def hindrances(monkeypatch):
    """Each is awaited before a home asks for a stretch."""
    found, call = [], Network.call

    async def hindered(network, node, request, *arguments, **options):
        for each in list(found) if isinstance(request, AskStretch) else ():
            await each()
        return await call(network, node, request, *arguments, **options)

    monkeypatch.setattr(Network, "call", hindered)
    return found


async def spread_scene(world, with_custom_rule=False):
    scene = SpreadScene(world)
    await scene.spread(1)
    if with_custom_rule:
        order(world, Epoch(2, Rules(custom={custom_rule.NAME: {}})), activated=True)
        await soon(lambda: scene.timeline.in_force.number == 2, 20)
    return scene


async def send(scene, *ids):
    await scene.sender.send([scene.event(name, scene.world.true_ms()) | {"user_agent": "human"} for name in ids])


def has_gathered(world, events):
    return lambda: world.oracle.seen["gathered events"] == events


@pytest.mark.parametrize("limit", ["COUNTS_BYTES", "SCREENED_BYTES"])
def test_a_backlog_is_gathered_in_rounds_that_a_loop_has_time_for(hindrances, monkeypatch, limit):
    monkeypatch.setattr(gathering, limit, most := 3000)
    monkeypatch.setitem(EFFECTS, Gathered, gather := Mock(wraps=EFFECTS[Gathered]))

    async def story(world):
        scene = await spread_scene(world, with_custom_rule=limit == "SCREENED_BYTES")
        hindrances.append(lambda: asyncio.sleep(60))
        for _ in range(30):
            names = [world.random.randbytes(32).hex() for _ in range(10)]
            await scene.sender.send([scene.event(name, world.true_ms()) | {"campaign": name} for name in names])
        assert has_gathered(world, 0)()
        hindrances.clear()
        await soon(has_gathered(world, 300), 30)

    simulate(SEED, story)
    for record in (call.args[1] for call in gather.call_args_list):
        assert (len(record.counts) if limit == "COUNTS_BYTES" else record.stretches[0].size) <= most


def test_a_round_ends_although_each_answer_takes_longer_than_the_home_first_waits(hindrances):
    async def story(world):
        scene = await spread_scene(world)
        hindrances.append(lambda: asyncio.sleep(1.5 * gathering.REPEAT_AFTER_S))
        await asyncio.sleep(1)
        await send(scene, "a")
        await soon(has_gathered(world, 1), 10)

    simulate(SEED, story)


def test_a_stripes_leader_that_cannot_try_custom_rules_gives_way():
    async def story(world):
        async def no_worker(process, lane, function):
            if (process.name, lane) == (sick, "rules"):
                raise Unavailable("the rules process can't be started")

        scene = await spread_scene(world, with_custom_rule=True)
        await asyncio.sleep(3)
        sick = world.routes[scene.timeline.spread.stripes[0].number].leader
        with jobs_go_through(no_worker):
            await send(scene, "a")
            await soon(has_gathered(world, 1), 15)

    simulate(SEED, story)


def test_one_that_is_only_opening_a_plugin_stays_since_the_next_would_have_to_as_well():
    async def story(world):
        scene = await spread_scene(world)
        await asyncio.sleep(3)
        number = scene.timeline.spread.stripes[0].number
        stripe = world.processes[world.routes[number].leader].partitions[number]
        with patch("kestrel.stripes.reporting.Reporter._rules_for", side_effect=StillOpening("it is loading")):
            await asyncio.sleep(9)
        assert stripe.leading and not stripe.defect

    simulate(SEED, story)
