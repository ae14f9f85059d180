"""One replica's full disk, or bad inode, must not stop a partition."""

import os
import time
from pathlib import Path

from kestrel.storage import disk
from kestrel.storage.copies import Copies
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Wal
from tests.cluster import wait_until
from tests.control.test_safe_to_go_on import problems, settles
from tests.node.test_lost_disks import read, save


def test_a_node_with_no_room_for_its_copy_of_the_metadata_starts_and_answers_a_takeover(start_cluster):
    cluster = start_cluster("--partitions", "1")
    save(cluster, "first")
    cluster.wait_healthy()
    cluster.kill(0, 1, 2)
    (draft := cluster.node_dir(2) / ".metadata.new").unlink(missing_ok=True)
    draft.symlink_to("/dev/full")
    cluster.restart(0, 1, 2)
    assert read(cluster)[0] == 1
    before = (cluster.node_dir(2) / "metadata").read_bytes()
    draft.unlink()
    wait_until(lambda: (cluster.node_dir(2) / "metadata").read_bytes() != before, "the copy to be saved after all")


def test_a_node_whose_disk_is_full_until_the_ballast_goes_starts(start_cluster):
    cluster = start_cluster("--partitions", "1")
    wait_until((ballast := cluster.node_dir(2) / "log/ballast").exists, "the ballast")
    cluster.kill(2)
    # The node finds room again, and makes a new ballast. That one must not fill the disk.
    full = {"FULL_DISK_FLAG": str(ballast), "FULL_DISK_UNTIL_NS": str(time.time_ns() + 10**6)}
    cluster.restart(2, env={"PYTHONPATH": str(Path(__file__).parent / "full_disk"), **full})
    wait_until(lambda: cluster.get("/healthz", node=2).status == 200, "the node to rejoin")
    wait_until(ballast.exists, "a new ballast")
    save(cluster, "after")
    assert cluster.running(2)


def test_the_ballast_makes_room_for_recovery(tmp_path, monkeypatch):
    (ballast := tmp_path / "ballast").touch()
    found, sync = [], disk.sync_path
    monkeypatch.setattr(disk, "free_bytes", lambda path: 0)
    monkeypatch.setattr(disk, "sync_path", lambda path: (found.append(ballast.exists()), sync(path)))
    Wal(tmp_path, lambda: None).close()
    assert found == [False]


def test_a_leader_that_can_neither_read_nor_replace_a_file_gives_way(start_cluster):
    cluster = start_cluster("--partitions", "1")
    save(cluster, "first")
    settles(cluster)
    planned = cluster.index(cluster.status()["partitions"][0]["planned"][0])
    cluster.terminate(planned)
    (block,) = cluster.node_dir(planned).glob("files/0/*.block")
    path = os.pathsep.join(filter(None, (str(Path(__file__).parent / "bad_inode"), os.environ.get("PYTHONPATH"))))
    cluster.restart(planned, env={"PYTHONPATH": path, "BAD_INODE": str(block)})
    wait_until(lambda: f"Check the file system of n{planned}" in problems(cluster), "status to name the file")
    wait_until(lambda: cluster.leader(0) not in (None, f"n{planned}"), "another node to lead")
    assert read(cluster)[0] == 1
    assert wait_until(lambda: cluster.get("/healthz", node=planned), "its gateway to listen").status == 503


def test_a_bad_inode_does_not_stop_garbage_collection(tmp_path):
    (tmp_path / "0").mkdir()
    (tmp_path / "0/bad").symlink_to("bad")
    assert Copies(FileStore(tmp_path)).stamp("0/bad") is None
