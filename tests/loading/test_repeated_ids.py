"""An import says which of its rows will not count, or would count twice, or miss a sum."""

import asyncio
import json
import random
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from kestrel.cli.main import main
from kestrel.client.delivery import Parcel
from kestrel.client.transport import Reply, Transport
from kestrel.errors import Conflict
from kestrel.loading import loader
from kestrel.loading.cleaning import Spelling
from kestrel.loading.mapping import Mapping
from kestrel.loading.rows import Events
from kestrel.loading.source import Layout, Source
from kestrel.loading.timeformat import TimeFormat
from kestrel.names import partition_of
from kestrel.sources import lookups, stored
from kestrel.sources.keys import keys_of, verdicts
from kestrel.sources.wire import KEY, Question, Reading, Verdict, Verdicts
from tests.cluster import event
from tests.loading.test_sources import Importer, load  # noqa: F401

# ruff: noqa: F811

HEADER = "id,type,advertiser,campaign,time,user,price\n"


def run(load, rows, *flags, command="import"):
    """Each row is an id, campaign, time, user and price. Returns the exit status, the summary and the messages."""
    lines = [f"{id},click,{load.name},{','.join(map(str, rest))}\n" for id, *rest in rows]
    status = main([command, load.write(lines, header=HEADER), "--json", *flags])
    out, err = load._capsys.readouterr()
    return status, json.loads(out or "{}"), err


def outcome(*arguments):
    status, summary, _ = run(*arguments)
    return status, summary["duplicates"], summary["differing"]


@pytest.mark.parametrize("age_ms", [0, 400_000])
def test_a_row_with_an_earlier_events_id_is_a_duplicate_and_fails_if_it_differs(load, age_ms):
    at = load.minute - age_ms
    assert load.cluster.send([event("0", load.name, "c", type="click", time=at + 250, user="u")]).status in (200, 202)
    rows = [(0, "c", at, "", ""), (1, "c", at, "u", ""), (2, "c", at, "u", ""), (2, "c", at + 9000, "u", "")]
    assert outcome(load, rows) == (0, 2, 0)
    assert outcome(load, rows) == (0, 4, 0)
    others = [(0, "d", at, "", ""), (1, "c", at, "v", ""), (2, "c", at - 60_000, "u", ""), (3, "d", at, "", "")]
    for duplicates in 3, 4:
        assert outcome(load, others) == (1, duplicates, 3)
    rejects = (load.folder / "log.csv.rejects.ndjson").read_text().splitlines()
    assert [json.loads(each)["line"] for each in rejects] == [2, 3, 4] and load.clicks == 4


def listed(load):
    return [(each["file"], each["line"]) for each in map(json.loads, (load.folder / "listed").read_text().splitlines())]


def test_the_log_and_not_the_order_of_replies_says_which_row_counts(load, monkeypatch):
    async def deliver(parcel, *more, real=Parcel.deliver):
        is_west = b'"west"' in parcel.body
        if not is_west:
            await west_is_logged.wait()
        delivery = await real(parcel, *more)
        (west_is_logged if is_west else east_is_answered).set()
        if is_west:
            await east_is_answered.wait()
        return delivery

    west_is_logged, east_is_answered = asyncio.Event(), asyncio.Event()
    monkeypatch.setattr(Parcel, "deliver", deliver)
    files = [load.write([f"1,click,{load.name},{name},{load.minute},,\n"], name, HEADER) for name in ("east", "west")]
    assert main(["import", *files, "--rejects=listed"]) == 1
    assert listed(load) == [("east", 2)] and "west, line" not in load._capsys.readouterr().err


def test_a_row_whose_id_another_sender_takes_during_the_import_is_listed(load, monkeypatch):
    async def deliver(parcel, *more, real=Parcel.deliver):
        assert load.cluster.send([event("2", load.name, "d", type="click", time=load.minute)]).status in (200, 202)
        return await real(parcel, *more)

    monkeypatch.setattr(Parcel, "deliver", deliver)
    assert outcome(load, [(n, "c", load.minute, "", "") for n in range(3)], "--rejects=listed") == (1, 1, 1)
    assert listed(load) == [("log.csv", 4)]


