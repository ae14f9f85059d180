"""Each reading endpoint, on a healthy three-node cluster."""

import csv
import io
import json
import time
from collections.abc import Callable
from typing import Any

import pytest

from kestrel.audit.rawlog import PAGE_RECORDS
from kestrel.limits import STALLED_READER_S
from kestrel.times import format_minute
from tests.cluster import Cluster, event, wait_until
from tests.serving.reading import MINUTE, Stream, impressions, ok, save, this_minute

DAY = 1440 * MINUTE


@pytest.fixture(scope="module")
def cluster(start_shared_cluster: Callable[..., Cluster]) -> Cluster:
    return start_shared_cluster("--partitions", "2", "--retention", "10d")


def between(advertiser: str, start: int, end: int, **more: Any) -> dict[str, Any]:
    return {"advertiser": advertiser, "from": start, "to": end, **more}


def test_an_answer_joins_exact_and_provisional_minutes_at_any_gateway(cluster: Cluster) -> None:
    now = this_minute()
    events = [event("old", "joined", time=now - 30 * MINUTE), event("new", "joined", "c2", time=now, type="click")]
    save(cluster, [*events, *events])
    for node in range(3):
        answer = ok(cluster.get("/v1/counts", between("joined", now - 30 * MINUTE, now + MINUTE), node=node))
        first, second, *_, last = windows = answer["windows"]
        assert (len(windows), answer["advertiser"]) == (31, "joined")
        assert (first["kind"], first["cause"], impressions(first)) == ("exact", "amendment", 1)
        assert (second["cause"], second["campaigns"]) == ("close", {})
        assert (last["kind"], last["closed"], last["campaigns"]["c2"]["clicks"]) == ("provisional", False, 1)
        assert answer["cursor"] >= last["version"] >= first["version"] > second["version"]
    (total,) = ok(cluster.get("/v1/counts", between("joined", now - DAY, now + DAY, step="total")))["windows"]
    assert (total["kind"], total["epochs"], sorted(total["campaigns"])) == ("provisional", [1], ["c1", "c2"])
    (one,) = ok(cluster.get("/v1/counts", between("joined", now - DAY, now + DAY, step="total", campaign="c2")))[
        "windows"
    ]
    assert list(one["campaigns"]) == ["c2"]


