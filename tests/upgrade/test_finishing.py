"""What an operator sees of an upgrade, and what finishing refuses, beside real nodes of the previous release."""

import os
import subprocess
import sys

import pytest

from kestrel import levels
from tests import cluster as clusters
from tests.cluster import event, wait_until
from tests.upgrade.conftest import refused_start, start_with, switch


@pytest.fixture
def old_cluster(start_cluster, previous):
    return start_with(previous, start_cluster)


def unfinished(cluster, node):
    return "".join(each["what"] for each in cluster.status(node)["problems"] if each["subject"] == "upgrade")


def refusal(cluster):
    reply = cluster.post("/v1/upgrade/finish", node=0)
    assert reply.status == 409
    return reply.json()["detail"]


def test_an_upgrade_finishes_only_when_no_member_is_old_and_then_shuts_old_nodes_out(old_cluster, previous):
    cluster = old_cluster
    spare = cluster.add_node("--roles", "gateway")
    switch(cluster, 0, sys.executable)
    status = cluster.status(0)
    releases = {each["name"]: each["release"] for each in status["nodes"]}
    assert (status["level"], releases) == (
        levels.PREVIOUS,
        {"n0": levels.RELEASE} | dict.fromkeys(("n1", "n2", "n3"), "0.7.0"),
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
        assert "level 8" in subprocess.run(finish, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert cluster.status(1)["level"] == 8 and not unfinished(cluster, 1)
    assert b"kestrel_upgrade_unfinished 0.0" in cluster.get("/metrics", node=0).body

    cluster.resume(spare)
    assert cluster.send([event("too late")], node=spare).status in (429, 503)
    cluster.kill(spare, 2)
    assert "newer Kestrel" in refused_start(cluster, 2, previous)
    cluster.wipe(2)
    assert "needs Kestrel 0.8.0" in refused_start(cluster, 2, previous)
    cluster.restart(2)
    cluster.wait_healthy()
    assert cluster.send([event("afterwards")]).status == 200


def test_up_finishes_the_upgrade_when_it_starts_all_nodes(old_cluster):
    old_cluster.stop()
    status = old_cluster.start().status()
    assert {status["level"], *(each["level"] for each in status["nodes"])} == {levels.NEWEST}
