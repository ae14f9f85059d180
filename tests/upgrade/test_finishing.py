"""What an operator sees of an upgrade, and what finishing refuses, beside real nodes of each earlier release."""

import os
import subprocess
import sys

import pytest

from kestrel import levels
from tests import cluster as clusters
from tests.cluster import event, wait_until
from tests.upgrade.conftest import install


@pytest.fixture
def old_cluster(start_cluster, earlier, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(clusters, "KESTREL", [earlier.python, "-m", "kestrel"])
        return start_cluster()


def switch(cluster, node, python):
    cluster.terminate(node)
    cluster.nodes[node]["command"][0] = python
    cluster.restart(node)
    cluster.wait_healthy()


def unfinished(cluster, node):
    return "".join(each["what"] for each in cluster.status(node)["problems"] if each["subject"] == "upgrade")


def refusal(cluster):
    reply = cluster.post("/v1/upgrade/finish", node=0)
    assert reply.status == 409
    return reply.json()["detail"]


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file() and path.name != "lock"}


def test_an_upgrade_finishes_only_when_no_member_is_old_and_then_shuts_old_nodes_out(old_cluster, earlier):
    cluster = old_cluster
    spare = cluster.add_node("--roles", "gateway")
    switch(cluster, 0, sys.executable)
    status = cluster.status(0)
    releases = {each["name"]: each["release"] for each in status["nodes"]}
    assert (status["level"], releases) == (
        earlier.level,
        {"n0": levels.RELEASE} | dict.fromkeys(("n1", "n2", "n3"), earlier.name),
    )
    assert "n1, n2, n3" in unfinished(cluster, 0) and "n1, n2, n3" in refusal(cluster)
    assert b"kestrel_upgrade_unfinished 1.0" in cluster.get("/metrics", node=0).body

    switch(cluster, 1, sys.executable)
    switch(cluster, 2, sys.executable)
    # An old gateway rewrites a new node's record.
    assert cluster.post("/v1/nodes/n1/undrain", node=spare).status == 202
    assert cluster.send([event("through the old gateway")], node=spare).status == 200
    through_old = {**os.environ, "KESTREL_URL": cluster.gateways[spare], "KESTREL_TOKEN": cluster.admin_token}
    refused = subprocess.run([*clusters.KESTREL, "cluster", "finish-upgrade"], env=through_old, capture_output=True)
    assert refused.returncode == 1 and b"earlier release" in refused.stderr
    cluster.pause(spare)
    wait_until(lambda: cluster.status(0)["summary"]["nodes_up"] == 3, "the old gateway to be missed")
    assert "because n3 last ran" in refusal(cluster)
    wait_until(lambda: cluster.request("DELETE", "/v1/nodes/n3", node=0).status == 200, "its removal")
    finish = [*clusters.KESTREL, "cluster", "finish-upgrade", "--dir", cluster.dir]
    for _ in range(2):
        assert "level 7" in subprocess.run(finish, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert cluster.status(1)["level"] == 6 and not unfinished(cluster, 1)
    assert b"kestrel_upgrade_unfinished 0.0" in cluster.get("/metrics", node=0).body

    cluster.resume(spare)
    assert cluster.send([event("too late")], node=spare).status in (429, 503)
    cluster.kill(spare, 2)
    before, command = contents(cluster.node_dir(2)), [earlier.python, *cluster.nodes[2]["command"][1:]]
    assert "newer Kestrel" in subprocess.run(command, capture_output=True, text=True, timeout=60).stderr
    assert contents(cluster.node_dir(2)) == before
    cluster.wipe(2)
    assert "needs Kestrel 0.7.0" in subprocess.run(command, capture_output=True, text=True, timeout=60).stderr
    cluster.restart(2)
    cluster.wait_healthy()
    assert cluster.send([event("afterwards")]).status == 200


@pytest.mark.parametrize("earlier", [4], indirect=True)
def test_the_command_does_not_finish_an_upgrade_to_another_release(old_cluster):
    for node in range(3):
        switch(old_cluster, node, install(5).python)
    wait_until(lambda: {each["release"] for each in old_cluster.status()["nodes"]} == {"0.5.0"}, "their releases")
    assert "earlier release" in old_cluster.cli("cluster", "finish-upgrade").stderr
    assert old_cluster.status()["level"] == 4


def test_up_finishes_the_upgrade_when_it_starts_all_nodes(old_cluster):
    old_cluster.stop()
    status = old_cluster.start().status()
    assert {status["level"], *(each["level"] for each in status["nodes"])} == {levels.NEWEST}
