"""Files that could be read wrongly without anyone noticing, or refused although they are ordinary."""

import gzip
import ipaddress
import json
import os
import random
import subprocess
import sys
import uuid
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.loading import duplicates, wanted

NOON = 1_799_064_000_000
HEADER = ["id", "type", "advertiser", "campaign", "time", "title"]
MAPPED_OR_NOT = pytest.mark.parametrize("flags", [(), ("--tz", "UTC")], ids=["as is", "mapped"])


def event(id="e1", **fields):
    return {"id": id, "type": "click", "advertiser": "a", "campaign": "c", "time": NOON} | fields


def ndjson(*events):
    return "".join(json.dumps(each) + "\n" for each in events)


def table(*events, delimiter=","):
    """Cells exactly as given, without quoting."""
    rows = [HEADER, *([str(each.get(name, "")) for name in HEADER] for each in events)]
    return "".join(delimiter.join(row) + "\n" for row in rows)


def values(result, name):
    return [each.get(name) for each in result.events]


@pytest.fixture
def parquet(read, tmp_path):
    def run(*flags, **columns):
        count = len(next(iter(columns.values())))
        usual = {name: [value] * count for name, value in event().items()} | {"id": list(range(count))}
        pq.write_table(pa.table(usual | columns), tmp_path / "e.parquet")
        return read(tmp_path / "e.parquet", *flags)

    return run


@pytest.mark.parametrize("column", ["campaign", "title"])
@pytest.mark.parametrize("between", [0, 1, 300])
def test_stray_quotes_in_a_tab_separated_log_are_characters(read, column, between):
    cells = ['"Half price', *["plain"] * between, 'screen 27"', '"New" and "old"']
    result = read(table(*(event(n, **{column: cell}) for n, cell in enumerate(cells)), delimiter="\t"))
    assert (values(result, column), result.message) == (cells, "")


def test_a_spreadsheets_quotes_in_a_tab_separated_file_still_work(read):
    result = read(table(event(campaign='"A ""b"""', title='"two\nlines"'), event(2), delimiter="\t"))
    assert (values(result, "campaign"), values(result, "title")) == (['A "b"', "c"], ["two\nlines", None])


@pytest.mark.parametrize("neighbour", ["", "short,row\n"], ids=["regular", "irregular"])
@pytest.mark.parametrize(
    ("written", "meant"),
    [
        (r'"A \"b\" c"', 'A "b" c'),
        (r'"27\""', '27"'),
        (r'"a\", \\b"', r'a", \b'),
        (r'"C:\dir\"', "C:\\dir\\"),
        ('"New" shoes', '"New" shoes'),
        ('"a, b"  ', "a, b"),
    ],
)
def test_a_cell_reads_the_same_whatever_its_neighbours(read, written, meant, neighbour):
    result = read(table(event(campaign=written), event(2, campaign='"x"')) + neighbour)
    assert values(result, "campaign") == [meant, "x"]


def test_a_constant_id_is_refused_and_never_advised(read):
    text = "at\n2027-01-04T12:00:00Z\n"
    flags = ["--map", "time=at", "--set", "type=click", "--set", "advertiser=a", "--set", "campaign=c"]
    for content in text, '{"at": 1}':
        message = read(content, *flags).message
        assert "--make-ids" in message and "--set id" not in message
    result = read(text, *flags, "--set", "ID=x")
    assert (result.status, result.events) == (1, []) and "--make-ids" in result.message


@pytest.mark.parametrize("write", [table, ndjson])
def test_duplicates_are_counted_as_the_cluster_counts_them(read, write):
    distinct = [event("N", type="impression"), event("N", advertiser="b"), event("N", time=NOON + 6 * 60_000)]
    result = read(write(event("N"), *distinct, event("N", campaign="other"), event("N", time=NOON - 5 * 60_000)))
    assert "2 duplicates will not count" in result.message and "id 'N'" in result.message
    assert result.status == 1 and "1 of them differ" in result.message


