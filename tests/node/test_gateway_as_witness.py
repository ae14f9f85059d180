"""All of a partition's disks go back into a time when etcd was down. A gateway that outlives them knows better."""

import shutil
from types import SimpleNamespace

import pytest

from kestrel.cluster import holds
from kestrel.ingest.acknowledged import Acknowledged
from kestrel.log.route import Route
from kestrel.partition.submit import Result
from kestrel.troubles import Troubles
from tests.cluster import Etcd, event, wait_for_all_clear, wait_until
from tests.node.test_lost_disks import advice


def copy_disks(cluster, folder):
    cluster.pause(0, 1, 2)
    for node in range(3):
        shutil.copytree(cluster.node_dir(node), folder / str(node))
    cluster.resume(0, 1, 2)


def put_back(cluster, copies):
    """As from snapshots of the disks, which keep the time of birth and the reserve by which a copy is told."""
    cluster.cut_power(0, 1, 2)
    for node in range(3):
        copy, mark = copies / str(node), cluster.node_dir(node) / "log" / "synced"
        with mark.open("r+b") as file:
            file.write((copy / "log" / "synced").read_bytes())
        mark.replace(copy / "log" / "synced")
        shutil.rmtree(cluster.node_dir(node))
        copy.rename(cluster.node_dir(node))
    cluster.restart(0, 1, 2)


def are_all_led(status):
    (home,) = status["partitions"]
    logs = home, *home.get("stripes", ())
    return all(any(each["state"] == "leader" for each in log["replicas"]) for log in logs)


@pytest.mark.parametrize("in_time", [True, False], ids=["before the takeover", "after it"])
def test_a_gateway_exposes_the_loss_of_what_it_acknowledged(start_cluster, tmp_path, in_time):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
        gateway = cluster.add_node("--roles", "gateway")
        cluster.wait_healthy()

        def send(name):
            wait_until(lambda: cluster.send([event(name)], node=gateway).status == 200, name)

        send("first")
        etcd.kill(0)
        wait_until(lambda: b"kestrel_metadata_usable 0" in cluster.get("/metrics", node=gateway).body, "the outage")
        copy_disks(cluster, tmp_path / "old")
        send("second")
        cluster.kill(0, 1, 2)
        if not in_time:
            cluster.pause(gateway)
        etcd.start(0)
        if in_time:
            wait_until(lambda: b"kestrel_metadata_usable 1" in cluster.get("/metrics", node=gateway).body, "the store")
        put_back(cluster, tmp_path / "old")
        if in_time:
            advice(cluster, "the disks are outdated")
        else:
            wait_until(lambda: cluster.send([event("third")], node=0).status == 200, "a takeover")
            wait_until(lambda: are_all_led(cluster.status(0)), "the takeovers of any stripes")
            cluster.cut_power(0, 1, 2)  # Bug 2016: the route now names only this harmless skip.
            cluster.restart(0, 1, 2)
            wait_until(lambda: cluster.send([event("third")], node=0).status == 200, "a second takeover")
            cluster.resume(gateway)
            send("fourth")
            wait_until(lambda: "has lost events that this gateway" in str(cluster.status()["problems"]), "an alarm")


def test_its_disk_exposes_the_loss_if_the_gateway_went_down_too(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
        gateway = cluster.add_node("--roles", "gateway")
        cluster.wait_healthy()
        etcd.kill(0)
        wait_until(lambda: b"kestrel_metadata_usable 0" in cluster.get("/metrics", node=gateway).body, "the outage")
        copy_disks(cluster, tmp_path / "old")
        wait_until(lambda: cluster.send([event("lost")], node=gateway).status == 200, "an event")
        wait_until((kept := cluster.node_dir(gateway) / "acknowledged").exists, "the gateway's note")
        cluster.kill(0, 1, 2, gateway)
        etcd.start(0)
        put_back(cluster, tmp_path / "old")
        wait_until(lambda: cluster.send([event("next")], node=0).status == 200, "a takeover")
        cluster.restart(gateway)
        wait_until(lambda: "has lost events that this gateway" in str(cluster.status()["problems"]), "an alarm")
        wait_until(lambda: not kept.exists(), "the note to go")
        assert cluster.cli("cluster", "confirm").returncode == 0
        wait_for_all_clear(cluster)


@pytest.mark.parametrize("is_held", [False, True], ids=["an accepted loss", "an unexplained one"])
async def test_it_asks_whenever_a_route_or_a_run_changes_and_reports_only_what_holds_invoices(monkeypatch, is_held):
    async def call(home, request, *_):
        asked.append([(each.log, each.position) for each in request.claims])
        return [index for index, each in enumerate(request.claims) if each.position in lost]

    async def read(view):
        return held

    held, asked, lost, ended = [holds.Hold(0, "", "")] * is_held, [], set(), set()
    monkeypatch.setattr(holds, "read", read)
    monkeypatch.setattr(holds, "known", lambda view: held)
    view, troubles = SimpleNamespace(routes={0: Route(0, ())}, has_ended=ended.__contains__), Troubles("gateway")
    acknowledged = Acknowledged(view, SimpleNamespace(call=call), troubles)
    for log, run, position in (0, 1, 10), (0, 1, 20), (0, 2, 30), (0, 2, 40), (1024, 1, 50):
        acknowledged.note(log, Result("done", position=position, run=run))
        await acknowledged.review()
    assert asked == [[(0, 10)], [(0, 20), (0, 30)], [(0, 40), (1024, 50)]] and not troubles
    view.routes[0] = Route(0, (), term=2)
    lost.add(50)
    ended.add(1024)
    for _ in range(2):
        await acknowledged.review()
    assert (len(asked), len(troubles)) == (4, is_held)
    held.clear()
    await acknowledged.review()
    assert not troubles
