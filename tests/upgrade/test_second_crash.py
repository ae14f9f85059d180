"""Crashes in a cluster that has real replicas of the previous release."""

import sys

from tests import cluster as clusters
from tests.cluster import Etcd
from tests.node.test_lost_disks import read, save


def test_both_releases_keep_a_folders_place_and_can_prove_that_a_crash_lost_nothing(
    start_cluster, previous, tmp_path, monkeypatch
):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        monkeypatch.setattr(clusters, "KESTREL", [previous, "-m", "kestrel"])
        cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
        save(cluster, "first")
        cluster.wait_healthy()
        # Each release is changed during a power cut. If places differed, the folders would pass for copies, and wait.
        for releases in [sys.executable] * 3, [previous, previous, sys.executable]:
            cluster.cut_power(0, 1, 2)
            for node, python in zip(cluster.nodes, releases, strict=True):
                node["command"][0] = python
            cluster.restart(0, 1, 2)
            cluster.wait_healthy()

        cluster.kill(0)
        cluster.restart(1, 2)
        save(cluster, "beside the previous release")
        cluster.restart(0)
        cluster.wait_healthy()

        cluster.pause(0, 2)
        cluster.terminate(1)
        cluster.kill(0)
        cluster.restart(1, 2)
        save(cluster, "third")
        assert read(cluster)[0] == 3
