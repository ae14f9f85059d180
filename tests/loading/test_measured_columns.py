"""Flags say how a column reaches its sum or view, in any format. What the cluster sums can only refuse it."""

import csv
import json
import subprocess
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.counting.reference import amount_of, key_of
from kestrel.epochs import fields
from kestrel.errors import Invalid, Unavailable
from kestrel.loading.mapping import Mapping
from kestrel.loading.measures import fitted, with_measured_fields
from kestrel.loading.messages import to_events
from kestrel.loading.rows import Events
from kestrel.loading.source import Layout, Source
from kestrel.loading.wanted import Gate
from tests.cluster import KESTREL, wait_until
from tests.serving.reading import ok, this_minute

EVENT = {"type": "click", "advertiser": "a", "campaign": "c", "time": 1_799_064_000_000}
MEASURED = Mapping(summed={"winPrice": ("click",)}, viewed=("Device Type",))
AMOUNT, KEY = {"amounts": {"winPrice": "winPrice"}}, {"keys": {"Device Type": "Device Type"}}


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
        parts = [part.events() for part in source.parts()]
        events = [json.loads(line, parse_int=str) for part in parts for line in part.json.to_pylist()]
        return events, [each.reason for part in parts for each in part.rejects]

    return run


def measured(events):
    return [(float(amount_of(str(each.get("winPrice"))) or 0), key_of(each.get("Device Type"))) for each in events]


@pytest.mark.parametrize(
    "names", [("winPrice", "Device Type"), ("WINPRICE", "device-type"), ("Win Price", "deviceType")]
)
@pytest.mark.parametrize("how", ["plain", "dropped", "joined", "moved"])
def test_a_column_reaches_its_field_or_the_file_is_refused_with_the_flag_that_mends_it(load, names, how):
    flags = {
        "dropped": {"drop_unmapped": True},
        "joined": {"columns": {"id": ("id", *names)}},
        "moved": {"columns": {"user": names[:1], "server": names[1:]}},
    }.get(how, {})
    columns = dict(zip(names, ([2.5], ["tv"]), strict=True))
    if names[0] == "winPrice" and how in ("plain", "joined"):
        assert measured(load(columns, **flags)[0]) == [(2.5, "tv")]
    else:
        with pytest.raises(Invalid, match=f"pass --amount '?winPrice(={names[0]})?'?, or --without winPrice"):
            load(columns, viewed=(), **flags)
        with pytest.raises(Invalid, match=f"pass --key 'Device Type(={names[1]})?'"):
            load(columns, summed={}, **flags)
    flags |= {"amounts": {"winPrice": names[0]}, "keys": {"Device Type": names[1]}}
    events, reasons = load(columns, **flags)
    assert (measured(events), reasons) == ([(2.5, "tv")], [])
    assert load(columns, summed={}, viewed=(), **flags) == (events, reasons)


@pytest.mark.parametrize("name", ["Win Price (EUR)", "winPrice [$]", "Win price €"])
def test_a_unit_in_its_name_does_not_hide_a_column_from_its_sum(load, name):
    with pytest.raises(Invalid, match="pass --amount 'winPrice="):
        load({name: ["2.5"]})
    assert measured(load({name: ["2.5"]}, amounts={"winPrice": name})[0]) == [(2.5, None)]


def test_a_table_may_not_have_two_columns_for_one_sum(tmp_path):
    (path := tmp_path / "log.csv").write_text("id,type,advertiser,campaign,time,winPrice,winPrice\n")
    with pytest.raises(Invalid, match="two columns are named winPrice"):
        list(Source(str(path), Layout(), MEASURED).parts())


def test_a_decimal_comma_needs_its_column_named_and_that_name_may_have_a_comma(read):
    table = "id;type;advertiser;campaign;time;Cost, EUR\ne;click;a;c;1799064000000;3.000\n"
    assert "add --amount" in read(table, "--decimal=comma").message
    assert read(table, "--decimal=comma", "--amount=price=Cost, EUR").events[0]["price"] == "3000"


def test_other_columns_keep_their_exact_names(load):
    (event,), _ = load({"winPrice": ["0.0000125"], "WINPRICE": ["3"], "User Score": ["x"]}, summed={}, viewed=())
    assert (event["winPrice"], event["WINPRICE"], event["User Score"]) == ("0.0000125", "3", "x")