def test_one_id_over_many_days(read):
    dice = random.Random(3)
    minutes = [dice.randrange(20_000) for _ in range(2000)]
    expected = sum(any(abs(minute - other) <= 5 for other in minutes[:n]) for n, minute in enumerate(minutes))
    result = read(table(*(event(time=NOON + minute * 60_000) for minute in minutes)))
    assert result.message.startswith(f"{expected:,} duplicates")


def test_the_search_for_duplicates_is_bounded_and_says_so(read, monkeypatch, small_pieces):
    monkeypatch.setattr(duplicates, "REMEMBERED_IDS", 3)
    monkeypatch.setattr("kestrel.cli.files.COMPARED_ROWS", 3)
    assert "finds them all" in read(table(*map(event, range(30)))).message


@pytest.mark.parametrize("write", [table, ndjson])
def test_made_ids_tell_equal_rows_apart_and_outlast_changes_to_the_file(read, write, request):
    def ids(content, *flags, name="one"):
        return values(read(content, "--make-ids", *flags, name=name), "id")

    rows = [event(), event(), event(type="view"), event(campaign="d")]
    first = ids(write(*rows))
    assert len(set(first)) == 3
    assert ids(gzip.compress(write(*rows).replace("\n", "\r\n").encode()), "--drop-unmapped", name="two") == first
    mended = ids(write(*rows[:2], event(), rows[3], event()))
    assert mended[:2] + mended[3:4] == first and len(set(mended)) == 5
    assert not {*ids(write(event(campaign="another file"), *rows[1:]))} & {*first}
    request.getfixturevalue("small_pieces")
    assert ids(write(*rows)) == first


def test_made_ids_never_change(read, parquet):
    assert values(read(table(event(0)), "--make-ids"), "id") == ["516fb748ab3eaad6a12707bb9327909c-1"]
    assert values(parquet("--make-ids", title=[""]), "id") == ["516fb748ab3eaad6a12707bb9327909c-1"]


@pytest.mark.parametrize("write", [table, ndjson])
def test_rounded_ids_are_rejected(read, write):
    result = read(write(*map(event, ["12e34", "1.5E17", "1.5e+17", "2E+17"])))
    assert values(result, "id") == ["12e34"] and len(result.rejects) == 3


def test_a_joined_id_may_have_any_length(read):
    text = table(event(title="x" * 200), event(title="x" * 200 + "y"), event(title="z"))
    long, longer, short = values(read(text, "--map", "id=id+title"), "id")
    assert (len(long), len(longer), short) == (64, 64, "e1:z") and long != longer


@pytest.mark.parametrize("flags", [("--click-column", "click"), ("--map", "ip=device.v4"), ("--map", "user=imp.1")])
def test_a_key_that_no_row_has_stops_the_import_before_anything_is_sent(read, flags, small_pieces):
    result = read(ndjson(*[event(clicked=1, device={"ip": "::1"}, imp=[1])] * 5), *flags)
    assert (result.status, result.events) == (1, []) and "no row has" in result.message


def test_a_key_may_turn_up_late_but_not_too_late(read, small_pieces, monkeypatch):
    text = ndjson(*map(event, range(9)), event(9, click=True))
    assert values(read(text, "--click-column", "click"), "type") == ["impression"] * 10 + ["click"]
    monkeypatch.setattr(wanted, "SEARCHED_BYTES", 200)
    assert "no row in the first" in read(text, "--click-column", "click").message


