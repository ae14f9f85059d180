"""Every record of a file is loaded once, or named in an error."""

import bz2
import datetime
import json
import lzma
import os
import select
import subprocess
import sys
import time
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.loading.test_misreadings import HEADER, NOON, event, ndjson, table, values

PACKERS = pytest.mark.parametrize("pack", [bz2.compress, lzma.compress])


def streams(pack):
    return [pack(ndjson(*(event(f"{hour}-{n}") for n in range(200))).encode()) for hour in range(3)]


@PACKERS
@pytest.mark.parametrize("padding", [0, 4, 100_000])
def test_every_stream_of_a_compressed_file_is_read(read, pack, padding):
    result = read(b"".join(each + bytes(padding) for each in streams(pack)), name="e.ndjson.z")
    assert (result.status, len(result.events)) == (0, 600)


@PACKERS
def test_damage_anywhere_in_a_later_stream_is_an_error(read, pack):
    first, second, third = streams(pack)
    for at in range(0, len(second) - 1, 7):
        flipped = second[:at] + bytes([second[at] ^ 4]) + second[at + 1 :]
        for content in first + flipped + third, first + second[: at + 1]:
            result = read(content, name="e.ndjson.z")
            assert (result.status, "damaged" in result.message) == (1, True) or len(result.events) == 600


def ids_of(read, tmp_path, content, *flags):
    if not isinstance(content, str):
        columns = {name: [value] for name, value in event().items() if name != "id"} | content
        pq.write_table(pa.table(columns), content := tmp_path / "e.parquet")
    result = read(content, "--make-ids", *flags)
    assert result.status == 0, result.message
    return values(result, "id")


