"""A DuckDB table that is kept only by the command and the SQL in `docs/changes.md`."""

import contextlib
import json
import shutil
import threading

import duckdb
import pytest

from kestrel.client import Client
from kestrel.times import format_time, now_ms
from tests.backup import story
from tests.backup.story import ADVERTISERS, DAY, FLAGS, HOUR
from tests.cluster import Cluster, event, wait_until
from tests.docs.pages import ROOT, examples
from tests.serving.reading import MINUTE, ok, save, this_minute

(LOAD,) = examples("docs/changes.md", "sql")


class Warehouse:
    def __init__(self, folder, step="minute"):
        self.step, self.db = step, duckdb.connect()
        self.state, self.file = folder / f"{step}.json", folder / f"{step}.parquet"

    def export(self, cluster):
        return cluster.cli("export", "--changes", "--state", self.state, "--step", self.step, "-o", self.file)

    def update(self, cluster):
        """Returns the number of rows that came, and the warnings."""
        result = self.export(cluster)
        assert result.returncode == 0, result.stderr
        self.db.execute(LOAD.replace("changes.parquet", str(self.file)))
        ((rows,),) = self.db.execute(f"SELECT count(*) FROM '{self.file}'").fetchall()
        self.file.unlink()
        return rows, result.stderr

    def rows(self, end):
        columns = "advertiser, epoch_ms(start), campaign, impressions, clicks, invalid_impressions, invalid_clicks"
        rows = self.db.execute(f"SELECT {columns} FROM counts WHERE campaign IS NOT NULL").fetchall()
        return sorted((name, format_time(at).replace(".000", ""), *rest) for name, at, *rest in rows if at < end)

    def check(self, cluster, start, end):
        self.update(cluster)
        served = [
            (advertiser, at, campaign, *tally.values())
            for advertiser, windows in story.counts(cluster, start, end, self.step).items()
            for at, campaigns in windows.items()
            for campaign, tally in campaigns.items()
        ]
        assert served and self.rows(end) == sorted(served)


def is_exact(cluster, advertiser, until):
    query = {"advertiser": advertiser, "from": until - MINUTE, "to": until}
    return ok(cluster.get("/v1/counts", query))["windows"][0]["kind"] == "exact"


@contextlib.contextmanager
def traffic(cluster, start):
    """Live and late events, without a pause."""
    stop = threading.Event()

    def send():
        with Client(cluster.gateways, cluster.admin_token, timeout=300) as client:
            number, deliveries = 0, []
            while not stop.wait(0.05):
                numbers, number = range(number, number + 20), number + 20
                times = [now_ms() if n % 2 else start + n * 7 * MINUTE % (2 * DAY) for n in numbers]
                events = [event(f"t{n}", ADVERTISERS[n % 3], time=at) for n, at in zip(numbers, times, strict=True)]
                deliveries.append(client.send(events))
            for delivery in deliveries[-20:]:
                client.wait_saved(delivery)

    (sender := threading.Thread(target=send)).start()
    try:
        yield
    finally:
        stop.set()
        sender.join()


