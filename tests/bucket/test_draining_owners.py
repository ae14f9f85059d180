"""A drain doesn't end while the bucket knows only the leaving nodes as the owners of its objects."""

import pytest

from tests.cluster import wait_until
from tests.s3 import S3


@pytest.mark.parametrize(("leaving", "has_moved"), [(1, False), (3, False), (3, True)])
def test_a_drain_of_replicas_waits_for_the_bucket(start_cluster, s3: S3, leaving, has_moved):
    def obstacles():
        return cluster.post("/v1/drain-check", {"nodes": old}).json()["obstacles"]

    def drained():
        return all(node["state"] == "drained" for node in cluster.status()["nodes"] if node["name"] in old)

    bucket, old = f"{s3.name}-later", ["n0", "n1", "n2"][:leaving]
    flags = ("--archive", s3.url, "--moved-from") if has_moved else ("--archive",)
    cluster = start_cluster("--partitions", "1", *flags, f"s3://{bucket}")
    for _ in old:
        cluster.add_node()
    assert cluster.cli("cluster", "drain", *old).returncode == 0
    wait_until(lambda: "owners/0" in str(obstacles()) or drained(), "the replicas to move")
    assert not drained()
    s3.server.client.create_bucket(Bucket=bucket)
    wait_until(drained, "the drain to end")


def test_only_stores_wait_for_the_bucket_and_the_command_says_why(start_cluster, s3: S3):
    def states():
        return {node["name"]: node["state"] for node in cluster.status()["nodes"]}

    cluster = start_cluster("--partitions", "1", "--archive", f"s3://{s3.name}-never")
    cluster.add_node()
    gateway = f"n{cluster.add_node('--roles', 'gateway')}"
    wait_until(lambda: gateway in states(), "the gateway to join")
    drain = "cluster", "drain", "n0", gateway, "--wait", "--timeout", "1s"
    wait_until(lambda: "owners/0" in cluster.cli(*drain).stderr.partition("gave up waiting")[2], "the reason")
    wait_until(lambda: states()[gateway] == "drained", "the gateway's drain to end")
    assert states()["n0"] != "drained"
