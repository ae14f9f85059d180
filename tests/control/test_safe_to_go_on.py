"""What tells an operator to go on must never do so while a copy is missing, or the metadata store is no good."""

import shutil
import subprocess
import time

import pytest

from tests.cluster import KESTREL, Etcd, event, wait_until

DAY_MS = 86_400_000
EVENTS = 3000


def waits(cluster, timeout="2m"):
    return cluster.cli("cluster", "wait", "--timeout", timeout, timeout=200)


def first_obstacle(cluster):
    """After the nodes' next reports, which every wait needs first. Empty if the wait names none."""
    command = [*KESTREL, "cluster", "wait", "--timeout", "1m", "--dir", str(cluster.dir)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as wait:
        obstacle = next((line for line in wait.stdout if "Waiting" in line and "has not reported" not in line), "")
        wait.kill()
    return obstacle


def settles(cluster):
    result = waits(cluster)
    assert result.returncode == 0, result.stdout + result.stderr


def save_old_events(cluster, days):
    start = (time.time_ns() // 1_000_000 // DAY_MS - days) * DAY_MS
    events = [event(f"e{index}", f"a{index % 6}", time=start + index) for index in range(EVENTS)]
    receipt = wait_until(lambda: cluster.send(events).json().get("receipt"), "the events to be taken")
    wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json().get("saved"), "the events to be saved")
    return start


def readable(cluster, start):
    queries = ({"advertiser": f"a{index}", "from": start, "to": start + 60_000} for index in range(6))
    replies = [cluster.get("/v1/log", query) for query in queries]
    return sum(reply.body.count(b"\n") for reply in replies if reply.status == 200)


def archives(cluster, node):
    return {path.name for path in cluster.node_dir(node).glob("files/*/*.parquet")}


def replace_disk(cluster, node):
    cluster.kill(node)
    cluster.wipe(node)
    cluster.restart(node)


def problems(cluster):
    return " ".join(f"{each['severity']} {each['what']}" for each in cluster.status()["problems"])


def metric(cluster, name, node=0):
    lines = cluster.get("/metrics", node=node).body.decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"kestrel_{name}"))


def test_disks_replaced_in_turn_as_fast_as_healthz_allows_lose_nothing(start_cluster):
    cluster = start_cluster("--partitions", "3")
    start = save_old_events(cluster, 1)
    settles(cluster)
    for node in range(3):
        replace_disk(cluster, node)
        wait_until(lambda: all(cluster.get("/healthz", node=each).status == 200 for each in range(3)), "health")
        assert archives(cluster, node)
    assert wait_until(lambda: readable(cluster, start) == EVENTS, "every event to be readable", 20)


def test_history_disks_replaced_in_turn_as_fast_as_wait_allows_lose_nothing(start_cluster):
    cluster = start_cluster("--partitions", "1")
    history = [cluster.add_node("--roles", "history") for _ in range(3)]
    for node in range(3):
        cluster.nodes[node]["command"] += ["--roles", "gateway,store"]
    start = save_old_events(cluster, 5)
    cluster.restart(0, 1, 2)  # A new leader doesn't wait for the archive to settle.
    wait_until(lambda: all(archives(cluster, node) for node in history), "the archive to move", 120)
    settles(cluster)
    held = archives(cluster, history[0])
    for node in range(3):
        for name in held:
            (cluster.node_dir(node) / "files" / "0" / name).unlink(missing_ok=True)
    for node in history:
        replace_disk(cluster, node)
        settles(cluster)
        assert archives(cluster, node) == held
    for node in history:
        shutil.rmtree(cluster.node_dir(node) / "files")
        settles(cluster)
        assert archives(cluster, node) == held
    assert readable(cluster, start) == EVENTS


def test_lost_files_are_named_and_can_be_put_back(start_cluster, tmp_path):
    cluster = start_cluster("--partitions", "1")
    start = save_old_events(cluster, 1)
    settles(cluster)
    cluster.stop()
    name = min(archives(cluster, 0))
    for node in range(3):
        (cluster.node_dir(node) / "files" / "0" / name).replace(tmp_path / name)
    cluster.start()
    wait_until(lambda: f"critical every copy of 1 file is lost: 0/{name}" in problems(cluster), "the loss to show")
    assert "remade" not in problems(cluster)
    assert sum(metric(cluster, "partition_unreadable_files", node) for node in range(3)) == 1
    assert name in waits(cluster, "1s").stderr
    assert [cluster.get(path, token="").status for path in ("/healthz", "/readyz")] == [503, 200]
    assert cluster.send([event("live")]).status == 200

    shutil.copy(tmp_path / name, cluster.node_dir(1) / "files" / "0")
    settles(cluster)
    assert readable(cluster, start) == EVENTS