def test_a_table_follows_late_events_replays_and_takeovers_and_is_told_of_a_restore(
    start_cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "examples"))
    monkeypatch.setenv("KESTREL_PLUGINS", "ids_in_any_case")
    cluster, start = start_cluster(*FLAGS), story.days_ago(4)
    tables, end = [Warehouse(tmp_path, step) for step in ("minute", "hour", "day")], start + 3 * DAY
    alone = start + 2 * DAY + HOUR - MINUTE
    twins = [event("twin", "a3", time=alone), event("TWIN", "a3", time=alone + MINUTE)]
    save(cluster, story.history(start) + twins[:1])
    save(cluster, twins[1:])
    for table in tables:
        table.check(cluster, start, end)
    story.run(cluster, "backup", tmp_path / "backup")

    with traffic(cluster, start):
        order = {"rules": story.RULES, "definition": 3, "replay_from": start, "activate": True}
        epoch = cluster.post("/v1/epochs", order).json()["epoch"]
        for node in range(3):
            cluster.kill(node)
            tables[0].update(cluster)
            cluster.restart(node)
            tables[1].update(cluster)
            cluster.wait_healthy()
        story.reach(cluster, epoch, "active")
        tables[0].update(cluster)
        live_until = this_minute()
    save(cluster, [event(f"last{name}", name, time=start) for name in ADVERTISERS])
    for table in tables:
        table.check(cluster, start, end)
    wait_until(lambda: all(is_exact(cluster, name, live_until) for name in ADVERTISERS), timeout=120)
    tables[0].check(cluster, start, live_until)
    for table in tables[:2]:
        emptied = table.db.execute("SELECT advertiser, epoch_ms(start), epoch FROM counts WHERE campaign IS NULL")
        assert emptied.fetchall() == [("a3", alone + MINUTE, epoch)]

    cluster.stop()
    (folder := tmp_path / "restored").mkdir()
    shutil.copy(cluster.dir / "secret", folder)
    with Cluster(folder, *FLAGS, "--restoring") as restored:
        story.restore(restored, tmp_path / "backup")
        cursor = json.loads(tables[0].state.read_text())["cursor"]
        wait_until(lambda: restored.get("/v1/changes", {"after": cursor}).status == 410, "the cursor to be refused")
        refused = tables[0].export(restored)
        assert refused.returncode == 1 and "discard the table" in refused.stderr and not tables[0].file.exists()
        tables[0].state.unlink()
        Warehouse(tmp_path).check(restored, start, end)


def test_an_unavailable_partition_is_named_and_keeps_its_place(start_cluster, tmp_path):
    cluster, start, table = start_cluster(*FLAGS), story.days_ago(3), Warehouse(tmp_path)
    save(cluster, story.history(start))
    table.update(cluster)
    save(cluster, [event("late", "a1", time=start + 5 * MINUTE)])
    cluster.kill(1, 2)
    failed = table.export(cluster)
    assert (failed.returncode, table.file.exists()) == (1, False)
    assert "partition 0: " in failed.stderr and "partition 1: " in failed.stderr
    cluster.restart(1, 2)
    cluster.wait_healthy()
    assert table.update(cluster)[0] == 1
    table.check(cluster, start, start + 2 * DAY)


def test_the_table_takes_files_with_and_without_the_columns_of_added_types(tmp_path):
    db, file = duckdb.connect(), tmp_path / "changes.parquet"
    for start, version, more in (1, 1, ""), (2, 1, "7 AS sale_count,"), (3, 1, "8 AS lead_count,"), (3, 2, ""):
        db.execute(f"COPY (SELECT 'a1' AS advertiser, {start} AS start, {more} {version} AS version) TO '{file}'")
        db.execute(LOAD.replace("changes.parquet", str(file)))
    rows = db.execute("SELECT start, version, sale_count, lead_count FROM counts ORDER BY start").fetchall()
    assert rows == [(1, 1, None, None), (2, 1, 7, None), (3, 2, None, None)]


def test_changes_that_were_not_loaded_are_not_overwritten(shared_cluster, tmp_path):
    table = Warehouse(tmp_path)
    assert table.export(shared_cluster).returncode == 0
    written = table.state.read_bytes(), table.file.read_bytes()
    assert "load and remove it" in table.export(shared_cluster).stderr
    assert (table.state.read_bytes(), table.file.read_bytes()) == written


@pytest.mark.parametrize(("kind", "status"), [("admin", 200), ("analyst", 200), ("finance", 403), ("ingest", 403)])
def test_who_may_follow(shared_cluster, kind, status):
    assert shared_cluster.get("/v1/changes", {"from": 0}, token=shared_cluster.token(kind)).status == status


def test_a_wrong_query_is_refused_with_its_cause(shared_cluster):
    cursor = ok(shared_cluster.get("/v1/changes", {"from": 0, "step": "hour"}))["cursor"]
    assert ok(shared_cluster.get("/v1/changes", {"after": cursor}))["more"] is False
    for query, cause in [
        ({}, "either from"),
        ({"from": 0, "after": cursor}, "either from"),
        ({"from": 0, "step": "month"}, "step"),
        ({"after": cursor, "step": "day"}, "another step"),
        ({"after": 918273}, "not a cursor"),
    ]:
        reply = shared_cluster.get("/v1/changes", query)
        assert reply.status == 422 and cause in reply.json()["detail"]
