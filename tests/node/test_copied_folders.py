"""Folders that were copied file by file can be older than etcd can tell."""

import base64
import shutil

import pytest

from tests.cluster import Etcd, wait_until
from tests.node.test_gateway_as_witness import copy_disks
from tests.node.test_lost_disks import advice, read, save


def exchange(cluster, copies, originals):
    originals.mkdir()
    for node in range(3):
        cluster.node_dir(node).rename(originals / str(node))
        (copies / str(node)).rename(cluster.node_dir(node))


@pytest.mark.parametrize("originals_return", [True, False])
def test_copies_from_an_outage_of_etcd_wait(start_cluster, tmp_path, originals_return):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
        save(cluster, "first")
        cluster.wait_healthy()
        etcd.kill(0)
        copy_disks(cluster, tmp_path / "copies")
        save(cluster, "second")
        cluster.cut_power(0, 1, 2)
        exchange(cluster, tmp_path / "copies", tmp_path / "originals")
        etcd.start(0)
        for _ in range(2):
            cluster.restart(0, 1, 2)
            assert "trust-disks 0" in advice(cluster, "its folders are copies")
            cluster.cut_power(0, 1, 2)
        if originals_return:
            exchange(cluster, tmp_path / "originals", tmp_path / "given up")
        cluster.restart(0, 1, 2)
        if not originals_return:
            advice(cluster, "its folders are copies")
            assert cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0
        assert read(cluster)[0] == 1 + originals_return


def test_copies_that_were_written_over_the_folders_wait_after_a_reboot(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
        save(cluster, "first")
        cluster.wait_healthy()
        etcd.kill(0)
        copy_disks(cluster, tmp_path / "old")
        save(cluster, "second")
        cluster.cut_power(0, 1, 2)
        etcd.start(0)
        for node in range(3):
            shutil.copytree(tmp_path / "old" / str(node), cluster.node_dir(node), dirs_exist_ok=True)
            (cluster.node_dir(node) / "acknowledged").unlink(missing_ok=True)
        cluster.restart(0, 1, 2)
        assert "trust-disks 0" in advice(cluster, "its folders are copies")


def test_old_copies_wait_also_when_etcd_is_rebuilt_from_them(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
        save(cluster, "first")
        cluster.wait_healthy()
        copy_disks(cluster, tmp_path / "copies")
        save(cluster, "second")
        cluster.cut_power(0, 1, 2)
        cluster.stop()
        exchange(cluster, tmp_path / "copies", tmp_path / "originals")
        etcd.call(0, "kv/deleterange", {"key": base64.b64encode(b"/").decode(), "range_end": "AA=="})
        with pytest.raises(RuntimeError, match="did not start"):
            cluster.start("--recover-metadata", timeout=0)
        wait_until(lambda: "its folders are copies" in str(cluster.status(node=0)["problems"]), "status to say why")


def test_a_clean_move_and_a_power_cut_with_new_modes_end_by_themselves(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
        save(cluster, "first")
        cluster.wait_healthy()
        cluster.stop()
        for node in range(3):
            shutil.copytree(cluster.node_dir(node), tmp_path / "copies" / str(node))
        exchange(cluster, tmp_path / "copies", tmp_path / "originals")
        cluster.start()
        save(cluster, "second")
        cluster.wait_healthy()
        cluster.cut_power(0, 1, 2)
        for node in range(3):
            (cluster.node_dir(node) / "identity").chmod(0o640)
        cluster.restart(0, 1, 2)
        assert read(cluster)[0] == 2
