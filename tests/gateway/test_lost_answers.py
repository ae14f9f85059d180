"""A write whose answer was lost takes effect once, and undoes nothing that came after it."""

import pytest

from kestrel.client.transport import Transport, _Left
from kestrel.errors import Conflict, Unconfirmed
from tests.cluster import wait_until
from tests.gateway.test_late_writes import DOLLARS, RATES, client, cluster, staged  # noqa: F401
from tests.serving.reading import MINUTE, ok, this_minute


@pytest.fixture(params=[Unconfirmed, _Left], ids=["broken", "moved"])
def lose_answer(request, monkeypatch):
    """Loses the answer of the next write that takes effect, after calling something."""
    read, waiting = Transport._read, []

    async def losing(transport, gateway, response):
        reply = await read(transport, gateway, response)
        if waiting and reply.status < 300 and response.method != "GET":
            waiting.pop()()
            raise request.param("the answer was lost")
        return reply

    monkeypatch.setattr(Transport, "_read", losing)
    yield waiting.append
    assert not waiting


def cases(staged):  # noqa: F811
    """A write, its correction, and where to read the result."""
    dated = {"from": this_minute() - 10 * MINUTE}

    def patch(**edit):
        return "PATCH", RATES, {"edits": [edit]}

    def settings(retention):
        return "POST", "/v1/settings", {"retention": retention, "cut": True}

    def draining(answer):
        return [node["name"] for node in answer["nodes"] if node.get("draining")]

    price = RATES, lambda answer: answer["cpc"]
    return [
        (("PUT", RATES, DOLLARS | {"cpc": "45.00"}), ("PUT", RATES, DOLLARS), *price),
        (patch(cpc="45.00"), patch(cpc="0.45"), *price),
        (patch(cpc="45.00", **dated), patch(cpc="0.45", **dated), f"{RATES}/history", lambda answer: answer["history"]),
        (("PATCH", RATES, {"tz": "Asia/Tokyo"}), ("PATCH", RATES, {"tz": "UTC"}), RATES, lambda answer: answer["tz"]),
        (settings("200d"), settings("400d"), "/v1/settings", lambda answer: answer["retention"]),
        (("POST", f"{staged}/pause"), ("POST", f"{staged}/resume"), staged, lambda answer: answer["state"]),
        (("POST", "/v1/nodes/n0/drain"), ("POST", "/v1/nodes/n0/undrain"), "/v1/status", draining),
    ]


def test_it_succeeds_alone_and_fails_after_a_correction(cluster, client, staged, lose_answer):  # noqa: F811
    client.set_rates("acme", DOLLARS)
    for first, correction, path, pick in cases(staged):
        seen = []

        def read(path=path, pick=pick):
            return pick(ok(cluster.get(path)))

        def correct(correction=correction, read=read, seen=seen):
            wrong = read()
            assert cluster.request(*correction).status < 300
            seen += wait_until(lambda: (now := read()) != wrong and [now], "the correction")

        before = read()
        lose_answer(lambda: None)
        client.call(*first)
        wait_until(lambda read=read, before=before: read() != before, first[1])
        lose_answer(correct)
        with pytest.raises(Conflict, match="while the answer to this one was lost"):
            client.call(*first)
        assert [read()] == seen, first


def test_an_order_is_not_made_twice(cluster, client, lose_answer):  # noqa: F811
    before = len(client.call("GET", "/v1/epochs")["epochs"])
    lose_answer(lambda: None)
    with pytest.raises(Conflict):
        client.call("POST", "/v1/epochs", {"note": "once", "activate": False})
    assert len(client.call("GET", "/v1/epochs")["epochs"]) == before + 1
