"""The user says whether ids and names are cleaned. No loader asks the cluster."""

import asyncio
import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.client.transport import Transport
from kestrel.loading.cleaning import Spelling, cleaned
from kestrel.loading.collisions import Collisions
from kestrel.loading.mapping import Mapping
from kestrel.names import clean_name
from tests.cluster import event
from tests.loading.test_kafka import brokers  # noqa: F401
from tests.loading.test_kafka_losses import relaying, until

EVENTS = [event("e0 "), event("e1", "Cafe\u0301"), event("e2", "a1", "c\u00a01"), event("e3")]
EVENTS = [each | {"publisher": " p"} for each in EVENTS]
CLEAN = [("e0", "a1", "c1"), ("e1", "Caf\xe9", "c1"), ("e2", "a1", "c 1"), ("e3", "a1", "c1")]


def names(events):
    return [(each["id"], each["advertiser"], each["campaign"]) for each in events]


@pytest.mark.parametrize("form", ["ndjson", "json", "mapped", "parquet"])
def test_other_files_than_tables_need_to_be_told(read, tmp_path, form):
    path, flags = tmp_path / "events", ["--map", "id=id"] * (form == "mapped")
    path.write_text(json.dumps(EVENTS).replace("}, ", "},\n") if form == "json" else "\n".join(map(json.dumps, EVENTS)))
    if form == "parquet":
        pq.write_table(pa.Table.from_pylist(EVENTS), path)
    result = read(path, *flags)
    assert (result.status, names(result.events), result.events[0]["publisher"]) == (1, CLEAN[3:], "p")
    assert [reason.split()[0] for reason in result.rejects.values()] == ["id", "advertiser", "campaign"]
    assert all("--clean" in reason and "--verbatim" in reason for reason in result.rejects.values())
    assert names(read(path, *flags, "--clean").events) == CLEAN
    assert read(path, *flags, "--verbatim").events == EVENTS


@pytest.mark.parametrize(("opening", "delimiter"), [("", ","), ("", "\t"), ("#Fields: ", "\t")])
def test_a_table_is_cleaned_but_its_ids_only_if_it_is_told(read, opening, delimiter):
    rows = [EVENTS[0], *(each.values() for each in EVENTS)]
    text = opening + "".join(delimiter.join(map(str, row)) + "\n" for row in rows)
    assert names(read(text).events) == CLEAN[1:] and "--clean" in read(text).rejects[2]
    assert names(read(text, "--clean").events) == CLEAN
    assert names(read(text, "--verbatim").events) == names(EVENTS)
    assert "keep one" in read(text, "--clean", "--verbatim").message


def test_spaces_after_every_delimiter_are_a_style_and_no_part_of_an_id(read):
    rows = [
        "click, e1, a1, c1, 1799064000000, ",
        "click, e2,a1,c1,1799064000000,",
        "click, e3 , a1, c1, 1799064000000, x",
    ]
    result = read("\n".join(["type, id, advertiser, campaign, time, note", *rows, ""]))
    assert (names(result.events), [*result.rejects]) == ([("e1", "a1", "c1")], [3, 4])


def test_a_file_of_only_odd_events_has_them_all_among_its_rejects(read):
    assert list(read("\n".join(map(json.dumps, EVENTS[:3]))).rejects) == [1, 2, 3]


def test_an_odd_constant_stops_the_run(read):
    result = read(json.dumps(EVENTS[3]), "--set", "campaign=sale ")
    assert not result.events and "--set campaign 'sale '" in result.message


def test_imports_and_rates_clean_names_alike():
    characters = [chr(code) for code in (*range(0x3001), 0xFEFF)]
    for some in characters[1:128], characters:
        written = [name for each in some for name in (f"{each}a{each}", f"a{each}b", f"a{each} ", f"a {each}")]
        assert cleaned("campaign", pa.array(written)).to_pylist() == [*map(clean_name, written)]


@pytest.mark.parametrize(
    ("spelling", "ids"),
    [
        (Spelling.UNDECLARED, ["e3"]),
        (Spelling.CLEAN, ["e0", "e1", "e2", "e3"]),
        (Spelling.VERBATIM, ["e0 ", "e1", "e2", "e3"]),
    ],
)
async def test_a_consumer_does_as_it_is_told_and_only_sends(brokers, tmp_path, monkeypatch, spelling, ids):  # noqa: F811
    def open_request(transport, request, movable, real=Transport._open):
        paths.add(request.path)
        return real(transport, request, movable)

    paths = set()
    monkeypatch.setattr(Transport, "_open", open_request)
    # The look-up of reused ids runs in the background, and decides nothing about what is sent.
    monkeypatch.setattr(Collisions, "compare", lambda _: asyncio.sleep(0))
    brokers.produce([EVENTS])
    async with relaying(brokers, tmp_path, mapping=Mapping(spelling=spelling)) as run:
        await until(lambda: run.relay.totals.messages)
    assert (run.gateway.written, run.relay.totals.rejected, paths) == (ids, 4 - len(ids), {"/v1/events"})
