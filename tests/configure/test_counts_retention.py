"""`--counts-retention` on real nodes: what outlasts the raw events, and what goes with them."""

import subprocess
import time

import pytest

from kestrel.times import format_minute, parse_minute
from tests.cluster import event, wait_until
from tests.serving.reading import save

DAY = 1440
FLAGS = "--partitions", "1", "--lateness", "1s", "--ahead", "1s", "--retention", "30d"
ADDRESS = "203.0.113.77"


def run(cluster, *arguments):
    done = cluster.cli(*arguments, stdin=subprocess.DEVNULL)
    assert done.returncode == 0, done.stderr
    return done.stdout


def span(minute, minutes=1):
    return {"advertiser": "a1", "from": format_minute(minute), "to": format_minute(minute + minutes)}


def by_country(cluster, minute):
    reply = wait_until(lambda: (r := cluster.get("/v1/counts", span(minute) | {"view": "geo"})).status < 500 and r)
    if reply.status != 200:
        return reply.status
    return {row["key"][0]: row["types"]["impression"]["sum"] for row in reply.json()["windows"][0]["rows"]}


@pytest.mark.parametrize("logs", [1, 2])
def test_counts_outlast_their_events_until_their_own_retention_is_cut(logs, start_cluster, tmp_path):
    cluster, now = start_cluster(*FLAGS), int(time.time()) // 60
    oldest, old, recent = now - 25 * DAY, now - 15 * DAY, now - DAY
    if logs > 1:
        run(cluster, "cluster", "spread", "a1", "--over", str(logs))
    minutes = oldest, old, old + 1, recent
    save(cluster, [event(f"e{at}", time=at * 60_000, ip=ADDRESS, price="2.5", country="DE") for at in minutes])
    many = [f"10.{number // 250}.{number % 250}.1" for number in range(1000)]
    order = {"rules": {"block_ips": many}, "sums": {"impression": "price"}, "views": {"geo": ["country"]}}
    assert cluster.post("/v1/epochs", order | {"replay_from": format_minute(oldest)}).status == 202
    wait_until(lambda: cluster.get("/v1/epochs/2").json()["state"] == "active", "the replay", 150)

    assert cluster.post("/v1/settings", {"counts_retention": "29d"}).status == 422
    refused = cluster.post("/v1/settings", {"retention": "10d", "counts_retention": "400d"})
    assert refused.status == 409 and "all events before" in refused.json()["detail"]
    assert "kept for 400d" in run(
        cluster, "cluster", "set", "--retention", "10d", "--counts-retention", "400d", "--yes"
    )

    def holds(cluster):
        assert [by_country(cluster, minute) for minute in minutes] == [{"DE": "2.500000"}] * 4
        answer = cluster.get("/v1/counts", span(old)).json()
        assert parse_minute(answer["floor"]) < oldest < old < parse_minute(answer["raw_floor"]) < recent
        assert cluster.get("/v1/counts", span(now - 31 * DAY)).status == 410
        feed = cluster.get("/v1/changes", {"from": format_minute(oldest)}).body
        assert format_minute(oldest).encode() in feed
        for path, more in ("log", {}), ("breakdown", {"by": "publisher"}):
            gone = cluster.get(f"/v1/{path}", span(old) | more)
            assert gone.status == 410 and "only their counts are kept" in gone.json()["detail"]
        assert cluster.cli("audit", "--from", format_minute(old), "--to", format_minute(old + 1)).returncode
        assert cluster.post("/v1/epochs", {"rules": {}, "replay_from": format_minute(old)}).status == 422
        assert "older than retention" in cluster.send([event("x", time=old * 60_000)]).json()["rejected"][0]["reason"]
        wait_until(lambda: cluster.get("/v1/settings").json()["counts_retention"] == "400d")

    holds(cluster)
    run(cluster, "backup", backup := str(tmp_path / "backup"))
    cluster.kill(cluster.leader(0))
    holds(cluster)
    cluster.stop()
    cluster = start_cluster(*FLAGS, "--retention", "10d", "--restoring")
    run(cluster, "restore", backup, "--keep-tokens")
    run(cluster, "cluster", "confirm")
    holds(cluster)

    rates = {"currency": "USD", "prices": {"impression": {"of_sum": "2"}}, "from": format_minute(oldest)}
    assert cluster.request("PUT", "/v1/advertisers/a1/rates", rates).status == 200
    invoice = cluster.post("/v1/invoices", span(old)).json()
    assert (invoice["total"], invoice["recountable"]) == ("5.00", False)
    assert cluster.post(f"/v1/invoices/{invoice['id']}/verify").status == 410
    assert cluster.get(f"/v1/invoices/{invoice['id']}/evidence").status == 410

    assert cluster.post("/v1/settings", {"counts_retention": "20d"}).status == 409
    assert "counts from 400d to 20d" in run(cluster, "cluster", "set", "--counts-retention", "20d", "--yes")
    run(cluster, "cluster", "set", "--counts-retention", "400d")
    assert (by_country(cluster, oldest), by_country(cluster, old)) == (410, {"DE": "2.500000"})
    assert cluster.post("/v1/invoices", span(oldest - DAY, 3 * DAY)).json()["total"] == "5.00"
