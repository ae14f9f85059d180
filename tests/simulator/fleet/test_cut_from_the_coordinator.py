"""One link is cut, between a log's leader and the coordinator, which is a replica too. The log goes on committing."""

import asyncio

import pytest

from kestrel.control import api
from kestrel.partition.shard import Shard
from kestrel.timeline.stripes import is_stripe
from tests.simulator.fleet.run import simulate

pytestmark = pytest.mark.parametrize("spread", [False, True], ids=["one log", "stripe"])


async def cut_a_link(world, spread):
    """Returns the log, its leader, the coordinator and the third replica."""
    await world.create(5, partitions=1 if spread else 5)
    if spread:
        world.spread(0, 5)
        await world.until(lambda _: world.timelines[0].spread.stripes, "the partition is spread")
        await world.until_healthy()
    coordinator = (await world.status()).coordinator
    spared = coordinator, world.routes[0].leader
    routes = [route for log, route in world.routes.items() if is_stripe(log) == spread]
    route = next(each for each in routes if coordinator in each.nodes and each.leader not in spared)
    ends = {coordinator, route.leader}
    world.connects = lambda *link: {*link} != ends
    return route.partition, route.leader, coordinator, *({*route.nodes} - ends)


async def status_at(world, name):
    asked = world.processes[name]
    return await world.loop.create_task(api.describe(asked.node), context=asked.context.copy())


def test_status_names_the_link_and_does_not_call_a_working_log_leaderless(spread):
    async def story(world):
        log, leader, coordinator, _ = await cut_a_link(world, spread)
        await asyncio.sleep(10)
        position = world.timelines[log].position
        await asyncio.sleep(5)
        assert world.timelines[log].position > position
        for name in world.processes:
            status = await status_at(world, name)
            assert (status.state, status.logs()[log].leader) == ("degraded", leader), status.problems
            said = " | ".join(f"{each.subject} {each.what}" for each in status.problems)
            near, far = (leader, coordinator) if name == leader else (coordinator, leader)
            assert f"node {near} hears from {far} only through other nodes" in said
            assert not any(words in said for words in ("no working leader", "may be missing", "not answering")), said
        del world.connects
        await world.until_healthy()

    simulate(0, story)


def test_the_log_works_while_its_third_replica_warms_up(spread, monkeypatch):
    async def story(world):
        log, leader, coordinator, third = await cut_a_link(world, spread)
        caught_up = Shard.caught_up.fget
        monkeypatch.setattr(Shard, "caught_up", property(lambda own: own.node.name != third and caught_up(own)))
        await asyncio.sleep(10)
        assert (await status_at(world, coordinator)).logs()[log].leader == leader

    simulate(0, story)


@pytest.mark.parametrize("lost", ["leader", "third", "both"])
def test_an_outage_behind_the_cut_link_shows_as_soon_as_any_other(spread, lost):
    async def story(world):
        log, leader, coordinator, third = await cut_a_link(world, spread)
        await asyncio.sleep(10)
        world.etcd.serves = lambda _: False  # So that nobody takes over.
        for name in {"leader": [leader], "third": [third], "both": [leader, third]}[lost]:
            world.processes[name].crash()
        await asyncio.sleep(3)
        for name in coordinator, *world.running():
            status = await status_at(world, name)
            assert status.state == status.logs()[log].state == "unavailable"

    simulate(0, story)