def test_one_unavailable_partition_leaves_gateways_ready_and_being_cut_off_does_not(start_cluster):
    cluster = start_cluster("--partitions", "2", nodes=6)
    first, second = ({each["node"] for each in partition["replicas"]} for partition in cluster.status()["partitions"])
    victims = sorted(first - second)[:2]
    cluster.pause(*victims)
    others = sorted({node["name"] for node in cluster.nodes} - set(victims))
    wait_until(lambda: cluster.status()["summary"]["partitions_available"] == 1, "one partition to be unavailable")
    assert [cluster.get("/readyz", node=node, token="").status for node in others] == [200] * 4
    cluster.pause(*others[1:])
    wait_until(lambda: cluster.get("/readyz", node=others[0], token="").status == 503, "the lone gateway to say so")
    cluster.resume(*victims, *others[1:])
    wait_until(lambda: cluster.get("/readyz", node=others[0], token="").status == 200, "it to be ready again")


def test_wait_notices_a_node_that_stopped_just_before_it(start_cluster):
    cluster = start_cluster("--partitions", "1")
    spare = cluster.add_node("--roles", "gateway")
    wait_until(lambda: cluster.status()["summary"]["nodes_up"] == 4)
    for node in spare, 1:
        settles(cluster)
        cluster.kill(node)
        assert waits(cluster, "1s").returncode == 1
        cluster.restart(node)


@pytest.mark.parametrize("everything", [False, True])
def test_wait_waits_for_a_cluster_that_is_down_altogether(start_cluster, everything):
    cluster = start_cluster("--partitions", "1")
    cluster.stop() if everything else cluster.kill(0, 1, 2)
    if everything:
        (cluster.dir / "cluster.json").unlink(missing_ok=True)
    command = [*KESTREL, "cluster", "wait", "--timeout", "2m", "--dir", str(cluster.dir)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as waiting:
        assert waiting.stdout.readline().startswith("Waiting")
        cluster.start() if everything else cluster.restart(0, 1, 2)
        assert "all its copies" in waiting.stdout.read()
    assert waiting.returncode == 0


def test_a_store_that_is_stopped_full_or_empty_fails_wait_status_and_the_metric(start_cluster, tmp_path):
    def is_blamed():
        result = waits(cluster, "1s")
        assert result.returncode == 1, result.stdout + result.stderr
        assert "metadata store" in (first_obstacle(cluster) if "has not reported" in result.stderr else result.stderr)
        wait_until(lambda: not all(metric(cluster, "metadata_usable", node) for node in range(3)), "the metric")
        wait_until(lambda: cluster.status()["state"] != "healthy", "status to change")

    with Etcd(tmp_path / "etcd", members=1) as etcd:
        cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
        settles(cluster)
        etcd.kill(0)
        is_blamed()
        etcd.start(0)
        settles(cluster)

        member = etcd.call(0, "maintenance/status", {})["header"]["member_id"]
        etcd.call(0, "maintenance/alarm", {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member})
        is_blamed()
        etcd.call(0, "maintenance/alarm", {"action": "DEACTIVATE", "alarm": "NOSPACE", "memberID": member})
        settles(cluster)
        wait_until(lambda: all(metric(cluster, "metadata_usable", node) for node in range(3)), "the metric")

        etcd.kill(0)
        shutil.rmtree(tmp_path / "etcd" / "e0")
        etcd.start(0)
        etcd.leader()
        is_blamed()
        wait_until(lambda: "--recover-metadata" in str(cluster.status()["problems"]), "status to name the way back")


def test_archives_that_trust_disks_leaves_behind_are_salvaged(start_cluster):
    cluster = start_cluster("--partitions", "1")
    settles(cluster)
    cluster.kill(0)
    save_old_events(cluster, 1)
    cluster.kill(1, 2)
    forgotten = archives(cluster, 1)
    for node in 1, 2:
        shutil.rmtree(cluster.node_dir(node) / "log")
    cluster.restart(0, 1, 2)
    wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "the order")
    settles(cluster)
    salvage = cluster.node_dir(1) / "salvage" / "0"
    assert forgotten
    wait_until(lambda: {path.name for path in salvage.glob("*.parquet")} == forgotten, "the archives to be kept")
