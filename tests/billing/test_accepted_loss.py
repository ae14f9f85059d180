"""Counts that an accepted loss may have left too low stay exact, and they and their invoices say so."""

import csv
import json

import pyarrow.parquet as pq

from kestrel.billing.spend.looks import snapshot_of
from kestrel.settings import Settings
from kestrel.timeline.timeline import Timeline
from tests.backup import story
from tests.backup.story import DAY
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, clicks, give_up_all_files, polls
from tests.serving.reading import MINUTE, ok, save


def test_windows_and_invoices_are_marked_after_an_accepted_loss(start_cluster):
    cluster, lost = start_cluster(*QUICK), story.days_ago(5)
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1"}))
    save(cluster, clicks(100, lost))
    give_up_all_files(cluster, lost)

    def answers(start):
        period = {"advertiser": "a1", "from": start, "to": start + MINUTE}
        invoice = wait_until(lambda: ok(cluster.post("/v1/invoices", period)), "an invoice")
        assert invoice["total"] == "0.00"
        return invoice, *(ok(polls(cluster, start, step=step))["windows"][0] for step in ("minute", "total"))

    invoice, *windows = answers(lost)
    assert invoice["incomplete"] == [{"from": invoice["from"], "to": invoice["to"]}]
    assert [(each["kind"], each["incomplete"]) for each in windows] == [("exact", True)] * 2
    assert "may be too low" in cluster.cli("invoice", "show", invoice["id"]).stdout
    assert not any("incomplete" in each for each in answers(lost - 2 * DAY))


def test_exports_are_marked_after_an_accepted_loss(start_cluster, tmp_path):
    cluster, lost = start_cluster(*QUICK), story.days_ago(5)
    save(cluster, clicks(100, lost))
    give_up_all_files(cluster, lost)

    def export(start, *more):
        result = cluster.cli("export", "a1", "--from", str(start), "--to", str(start + DAY), *more)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def marked(rows):
        return {row["start"] for row in rows if row["incomplete"] in (True, "true")}

    start = lost - DAY // 2
    query = {"advertiser": "a1", "from": start, "to": start + DAY}
    minutes = {each["start"] for each in ok(cluster.get("/v1/counts", query))["windows"] if "incomplete" in each}
    rows = list(csv.DictReader(export(start).splitlines()))
    assert len(rows) == 1440 and marked(rows) == minutes and 0 < len(minutes) < 1440
    assert marked(json.loads(export(start, "--json", "--skip-empty"))) == minutes
    export(start, "-o", path := tmp_path / "a1.parquet")
    assert len(marked(pq.read_table(path).to_pylist())) == len(minutes)
    for span in {}, {"from": lost - MINUTE, "to": lost + MINUTE}:
        text = cluster.get("/v1/counts", query | span | {"format": "csv"}).body.decode()
        assert set() < marked(csv.DictReader(text.splitlines())) <= minutes
    assert "incomplete" not in export(lost - 3 * DAY)


def test_a_day_with_incomplete_minutes_has_unknown_spend():
    timeline = Timeline(Settings(1), incomplete=[(100, 110)])
    assert (100, 110) in snapshot_of(timeline, 200, [], None, 0).unreadable
