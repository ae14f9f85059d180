"""Large unknown fields reach the archive as their gateways compressed them, and every reader gets them back."""

import contextlib
import json
from random import Random

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.archive import copied, layout, pages, records
from kestrel.archive.parquet import GroupReader, groups_of
from kestrel.archive.scan import Selection
from kestrel.archive.schema import SCHEMA
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import Rules
from kestrel.counting.extras import zstd
from kestrel.errors import Unavailable
from kestrel.slowpath import compaction
from tests.slowpath.traffic import Traffic
from tests.slowpath.world import MIDNIGHT, World, event


@pytest.fixture
def small_pages(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(records, "LEAST_PAGE_BYTES", 8000)
    monkeypatch.setattr(layout, "LEAST_COPIED_BYTES", 20_000)
    monkeypatch.setattr(layout, "GROUP_BYTES", 60_000)


def fat(count: int, seed: int = 0) -> list[dict]:
    random = Random(seed)
    own = ({"advertiser": f"a{random.randrange(9)}", "page": random.randbytes(400).hex()} for _ in range(count))
    return [event(f"{seed}-{n}", MIDNIGHT, "impression" if n % 50 else "click", **each) for n, each in enumerate(own)]


def send_mixed(world: World, random: Random, traffic: Traffic) -> None:
    """Batches of every size, on time or late, with few or many clicks, strays, repeats and events without fields."""
    for _ in range(12):
        minute, strays = MIDNIGHT - random.choice([0, 0, 1, 100]), random.choice([0, 0.1, 0.1, 0.6])
        batch = []
        for _ in range(random.choice([1, 8, 40, 90])):
            if random.random() < strays:
                each = traffic.draw(MIDNIGHT, MIDNIGHT - 100, MIDNIGHT)
            else:
                each = event(str(random.randrange(3000)), minute, advertiser=random.choice("abcé"))
            size = random.choice([0, 1, 300, 300, 900])
            batch.append(each | ({"page": random.randbytes(size).hex() + "é"} if size else {}))
        world.send(*batch)


def paths_of(world: World) -> list:
    return [world.store.path(file.name) for file in world.files("archive")]


def copied_rows(world: World) -> int:
    return sum(group.rows for path in paths_of(world) for group in groups_of(path) if group.in_log_order)


def check_readers(world: World) -> None:
    sent = [(position, each["advertiser"], each.get("page")) for position, each in world.log]
    names, parts = ["position", "advertiser", "extra"], Selection().parts(world.store, world.files("archive"))
    own = [Selection().read(part, names) for part in parts]
    by_arrow = [pq.read_table(path, columns=names, page_checksum_verification=True) for path in paths_of(world)]
    query = f"SELECT {', '.join(names)} FROM read_parquet({list(map(str, paths_of(world)))})"
    with duckdb.connect(config={"threads": 1}) as database:
        readings = [database.execute(query).fetchall()]
    readings += [[tuple(row.values()) for table in tables for row in table.to_pylist()] for tables in (own, by_arrow)]
    for rows in readings:
        assert sorted((*row[:2], json.loads(row[2] or "{}").get("page")) for row in rows) == sent
    for part, table in zip(parts, own, strict=True):
        group, advertisers = part.group, table["advertiser"].to_pylist()
        assert (group.lowest_advertiser, group.highest_advertiser) == (min(advertisers), max(advertisers))
        assert group.size >= table["extra"].nbytes


def test_a_busy_minute_is_not_compressed_again(world: World) -> None:
    for seed in range(6):
        world.send(*fat(500, seed))
    world.settle()
    assert copied_rows(world) == 6 * 490
    (stored,) = (path.read_bytes() for path in paths_of(world))
    for entry in filter(lambda entry: entry.events, world.entries):
        assert bytes(Columns.from_rows(entry.payload).apart[1][0].compressed) in stored
    check_readers(world)


def test_an_advertisers_reader_unpacks_only_its_pages(world: World, small_pages, monkeypatch) -> None:
    for seed in range(4):
        world.send(*fat(15, seed), *[event("rare", MIDNIGHT, advertiser="a5x", seed=seed)][: seed % 2])
    world.settle()
    selection, unpacked, decompress = Selection(advertisers=["a5x"]), [], pages.zstd.decompress
    (part,) = (part for part in selection.parts(world.store, world.files("archive")) if part.group.in_log_order)
    reading = selection.open(part)
    monkeypatch.setattr(pages.zstd, "decompress", lambda body: unpacked.append(body) or decompress(body))
    assert reading.array("extra").to_pylist() == ['{"seed": 1}', '{"seed": 3}'] and len(unpacked) == 2


def test_damage_to_a_page_that_is_skipped_never_shifts_the_rows(world: World, small_pages) -> None:
    for seed in range(3):
        world.send(*fat(15, seed))
    world.settle()
    reader, rows = GroupReader(paths_of(world)[0], 0), np.array([40, 20])
    (stored, codec), expected = reader.chunk("extra"), reader.column("extra").take(rows)
    assert reader.column("extra", rows) == expected
    for bit in range(8 * 40):
        damaged = bytearray(stored)
        damaged[bit // 8] ^= 1 << bit % 8
        with contextlib.suppress(*pages.FAILURES):
            assert pages.decode_some(damaged, codec, SCHEMA.field("extra"), 42, rows) == expected


@pytest.mark.parametrize(("batches", "events"), [(100, 30), (2, 500)])
def test_small_batches_and_quiet_minutes_are_sorted_as_ever(world: World, batches: int, events: int) -> None:
    for seed in range(batches):
        world.send(*fat(events, seed))
    world.settle()
    assert not copied_rows(world)
    check_readers(world)


@pytest.mark.parametrize("seed", range(6))
def test_mixed_traffic_survives_steps_compaction_and_a_replay(world: World, small_pages, monkeypatch, seed) -> None:
    random, traffic = Random(seed), Traffic(seed)
    for _ in range(3):
        send_mixed(world, random, traffic)
        world.settle()
    assert 0 < copied_rows(world) < len(world.log)
    check_readers(world)
    world.replay(Rules(max_clicks_per_user=1), MIDNIGHT - 200)
    world.check()
    lines = [line for page in world.log_pages("é", limit=70) for line in page]
    assert [line["position"] for line in lines] == [at for at, each in world.log if each["advertiser"] == "é"]

    monkeypatch.setattr(compaction, "SPLICE_ROWS", [0, 10**6][seed % 2])
    today = tuple(file for file in world.files("archive", "index") if file.start >= MIDNIGHT)
    world.publish(compaction.compact(world.store, compaction.Job(today, 0, MIDNIGHT + 1)))
    check_readers(world)


def test_a_definition_sees_the_fields_of_pages(world: World, small_pages) -> None:
    world.send(*(events := fat(100)))
    packer, columns = records.Packer(200, b""), Columns.from_rows(world.entries[-1].payload)
    for first in 0, 100:
        packer.add(columns, columns.position() + first)
    packed, expected = packer.finish(), pa.array([each["page"] for each in events * 2])
    assert len(packed.pages) == 2
    assert packed.columns(slice(90, 160)).text("extra").member("page").to_arrow() == expected[90:160]
    rows = packed.position[170:140:-1]
    assert packed.take(rows).columns().text("extra").member("page").to_arrow() == expected.take(rows)


@pytest.mark.parametrize("fault", ["footer", "header", "lengths", "frame"])
def test_pages_that_do_not_read_back_are_not_published(world: World, small_pages, monkeypatch, fault: str) -> None:
    head, compress, size = pages.head_of_plain, zstd.compress, len('{"page": ""}') + 800

    def shift_first_end(texts: memoryview) -> bytes:
        first, second = (length.to_bytes(4, "little") + b"x" * length for length in (size - 1, size + 1))
        return compress(first + second + texts[2 * (4 + size) :])

    faults = {
        "footer": (copied, "point_footer_at", lambda *_: None),
        "header": (pages, "head_of_plain", lambda values, size, body: head(values, size, body[:-1])),
        "lengths": (zstd, "compress", shift_first_end),
        "frame": (zstd, "compress", lambda texts: compress(texts)[:-1]),
    }
    monkeypatch.setattr(*faults[fault])
    world.send(*fat(100))
    with pytest.raises(Unavailable, match="did not read back"):
        world.settle()
    assert not list(world.store.root.glob("*/*.parquet"))
