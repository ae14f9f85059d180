"""`GET /v1/breakdown` and `kestrel breakdown` on real nodes."""

import contextlib
import csv
import io
import json
import random
import socket
import time
from collections.abc import Callable
from functools import cache, partial
from typing import Any
from urllib.parse import urlencode, urlsplit

import pytest

from kestrel import limits
from kestrel.counting import reference
from kestrel.counting.definition import COUNT_NAMES
from kestrel.counting.epoch import Rules
from tests.breakdown import plain
from tests.cluster import Cluster, event, wait_until
from tests.serving.reading import MINUTE, ok

MINUTE_MS = 60_000
ADVERTISERS = [f"a{number}" for number in range(8)]
RULES = {"block_publishers": ["p2"], "max_clicks_per_user": 1}
FORMULA = '=HYPERLINK("x"),\n'


def this_minute() -> int:
    return time.time_ns() // 1_000_000 // MINUTE_MS * MINUTE_MS


def save(cluster: Cluster, events: list[dict[str, Any]]) -> None:
    receipt = wait_until(lambda: (reply := cluster.send(events)).status < 300 and reply).json()["receipt"]
    wait_until(lambda: not receipt or cluster.get(f"/v1/receipts/{receipt}").json()["saved"], "the events", 120)


def activate(cluster: Cluster, order: dict[str, Any]) -> None:
    epoch = cluster.post("/v1/epochs", order).json()["epoch"]
    wait_until(lambda: cluster.get(f"/v1/epochs/{epoch}").json()["state"] == "active", "the epoch", 180)


def ask(cluster: Cluster, query: dict[str, Any], **options: Any) -> dict[str, Any]:
    """As any client, it asks again during a takeover."""
    request = partial(cluster.get, "/v1/breakdown", query, timeout=180, **options)
    reply = wait_until(lambda: (reply := request()).status != 503 and reply, "an answer", 120)
    assert reply.status == 200, reply.body
    return reply.json()


def rows_of(answer: dict[str, Any]) -> dict[str, Any]:
    return {"rows": answer["rows"], "other": answer["other"]}


