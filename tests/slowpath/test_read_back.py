"""Every column's encoding is fixed, and a file that does not read back as written is never published."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.archive import pages, splice
from kestrel.archive import parquet as archive
from kestrel.archive.schema import DICTIONARIES, SCHEMA
from kestrel.errors import Unavailable
from kestrel.slowpath import compaction
from tests.slowpath.traffic import Traffic
from tests.slowpath.world import MIDNIGHT, World

OLD = MIDNIGHT - 100
TEXTS = ("id_text", "user", "ip_text", "extra")


def send_some(world: World, seed: int = 0) -> None:
    traffic = Traffic(seed)
    world.send(*(traffic.draw(OLD, OLD, OLD) for _ in range(200)))


def test_every_column_has_a_named_encoding_that_spark_reads(world: World) -> None:
    assert sorted([*archive.WRITING["column_encoding"], *archive.WRITING["use_dictionary"]]) == sorted(SCHEMA.names)
    send_some(world)
    world.settle()
    group = pq.read_metadata(world.store.path(world.files("archive")[0].name)).row_group(0)
    special = dict.fromkeys(DICTIONARIES, "RLE_DICTIONARY") | dict.fromkeys(("position", "time"), "DELTA_BINARY_PACKED")
    special |= dict.fromkeys(TEXTS, "DELTA_LENGTH_BYTE_ARRAY")
    for place, name in enumerate(SCHEMA.names):
        assert set(group.column(place).encodings) - {"RLE", "PLAIN"} == {special.get(name)} - {None}, name


@pytest.mark.parametrize("old", [1, 2])
def test_an_older_format_is_read_and_joined_with_this_one(world: World, monkeypatch: pytest.MonkeyPatch, old) -> None:
    with monkeypatch.context() as older:
        older.setattr(archive, "FORMAT", old)
        for name, encoding in (
            dict.fromkeys(TEXTS, "PLAIN") | ({"ip_v4": "BYTE_STREAM_SPLIT"} if old == 1 else {})
        ).items():
            older.setitem(archive.WRITING["column_encoding"], name, encoding)
        send_some(world)
        world.settle()
    send_some(world, 1)
    world.settle()
    archive._contents.cache_clear()
    joined, _ = splice.splice(world.store, 0, world.files("archive"), 1)
    path = world.store.path(joined.name)
    for name in "ip_v4", *TEXTS:
        own = [archive.GroupReader(path, number).column(name) for number in range(len(archive.groups_of(path)))]
        assert pa.chunked_array(own).equals(pq.read_table(path)[name])


@pytest.mark.parametrize("fault", ["another encoding", "another value"])
def test_a_file_that_reads_back_wrong_is_not_published(world: World, monkeypatch: pytest.MonkeyPatch, fault) -> None:
    send_some(world)
    write = pq.ParquetWriter.write_table
    with monkeypatch.context() as broken:
        if fault == "another encoding":
            broken.setitem(archive.WRITING["column_encoding"], "user", "DELTA_BYTE_ARRAY")
        else:
            broken.setattr(pq.ParquetWriter, "write_table", lambda self, t: write(self, t.sort_by("time")))
        with pytest.raises(Unavailable, match="did not read back"):
            world.settle()
    assert not world.files("archive") and not list(world.store.root.glob("*/*.parquet"))
    world.settle()
    world.check()


def test_a_joined_file_with_wrong_offsets_is_not_published(world: World, monkeypatch: pytest.MonkeyPatch) -> None:
    for seed in range(2):
        send_some(world, seed)
        world.settle()
    monkeypatch.setattr(compaction, "SPLICE_ROWS", 1)
    monkeypatch.setattr(splice, "_shift", lambda *_: None)
    with pytest.raises(Unavailable, match="did not read back"):
        compaction.compact(world.store, compaction.Job(tuple(world.files("archive", "index")), 0, MIDNIGHT))


def test_a_column_of_many_pages_is_compared_in_every_one(tmp_path) -> None:
    texts = [None if n % 7 == 0 else f"{n:04}" * 1000 for n in range(1000)]
    columns = {field.name: pa.nulls(1000, field.type) for field in SCHEMA if field.nullable}
    columns |= {name: pa.array(["a"] * 1000).dictionary_encode() for name in ("type", "advertiser", "campaign")}
    columns |= {"position": range(1000), "time": range(1000), "duplicate": [False] * 1000, "extra": texts}
    with pa.OSFile(str(path := tmp_path / "archive"), "w") as file, archive.open_writer(file, 4000) as writer:
        writer.write_table(pa.table(columns, schema=SCHEMA))
        writer.add_key_value_metadata(archive.describe([archive.Group(1000, 0, False, 0, 1, 0, 999, "a", "a", 0)]))
    reader = archive.GroupReader(path, 0)
    assert len(list(pages.decode_pages(*reader.chunk("extra"), SCHEMA.field("extra"), 1000))) > 1
    assert reader.holds("extra", pa.array(texts))
    for other in [*texts[:-1], "x"], texts[:-1], [*texts, None], ["x", *texts[1:]]:
        assert not reader.holds("extra", pa.array(other))
