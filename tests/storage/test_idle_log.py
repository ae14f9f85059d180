"""Raw records leave the log once no replica needs them, however quiet the node is."""

import contextlib

import pytest

from kestrel.log.entry import Entry, Snapshot
from kestrel.storage.wal import Wal
from tests.cluster import event, wait_until
from tests.serving.reading import save
from tests.spread import in_first_share
from tests.storage.waiting import settle, until

ADDRESS = "2001:db8::77aa"


def has_address(folder) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return any(ADDRESS.encode() in path.read_bytes() for path in folder.glob("*.wal"))
    return True


@pytest.mark.parametrize("restarts", [False, True])
async def test_the_files_of_the_last_dropped_log_go(tmp_path, restarts):
    wal = Wal(tmp_path, lambda: None)
    for partition in 0, 1:
        wal.log(partition).append(Entry(1, 1, 0, True, ADDRESS.encode()))
    wal.drop(0)
    await settle(wal)
    assert has_address(tmp_path)
    wal.drop(1)
    if restarts:
        wal.close()
        wal = Wal(tmp_path, lambda: None)
    await until(lambda: wal.delete_remains() or not (has_address(tmp_path) or wal.unsynced_bytes))
    wal.delete_remains()
    assert not wal.unsynced_bytes
    wal.close()
    with contextlib.closing(Wal(tmp_path, lambda: None)) as wal:
        assert wal.partitions() == [] and not wal.found_damage


async def test_archived_records_leave_a_log_that_gets_only_clock_ticks(tmp_path, monkeypatch):
    monkeypatch.setattr("kestrel.storage.wal.wal.FILE_SECONDS", 0.2)
    monkeypatch.setattr("kestrel.storage.wal.space.READER_GRACE_S", 0)
    with contextlib.closing(Wal(tmp_path, lambda: None)) as wal:
        log = wal.log(0)
        log.append(Entry(1, 1, 0, True, ADDRESS.encode()))
        await settle(wal)
        assert has_address(tmp_path)

        def is_gone_after_a_tick():
            log.checkpoint(Snapshot(log.last, 0, b""))
            log.append(Entry(log.last + 1, 1, 0, False, b""))
            wal.flush()
            return not has_address(tmp_path)

        await until(is_gone_after_a_tick)
    with contextlib.closing(Wal(tmp_path, lambda: None)) as wal:
        assert wal.log(0).last == log.last and not wal.found_damage


def test_a_drained_node_forgets_the_events(start_cluster):
    def leader_of_its_log():
        (home,) = cluster.status()["partitions"]
        return [*home["stripes"], home][0]["leader"]

    cluster = start_cluster("--partitions", "1", nodes=4)
    save(cluster, [event(in_first_share("e"), ip=ADDRESS)])
    log = cluster.node_dir(leader := wait_until(leader_of_its_log)) / "log"
    assert has_address(log)
    assert cluster.cli("cluster", "drain", leader).returncode == 0
    wait_until(lambda: not has_address(log), "the log's file to go", 120)