class History:
    """An hour of late events with resends, of which the second half is replayed under other rules."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, rng, start = cluster, random.Random(1), this_minute() - 120 * MINUTE_MS
        self.range, replay_from = {"from": start, "to": start + 60 * MINUTE_MS}, start + 30 * MINUTE_MS
        log = [
            event(f"e{number}", rng.choice(ADVERTISERS), rng.choice(["c1", "c2"]))
            | {"time": start + rng.randrange(60 * MINUTE_MS), "type": rng.choice(["click", "impression"])}
            | {"publisher": rng.choice(["p1", "p1", "p2", FORMULA, None]), "user": rng.choice(["u1", "u2"])}
            | {"ip": rng.choice(["10.0.0.1", "2001:DB8::1", "10.0.0.1:443", None])}
            for number in range(4000)
        ]
        save(cluster, log[:3000])
        activate(cluster, {"rules": RULES, "replay_from": replay_from})
        save(cluster, log[2500:])
        judges = cache(lambda minute: reference.Version1(Rules(**RULES if minute * MINUTE_MS >= replay_from else {})))
        self.events = plain.judged(log, judges)


@pytest.fixture(scope="module")
def history(start_shared_cluster: Callable[..., Cluster]) -> History:
    return History(start_shared_cluster("--lateness", "1s", "--partitions", "3"))


@pytest.mark.parametrize("by", ["publisher", "ip,user", "advertiser", "advertiser,campaign", "user_agent"])
def test_each_minute_is_judged_under_its_own_epoch(history: History, by: str) -> None:
    for node, top in enumerate([0, 2, 100]):
        answer = ask(history.cluster, {**history.range, "by": by, "top": top}, node=node)
        assert (answer["kind"], answer["epochs"]) == ("exact", [1, 2])
        assert rows_of(answer) == plain.breakdown(history.events, by.split(","), top)


@pytest.mark.parametrize("by", ["publisher", "advertiser"])
def test_rows_and_other_add_up_to_the_counts(history: History, by: str) -> None:
    query = {**history.range, "advertiser": "a3", "campaign": "c2"}
    answer = ask(history.cluster, {**query, "by": by, "top": 2})
    (window,) = history.cluster.get("/v1/counts", {**query, "step": "total"}).json()["windows"]
    total = {name: sum(row[name] for row in [*answer["rows"], answer["other"]]) for name in COUNT_NAMES}
    assert total == window["campaigns"]["c2"] and all(total.values())


def test_csv_is_safe_in_a_spreadsheet_and_the_command_agrees(history: History) -> None:
    cluster, query = history.cluster, {**history.range, "by": "publisher"}
    reply = cluster.get("/v1/breakdown", {**query, "format": "csv"}, timeout=180)
    rows = list(csv.DictReader(io.StringIO(reply.body.decode(), newline="")))
    assert reply.headers["Content-Type"].startswith("text/csv")
    assert [row["rank"] for row in rows] == ["1", "2", "3", "4", "other"]
    assert {row["publisher"] for row in rows} == {"p1", "p2", "'" + FORMULA, ""}
    assert sum(int(row[name]) for row in rows for name in COUNT_NAMES) == 4000
    command = "breakdown", "--by", "publisher", "--from", str(query["from"]), "--to", str(query["to"])
    assert rows_of(json.loads(cluster.cli(*command, "--json").stdout)) == rows_of(ask(cluster, query))
    assert cluster.cli(*command, "--format", "csv").stdout.startswith("publisher,impressions,clicks,")
    assert cluster.cli(*command, "--by", "ip", "--format", "csv").stdout.startswith("publisher,ip,impressions,")
    table = cluster.cli(*command, "--top", "3").stdout.splitlines()
    assert [table[1].split()[0], table[4].split()[0], table[5].split()[0]] == ["p1", "(all", "total"]
    assert table[6].startswith("Exact, as of") and table[6].endswith("under epochs 1, 2.")


def test_open_windows_are_provisional(history: History) -> None:
    cluster, start = history.cluster, this_minute()
    save(cluster, [event(f"live{n}", "fresh", publisher="p2", time=start + MINUTE_MS) for n in range(5)])
    query = {"from": start, "to": start + 60 * MINUTE_MS}
    counts = {"impressions": 0, "clicks": 0, "invalid_impressions": 5, "invalid_clicks": 0}
    assert ask(cluster, {**query, "by": "advertiser"})["rows"] == [{"advertiser": "fresh", **counts}]
    save(cluster, [event("hurry", "fresh", time=start - 200 * MINUTE_MS)])  # A late event brings the next step on.
    answer = ask(cluster, {**query, "by": "publisher"})
    assert (answer["kind"], answer["rows"]) == ("provisional", [{"publisher": "p2", **counts}])


@pytest.mark.parametrize(
    ("change", "status", "cause"),
    [
        ({"by": "clicks"}, 422, "clicks is a key of the answer; write field.clicks"),
        ({"by": "ip,ip"}, 422, "by has ip twice"),
        ({"by": ""}, 422, "1 to 128 bytes"),
        ({"top": "-1"}, 422, "from 0 to 100,000"),
        ({"top": "100001"}, 422, "from 0 to 100,000"),
        ({"format": "xml"}, 422, "use json or csv"),
        ({"publisher": "p1"}, 422, "'publisher' is unknown"),
        ({"to": 60_000}, 422, "lies before from"),
        ({"from": "2020-01-01T00:00:00Z"}, 410, "have expired"),
        ({"from": "2020-01-01T00:00:00Z", "by": "advertiser"}, 410, "have expired"),
    ],
)
def test_a_bad_question_is_refused(history: History, change: dict[str, Any], status: int, cause: str) -> None:
    reply = history.cluster.get("/v1/breakdown", {**history.range, "by": "ip", **change})
    assert reply.status == status and cause in reply.json()["detail"], reply.body


def test_only_admins_and_analysts_may_ask(history: History) -> None:
    cluster, query = history.cluster, {**history.range, "by": "ip", "advertiser": "a1"}
    assert ask(cluster, query, token=cluster.token("analyst"))["rows"]
    for token in cluster.token("advertiser", "a1"), cluster.token("ingest"), cluster.token("finance"):
        assert cluster.get("/v1/breakdown", query, token=token).status == 403


def test_the_top_of_many_users_is_that_of_all_partitions(history: History) -> None:
    """`everywhere` is not among any partition's busiest. The keys are too many for the first pass."""
    cluster, start = history.cluster, this_minute() - 300 * MINUTE_MS
    users = [("a0", f"{number:0>400}") for number in range(24_000)]
    users += [(name, user) for name in ADVERTISERS for user in ["everywhere"] * 3 + [f"only-{name}"] * 20]
    events = [event(f"m{at}", name, user=user, time=start) for at, (name, user) in enumerate(users)]
    save(cluster, events)
    answer = ask(cluster, {"from": start, "to": start + MINUTE_MS, "by": "user", "top": 2})
    assert [(row["user"], row["impressions"]) for row in answer["rows"]] == [("everywhere", 24), ("only-a0", 20)]
    assert answer["other"]["impressions"] == len(events) - 44


