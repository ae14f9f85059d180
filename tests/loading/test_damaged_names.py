"""Whatever is compared as text is refused if a program on the way has respelled it, in every format alike."""

import csv
import io
import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.loading.mapping import Mapping
from kestrel.loading.messages import to_events

EVENT = {"id": "e", "type": "click", "advertiser": "a", "campaign": "c", "time": 1_799_064_000_000}
COMPARED = "id", "advertiser", "campaign", "user", "ip", "publisher", "server"
RESPELLED = ["1.23457E+18", "1,23457E+18", "4711.0", "4711.00", "4711,00", "4,711", "4.711", "4,711.00", "1,234,567"]
RESPELLED += ["4.711,00", "4\u2019711"]
SOUND = ["4711", "1.5", "192.168.100.200", "7.155.112.0", "10.100.0.0", "1234567890.1500000000", "1e5", "v2.0"]


@pytest.fixture
def write(read):
    def run(kind, rows, *flags):
        """The events, and the reasons for rejecting the other rows."""
        rows = [EVENT | {"id": f"e{at}"} | row for at, row in enumerate(rows)]
        if kind == "csv":
            csv.writer(text := io.StringIO()).writerows([rows[0], *(row.values() for row in rows)])
            content = text.getvalue()
        elif kind == "parquet":
            pq.write_table(pa.Table.from_pylist(rows), stream := io.BytesIO())
            content = stream.getvalue()
        else:
            content = "".join(json.dumps(row) + "\n" for row in rows)
        result = read(content, *flags, *["--tz=UTC"] * (kind == "mapped"), name="events")
        return result.events, [*result.rejects.values()]

    return run


@pytest.mark.parametrize("kind", ["csv", "parquet", "mapped", "json"])
@pytest.mark.parametrize("field", COMPARED)
def test_a_respelled_number_is_no_name(write, kind, field):
    """JSON without flags is what the API takes, so there only a number that has lost digits is refused."""
    rows, refused = [{field: text} for text in (*RESPELLED, *SOUND)], 2 if kind == "json" else len(RESPELLED)
    events, reasons = write(kind, rows)
    assert [each[field] for each in events] == [*RESPELLED[refused:], *SOUND]
    assert len(reasons) == refused and all("pass --verbatim" in reason for reason in reasons)
    assert [each[field] for each in write(kind, rows, "--verbatim")[0]] == [*RESPELLED, *SOUND]


@pytest.mark.parametrize("kind", ["csv", "parquet", "mapped"])
@pytest.mark.parametrize("field", COMPARED)
def test_three_groups_between_points_are_a_number_but_for_a_cut_address(write, kind, field):
    events, reasons = write(kind, [{field: "203.100.113"}])
    assert ([each[field] for each in events], len(reasons)) == ((["203.100.113"], 0) if field == "ip" else ([], 1))


@pytest.mark.parametrize("null", ["\\N", "NULL", "NA", "-"])
def test_a_tables_null_is_not_taken_for_one_user(write, null):
    rows = [{"user": null}, {"user": "u"}]
    assert f"pass --null '{null}'" in write("csv", rows)[1][0]
    assert [each.get("user") for each in write("csv", rows, f"--null={null}")[0]] == [None, "u"]
    assert write("parquet", rows)[1] == write("csv", [{"server": null}])[1] == []


@pytest.mark.parametrize("kind", ["csv", "parquet", "mapped", "json"])
@pytest.mark.parametrize("name", ["UserAgent", "userAgent", "useragent"])
def test_a_user_agent_is_found_without_a_space(write, kind, name):
    (event,), _ = write(kind, [{name: "Bot"}])
    assert event["user_agent"] == "Bot" and name not in event


@pytest.mark.parametrize("kind", ["parquet", "mapped", "json"])
@pytest.mark.parametrize("own", [{}, {"user_agent": "Bot"}])
@pytest.mark.parametrize("parsed", [{"browser": "Firefox"}, ["Firefox", "Linux"]])
def test_a_parsed_user_agent_stays_an_unknown_field(write, kind, own, parsed):
    (event,), _ = write(kind, [{"userAgent": parsed} | own])
    assert (event.get("user_agent"), event["userAgent"]) == (own.get("user_agent"), parsed)


@pytest.mark.parametrize("key", ["id", "advertiser", "campaign", "Campaign"])
def test_renaming_a_key_hides_no_bad_byte_in_a_name(key):
    others = {name: value for name, value in EVENT.items() if name != key.lower()}
    sound = json.dumps(others | {key: "M\ufffdnchen", "userAgent": "Bot?"}, ensure_ascii=False).encode()
    events = to_events([sound.replace(b"?", b"\xfc"), sound.replace("\ufffd".encode(), b"\xfc")], Mapping())
    columns, indexes = events.decoded().columns, events.decoded().indexes
    assert events.lines[indexes].tolist() == [0]
    assert columns.text("user_agent").to_arrow().to_pylist() == ["Bot\ufffd"]


def test_bad_bytes_in_one_message_reject_no_other():
    sound = json.dumps(EVENT | {"campaign": "c\ufffd"}, ensure_ascii=False).encode()
    events = to_events([sound, sound.replace("\ufffd".encode(), b"\xff")], Mapping())
    assert events.decoded().indexes.tolist() == [0]


@pytest.mark.parametrize("flags", [[], ["--clean"], ["--verbatim"]])
@pytest.mark.parametrize("order", ["big", "little"])
def test_binary_numbers_in_parquet_are_never_trimmed(read, tmp_path, flags, order):
    ids, path = [number.to_bytes(8, order) for number in range(1000)], tmp_path / "ids.parquet"
    same = {"type": "click", "advertiser": "a", "campaign": "c", "time": 1_799_064_000_000}
    pq.write_table(pa.Table.from_pylist([{"id": each, "user": each, **same} for each in ids]), path)
    result = read(path, *flags)
    assert not result.rejects and result.events == read(path, "--verbatim").events
    assert len({each["id"] for each in result.events}) == len({each["user"] for each in result.events}) == len(ids)
