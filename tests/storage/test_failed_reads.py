"""A file that can't be read is neither damaged nor lost."""

import errno
import os
from pathlib import Path

import numpy as np
import pytest

from kestrel.archive import parquet, runs
from kestrel.archive.frames import FrameReader
from kestrel.counting.fold import Fold
from kestrel.errors import Conflict, Unavailable
from kestrel.settings import Settings
from kestrel.slowpath.lost_files import accept_loss
from kestrel.storage.store import DamagedFile, FileStore, Unfetchable, UnreadableFile, with_files
from tests.counting.test_ids import fresh_keys
from tests.slowpath.test_runs import PLAIN
from tests.slowpath.world import MIDNIGHT, World, event
from tests.storage.test_files import rig as rig
from tests.storage.test_files import told
from tests.storage.waiting import until

SHORTAGES, OF_THE_FILE = [errno.EMFILE, errno.ENOMEM, errno.ENOSPC], [errno.EIO, errno.EACCES]


def failure(number):
    def fail(*arguments, **options):
        raise OSError(number, os.strerror(number))

    return fail


def spoil_reads(monkeypatch, *paths):
    """Of these very files. One that takes the name of either reads well."""
    read, spoiled = os.pread, {path.stat().st_ino for path in paths}

    def pread(descriptor, *arguments):
        return (failure(errno.EIO) if os.fstat(descriptor).st_ino in spoiled else read)(descriptor, *arguments)

    for path in paths:
        os.link(path, path.parents[2] / path.name)  # So that its number is not used again.
    monkeypatch.setattr(os, "pread", pread)


@pytest.mark.parametrize("number", SHORTAGES + OF_THE_FILE)
@pytest.mark.parametrize("call", ["open", "pread"])
def test_readers_of_archives_and_blocks_report_no_damage(tmp_path, monkeypatch, number, call):
    world = World(tmp_path)
    world.send(event("e", MIDNIGHT - 100))
    world.settle()
    archive, block = (world.store.path(file.name) for file in world.files("archive", "block"))
    readers = [lambda: parquet.GroupReader(archive, 0).column("time"), lambda: FrameReader(block).read(0, 8)]
    with monkeypatch.context() as patch:
        patch.setattr(os, call, failure(number))
        for read in readers:
            with pytest.raises(UnreadableFile if number in OF_THE_FILE else OSError):
                read()


@pytest.mark.parametrize("content", [b"", b"PAR1", b"\xff" * 100])
def test_an_archive_without_a_footer_is_damaged(tmp_path, content):
    (tmp_path / "a.parquet").write_bytes(content)
    with pytest.raises(DamagedFile):
        parquet.groups_of(tmp_path / "a.parquet")


@pytest.mark.parametrize("number", SHORTAGES + OF_THE_FILE)
def test_a_run_that_can_not_be_opened_stays(tmp_path, monkeypatch, number):
    store, fold, keys = FileStore(tmp_path), Fold(Settings()), fresh_keys(np.random.default_rng(0), 100)
    fold.ids.mark_keys(keys, [MIDNIGHT] * len(keys))
    monkeypatch.setattr(runs, "LEAST_IDS", 1)
    ref = runs.write_run(store, 0, fold, (0, 1), range(10**6), 0, PLAIN)
    with monkeypatch.context() as patch:
        patch.setattr(os, "open", failure(number))
        assert runs.open_run(store, ref, []) is None
        runs.load_counts(store, ref, fold, 0, PLAIN)
    assert runs.open_run(store, ref, [])


async def test_the_scrub_replaces_an_unreadable_copy_without_setting_it_aside(rig, monkeypatch):
    ref = await rig.publish(rig.write())
    await told(rig, "b", ref)
    spoil_reads(monkeypatch, rig.path("b", ref))
    holdings = rig.nodes["b"].files.holdings
    await until(lambda: holdings.repaired)
    assert (rig.copies(ref), holdings.damaged) == ("abc", 0)


async def test_copies_that_are_all_unreadable_for_a_while_stay_and_can_not_be_given_up(rig, monkeypatch):
    ref = await rig.publish(rig.write("archive"))
    await told(rig, "abc", ref)
    with monkeypatch.context() as patch:
        spoil_reads(patch, *(rig.path(name, ref) for name in "abc"))
        await until(lambda: rig.shortfall.lost)
        with pytest.raises(Conflict, match="may not be lost"):
            await accept_loss(rig.nodes["d"].files.fetch, rig, ref.name)
        assert rig.copies(ref) == "abc"
    await until(lambda: not rig.missing_copies and not rig.shortfall.lost)


async def test_a_job_gets_another_copy_of_a_file_that_it_can_not_read(rig, monkeypatch):
    ref, files = await rig.publish(rig.write()), rig.nodes["b"].files
    await told(rig, "b", ref)
    spoil_reads(monkeypatch, rig.path("b", ref))

    async def job():
        with FrameReader(rig.path("b", ref)) as file:
            return file.unchecked(0, ref.size)

    assert await with_files(files, job) == rig.path("a", ref).read_bytes()


@pytest.mark.parametrize("number", SHORTAGES + OF_THE_FILE)
async def test_a_node_that_can_not_store_a_file_does_not_call_it_unfetchable(rig, monkeypatch, number):
    ref, opening = await rig.publish(rig.write()), Path.open
    monkeypatch.setattr(
        Path,
        "open",
        lambda path, *rest, **more: (failure(number) if path.suffix == ".part" else opening)(path, *rest, **more),
    )
    with pytest.raises(Unavailable) as raised:
        await rig.nodes["d"].files.fetch([ref])
    assert not isinstance(raised.value, Unfetchable)
