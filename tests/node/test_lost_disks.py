"""The runbook's procedures for lost and damaged logs and a full metadata store, on real clusters."""

import asyncio
import shutil
import time

import pytest

from kestrel.callbacks import fail_on_callback_errors
from tests.cluster import event, wait_for_all_clear, wait_until
from tests.storage.waiting import flip

MINUTE = (time.time_ns() // 60_000_000_000 - 60) * 60_000
RANGE = {"advertiser": "a1", "from": MINUTE, "to": MINUTE + 60_000}


def save(cluster, *names):
    def accepted():
        reply = cluster.send([event(name, time=MINUTE) for name in names])
        return reply.status == 202 and reply.json()["receipt"]

    receipt = wait_until(accepted, "the events to be accepted")
    wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json().get("saved"), "the events to be saved")
    return receipt


def read(cluster):
    """The count and the cursor."""
    answer = wait_until(lambda: (reply := cluster.get("/v1/counts", RANGE)).status == 200 and reply).json()
    return answer["windows"][0]["campaigns"]["c1"]["impressions"], answer["cursor"]


def advice(cluster, words):
    """All that status says about the partition, until it says these words."""
    said = set()

    def says_them():
        problems = [each for each in cluster.status()["problems"] if each["subject"] == "partition 0"]
        said.update(f"{each['what']} {each['action']}" for each in problems)
        return any(words in each for each in said)

    wait_until(says_them, f"status to say {words}")
    return " ".join(said)


def put_back(cluster, copies):
    cluster.cut_power(0, 1, 2)
    for node in range(3):
        shutil.rmtree(cluster.node_dir(node))
        shutil.copytree(copies / str(node), cluster.node_dir(node))
    cluster.restart(0, 1, 2)


def test_three_outdated_disks_wait_until_the_loss_is_accepted(start_cluster, tmp_path):
    cluster = start_cluster("--partitions", "1")
    kept = save(cluster, "kept")
    cluster.wait_healthy()
    cluster.pause(0, 1, 2)
    for node in range(3):
        shutil.copytree(cluster.node_dir(node), tmp_path / "old" / str(node))
    cluster.resume(0, 1, 2)
    lost = save(cluster, "lost")
    assert cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpm": "1", "cpc": "1"}).status == 200
    invoice = cluster.post("/v1/invoices", RANGE).json()["id"]
    _, cursor = read(cluster)

    put_back(cluster, tmp_path / "old")
    assert "trust-disks 0" in advice(cluster, "the disks are outdated")
    assert [cluster.get(path).status for path in (f"/v1/invoices/{invoice}", f"/v1/receipts/{lost}")] == [503, 503]

    assert cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0
    save(cluster, "later")
    assert read(cluster)[0] == 2
    assert [cluster.get(f"/v1/receipts/{receipt}").status for receipt in (kept, lost)] == [200, 409]
    assert "cursor-ahead" in cluster.get("/v1/counts", {**RANGE, "after": cursor}).json()["type"]


def test_trust_disks_fails_while_the_partition_stays_down(start_cluster):
    cluster = start_cluster("--partitions", "1")
    cluster.kill(1, 2)
    wait_until(lambda: cluster.status()["state"] == "unavailable")
    wait_until(lambda: cluster.status()["coordinator"] == "n0", "the survivor to coordinate")
    wait_until(lambda: [node["state"] for node in cluster.status()["nodes"]].count("down") == 2, "its verdict")
    result = cluster.cli("cluster", "trust-disks", "0", "--accept-loss", "--timeout", "2s")
    assert result.returncode and "two running stores" in result.stderr and "goes on" not in result.stdout


def test_a_flipped_bit_in_two_logs_is_repaired_from_the_third(start_cluster):
    cluster = start_cluster("--partitions", "1")
    receipt = save(cluster, "first")
    wait_until(lambda: cluster.send([event("flip-here")]).status == 200)
    cluster.wait_healthy()
    _, cursor = read(cluster)
    whole = cluster.index(cluster.leader(0))
    wait_until(lambda: read(cluster)[1] > cursor + 1, "more of the log to follow the event")
    cluster.cut_power(0, 1, 2)
    for node in {0, 1, 2} - {whole}:
        [path] = (path for path in cluster.node_dir(node).glob("log/*.wal") if b"flip-here" in path.read_bytes())
        flip(path, path.read_bytes().index(b"flip-here"))
    cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    assert cluster.get(f"/v1/receipts/{receipt}").json() == {"saved": True}
    assert cluster.get("/v1/counts", {**RANGE, "after": cursor}).status == 200
    assert b"flip-here" in cluster.get("/v1/log", {**RANGE, "to": (int(time.time()) // 60 + 1) * 60_000}).body


def test_with_one_node_dead_the_other_two_survive_a_graceful_restart(start_cluster):
    cluster = start_cluster("--partitions", "1")
    save(cluster, "first")
    cluster.wait_healthy()
    cluster.kill(0)
    save(cluster, "second")
    for node in 1, 2:
        cluster.terminate(node)
    cluster.restart(1, 2)
    save(cluster, "third")
    assert read(cluster)[0] == 3


def test_a_full_etcd_leaves_a_paused_leader_in_place_and_is_named_as_the_cause(etcd, start_cluster):
    cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
    save(cluster, "first")
    cluster.wait_healthy()
    wait_for_all_clear(cluster)
    leader = cluster.leader(0)
    alarm = {"memberID": etcd.call(0, "maintenance/status", {})["header"]["member_id"], "alarm": "NOSPACE"}
    etcd.call(0, "maintenance/alarm", {"action": "ACTIVATE", **alarm})
    cluster.pause(leader)
    time.sleep(1.5)
    cluster.resume(leader)
    save(cluster, "second")

    cluster.kill(leader)
    assert "trust-disks" not in advice(cluster, "Repair the metadata store")
    etcd.call(0, "maintenance/alarm", {"action": "DEACTIVATE", **alarm})
    save(cluster, "third")
    assert read(cluster)[0] == 3


async def test_an_unexpected_error_in_a_timer_ends_the_node():
    loop = asyncio.get_running_loop()
    failure = loop.create_future()
    fail_on_callback_errors(loop, failure.set_exception)
    loop.call_later(0, lambda: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        await asyncio.wait_for(failure, 10)
