"""A column gives the same sum and view from any format, mapped or not. Otherwise its row is rejected."""

import csv
import json
import subprocess
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.client import Access, Denied
from kestrel.client.transport import Transport
from kestrel.counting.reference import amount_of, key_of
from kestrel.epochs import fields
from kestrel.errors import Invalid, NotFound, Unavailable
from kestrel.loading.mapping import Mapping
from kestrel.loading.measures import fitted, with_measured_fields
from kestrel.loading.rows import Events
from kestrel.loading.source import Layout, Source
from tests.cluster import KESTREL, wait_until
from tests.serving.reading import ok, this_minute

EVENT = {"type": "click", "advertiser": "a", "campaign": "c", "time": 1_799_064_000_000}
MEASURED = Mapping(summed={"winPrice": ("click",)}, viewed=("Device Type",))


@pytest.fixture(params=["csv", "parquet", "ndjson"])
def load(request, tmp_path):
    def run(columns, /, **flags):
        """The events, with their numbers as text, and the reasons for rejecting the other rows."""
        rows = [{"id": f"e{n}", **EVENT, **row} for n, row in enumerate(pa.table(columns).to_pylist())]
        path = tmp_path / f"log.{request.param}"
        if request.param == "parquet":
            pq.write_table(pa.Table.from_pylist(rows), path)
        elif request.param == "ndjson":
            path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        else:
            with path.open("w", newline="", encoding="utf-8") as file:
                csv.writer(file).writerows([rows[0], *(row.values() for row in rows)])
        source = Source(str(path), Layout(), replace(MEASURED, **flags))
        (part,) = source.parts()
        events, reasons = fitted(part.convert(), source.mapping, part.flaws, part.columns)
        events = events.without(reasons)
        lines = events.json.to_pylist()
        return [json.loads(line, parse_int=str) for line in lines], [each.reason for each in events.rejects]

    return run


def measured(events):
    return [(float(amount_of(str(each.get("winPrice"))) or 0), key_of(each.get("Device Type"))) for each in events]


@pytest.mark.parametrize(
    "names", [("winPrice", "Device Type"), ("WINPRICE", "device-type"), ("Win Price", "deviceType")]
)
@pytest.mark.parametrize("flags", [{}, {"drop_unmapped": True}, None])
def test_a_column_reaches_its_field_however_it_is_spelled_and_whatever_else_reads_it(load, names, flags):
    flags = {"columns": {"id": ("id", *names)}} if flags is None else flags
    events, reasons = load(dict(zip(names, ([2.5], ["tv"]), strict=True)), **flags)
    assert (measured(events), reasons) == ([(2.5, "tv")], [])


@pytest.mark.parametrize("name", ["winPrice", "cost"])
def test_an_amount_is_read_if_it_has_one_reading(load, name):
    read = {"1,234.75": 1234.75, "1.234,75": 1234.75, "1\u00a0234,75": 1234.75, "2,50": 2.5, "0,125": 0.125}
    read |= {".5": 0.5, "+3": 3, " 07 ": 7, "1,234,567": 1234567, "1e3": 1000, "": 0, "NA": 0}
    unread = ["1,234", "1.234", "$2", "-1", "1e9", "1,23,4", "#N/A", "."]
    events, reasons = load(
        {name: [*read, *unread]}, nulls=("NA",), columns={"winPrice": (name,)} if name == "cost" else {}
    )
    assert [amount for amount, _ in measured(events)] == [*read.values()]
    assert [reason.split(" is ")[0] for reason in reasons] == [f"winPrice {text!r}" for text in unread]


def test_a_point_that_groups_thousands_in_one_row_is_not_decimal_in_the_next(load):
    events, reasons = load({"winPrice": ["750.000", "1.250.000"]})
    assert [amount for amount, _ in measured(events)] == [1250000]
    assert reasons == ["winPrice '750.000' is ambiguous; write 750000 or 750.0000"]


def test_only_summed_types_are_checked_and_a_point_alone_is_decimal(load):
    events, reasons = load({"type": ["impression", "click"], "winPrice": ["none", "1.234"]})
    assert ([each["winPrice"] for each in events], reasons) == (["none", "1.234"], [])


@pytest.mark.parametrize(("value", "key"), [(" tv ", "tv"), (1.5, "1.5"), (7, "7"), ("", None)])
def test_a_key_reads_as_in_a_text_table(load, value, key):
    assert measured(load({"Device Type": [value]})[0]) == [(0, key)]


