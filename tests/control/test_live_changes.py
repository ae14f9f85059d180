"""Real clusters that grow, shrink, lose nodes and lose etcd while events flow."""

import shutil
import time

from tests.cluster import event, wait_for_all_clear, wait_until
from tests.control.suggestions import shell, suggested
from tests.control.traffic import Traffic

QUICK = ("--lateness", "2s")


def voting(cluster):
    return {replica["node"] for partition in cluster.status()["partitions"] for replica in partition["replicas"]}


def succeeds(cluster, *arguments):
    result = cluster.cli("cluster", *arguments, timeout=200)
    assert result.returncode == 0, result.stdout + result.stderr


def settles(cluster):
    succeeds(cluster, "wait", "--timeout", "2m")


def test_a_new_node_gets_work_and_a_drained_one_can_be_removed(start_cluster):
    cluster = start_cluster(*QUICK)
    with Traffic(cluster) as traffic:
        traffic.backfill()
        refused = cluster.cli("cluster", "remove", "n0")
        assert refused.returncode == 1 and "drain" in refused.stderr
        cluster.add_node()
        wait_until(lambda: "n3" in voting(cluster), "the new node to get a replica")
        succeeds(cluster, "drain", "n0", "--wait", "--timeout", "2m")
        assert "n0" not in voting(cluster)
        cluster.terminate("n0")
        cluster.wipe("n0")
        wait_until(lambda: cluster.request("DELETE", "/v1/nodes/n0").status == 200, "the removal")
        traffic.flows()
        wait_until(lambda: cluster.status()["state"] == "healthy", "a healthy cluster")
        assert [node["name"] for node in cluster.status()["nodes"]] == ["n1", "n2", "n3"]


def test_draining_one_of_three_keeps_its_copies_and_says_why(start_cluster):
    cluster = start_cluster()
    result = cluster.cli("cluster", "drain", "n1", "--wait", "--timeout", "3s")
    assert result.returncode == 1 and "three machines" in result.stderr
    wait_until(lambda: "n1" not in [partition["leader"] for partition in cluster.status()["partitions"]])
    assert voting(cluster) == {"n0", "n1", "n2"}
    succeeds(cluster, "undrain", "--machine", "n1")
    wait_for_all_clear(cluster)


def test_nodes_that_are_gone_are_replaced_until_no_original_is_left(start_cluster):
    cluster = start_cluster(*QUICK, "--gone-after", "4s", "--partitions", "3")
    with Traffic(cluster) as traffic:
        traffic.backfill()
        for victim in "n0", "n1", "n2":
            cluster.add_node()
            cluster.kill(victim)
            cluster.wipe(victim)
            traffic.flows()
            wait_until(lambda victim=victim: victim not in voting(cluster), f"{victim} to be replaced")
            settles(cluster)


def test_a_rolling_restart(start_cluster):
    cluster = start_cluster(*QUICK)
    with Traffic(cluster) as traffic:
        for node in range(3):
            traffic.flows()
            cluster.terminate(node)
            cluster.restart(node)
            cluster.wait_healthy()
            settles(cluster)
        traffic.flows()


def test_losing_a_whole_zone(start_cluster):
    cluster = start_cluster(*QUICK, "--zones", "3", "--gone-after", "4s", nodes=6)
    with Traffic(cluster) as traffic:
        traffic.backfill()
        cluster.kill("n0", "n3")
        traffic.flows()
        wait_until(lambda: not voting(cluster) & {"n0", "n3"}, "the zone's nodes to be replaced")
        settles(cluster)


def test_roles_apart(start_cluster):
    cluster = start_cluster(*QUICK, "--partitions", "2")
    gateway = cluster.add_node("--roles", "gateway")
    cluster.add_node("--roles", "history")
    wait_until(lambda: cluster.status()["summary"]["nodes_up"] == 5)
    with Traffic(cluster) as traffic:
        traffic.backfill()
        traffic.flows()
    assert cluster.send([event("e1", "other")], node=gateway).status == 200
    assert voting(cluster) == {"n0", "n1", "n2"}


