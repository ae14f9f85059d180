"""After a power cut, the mark tells a torn write from damage to records that were acknowledged."""

import contextlib
import errno
import fcntl
import os
import shutil
import struct
from pathlib import Path

import psutil
import pytest
from xxhash import xxh3_64_intdigest

from kestrel.log.entry import Entry
from kestrel.storage.wal import Wal
from kestrel.storage.wal.format import MARK_NAME, MIRROR_AT, Segment, UnknownFormat, unpack_mark
from tests.cluster import Etcd, event, wait_until
from tests.log.test_mending import ENTRIES, ROUTE, Log, replica, talk
from tests.node.test_lost_disks import advice, read, save
from tests.serving.reading import MINUTE, impressions, this_minute
from tests.storage.waiting import settle, until

HARMS = {
    "bit in the body": lambda data, start: data[:-9] + b"y" + data[-8:],
    "bit in the magic": lambda data, start: data[:start] + b"J" + data[start + 1 :],
    "zeroed sector": lambda data, start: data[:1024] + bytes(512) + data[1536:],
    "zeroed end": lambda data, start: data[:1536].ljust(8192, b"\0"),
    "zeroed batch": lambda data, start: data[:start].ljust(len(data), b"\0"),
    "old block": lambda data, start: data[:start] + 99 * b"another file",
    "short batch": lambda data, start: data[:-1],
    "no batch": lambda data, start: data[:start],
}


class Disk:
    """Keeps only what has been synced. `moments` has its files after each sync, with what was acknowledged by then."""

    def __init__(self, folder, monkeypatch):
        self.folder, self.files, self.moments, self.acknowledged = folder, {}, [], 0
        for name in "fsync", "fdatasync", "pwrite":
            monkeypatch.setattr(os, name, self._watching(name, getattr(os, name)))

    def _watching(self, name, call):
        def watched(descriptor, *arguments):
            result, path = call(descriptor, *arguments), Path(f"/proc/self/fd/{descriptor}").resolve()
            if path.parent == self.folder and (name != "pwrite" or fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DSYNC):
                self.files = self.files | {path.name: path.read_bytes()}
                self.moments.append((self.files, self.acknowledged))
            return result

        return watched


@pytest.fixture
async def disk(tmp_path, monkeypatch):
    """Three entries have been acknowledged, each in its own batch."""
    disk = Disk(tmp_path / "log", monkeypatch)
    wal = Wal(disk.folder, lambda: setattr(disk, "acknowledged", wal.log(0).synced))
    wal.log(0).adopt(ROUTE.term, 0)
    for position in 1, 2, 3:
        disk.before_last_batch, disk.last_batch_at = disk.files, wal.size
        wal.log(0).append(Entry(position, 1, 0, True, b"x" * (3000 if position == 3 else 9)))
        await settle(wal)
    disk.at_acknowledgement = disk.files
    wal.close()
    (disk.log_name,) = (name for name in disk.files if name.endswith(".wal"))
    disk.between_the_syncs = disk.before_last_batch | {disk.log_name: disk.files[disk.log_name]}
    return disk


def harmed(disk, files, harm):
    return files | {disk.log_name: HARMS[harm](files[disk.log_name], disk.last_batch_at)}


@pytest.fixture
def boot(tmp_path):
    """Opens a log on these files."""
    with contextlib.ExitStack() as cleanup:

        def boot(files):
            (folder := tmp_path / f"boot{len(os.listdir(tmp_path))}").mkdir()
            for name, data in files.items():
                (folder / name).write_bytes(data)
            return cleanup.enter_context(contextlib.closing(Wal(folder, lambda: None)))

        yield boot


def files_of(wal):
    return {path.name: path.read_bytes() for path in [*wal.directory.glob("*.wal"), *wal.directory.glob(MARK_NAME)]}


def goes_on(*wals):
    """Whether a term opens on two such disks, and a third that never got the last entry."""
    logs = [Log(ENTRIES[: log.last], log.damaged) for log in (wal.log(0) for wal in wals)]
    for copy, wal in zip(logs, wals, strict=True):
        copy.term, copy.held, copy.torn = wal.log(0).term, wal.log(0).held, wal.log(0).torn
    logs.append(Log(ENTRIES[:2]))
    return bool(talk({name: replica(name, f"{name}2", log) for name, log in zip("abc", logs, strict=True)}, 5))


def with_version(files, version):
    fields = struct.pack("<4sBxxxQQ", b"KWAL", version, *unpack_mark(files[MARK_NAME])[:2])
    return files | {MARK_NAME: fields + struct.pack("<Q", xxh3_64_intdigest(fields))}