def test_an_unused_column_does_not_take_the_name_of_another(load):
    (event,), _ = load({"source_type": ["app"], "type": ["banner"]}, constants={"type": "click"})
    assert (event["type"], event["source_type"], event["source_source_type"]) == ("click", "app", "banner")


def test_mapping_a_narrow_float_changes_no_digit(read, tmp_path):
    prices = pa.array([19999.99, 2e7, float("nan")], pa.float32())
    table = pa.Table.from_pylist([{"id": name, **EVENT} for name in "abc"])
    pq.write_table(table.append_column("kept", prices).append_column("cost", prices), path := tmp_path / "log.parquet")
    events = read(path, "--map", "price=cost").events
    for name in "kept", "price":
        assert [float(each.get(name, 0)) for each in events] == [19999.99, 20_000_000, 0]


def test_a_pipe_learns_of_a_type_and_a_sum_that_are_declared_while_it_runs(start_cluster, tmp_path):
    cluster, minute = start_cluster("--partitions", "1"), this_minute()

    def counts():
        query = {"advertiser": "a", "from": minute, "to": minute + 60_000, "step": "total"}
        return ok(cluster.get("/v1/counts", query))["windows"][0]["campaigns"].get("c", {})

    command = [*KESTREL, "import", "-", "--dir", str(cluster.dir)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True, cwd=tmp_path) as pipe:
        pipe.stdin.write(f"id,type,advertiser,campaign,time,netRevenue\n1,click,a,c,{minute},\n")
        pipe.stdin.flush()
        wait_until(counts, "the first event")
        assert cluster.cli("cluster", "set", "--add-type", "sale").returncode == 0
        assert cluster.cli("replay", "--sum", "sale=netRevenue", "--from", "1h", "--yes").returncode == 0
        error = pipe.communicate(f'2,sale,a,c,{minute},"1,234.75"\n3,sale,a,c,{minute},"1,234"\n')[1]
    assert "line 4: netRevenue '1,234' is ambiguous" in error
    wait_until(lambda: counts().get("types", {}).get("sale", {}).get("sum") == "1234.750000", "the sum")


@pytest.mark.parametrize("name", ["Device Type", "kind"])
def test_parquets_bytes_give_the_keys_that_text_would_or_are_rejected(tmp_path, name):
    keys = ["DE", "New\u00a0York", "a\tb", "\u200fx"]
    rows = [{"id": "e", **EVENT, name: key} for key in [*map(str.encode, keys), "Köln".encode("latin-1")]]
    pq.write_table(pa.Table.from_pylist(rows), path := tmp_path / "log.parquet")
    mapping = replace(MEASURED, columns={"Device Type": (name,)} if name == "kind" else {})
    (part,) = Source(str(path), Layout(), mapping).parts()
    events, reasons = fitted(part.convert(), mapping, part.flaws, part.columns)
    assert [json.loads(line)["Device Type"] for line in events.without(reasons).json.to_pylist()] == keys
    assert reasons[4].startswith(f"{name} is not UTF-8")


def test_the_fields_of_a_cancelled_order_are_not_checked(start_cluster):
    cluster = start_cluster("--partitions", "1")
    assert cluster.cli("replay", "--sum", "click=note", "--view", "geo=country", "--from", "1h").returncode == 0
    staged = {"sums": [{"field": "note", "types": ["click"]}], "views": ["country"]}
    wait_until(lambda: ok(cluster.get("/v1/measured-fields", node=0)) == staged, "the fields")
    assert cluster.cli("replay", "cancel", "2").returncode == 0
    wait_until(lambda: ok(cluster.get("/v1/measured-fields", node=0)) == {"sums": [], "views": []}, "no fields")


@pytest.mark.parametrize("drop_unmapped", [False, True])
def test_a_column_that_a_flag_replaces_fills_no_gap(load, drop_unmapped):
    columns = {"Win Price": ["2000000"] * 2, "usd": ["2", None]}
    events, _ = load(columns, columns={"winPrice": ("usd",)}, drop_unmapped=drop_unmapped)
    assert measured(events) == [(2, None), (0, None)]


@pytest.mark.parametrize("load", ["csv", "parquet"], indirect=True)
def test_a_table_may_not_have_two_columns_for_one_sum(load):
    with pytest.raises(Invalid, match="two columns"):
        load({"Win Price": [None, "2"], "win_price": ["2000000"] * 2})