def test_paths_work_alike_in_json_and_parquet(read, parquet):
    columns = {
        "device": [{"IP": "::1"}, None, None],
        "imp": [[{"tag": "p"}, {"tag": "q"}], [], None],
        "headers": [{"User-Agent": ["one"]}, {"user-agent": ["two"]}, {"User-Agent": ["x", "y"]}],
    }
    flags = "--map", "ip=device.ip,publisher=imp.1.tag,user_agent=headers.user-agent", "--drop-unmapped"
    text = ndjson(*(event(n, **{name: column[n] for name, column in columns.items()}) for n in range(3)))
    columns["headers"] = pa.array(columns["headers"], pa.map_(pa.string(), pa.list_(pa.string())))
    for result in read(text, *flags), parquet(*flags, **columns):
        assert result.events == [event("0", ip="::1", publisher="q", user_agent="one"), event("1", user_agent="two")]
        assert "name one" in result.rejects[3]
    for path in "device.v4", "headers.referer", "imp.2.tag", "imp.tag":
        assert f"no row has {path}" in parquet("--map", f"ip={path}", **columns).message


def test_a_key_that_is_read_may_not_be_repeated(read):
    tails = ['"x": 1, "x": 2', '"campaign": "d"', '"d": {"ip": "a", "ip": "b"}', '"User": "u", "USER": "v"']
    result = read("".join(f"{ndjson(event())[:-2]}, {tail}}}\n" for tail in tails), "--map", "ip=d.ip")
    assert list(result.rejects) == [2, 3, 4] and all("appears twice" in why for why in result.rejects.values())


@MAPPED_OR_NOT
def test_json_is_cleaned_as_a_table_is(read, flags):
    names = ["Caf\xe9 noir", "Cafe\u0301 noir", " Caf\xe9\xa0noir\t", "Caf\xe9 noir\0\0"]
    text = ndjson(*(event(n, campaign=name, publisher="p ", ip=3221225985, x=2**70) for n, name in enumerate(names)))
    result = read(text, *flags, "--clean")
    assert len(result.events) == len(names)
    assert {(e["campaign"], e["publisher"], e["ip"], e["x"]) for e in result.events} == {
        (names[0], "p", "192.0.2.1", 2**70)
    }
    assert values(read(text, *flags, "--verbatim"), "campaign") == names


@MAPPED_OR_NOT
def test_bad_bytes_stop_an_import_unless_they_may_be_replaced(read, flags):
    text = ndjson(event(2, campaign="c ", title="cut \ud83d"), event(1, user_agent="bad?"))
    content = text.encode().replace(b"?", b"\xff")
    assert "line 2 is not utf-8 text" in read(content, *flags, "--clean").message
    result = read(content, *flags, "--clean", "--replace-bad-bytes")
    assert (values(result, "user_agent"), values(result, "title")) == ([None, "bad\ufffd"], ["cut \ufffd", None])


def test_bad_text_in_tables_and_mapped_names(read, parquet):
    result = read(latin := table(event(title="é")).encode("latin-1"))
    assert (result.status, result.events) == (1, []) and "--encoding" in result.message
    assert values(read(latin, "--encoding=latin-1"), "title") == ["é"]
    assert "surrogate" in read(ndjson(event(), event("\ud83d")), "--tz", "UTC").rejects[2]
    broken = pa.array([b"a", b"\xff"]).view(pa.string())
    assert "campaign has text that is not UTF-8" in parquet(campaign=broken).message
    assert values(parquet("--replace-bad-bytes", user_agent=broken), "user_agent") == ["a", "\ufffd"]
    assert list(parquet(campaign=[b"a", b"\xff"]).rejects) == [2]