@pytest.mark.parametrize("harm", HARMS)
async def test_a_lost_batch_that_was_acknowledged_waits_for_a_sound_copy(disk, boot, harm):
    """Bugs 8 and 1000."""
    bad = boot(harmed(disk, disk.at_acknowledgement, harm))
    assert (bad.log(0).last, bad.log(0).damaged) == (2, True)
    assert not goes_on(bad, bad)
    assert not goes_on(bad, boot({}))
    assert goes_on(bad, boot(disk.at_acknowledgement))


@pytest.mark.parametrize("harm", HARMS)
async def test_the_same_bytes_are_a_torn_write_before_the_mark_is_synced(disk, boot, harm):
    torn = boot(harmed(disk, disk.between_the_syncs, harm))
    assert (torn.log(0).last, torn.log(0).synced, torn.log(0).damaged) == (2, 2, False)
    assert goes_on(torn, torn) and goes_on(torn, boot({}))


async def test_a_power_cut_after_any_sync_is_no_damage(disk, boot):
    assert disk.between_the_syncs in [files for files, _ in disk.moments]
    for files, acknowledged in disk.moments:
        log = boot(files).log(0)
        assert log.last >= acknowledged and not log.damaged


async def test_a_batch_without_its_mark_is_acknowledged_only_once_it_has_one(disk, boot):
    wal = boot(disk.between_the_syncs)
    assert (wal.log(0).last, wal.log(0).synced) == (3, 0)
    await settle(wal)
    assert wal.log(0).synced == 3
    assert boot(harmed(disk, files_of(wal), "no batch")).log(0).damaged


@pytest.mark.parametrize("mark", [None, b"", bytes(32), b"longer than any mark is, and wrong"])
async def test_a_disk_that_loses_its_mark_with_its_batch_is_damaged(disk, boot, mark):
    files = harmed(disk, disk.at_acknowledgement, "zeroed batch") | {MARK_NAME: mark}
    wal = boot({name: data for name, data in files.items() if data is not None})
    assert wal.log(0).damaged and boot(files_of(wal)).log(0).damaged
    await settle(wal)
    assert boot(files_of(wal)).log(0).damaged
    wal.log(0).clear_damage()
    await settle(wal)
    assert not boot(files_of(wal)).log(0).damaged


async def mirrored(wal, entries):
    """The log's files after that many more commits."""
    for _ in range(entries):
        wal.log(0).append(Entry(wal.log(0).last + 1, 1, 0, True, b"x"))
        await settle(wal)
    return files_of(wal)


def garbled(files, *sectors):
    mark = bytearray(files[MARK_NAME])
    for at in sectors:
        mark[at : at + 512] = b"?" * len(mark[at : at + 512])
    return files | {MARK_NAME: bytes(mark)}


@pytest.mark.parametrize("sector", [0, MIRROR_AT])
async def test_one_garbled_sector_of_a_mirrored_mark_is_no_damage_and_hides_none(disk, boot, sector):
    """Bug 2094."""
    (wal := boot(disk.at_acknowledgement)).mirror_mark()
    earlier, files = await mirrored(wal, 1), await mirrored(wal, 1)
    for mark in files[MARK_NAME], earlier[MARK_NAME]:  # A power cut may leave the other sector as it was.
        log = boot(garbled(files | {MARK_NAME: mark}, sector)).log(0)
        assert (log.last, log.damaged) == (5, False)
    assert boot(garbled(earlier | {MARK_NAME: files[MARK_NAME]}, sector)).log(0).damaged
    assert boot(garbled(files, 0, MIRROR_AT)).log(0).damaged


async def test_a_mark_has_no_mirror_before_level_8_and_none_that_falls_behind(disk, boot):
    wal = boot(disk.at_acknowledgement)
    assert len((await mirrored(wal, 1))[MARK_NAME]) == 32
    wal.mirror_mark()
    mark = (await mirrored(boot(await mirrored(wal, 1)), 1))[MARK_NAME]
    assert mark[:32] == mark[MIRROR_AT:]


async def test_a_mark_that_was_deleted_comes_back_with_the_next_file(tmp_path):
    with contextlib.closing(Wal(tmp_path, lambda: None, file_bytes=1)) as wal:
        for position in 1, 2:
            (tmp_path / MARK_NAME).unlink(missing_ok=True)
            wal.log(0).append(Entry(position, 1, 0, True, b"x"))
            await settle(wal)
        assert unpack_mark((tmp_path / MARK_NAME).read_bytes()).number == 2


