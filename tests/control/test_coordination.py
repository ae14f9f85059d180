"""Elections, membership and status, on hollow nodes."""

import asyncio

import pytest
from msgspec.structs import replace

from kestrel.cluster.config import Role
from kestrel.cluster.records import CHALLENGE
from kestrel.control import coordinator
from kestrel.errors import Conflict, Unreachable
from kestrel.settings import Settings
from tests.control.fleet import Fleet, HollowNode, eventually


def names(count, prefix="n"):
    return [f"{prefix}{index}" for index in range(count)]


@pytest.fixture
async def fleet(tmp_path):
    fleet = Fleet(tmp_path, str(tmp_path / "meta"))
    yield fleet
    await fleet.kill(*fleet.nodes)


@pytest.fixture
async def etcd_fleet(tmp_path, etcd):
    fleet = Fleet(tmp_path, etcd.location)
    yield fleet
    await fleet.kill(*fleet.nodes)


async def test_a_revocation_that_one_node_saw_reaches_the_others_without_the_store(fleet):
    await fleet.add(*names(4))
    status = await fleet.settled()
    knowing = next(node for name, node in fleet.nodes.items() if name != status.coordinator)
    knowing.view.learn_revoked(["0123456789abcdef"])

    async def all_know():
        return all(node.view.revoked == {"0123456789abcdef"} for node in fleet.nodes.values())

    await eventually(all_know)


async def test_first_placement_waits_for_three_machines_and_says_so(fleet):
    await fleet.add("a0", "a1", machine="a", expected_nodes=3)
    await fleet.add("b0", machine="b", expected_nodes=3)
    await fleet.add("g0", roles=frozenset({Role.GATEWAY}), expected_nodes=3)

    async def all_heard():
        status = await fleet.any.control.status()
        return status.summary.nodes_up == 4 and status

    status = await eventually(all_heard)
    assert status.state == "forming" and not status.partitions
    assert "three machines" in status.problems[0].what
    await fleet.add("c0", machine="c")
    for partition in (await fleet.settled()).partitions:
        assert sorted(replica.node[0] for replica in partition.replicas) == ["a", "b", "c"]


async def test_a_successor_takes_over_and_moves_nothing(fleet):
    await fleet.add("boss", roles=frozenset({Role.GATEWAY}), expected_nodes=7)
    await eventually(lambda: fleet.any.control.coordinator)
    await fleet.add(*names(6))
    await fleet.settled()
    plans = dict(fleet.any.view.plans)
    await fleet.kill("boss")
    status = await fleet.any.control.status()
    assert status.summary.partitions_available == 6 and status.problems[0].subject == "coordinator"
    await fleet.settled()
    assert fleet.any.view.tenure.term == 2
    assert fleet.any.view.plans == plans


async def test_a_node_cut_off_from_a_healthy_coordinator_cannot_depose_it(fleet):
    await fleet.add(*names(5), expected_nodes=5)
    await fleet.settled()
    tenure = fleet.any.view.tenure
    outsider = fleet.nodes[tenure.deputies[0]]
    async for changes in outsider.view.meta.watch(CHALLENGE):
        outsider.network.cut_from = frozenset({tenure.holder.name})
        if changes.items and not changes.items[0].value:
            break
    await asyncio.sleep(2)
    assert fleet.any.view.tenure.holder == tenure.holder


async def test_a_coordinator_that_most_cannot_reach_is_deposed(fleet):
    await fleet.add(*names(5), expected_nodes=5)
    await fleet.settled()
    old = fleet.any.view.tenure.holder.name
    for node in fleet.nodes.values():
        node.network.cut_from = frozenset({old} - {node.name})
    await eventually(lambda: all(node.view.tenure.holder.name != old for node in fleet.nodes.values()))
    await eventually(lambda: fleet.nodes[old].control.coordinator is None)


async def test_a_failed_leader_does_not_get_its_partitions_straight_back(fleet):
    await fleet.add(*names(3), expected_nodes=3)
    await fleet.settled()
    victim = fleet.any.view.tenure.deputies[0]
    await fleet.kill(victim)
    await eventually(lambda: all(plan.nodes[0] != victim for plan in fleet.any.view.plans.values()))
    await fleet.add(victim)
    assert victim not in [partition.leader for partition in (await fleet.settled()).partitions]


async def test_reported_load_moves_other_leaders_away_from_a_whale(fleet, monkeypatch):
    monkeypatch.setattr(coordinator, "REST_S", 0)
    await fleet.add(*names(3), expected_nodes=3)
    await fleet.settled()
    for node in fleet.nodes.values():
        node.loads = {0: 400_000}
    routes = fleet.any.view.routes
    await eventually(lambda: [route.leader for route in routes.values()].count(routes[0].leader) == 1)


async def test_two_processes_with_one_name_are_reported(fleet, tmp_path):
    await fleet.add(*names(3), expected_nodes=3)
    await fleet.settled()
    name = fleet.any.view.tenure.deputies[0]
    boss = fleet.nodes[fleet.any.view.tenure.holder.name]
    fleet.nodes["twin"] = await HollowNode(name, tmp_path / "elsewhere", str(tmp_path / "meta")).start()

    async def reported():
        return any("runs twice" in problem.what for problem in (await boss.control.status()).problems)

    await eventually(reported)


