"""A replica fills a new archive's pages from its own log, and its copy is right whatever that log holds."""

import contextlib
from itertools import pairwise
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from kestrel.archive import copied
from kestrel.counting.batches import compressed_extras
from kestrel.files import files, from_log, transfer
from kestrel.slowpath import step
from kestrel.storage.store import DamagedFile
from kestrel.storage.wal import Wal, tail
from tests.slowpath.test_copied_pages import fat
from tests.slowpath.world import World
from tests.storage.rig import Rig
from tests.storage.waiting import flip, until


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "GRACE_S", 60)
    monkeypatch.setattr(transfer, "UNPACED_BYTES", 300_000)
    rig = Rig(tmp_path)
    await rig.start(*"abc")
    yield rig
    await rig.close()


@pytest.fixture
def world(tmp_path):
    world = World(tmp_path / "a/files")
    for seed in range(8):
        world.send(*fat(500, seed))
    world.settle()
    step.forget_partition(world.store, 0)
    return world


async def spread(rig, world, **logs):
    """Gives the share of the archive that each replica has pulled."""
    for name, entries in logs.items():
        log = SimpleNamespace(entries_after=lambda _, entries=entries: entries)
        rig.nodes[name].partitions[0] = SimpleNamespace(log=log, timeline=rig.timeline)
    (ref,) = await rig.nodes["a"].files.spread([replace(*world.files("archive"), version=0)], "abc")
    assert ref.holders == tuple(rig.copies(ref)) == ("a", "b", "c")
    return [rig.nodes[name].files.transfers.bytes_received / ref.size for name in "bc"]


async def test_only_what_a_log_lacks_is_pulled(rig, world):
    whole, half = await spread(rig, world, b=world.entries, c=[each for each in world.entries if each.events][4:])
    assert whole < 0.1 and 0.5 < half < 0.6


async def test_a_replica_whose_memory_is_wrong_or_empty_pulls_the_whole_file(rig, world):
    first, *others = (each for each in world.entries if each.events)
    payload = bytearray(first.payload)
    payload[5000] ^= 1
    wrong, empty = await spread(rig, world, b=[replace(first, payload=bytes(payload)), *others], c=[])
    assert 1 < empty < wrong < 1.1


@pytest.mark.parametrize("from_end", [5, 8, 100, 700, 1000, 3000])
async def test_a_damaged_footer_is_found_as_ever(rig, world, from_end):
    (ref,) = world.files("archive")
    flip(rig.path("a", ref), ref.size - from_end)
    with pytest.raises(DamagedFile):
        await spread(rig, world, b=world.entries, c=world.entries)
    assert not rig.copies(ref)


async def test_pages_are_read_from_the_logs_files_as_far_as_those_are_sound(rig, world, tmp_path, monkeypatch):
    monkeypatch.setattr(tail, "CACHE_BYTES", 500_000)
    logs = {}
    for name in "bc":
        with contextlib.closing(Wal(tmp_path / name / "log", lambda: None)) as wal:
            for entry in world.entries:
                wal.log(0).append(entry)
            wal.flush()
            await until(lambda wal=wal: wal.syncs)
            logs[name] = wal.log(0).entries_after(1)
    (damaged,) = (tmp_path / "c/log").glob("*.wal")
    flip(damaged, damaged.stat().st_size * 9 // 16)
    whole, half = await spread(rig, world, **logs)
    assert whole < 0.1 and 0.5 < half < 0.6


def test_a_log_is_read_no_further_than_it_has_pages(world, monkeypatch):
    monkeypatch.setattr(from_log, "MOST_IN_VAIN_BYTES", 300_000)
    entries = [each for each in world.entries if each.events]
    pages = [copied.Page(0, b"", copied.fingerprint(*compressed_extras(each.payload))) for each in entries[:3]]
    other, own = iter(entries[3:]), iter(entries)
    assert len(from_log.find(pages, [other, own])) == 6
    assert (len(list(other)), len(list(own))) == (3, 5)


async def test_any_pieces_give_the_files_bytes():
    random = Random(1)
    data = memoryview(random.randbytes(60))

    async def pull(size, offset):
        assert size > 0
        return data[offset : offset + size]

    for _ in range(2000):
        cuts = sorted(random.sample(range(61), 12))
        pieces = [(at, data[at:end]) for at, end in pairwise(cuts) if random.random() < 0.8]
        size, start = random.randint(1, 70), random.randrange(60)
        assert await from_log.read(SimpleNamespace(size=60), pieces, pull, size, start) == data[start : start + size]