def moment(seconds):
    return datetime.datetime.fromtimestamp(NOON // 1000 + seconds, datetime.UTC)


DIFFERING = {
    "a dotted name": lambda n: table(event(title=n)).replace("title", "host.name"),
    "a dotted name in Parquet": lambda n: {"host.name": [f"web{n}"]},
    "a struct": lambda n: {"host": [{"name": f"web{n}", "up": True}]},
    "a struct's time": lambda n: {"host": [{"at": moment(n)}]},
    "a struct's decimal": lambda n: {"host": [{"price": Decimal(n)}]},
    "a struct's float": lambda n: {"host": [{"load": n / 2}]},
    "a list": lambda n: {"hosts": [[{"name": "a"}, {"name": f"web{n}"}]]},
    "a map": lambda n: {"tags": pa.array([{"host": n}], pa.map_(pa.string(), pa.int8()))},
}


@pytest.mark.parametrize("content", DIFFERING.values(), ids=DIFFERING)
def test_files_that_differ_in_any_kind_of_column_get_different_ids(read, tmp_path, content):
    one, again, other = (ids_of(read, tmp_path, content(n)) for n in (1, 1, 2))
    assert one == again != other


def test_flags_that_name_a_path_change_no_id(read, tmp_path):
    content = {"host": [{"name": "web1", "ip": "::1"}]}
    flags = (), ("--map", "server=host.name"), ("--map", "ip=host.ip", "--drop-unmapped")
    assert len({ids_of(read, tmp_path, content, *each)[0] for each in flags}) == 1


def test_a_flat_file_keeps_the_ids_of_earlier_releases(read, tmp_path):
    content = {"id": [0], "price": [0.5], "clicked": [False], "user": [b"u"], "day": [moment(0).date()], "title": [""]}
    pq.write_table(pa.table({name: [value] for name, value in event().items()} | content), tmp_path / "e.parquet")
    assert values(read(tmp_path / "e.parquet", "--make-ids"), "id") == ["516fb748ab3eaad6a12707bb9327909c-1"]


def test_a_flat_file_keeps_its_ids_whatever_type_its_time_has(read, tmp_path):
    assert ids_of(read, tmp_path, {"time": [NOON / 1000]}, "--time-format", "s") == [
        "97f0fba4035ed11ff4fc932aaf8c7f5b-1"
    ]


def test_a_title_with_a_date_is_no_row(read):
    flags = "--make-ids", "--set", "advertiser=a", "--set", "type=click"
    result = read(f"Report for,7 Jan 2027\ncampaign,time,note\nc1,{NOON},x\n", *flags)
    assert (result.status, values(result, "id")[0][-2:]) == (0, "-1")
    result = read(f"Report for,7 Jan 2027,draft\ncampaign,time,note\nc1,{NOON},x\n", *flags)
    assert (list(result.rejects), values(result, "id")[0][-2:]) == ([1], "-2")


@pytest.mark.parametrize("second", [{"ua": '"a, b"'}, {"time": "2027-13-45"}])
def test_a_stray_quote_hides_no_row_that_has_quotes_or_flaws_of_its_own(read, second):
    rows = (
        event(1, title='"Open day', ua="a"),
        event(2, title='Monitor 27"', ua="a") | second,
        event(3, title="", ua="a"),
    )
    result = read("".join(",".join(map(str, cells)) + "\n" for cells in [rows[0], *map(dict.values, rows)]))
    assert (result.status, values(result, "id"), "opens a quote" in result.rejects[2]) == (1, ["3"], True)


def test_rows_above_the_header_are_named_although_some_cells_are_empty(read):
    header, first, second = table(event("a1"), event("x2")).splitlines(keepends=True)
    text = "Report 2027,,,,,\nRange,2027-01-01,2027-01-31,,,\n" + first + header + second
    result = read(text)
    assert (result.status, values(result, "id"), list(result.rejects)) == (1, ["x2"], [3])
    result = read(text, "--make-ids")  # Mending it would change every id.
    assert (result.status, result.events, "line 3" in result.message) == (1, [], True)


@pytest.mark.parametrize("wrap", [lambda rows: {"events": rows}, lambda rows: [{"day": {"rows": [None, *rows]}}]])
def test_a_second_array_of_events_is_found_at_any_depth(read, wrap):
    for document in {"events": [event(1)], "late": wrap([event(2)])}, {"late": wrap([event(2)]), "events": [event(1)]}:
        result = read(json.dumps(document, indent=1), name="e.json")
        assert (result.status, "keep one array" in result.message) == (1, True)


def test_a_pause_is_not_the_end_of_an_input_that_does_not_block(tmp_path):
    reading, writing = os.pipe()
    os.set_blocking(reading, False)
    command = sys.executable, "-m", "kestrel", "import", "-", "--dry-run"
    with subprocess.Popen(command, stdin=reading, stdout=subprocess.PIPE, cwd=tmp_path) as process:
        os.write(writing, ndjson(event(1)).encode())
        while select.select([reading], [], [], 0)[0]:
            time.sleep(0.01)
        time.sleep(1)
        os.write(writing, ndjson(event(2)).encode())
        os.close(writing)
        assert (len(process.communicate()[0].splitlines()), process.returncode) == (2, 0)
    os.close(reading)


@pytest.mark.parametrize("delimiter", [",", "\t"])
def test_a_last_line_that_may_be_half_written_gets_no_id(read, delimiter):
    text = table(event(1, title="news.example"), event(2, title="news.example"), delimiter=delimiter)
    early, whole = read(text[:-4], "--make-ids"), read(text, "--make-ids")
    assert (early.status, "line end" in early.rejects[3], whole.status) == (1, True, 0)
    assert values(early, "id") == values(whole, "id")[:1]
    assert read(text[:-1]).status == 0


def test_rows_that_a_stray_quote_would_join_are_rejected(read):
    text = table(event(0), event(1, title='"Open'), event(2), event(3, title='27"'), event(4, title='"a,\nb"'))
    result = read(text)
    assert (result.status, values(result, "id"), "lines 3 to 5" in result.rejects[3]) == (1, ["0", "4"], True)
    result = read(text, "--make-ids")  # Mending it would move the later rows' numbers.
    assert (result.status, result.events, "lines 3 to 5" in result.message) == (1, [], True)


def test_prose_with_as_many_commas_as_a_row_stays_a_cell(read):
    prose = "Dear all,\n" + ", ".join(HEADER)
    result = read(table(event(1, title=f'"{prose}"'), event(2)))
    assert (result.status, result.message, values(result, "title")) == (0, "", [prose, None])


def test_a_comma_too_many_is_rejected_also_if_the_last_cell_is_empty(read):
    rows = [f"{n},click,{NOON},{name},c,,\n" for n, name in enumerate(["a", "Acme, Inc", "a"])]
    result = read("id,type,time,advertiser,campaign,title,note\n" + "".join(rows))
    assert (values(result, "advertiser"), "put quotes around" in result.rejects[3]) == (["a", "a"], True)


def test_a_delimiter_that_ends_every_row_is_no_column(read):
    header, *rows = table(event(1), event(2, title="t")).splitlines()
    assert values(read("\n".join([header, *(row + "," for row in rows)])), "title") == [None, "t"]


def test_a_rounded_number_is_rejected_in_any_part_of_a_joined_id(read):
    result = read(table(event("1.00002E+19", title="top"), event("7", title="top")), "--map", "id=id+title")
    assert (values(result, "id"), "spreadsheet" in result.rejects[2]) == (["7:top"], True)


@pytest.mark.parametrize(
    "flag",
    [("--set", "advertiser=a,campaign=c"), ("--set", "campaign=c,price=0.5"), ("--value", "type:1=impression,2=click")],
)
def test_a_list_in_a_flag_that_takes_one_value_is_refused(read, flag):
    result = read(table(event()), *flag)
    assert (result.status, result.events, f"repeat {flag[0]}" in result.message) == (1, [], True)
    assert values(read(table(event()), "--set", "advertiser=Acme, Inc"), "advertiser") == ["Acme, Inc"]


def test_a_run_keeps_all_earlier_rejects_and_repeats_none_of_a_file(tmp_path):
    def rejected(name, row):
        (tmp_path / "e.csv").write_text(text := table(event(), event(row, type="view")))
        command = sys.executable, "-m", "kestrel", "import", name, "--dry-run", "--rejects", "rejects"
        assert subprocess.run(command, input=text, text=True, cwd=tmp_path, capture_output=True).returncode == 1
        return [json.loads(json.loads(line)["content"])["id"] for line in (tmp_path / "rejects").open()]

    runs = [
        rejected(name, row) for name, row in zip(["e.csv", "e.csv", "e.csv", "-", "-", "e.csv"], "aabccd", strict=True)
    ]
    assert ["".join(each) for each in runs] == ["a", "a", "ab", "abc", "abcc", "abccd"]


@pytest.mark.parametrize("write", [table, ndjson])
def test_no_id_is_made_from_bytes_that_another_encoding_would_read_otherwise(read, write):
    content = write(event(title="M?nchen"), event()).encode().replace(b"?", b"\xfc")
    result = read(content, "--make-ids", name="e")
    assert (result.status, result.events, "--encoding" in result.message) == (1, [], True)
    assert values(read(content, "--make-ids", "--replace-bad-bytes", name="e"), "title")[0] == "M\ufffdnchen"


def test_a_second_header_with_other_columns_stops_it(read):
    swapped = table(event(2)).replace("advertiser,campaign", "Campaign,Advertiser")
    result = read(table(event(1)) + swapped)
    assert (result.status, "line 3 is a header with other columns" in result.message) == (1, True)
    assert "2" not in values(result, "id")
    assert values(read(table(event(1)) + table(event(2))), "id") == ["1", "2"]


@pytest.mark.parametrize("flags", [(), ("--verbatim",), ("--tz", "UTC")])
def test_a_json_key_matches_its_field_in_any_case(read, flags):
    spelled = {"Publisher": "p", "IP": "::1", "User-Agent": "u", "Server Name": "kept", "nested": {"USER": "kept"}}
    (found,) = read(ndjson(event(**spelled)), *flags, name="e.ndjson").events
    assert [found.get(name) for name in ("publisher", "ip", "user_agent", "user")] == ["p", "::1", "u", None]
    assert (found["Server Name"], found["nested"]) == ("kept", {"USER": "kept"})


def test_without_flags_a_json_key_that_cannot_be_the_field_stays_as_it_is(read):
    given = event(ip="::1", IP="::2", User={"name": "x"})
    assert read(ndjson(given), name="e.ndjson").events == [given]
