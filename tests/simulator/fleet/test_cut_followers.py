"""Two followers can't reach each other. The log works, but could not outlast its leader."""

import asyncio

import pytest

from kestrel.cluster.unreached import Knock
from tests.simulator.fleet.network import Network
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.test_cut_from_the_coordinator import status_at
from tests.simulator.fleet.test_cut_from_the_store import census_at


@pytest.mark.parametrize("one_coordinates", [True, False])
def test_the_census_names_the_link(one_coordinates):
    async def story(world):
        await world.create(3, partitions=1)
        coordinator = (await world.status()).coordinator
        unfit = {coordinator} if one_coordinates else world.hosts.keys() - {coordinator}
        for name in sorted(unfit):
            world.drain(name)
        await world.until(lambda _: world.routes[0].leader not in unfit, "the leader has moved")
        await asyncio.sleep(5)
        leader = world.routes[0].leader
        assert await census_at(world, leader) == []
        ends = world.hosts.keys() - {leader}
        world.connects = lambda *link: {*link} != ends
        await asyncio.sleep(5)
        assert f"node {min(ends)} can't reach {max(ends)}" in str(await census_at(world, leader))
        assert not one_coordinates or (await status_at(world, leader)).partitions[0].state == "degraded"

    simulate(0, story)


async def two_followers(world):
    """Neither coordinates."""
    await world.create(5, partitions=1)
    ends = sorted({*world.routes[0].nodes} - {world.routes[0].leader})
    assert (await world.status()).coordinator not in ends
    return ends


def test_status_names_the_link_for_as_long_as_it_is_cut_and_nothing_moves():
    async def story(world):
        one, other = await two_followers(world)
        routes, world.connects = world.routes, lambda *link: {*link} != {one, other}
        await asyncio.sleep(15)
        for name in [*world.processes] * 12:
            status = await status_at(world, name)
            assert status.state == status.partitions[0].state == "degraded"
            said = [f"{each.subject} {each.what}".partition(",")[0] for each in status.problems]
            assert said == [f"node {one} can't reach {other}", f"node {other} can't reach {one}"]
            await asyncio.sleep(1)
        del world.connects
        await asyncio.sleep(5)
        assert (await world.status()).state == "healthy"
        assert world.routes == routes

    simulate(0, story)


@pytest.mark.parametrize("away_s", [3, 7, 20])
@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_no_link_is_blamed_for_a_follower_that_is_away_or_just_back(fault, away_s):
    async def story(world):
        async def watch(seconds):
            for _ in range(10 * seconds):
                await asyncio.sleep(0.1)
                assert "can't reach" not in " ".join(each.what for each in (await world.status()).problems)

        name, _ = await two_followers(world)
        await watch(12)
        process = world.processes[name]
        if fault == "crash":
            process.crash()
            await watch(away_s)
            world.start(name)
        else:
            process.paused = True
            await watch(away_s)
            world.loop.resume(process)
        await watch(15)

    simulate(0, story)


def test_the_calls_do_not_grow_with_partitions_or_with_questions(monkeypatch):
    async def story(world):
        await world.create(3, partitions=12)
        requests, call = [], Network.call
        monkeypatch.setattr(Network, "call", lambda *given, **named: requests.append(given[2]) or call(*given, **named))
        for _ in range(38):
            await asyncio.gather(world.status(), asyncio.sleep(0.1))
        assert 0 < sum(isinstance(each, Knock) for each in requests) <= 2 * 6  # Two rounds, of six links.

    simulate(0, story)
