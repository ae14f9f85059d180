"""The tokens of readers and agencies, on every endpoint."""

import http.client
import re
from collections.abc import Callable
from contextlib import closing
from urllib.parse import quote, urlencode, urlsplit

import pytest

from tests.cluster import Cluster, wait_until
from tests.network.model import ADVERTISERS, History, Json
from tests.serving.reading import MINUTE, ok

ANY_TOKEN = {"GET /v1/token", "GET /v1/types"}
COUNTS = {"GET /v1/counts", "GET /v1/counts/stream", "GET /v1/views", "GET /v1/epoch-notes"}
RATES = {"GET /v1/advertisers/{advertiser}/rates", "GET /v1/advertisers/{advertiser}/rates/history"}
SPEND = {"GET /v1/spend", "GET /v1/spend/stream"}
FOR_READERS = ANY_TOKEN | COUNTS | SPEND | {"GET /v1/advertisers", "GET /v1/breakdown", "GET /v1/changes"}
FOR_CLIENTS = COUNTS | RATES | {"GET /v1/invoices", "GET /v1/advertisers/{advertiser}/budgets"}
ODD = ADVERTISERS[-1]


def issue(cluster: Cluster, **order: object) -> str:
    reply = cluster.post("/v1/tokens", order)
    assert reply.status == 201, reply.body
    return str(reply.json()["token"])


def status_of(cluster: Cluster, method: str, target: str, token: str, node: int) -> int:
    """It doesn't read the body, which may be endless."""
    with closing(http.client.HTTPConnection(urlsplit(cluster.gateways[node]).netloc, timeout=60)) as connection:
        connection.request(method, target, None if method == "GET" else b"{}", {"Authorization": f"Bearer {token}"})
        return connection.getresponse().status


def allowed(history: History, token: str, advertiser: str) -> set[str]:
    """The operations that need a token, and don't refuse this one when it asks about that advertiser."""
    found, paths = set(), ok(history.cluster.get("/openapi.json"))["paths"]
    for number, (path, methods) in enumerate(paths.items()):
        for method, operation in methods.items():
            given = history.past | {"advertiser": advertiser, "by": "campaign"}
            query = {each["name"] for each in operation["parameters"] if each["in"] == "query"} & given.keys()
            target = re.sub("{.*?}", "1", path.replace("{advertiser}", quote(advertiser, safe="")))
            target += "?" + urlencode({name: given[name] for name in query})
            if operation["security"]:
                status = status_of(history.cluster, method.upper(), target, token, number % 3)
                assert status in (200, 403, 404), (method, path, status)
                found |= set() if status == 403 else {f"{method.upper()} {path}"}
    assert len(paths) > 50
    return found


def test_a_reader_reads_counts_and_changes_nothing(history: History) -> None:
    cluster = history.cluster
    token = cluster.cli("token", "reader").stdout.strip()
    assert allowed(history, token, "a1") == FOR_READERS
    assert ok(cluster.get("/v1/counts", history.past | {"all": "true"}, token=token))["windows"]


@pytest.mark.parametrize(
    ("query", "status"),
    [
        ({"by": "advertiser,campaign,type,publisher,server,rule"}, 200),
        ({"by": "country", "where": "field.device:tv", "step": "hour"}, 200),
        *(({"by": name}, 403) for name in ("user", "field.user", "ip", "user_agent", "id", "time", "email", "price")),
        ({"by": "field.rule"}, 403),
        ({"by": "field.field.country"}, 403),
        ({"by": "advertiser", "where": "user:u1"}, 403),
        ({"by": "advertiser", "where": ["country:DE", "field.email:someone@example.org"]}, 403),
        ({"by": "advertiser", "where": "price:1.5", "progress": "true"}, 403),
        ({"by": "advertiser", "distinct": "user"}, 403),
    ],
)
def test_a_readers_breakdown_names_no_other_field(history: History, query: Json, status: int) -> None:
    reply = history.cluster.get(
        "/v1/breakdown", history.past | query, token=history.cluster.token("reader"), timeout=120
    )
    assert reply.status == status or (b'{"problem":' in reply.body and b'"status":%d' % status in reply.body), (
        reply.body
    )


