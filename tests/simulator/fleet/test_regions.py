"""Three regions, up to 100 ms apart."""

import asyncio

import pytest

from kestrel.cluster.distances import LONGEST_TRIP_S, MEMORY_MINUTES, Distances, remote_zones
from kestrel.control.coordinator import REST_S
from kestrel.load.slowness import HOLD_S
from tests.simulator.fleet import etcd
from tests.simulator.fleet.faults import LAYOUTS
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.traffic import Traffic


def slow_nodes(world):
    return {name for name, process in world.running().items() if process.node.pulse.slow}


def test_a_far_region_leads_nothing_but_is_slow_only_if_its_link_gets_slower_than_it_was():
    async def story(world):
        await world.create(3, trips_s=LAYOUTS["one far region"])
        await asyncio.sleep(REST_S + 5)
        assert not slow_nodes(world) and {route.leader for route in world.routes.values()} == {"m0-0", "m1-0"}
        world.delays_s["m2"] = 0.08
        await asyncio.sleep(2)
        assert slow_nodes(world) == {"m2-0"}
        world.delays_s.clear()
        await asyncio.sleep(HOLD_S + 2)
        assert not slow_nodes(world)

    simulate(0, story)


def test_a_longer_path_becomes_the_usual_one_but_only_within_the_supported_distance():
    distances = Distances()
    for now in range(60 * (MEMORY_MINUTES + 1)):
        distances.hear("near", 0.01 if now < 60 else 0.07, now)
        distances.hear("too far", 0.3, now)
        assert distances.trip_s("near") == (0.01 if now < 60 * MEMORY_MINUTES else 0.07)
    assert distances.trip_s("too far") == LONGEST_TRIP_S


def test_a_zone_is_remote_only_while_two_others_can_do_the_leading():
    assert remote_zones([("a", 10), ("b", 10), ("c", 80), ("c", 0)]) == {"c"}
    assert not remote_zones([("a", 30), ("b", 30), ("c", 50)])
    assert not remote_zones([("a", 0), ("b", 10), ("c", 80)])


def test_distance_alone_never_holds_background_work_back():
    async def story(world):
        await world.create(3, trips_s=LAYOUTS["all far apart"])
        await asyncio.sleep(10)
        sending, available = asyncio.create_task(Traffic(world).run(per_s=50, old_share=0)), []
        for _ in range(100):
            await asyncio.sleep(0.1)
            available += [process.node.pacer.budget.available for process in world.working()]
        sending.cancel()
        assert all(available)

    simulate(0, story)


@pytest.mark.parametrize("layout", ["a continent", "one far region", "all far apart"])
def test_losing_the_region_of_the_coordinator_and_of_etcds_leader_costs_one_election_and_one_takeover(layout):
    async def story(world):
        await world.create(3, trips_s=LAYOUTS[layout])
        traffic, zone = Traffic(world), world.hosts[(await world.status()).coordinator].zone
        sending, world.etcd.leader = asyncio.create_task(traffic.run(per_s=10)), zone
        await asyncio.sleep(12)
        terms = sum(route.term for route in world.routes.values())
        world.lose_zone(zone)
        await asyncio.sleep(10)
        status = await world.status()
        assert status.summary.partitions_available == 3 and world.hosts[status.coordinator].zone != zone
        assert sum(route.term for route in world.routes.values()) == terms + 1
        assert max(traffic.waits_s) < etcd.ELECTION_S[1] + 1.6 and not slow_nodes(world)
        world.reconnect()
        await world.until_healthy()
        sending.cancel()

    simulate(0, story)
