"""Links between a home and a stripe fail, while both logs keep their quorums."""

from kestrel.partition import partition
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

    monkeypatch.setattr(partition, "STUCK_S", 5)
    simulate(0, story)
