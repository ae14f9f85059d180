import bz2
import csv
import gzip
import io
import json
import lzma
import random
import uuid
import zipfile
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.loading import delimited
from kestrel.loading.text import Text

NOON = 1_799_064_000_000
HEADER = "id,type,advertiser,campaign,time,user_agent"
ROWS = [
    "18446744073709551617,impression,acme,café au lait,2027-01-04T12:00:00Z,Safari",
    "007,click,acme,spring,2027-01-04T12:00:01.250Z,",
]
CLEAN = "\n".join([HEADER, *ROWS]) + "\n"
EVENTS = [
    {
        "id": "18446744073709551617",
        "type": "impression",
        "advertiser": "acme",
        "campaign": "café au lait",
        "time": NOON,
        "user_agent": "Safari",
    },
    {"id": "007", "type": "click", "advertiser": "acme", "campaign": "spring", "time": NOON + 1250},
]
ONE = json.dumps(EVENTS[1])


def zipped(data):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        archive.writestr("events.csv", data)
    return buffer.getvalue()


SAVED_AS = {
    "clean": CLEAN,
    "byte-order mark": "\ufeff" + CLEAN,
    "crlf": CLEAN.replace("\n", "\r\n"),
    "cr": CLEAN.replace("\n", "\r"),
    "no last line end": CLEAN[:-1],
    "semicolons": CLEAN.replace(",", ";"),
    "tabs": CLEAN.replace(",", "\t"),
    "bars": CLEAN.replace(",", "|"),
    "sep line": "sep=;\n" + CLEAN.replace(",", ";"),
    "blank rows": CLEAN.replace("\n", "\n\n,,,,,\n"),
    "a line of spaces": CLEAN.replace("\n", "\n  \n"),
    "title": "Report by campaign, type and time\nMade,4 Jan 2027\n\n" + CLEAN,
    "header spelling": CLEAN.replace(HEADER, " ID,Type ,ADVERTISER,Campaign,Time,User Agent"),
    "spaces": CLEAN.replace(",", " , "),
    "quotes": "".join('"' + line.replace(",", '","') + '"\n' for line in CLEAN.splitlines()),
    "spaces and quotes": "".join('"' + line.replace(",", '", "') + '"\n' for line in CLEAN.splitlines()),
    "separator at the end": CLEAN.replace("\n", ",\n"),
    "separator at the end of data rows": HEADER + "\n" + ",\n".join(ROWS) + ",\n",
    "type in capitals": CLEAN.replace("click", "Click"),
    "accent apart, and no-break spaces": CLEAN.replace("é au ", "e\u0301\xa0au\xa0"),
    "gzip": gzip.compress(CLEAN.encode()),
    "bzip2": bz2.compress(CLEAN.encode()),
    "xz": lzma.compress(CLEAN.encode()),
    "zstd": pa.compress(CLEAN.encode(), "zstd", asbytes=True),
    "lz4": pa.compress(CLEAN.encode(), "lz4", asbytes=True),
    "zip": zipped(CLEAN),
}


@pytest.mark.parametrize("kind", SAVED_AS)
def test_a_table_reads_the_same_however_it_was_saved(read, kind):
    result = read(SAVED_AS[kind], *["--clean"] * (kind == "spaces"))  # Those that follow an id may be part of it.
    assert (result.status, result.events) == (0, EVENTS), result.message


@pytest.mark.parametrize("flags", [(), ("--tz", "UTC")], ids=["as is", "mapped"])
@pytest.mark.parametrize(
    "text",
    [
        "\n".join(map(json.dumps, EVENTS)),
        "\ufeff" + "\r\n \r\n".join(map(json.dumps, EVENTS)) + "\r\n\r\n",
        json.dumps(EVENTS),
        json.dumps(EVENTS, indent=2),
        json.dumps({"events": EVENTS, "next": None}, indent=1),
        "\n".join(json.dumps(each, indent=2) for each in EVENTS),
    ],
)
def test_json_in_any_arrangement(read, text, flags, small_pieces):
    assert read(text, *flags, name="events").events == EVENTS


def test_mapped_json_keeps_large_numbers_and_unknown_fields(read):
    line = (
        '{"bid": 18446744073709551617, "id": 5, "Kind": 2, "ts": 1799064000.5, "device": {"IP": "::1"}, "price": 0.10}'
    )
    flags = "--map id=bid,type=kind,time=ts,ip=device.ip --value type:2=click --set advertiser=a --set campaign=c"
    result = read(line + '\n{"bid"\n[]\n', *flags.split(), "--time-format", "s", name="events.ndjson")
    expected = {"id": "18446744073709551617", "type": "click", "advertiser": "a", "campaign": "c", "time": NOON + 500}
    assert result.events == [expected | {"ip": "::1", "source_id": 5, "device": {"IP": "::1"}, "price": 0.1}]
    assert list(result.rejects) == [2, 3]


