"""A busy log writes over its obsolete files."""

import os
import random
import shutil

import pytest

from kestrel.log.entry import Snapshot
from kestrel.storage.wal import Wal, space
from tests.storage.test_direct_log import SECTOR, Logs, busy  # noqa: F401
from tests.storage.waiting import flip, settle, until


@pytest.fixture
async def logs(tmp_path, monkeypatch):
    """`logs.old` is obsolete, and the next commit begins a file."""
    monkeypatch.setattr(space, "READER_GRACE_S", 0)
    monkeypatch.setattr(space, "SPARE_S", 3600)
    await (logs := Logs(tmp_path / "log")).begin()
    logs.append(*[3000] * 20)
    await settle(logs.wal)
    logs.old, logs.wal._file_bytes = logs.file, 1
    await commit(logs, 1, 1)
    for number in 0, 1:
        logs.wal.log(number).checkpoint(Snapshot(logs.wal.log(number).last, 0, b""))
    logs.base = [len(each) for each in logs.entries]
    await commit(logs, 1, 1)
    logs.wal._file_bytes = 1 << 26
    yield logs
    logs.wal.close()


async def commit(logs, *sizes):
    logs.append(*sizes)
    await settle(logs.wal)


def recovered(logs, copy):
    """The entries that a copy of the folder has, and whether it is damaged."""
    wal = Wal(copy, lambda: None)
    try:
        found = [wal.log(each).read(base + 1, 1 << 26) for each, base in enumerate(logs.base)]
        return found, wal.found_damage
    finally:
        wal.close()


def unarchived(logs):
    return [entries[base:] for entries, base in zip(logs.entries, logs.base, strict=True)]


async def test_the_next_file_is_an_obsolete_one_whose_frames_are_not_found_again(logs, tmp_path):
    inode, size = logs.old.stat().st_ino, logs.old.stat().st_size
    await commit(logs, 100, 5000)
    assert not logs.old.exists() and (logs.file.stat().st_ino, logs.file.stat().st_size >= size) == (inode, True)
    assert logs.entries[1][10].payload in logs.file.read_bytes()
    assert recovered(logs, shutil.copytree(logs.folder, tmp_path / "crashed")) == (unarchived(logs), False)
    logs.wal.close()
    assert logs.entries[1][10].payload not in logs.file.read_bytes()


@pytest.mark.parametrize("seed", range(20))
async def test_a_power_cut_may_keep_any_sectors_of_the_first_write_over_it(logs, tmp_path, seed):
    chance, synced, old = random.Random(seed), unarchived(logs), logs.old.read_bytes()
    mark = (logs.folder / "synced").read_bytes()
    await commit(logs, *(chance.randrange(6000) for _ in range(3)))
    ((after := shutil.copytree(logs.folder, tmp_path / "after")) / "synced").write_bytes(mark)
    images, kept = (logs.file.read_bytes(), old), chance.choice([0, 0.5, 0.9, 1])
    torn = b"".join(images[chance.random() >= kept][at : at + SECTOR] for at in range(0, len(old), SECTOR))
    (after / logs.file.name).write_bytes(torn)
    found, is_damaged = recovered(logs, after)
    assert not is_damaged
    for some, entries, least in zip(found, unarchived(logs), synced, strict=True):
        assert len(some) >= len(least) and some == entries[: len(some)]


@pytest.mark.parametrize("harm", ["a flipped bit", "a forgotten write"])
async def test_damage_in_it_is_reported(logs, tmp_path, harm):
    old = logs.old.read_bytes()
    await commit(logs, 100, 5000)
    path = shutil.copytree(logs.folder, tmp_path / "after") / logs.file.name
    flip(path, path.read_bytes().index(logs.entries[0][-1].payload)) if "bit" in harm else path.write_bytes(old)
    assert recovered(logs, path.parent)[1]


async def test_its_new_name_is_synced_before_it_is_written(logs, monkeypatch):
    old, seen = logs.old.read_bytes(), []
    monkeypatch.setattr(os, "fsync", lambda _: seen.append(logs.file.read_bytes()[: len(old)] == old))
    await commit(logs, 100)
    assert seen == [True, False]


@pytest.mark.parametrize("sharing", ["open", "linked"])
async def test_a_file_that_someone_else_uses_is_deleted_and_not_written(logs, tmp_path, sharing):
    old = logs.old.read_bytes()
    if sharing == "linked":
        os.link(logs.old, tmp_path / "snapshot")
    with logs.old.open("rb") as file:
        file.close() if sharing == "linked" else None
        await commit(logs, 100)
        await until(lambda: not logs.old.exists())
        assert ((tmp_path / "snapshot").read_bytes() if file.closed else file.read()) == old


async def test_a_spare_file_goes_when_the_disk_runs_low(logs, monkeypatch):
    assert logs.old.exists()
    monkeypatch.setattr(space.Space, "low", True)
    await until(lambda: not logs.old.exists())
