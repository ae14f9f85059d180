"""Loaders take the types that a cluster has added, and treat their events as they do impressions."""

import json
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.loading.cleaning import Spelling
from kestrel.loading.mapping import Mapping
from kestrel.loading.messages import to_events
from tests.cluster import event
from tests.loading.test_sources import Importer
from tests.serving.reading import ok


@pytest.mark.parametrize("columns", [{}, {"id": ("id",)}])
def test_a_consumer_cleans_or_rejects_events_of_any_type(columns):
    values = [json.dumps(event("e ", type=f"type_{number}")).encode() for number in range(40)]
    assert len(to_events(values, Mapping(columns, added_types=None)).rejects) == 40
    cleaned = to_events(values, Mapping(columns, spelling=Spelling.CLEAN, added_types=None))
    assert [json.loads(line)["id"] for line in cleaned.json.to_pylist()] == ["e"] * 40


def test_a_dry_run_is_told_the_types_and_a_price_keeps_its_digits(read, tmp_path):
    price = Decimal("123456789.123456789")
    pq.write_table(pa.Table.from_pylist([event("e", type="conversion", price=price)]), path := tmp_path / "events")
    assert "neither impression nor click;" in read(path).message
    (sent,) = read(path, "--add-type", "conversion", "--map", "revenue=price").events
    assert (sent["type"], sent["revenue"]) == ("conversion", str(price))


def test_text_that_is_stored_as_bytes_can_be_summed_and_viewed(read, tmp_path):
    table = pa.Table.from_pylist([event("e", price=b"1.5", city="Köln".encode(), hash=b"\xff", flags=b"\1")])
    pq.write_table(table.append_column("country", pa.array([b"DE\0"], pa.binary(3))), path := tmp_path / "events")
    (sent,) = read(path).events
    assert [sent[name] for name in ("price", "city", "country", "hash", "flags")] == [
        "1.5",
        "Köln",
        "DE",
        "/w==",
        "AQ==",
    ]


def test_a_source_takes_its_rejected_rows_once_their_type_is_added(start_cluster, tmp_path, monkeypatch, capsys):
    load = Importer(cluster := start_cluster("--partitions", "1"), tmp_path, monkeypatch, capsys)
    rows = [row.replace("click", kind) for row, kind in zip(load.rows, ["conversion", "click", "clack"], strict=False)]
    assert "2 rows rejected" in load(rows)
    ok(cluster.post("/v1/settings", {"add_types": ["conversion"]}))
    assert "'clack' is neither impression nor click nor conversion" in load(rows)
    assert "row 1" in load(load.rows[:3])
    assert not load([rows[0], *load.rows[1:3]]) and load.clicks == 2
    query = {"advertiser": load.name, "from": load.minute, "to": load.minute + 60_000}
    (window,) = ok(cluster.get("/v1/counts", query))["windows"]
    assert window["campaigns"]["c"]["types"]["conversion"]["count"] == 1