def test_an_agency_may_do_what_each_of_its_advertisers_may(history: History) -> None:
    cluster = history.cluster
    token, by_id = cluster.cli("token", "agency", "a1", ODD, "a1").stdout.strip(), {"GET /v1/invoices/{id}"}
    for name in "a1", ODD:
        assert allowed(history, token, name) == allowed(history, cluster.token("advertiser", name), name)
    assert allowed(history, token, "a1") == ANY_TOKEN | FOR_CLIENTS | by_id
    assert allowed(history, token, "a2") == ANY_TOKEN | by_id
    assert ok(cluster.get("/v1/token", token=token))["advertisers"] == [ODD, "a1"]
    assert f"{ODD}, a1" in cluster.cli("token", "list").stdout
    for path in "/v1/counts", "/v1/counts/stream":
        span = history.past if path == "/v1/counts" else {}
        assert cluster.get(path, span, token=token).status == 422
        for each in token, cluster.token("advertiser", "a1"):
            assert cluster.get(path, span | {"all": "true"}, token=each).status == 403


def test_an_agency_finds_only_its_own_advertisers_invoices(history: History) -> None:
    cluster, statuses = history.cluster, {}
    token = issue(cluster, kind="agency", advertisers=["a3", "a4"])
    for name in "a4", "a5":
        ok(
            cluster.request(
                "PUT", f"/v1/advertisers/{name}/rates", {"currency": "USD", "cpm": "1", "from": history.past["from"]}
            )
        )
        invoice = ok(cluster.post("/v1/invoices", history.past | {"advertiser": name}))["id"]
        statuses[name] = cluster.get(f"/v1/invoices/{invoice}", token=token).status
    assert statuses == {"a4": 200, "a5": 404}


def test_a_repeated_poll_is_checked_from_the_first_time_on(history: History) -> None:
    """A serving process answers polls that it has seen before without a handler."""
    cluster = history.cluster
    names = ["a1", *(f"{number:0128}" for number in range(999))]
    token, statuses = issue(cluster, kind="agency", advertisers=names), []
    with closing(http.client.HTTPConnection(urlsplit(cluster.gateways[2]).netloc, timeout=60)) as connection:
        for name in "a2", "a2", "a1", "a1", "a1", "a2", "a2":
            query = urlencode({"advertiser": name, "from": history.now - MINUTE, "to": history.now})
            connection.request("GET", f"/v1/counts?{query}", headers={"Authorization": f"Bearer {token}"})
            (response := connection.getresponse()).read()
            statuses.append(response.status)
    assert statuses == [403, 403, 200, 200, 200, 403, 403]
    assert cluster.request("DELETE", f"/v1/tokens/{token.split('.')[2]}").status == 200
    wait_until(lambda: cluster.get(f"/v1/counts?{query}", token=token, node=2).status == 401, "the revocation")


@pytest.mark.parametrize(
    "order",
    [
        {"kind": "agency"},
        {"kind": "agency", "advertisers": []},
        {"kind": "agency", "advertisers": [""]},
        {"kind": "agency", "advertisers": [f"a{number}" for number in range(1001)]},
        {"kind": "agency", "advertiser": "a1", "advertisers": ["a1"]},
        {"kind": "reader", "advertisers": ["a1"]},
    ],
)
def test_a_bad_list_is_refused(history: History, order: Json) -> None:
    assert history.cluster.post("/v1/tokens", order).status == 422


def test_an_agencys_token_without_a_list_reads_nothing(history: History) -> None:
    reply = history.cluster.get(
        "/v1/counts", history.past | {"advertiser": "a1"}, token=history.cluster.token("agency")
    )
    assert reply.status == 401 and "no list" in reply.json()["detail"]


def test_an_agencys_list_is_deleted_once_its_token_has_ended(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--partitions", "1")

    def lists(node: int) -> dict[str, list[str]]:
        return {each["name"]: each["advertisers"] for each in ok(cluster.get("/v1/tokens", node=node))["tokens"]}

    valid = issue(cluster, kind="agency", advertisers=["a1"], name="valid", expires_in="1h")
    revoked = issue(cluster, kind="agency", advertisers=["a2"], name="revoked")
    issue(cluster, kind="agency", advertisers=["a3"], name="expired", expires_in="1s")
    ok(cluster.request("DELETE", f"/v1/tokens/{revoked.split('.')[2]}"))
    for node in range(3):
        wait_until(lambda node=node: lists(node) == {"valid": ["a1"], "revoked": [], "expired": []})
    cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    assert ok(cluster.get("/v1/token", token=valid))["advertisers"] == ["a1"]
    assert cluster.get("/v1/token", token=revoked).status == 401 and "ignoring a record" not in cluster.logs(1000)
