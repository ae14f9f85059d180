"""`--make-ids` neither counts a changed file's rows again nor drops another file's, unless told to."""

import fcntl
import json
import os
import random
import subprocess
from datetime import UTC, datetime
from uuid import uuid4

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.cli.main import main
from kestrel.errors import Unavailable
from kestrel.loading import questions
from kestrel.loading.loader import Loader
from tests.cluster import KESTREL
from tests.serving.reading import this_minute

HEADER = "type,campaign,time,user\n"


class Importer:
    """Imports for an advertiser of its own."""

    def __init__(self, cluster, folder, capsys):
        self.cluster, self.folder, self.capsys, self.advertiser = cluster, folder, capsys, uuid4().hex
        self.start = this_minute() - 3 * 3_600_000
        self.rows = [f"click,spring,{self.start + n},u{n}\n" for n in range(10)]
        self.flags = "--make-ids", "--set", f"advertiser={self.advertiser}", "--rejects", str(folder / "rejects")

    def file(self, content):
        path = self.folder / uuid4().hex
        if isinstance(content, dict):
            pq.write_table(pa.table(content), path)
        else:
            path.write_text("".join(content if isinstance(content, str) else [HEADER, *content]))
        return str(path)

    def run(self, content, *flags):
        """The error, if there is one."""
        status = main(["send", self.file(content), *flags, *self.flags])
        return self.capsys.readouterr().err if status else ""

    @property
    def counted(self):
        span = {"advertiser": self.advertiser, "from": self.start - 86_400_000, "to": self.start + 86_400_000}
        records = map(json.loads, self.cluster.get("/v1/log", span).body.splitlines())
        return sum(each["verdict"] != "duplicate" for each in records)


@pytest.fixture
def importer(shared_cluster, tmp_path, capsys, monkeypatch):
    monkeypatch.setenv("KESTREL_URL", shared_cluster.gateways[0])
    monkeypatch.setenv("KESTREL_TOKEN", shared_cluster.admin_token)
    monkeypatch.setattr(questions, "ROWS_IN_QUESTION", 4)
    return Importer(shared_cluster, tmp_path, capsys)