def test_a_resumed_import_compares_the_lines_that_it_skips_and_sends_none_of_them(load):
    assert outcome(load, [(0, "d", load.minute, "", ""), (1, "c", load.minute, "", "")]) == (0, 0, 0)
    rows = [(n, "c", load.minute, "", "") for n in range(4)]
    assert outcome(load, rows, "--from-line=5", "--rejects=listed") == (1, 1, 1)
    assert listed(load) == [("log.csv", 2)] and load.clicks == 3


def test_a_repeat_is_no_other_event_if_its_original_was_compared_earlier(load, monkeypatch, small_pieces):
    monkeypatch.setattr(loader, "COMPARED_ROWS", 8)
    rows = [(n % 10, "c" if n < 19 else "d", load.minute - 1000 * n, "", "") for n in range(20)]
    assert outcome(load, rows, "--rejects=listed", "--concurrency=1") == (1, 10, 1)
    assert listed(load) == [("log.csv", 21)]


@pytest.mark.parametrize("words", [["send"], ["import", "--no-wait"]])
def test_a_run_that_does_not_wait_still_fails_on_another_event_with_the_same_id(load, words):
    for campaign, differing in ("c", 0), ("d", 1):
        status, summary, _ = run(load, [(1, campaign, load.minute, "", "")], *words[1:], command=words[0])
        assert (status, summary["differing"]) == (differing, differing)


@pytest.mark.parametrize(
    ("kind", "first", "second", "verdict"),
    [
        ("click", "2500000.01", "2500000.02", Verdict.OTHER),
        ("click", "7", "0", Verdict.OTHER),
        ("click", None, "7", Verdict.OTHER),
        ("click", "7", None, Verdict.SAME),
        ("click", "0.3", 0.1 + 0.2, Verdict.SAME),
        ("impression", "7", "8", Verdict.SAME),
    ],
)
def test_an_amount_differs_if_its_sum_would(kind, first, second, verdict):
    lines = [json.dumps(event("e", type=kind, price=price)) + "\n" for price in (first, second)]
    columns = Events(np.arange(2), pa.array(lines)).decoded().columns
    keys = keys_of(columns, np.zeros(2, np.uint64), {"price": ("click",)})
    assert verdicts(keys[1:], keys[:1], 5).tolist() == [verdict]


