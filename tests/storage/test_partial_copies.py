"""Files that are not whole, or not published, may yet be needed."""

import os

import pytest
from msgspec.structs import replace

from kestrel.errors import Conflict, Unconfirmed
from kestrel.files import garbage, unfinished
from kestrel.log.route import Loss
from kestrel.storage.store import Unfetchable
from tests.storage import test_files
from tests.storage.test_files import rounds, told

rig = test_files.rig


async def lose(rig):
    ref = await rig.publish(rig.write())
    await told(rig, "abc", ref)
    data = rig.path("a", ref).read_bytes()
    for name in "abc":
        rig.path(name, ref).unlink()
    return ref, data


def leave(path, data):
    path.write_bytes(data)
    os.utime(path, (0, 0))


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("form", ["{}", "{}.damaged", ".{}.Ab12Cd"])
async def test_a_file_is_not_lost_while_a_node_has_a_part_of_it(rig, node, form):
    ref, data = await lose(rig)
    path = rig.path(node, ref)
    leave(path.with_name(form.format(path.name)), data[:400])
    with pytest.raises(Conflict, match=f"{node} has 400 of its 1,000 bytes in {path.parent}/.*delete"):
        await rig.nodes["a"].files.search([ref])


@pytest.mark.parametrize("form", [".rsync-partial/{}", "../../incoming/0/{}", "{}.8f3a2b1c.partial"])
async def test_a_part_is_found_anywhere_in_a_nodes_folder(rig, form):
    ref, data = await lose(rig)
    path = (rig.path("b", ref).parent / form.format(rig.path("b", ref).name)).resolve()
    path.parent.mkdir(parents=True, exist_ok=True)
    leave(path, data[:400])
    with pytest.raises(Conflict, match=f"back: b has 400 of its 1,000 bytes in {path}. Finish"):
        await rig.nodes["a"].files.search([ref])


async def test_a_node_that_was_silent_at_first_is_asked_again(rig, monkeypatch):
    ref, data = await lose(rig)
    leave(rig.path("b", ref), data[:400])
    call, silent = rig.nodes["a"].network.call, {"b"}

    async def after_a_pause(node, request, *others, **options):
        if isinstance(request, unfinished.AskUnfinished) and node in silent:
            raise Unconfirmed(f"{silent.pop()} is silent")
        return await call(node, request, *others, **options)

    monkeypatch.setattr(rig.nodes["a"].network, "call", after_a_pause)
    with pytest.raises(Conflict, match="b has 400"):
        await rig.nodes["a"].files.search([ref])


@pytest.mark.parametrize("suffix, size", [(".damaged", 1000), (".part", 400)])
async def test_a_rotten_copy_or_a_nodes_own_download_holds_up_no_loss(rig, suffix, size):
    ref, _ = await lose(rig)
    leave(rig.path("b", replace(ref, name=ref.name + suffix)), bytes(size))
    with pytest.raises(Unfetchable) as caught:
        await rig.nodes["a"].files.search([ref])
    assert caught.type is Unfetchable


async def test_a_file_that_was_salvaged_before_its_record_stays_in_place(rig):
    (ref,) = await rig.nodes["a"].files.spread([rig.write()], "abc")
    rig.replica.route = replace(rig.replica.route, loss=Loss(2, 1, 1, 100))
    await rounds(rig, "abc", garbage.READER_ROUNDS)
    assert len([*rig.folder.glob(f"*/salvage/{ref.name}")]) == 3
    assert rig.copies(ref) == "abc"
    await rig.publish(ref)
    await rounds(rig, "abc", garbage.WRITER_ROUNDS)
    assert rig.copies(ref) == "abc"


async def test_a_frozen_holder_is_named_since_it_may_have_the_file(rig, monkeypatch):
    ref, _ = await lose(rig)
    call = rig.nodes["a"].network.call

    async def unless_frozen(node, *others, **options):
        if node == "b":
            raise Unconfirmed("it is silent")
        return await call(node, *others, **options)

    monkeypatch.setattr(rig.nodes["a"].network, "call", unless_frozen)
    with pytest.raises(Conflict, match="may not be lost: node b is connected"):
        await rig.nodes["a"].files.search([ref])