CHANGES = {
    "deleted": lambda rows: rows[:2] + rows[3:],
    "first deleted": lambda rows: rows[1:],
    "sorted": lambda rows: rows[::-1],
    "edited": lambda rows: [row.replace("u4", "other") for row in rows],
    "first edited": lambda rows: [row.replace("u0", "other") for row in rows],
    "last edited": lambda rows: [row.replace("u9", "other") for row in rows],
    "last two edited": lambda rows: [row.replace("u8", "other").replace("u9", "another") for row in rows],
    "a column added": lambda rows: HEADER.replace("\n", ",note\n") + "".join(rows).replace("\n", ",x\n"),
    "time edited": lambda rows: [row.replace("004,u4", "444,u4") for row in rows],
    "last times edited": lambda rows: [row.replace("008,", "888,").replace("009,", "999,") for row in rows],
    "type edited": lambda rows: [*rows[:4], rows[4].replace("click", "impression"), *rows[5:]],
    "edited and moved": lambda rows: [*rows[:2], *rows[3:], rows[2].replace("u2", "other")],
    "a field added": lambda rows: HEADER.replace("\n", ",publisher\n") + "".join(rows).replace("\n", ",x\n"),
    "a field removed, and sorted": lambda rows: [row.rpartition(",")[0] + ",\n" for row in rows[::-1]],
    "a column added, and edited": lambda rows: CHANGES["a column added"](CHANGES["edited"](rows)),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_changed_file_does_not_count_again(importer, change):
    assert not importer.run(importer.rows)
    changed = CHANGES[change](importer.rows)
    assert "may count twice" in importer.run(changed)
    assert not importer.run(changed, "--lookalikes", "skip")
    assert importer.counted == 10


def test_skipping_lets_an_inserted_row_count_once(importer):
    rows = importer.rows
    assert not importer.run(rows)
    for _ in range(2):
        assert not importer.run([*rows[:3], rows[2], *rows[3:]], "--lookalikes", "skip")
        assert importer.counted == 11


def test_a_file_that_grows_or_is_mended_needs_no_flag(importer):
    rows = importer.rows
    assert "rejected" in importer.run([*rows[:3], "click,spring,never,u3\n", *rows[4:]])
    for content in rows, rows, [*rows, rows[0]], [*rows, rows[0], rows[0], rows[5]]:
        assert not importer.run(content)
        assert importer.counted == len(content)


def test_resuming_at_a_line_knows_the_rows_before_it(importer):
    rows = importer.rows[:1] * 6
    assert not importer.run(rows[:3])
    assert not importer.run(rows, "--from-line", "5")
    assert importer.counted == 6


@pytest.mark.parametrize("field", ["campaign", "server"])
def test_files_that_differ_only_in_a_constant_both_count(importer, field):
    table = f"type,time,{'server' if field == 'campaign' else 'campaign'}\n" + f"click,{importer.start},x\n" * 3
    assert not importer.run(table, "--set", f"{field}=spring")
    assert "would not count" in importer.run(table, "--set", f"{field}=summer")
    assert importer.counted == 3
    for _ in range(2):
        assert not importer.run(table, "--set", f"{field}=summer", "--id-salt", "summer")
        assert not importer.run(table, "--set", f"{field}=spring")
        assert importer.counted == 6


def test_a_salted_file_is_recognised_when_changed_or_without_its_salt(importer):
    assert not importer.run(importer.rows, "--id-salt", "one")
    assert "may count twice" in importer.run(importer.rows[1:], "--id-salt", "one")
    assert "may count twice" in importer.run(importer.rows)
    assert not importer.run(importer.rows, "--id-salt", "two")
    assert importer.counted == 20


@pytest.mark.parametrize("flags", [(), ("--drop-unmapped",)])
@pytest.mark.parametrize(("column", "values"), [("price", (0.5, 1.5)), ("campaign", (b"c1", b"c2")), ("time", None)])
def test_parquet_files_that_differ_only_in_floats_or_bytes_both_count(importer, column, values, flags):
    values = values or (float(importer.start), importer.start + 300_000.0)
    one, other = ({"type": ["click"], "campaign": ["c"], "time": [importer.start], column: [each]} for each in values)
    assert "would not count" in importer.run(one, importer.file(other), *flags)
    assert importer.counted == 0
    assert not importer.run(one, *flags)
    assert "would not count" in importer.run(other, *flags)
    assert not importer.run(other, "--id-salt", "other", *flags)
    assert not importer.run(one, *flags)
    assert importer.counted == 2


def test_a_pipe_is_compared_too(importer):
    def pipe(rows):
        command, text = [*KESTREL, "send", "-", *importer.flags], "".join([HEADER, *rows])
        return subprocess.run(command, input=text, env=os.environ, capture_output=True, text=True, timeout=120)

    assert pipe(importer.rows).returncode == 0
    assert "may count twice" in pipe(importer.rows[1:]).stderr
    assert importer.counted == 10


def test_the_cluster_shows_nothing_for_marks_that_no_event_has(importer):
    assert not importer.run(importer.rows)
    body = {"advertiser": importer.advertiser, "from": 0, "to": this_minute(), "marks": "A" * 11 + "="}
    reply = importer.cluster.post("/v1/lookalikes", body, token=os.environ["KESTREL_TOKEN"])
    assert {json.loads(line)["marks"] for line in reply.body.splitlines()} == {""}


def test_an_ingest_token_sends_nothing_that_it_could_not_compare(importer, monkeypatch):
    monkeypatch.setenv("KESTREL_TOKEN", importer.cluster.token("ingest"))
    assert "Use an admin's token" in importer.run(importer.rows)
    assert importer.counted == 0
    assert not importer.run(importer.rows, "--lookalikes", "send")
    for flags in (), ("--lookalikes", "skip"):
        assert "Use an admin's token" in importer.run(importer.rows[1:], *flags)
    assert importer.counted == len(importer.rows)


def test_skipping_leaves_out_only_some_rows_of_one_line(importer):
    rows = [{"type": "click", "campaign": "c", "time": importer.start + n} for n in range(30)]
    assert not importer.run(json.dumps(rows[:10]))
    assert not importer.run(json.dumps(rows[:2] + rows[3:]), "--lookalikes", "skip")
    assert importer.counted == 30


def test_a_file_grows_and_is_mended_beside_another_servers(importer):
    one, other = ([f"click,spring,{importer.start + 2 * n + odd},\n" for n in range(10)] for odd in (0, 1))
    assert not importer.run(one)
    assert "rejected" in importer.run([*other[:3], "click,spring,never,\n", *other[4:9]])
    assert not importer.run(other[:9]) and not importer.run(other)
    assert importer.counted == 20


@pytest.mark.parametrize("other", [("spring", "summer"), (",u", ",v")], ids=["campaigns", "servers"])
def test_two_files_with_the_same_times_both_count(importer, other):
    for rows in importer.rows, [row.replace(*other) for row in importer.rows]:
        assert not importer.run(rows[:7]) and not importer.run(rows)
    assert importer.counted == 20


@pytest.mark.parametrize("change", ["deleted", "first deleted", "sorted", "edited", "a column added"])
def test_naming_the_original_too_does_not_hide_that_its_copy_was_imported(importer, change):
    assert not importer.run(importer.rows)
    copy = importer.file(CHANGES[change](importer.rows))
    assert "may count twice" in importer.run(importer.rows, copy)
    assert not importer.run(importer.rows, copy, "--lookalikes", "skip")
    assert importer.counted == len(importer.rows)


@pytest.mark.parametrize("change", ["deleted", "first deleted", "sorted"])
def test_two_versions_that_are_both_new_count_once(importer, change):
    rows = [*importer.rows, importer.rows[5]]
    copies = [importer.file(CHANGES[change](rows)) for _ in range(2)]
    assert "may count twice" in importer.run(rows, *copies)
    assert importer.counted == 0
    for _ in range(2):
        assert not importer.run(rows, *copies, "--lookalikes", "skip")
        assert importer.counted == len(rows)


def test_a_file_and_its_grown_copy_need_no_flag(importer):
    assert not importer.run(importer.rows[:6], importer.file(importer.rows), importer.file(importer.rows))
    assert importer.counted == len(importer.rows)


@pytest.mark.parametrize("seconds", [3, 150])
def test_an_interrupted_run_of_files_that_share_rows_goes_on(importer, monkeypatch, seconds):
    async def send(loader, source, *rest, real=Loader._send):
        if source.name == other:
            raise Unavailable("interrupted")
        await real(loader, source, *rest)

    draw = random.Random(1).randrange
    rows = [[f"click,spring,{importer.start + 1000 * draw(seconds)},\n" for _ in range(40)] for _ in range(2)]
    one, other = (importer.file([f"click,spring,{importer.start},u{n}\n", *sorted(rows[n])]) for n in range(2))
    assert set(rows[0]) & set(rows[1])
    command = ["send", one, other, *importer.flags, "--concurrency", "1"]
    with monkeypatch.context() as patch:
        patch.setattr(Loader, "_send", send)
        assert main(command) != 0 and importer.counted == 41
    for _ in range(2):
        assert main(command) == 0 and importer.counted == 82
    assert main(["send", one, *importer.flags]) == 0 and importer.counted == 82


@pytest.mark.parametrize("change", [list, CHANGES["first deleted"], CHANGES["sorted"]])
def test_a_file_that_was_converted_and_has_grown_counts_once(importer, change):
    assert not importer.run(importer.rows[:6])
    converted = CHANGES["a column added"](change(importer.rows))
    assert "may count twice" in importer.run(converted)
    for _ in range(2):
        assert not importer.run(converted, "--lookalikes", "skip")
        assert importer.counted == len(importer.rows)


def test_imports_at_once_see_each_other(importer, monkeypatch):
    files = [importer.file(importer.rows[n:]) for n in range(4)]
    monkeypatch.setenv("TMPDIR", str(importer.folder))
    with (importer.folder / f"kestrel-imports-{os.getuid()}.lock").open("w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        runs = [subprocess.Popen([*KESTREL, "send", each, *importer.flags], stderr=subprocess.PIPE) for each in files]
        assert all(b"Waiting for another import" in run.stderr.readline() for run in runs)
    errors = [run.communicate(timeout=120)[1] for run in runs]
    assert sum(b"may count twice" in each for each in errors) == 3
    assert importer.counted == len(importer.rows) - [run.returncode for run in runs].index(0)


@pytest.mark.parametrize("change", [list, CHANGES["deleted"]])
@pytest.mark.parametrize("zones", [("UTC", "Asia/Tokyo"), ("+14:00", "+02:00"), ("+09:00", "UTC")])
def test_a_file_counts_once_in_whatever_zone_it_is_read(importer, zones, change):
    time = datetime.fromtimestamp(importer.start / 1000, UTC)
    rows = [f"click,spring,{time:%Y-%m-%d %H:%M}:{n:02},u{n}\n" for n in range(10)]
    for _ in range(2):
        assert not importer.run(rows[:9], "--tz", zones[0])
    assert "may count twice" in importer.run(change(rows), "--tz", zones[1])
    assert not importer.run(change(rows), "--tz", zones[1], "--lookalikes", "skip")
    assert importer.counted == len(rows)


def test_a_reject_that_names_the_clock_is_written_once(importer):
    rows = [*importer.rows, f"click,spring,{importer.start + 86_400_000},\n", "click,spring,1100000000000,\n"]
    command = ["send", importer.file(rows), *importer.flags]
    assert main(command) == main(command) == 1
    assert len((importer.folder / "rejects").read_text().splitlines()) == 2


def test_a_row_that_was_rejected_does_not_hide_a_conversion(importer):
    rows = importer.rows
    assert "rejected" in importer.run([*rows[:3], "click,spring,1100000000000,u3\n", *rows[4:]])
    converted = CHANGES["a column added"](rows)
    assert "may count twice" in importer.run(converted)
    assert not importer.run(converted, "--lookalikes", "skip")
    assert importer.counted == len(rows)


@pytest.mark.parametrize("order", [1, -1], ids=["oldest first", "newest first"])
def test_overlapping_reports_count_each_row_once(importer, order):
    rows = [f"click,spring,{importer.start + 1000 * n},\n" for n in range(30)]
    for end in range(5, 31, 5):
        assert not importer.run(rows[max(0, end - 15) : end][::order], "--lookalikes", "skip")
        assert importer.counted == end


def test_an_edit_beside_new_rows_counts_once(importer):
    rows = [f"click,spring,{importer.start + 1001 * n + 1},u{n}\n" for n in range(30)][::-1]
    assert not importer.run(rows[5:])
    assert not importer.run([*rows[:5], rows[5].replace("spring", "summer"), *rows[6:]], "--lookalikes", "skip")
    assert importer.counted == len(rows)