READ = {"1,234.75": 1234.75, "1.234,75": 1234.75, "1\u00a0234,75": 1234.75, "2,50": 2.5, "0,125": 0.125}
READ |= {".5": 0.5, "+3": 3, " 07 ": 7, "1,234,567": 1234567, "1e3": 1000, "": 0, "NA": 0}
READ |= {"2,50,000.00": 250_000, "1,05,00,000.50": 10_500_000.5, "2,5E-05": 0.000025}
UNREAD = ["1,234", "1.234", "$2", "-1", "1e9", "1,23,4", "#N/A", ".", "inf"]


@pytest.mark.parametrize("name", ["winPrice", "cost"])
def test_an_amount_is_read_if_it_has_one_reading(load, name):
    columns = {"winPrice": (name,)} if name == "cost" else {}
    events, reasons = load({name: [*READ, *UNREAD]}, nulls=("NA",), columns=columns, **AMOUNT)
    assert [amount for amount, _ in measured(events)] == [*READ.values()]
    assert [reason.split(" is ")[0] for reason in reasons] == [f"winPrice {text!r}" for text in UNREAD]


def test_a_sum_changes_no_event_and_rejects_those_that_it_would_miss(load):
    columns = {"winPrice": [*READ, *UNREAD, "2.5"]}
    (events, reasons), (unchecked, _) = load(columns), load(columns, summed={})
    assert [amount for amount, _ in measured(events)] == [1000, 0, 2.5]
    assert all(each in unchecked for each in events) and len(events) + len(reasons) == len(unchecked)
    assert reasons[0] == "winPrice '1,234.75' would miss its sum as written; pass --amount winPrice"


@pytest.mark.parametrize(
    ("others", "decimal", "amounts"),
    [
        (["750"], None, []),
        (["750"], ".", [3, 3000]),
        (["750"], ",", [3000, 3]),
        (["0.5"], None, [3]),
        (["1,250,000"], None, [3]),
        (["2,50"], None, [3]),
        (["-45,90"], None, [3]),
        (["1.250.000"], None, [3]),
        (["0.5", "2,50"], None, []),
        (["-1.250"], None, []),
    ],
)
def test_only_a_flag_makes_an_amount_with_two_readings_the_larger(load, others, decimal, amounts):
    cells = ["3.000", "3,000", *others]
    events, reasons = load({"winPrice": cells, "rate": ["0.5"] * len(cells)}, decimal=decimal, **AMOUNT)
    assert [amount for amount, _ in measured(each for each in events if each["id"] < "e2")] == amounts
    assert sum("--decimal point" in reason for reason in reasons) == 2 - len(amounts)


@pytest.mark.parametrize("others", [["750"], ["2,50"]])
def test_a_sum_takes_no_point_that_may_group_thousands(load, others):
    events, reasons = load({"winPrice": ["3.000", *others]})
    assert "e0" not in [each["id"] for each in events] and "--amount winPrice" in reasons[0]


def test_a_declared_comma_rejects_a_decimal_point(load):
    events, reasons = load({"winPrice": ["0.5", "0,5"]}, decimal=",", **AMOUNT)
    assert measured(events) == [(0.5, None)] and "with a decimal comma" in reasons[0]


@pytest.mark.parametrize("load", ["parquet", "ndjson"], indirect=True)
@pytest.mark.parametrize("decimal", [None, ","])
@pytest.mark.parametrize("name", ["winPrice", "cost"])
def test_a_stored_numbers_point_is_always_decimal(load, name, decimal):
    columns = {"winPrice": (name,)} if name == "cost" else {}
    for flags in {}, AMOUNT:
        assert measured(load({name: [1.234]}, columns=columns, decimal=decimal, **flags)[0]) == [(1.234, None)]


@pytest.mark.parametrize("is_pipe", [False, True])
@pytest.mark.parametrize("step", [1, -1])
def test_a_mark_is_proven_from_any_part_of_a_file_and_never_in_a_pipe(tmp_path, is_pipe, step):
    cells = ["2,50", *[""] * 12_000, "750,125"][::step]
    rows = (f"e{n};click;a;c;1799064000000;{'x' * 200};{cell}\n" for n, cell in enumerate(cells))
    (path := tmp_path / "log.csv").write_text("id;type;advertiser;campaign;time;note;winPrice\n" + "".join(rows))
    with subprocess.Popen(["cat", path], stdout=subprocess.PIPE) as cat:
        source = Source(f"/dev/fd/{cat.stdout.fileno()}" if is_pipe else str(path), Layout(), Mapping(**AMOUNT))
        parts = [part.events() for part in source.parts()]
    sent = {json.loads(line).get("winPrice") for part in parts for line in part.json.to_pylist()}
    assert len(parts) > 1 and sent == {None, "2.50"} | (set() if is_pipe else {"750.125"})


