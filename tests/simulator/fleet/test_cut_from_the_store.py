"""Some nodes can't reach the metadata store, and reach everything else."""

import asyncio

import pytest

from kestrel.control.census import find_obstacles
from tests.simulator.fleet.run import simulate


async def census_at(world, name):
    node, context = world.processes[name].node, world.processes[name].context.copy()
    return await world.loop.create_task(find_obstacles(node.view, node.network, node.leaders, None), context=context)


def test_the_census_and_status_name_a_replica_that_could_not_take_over():
    async def story(world):
        await world.create(3)
        coordinator = (await world.status()).coordinator
        cut = next(name for name in world.hosts if name != coordinator)
        world.etcd.serves = lambda process: process.name != cut
        assert f"node {cut} can't write to the metadata store" in str(await census_at(world, coordinator))
        status = await world.until(lambda status: "cut off from the metadata" in str(status.problems), "it is said", 20)
        assert status.state == "degraded"
        del world.etcd.serves
        await world.until_healthy()

    simulate(0, story)


def test_an_outage_of_the_whole_store_blames_no_node_and_moves_no_leader():
    async def story(world):
        await world.create(3)
        routes, world.etcd.serves = world.routes, lambda _: False
        for second in range(60):
            if second == 40:
                del world.etcd.serves
            await asyncio.sleep(1)
            assert not any(process.node.control.is_cut_from_store for process in world.working())
        assert world.routes == routes

    simulate(0, story)


def test_a_leader_that_would_hear_of_no_order_hands_over_for_good():
    async def story(world):
        await world.create(3)
        coordinator = (await world.status()).coordinator
        cut = next(route.leader for route in world.routes.values() if route.leader != coordinator)
        world.etcd.serves = lambda process: process.name != cut
        await world.until(lambda _: all(route.leader != cut for route in world.routes.values()), "it leads nothing", 20)
        for _ in range(60):
            await asyncio.sleep(1)
            assert all(route.leader != cut for route in world.routes.values())

    simulate(0, story)


@pytest.mark.parametrize("lost", ["the coordinator", "a follower"])
def test_it_hands_over_although_it_has_also_lost(lost):
    async def story(world):
        await world.create(5, partitions=5)
        coordinator = (await world.status()).coordinator
        route = next(each for each in world.routes.values() if coordinator not in each.nodes)
        world.etcd.serves = lambda process: process.name != route.leader
        if lost == "a follower":
            world.processes[next(name for name in route.nodes if name != route.leader)].crash()
        else:
            world.connects = lambda *link: {*link} != {coordinator, route.leader}
        await world.until(lambda _: world.routes[route.partition].leader != route.leader, "another leads", 25)

    simulate(0, story)
