"""A node from before a restore, or of a copy, has the secret and dials the cluster's addresses. It changes nothing."""

import contextlib
import shutil

import pytest

from tests.cluster import Cluster, event, wait_until

ADVERTISERS = [f"a{number}" for number in range(12)]


def counted(cluster, at):
    start = at // 60_000 * 60_000
    span = {"from": start - 60_000, "to": start + 3_600_000, "step": "total"}
    replies = [cluster.get("/v1/counts", {"advertiser": name, **span}) for name in ADVERTISERS]
    assert {reply.status for reply in replies} == {200}
    windows = [window for reply in replies for window in reply.json()["windows"]]
    return sum(counts["impressions"] for window in windows for counts in window["campaigns"].values())


@pytest.mark.parametrize("reason", ["of another cluster", "copy of the cluster"])
def test_a_stranger_changes_nothing_and_is_told_why(start_cluster, tmp_path, reason):
    cluster = start_cluster("--partitions", "3")
    cluster.wait_healthy()
    cluster.stop()
    shutil.copytree(cluster.dir, tmp_path / "stranger")
    if reason == "of another cluster":
        for path in [*cluster.dir.glob("n?"), *cluster.dir.glob("meta.sqlite*")]:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.start().wait_healthy()
    saved = [event(f"saved-{name}", name) for name in ADVERTISERS]
    assert cluster.send(saved).status == 200

    with contextlib.closing(Cluster(tmp_path / "stranger")) as stranger:
        first = cluster.nodes[0]
        command = [word.replace(str(cluster.dir), str(stranger.dir)) for word in first["command"]]
        stranger.nodes = [{"name": "n0", "pid": 0, "command": [*command, "--port", str(stranger.port)]}]
        stranger.gateways, stranger.admin_token = [f"http://127.0.0.1:{stranger.port}"], cluster.admin_token
        stranger.restart(0)
        wait_until(stranger.status, "the stranger's gateway")
        assert stranger.send([event(f"strange-{name}", name) for name in ADVERTISERS]).json()["saved"] == 0
        assert counted(cluster, saved[0]["time"]) == len(saved)
        wait_until(lambda: reason in str(stranger.status()["problems"]), "the stranger's status to say why")
        assert reason in stranger.logs()
    cluster.wait_healthy()
    assert counted(cluster, saved[0]["time"]) == len(saved)


def test_a_replaced_node_gets_its_name_back_only_while_the_replacement_is_silent(start_cluster):
    cluster = start_cluster("--partitions", "1")
    cluster.wait_healthy()
    cluster.kill(2)
    new = cluster.add_node("--name", "n2", "--machine", "n2")
    cluster.wait_healthy()
    cluster.restart(2)
    wait_until(lambda: not cluster.running(2), "the old machine's node to give up")
    assert "may have replaced this one" in cluster.logs()
    cluster.wait_healthy()

    cluster.pause(new)
    cluster.restart(2)
    wait_until(lambda: cluster.get("/healthz", node=2).status == 200, "the old machine's node to join")
    cluster.resume(new)
    wait_until(lambda: not cluster.running(new), "the replacement to notice")
    cluster.kill(2)
    cluster.restart(new)
    cluster.wait_healthy()
