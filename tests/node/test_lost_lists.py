"""Block lists whose files are lost or gone, on real clusters."""

import itertools
import json
import shutil
import time

import pytest

from kestrel.names import partition_of
from tests.cluster import event, wait_until

RULES = {"block_publishers": ["bad", *(f"publisher-{number}" for number in range(1000))]}
OTHER = {"block_publishers": ["bad"]}
ADVERTISER = next(name for name in map("a{}".format, range(99)) if partition_of(name, 2) == 0)


def start(start_cluster, partitions=1):
    cluster = start_cluster("--lateness", "10m", "--partitions", str(partitions))
    cluster.now = int(time.time() // 60)
    cluster.old = cluster.now - 600
    return cluster


def order(cluster, state="active", **body):
    reply = cluster.post("/v1/epochs", body)
    assert reply.status == 202, reply.body
    reach(cluster, reply.json()["epoch"], state)


def reach(cluster, number, state):
    wait_until(lambda: cluster.get(f"/v1/epochs/{number}").json().get("state") == state, state, timeout=180)


def send(cluster, name, minute):
    events = [event(name + each, ADVERTISER, time=minute * 60_000, publisher=each) for each in ("bad", "good")]
    wait_until(lambda: cluster.send(events).status in (200, 202), "the events to be saved")


def counted(cluster, minute):
    reply = cluster.get("/v1/counts", {"advertiser": ADVERTISER, "from": minute * 60_000, "to": (minute + 1) * 60_000})
    if reply.status != 200:
        return reply.status
    counts = reply.json()["windows"][0]["campaigns"].get("c1", {})
    return counts.get("impressions"), counts.get("invalid_impressions")


def copies(cluster, partition="*"):
    return list(cluster.dir.glob(f"n*/files/{partition}/*.list"))


def lose(cluster, partition="*"):
    """Returns the name and bytes of the first partition's list."""
    cluster.kill(0, 1, 2)
    path = copies(cluster, 0)[0]
    found = f"0/{path.name}", path.read_bytes()
    for path in copies(cluster, partition):
        path.unlink()
    cluster.restart(0, 1, 2)
    return found


def problems(cluster):
    return json.dumps(cluster.status()["problems"])


def test_a_partition_borrows_its_lost_list_from_another(start_cluster):
    cluster = start(start_cluster, 2)
    order(cluster, rules=RULES)
    send(cluster, "first", cluster.now)
    lose(cluster, 0)
    send(cluster, "second", cluster.now)
    wait_until(lambda: counted(cluster, cluster.now) == (2, 2), "the counts")
    wait_until(lambda: len(copies(cluster, 0)) == 3, "the copies to be back")


def test_saving_goes_on_without_any_copy_and_counts_return_with_one(start_cluster):
    cluster = start(start_cluster)
    order(cluster, rules=RULES)
    cluster.now -= 3
    send(cluster, "first", cluster.now)
    name, contents = lose(cluster)
    send(cluster, "second", cluster.now)
    assert counted(cluster, cluster.now) == 503
    wait_until(lambda: name in problems(cluster), "status to name the list")
    assert cluster.post("/v1/epochs", {"add": {"block_users": ["u"]}}).status == 409
    assert cluster.post("/v1/lost-files/accept", {"file": name}).status == 409
    assert cluster.cli("backup", str(cluster.dir.parent / "backup")).returncode == 1

    (cluster.node_dir(1) / "files" / name).write_bytes(contents)
    wait_until(lambda: counted(cluster, cluster.now) != 503, "the counts")
    assert counted(cluster, cluster.now) == (2, 2)
    assert cluster.post("/v1/settings", {"lateness": "1s"}).status == 200
    query = {"advertiser": ADVERTISER, "from": cluster.now * 60_000, "to": (cluster.now + 1) * 60_000}
    wait_until(lambda: cluster.get("/v1/counts", query).json()["windows"][0]["kind"] == "exact", "closing", 120)
    assert counted(cluster, cluster.now) == (2, 2)
    wait_until(lambda: name not in problems(cluster) and len(copies(cluster)) == 3, "the alarm to end")
    assert "differed" not in problems(cluster)


@pytest.mark.parametrize("way_out", ["the list is put back", "other rules are replayed"])
def test_windows_that_closed_without_their_list_get_their_counts(start_cluster, tmp_path, way_out):
    cluster = start(start_cluster)
    recent = cluster.now - 5
    order(cluster, rules=RULES)
    send(cluster, "first", recent)
    name, contents = lose(cluster)
    send(cluster, "second", recent)
    assert cluster.post("/v1/settings", {"lateness": "1s"}).status == 200
    assert counted(cluster, recent) == 503
    probes = (event(f"probe{number}", "other", time=recent * 60_000) for number in itertools.count())
    wait_until(lambda: cluster.send([next(probes)]).status == 202, "the window to close")
    assert cluster.send([event("late", ADVERTISER, time=recent * 60_000, publisher="bad")]).status == 202
    wait_until(lambda: "late events there wait" in problems(cluster), "the late event to be held")

    if way_out == "the list is put back":
        (cluster.node_dir(2) / "files" / name).write_bytes(contents)
    else:
        (tmp_path / "rules.json").write_text(json.dumps(OTHER))
        done = cluster.cli("replay", str(tmp_path / "rules.json"), "--from", "1h", "--yes", timeout=240)
        assert done.returncode == 0, done.stderr
    wait_until(lambda: counted(cluster, recent) != 503, "the counts")
    assert counted(cluster, recent) in ((2, 2), (2, 3))
    wait_until(lambda: counted(cluster, recent) == (2, 3), "the late event")
    if way_out == "other rules are replayed":
        assert cluster.cli("cluster", "accept-loss", name).returncode == 0
    wait_until(lambda: name not in problems(cluster), "the alarm to end")


def test_no_order_or_activation_brings_back_rules_whose_list_is_gone(start_cluster):
    cluster = start(start_cluster)
    order(cluster, rules=RULES)
    order(cluster, rules=OTHER)
    order(cluster, "staged", rules={"block_users": RULES["block_publishers"][::-1]}, activate=False)
    names = {f"0/{path.name}" for path in copies(cluster)}
    lose(cluster)
    for name in names:  # As retention would, this takes them off the timeline's files.
        wait_until(lambda name=name: cluster.post("/v1/lost-files/accept", {"file": name}).status == 200, name)
    for path, body in ("/v1/epochs", {"undo": 3}), ("/v1/epochs/4/activate", None):
        reply = cluster.post(path, body)
        assert reply.status == 409 and b"has expired or is lost" in reply.body
    assert cluster.post("/v1/epochs/4/cancel").status == 200
    order(cluster, rules=RULES, replay_from=cluster.old * 60_000)


@pytest.mark.parametrize("partitions", [1, 2])
def test_a_partition_that_went_back_before_a_list_takes_its_rules_again(start_cluster, tmp_path, partitions):
    cluster = start(start_cluster, partitions)
    send(cluster, "old", cluster.old)
    wait_until(lambda: counted(cluster, cluster.old) == (2, 0), "the late events")
    cluster.kill(0, 1, 2)
    shutil.copytree(cluster.node_dir(0), tmp_path / "snapshot")
    cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    order(cluster, rules=RULES, replay_from=cluster.old * 60_000)
    cluster.kill(0, 1, 2)
    others = {path.name: path.read_bytes() for path in copies(cluster, 1)}
    for node in range(3):
        cluster.wipe(node)
    shutil.copytree(tmp_path / "snapshot", cluster.node_dir(0), dirs_exist_ok=True)
    for name, contents in others.items():
        (folder := cluster.node_dir(0) / "files" / "1").mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(contents)
    cluster.restart(0, 1, 2)
    for partition in map(str, range(partitions)):
        trust = "cluster", "trust-disks", partition, "--accept-loss"
        wait_until(lambda trust=trust: cluster.cli(*trust).returncode == 0, "the partition to wait for its disks")

    if not others:
        wait_until(lambda: "is lost" in cluster.get("/v1/epochs/2").json()["waiting"], "the epoch to say why")
        assert cluster.get("/v1/epochs/2").json()["state"] != "active"
        assert cluster.post("/v1/epochs/2/cancel").json()["state"] == "cancelled"
        order(cluster, rules=OTHER, replay_from=cluster.old * 60_000)
    wait_until(lambda: counted(cluster, cluster.old) == (1, 1), "the replay", 120)
    wait_until(lambda: "block list" not in problems(cluster), "the alarm to end")