async def test_nothing_is_acknowledged_while_the_mark_has_no_room(disk, boot, monkeypatch):
    def no_room(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    wal = boot(disk.at_acknowledgement)
    with monkeypatch.context() as full:
        full.setattr(os, "pwrite", no_room)
        wal.log(0).append(Entry(4, 1, 0, True, b"x"))
        wal.flush()
        await until(lambda: wal.full)
        assert wal.log(0).synced == 3
    await until(lambda: wal.log(0).synced == 4)


@pytest.mark.parametrize("harm", HARMS)
async def test_a_log_with_an_old_mark_vouches_only_beside_a_sound_disk(disk, boot, harm):
    """Such a mark may have been left behind by a batch that was acknowledged."""
    old = boot(with_version(harmed(disk, disk.between_the_syncs, harm), 1))
    assert (old.log(0).last, old.log(0).damaged) == (2, False)
    assert goes_on(old, old) and not goes_on(old, boot({}))


async def test_the_doubt_of_an_old_mark_lasts_through_restarts_until_it_is_cleared(disk, boot):
    wal = boot(with_version(disk.at_acknowledgement, 1))
    assert boot(files_of(wal)).log(0).torn
    await settle(wal)
    assert boot(files_of(wal)).log(0).torn
    wal.log(0).clear_torn()
    await settle(wal)
    assert not boot(files_of(wal)).log(0).torn


async def test_a_log_that_an_earlier_release_found_garbled_is_damaged(disk, boot):
    wal = boot(disk.at_acknowledgement)
    wal.log(0).head.garbled = True
    wal.log(0).write_head()
    await settle(wal)
    log = boot(files_of(wal)).log(0)
    assert (log.last, log.damaged, log.held) == (3, True, None)


async def test_a_mark_of_a_later_version_stops_the_node(disk, boot):
    with pytest.raises(UnknownFormat, match="upgrade the node"):
        boot(with_version(disk.at_acknowledgement, 3))


def newest_file(cluster, node):
    return max(cluster.node_dir(node).glob("log/*.wal"), key=lambda path: Segment.named(path.name).number)


def test_a_power_cut_that_tears_all_three_logs_ends_by_itself(start_cluster):
    cluster = start_cluster("--partitions", "1")
    for turn in range(3):
        save(cluster, f"before cut {turn}")
        cluster.wait_healthy()
        cluster.cut_power(0, 1, 2)
        for node in 0, 1, 2:
            with newest_file(cluster, node).open("ab") as file:
                file.write(b"KWAL, and no more")
        if turn == 2:
            cluster.wipe(0)
        cluster.restart(0, 1, 2)
    assert read(cluster)[0] == 3


def syncs_its_mark(cluster, node):
    marks = [file for file in psutil.Process(cluster.pid(node)).open_files() if file.path.endswith("log/synced")]
    return bool(marks) and all(file.flags & os.O_DSYNC for file in marks)


@pytest.mark.parametrize("other_disk", ["emptied", "zeroed"])
def test_a_zeroed_batch_is_not_given_up_although_nothing_else_remembers_it(start_cluster, tmp_path, other_disk):
    """Bugs 1000 and 8. One node and etcd are away when an event is saved, and then the power fails."""
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster = start_cluster("--partitions", "1", "--lateness", "10m", "--etcd", etcd.location)
        cluster.wait_healthy()
        cluster.cut_power(2)
        start = this_minute()

        def send(name):
            wait_until(lambda: cluster.send([event(name, time=start)], node=0).status == 200, name)

        def counted():
            reply = cluster.get("/v1/counts", {"advertiser": "a1", "from": start, "to": start + MINUTE})
            return reply.status == 200 and reply.json()["windows"]

        send("first")
        etcd.kill(0)
        cluster.pause(0, 1)
        folders = [cluster.node_dir(node) for node in (0, 1)]
        marks = [(folder / "log" / MARK_NAME).read_bytes() for folder in folders]
        cluster.resume(0, 1)
        send("second")
        are_synced = [syncs_its_mark(cluster, node) for node in (0, 1)]
        cluster.cut_power(0, 1)
        shutil.copytree(folders[0] / "log", tmp_path / "true")
        for node, (folder, mark) in enumerate(zip(folders, marks, strict=True)):
            (folder / "acknowledged").unlink(missing_ok=True)
            number, offset, *_ = unpack_mark(mark)
            for path in folder.glob("log/*.wal"):
                if (its_number := Segment.named(path.name).number) >= number:
                    kept = path.read_bytes()[: offset if its_number == number else 0]
                    path.write_bytes(kept.ljust(path.stat().st_size, b"\0"))
            if not are_synced[node]:
                with (folder / "log" / MARK_NAME).open("r+b") as file:
                    file.write(mark)
        if other_disk == "emptied":
            cluster.wipe(1)
        etcd.start(0)
        for _ in range(2):
            cluster.restart(0, 1, 2)
            advice(cluster, "too few replicas can vouch")
            cluster.cut_power(0, 1, 2)
        for path in (folders[0] / "log").glob("*.wal"):
            path.unlink()
        for path in [*(tmp_path / "true").glob("*.wal"), tmp_path / "true" / MARK_NAME]:
            with (folders[0] / "log" / path.name).open("r+b" if path.name == MARK_NAME else "wb") as file:
                file.write(path.read_bytes())  # In place, so that the folder doesn't count as a copy.
        cluster.restart(0, 1, 2)
        assert impressions(wait_until(counted, "the takeover")[0]) == 2