def test_one_answer_reads_a_bounded_part_of_the_archive():
    files = [SimpleNamespace(start=start, rows=lookups.SEARCHED_ROWS // 2) for start in (0, 0, 0, 10, 20, 30, 40)]
    keys = np.array([(1, 60_000 * minute, 0, 0, 0) for minute in (5, 29, 30, 45)], KEY)
    part = lookups._first_part(Question(0, 1, [], keys.tobytes()), SimpleNamespace(select=lambda *_: files))
    assert part.keys == keys[:2].tobytes()


def test_a_loader_asks_again_about_the_rows_that_an_answer_leaves_out(load, monkeypatch):
    async def call(transport, request, *more, real=Transport.call):
        reply = await real(transport, request, *more)
        if request.path == "/v1/imports/originals":
            first = msgspec.convert(reply.json(), Verdicts).rows[:1]
            return Reply(reply.gateway, 200, msgspec.json.encode(Verdicts(first)), 0)
        return reply

    rows = [(n, "c", load.minute - n, "", "") for n in range(7)]
    assert outcome(load, rows[:6]) == (0, 0, 0)
    monkeypatch.setattr(Transport, "call", call)
    assert outcome(load, [(n, "cd"[n % 2], *rest) for n, _, *rest in rows]) == (1, 6, 3)


def test_rows_of_one_run_are_compared_without_a_cluster(read):
    rows = [("c", 0, "u"), ("c", 5, ""), ("d", 9, "u"), ("d", 3600, "v"), ("d", 3601, "w")]
    result = read(HEADER + "".join(f"e,click,a,{c},{1_799_064_000 + s}000,{user},\n" for c, s, user in rows))
    assert (result.status, [*result.rejects]) == (1, [4]) and "3 duplicates" in result.message


def test_another_time_or_user_makes_another_event_in_another_file(load):
    files = [load.write([f"1,click,a,c,{load.minute},{user},\n"], f"{user}.csv", HEADER) for user in "uv"]
    assert main(["import", *files, "--dry-run"]) == 1
    assert json.loads((load.folder / "u.csv.rejects.ndjson").read_text())["file"] == "v.csv"


def test_the_original_is_the_first_logged_event_within_the_window():
    def keys(count):
        return np.array([(draw(5), 60_000 * (100 + draw(30)), draw(2), 0, 0) for _ in range(count)], KEY)

    def plainly(row, logged):
        near = [each for each in logged if each["id"] == row["id"] and abs(each["time"] - row["time"]) <= 180_000]
        if not near or near[0]["campaign"] != row["campaign"]:
            return Verdict.OTHER if near else Verdict.NEW
        return Verdict.SAME if near[0]["time"] == row["time"] else Verdict.ALIKE

    draw = random.Random(1).randrange
    for count in range(60):
        asked, logged = keys(20), keys(count)
        assert verdicts(asked, logged, 3).tolist() == [plainly(row, logged) for row in asked]


def test_a_file_is_refused_if_its_times_are_read_in_another_way(load):
    rows = [(n, "c", time.strftime("%F %T", time.gmtime(load.minute // 1000 - n)), "", "") for n in range(3)]
    assert run(load, rows, "--tz=-09:00")[1]["rejected"] == 3, "an import of which nothing counts binds no later one"
    assert outcome(load, rows, "--tz=UTC") == (0, 0, 0)
    for flags in ["--tz=+00:07"], ["--tz=UTC", "--shift=1m"]:
        status, _, error = run(load, rows, *flags)
        assert status and "was imported with --" in error and load.clicks == 3
    assert outcome(load, rows, "--tz=UTC", "--time-format=%F %T") == (0, 3, 0)
    assert outcome(load, rows, "--tz=+00:07", "--count-again") == (0, 0, 0) and load.clicks == 6


def test_a_file_is_recognized_when_it_is_sorted_and_saved_again(load):
    def rows(pattern, step):
        return [(n, "c", time.strftime(pattern, time.gmtime(load.minute // 1000 - n)), "", "") for n in range(3)][
            ::step
        ]

    assert outcome(load, rows("%F %T", 1), "--tz=UTC") == (0, 0, 0)
    saved_again = rows("%d.%m.%Y %H:%M", -1), "--time-format=%d.%m.%Y %H:%M"
    status, _, error = run(load, *saved_again, "--tz=+00:07")
    assert status and "was imported with --tz UTC" in error and load.clicks == 3
    assert outcome(load, *saved_again, "--tz=UTC")[1] == 3 and load.clicks == 3


@pytest.mark.parametrize("is_piped", [(False, True), (True, False), (True, True)])
def test_a_sorted_file_is_recognized_in_a_pipe(load, is_piped):
    def send(is_piped, step, zone):
        rows = [f"{n},click,{load.name},c,{time.strftime('%F %T', time.gmtime(at - n))},,\n" for n in range(3)]
        name = load.write(rows[::step], header=HEADER)
        command = [sys.executable, "-m", "kestrel", "import", "-" if is_piped else name, f"--tz={zone}"]
        return subprocess.run(command, input=Path(name).read_text(), text=True, capture_output=True, timeout=120)

    at = load.minute // 1000
    assert send(is_piped[0], 1, "UTC").returncode == 0
    assert "was imported with --tz UTC" in send(is_piped[1], -1, "+00:07").stderr and load.clicks == 3


@pytest.mark.parametrize("held", [3, 1000])
def test_the_least_id_is_that_of_a_valid_row_in_any_part(tmp_path, small_pieces, monkeypatch, held):
    monkeypatch.setattr("kestrel.loading.source.HELD_PARTS", held)
    numbers = random.Random(1).sample(range(100, 200), 100)
    rows = [{"ref": f" {n}", "type": "click" if n > 102 else "flawed", "time": "2027-01-04 12:00"} for n in numbers]
    (tmp_path / "a.csv").write_text("ref,type,time\n" + "".join(",".join(row.values()) + "\n" for row in rows))
    (tmp_path / "a.ndjson").write_text("".join(json.dumps(row) + "\n" for row in rows))
    named = {"advertiser": "a", "campaign": "c"}
    mapping = Mapping({"id": ("ref",)}, named, time=TimeFormat(None, "+01:00"), spelling=Spelling.CLEAN)
    for name in "a.csv", "a.ndjson":
        source = Source(str(tmp_path / name), Layout(), mapping)
        first = next(parts := source.parts())
        assert source.least_row(first) == ("103", "a", "click", "c", 29_984_400)
        ids = [each for part in (first, *parts) for each in part.events().decoded().text("id").to_pylist()]
        assert ids == [str(n) for n in numbers if n > 102]


def test_a_sorted_file_is_recognized_when_its_day_and_month_are_swapped(start_cluster, tmp_path, monkeypatch, capsys):
    def send(date, pattern, step):
        rows = [(n, "c", f"{date}/{time.gmtime().tm_year - 1} 12:0{n}", "", "") for n in range(3)]
        return run(load, rows[::step], "--tz=UTC", f"--time-format={pattern}/%Y %H:%M", "--no-wait")

    load = Importer(start_cluster("--partitions", "1", "--retention", "800d"), tmp_path, monkeypatch, capsys)
    assert send("03/04", "%d/%m", 1)[0] == 0
    assert "was imported with --time-format %d/%m, and now has %m/%d" in send("03/04", "%m/%d", -1)[2]
    assert send("04/03", "%m/%d", -1)[1]["duplicates"] == 3  # It was saved again in the other order.
    assert send("05/04", "%d/%m", 1)[0] == send("04/05", "%d/%m", 1)[0] == 0  # Two days' reports.


def test_a_file_is_recognized_although_its_first_row_was_rejected_for_its_time(load):
    count, day = len(load.cluster.status()["partitions"]), time.gmtime(load.minute // 1000 - 3 * 86_400)
    other = next(name for n in range(99) if partition_of(name := f"a{n}", count) != partition_of(load.name, count))
    date, times = time.strftime("%Y-%m-%d", day), ("00:30 00", "01:07 00")
    rows = [f"1,click,{name},c,{date} {at},,\n" for name, at in zip((other, load.name), times, strict=True)]
    words = ["import", load.write(rows, header=HEADER), "--tz=UTC"]
    assert main([*words, "--time-format=%F %M:%H %S"]) == 1 and "1 row rejected" in load._capsys.readouterr().err
    assert main([*words, "--time-format=%F %H:%M %S"]) == 1 and "was not sent" in load._capsys.readouterr().err


def test_a_partition_remembers_its_latest_files(monkeypatch):
    def note(file, zone):
        values.update(stored.noted(Reading(0, file, {"--tz": zone}, 0, 0), True, values))
        for name in [name for name, value in values.items() if not value]:
            del values[name]

    monkeypatch.setattr(stored, "FILES_IN_PARTITION", 2)
    values = {"a source": b"?"}
    for file in b"a", b"b", b"c":
        note(file, "UTC")
    with pytest.raises(Conflict, match="--tz UTC"):
        note(b"b", "+01:00")
    note(b"a", "+01:00")
    assert len(values) == 3 and "a source" in values


def test_an_import_names_the_sums_that_miss_its_minutes_and_fails_on_a_mended_amount(
    start_cluster, tmp_path, monkeypatch, capsys
):
    load = Importer(cluster := start_cluster("--partitions", "2"), tmp_path, monkeypatch, capsys)
    assert cluster.cli("replay", "--sum=click=price", "--sum=impression=price", "--from=1h", "--yes").returncode == 0
    recent, old = (1, "c", load.minute - 1_800_000, "", "3"), (2, "c", load.minute - 7_200_000, "", "2.50")
    assert run(load, [recent])[1]["uncovered"] == []
    status, summary, said = run(load, [recent, old])
    assert (status, summary["uncovered"]) == (0, ["--sum click=price"])
    assert cluster.cli(*said.split("run: kestrel ")[1].splitlines()[0].split(), "--yes").returncode == 0
    assert run(load, [recent, old], "--no-wait")[1]["uncovered"] == []
    assert outcome(load, [(*recent[:4], "3000"), (*old[:4], "2.5")]) == (1, 2, 1)