async def test_losing_a_zone_is_repaired(fleet):
    for zone in "abc":
        await fleet.add(*names(3, zone), zone=zone, expected_nodes=9, gone_after_ms=1000)
    for partition in (await fleet.settled()).partitions:
        assert sorted(replica.node[0] for replica in partition.replicas) == ["a", "b", "c"]
    await fleet.kill(*names(3, "a"))
    await fleet.settled()
    assert await fleet.any.control.health(["a0", "b0", "never"]) == {"a0": "gone", "b0": "up", "never": "gone"}
    assert [problem.subject for problem in (await fleet.any.control.status()).problems] == ["3 nodes"]
    homes = await fleet.any.control.homes(0, range(20))
    assert all(len(day) == 3 and {name[0] for name in day} == {"b", "c"} for day in homes.values())


async def test_leaving_hands_over_partitions_and_the_tenure(fleet):
    await fleet.add(*names(3), expected_nodes=3)
    await fleet.settled()
    node = fleet.nodes[fleet.any.view.tenure.holder.name]
    await node.control.leave()
    assert all(route.leader != node.name for route in node.view.routes.values())
    assert node.view.tenure.holder.name != node.name


async def test_a_large_cluster_shares_little_and_resolves_any_node_without_etcd(etcd_fleet, etcd):
    fleet = etcd_fleet
    await fleet.add(*names(60), expected_nodes=60, settings=Settings(partitions=2))
    await fleet.settled()
    assert len(fleet.any.view.directory.watched) == 6
    etcd.kill(0, 1, 2)
    asker = next(node for node in fleet.nodes.values() if not node.control.coordinator)
    for name, node in fleet.nodes.items():
        assert await eventually(lambda name=name: asker.view.resolve(name)) == node.config.address
    with pytest.raises(Unreachable, match="etcd"):
        await asker.view.resolve("stranger")

    async def noticed():
        status = await asker.control.status()
        return status.problems and status.problems[0].subject == "metadata store" and status

    assert (await eventually(noticed)).summary.partitions_available == 2


async def test_a_node_started_without_etcd_waits_and_says_why(etcd_fleet, etcd, caplog):
    etcd.kill(0, 1, 2)
    joining = asyncio.create_task(etcd_fleet.add("n0"))
    await eventually(lambda: "waiting for the metadata store: etcd" in caplog.text)
    etcd.start(0, 1, 2)
    await joining


async def test_only_one_of_two_racing_route_changes_wins(fleet):
    await fleet.add(*names(3), expected_nodes=3)
    await fleet.settled()
    views = [node.view for node in fleet.nodes.values()]
    old = await views[0].read_route(0)
    rivals = [replace(old, start=start, change=old.change + 1) for start in (10, 11, 12)]
    stored = await asyncio.gather(*(view.swap_route(old, new) for view, new in zip(views, rivals, strict=True)))
    assert stored[0] in rivals and stored == [stored[0]] * 3
    views[0].learn(old)
    assert views[0].routes[0] == stored[0]


async def test_documents_and_revocations_reach_every_node(fleet):
    await fleet.add("n0", "n1")
    writer, reader = (node.view for node in fleet.nodes.values())
    assert await writer.write("epoch", b"one", 0)
    assert not await reader.write("epoch", b"two", 0)
    await writer.revoke("t1")
    await eventually(lambda: reader.documents == {"epoch": b"one"} and reader.revoked == {"t1"})


async def test_a_node_refuses_the_wrong_folder_secret_or_settings(fleet, tmp_path):
    await fleet.add("n0")
    await fleet.kill("n0")
    other = await HollowNode("x", tmp_path, str(tmp_path / "other")).start()
    await other.stop()
    for store, change, cause in [
        ("meta", {"name": "n1"}, "holds the data of node n0"),
        ("other", {}, "holds the data of node n0"),
        ("empty", {}, "metadata store is empty"),
        ("meta", {"secrets": ("some other secret text",)}, "another secret"),
        ("meta", {"settings": Settings(lateness_ms=5000)}, "--lateness 10m, not 5s"),
    ]:
        node = HollowNode("n0", tmp_path, str(tmp_path / store))
        node.config = replace(node.config, **change)
        with pytest.raises(Conflict, match=cause):
            await node.start()
        await node.stop()


async def test_moves_for_balance_wait_while_the_store_is_slow_to_write(fleet, monkeypatch):
    monkeypatch.setattr(coordinator, "REST_S", 0)
    monkeypatch.setattr(coordinator, "_TRY_STORE_EVERY_S", 3600)
    await fleet.add(*names(3), expected_nodes=3)
    boss = fleet.nodes[(await fleet.settled()).coordinator]
    tries, writable = [], asyncio.Event()

    async def try_writing():
        tries.append(None)
        await writable.wait()

    monkeypatch.setattr(boss.view.meta, "try_writing", try_writing)
    before = dict(boss.view.plans)
    busy = fleet.nodes[before[0].nodes[0]]
    for node in fleet.nodes.values():
        node.loads = {number: 500_000.0 for number, plan in before.items() if plan.nodes[0] == busy.name}

    async def has_tried_twice():
        return len(tries) >= 2

    async def has_moved():
        return boss.view.plans != before

    await eventually(has_tried_twice)
    assert not await has_moved()
    writable.set()
    await eventually(has_moved)
