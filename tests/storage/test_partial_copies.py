"""Files that are not whole, or not published, may yet be needed."""

import os
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.files import garbage, sightings
from kestrel.log.route import Loss
from kestrel.timeline.records import AcceptLoss, Missing
from tests.storage import test_files
from tests.storage.rig import TODAY
from tests.storage.test_files import rounds, told
from tests.storage.waiting import until

rig = test_files.rig


def leave(path, data):
    path.write_bytes(data)
    os.utime(path, (0, 0))


async def give_up(rig, kind="archive"):
    ref = await rig.publish(rig.write(kind, day=TODAY - 1))
    await told(rig, "abc", ref)
    data = rig.path("a", ref).read_bytes()
    assert await rig.propose(Missing((ref.name,))) and await rig.propose(AcceptLoss((ref.name,), ()))
    await told(rig, "abc", ref, held=False)
    for name in "abc":
        rig.path(name, ref).unlink()
    return rig.timeline.given_up()[ref.name], data


@pytest.mark.parametrize("kind", ["archive", "block"])
@pytest.mark.parametrize("form", ["{}", "{}.damaged", ".{}.Ab12Cd", "rsync-partial/{}", "{}.8f3a2b1c.partial"])
async def test_no_part_of_a_file_that_was_given_up_is_deleted(rig, kind, form):
    ref, data = await give_up(rig, kind)
    path = rig.path("b", ref).parent / form.format(rig.path("b", ref).name)
    path.parent.mkdir(exist_ok=True)
    leave(path, data[:400])
    await rounds(rig, "b", garbage.WRITER_ROUNDS + 1)
    assert path.exists()


@pytest.mark.parametrize("node", "abg")
async def test_a_copy_that_had_paused_is_found_once_it_is_whole(rig, node):
    ref, data = await give_up(rig)
    leader, path = rig.nodes["a"].files, rig.path(node, ref)
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb", buffering=0) as copy:
        copy.write(data[:400])
        os.utime(path, (0, 0))
        await rounds(rig, node, 1)
        assert not await leader.find_given_up(ref)
        await until(lambda: not path.exists())  # It is set aside as damaged, and grows under that name.
        copy.write(data[400:])
    await rounds(rig, node, 1)
    assert await leader.find_given_up(ref) and "a" in rig.copies(ref)


async def test_an_object_that_is_damaged_is_read_again_only_once_it_has_changed(rig, s3, monkeypatch):
    monkeypatch.setattr(sightings, "ASK_BUCKET_S", 0)
    ref, data = await give_up(rig)
    leader, ref = rig.nodes["a"].files, replace(ref, bucket=s3.url)
    assert not await leader.find_given_up(ref)
    s3.put(f"history/{ref.name}", bytes(len(data)))
    with patch.object(leader.transfers, "download", wraps=leader.transfers.download) as download:
        assert not await leader.find_given_up(ref) and not await leader.find_given_up(ref)
    assert download.call_count == 1
    s3.put(f"history/{ref.name}", data)
    assert await leader.find_given_up(ref) and rig.copies(ref) == "a"


async def test_a_file_that_was_salvaged_before_its_record_stays_in_place(rig):
    (ref,) = await rig.nodes["a"].files.spread([rig.write()], "abc")
    rig.replica.route = replace(rig.replica.route, loss=Loss(2, 1, 1, 100))
    await rounds(rig, "abc", garbage.READER_ROUNDS)
    assert len([*rig.folder.glob(f"*/salvage/{ref.name}")]) == 3
    assert rig.copies(ref) == "abc"
    await rig.publish(ref)
    await rounds(rig, "abc", garbage.WRITER_ROUNDS)
    assert rig.copies(ref) == "abc"
