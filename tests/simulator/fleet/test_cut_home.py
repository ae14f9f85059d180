"""Links between a home and a stripe fail, while both logs keep their quorums."""

import asyncio

import pytest

from kestrel.cluster.unreached import HEEDED_S
from kestrel.errors import Unreachable
from kestrel.partition import home
from tests.simulator.fleet.network import Network
from tests.simulator.fleet.run import simulate


def test_a_homes_leader_that_reaches_no_replica_of_a_stripe_gives_way(monkeypatch):
    async def story(world):
        await world.create(9, partitions=1)
        world.spread(0, 3)
        await world.until(lambda _: world.timelines[0].spread.stripes, "the partition is spread")
        await world.until_healthy()
        leader = world.routes[0].leader
        reached = {*world.routes[0].nodes, world.processes[leader].node.view.tenure.holder.name}
        replicas = next(route.nodes for route in world.routes.values() if reached.isdisjoint(route.nodes))
        world.connects = lambda *link: not (leader in link and {*link} & {*replicas})
        exact_until = world.timelines[0].exact_until
        await world.until(lambda _: world.timelines[0].exact_until > exact_until, "windows close", 80)

    monkeypatch.setattr(home, "STUCK_S", 5)
    simulate(0, story)


@pytest.mark.parametrize("machines", [3, 5])
def test_a_link_that_stays_cut_pauses_answers_only_once(monkeypatch, machines):
    async def refusing(network, node, *arguments, call=Network.call, **options):
        if not network._world.connects(network.name, node):
            raise Unreachable(f"no connection to {node}")
        return await call(network, node, *arguments, **options)

    async def story(world):
        await world.create(machines, partitions=1)
        world.spread(0, machines)
        await world.until(lambda _: world.timelines[0].spread.stripes, "the partition is spread")
        await world.until_healthy()
        ends = {*[*dict.fromkeys(route.leader for route in world.routes.values())][:2]}
        world.connects = lambda *link: {*link} != ends
        await asyncio.sleep(10)
        for _ in range(int(2 * HEEDED_S)):
            assert world.true_ms() - world.timelines[0].spread.as_of < 2000
            await asyncio.sleep(1)

    monkeypatch.setattr(Network, "call", refusing)
    simulate(0, story)
