"""Copies that were made file by file look sound if they are written over the folders, or if etcd is rebuilt."""

import base64
import shutil
import subprocess
import time

import pytest

from tests.cluster import Etcd, event, wait_until
from tests.known_bugs.clusters import polls
from tests.known_bugs.expecting import known_bug, require, within
from tests.node.test_gateway_as_witness import copy_disks
from tests.serving.reading import impressions, ok, this_minute


def write_over(copy, folder):
    """As `rsync -a --delete` would leave it: `identity` keeps its inode."""
    for path in [path for path in folder.rglob("*") if path.is_file()]:
        if not (copy / path.relative_to(folder)).exists():
            path.unlink()
    subprocess.run(["cp", "-a", f"{copy}/.", folder], check=True)


@known_bug("the file that tells a copy keeps its time of birth, and a rebuilt route forgets that time")
@pytest.mark.parametrize("how", ["in place"])
def test_old_copies_do_not_look_sound(start_cluster, tmp_path, how):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster, minute = start_cluster("--partitions", "1", "--etcd", etcd.location), this_minute()
        cluster.wait_healthy()
        wait_until(lambda: cluster.send([event("first", time=minute)]).status == 200)
        if how != "recovery":
            etcd.kill(0)
        copy_disks(cluster, tmp_path / "old")
        wait_until(lambda: cluster.send([event("second", time=minute)]).status == 200)
        time.sleep(2)
        cluster.kill(0, 1, 2)
        if how != "recovery":
            etcd.start(0)
            etcd.leader()
        for node in range(3):
            if how != "in place":
                shutil.rmtree(cluster.node_dir(node))
                cluster.node_dir(node).mkdir()
            write_over(tmp_path / "old" / str(node), cluster.node_dir(node))
        if how == "recovery":
            cluster.stop()
            etcd.call(0, "kv/deleterange", {"key": base64.b64encode(b"/").decode(), "range_end": "AA=="})
            cluster.start("--recover-metadata")
        else:
            cluster.restart(0, 1, 2)

        def is_lost():
            return impressions(ok(polls(cluster, minute))["windows"][0]) < 2

        require(not within(20, is_lost), "a saved event is gone, and counts are served without it")
