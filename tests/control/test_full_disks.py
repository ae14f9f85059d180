"""The runbook's cure for full disks: add machines."""

from tests.cluster import event, wait_until

NEARLY_FULL = """
import os
def statvfs(path, real=os.statvfs):
    stats = real(path)
    free = (200 << 20) // stats.f_frsize
    return os.statvfs_result((*stats[:3], free, free, *stats[5:]))
os.statvfs = statvfs
"""


def test_replicas_move_from_full_disks_to_new_machines(start_cluster, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(NEARLY_FULL)
    cluster, first = start_cluster("--partitions", "1"), event("first")
    assert cluster.send([first]).status == 200
    cluster.restart(0, 1, 2, env={"PYTHONPATH": str(tmp_path)})
    wait_until(
        lambda: all(0 < each["disk_free_bytes"] <= 200 << 20 for each in cluster.status()["nodes"]), "full disks"
    )
    cluster.leader(0)
    assert cluster.send([event("refused")]).status == 429
    new = {f"n{cluster.add_node()}" for _ in range(3)}

    def replicas():
        return {each["node"] for each in cluster.status()["partitions"][0]["replicas"]}

    wait_until(lambda: replicas() == new, "the replicas to move", 120)
    wait_until(lambda: cluster.send([event("later", time=first["time"])], node=3).status == 200, "an event to be saved")
    minute = first["time"] // 60_000 * 60_000
    answer = cluster.get("/v1/counts", {"advertiser": "a1", "from": minute, "to": minute + 60_000}).json()
    assert answer["windows"][0]["campaigns"]["c1"]["impressions"] == 2
