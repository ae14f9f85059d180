"""Stripes' logs come and go on whole nodes."""

import asyncio
from unittest.mock import Mock, patch

import pytest

from kestrel.cluster.mirror import Mirror
from kestrel.cluster.rebuild import newest, rebuild, versions_of
from kestrel.cluster.records import ROUTES, SHARED
from kestrel.control import api
from kestrel.control.census import find_obstacles
from kestrel.errors import Unavailable
from kestrel.files.transfer import Transfers
from kestrel.partition.home import Home
from kestrel.partition.rate import Rate
from kestrel.partition.resizing import Resizing
from kestrel.serving import source
from kestrel.stripes import resizing
from kestrel.stripes.sharing import fetch_among_planned
from kestrel.timeline.files import RUN_SUFFIX
from kestrel.timeline.stripes import MOST_HOMES, is_stripe
from tests.simulator.fleet import promises
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.traffic import ADVERTISERS, Traffic


async def resized(world, logs):
    coordinator = None

    def is_resized(status):
        nonlocal coordinator
        states = {node.state for node in status.nodes if node.name in world.running()}
        has_taken_over, coordinator = coordinator not in (None, status.coordinator), status.coordinator
        assert states <= {"up", "starting"} or (has_taken_over and states <= {"up", "starting", "unknown"})
        return status.partitions[0].logs == logs and status.summary.partitions_available == 1

    return (await world.until(is_resized, f"the partition has {logs} logs", 20)).partitions[0]


def test_a_resize_moves_no_file_and_leaves_nothing_of_the_old_stripes():
    async def story(world):
        await world.create(6, partitions=1)
        world.spread(0, 2)
        old, traffic = [each.stripe for each in (await resized(world, 2)).stripes], Traffic(world)
        for _ in range(10):
            await traffic.send(ADVERTISERS[0])
        trios = {frozenset(world.routes[number].nodes) for number in old}
        world.spread(0, 0)
        await resized(world, 1)
        await asyncio.sleep(8)
        assert {frozenset(ref.holders) for ref in promises.listed_files(world).values() if ref.share} == trios
        assert not [key for key in world.etcd.items if key.endswith(tuple(f"/{number}" for number in old))]
        for node in (process.node for process in world.working()):
            assert not any(map(is_stripe, [*node.view.routes, *node.view.plans, *node.partitions]))
        promises.check_events(world, traffic.saved)

    simulate(0, story)


def test_a_node_that_was_down_while_its_stripe_ended_starts_again_and_never_revives_it():
    async def story(world):
        await world.create(4, partitions=1)
        world.spread(0, 2)
        stripe = (await resized(world, 2)).stripes[0]
        await world.until_healthy()
        world.processes[stripe.leader].crash()
        mirror, stored = Mirror.read(world.hosts[stripe.leader].folder), world.etcd.snapshot(SHARED)
        without_route = [item for item in stored.items if item.key != f"{ROUTES}{stripe.stripe}"]
        assert "is older" in mirror.lacking_in(stored._replace(items=without_route, revision=10**6))
        world.spread(0, 3)
        await resized(world, 3)
        await asyncio.sleep(1)
        offered = newest(versions_of(items, 0) for items in (mirror.items.values(), world.etcd.snapshot(SHARED).items))
        assert not [key for key in rebuild(offered, {}).values if key.endswith(f"/{stripe.stripe}")]
        world.start(stripe.leader)
        await world.until_healthy()

    simulate(0, story)


def test_a_stripe_without_a_quorum_makes_the_cluster_unavailable_and_status_names_it():
    async def failed_read(node):
        with pytest.raises(source.Leaderless) as failure:
            await source.ask_leader(node, 0, source.Confirm(0), bool)
        return str(failure.value)

    async def story(world):
        await world.create(6, partitions=1)
        world.spread(0, 2)
        await resized(world, 2)
        await world.until_healthy()
        number, route = next(
            each for each in world.routes.items() if len({*each[1].nodes} - {*world.routes[0].nodes}) > 1
        )
        for name in sorted({*route.nodes} - {*world.routes[0].nodes})[:2]:
            world.processes[name].crash()
        status = await world.until(
            lambda status: status.state == "unavailable" and status.summary.nodes_up == 4, "it shows"
        )
        assert status.summary.partitions_available == 0 and status.partitions[0].state == "degraded"
        assert any(f"trust-disks {number} " in problem.action for problem in status.problems)
        assert "partition 0 or one of its stripes has no leader" in await world.on_any_node(failed_read)
        status = await world.until(lambda status: "marked stale" in str(status.problems), "answers are stale")
        (stale,) = (problem for problem in status.problems if "marked stale" in problem.what)
        assert f"stripe {number}" in stale.action and "trust-disks 0 " not in str(status.problems)

    simulate(0, story)


def test_an_operator_can_trust_the_disks_of_a_retiring_stripe_that_has_lost_its_quorum():
    async def story(world):
        await world.create(6, partitions=1)
        world.spread(0, 2)
        await resized(world, 2)
        await world.until_healthy()
        number, route = next(
            each for each in world.routes.items() if len({*each[1].nodes} - {*world.routes[0].nodes}) > 1
        )
        with patch.object(Home, "next_step", side_effect=Unavailable("no step may run")):
            await Traffic(world).send(ADVERTISERS[0])
            world.spread(0, 1)
            await resized(world, 1)
            for name in sorted({*route.nodes} - {*world.routes[0].nodes})[:2]:
                world.processes[name].crash()
        status = await world.until(lambda status: f"trust-disks {number} " in str(status.problems), "it is offered")
        for log in sorted({number, *(log for log, each in status.logs().items() if each.state == "unavailable")}):
            await world.on_any_node(lambda node, log=log: api._trust_disks(node, Mock(params={"partition": str(log)})))
        assert status.partitions[0].logs == 1 and not status.summary.partitions_available
        await world.until(
            lambda status: status.summary.partitions_available and number not in status.logs(), "the stripe has ended"
        )

    simulate(0, story)


