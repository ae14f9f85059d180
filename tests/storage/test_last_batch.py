"""After a power cut, bad bytes in the last batch may be a torn write, or damage to records that were acknowledged."""

import shutil

import pytest

from kestrel.log.entry import Entry
from kestrel.storage.wal import Wal
from kestrel.storage.wal.format import MARK_NAME, Segment
from tests.log.test_mending import ENTRIES, Log, replica, talk
from tests.node.test_lost_disks import advice, read, save
from tests.storage.waiting import flip, settle


async def written(folder, last=b"second"):
    """Two batches, and a mark that a power cut has left before the second."""
    wal = Wal(folder, lambda: None)
    wal.log(0).append(Entry(1, 1, 0, True, b"first"))
    await settle(wal)
    mark = (folder / MARK_NAME).read_bytes()
    wal.log(0).append(Entry(2, 1, 0, True, last))
    wal.close()
    (folder / MARK_NAME).write_bytes(mark)
    return max(folder.glob("*.wal"))


def reopened(folder, change=lambda log: None):
    wal = Wal(folder, lambda: None)
    found = wal.log(0).last, wal.log(0).torn, wal.log(0).damaged
    change(wal.log(0))
    wal.close()
    return found


@pytest.mark.parametrize("offset", [-1, -20, -78], ids=["body", "header", "magic"])
async def test_a_cut_is_remembered_through_restarts_until_it_is_cleared(tmp_path, offset):
    flip(await written(tmp_path), offset)
    assert reopened(tmp_path) == (1, True, False)
    assert reopened(tmp_path, lambda log: log.clear_torn()) == (1, True, False)
    assert reopened(tmp_path) == (1, False, False)


async def test_it_is_remembered_if_the_node_dies_before_it_has_written_anything(tmp_path):
    flip(await written(tmp_path / "log"), -1)
    wal = Wal(tmp_path / "log", lambda: None)
    shutil.copytree(tmp_path / "log", tmp_path / "crashed")
    wal.close()
    assert reopened(tmp_path / "crashed") == (1, True, False)


async def test_unused_space_is_no_cause_for_doubt(tmp_path):
    with (await written(tmp_path)).open("ab") as file:
        file.write(bytes(5000))
    assert reopened(tmp_path) == (2, False, False)


HARMS = {
    "bit in the body": lambda data: data[:-9] + b"y" + data[-8:],
    "bit in the magic": lambda data: b"JWAL".join(data.rsplit(b"KWAL", 1)),
    "unwritten sector": lambda data: data[:1024] + bytes(512) + data[1536:],
    "unwritten end": lambda data: data[:1536].ljust(8192, b"\0"),
    "unwritten old block": lambda data: data[: data.rindex(b"KWAL")] + 99 * b"another file",
    "unwritten size": lambda data: data[:-1],
}


@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("harmed", ["a", "ab"])
async def test_two_disks_with_wrong_bytes_do_not_vouch_for_each_other(tmp_path, harm, harmed):
    path = await written(tmp_path, b"x" * 3000)
    path.write_bytes(HARMS[harm](path.read_bytes()))
    replicas = {name: replica(name, f"{name}2", Log(ENTRIES)) for name in "abc"}

    def copy_marks(log):
        for name in harmed:
            replicas[name].log.torn, replicas[name].log.garbled = log.torn, log.garbled

    assert reopened(tmp_path) == reopened(tmp_path, copy_marks) == (1, True, False)
    assert bool(talk(replicas, 5)) == (harm.startswith("unwritten") or harmed == "a")


def newest_file(cluster, node):
    return max(cluster.node_dir(node).glob("log/*.wal"), key=lambda path: Segment.named(path.name).number)


def tear(cluster, node):
    with newest_file(cluster, node).open("ab") as file:
        file.write(b"KWAL, and no more")


def test_a_power_cut_that_tears_all_three_logs_ends_by_itself(start_cluster):
    cluster = start_cluster("--partitions", "1")
    for turn in range(2):
        save(cluster, f"before cut {turn}")
        cluster.wait_healthy()
        cluster.cut_power(0, 1, 2)
        for node in 0, 1, 2:
            tear(cluster, node)
        cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    cluster.cut_power(0, 1, 2)
    cluster.wipe(0)  # The doubt has ended with each replica's return.
    cluster.restart(0, 1, 2)
    assert read(cluster)[0] == 2


def test_a_log_that_was_cut_does_not_vouch_alone_beside_an_emptied_disk(start_cluster, tmp_path):
    cluster = start_cluster("--partitions", "1")
    save(cluster, "first")
    cluster.wait_healthy()
    cluster.cut_power(0, 1, 2)
    tear(cluster, 0)
    shutil.copytree(cluster.node_dir(1), tmp_path / "true")
    cluster.wipe(1)
    for _ in range(2):
        cluster.restart(0, 1, 2)
        advice(cluster, "too few replicas can vouch")
        cluster.cut_power(0, 1, 2)
    shutil.rmtree(cluster.node_dir(1))
    shutil.copytree(tmp_path / "true", cluster.node_dir(1))
    cluster.restart(0, 1, 2)
    assert read(cluster)[0] == 1
