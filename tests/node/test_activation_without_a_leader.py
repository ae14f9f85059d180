"""Only a partition's leader knows whether a staged replay has lost minutes there."""

from tests.cluster import wait_until
from tests.serving.reading import MINUTE, this_minute


def test_a_replay_is_activated_only_once_every_partition_can_be_asked(start_cluster):
    cluster = start_cluster("--partitions", "1")
    order = {"add": {"block_publishers": ["p"]}, "replay_from": this_minute() - 60 * MINUTE, "activate": False}
    assert cluster.post("/v1/epochs", order).status == 202
    leader = cluster.index(cluster.leader(0))
    lost, gateway = (leader, (leader + 1) % 3), (leader + 2) % 3
    cluster.kill(*lost)
    assert cluster.post("/v1/epochs/2/activate", node=gateway).status == 503
    cluster.restart(*lost)
    cluster.wait_healthy()
    assert not cluster.get("/v1/epochs/2").json()["activated"]
    wait_until(lambda: cluster.post("/v1/epochs/2/activate").status == 200, "the activation")