def test_events_flow_while_etcd_is_down_and_failover_works_after(etcd, start_cluster):
    cluster = start_cluster(*QUICK, "--etcd", etcd.location)

    def store_is_blamed():
        return any(problem["subject"] == "metadata store" for problem in cluster.status()["problems"])

    with Traffic(cluster) as traffic:
        traffic.flows()
        etcd.pause(0, 1)
        wait_until(store_is_blamed, "status to name the store")
        traffic.flows()
        etcd.kill(0, 1, 2)
        traffic.backfill()
        traffic.flows()
        assert cluster.status()["summary"]["partitions_available"] == 6
        etcd.start(0, 1, 2)
        wait_until(lambda: not store_is_blamed(), "the store to be back")
        etcd.pause(etcd.leader())
        victim = cluster.status()["coordinator"]
        cluster.kill(victim)
        traffic.flows()
        wait_until(lambda: cluster.status()["coordinator"] != victim, "a new coordinator")


def test_a_partition_that_lost_two_disks_waits_until_an_operator_trusts_the_third(start_cluster):
    cluster = start_cluster("--partitions", "1")
    assert cluster.post("/v1/partitions/0/trust-disks").status == 409
    assert cluster.post("/v1/partitions/7/trust-disks").status == 404
    with Traffic(cluster) as traffic:
        traffic.flows()
    cluster.kill(0, 1, 2)
    for node in 1, 2:
        shutil.rmtree(cluster.node_dir(node))
    cluster.restart(0)

    def advice():
        status = cluster.status()
        waits = status["state"] == status["partitions"][0]["state"] == "unavailable"
        return waits and next(p for p in status["problems"] if p["subject"] == "partition 0")

    assert "trust-disks 0" in wait_until(advice)["action"]
    cluster.add_node()
    cluster.add_node()
    assert "--accept-loss" in cluster.cli("cluster", "trust-disks", "0").stderr
    succeeds(cluster, "remove", "n1", "n2")
    shell(suggested(cluster, "trust-disks 0"))
    wait_until(lambda: cluster.send([event("after", "other")]).status == 200, "events to be accepted again")
    traffic.check_totals()


def test_a_replica_that_returns_after_trust_disks_gives_up_the_lost_records(start_cluster):
    cluster = start_cluster(*QUICK, "--partitions", "1")
    minute = (time.time_ns() // 60_000_000_000 - 60) * 60_000

    def save(name):
        def accepted():
            reply = cluster.send([event(name, "a1", campaign=name, time=minute)])
            return reply.status == 202 and reply.json()["receipt"]

        receipt = wait_until(accepted, "the event to be accepted")
        wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json().get("saved"), "the event to be saved")
        return receipt

    def counted():
        reply = cluster.get("/v1/counts", {"advertiser": "a1", "from": minute, "to": minute + 60_000})
        return reply.status == 200 and {n: c["impressions"] for n, c in reply.json()["windows"][0]["campaigns"].items()}

    save("kept")
    settles(cluster)
    stripes = [each["stripe"] for each in cluster.status()["partitions"][0]["stripes"]]
    cluster.kill(0)
    lost = save("lost")
    cluster.kill(1, 2)
    cluster.wipe(1)
    cluster.restart(0)
    cluster.restart(1)
    for path in (f"/v1/partitions/{log}/trust-disks" for log in (*stripes, 0)):
        wait_until(lambda path=path: cluster.post(path).status == 202, "the order to be taken")
    save("later")
    assert cluster.get(f"/v1/receipts/{lost}").status == 409
    cluster.restart(2)
    cluster.wait_healthy()
    succeeds(cluster, "drain", "n0")
    succeeds(cluster, "drain", "n1")
    wait_until(lambda: cluster.leader(0) == "n2", "the returned replica to lead")
    save("last")
    rest = {"kept": 1, "later": 1, "last": 1}
    # A node sends again what it still has of a stripe that has ended, unless it had archived that.
    assert wait_until(counted) in ([rest, rest | {"lost": 1}] if stripes else [rest])