@pytest.mark.parametrize(
    ("content", "name", "complaint"),
    [
        ('[\n{"id": 1},\n{"id" 2}]', "e.json", "line 3 is not JSON"),
        (f"[\n{ONE},\n", "e.json", "cut short"),
        (f"[{ONE}]\n[{ONE}]", "e.json", "one array in each file"),
        (f'{{"data": [{ONE}], "id": 1}}\n' * 2, "e.txt", "--format ndjson"),
        (gzip.compress(CLEAN.encode())[:-12], "e.csv.gz", "cut short"),
        (b"PAR1 and no more", "e.parquet", "damaged"),
        (CLEAN.encode("cp1252"), "e.csv", "line 2 is not utf-8 text; name the file's encoding"),
        (CLEAN.encode("utf-16"), "e.csv", "--encoding utf-16"),
        (CLEAN.replace("campaign", "creative"), "e.csv", "--map campaign=COLUMN"),
        (CLEAN.replace("user_agent", "ID"), "e.csv", "two columns are named id"),
        ("\n".join(ROWS), "e.csv", "--no-header"),
    ],
)
def test_an_unreadable_file_gets_one_line_that_names_the_cause(read, content, name, complaint):
    result = read(content, name=name)
    assert result.status == 1 and complaint in result.message and result.message.count("\n") == 1


def test_another_encoding_is_read_when_named(read):
    assert read(CLEAN.encode("utf-16"), "--encoding", "utf-16").events == EVENTS


def test_an_empty_file_is_mentioned(read):
    for content in "", HEADER:
        assert "holds no events" in read(content).message


@pytest.mark.parametrize("pieces", ["large", "small"])
def test_any_text_and_every_line_number_survive(read, pieces, request):
    if pieces == "small":
        request.getfixturevalue("small_pieces")
    dice = random.Random(7)
    text, agents, bad = io.StringIO(), [], []
    text.write(HEADER + "\n")
    for number in range(500):
        line = text.getvalue().count("\n") + 1
        agent = "x" + "".join(dice.choices('ab,"\n\\\t\x00\x1f é技😀', k=dice.randrange(6))) + "y"
        row = [f"e{number}", "click", "a", "c", NOON, agent]
        match dice.randrange(10):
            case 0:
                row = []
            case 1:
                row, _ = row[:3], bad.append(line)
            case 2:
                row[1], _ = "view", bad.append(line)
            case _:
                agents.append(agent)
        csv.writer(text, lineterminator="\n").writerow(row)
    result = read(text.getvalue())
    assert [each["user_agent"] for each in result.events] == agents
    assert list(result.rejects) == bad


def test_a_stray_quote_costs_at_most_its_own_row(read):
    rows = [
        HEADER,
        *(f"e{n},click,a,c,{NOON},{agent}" for n, agent in enumerate(['"Opera', "b", '"Edge', '5" screen'])),
    ]
    result = read("\n".join(rows))
    assert ([each["id"] for each in result.events], list(result.rejects)) == (["e1", "e3"], [2, 4])
    result = read("\n".join(rows).replace(",", "\t"))
    assert [each["user_agent"] for each in result.events] == ['"Opera', "b", '"Edge', '5" screen']


def test_numbers_that_a_spreadsheet_rewrote_are_rejected(read):
    text = CLEAN + f"1.84467E+19,click,a,c,{NOON},\n12e34,click,a,7.0,{NOON},\n"
    assert list(read(text).rejects) == [4, 5]
    assert len(read(text, "--verbatim").events) == 4


def test_from_line_skips_what_was_sent(read):
    assert read(CLEAN, "--from-line", "3").events == EVENTS[1:]


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
def test_parquet_of_any_column_types(read, tmp_path, pack):
    user = uuid.UUID(int=5)
    columns = {
        "id": pa.array([2**64 - 1, 2, None], pa.uint64()),
        "type": pa.array(["click"] * 3).dictionary_encode(),
        "advertiser": pa.array(["a"] * 3, pa.large_string()),
        "campaign": [7.0, 2.0**60, 7.0],
        "time": pa.array([datetime(2027, 1, 4, 12, tzinfo=UTC)] * 3, pa.timestamp("ns", "Asia/Tokyo")),
        "user": pa.array([user.bytes] * 3, pa.binary(16)),
        "tags": [["x"], None, None],
        "price": [0.5, None, None],
        "odds": [float("nan"), 1, 1],
    }
    pq.write_table(pa.table(columns), tmp_path / "plain")
    result = read(pack((tmp_path / "plain").read_bytes()), name="events.parquet")
    expected = {"id": str(2**64 - 1), "type": "click", "advertiser": "a", "campaign": "7", "time": NOON}
    assert result.events == [expected | {"user": str(user), "tags": ["x"], "price": 0.5}]
    assert "lost its last digits" in result.rejects[2] and "id is missing" in result.rejects[3]