def test_no_part_of_a_file_proves_a_mark_that_another_part_contradicts(load, small_pieces):
    parts = load({"winPrice": ["0.5", "1.125", *["1"] * 9, "2,50"]}, **AMOUNT)
    assert [reason[:29] for reason in parts[1]] == ["winPrice '1.125' is ambiguous"]


@pytest.mark.parametrize("decimal", [None, ","])
@pytest.mark.parametrize("as_list", [False, True])
def test_a_text_beside_a_json_number_does_not_change_it(decimal, as_list):
    prices = [[each] if as_list else each for each in ("x", 1.125, "2,50", 1.125)]
    messages = [json.dumps({"id": "e", **EVENT, "bid": {"price": each}}).encode() for each in prices]
    mapping = Mapping(columns={"price": ("bid.price",)}, amounts={"price": "bid.price"}, decimal=decimal)
    sent = to_events([b'{"id":{}}', b"{}", *messages], mapping).json.to_pylist()
    assert [json.loads(line)["price"] for line in sent] == ["1.125", "2.50", "1.125"]


def test_a_file_without_a_summed_field_is_refused_only_if_it_has_a_summed_type(load):
    with pytest.raises(
        Invalid, match="no row has it; name its column with --amount winPrice=COLUMN, or pass --without"
    ):
        load({"Cost": ["2.5"]})
    assert len(load({"Cost": ["2.5"], "type": ["impression"]})[0]) == len(load({"winPrice": [None]})[0]) == 1


def test_a_summed_field_may_first_turn_up_late_in_json(tmp_path, small_pieces):
    rows = [{"id": f"e{n}", **EVENT} | ({"winPrice": 1} if n == 9 else {}) for n in range(10)]
    (path := tmp_path / "log.ndjson").write_text("".join(json.dumps(row) + "\n" for row in rows))
    source = Source(str(path), Layout(), MEASURED)
    assert sum(len(part.events().lines) for part in source.parts()) == 10


def test_a_consumer_waits_for_the_key_of_an_amount_and_does_not_move_a_summed_one():
    message = json.dumps({"id": "e", **EVENT, "winPrice": 2}).encode()
    (gate := Gate(Mapping(amounts={"price": "wimPrice"}))).add([message.decode()])
    assert gate.reason == "sending nothing until a message has wimprice"
    moving = replace(MEASURED, amounts={"revenue": "winPrice"})
    assert moving.may_drop_keys
    with pytest.raises(Invalid, match="your flags move or drop it"):
        to_events([message], moving)


def test_only_summed_types_are_checked(load):
    events, reasons = load({"type": ["impression", "click"], "winPrice": ["none", "1.25"]})
    assert ([each["winPrice"] for each in events], reasons) == (["none", "1.25"], [])


@pytest.mark.parametrize("load", ["parquet"], indirect=True)
@pytest.mark.parametrize("flags", [{}, AMOUNT])
def test_an_infinite_amount_is_rejected(load, flags):
    events, reasons = load({"winPrice": [1.5, float("inf")]}, **flags)
    assert measured(events) == [(1.5, None)] and "infinite" in reasons[0]


@pytest.mark.parametrize(("value", "key"), [(" tv ", "tv"), (1.5, "1.5"), (7, "7"), ("", None)])
def test_a_key_reads_as_in_a_text_table(load, value, key):
    assert measured(load({"Device Type": [value]}, summed={}, **KEY)[0]) == [(0, key)]


@pytest.mark.parametrize("load", ["parquet", "ndjson"], indirect=True)
def test_a_view_rejects_a_fraction_that_no_flag_makes_text(load):
    assert load({"Device Type": [1.5]}, summed={})[1] == [
        "Device Type '1.5' would miss its view as written; pass --key 'Device Type'"
    ]


@pytest.mark.parametrize(("value", "key"), [(" tv", "tv"), ("NA", None)])
def test_no_format_gives_a_view_a_key_that_a_text_table_would_not(load, value, key):
    events, reasons = load({"Device Type": [value]}, nulls=("NA",), summed={})
    assert measured(events) == [(0, key)] or (not events and "pass --key" in reasons[0])


@pytest.mark.parametrize("flags", [{}, KEY])
@pytest.mark.parametrize("value", ["2.38512E+16", 2.38512e16])
def test_a_rounded_number_is_no_key(load, flags, value):
    events, reasons = load({"Device Type": [value]}, summed={}, **flags)
    assert (events, len(reasons)) == ([], 1)