def test_status_warns_that_trusting_a_homes_disks_can_lose_its_stripes_events():
    async def story(world):
        await world.create(4, partitions=1)
        world.spread(0, 2)
        await resized(world, 2)
        for name in world.routes[0].nodes[:2]:
            world.processes[name].crash()
        status = await world.until(lambda status: "trust-disks 0 " in str(status.problems), "it is offered")
        for problem in status.problems:
            assert ("Those that they archived after" in problem.action) == ("trust-disks 0 " in problem.action)

    simulate(0, story)


def test_a_planned_stripe_makes_no_node_unready(monkeypatch):
    async def story(world):
        await world.create(3, partitions=1)
        world.spread(0, 2)
        for _ in range(50):
            await asyncio.sleep(0.1)
            assert all(process.node.ready for process in world.working())
        assert len(world.routes) == 3
        assert await world.on_any_node(lambda node: find_obstacles(node.view, node.network, node.leaders, None)) == []

    monkeypatch.setattr(Resizing, "is_warm", lambda *_: False)  # They stay planned.
    simulate(0, story)


def test_a_busy_partition_is_spread_without_an_operator(monkeypatch):
    async def story(world):
        def per_second(rate, *_):
            homes = (process.node.partitions.get(0) for process in world.working())
            return 400_000 if any(home and home.rate is rate for home in homes) else 0

        world.spread_above = 300_000
        await world.create(4, partitions=1)
        monkeypatch.setattr(Rate, "per_second", per_second)
        assert len({stripe.leader for stripe in (await resized(world, 3)).stripes}) == 3

    simulate(0, story)


def test_a_cluster_that_was_created_on_three_nodes_grows_to_twelve_under_traffic_and_uses_them(monkeypatch):
    async def story(world):
        world.loop_s_per_byte, traffic = 0.0017, Traffic(world)
        await world.create(3, partitions=1)
        async with asyncio.TaskGroup() as tasks:
            senders = [tasks.create_task(traffic.run(per_s=10, old_share=0)) for _ in range(4)]
            await asyncio.sleep(8)
            assert not any(each.node.view.layouts for each in world.working())
            for _ in range(9):
                world.add_machine()
            await world.until(lambda status: status.partitions[0].logs >= 4, "the partition is spread", 30)
            await asyncio.sleep(8)
            for sender in senders:
                sender.cancel()
        stripes = (await world.status()).partitions[0].stripes
        assert len({each.leader for each in stripes}) == len(stripes) >= 4
        assert all(each.events_per_s for each in stripes) and max(traffic.waits_s) < 3
        assert len({name for route in world.routes.values() for name in route.nodes}) >= 9
        world.wishes[0] = len(stripes)
        await promises.converges(world, traffic.saved)

    monkeypatch.setattr("kestrel.control.effort.LEAST_BYTES_PER_CORE", 1)
    simulate(0, story)


def test_planned_stripes_ask_each_other_for_a_run_before_its_holders(monkeypatch):
    sources, planned, copy_from = {}, set(), Transfers._copy_from

    async def noted(node, stripe, runs):
        planned.add(node.name)
        await fetch_among_planned(node, stripe, runs)

    async def watched(transfers, source, ref, urgency):
        await copy_from(transfers, source, ref, urgency)
        # A standby that is named only after its stripe has opened asks the holders.
        if ref.name.endswith(RUN_SUFFIX) and transfers._node.name in planned:
            sources[transfers._node.name, ref.name] = source

    async def story(world):
        await world.create(12, partitions=1)
        home = world.processes[world.routes[0].leader].node.partitions[0]
        await Traffic(world).send(ADVERTISERS[0])
        await world.until(lambda _: home.timeline.runs, "there is a run")
        replicas = world.routes[0].nodes
        monkeypatch.setattr(Transfers, "_copy_from", watched)
        world.spread(0, 4)
        await resized(world, 4)
        copies = [(name, source in replicas) for (node, name), source in sources.items() if node not in replicas]
        names = sorted({name for name, _ in copies})
        assert sorted(name for name, from_holder in copies if from_holder) == names and len(copies) > 2 * len(names)

    monkeypatch.setattr("kestrel.stripes.warming.fetch_among_planned", noted)
    monkeypatch.setattr("kestrel.stripes.sharing.LARGE_BYTES", 0)
    monkeypatch.setattr("kestrel.archive.runs.LEAST_IDS", 1)
    simulate(0, story)


def test_a_resize_goes_on_with_other_stripes_if_a_planned_one_has_lost_its_quorum(monkeypatch):
    async def story(world):
        await world.create(7, partitions=1)
        world.spread(0, 2)
        while not (doomed := [set(each.nodes) - set(world.routes[0].nodes) for each in world.routes.values()][1:]):
            await asyncio.sleep(0.001)
        for name in sorted(max(doomed, key=len))[:2]:
            world.processes[name].crash()
        assert min(each.stripe for each in (await resized(world, 2)).stripes) > 2 * MOST_HOMES

    monkeypatch.setattr(resizing, "WARMING_S", 8)
    simulate(0, story)
