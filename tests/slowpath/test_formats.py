"""What is stored comes back exactly, and what is damaged never comes back as an answer."""

import contextlib
import ipaddress
import random
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.archive import _kernels, block, index, pages, thrift
from kestrel.archive import parquet as archive
from kestrel.archive.frames import FrameReader, FrameWriter
from kestrel.archive.schema import PACKED, SCHEMA
from kestrel.archive.splice import splice
from kestrel.counting.epoch import Epoch
from kestrel.counting.text import Text
from kestrel.errors import Unavailable
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.raw import recount
from kestrel.storage.reader import ColdPath
from kestrel.storage.store import DamagedFile
from tests.slowpath import fuzz
from tests.slowpath.traffic import Traffic
from tests.slowpath.world import MIDNIGHT, World, as_table, event

OLD = MIDNIGHT - 100


def forget_files() -> None:
    for cached in (archive._contents, block._header, block._section, index.filters_of):
        cached.cache_clear()


def is_canonical(field: str, text: str | None) -> bool:
    try:
        return text is not None and str({"id": uuid.UUID, "ip": ipaddress.IPv4Address}[field](text)) == text
    except ValueError:
        return False


@pytest.mark.parametrize("field", ["id", "ip"])
def test_only_canonical_text_is_packed_and_all_text_comes_back(field: str) -> None:
    rng, texts = random.Random(1), [None, ""]
    for _ in range(30_000):
        address = ".".join(str(rng.choice([0, 7, 42, 255, rng.randrange(256)])) for _ in range(4))
        text = str(uuid.UUID(int=rng.getrandbits(128))) if field == "id" else address
        for _ in range(rng.randrange(3)):
            at = rng.randrange(len(text) + 1)
            text = text[:at] + rng.choice(["", *"0129afAFg.-:/ \0é"]) + text[at + rng.randrange(2) :]
        texts.append(text)
    packing = PACKED[field]
    stored = packing.pack(pa.array(["skipped", *texts])[1:])
    assert stored[packing.binary].is_valid().to_pylist() == [is_canonical(field, text) for text in texts]
    assert packing.unpack(lambda name: stored[name][1:]).to_pylist() == texts[1:]


def test_the_packer_checks_its_buffers() -> None:
    text = Text.from_arrow(pa.array([str(uuid.UUID(int=1))] * 2))
    for values, flags in ((31, 2), (32, 1)):
        with pytest.raises(TypeError, match="wrong length"):
            _kernels.pack_uuids(text, bytearray(values), bytearray(flags))
    for offsets, room in ((11, 31), (12, 30)):
        with pytest.raises(TypeError, match="wrong length"):
            _kernels.unpack_ips(bytes(8), bytearray(offsets), bytearray(room))


@pytest.mark.parametrize("first", range(0, 300, 100))
def test_a_short_fuzzing_run(first: int) -> None:
    for seed in range(first, first + 100):
        print(seed)
        fuzz.run(seed)


