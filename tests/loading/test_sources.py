"""`--make-ids --source` on real clusters, with an ingest token."""

import gzip
import shutil
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from uuid import uuid4

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.backup.take import Backup
from kestrel.cli.main import main
from kestrel.loading import claiming
from kestrel.loading.fingerprints import Comparison, hashed
from kestrel.loading.mapping import Mapping
from kestrel.loading.source import Layout, Source
from kestrel.loading.timeformat import TimeFormat
from kestrel.sources import registry
from kestrel.sources.wire import PARTITION, Answer
from tests.serving.reading import ok, this_minute

HEADER = "type,advertiser,campaign,time,note\n"


class Importer:
    def __init__(self, cluster, folder, monkeypatch, capsys):
        self.folder, self._monkeypatch, self._capsys = folder, monkeypatch, capsys
        self.name, self.minute = uuid4().hex, this_minute()
        self.rows = [f"click,{self.name},c,{self.minute + 10 * number},n{number}\n" for number in range(100)]
        monkeypatch.chdir(folder)
        self.use(cluster)

    def use(self, cluster):
        self.cluster = cluster
        self._monkeypatch.setenv("KESTREL_URL", ",".join(cluster.gateways))
        self._monkeypatch.setenv("KESTREL_TOKEN", cluster.token("ingest"))

    def write(self, rows, name="log.csv", header=HEADER):
        (self.folder / name).parent.mkdir(exist_ok=True)
        (self.folder / name).write_text(header + "".join(rows))
        return name

    def run(self, *words, source=""):
        """Returns the error, which is empty on success."""
        status = main(["import", *words, "--make-ids", "--source", self.name + source])
        return self._capsys.readouterr().err * bool(status)

    def __call__(self, rows, *flags, source=""):
        return self.run(self.write(rows), *flags, source=source)

    @property
    def clicks(self):
        query = {"advertiser": self.name, "from": self.minute - 600_000, "to": self.minute + 120_000, "step": "total"}
        (window,) = ok(self.cluster.get("/v1/counts", query))["windows"]
        return sum(each["clicks"] for each in window["campaigns"].values())


@pytest.fixture
def load(shared_cluster, tmp_path, monkeypatch, capsys):
    return Importer(shared_cluster, tmp_path, monkeypatch, capsys)


def test_a_source_may_be_repeated_renamed_compressed_and_grow(load):
    rows = load.rows[:5] + load.rows[4:9]
    assert not (load(rows[:6]) or load(rows[:6])) and load.clicks == 6
    (load.folder / "other.gz").write_bytes(gzip.compress((HEADER + "".join(rows)).replace("\n", "\r\n").encode()))
    assert not load.run("other.gz") and load.clicks == 10


def test_any_other_change_sends_nothing_and_is_named(load):
    rows, more = load.rows[:10], load.rows[10:12]
    assert not load(rows)
    edited = rows[3].replace(str(load.minute + 30), str(load.minute + 31))
    for changed, flags, cause in [
        (rows[:9], [], "shorter, with 9 rows where the source has 10"),
        ([], [], "shorter"),
        (rows[::-1] + more, [], "row 1 (line 2)"),
        ([*rows[:3], *rows[4:], *more, edited], [], "row 4 (line 5)"),
        ([*rows[:9], rows[9].replace(",c,", ",d,"), *more], [], "row 10 (line 11)"),
        ([*rows[:9], rows[9].replace("n9", "other"), *more], [], "row 10 (line 11)"),
        ([*rows[:9], rows[9].rstrip()], [], "line 11 was imported, and is now rejected: has no line end"),
        (rows + more, ["--id-salt", "s"], "no --id-salt"),
        (rows + more, ["--set", "server=s"], "no --set"),
        (rows + more, ["--tz", "UTC"], "no --tz"),
        (rows + more, ["--shift", "1s"], "no --shift"),
        (rows + more, ["--map", "campaign=note"], "another --map"),
        (rows + more, ["--map", "user=note"], "another --map"),
        (rows + more, ["--value", "type:click=impression"], "another --value"),
    ]:
        error = load(changed, *flags)
        assert cause in error and "Nothing was sent" in error
    assert "row 1" in load.run(load.write(rows + more, header="type,campaign,advertiser,time,note\n"))
    assert load.clicks == 10


def test_a_long_file_is_told_roughly_where_it_differs(load):
    assert not load(load.rows)
    assert "row 49 (line 50) or another up to row 56" in load([*load.rows[:50], load.rows[0], *load.rows[51:]])


@pytest.mark.parametrize("flaw", ["cells", "type", "long name", "future", "expired"])
def test_a_rejected_first_row_can_be_mended_once(load, flaw):
    first, *rest = load.rows[:5]
    old, new = {
        "cells": (",c,", ",c,d,"),
        "type": ("click", "clack"),
        "long name": (",c,", f",{'c' * 200},"),
        "future": (str(load.minute), str(load.minute + 10**9)),
        "expired": (str(load.minute), str(10**12)),
    }[flaw]
    assert "1 row rejected" in load([first.replace(old, new), *rest]) and load.clicks == 4
    assert not load([first, *rest]) and load.clicks == 5
    assert "row 1" in load([first.replace("n0", "again"), *rest]) and load.clicks == 5
    assert "same first row" in load([first], source="2")


def test_a_row_that_is_written_during_a_long_read_is_not_in_the_future(load, monkeypatch):
    async def ask_an_hour_ago(claimant, names, real=claiming.Claimant._ask):
        return {name: answer.after(-3_600_000) for name, answer in (await real(claimant, names)).items()}

    monkeypatch.setattr(claiming.Claimant, "_ask", ask_an_hour_ago)
    monkeypatch.setattr(claiming, "monotonic", iter([0, 3600]).__next__)
    assert not load(load.rows) and load.clicks == 100