@pytest.mark.parametrize("other", ["win_price", "WINPRICE"])
@pytest.mark.parametrize("drop_unmapped", [False, True])
def test_the_column_of_the_exact_name_is_read_and_its_like_fills_no_gap(load, other, drop_unmapped):
    events, reasons = load({"winPrice": [None, "2"], other: ["2000000"] * 2}, drop_unmapped=drop_unmapped)
    assert (measured(events), reasons) == ([(0, None), (2, None)], [])


@pytest.mark.parametrize("load", ["csv"], indirect=True)
def test_a_text_table_stops_if_an_earlier_column_would_take_the_exact_ones_name(load):
    with pytest.raises(Invalid, match="two columns"):
        load({"WINPRICE": ["2000000"], "winPrice": ["2"]})


@pytest.mark.parametrize("own", ["win_price", "winprice"])
@pytest.mark.parametrize("drop_unmapped", [False, True])
def test_a_flag_for_one_sum_leaves_another_of_a_like_name_alone(load, own, drop_unmapped):
    flags = {"summed": {"winPrice": ("impression",), own: ("click",)}, "columns": {"winPrice": ("usd",)}}
    events, _ = load({"usd": ["2", "2"], own: ["50", None]}, drop_unmapped=drop_unmapped, **flags)
    assert [(each["winPrice"], each.get(own)) for each in events] == [("2", "50"), ("2", None)]


@pytest.mark.parametrize("name", ["Device Type", "kind"])
@pytest.mark.parametrize("kind", [pa.float64(), pa.decimal128(38, 10)])
def test_a_whole_number_gives_its_digits_as_a_key_unless_it_has_lost_some(tmp_path, name, kind):
    table = pa.Table.from_pylist([{"id": "e", **EVENT}] * 2)
    numbers = pa.array([138123456789, 2**60]).cast(kind, safe=False)
    pq.write_table(table.append_column(name, numbers), path := tmp_path / "log.parquet")
    mapping = replace(MEASURED, columns={"Device Type": (name,)} if name == "kind" else {})
    (part,) = Source(str(path), Layout(), mapping).parts()
    events, reasons = fitted(part.convert(), mapping, part.flaws, part.columns)
    keys = [json.loads(line)["Device Type"] for line in events.without(reasons).json.to_pylist()]
    assert keys == ["138123456789", str(2**60)][: 1 if kind == pa.float64() else 2]


def test_half_an_emoji_does_not_hide_a_price():
    line = json.dumps({"id": "e", **EVENT, "title": "\ud83d", "WINPRICE": "1,000.00"}) + "\n"
    events, _ = fitted(Events(np.array([1]), pa.array([line])), MEASURED, {})
    assert json.loads(events.json[0].as_py())["winPrice"] == "1000.00"


@pytest.mark.parametrize("reaches_store", [True, False])
async def test_a_gateway_that_has_not_heard_of_a_sum_asks_its_peers(reaches_store):
    async def read(_):
        if not reaches_store:
            raise Unavailable("cut off")
        return b"", 7

    async def call(name, *_):
        if name == "dead":
            failures.append(name)
            raise Unavailable("down")
        return fields.KnownFields(7, fields.Fields([], ["country"]))

    failures, routes = [], {0: SimpleNamespace(nodes=("dead", "informed", "own"))}
    view = SimpleNamespace(read=read, revision_of=lambda _: 3, on_change=id, routes=routes, level=6, documents={})
    answers = fields.Answers(SimpleNamespace(name="own", view=view, network=SimpleNamespace(call=call)))
    assert json.loads((await answers.get(None)).body) == {"sums": [], "views": ["country"]}
    routes[0].nodes, routes[1] = ("dead", "own"), SimpleNamespace(nodes=("dead", "sibling"))
    with pytest.raises(Unavailable, match="latest epoch"):
        await answers.get(None)
    assert failures == ["dead"], "each part of a pipe would wait for it"
    with pytest.raises(Unavailable, match="latest epoch"):
        await answers.get(None)
    assert failures == ["dead"] * 2, "a peer that is needed must be asked again"


async def test_an_import_does_not_turn_from_a_failing_gateway_to_one_that_names_no_fields():
    async def exchange(request, _):
        status = next(statuses) if "fields" in request.path else 403 if "epochs" in request.path else 200
        error = {503: Unavailable, 404: NotFound, 403: Denied}.get(status)
        return SimpleNamespace(status=status, retry_after=0, error=lambda: error("no"), json=dict)

    statuses, transport = iter([503, 404, 404]), Transport(Access(("http://127.0.0.1:1", "http://127.0.0.1:2"), "t"))
    transport.exchange = exchange
    with pytest.raises(Unavailable, match="summed fields"):
        await with_measured_fields(Mapping(), transport, 10)
