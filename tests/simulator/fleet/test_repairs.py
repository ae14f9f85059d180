"""Replicas return to a zone that was away, and a repair passes over a node that can't take its copy."""

import asyncio

import pytest
from msgspec.structs import replace

from kestrel.log.peer import Peer
from tests.simulator.fleet.faults import LAYOUTS
from tests.simulator.fleet.run import simulate


def test_a_cluster_is_healthy_only_once_the_zone_that_returned_has_its_replicas_again():
    async def story(world):
        def zones():
            return {len({world.hosts[name].zone for name in route.nodes}) for route in world.routes.values()}

        await world.create(6, trips_s=LAYOUTS["a continent"])
        away = [host for host in world.hosts.values() if host.zone == world.zones[2]]
        for host in away:
            world.processes[host.name].crash()
        await world.until(lambda _: zones() == {2}, "the other zones have all replicas")
        for host in away:
            world.start(host.name)
        status = await world.until(lambda status: status.summary.nodes_up == 6, "the zone is back")
        assert {each.state for each in status.partitions} == {"degraded"}
        assert f"has no replica in zone {world.zones[2]}" in str(status.problems)
        await world.until_healthy()
        assert zones() == {3}

    simulate(0, story)


@pytest.mark.parametrize("cause", ["death", "drain"])
def test_a_repair_goes_to_another_spare_if_the_leader_cannot_reach_the_first(cause):
    async def story(world):
        await world.create(6, partitions=1)
        route, coordinator = world.routes[0], (await world.status()).coordinator
        victim = next(name for name in route.nodes if name not in (route.leader, coordinator))
        network, unreached = world.processes[route.leader].network, []
        send = network.send

        def unless_to_the_first_spare(name, message):
            if not unreached and name in world.plans[0].nodes and name not in route.nodes:
                unreached.append(name)
            if name not in unreached:
                send(name, message)

        network.send = unless_to_the_first_spare
        if cause == "death":
            world.processes[victim].crash()
        else:
            world.drain(victim)
        await world.until(lambda _: unreached, "a spare is chosen")
        await asyncio.sleep(5)
        said = str((await world.status()).problems)
        await world.until(lambda _: victim not in world.routes[0].nodes, "the replica is replaced", 30)
        assert unreached[0] not in world.routes[0].nodes and f"{unreached[0]} is to become a replica" in said

    simulate(0, story)


def test_a_repair_passes_over_a_spare_that_receives_the_log_and_never_syncs_it(monkeypatch):
    async def story(world):
        await world.create(6, partitions=1)
        route, acknowledged, hung = world.routes[0], Peer.acknowledged, []

        def without_the_first_spares_syncs(peer, ack, *others):
            if not hung and peer.node not in route.nodes:
                hung.append(peer.node)
            return acknowledged(peer, replace(ack, synced=0) if peer.node in hung else ack, *others)

        monkeypatch.setattr(Peer, "acknowledged", without_the_first_spares_syncs)
        world.drain(victim := route.nodes[-1])
        await world.until(lambda _: victim not in world.routes[0].nodes, "the replica is replaced", 40)
        assert hung[0] not in world.routes[0].nodes

    simulate(0, story)