async def test_only_the_sums_that_the_cluster_now_names_reject_a_row():
    async def call(*_):
        return SimpleNamespace(json=lambda: {"sums": [], "views": ["geo", "site"]})

    mapping = await with_measured_fields(replace(MEASURED, without=("site",)), SimpleNamespace(call=call), 1.0)
    assert (mapping.summed, mapping.viewed) == ({}, ("geo",))


def test_a_consumer_stops_only_if_its_own_flags_would_drop_a_field():
    messages = [json.dumps({"id": "e", **EVENT, name: "2,50"}).encode() for name in ("winPrice", "WIN_PRICE")]
    with pytest.raises(Invalid, match="--amount winPrice"):
        to_events(messages, replace(MEASURED, drop_unmapped=True))
    for flags, price in ({"columns": {"id": ("id", "winPrice")}}, "2,50"), ({"drop_unmapped": True, **AMOUNT}, "2.50"):
        assert json.loads(to_events(messages, replace(MEASURED, **flags)).json[0].as_py())["winPrice"] == price


def test_an_unused_column_does_not_take_the_name_of_another(load):
    (event,), _ = load({"source_type": ["app"], "type": ["banner"]}, constants={"type": "click"}, summed={})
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
        error = pipe.communicate(f'2,sale,a,c,{minute},1234.75\n3,sale,a,c,{minute},"1,234"\n')[1]
    assert "line 4: netRevenue '1,234' is ambiguous" in error
    wait_until(lambda: counts().get("types", {}).get("sale", {}).get("sum") == "1234.750000", "the sum")


@pytest.mark.parametrize("name", ["Device Type", "kind"])
def test_parquets_bytes_give_the_keys_that_text_would_or_are_rejected(tmp_path, name):
    keys = ["DE", "New\u00a0York", "a\tb", "\u200fx"]
    rows = [{"id": "e", **EVENT, name: key} for key in [*map(str.encode, keys), "Köln".encode("latin-1")]]
    pq.write_table(pa.Table.from_pylist(rows), path := tmp_path / "log.parquet")
    mapping = replace(MEASURED, columns={"Device Type": (name,)} if name == "kind" else {}, **KEY)
    (part,) = Source(str(path), Layout(), mapping).parts()
    events, reasons = fitted(part.convert(), mapping, part.flaws)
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


@pytest.mark.parametrize("other", ["win_price", "WINPRICE"])
@pytest.mark.parametrize("step", [1, -1])
def test_the_column_of_the_exact_name_is_read_and_its_like_fills_no_gap(load, other, step):
    events, reasons = load(dict([("winPrice", [None, "2"]), (other, ["2000000"] * 2)][::step]))
    assert (measured(events), reasons) == ([(0, None), (2, None)], [])


@pytest.mark.parametrize("own", ["win_price", "winprice"])
@pytest.mark.parametrize("drop_unmapped", [False, True])
def test_a_flag_for_one_sum_leaves_another_of_a_like_name_alone(load, own, drop_unmapped):
    flags = {"summed": {"winPrice": ("impression",), own: ("click",)}, "columns": {"winPrice": ("usd",)}}
    flags |= {"amounts": {own: own}} if drop_unmapped else {}
    events, _ = load({"usd": ["2", "2"], own: ["50", None]}, drop_unmapped=drop_unmapped, **flags)
    assert [(each["winPrice"], each.get(own)) for each in events] == [("2", "50"), ("2", None)]


@pytest.mark.parametrize("name", ["Device Type", "kind"])
@pytest.mark.parametrize("kind", [pa.float64(), pa.decimal128(38, 10)])
def test_a_whole_number_gives_its_digits_as_a_key_unless_it_has_lost_some(tmp_path, name, kind):
    table = pa.Table.from_pylist([{"id": "e", **EVENT}] * 2)
    numbers = pa.array([138123456789, 2**60]).cast(kind, safe=False)
    pq.write_table(table.append_column(name, numbers), path := tmp_path / "log.parquet")
    mapping = replace(MEASURED, columns={"Device Type": (name,)} if name == "kind" else {}, **KEY)
    (part,) = Source(str(path), Layout(), mapping).parts()
    events, reasons = fitted(part.convert(), mapping, part.flaws)
    keys = [json.loads(line)["Device Type"] for line in events.without(reasons).json.to_pylist()]
    assert keys == ["138123456789", str(2**60)][: 1 if kind == pa.float64() else 2]


def test_half_an_emoji_does_not_hide_a_price():
    line = json.dumps({"id": "e", **EVENT, "title": "\ud83d", "winPrice": "1,000.00"}) + "\n"
    events, _ = fitted(Events(np.array([1]), pa.array([line])), replace(MEASURED, **AMOUNT), {})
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
