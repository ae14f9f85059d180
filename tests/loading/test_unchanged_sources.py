"""A source is refused if its taken rows now mean something else, and only then."""

import asyncio
import json
import subprocess
import time
from dataclasses import replace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.loading import loader
from tests.loading.test_sources import HEADER, load  # noqa: F401
from tests.upgrade.conftest import install

# ruff: noqa: F811


def test_columns_may_not_swap_their_names(load):
    rows = [row.replace("\n", ",4\n") for row in load.rows[:3]]
    assert not load.run(load.write(rows[:1], header=HEADER.replace("note", "price,floor")))
    assert not load.run(load.write(rows[:2], header=HEADER.replace("note", "Price,FLOOR")))
    assert "other names" in load.run(load.write(rows, header=HEADER.replace("note", "floor,price")))
    assert load.clicks == 2


@pytest.mark.parametrize("has_header", [True, False])
@pytest.mark.parametrize("ends", [(",\n", "\n"), ("\n", ",\n")])
def test_appended_rows_of_another_width_change_no_taken_row(load, has_header, ends):
    flags = [] if has_header else ["--no-header", "--map", "type=1,advertiser=2,campaign=3,time=4"]
    old, new = ([row.replace("\n", end) for row in load.rows] for end in ends)
    assert not load.run(load.write(old[:3], header=HEADER * has_header), *flags)
    for _ in range(2):
        error = load.run(load.write(old[:3] + new[3:20], header=HEADER * has_header), *flags)
        assert (load.clicks, error) == (20, "") or (load.clicks == 3 and "17 rows rejected" in error)


def test_an_appended_time_of_another_form_changes_no_taken_row(load):
    hour = time.strftime("%Y-%m-%dT%HZ", time.gmtime(load.minute / 1000))
    first = load.rows[0].replace(str(load.minute), hour)
    assert not (load([first]) or load([first, load.rows[1]]))


@pytest.mark.parametrize("name", ["log.csv", "log.ndjson", "log.parquet"])
def test_this_release_and_the_previous_take_turns_at_a_source_that_they_read_differently(load, name):
    def write(count, names=("price", "floor")):
        row = {"type": "banner", "source_type": "app", "advertiser": load.name, "campaign": "c", "cost": 19999.99}
        row |= {"Win Price": "2.50"}
        rows = [{**row, "time": load.minute + n, **dict(zip(names, "12", strict=True))} for n in range(count)]
        if name == "log.csv":
            load.write([",".join(map(str, each)) + "\n" for each in (rows[0], *map(dict.values, rows))], name, "")
        elif name == "log.ndjson":
            load.write([json.dumps(each) + "\n" for each in rows], name, "")
        else:
            table = pa.Table.from_pylist([each | {"country": b"DE"} for each in rows])
            pq.write_table(table.set_column(4, "cost", table["cost"].cast(pa.float32())), name)
        return name, "--set", "type=click", "--map", "spent=cost"

    old = [install("0.6.0"), "-m", "kestrel", "import", "--make-ids", "--source", load.name]
    subprocess.run([*old, *write(2)], check=True)
    assert "Nothing was sent" in load.run(*write(3, ("floor", "price")))
    assert not (load.run(*write(2)) or load.run(*write(3), "--null", "NA", "--amount", "bid=Win Price"))
    subprocess.run([*old, *write(4)], check=True)
    assert not load.run(*write(5)) and load.clicks == 5


def test_dropped_columns_may_not_swap_their_names_if_a_sum_reads_one(load):
    flags = "--drop-unmapped", "--amount", "price"
    rows = [row.replace(",n", ",4,") for row in load.rows[:2]]
    assert not load.run(load.write(rows[:1], header=HEADER.replace("note", "price,floor")), *flags)
    assert "other names" in load.run(load.write(rows, header=HEADER.replace("note", "floor,price")), *flags)


def test_a_taken_row_is_not_sent_with_an_amount_that_its_sum_would_miss(load, monkeypatch):
    async def with_a_sum(mapping, *_):
        return replace(mapping, summed={"note": ("click",)})

    monkeypatch.setattr(loader, "with_measured_fields", with_a_sum)
    rows = [load.rows[0].replace("n0", '"2,50"')]
    with monkeypatch.context() as patch:
        patch.setattr(loader.Loader, "load", lambda *_: asyncio.sleep(0))  # As if it were stopped before it sent.
        assert not load(rows, "--amount", "note")
    assert "pass --amount note" in load(rows) and load.clicks == 0
    assert not load(rows, "--amount", "note") and load.clicks == 1
