"""One link is cut, between a log's leader and the coordinator, which is a replica too. The log goes on committing."""

import asyncio

import pytest

from kestrel.control import api
from kestrel.timeline.stripes import is_stripe
from tests.known_bugs.expecting import known_bug, require
from tests.simulator.fleet.run import simulate


@known_bug("status knows only the nodes that check in with the coordinator")
@pytest.mark.parametrize("spread", [False, True], ids=["one log", "stripe"])
def test_status_does_not_call_a_working_log_leaderless(spread):
    async def story(world):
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
        await asyncio.sleep(10)
        position = world.timelines[route.partition].position
        await asyncio.sleep(5)
        assert world.timelines[route.partition].position > position
        asked = next(each for name, each in world.processes.items() if name not in ends)
        status = await world.loop.create_task(api.describe(asked.node), context=asked.context.copy())
        alarms = [problem for problem in status.problems if "has no working leader" in problem.what]
        require(status.state != "unavailable" and not alarms, f"the cluster is {status.state}: {alarms}")

    simulate(0, story)
