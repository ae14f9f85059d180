"""A log file that can't be read after a crash of all may hold the last copy of saved events."""

import os
import shutil
from pathlib import Path

import pytest

from kestrel.log.entry import Entry
from kestrel.storage.wal import Wal
from kestrel.storage.wal.recovery import last_positions_in
from tests.cluster import wait_until
from tests.node.test_lost_disks import advice, read, save
from tests.storage.waiting import settle


@pytest.fixture
def cluster(start_cluster, tmp_path, monkeypatch):
    """Its nodes give a file 5 s instead of 30."""
    monkeypatch.setenv("FAILING_CALLS", str(tmp_path))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1] / "storage/failing_calls"), prepend=os.pathsep)
    cluster = start_cluster("--partitions", "1")
    save(cluster, "first")
    cluster.wait_healthy()
    return cluster


def spoil(path, kept):
    """A link to itself fails each open, as a bad sector would each read."""
    path.rename(kept)
    path.symlink_to(path.name)


def log_files(cluster, node):
    return sorted(cluster.node_dir(node).glob("log/*.wal"))


@pytest.mark.parametrize("way_out", ["repair", "trust-disks"])
def test_the_newest_file_is_waited_for_since_another_disk_may_have_gone_back(cluster, tmp_path, way_out):
    save(cluster, "second")
    cluster.cut_power(0, 1, 2)
    spoil(path := log_files(cluster, 2)[-1], tmp_path / "kept")
    cluster.restart(0, 1, 2)
    wait_until(lambda: "may hold the last copy" in cluster.logs(), "the node to say why it waits")
    assert "trust-disks 0" in advice(cluster, "too few replicas can vouch")
    assert path.is_symlink()
    if way_out == "repair":
        shutil.move(tmp_path / "kept", path)
    else:
        assert cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0
    cluster.wait_healthy()
    assert read(cluster)[0] == 2
    assert path.exists() == (way_out == "repair")


def test_an_older_file_is_set_aside_once_another_log_reaches_past_it(cluster, tmp_path):
    cluster.terminate(2)
    cluster.restart(2)
    cluster.wait_healthy()
    save(cluster, "second")
    cluster.cut_power(0, 1, 2)
    spoil(log_files(cluster, 2)[-2], tmp_path / "kept")
    cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    assert read(cluster)[0] == 2


async def test_only_a_later_head_bounds_what_a_file_holds(tmp_path):
    wal = Wal(tmp_path, lambda: None, file_bytes=1)
    for position in 1, 2, 3:
        for partition in 0, 1:
            wal.log(partition).append(Entry(position, 1, 0, True, b"event"))
        if position == 3:
            wal.log(0).note_ended(("run",))
        await settle(wal)
    wal.close()
    files = sorted(tmp_path.glob("*.wal"))
    assert [last_positions_in(path) for path in files] == [{0: 1}, {0: 2}, {}]
    assert last_positions_in(tmp_path / "synced") == {0: 0, 1: 0}
