"""The gateway in a real cluster."""

import gzip
import json
import re
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest

from kestrel import times
from tests.cluster import event, wait_until
from tests.gateway.stage import ndjson
from tests.serving.reading import this_minute

HOUR_MS = 3_600_000


def this_hour(advertiser):
    start = times.now_ms() // 60_000 * 60_000
    return {"advertiser": advertiser, "from": start - HOUR_MS, "to": start + 120_000, "step": "total"}


def impressions(cluster, advertiser):
    return cluster.get("/v1/counts", this_hour(advertiser)).json()["windows"][0]["campaigns"]["c1"]["impressions"]


def test_a_receipt_holds_at_any_gateway_and_across_a_restart(start_cluster):
    cluster, now = start_cluster(), times.now_ms()
    events = [
        event("a"),
        event("b", time=now - HOUR_MS // 2),
        event("c", time=now + HOUR_MS),
        event("d", time=now // 2),
    ]
    answer = cluster.send(events, node=0).json()
    assert (answer["saved"], answer["pending"], [r["index"] for r in answer["rejected"]]) == (1, [1], [2, 3])
    cluster.stop()
    cluster.start()
    wait_until(lambda: cluster.get(f"/v1/receipts/{answer['receipt']}", node=2).json() == {"saved": True})
    assert impressions(cluster, "a1") == 2


def test_the_largest_body_for_one_advertiser(shared_cluster):
    body = ndjson(*(event(str(n), "whale", note="x" * 200) for n in range(200_000)))
    assert len(body) > 56 << 20
    headers = {"Content-Type": "application/x-ndjson", "Content-Encoding": "gzip"}
    wait_until(lambda: shared_cluster.post("/v1/events", gzip.compress(body, 1), headers=headers).status == 200)
    assert impressions(shared_cluster, "whale") == 200_000


def test_a_token_is_issued_used_and_revoked_at_every_gateway(shared_cluster):
    issued = shared_cluster.post("/v1/tokens", {"kind": "ingest"}, node=0).json()
    token = issued.pop("token")
    assert shared_cluster.get("/v1/token", node=1, token=token).json() == issued
    assert shared_cluster.send([event("e1")], node=2, token=token).status == 200
    assert shared_cluster.request("DELETE", f"/v1/tokens/{issued['id']}", node=0).status == 200
    for node in range(3):
        wait_until(lambda node=node: shared_cluster.send([event("e2")], node=node, token=token).status == 401)
    assert token not in shared_cluster.logs(10_000) and shared_cluster.admin_token not in shared_cluster.logs(10_000)


def test_an_admin_token_cannot_lock_itself_out(shared_cluster):
    own = shared_cluster.get("/v1/token").json()["id"]
    assert shared_cluster.request("DELETE", f"/v1/tokens/{own}").status == 409


@pytest.mark.parametrize("token_kind", ["advertiser", "ingest", "none"])
def test_no_endpoint_tells_one_advertiser_of_another(shared_cluster, token_kind):
    cluster, victim = shared_cluster, "victim-4711"
    assert cluster.send([event("e1", victim, "secret-campaign")]).status == 200
    assert cluster.request("PUT", f"/v1/advertisers/{victim}/rates", {"currency": "USD", "cpm": "47.11"}).status == 200
    hour = times.now_ms() // HOUR_MS * HOUR_MS - 5 * HOUR_MS
    order = {"advertiser": victim, "from": hour, "to": hour + HOUR_MS}
    invoice = wait_until(lambda: cluster.post("/v1/invoices", order).json().get("id"))
    token = "" if token_kind == "none" else cluster.token(token_kind, "nosy" if token_kind == "advertiser" else None)
    values = {"advertiser": victim, "id": invoice, "name": "n0", "epoch": "1", "partition": "0"}
    span = "from={from}&to={to}".format_map(this_hour(victim))

    for template, operations in cluster.get("/openapi.json").json()["paths"].items():
        path = re.sub("{(.*?)}", lambda name: values.get(name[1], "x"), template)
        for method in operations.keys() - ({"post"} if (path, token_kind) == ("/v1/events", "ingest") else set()):
            is_for_senders = path.startswith(("/v1/sources", "/v1/marks", "/v1/imports"))
            is_allowed = method == "get" or (token_kind == "ingest" and is_for_senders)
            body = None if method == "get" else json.dumps(order).encode()
            queries = [f"advertiser={victim}&{span}"] + ([] if path.endswith("stream") else [span])
            for query in queries:
                reply = cluster.request(method.upper(), f"{path}?{query}", body, token=token)
                assert is_allowed or reply.status in (401, 403), (method, path)
                assert not re.search(rb"victim-4711|secret-campaign|\"47\.11", reply.body), (method, path)


def test_a_node_without_the_gateway_role_serves_only_health_and_metrics(start_cluster):
    cluster = start_cluster()
    node = cluster.add_node("--roles", "history")
    wait_until(lambda: cluster.get("/healthz", node=node).status == 200)
    assert b"kestrel_node_ready 1.0" in cluster.get("/metrics", node=node).body
    answer = cluster.send([event("e1")], node=node)
    assert answer.status == 404 and "gateway role" in answer.json()["detail"]


def test_an_expired_token_loses_its_streams_its_connections_and_its_offspring(shared_cluster):
    cluster, now = shared_cluster, this_minute()
    admin = cluster.post("/v1/tokens", {"kind": "admin", "name": "visitor", "expires_in": "15s"}).json()
    child = cluster.post("/v1/tokens", {"kind": "admin", "expires_in": "1d"}, token=admin["token"]).json()
    assert child["expires"] == admin["expires"] is not None
    headers = {"Authorization": f"Bearer {child['token']}", "Content-Type": "application/x-ndjson"}
    stream, sender, poller = (HTTPConnection(urlsplit(cluster.gateways[0]).netloc, timeout=60) for _ in range(3))

    def statuses():
        sender.request("POST", "/v1/events", json.dumps(event("e")), headers)
        poller.request("GET", f"/v1/counts?advertiser=a1&from={now - 60_000}&to={now}", headers=headers)
        return {reply.read() and reply.status for reply in (sender.getresponse(), poller.getresponse())}

    assert statuses() == statuses() == statuses() == {200}
    stream.request("GET", "/v1/counts/stream?advertiser=a1", headers=headers)
    last = stream.getresponse().read().split(b"\n\n")[-2]
    assert last.startswith(b"event: error\n") and b'"status":401' in last
    wait_until(lambda: statuses() == {401})
    listed = {each["id"]: each for each in cluster.get("/v1/tokens").json()["tokens"]}
    assert (listed[admin["id"]]["name"], listed[admin["id"]]["state"]) == ("visitor", "expired")
    assert listed[child["id"]]["issued_by"] == admin["id"]


@pytest.mark.parametrize(
    ("kind", "statuses"), [("analyst", [200, 200, 200, 403, 403]), ("finance", [200, 403, 403, 200, 200])]
)
def test_analysts_and_finance_may_do_only_their_jobs(shared_cluster, kind, statuses):
    cluster, token = shared_cluster, shared_cluster.post("/v1/tokens", {"kind": kind}).json()["token"]
    minutes = {"advertiser": "a1", "from": this_minute() - 60_000, "to": this_minute()}
    replies = [cluster.get(path, minutes, token=token) for path in ("/v1/counts", "/v1/log")]
    replies.append(cluster.get("/v1/epochs", token=token))
    replies.append(
        cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpm": "1", "cpc": "1"}, token=token)
    )
    replies.append(cluster.get("/v1/invoices", {"advertiser": "a1"}, token=token))
    assert [reply.status for reply in replies] == statuses
    other = "finance" if kind == "analyst" else "analyst"
    assert all(other in reply.json()["detail"] for reply in replies if reply.status == 403)
    others = cluster.post("/v1/tokens", {"kind": "admin"}, token=token), cluster.get("/v1/backup", token=token)
    assert [reply.status for reply in (*others, cluster.send([event("e")], token=token))] == [403, 403, 403]
