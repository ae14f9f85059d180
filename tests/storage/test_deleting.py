"""A large file's name goes at once, and its space a slice at a time."""

import os
from types import SimpleNamespace

import pytest

from kestrel.storage import deleting, disk
from tests.storage.waiting import until

SLICE = 4096
DATA = b"x" * (3 * SLICE + 1)


@pytest.fixture
def rig(tmp_path, monkeypatch):
    rig = SimpleNamespace(path=tmp_path / "file", deleter=deleting.Deleter(), sizes=[], free=1 << 40)
    rig.path.write_bytes(DATA)
    truncate = os.ftruncate
    monkeypatch.setattr(deleting, "SLICE_BYTES", SLICE)
    monkeypatch.setattr(disk, "free_bytes", lambda _: rig.free)
    monkeypatch.setattr(os, "ftruncate", lambda file, size: (rig.sizes.append(size), truncate(file, size)))
    return rig


async def delete(rig):
    rig.deleter.delete(rig.path)
    assert not os.path.lexists(rig.path)
    await until(lambda: not rig.deleter._sizes)


async def test_space_is_freed_in_slices(rig):
    await delete(rig)
    await delete(rig)
    assert rig.sizes == [3 * SLICE, 2 * SLICE, SLICE, 0]


async def test_a_reader_that_has_the_file_open_keeps_all_of_it(rig):
    with rig.path.open("rb") as reader:
        await delete(rig)
        assert reader.read() == DATA


async def test_a_file_with_another_name_stays_whole(rig):
    (other := rig.path.with_name("salvaged")).hardlink_to(rig.path)
    await delete(rig)
    assert other.read_bytes() == DATA


async def test_the_target_of_a_symbolic_link_stays_whole(rig):
    rig.path.symlink_to(other := rig.path.rename(rig.path.with_name("elsewhere")))
    await delete(rig)
    assert other.read_bytes() == DATA


async def test_a_disk_that_is_nearly_full_gets_the_space_at_once(rig):
    rig.free = 1 << 20
    await delete(rig)
    assert not rig.sizes
