"""A replica splices a merged archive from its own copies of the inputs, and its copy is right whatever those hold."""

import shutil

import pytest

from kestrel.archive.ancestry import origin_for
from kestrel.archive.splice import splice
from kestrel.files import from_inputs
from kestrel.slowpath import step
from kestrel.storage.store import DamagedFile
from tests.slowpath.test_copied_pages import fat
from tests.slowpath.world import World
from tests.storage import test_copying_from_log
from tests.storage.waiting import flip

rig = test_copying_from_log.rig


@pytest.fixture
def inputs(rig, tmp_path, monkeypatch):
    monkeypatch.setattr(from_inputs, "LEAST_BYTES", 0)
    world = World(tmp_path / "a/files")
    for seed in range(3):
        world.send(*fat(1000, seed))
        world.settle()
    step.forget_partition(world.store, 0)
    for name in "bc":
        shutil.copytree(tmp_path / "a/files", tmp_path / name / "files", dirs_exist_ok=True)
    return world.files("archive")[::-1]


def merge(rig, inputs):
    store = rig.nodes["a"].files.store
    return splice(store, 0, inputs, 1, origin_for(store, inputs, 1, 0))[0]


async def spread(rig, merged):
    """Gives the share of the archive that each replica has pulled."""
    (ref,) = await rig.nodes["a"].files.spread([merged], "abc")
    assert ref.holders == tuple(rig.copies(ref)) == ("a", "b", "c")
    return [rig.nodes[name].files.transfers.bytes_received / ref.size for name in "bc"]


async def test_only_the_footer_is_pulled(rig, inputs):
    assert len(inputs) == 3 and max(await spread(rig, merge(rig, inputs))) < 0.05


async def test_a_replica_whose_input_is_damaged_or_missing_pulls_the_whole_file(rig, inputs):
    flip(rig.path("b", inputs[1]), 1000)
    rig.path("c", inputs[2]).unlink()
    assert all(1 < share < 1.05 for share in await spread(rig, merge(rig, inputs)))


async def test_an_input_that_goes_during_the_copy_is_done_without(rig, inputs, monkeypatch):
    def read_and_lose(stretches, *bounds):
        stretches[-1].path.unlink(missing_ok=True)
        return read(stretches, *bounds)

    read = from_inputs.read
    monkeypatch.setattr(from_inputs, "read", read_and_lose)
    assert min(await spread(rig, merge(rig, inputs))) > 1


@pytest.mark.parametrize("from_end", [5, 8, 100, 700, 3000])
async def test_a_damaged_footer_is_found_as_ever(rig, inputs, from_end):
    flip(rig.path("a", merged := merge(rig, inputs)), merged.size - from_end)
    with pytest.raises(DamagedFile):
        await spread(rig, merged)
    assert not rig.copies(merged)