def test_it_waits_for_its_budget_shows_progress_and_stops_when_its_client_leaves(
    start_cluster: Callable[..., Cluster], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("KESTREL_PACING", "0.000001")
    cluster, start = start_cluster("--partitions", "1"), this_minute() - 120 * MINUTE_MS
    save(cluster, [event("e1", time=start)])
    query = {"from": start, "to": start + MINUTE_MS, "by": "publisher"}
    address, path = urlsplit(cluster.gateways[0]), "/v1/breakdown?" + urlencode({**query, "progress": "true"})
    head = f"GET {path} HTTP/1.1\r\nHost: k\r\nAuthorization: Bearer {cluster.admin_token}\r\n\r\n".encode()
    with contextlib.ExitStack() as clients:
        for _ in range(limits.BREAKDOWNS):
            client = clients.enter_context(socket.create_connection((address.hostname, address.port), 60))
            client.sendall(head)
            lines = (json.loads(line) for line in clients.enter_context(client.makefile("rb")) if line[:1] == b"{")
            assert next(line for line in lines if line["progress"]["total"]) == {
                "progress": {"pass": 1, "done": 0, "total": 1}
            }
        assert cluster.get("/v1/breakdown", query, node=0).status == 429
        assert ask(cluster, {**query, "by": "advertiser"}, node=0)["rows"][0]["impressions"] == 1
    expired = {**query, "from": "2020-01-01T00:00:00Z"}

    def are_running(count: int) -> bool:
        return f"kestrel_http_running_requests {count + 1}.0".encode() in cluster.get("/metrics", node=0).body

    def wait_for_all_to_end(seconds: float) -> None:
        """One free place is not enough: those that still run would have some of the next ones refused."""
        wait_until(lambda: are_running(0), "the breakdowns to end", seconds)
        assert cluster.get("/v1/breakdown", expired, node=0).status == 410

    wait_for_all_to_end(60)
    for version in "1.1", "1.0":  # Without progress, nothing is written that would show that the client has left.
        with contextlib.ExitStack() as clients:
            for _ in range(limits.BREAKDOWNS):
                client = clients.enter_context(socket.create_connection((address.hostname, address.port), 60))
                client.sendall(head.replace(b"&progress=true HTTP/1.1", f" HTTP/{version}".encode()))
            # A probe that came first would take one of their places.
            wait_until(lambda: are_running(limits.BREAKDOWNS), "them to arrive")
            wait_until(lambda: cluster.get("/v1/breakdown", expired, node=0).status == 429, "them to begin")
        wait_for_all_to_end(30)


def test_it_goes_on_past_a_node_that_is_paused_or_dead(history: History) -> None:
    cluster, query = history.cluster, {**history.range, "by": "ip,publisher"}
    right = plain.breakdown(history.events, ["ip", "publisher"])
    cluster.pause(1)
    try:
        assert rows_of(ask(cluster, query, node=0)) == right
    finally:
        cluster.resume(1)
    cluster.wait_healthy()
    cluster.kill(2)
    assert rows_of(ask(cluster, query, node=0)) == right


def test_a_placeholder_is_no_user_on_a_new_cluster(start_cluster) -> None:
    """Bug 2264."""
    cluster, minute = start_cluster("--partitions", "1"), this_minute() - 60 * MINUTE
    users = "ann", "bob", "null", "undefined"
    save(cluster, [event(user, type="impression", user=user, time=minute) for user in users])
    query = {"by": "campaign", "distinct": "user", "from": minute, "to": minute + MINUTE}
    assert ok(cluster.get("/v1/breakdown", query))["users"] == 2