def test_days_follow_the_zone_and_csv_holds_the_same_numbers(cluster: Cluster) -> None:
    midnight = (this_minute() // DAY - 2) * DAY - 345 * MINUTE
    save(cluster, [event(f"e{at}", "zoned", "=cmd", time=midnight + at) for at in (-1, 0, 1)])
    query = between("zoned", midnight - DAY, midnight + DAY, step="day", tz="Asia/Kathmandu")
    assert [impressions(window) for window in ok(cluster.get("/v1/counts", query))["windows"]] == [1, 2]
    reply = cluster.get("/v1/counts", query | {"format": "csv"})
    rows = list(csv.DictReader(io.StringIO(reply.body.decode())))
    assert reply.headers["Content-Type"].startswith("text/csv")
    assert [(row["campaign"], row["impressions"], row["kind"]) for row in rows] == [("'=cmd", n, "exact") for n in "12"]


@pytest.mark.parametrize(
    ("change", "status", "cause"),
    [
        ({"from": 1}, 422, "whole minute"),
        ({"to": 0}, 422, "before"),
        ({"from": 0}, 422, "10,141 windows"),
        ({"step": "week"}, 422, "step"),
        ({"tz": "Mars/Olympus"}, 422, "time zone"),
        ({"format": "xml"}, 422, "format"),
        ({"after": "-1"}, 422, "cursor"),
        ({"campaign": "x" * 200}, 422, "campaign"),
        ({"after": 2**52}, 503, "restored from a backup"),
    ],
)
def test_a_bad_query_gets_a_problem(cluster: Cluster, change: dict[str, Any], status: int, cause: str) -> None:
    reply = cluster.get("/v1/counts", between("a1", this_minute() - MINUTE, this_minute()) | change)
    assert (reply.status, reply.headers["Content-Type"]) == (status, "application/problem+json")
    assert cause in reply.json()["detail"]


def test_expired_minutes_are_an_error_everywhere(cluster: Cluster) -> None:
    query = between("a1", this_minute() - 11 * DAY, this_minute())
    wait_until(lambda: cluster.get("/v1/counts", query | {"step": "day"}).status == 410, "the floor to be set")
    assert cluster.get("/v1/log", query).status == 410
    assert cluster.post("/v1/audit", query).status == 410
    assert cluster.get("/v1/counts/stream", {"advertiser": "a1", "from": query["from"]}).status == 410


def test_tokens_read_only_what_is_theirs(cluster: Cluster) -> None:
    own, ingest = cluster.token("advertiser", "a1"), cluster.token("ingest")
    mine, other = (between(name, this_minute() - MINUTE, this_minute()) for name in ("a1", "a2"))
    assert cluster.get("/v1/counts", mine, token=own).status == 200
    for path, query, token in [
        ("/v1/counts", other, own),
        ("/v1/counts/stream", other, own),
        ("/v1/counts", mine, ingest),
        ("/v1/log", mine, own),
        ("/v1/advertisers", None, own),
    ]:
        assert cluster.get(path, query, token=token).status == 403
    assert cluster.post("/v1/audit", mine, token=own).status == 403


def test_a_stream_sends_the_range_then_changes_and_heartbeats(cluster: Cluster) -> None:
    wait_until(lambda: 2 < time.time() % 60 < 55, "a moment at which no window begins while the stream opens")
    now = this_minute()
    with (
        Stream(cluster, 1, advertiser="streamed") as stream,
        Stream(cluster, 2, advertiser="streamed", campaign="c2") as one,
    ):
        assert len(stream.next()["windows"]) == 61
        save(cluster, [event("e1", "streamed", time=now), event("e2", "streamed", "c2", time=now - 20 * MINUTE)])
        stream.until(lambda _: stream.total == 2)
        assert stream.windows[format_minute(now // MINUTE - 20)]["cause"] == "amendment"
        one.until(lambda message: message["cursor"] >= stream.cursor)
        assert one.total == 1
        stream.until(lambda message: message["windows"] == [])
    with Stream(cluster, 0, {"Last-Event-ID": str(stream.cursor)}, advertiser="streamed", **{"from": now}) as resumed:
        assert resumed.next()["cursor"] >= stream.cursor
        assert resumed.total == 1
    with Stream(cluster, 0, {"Last-Event-ID": str(2**52)}, advertiser="streamed", after=0) as ahead:
        assert ahead.response.status == 503
    with Stream(cluster, 0, advertiser="streamed", **{"from": now - 8 * DAY}) as long:
        assert long.response.status == 422


def test_the_log_is_whole_and_in_order_across_archive_and_tail(cluster: Cluster) -> None:
    now = this_minute()
    archived = [event(f"e{n}", "logged", time=now - n % 40 * MINUTE, colour=n) for n in range(PAGE_RECORDS + 500)]
    recent = [event("e0", "logged", time=now), event("last", "logged", time=now, user="u1")]
    save(cluster, archived)
    save(cluster, [*recent, event("outside", "logged", time=now + MINUTE), event("other", "logged2")])
    reply = cluster.get("/v1/log", between("logged", now - 60 * MINUTE, now + MINUTE), node=2)
    records = [json.loads(line) for line in reply.body.splitlines()]
    assert [record["position"] for record in records] == sorted({record["position"] for record in records})
    if any(each["logs"] > 1 for each in cluster.status()["partitions"]):  # Stripes may reorder a request's ids.
        first, second = records[: len(archived)], records[len(archived) :]
        records = sorted(first, key=lambda each: each["event"]["colour"])
        records += sorted(second, key=lambda each: each["event"]["id"])
    assert [record["event"] for record in records] == archived + recent
    assert [record["verdict"] for record in records] == ["valid"] * len(archived) + ["duplicate", "valid"]
    for start, end, expected in (now - 1, now + 1, 2), (now + 1, now + 2, 0):
        lines = cluster.get("/v1/log", between("logged", start, end)).body.splitlines()
        assert sum("colour" not in json.loads(line)["event"] for line in lines) == expected
    assert cluster.get("/v1/log", between("nobody", now - MINUTE, now)).body == b""


def test_an_audit_recounts_and_advertisers_are_listed(cluster: Cluster) -> None:
    start = this_minute() - 5 * DAY
    save(cluster, [event(f"e{n % 90}", f"audited{n % 3}", time=start + n % 5 * MINUTE) for n in range(120)])
    save(cluster, [event("e1", "only-live")])
    everyone = ok(cluster.post("/v1/audit", {"from": start, "to": start + DAY}))
    assert (everyone["ok"], everyone["events"], everyone["rows"], everyone["differences"]) == (True, 90, 15, [])
    assert ok(cluster.post("/v1/audit", between("audited1", start, start + 9 * DAY)))["events"] == 30
    names = {each["advertiser"] for each in ok(cluster.get("/v1/advertisers"))["advertisers"]}
    assert names >= {"audited0", "audited2", "only-live"}


def test_a_reader_that_pauses_holds_up_nobody_and_misses_nothing(cluster: Cluster) -> None:
    now, campaigns, rounds = this_minute(), 5000, 40
    with Stream(cluster, 0, advertiser="wide") as paused, Stream(cluster, 0, advertiser="wide") as attentive:
        save(cluster, [event(f"first{n}", "wide", f"{n:0100}", time=now) for n in range(campaigns)])
        changes, read_at = 0, time.monotonic()
        for number in range(1, rounds + 1):
            save(cluster, [event(f"e{number}", "wide", time=now)])
            attentive.until(lambda _, expected=campaigns + number: attentive.total == expected)
            # On a slow machine the rounds take longer than a reader may stall.
            if number == rounds or time.monotonic() > read_at + STALLED_READER_S * 2 / 3:
                while paused.total < campaigns + number:
                    changes += bool(paused.next()["windows"])
                read_at = time.monotonic()
        assert changes < rounds, "what did not fit in the socket should have been merged"


def test_a_page_of_the_log_may_end_in_the_middle_of_an_unarchived_entry(cluster: Cluster) -> None:
    now = this_minute()
    events = [event(f"e{n}", "paged") for n in range(PAGE_RECORDS + 500)]
    for first in range(0, len(events), 1700):
        assert cluster.send(events[first : first + 1700]).status == 200
    lines = cluster.get("/v1/log", between("paged", now - MINUTE, now + 2 * MINUTE)).body.splitlines()
    assert sorted(json.loads(line)["event"]["id"] for line in lines) == sorted(each["id"] for each in events)
    assert "ValueError" not in cluster.logs(1000)