def test_no_flipped_bit_in_a_column_changes_its_values(world: World) -> None:
    """Page headers have no checksum."""
    traffic = Traffic(2)
    world.send(*(traffic.draw(OLD, OLD, OLD + 2) for _ in range(60)))
    world.settle()
    path = world.store.path(world.files("archive")[0].name)
    (group, *_), (chunks, *_), _ = archive._contents(path)
    for field, (offset, size, codec) in zip(SCHEMA, chunks.tolist(), strict=True):
        intact = path.read_bytes()[offset : offset + size]
        right = pages.decode(intact, codec, field, group.rows)
        for bit in range(8 * size):
            damaged = bytearray(intact)
            damaged[bit // 8] ^= 1 << bit % 8
            with contextlib.suppress(*pages.FAILURES):
                assert pages.decode(bytes(damaged), codec, field, group.rows) == right, f"bit {bit} of {field.name}"


@pytest.mark.parametrize("whole_rows", [0, 1000])
def test_a_cold_file_gives_the_same_columns(world: World, monkeypatch: pytest.MonkeyPatch, whole_rows: int) -> None:
    monkeypatch.setattr(archive, "_READ_WHOLE_ROWS", whole_rows)
    traffic = Traffic(3)
    world.send(*(traffic.draw(OLD, OLD, OLD + 2) for _ in range(300)))
    world.settle()
    path = world.store.path(world.files("archive")[0].name)
    for number in range(len(archive.groups_of(path))):
        cold, usual = archive.GroupReader(ColdPath(path), number), archive.GroupReader(path, number)
        assert all(cold.column(name) == usual.column(name) for name in reversed(SCHEMA.names))


def test_large_events_make_small_pages_and_row_groups(world: World, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("kestrel.archive.layout.GROUP_BYTES", 100_000)
    monkeypatch.setattr("kestrel.slowpath.raw.PAGE_BYTES", 100_000)
    world.send(*(event(str(n), OLD, note="x" * 20_000) for n in range(30)))
    world.settle()
    (file,) = world.files("archive")
    assert max(group.rows for group in archive.groups_of(world.store.path(file.name))) <= 5
    pages = list(world.log_pages("a"))
    assert all(0 < len(page) <= 6 for page in pages)
    assert [line["event"] for page in pages for line in page] == [each for _, each in world.log]


def test_a_filter_misses_nothing_and_seldom_errs(tmp_path) -> None:
    held, others = np.random.default_rng(1).integers(0, 2**64, (2, 100_000, 2), np.uint64)
    with FrameWriter(tmp_path / "index") as file:
        written = index.write_filter(file, None, held, index.LEAN_BITS)
    with FrameReader(tmp_path / "index") as file:
        assert index.probe(file, written, held).all()
        assert index.probe(file, written, held[-1:]).all()
        assert index.probe(file, written, others).sum() < 60


def test_spliced_files_are_plain_parquet(world: World) -> None:
    traffic = Traffic(1)
    for _ in range(9):
        world.send(*(traffic.draw(OLD, OLD, OLD) for _ in range(50)))
        world.settle()
    files = world.files("archive")
    joined, _ = splice(world.store, 0, files, 1)
    twice, _ = splice(world.store, 0, [files[0], joined], 2)
    tables = [pq.read_table(path, page_checksum_verification=True) for path in world.store.need([*files, twice])]
    assert tables[-1] == pa.concat_tables([tables[0], *tables[:-1]])

    data = world.store.path(twice.name).read_bytes()
    footer = data[-8 - int.from_bytes(data[-8:-4], "little") : -8]
    assert thrift.encode(thrift.decode(footer)) == footer


@pytest.mark.parametrize("kind", ["archive", "index", "block"])
def test_a_flipped_bit_is_reported_or_harmless(world: World, kind: str) -> None:
    traffic = Traffic(2)
    world.send(*(traffic.draw(OLD, OLD, OLD + 2) for _ in range(60)))
    world.settle()
    (file,), archives = world.files(kind), world.files("archive")
    path, held = world.store.path(file.name), np.random.default_rng(1).integers(0, 2**64, (500, 2), np.uint64)

    def answer() -> object:
        forget_files()
        if kind == "block":
            return world.read("whale", [OLD, OLD + 1, OLD + 3])
        if kind == "index":
            with FrameReader(path) as opened:
                return [(each, index.probe(opened, each, held).tolist()) for each in index.filters_of(path)]
        counts = recount(world.store, world.timeline.settings, archives, None, 0, END_OF_TIME, Epoch(1), 2**53)
        return as_table(counts), list(world.log_pages("whale"))

    right, intact, rng = answer(), path.read_bytes(), random.Random(3)
    for _ in range(400):
        damaged = bytearray(intact)
        damaged[at := rng.randrange(len(intact))] ^= 1 << rng.randrange(8)
        path.write_bytes(damaged)
        with contextlib.suppress(DamagedFile):
            assert answer() == right, f"byte {at} of {len(intact)}"
    path.write_bytes(intact)
    assert answer() == right


@pytest.mark.parametrize("module", [archive, block])
def test_a_newer_format_is_refused_by_name(world: World, monkeypatch: pytest.MonkeyPatch, module) -> None:
    with monkeypatch.context() as newer:
        newer.setattr(module, "FORMAT", 99)
        world.send(event("x", OLD))
        world.settle()
    archive._contents.cache_clear()
    with pytest.raises(Unavailable, match="format 99"):
        world.read("a", [OLD, OLD + 1])
        list(world.log_pages("a"))
