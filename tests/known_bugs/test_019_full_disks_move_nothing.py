"""Adding machines to a cluster with full disks moves no replica."""

from tests.cluster import event, wait_until
from tests.known_bugs.clusters import with_startup_code
from tests.known_bugs.expecting import known_bug, require, within

NEARLY_FULL = """
import os
def statvfs(path, real=os.statvfs):
    stats = real(path)
    free = (200 << 20) // stats.f_frsize
    return os.statvfs_result((*stats[:3], free, free, *stats[5:]))
os.statvfs = statvfs
"""


@known_bug("no plan moves a replica away from three full disks")
def test_replicas_move_from_full_disks_to_new_machines(start_cluster, tmp_path):
    cluster = start_cluster("--partitions", "1")
    for node in range(3):
        cluster.restart(node, env=with_startup_code(tmp_path, NEARLY_FULL))
        wait_until(lambda node=node: cluster.get("/healthz", node=node).status == 200, "the node to rejoin")
    wait_until(lambda: cluster.send([event("e1")]).status == 429, "events to be refused")
    new = {f"n{cluster.add_node()}" for _ in range(3)}
    wait_until(lambda: new <= {node["name"] for node in cluster.status()["nodes"]}, "the new nodes")

    def has_moved():
        return any(
            each["node"] in new for partition in cluster.status()["partitions"] for each in partition["replicas"]
        )

    require(within(40, has_moved), "40 s after three empty machines joined, they hold no replica")