@pytest.mark.parametrize(
    ("name", "column", "texts"),
    [
        ("ip", pa.array([ipaddress.ip_address("2001:db8::7").packed], pa.binary(16)), ["2001:db8::7"]),
        ("ip", pa.array([ipaddress.ip_address("::ffff:192.0.2.1").packed], pa.binary(16)), ["192.0.2.1"]),
        ("ip", [b"\xc0\x00\x02\x01", b"AAAA", b"192.0.2.1", None], ["192.0.2.1", "65.65.65.65", "192.0.2.1", None]),
        ("ip", pa.array([3221225985 - 2**32, 83230], pa.int32()), ["192.0.2.1", "83230"]),
        (
            "campaign",
            pa.array([b"winter-sale-2026", b"short".ljust(16, b"\0")], pa.binary(16)),
            ["winter-sale-2026", "short"],
        ),
        ("user", pa.array([b"sixteen letters!"], pa.uuid()), [str(uuid.UUID(bytes=b"sixteen letters!"))]),
        ("user", [b"\xff\x01", b"\xff\x02"], ["ff01", "ff02"]),
        ("campaign", pa.array(map(Decimal, ["70", "0", "1.50"]), pa.decimal128(38, 9)), ["70", "0", "1.5"]),
    ],
)
def test_parquet_values_become_the_text_that_they_stand_for(parquet, name, column, texts):
    assert values(parquet(**{name: column}), name) == texts


@pytest.mark.parametrize(
    "text",
    [
        json.dumps({"count": 2, "meta": {"events": [1]}, "fields": ["id"], "events": [event("1"), event("2")]}),
        json.dumps({"id": "export-7", "clicks": [event("1"), event("2")], "next": None}, indent=1),
        json.dumps(event("1")) + json.dumps(event("2")),
        ndjson(event("1")) + "\ufeff" + ndjson(event("2")),
    ],
)
def test_events_are_found_in_json(read, text):
    assert read(text, name="e.json").events == [event("1"), event("2")]


def test_an_event_with_a_list_is_no_wrapper_and_no_list_of_events_is_dropped(read):
    basket = {"n": 1, "items": [{"id": 5}], "data": []} | event()
    assert read(json.dumps(basket, indent=1), name="e.json").events == [basket]
    flags = "--make-ids", "--set", "type=click", "--set", "advertiser=a", "--set", "campaign=c"
    bid = {"n": 1, "imp": [{"time": NOON + 1}], "time": NOON}
    assert values(read(ndjson(bid, bid), *flags, name="e"), "time") == [NOON, NOON]
    export = {"time": NOON, "events": [{"time": NOON + 1}, {"time": NOON + 2}]}
    assert values(read(ndjson(export), *flags, name="e"), "time") == [NOON + 1, NOON + 2]
    assert "holds no events" in read('{"count": 0, "events": []}', name="e.json").message
    result = read(json.dumps({"events": [event()], "more": [event(2)]}), name="e.json")
    assert result.status == 1 and "one array in each file" in result.message


@pytest.mark.parametrize("delimiter", [" ", "\t"])
def test_a_w3c_log_whose_fields_change(read, delimiter):
    lines = ["#Software: A server", "#Version: 1.0", "#Fields: date time cs(User-Agent)"]
    lines += [delimiter.join(["2027-01-04", "12:00:00", agent]) for agent in ("Fox/1", "-")]
    lines += ["#Fields: cs(User-Agent) date time", delimiter.join(["Owl", "2027-01-04", "12:00:01"]), "cut"]
    flags = "--map time=date+time,user_agent=cs(User-Agent) --set advertiser=a --set campaign=c --set type=click"
    result = read("\r\n".join(lines), *flags.split(), "--tz", "UTC", "--make-ids", name="u.log")
    assert (values(result, "user_agent"), values(result, "time")) == (["Fox/1", None, "Owl"], [NOON, NOON, NOON + 1000])
    assert result.rejects == {8: "has 1 fields, not 3"}


@pytest.mark.parametrize("write", [table, ndjson])
def test_a_pipe_is_read_while_it_stays_open(write, tmp_path):
    command = [sys.executable, "-m", "kestrel", "send", "-", "--dry-run"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=tmp_path) as sender:
        written = 0
        for count in 1, 2, 3:
            text = write(*(event(str(n), title='"quoted" word') for n in range(count + 1))).encode()[:-9]
            written += os.write(sender.stdin.fileno(), text[written:])
            assert json.loads(sender.stdout.readline())["id"] == str(count - 1)
        sender.kill()