def test_rejected_rows_can_be_mended_by_a_flag(load):
    rows = [load.rows[0], load.rows[1].replace("click", "tap")]
    assert "1 row rejected" in load(rows)
    assert not load(rows, "--value", "type:tap=click") and load.clicks == 2


def test_a_parquet_column_that_no_id_covers_may_not_change_either(load):
    def write(prices):
        table = {"type": ["click"] * 2, "advertiser": [load.name] * 2, "time": [load.minute] * 2, "price": prices}
        pq.write_table(pa.table(table), "log.parquet")
        return "log.parquet", "--set", "campaign=c", "--drop-unmapped"

    assert not load.run(*write([0.5, 1.5]))
    assert "row 2" in load.run(*write([0.5, 2.5]))


def test_a_new_source_that_resembles_a_known_one_needs_its_own_salt(load):
    assert not load(load.rows[:10])
    assert "same first row" in load(load.rows[:10], source="2")
    assert "overlaps" in load(load.rows[9:20], source="2") and load.clicks == 10
    assert not load(load.rows[10:20], source="2")
    assert not load([row.replace(load.name, f"other-{load.name}") for row in load.rows], source="3")
    assert not load(load.rows[:10], "--id-salt", "s", source="4") and load.clicks == 30
    assert "same first row" in load(load.rows[:10], "--id-salt", "s", source="5")


def test_the_files_of_one_command_may_overlap_and_are_taken_together_or_not_at_all(load):
    names = "logs/a.csv", "east/b.csv", "west/b.csv"
    files = [load.write(load.rows[start:30:3], name) for start, name in enumerate(names)]
    assert "same first row" in load.run(*files, load.write(load.rows[:1], "copy.csv")) and load.clicks == 0
    assert not load.run(*files) and load.clicks == 30
    assert not (load(load.rows[0:33:3], source="/a.csv") or load(load.rows[1:33:3], source="/east/b.csv"))
    assert "shorter" in load.run(load.write(load.rows[50:], "new.csv"), *files) and load.clicks == 32


def test_of_two_versions_that_race_only_one_counts(load):
    def run(name):
        return load.cluster.cli("import", name, "--make-ids", "--source", load.name).returncode

    with ThreadPoolExecutor() as pool:
        statuses = pool.map(run, [load.write(load.rows, "a.csv"), load.write(load.rows[::-1], "b.csv")])
    assert (sorted(statuses), load.clicks) == ([0, 1], 100)


@pytest.mark.parametrize(
    ("flags", "cause"),
    [
        (["--make-ids"], "needs --source"),
        (["--source", "s"], "need --make-ids"),
        (["--make-ids", "--source", "a\nb"], "a source's name"),
        (["--make-ids", "--source", "x" * 600], "a source's name"),
        (["log.csv", "--make-ids", "--source", "s"], "named twice"),
    ],
)
def test_wrong_flags_are_refused_before_anything_is_read(capsys, flags, cause):
    assert main(["import", "log.csv", *flags]) == 1 and cause in capsys.readouterr().err


def test_sources_outlast_a_takeover_lost_metadata_and_a_restore(start_cluster, tmp_path, monkeypatch, capsys):
    def check(rows):
        assert "row 1" in load(load.rows[:rows][::-1]) and "overlaps" in load(load.rows[1:3], source="2")
        assert not load(load.rows[:rows]) and load.clicks == rows

    async def copy(backup, partition, position, real=Backup._copy_partition):
        copying.append(partition)
        await real(backup, partition, position)
        copying.append(partition)

    cluster, copying = start_cluster("--partitions", "2"), []
    load = Importer(cluster, tmp_path, monkeypatch, capsys)
    assert not load(load.rows[:10])
    cluster.kill(cluster.leader(PARTITION))
    check(20)
    cluster.stop()
    for path in cluster.dir.glob("meta*"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    load.use(cluster.start("--recover-metadata"))
    check(30)
    monkeypatch.setattr(Backup, "_copy_partition", copy)
    assert main(["backup", "copy", "--dir", str(cluster.dir)]) == 0
    assert copying == [1, 1, PARTITION, PARTITION], "it could hold events of a source that it doesn't know"
    cluster.stop()
    load.use(start_cluster("--partitions", "2"))
    assert main(["restore", "copy", "--keep-tokens", "--dir", str(load.cluster.dir)]) == 0
    load.use(load.cluster)
    check(40)


def test_fingerprints_never_change(tmp_path):
    """Clusters store them, so a release that computed others would refuse every known source."""
    (path := tmp_path / "log.csv").write_text(HEADER + "click,a,c,2027-01-04 12:00,n\nbad\n")
    mapping = Mapping(
        {"user": ("note",)}, {"server": "s"}, time=TimeFormat(None, "+01:00", 5), make_ids=True, id_salt="s"
    )
    source, comparison = Source(str(path), Layout(), mapping), Comparison(None, mapping)
    for part in source.parts():
        comparison.add(hashed(part, Answer(None, 0, 0, 2**43), comparison.was_taken)[1], [])
    found = comparison.finish(source.row_ids)
    header = b'[["type","advertiser","campaign","time","note"]]'
    assert found.fingerprint.flags.pop("header") == sha256(header).digest()[:8]
    assert found.fingerprint.flags.pop("copied") == b""
    stored = registry.encode(found)
    assert (len(stored), sha256(stored).hexdigest()[:16]) == (405, "7bf9b9ce824c4962")
