"""`--make-ids` neither counts a changed file's rows again nor drops another file's, unless told to."""

import json
import os
import subprocess
from uuid import uuid4

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.cli.main import main
from kestrel.loading import lookalikes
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
    monkeypatch.setattr(lookalikes, "ROWS_IN_QUESTION", 4)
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


def test_an_ingest_token_imports_without_reading_the_log(importer, monkeypatch):
    monkeypatch.setenv("KESTREL_TOKEN", importer.cluster.token("ingest"))
    assert not importer.run(importer.rows) and "ids alone decide" in importer.capsys.readouterr().err
    assert not importer.run(importer.rows) and importer.run(importer.rows, "--lookalikes", "skip")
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


def test_files_of_two_campaigns_with_the_same_times_both_count(importer):
    for rows in importer.rows, [row.replace("spring", "summer") for row in importer.rows]:
        assert not importer.run(rows[:7]) and not importer.run(rows)
    assert importer.counted == 20


@pytest.mark.parametrize("change", ["deleted", "first deleted", "sorted"])
def test_naming_the_original_too_does_not_hide_that_its_copy_was_imported(importer, change):
    assert not importer.run(importer.rows)
    copy = importer.file(CHANGES[change](importer.rows))
    assert "may count twice" in importer.run(importer.rows, copy)
    assert not importer.run(importer.rows, copy, "--lookalikes", "skip")
    assert importer.counted == len(importer.rows)