def test_a_headerless_log_with_coded_types_and_packed_local_times(read):
    lines = [
        "b1\t20270104200000123\t1\tnull\tUC 浏览器\t9223372032561069219\t77",
        "b1\t20270104200001000\t2\tu1\tNa\t5\t77",
    ]
    flags = (
        "--no-header --map id=1,time=2,type=3,user=4,user_agent=5,campaign=7 --set advertiser=a --null null --null Na"
    )
    flags += " --value type:1=impression --value type:2=click --time-format %Y%m%d%H%M%S%f --tz Asia/Shanghai"
    shared = {"id": "b1", "advertiser": "a", "campaign": "77"}
    assert read(gzip.compress("\r\n".join(lines).encode()), *flags.split(), name="log.txt.gz").events == [
        shared
        | {"type": "impression", "time": NOON + 123, "user_agent": "UC 浏览器", "column_6": "9223372032561069219"},
        shared | {"type": "click", "time": NOON + 1000, "user": "u1", "column_6": "5"},
    ]


def test_a_row_that_is_an_impression_and_perhaps_a_click(read):
    rows = ["10000000000000000001,0", "10000000000000000002,1", "3,2"]
    text = "id,click,hour,C17,site\n" + "".join(f"{row},27010412,5,s\n" for row in rows)
    flags = "--map time=hour,campaign=C17 --set advertiser=a --click-column click --time-format %y%m%d%H --tz UTC"
    result = read(text, *flags.split(), "--drop-unmapped", name="sample.txt")
    shared = {"advertiser": "a", "campaign": "5", "time": NOON}
    assert result.events == [
        {"id": "10000000000000000001", "type": "impression", **shared},
        {"id": "10000000000000000002", "type": "impression", **shared},
        {"id": "10000000000000000002", "type": "click", **shared},
    ]
    assert result.rejects == {4: "click '2' is not 0 or 1"}


def test_columns_can_be_joined(read):
    text = "request,slot,day,clock\nr1,2,2027-01-04,13:00\n"
    flags = "--map id=request+slot,time=day+clock --set advertiser=a --set campaign=c --set type=click --tz +01:00"
    assert [(each["id"], each["time"]) for each in read(text, *flags.split()).events] == [("r1:2", NOON)]


def test_a_parquet_page_that_fails_its_checksum_stops_the_import(read):
    file = io.BytesIO()
    pq.write_table(pa.Table.from_pylist(EVENTS), file, compression="none", write_page_checksum=True)
    assert len(read(file.getvalue(), name="e.parquet").events) == 2
    result = read(file.getvalue().replace(b"acme", b"acmd", 1), name="e.parquet")
    assert result.status == 1 and not result.events and "checksum" in result.message


@pytest.mark.parametrize("flags", [(), ("--verbatim",), ("--tz", "UTC")])
def test_a_dry_run_rejects_what_the_cluster_would(read, flags):
    too_long = json.dumps(EVENTS[1] | {"id": "x" * 200})
    result = read("\n".join([ONE, '{"id":"a","type":"click"}', '{"id":"b",}', too_long]), *flags, name="e.ndjson")
    assert result.status == 1 and len(result.events) == 1 and result.rejects.keys() == {2, 3, 4}


@pytest.mark.parametrize("make_ids", [False, True])
@pytest.mark.parametrize("delimiter", ",\t; ")
def test_a_row_reads_the_same_by_either_parser(read, delimiter, make_ids, monkeypatch):
    rng = random.Random(delimiter)
    whole_row = delimiter.join(["e", "click", "acme", "c", str(NOON), "x"])
    cells = ["x"] * 20 + ["", '"a ""b"""', '"open', 'in"side', '"two\nlines"', f'"a\n{whole_row}\nb"', "x" + delimiter]
    if make_ids:  # Quotes that hold whole events would stop it.
        cells = [cell for cell in cells if cell != '"open' and whole_row not in cell]
    rows = [
        whole_row.replace("e", f"e{n}", 1)[:-1] + rng.choice(cells) + rng.choice(["\n"] * 9 + ["\n\n"])
        for n in range(500)
    ]
    text, flags = (
        HEADER.replace(",", delimiter) + "\n" + "".join(rows),
        ("--delimiter", delimiter, *["--make-ids"] * make_ids),
    )
    mixed = read(text, *flags)
    monkeypatch.setattr(delimited, "WIDEST_PATTERN", 0)
    assert len(mixed.events) > 300 and mixed == read(text, *flags)


@pytest.mark.parametrize("start", ["\n", "Report\n", "\n \nReport\n\n"])
def test_a_pause_before_the_header_loses_no_row(read, monkeypatch, start):
    """A pipe's piece ends where its writer pauses."""
    whole = Text.read
    monkeypatch.setattr(Text, "read", lambda text, size=0: whole(text, 1))
    assert read(start + CLEAN, "--format=csv").events == EVENTS


@pytest.mark.parametrize("sizes", [(2, 2, 2), (1, 500), (500, 1)])
def test_joined_archives_and_parquet_files_are_refused(read, sizes):
    def parquet(size):
        table = pa.Table.from_pylist([EVENTS[1] | {"id": str(number)} for number in range(size)])
        pq.write_table(table, stream := io.BytesIO(), write_page_index=True)
        return stream.getvalue()

    for files in [*map(parquet, sizes)], [zipped(CLEAN)] * len(sizes):
        result = read(b"".join(files))
        assert (result.status, result.events) == (1, []) and "were joined" in result.message
        assert read(files[-1]).events
