"""An operator's request that was given up never undoes a later one."""

import asyncio
import json
import socket
import time
from types import SimpleNamespace
from unittest.mock import patch
from urllib.parse import urlsplit

import pytest

from kestrel.client import Access, Client
from kestrel.client.transport import Transport
from kestrel.errors import Outdated, Unavailable
from kestrel.http.preconditions import STALLED_S, Precondition, Stalls
from kestrel.http.server import Server
from tests.cluster import wait_until

RATES = "/v1/advertisers/acme/rates"
DOLLARS = {"currency": "USD", "cpc": "0.45"}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster("--partitions", "1", "--gone-after", "10m")


@pytest.fixture
def client(cluster):
    with Client(Access.from_dir(cluster.dir), timeout=120) as client:
        yield client


@pytest.fixture(scope="module")
def staged(cluster):
    start = (time.time_ns() // 60_000_000_000 - 600) * 60_000
    order = {"rules": {"block_publishers": ["p7"]}, "replay_from": start, "activate": False}
    with Client(Access.from_dir(cluster.dir), timeout=120) as client:
        path = f"/v1/epochs/{client.call('POST', '/v1/epochs', order)['epoch']}"
        wait_until(lambda: client.call("GET", path)["state"] == "staged")
    return path


def pairs(staged):
    """A write that is given up, and the later one that it would undo. Most of those change nothing."""
    return [
        (("PUT", RATES, DOLLARS | {"cpc": "45.00"}), ("PUT", RATES, DOLLARS)),
        (("PATCH", RATES, {"edits": [{"cpc": "45.00"}]}), ("PATCH", RATES, {"edits": [{"cpc": "0.45"}]})),
        (("POST", "/v1/settings", {"retention": "35d", "cut": True}), ("POST", "/v1/settings", {"retention": "400d"})),
        (("POST", f"{staged}/pause", None), ("POST", f"{staged}/resume", None)),
        (("POST", f"{staged}/activate", None), ("POST", f"{staged}/resume", None)),
        (("POST", f"{staged}/cancel", None), ("POST", f"{staged}/resume", None)),
        (("POST", "/v1/nodes/n0/drain", None), ("POST", "/v1/nodes/n0/undrain", None)),
        (
            ("POST", "/v1/epochs", {"add": {"block_users": ["u"]}}),
            ("POST", "/v1/epochs", {"note": "n", "activate": False}),
        ),
    ]


def assert_nothing_was_undone(client, staged):
    assert client.call("GET", RATES)["cpc"] == "0.45"
    assert client.call("GET", "/v1/settings")["retention"] == "400d"
    assert client.call("GET", staged)["state"] == "staged"
    assert [each["epoch"] for each in client.call("GET", "/v1/epochs")["epochs"] if each["activated"]] == [1]
    assert not [node for node in client.call("GET", "/v1/status")["nodes"] if node.get("draining")]


def test_a_write_that_names_a_version_is_void_after_any_later_one(cluster, client, staged):
    client.set_rates("acme", DOLLARS)
    for late, later in pairs(staged):
        asked = cluster.request(*late, headers={"If-Version": "?"})
        assert asked.status == 412, (late, asked.body)
        client.call(*later)
        with pytest.raises(Outdated):
            client.call(*late, version=asked.json()["version"])
    assert_nothing_was_undone(client, staged)
    assert cluster.request("PUT", RATES, DOLLARS, headers={"If-Version": "soon"}).status == 422


def test_an_epoch_without_a_stored_order_can_be_resumed_again_and_again(cluster):
    assert [cluster.post("/v1/epochs/1/resume").status for _ in range(2)] == [200, 200]


def test_every_copy_that_the_client_sent_is_void_afterwards(cluster, client, monkeypatch):
    sent, exchange = [], Transport.exchange
    monkeypatch.setattr(Transport, "exchange", lambda *given: sent.append(given[1]) or exchange(*given))
    client.set_rates("copied", DOLLARS | {"cpc": "45.00"})
    client.set_rates("copied", DOLLARS)
    for each in sent:
        assert cluster.request(each.method, each.path, each.body, headers=each.headers).status == 412


def post(address, token, method, path, body):
    connection, data = socket.create_connection(address, 60), b"" if body is None else json.dumps(body).encode()
    head = (
        f"{method} {path} HTTP/1.1\r\nHost: k\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(data)}\r\n\r\n"
    )
    connection.sendall(head.encode() + data)
    return connection


def status_of(connection):
    with connection, connection.makefile("rb") as answer:
        return int(answer.readline().split()[1])


def test_a_half_closed_connection_still_writes(cluster):
    url = urlsplit(cluster.gateways[0])

    def write():
        connection = post((url.hostname, url.port), cluster.admin_token, "PUT", "/v1/advertisers/half/rates", DOLLARS)
        connection.shutdown(socket.SHUT_WR)
        return status_of(connection) == 200

    wait_until(write)


def test_an_overdue_new_connections_write_is_parsed_after_a_stall_unless_it_has_events():
    """Bug 2473."""
    clock, opened, refused = Clock(), [], []
    server = SimpleNamespace(stalls=clock.stalls, _is_crowded=bool, _open=lambda _, first, **__: opened.append(first))
    server.listener = SimpleNamespace(refuse=lambda *_, **__: refused.append(True))
    with socket.socket() as client, patch("kestrel.http.server.waited_s", lambda _: 2.5):
        Server._take_queued(server, client, b"POST /v1/epochs ", True)
        clock.now += 2.5
        for first in b"POST /v1/events ", b"POST /v1/settings ":
            Server._take_queued(server, client, first, True)
    assert (opened, len(refused)) == ([b"POST /v1/settings "], 2)


def test_a_write_without_a_version_is_refused_after_a_stall(cluster, client, staged):
    client.set_rates("acme", DOLLARS)
    url, token = urlsplit(cluster.gateways[2]), ("POST", "/v1/tokens", {"kind": "admin"})
    cluster.pause(2)
    try:
        writes = [*(late for late, _ in pairs(staged)), token, ("POST", "/v1/partitions/0/trust-disks", None)]
        waiting = [post((url.hostname, url.port), cluster.admin_token, *late) for late in writes]
        sent_at = time.monotonic()
        with Client(cluster.gateways[:2], cluster.admin_token, timeout=120) as elsewhere:
            for _, later in pairs(staged):
                elsewhere.call(*later)
        wait_until(lambda: time.monotonic() > sent_at + STALLED_S + 0.1)
    finally:
        cluster.resume(2)
    assert list(map(status_of, waiting)) == [503] * len(writes)
    cluster.wait_healthy()
    assert_nothing_was_undone(client, staged)


class Clock:
    def __init__(self):
        self.now, self.stalls = 0.0, Stalls(lambda: self.now)
        self.run(1)

    def run(self, seconds):
        for _ in range(round(seconds * 10)):
            self.stalls.total_s()
            self.now += 0.1

    def request(self, waited_s=0.0, is_exact=True, has_left=False):
        return Precondition(None, self.stalls, waited_s, is_exact, lambda: has_left)


def test_a_stall_counts_from_arrival_until_the_version_is_read():
    clock = Clock()
    begun = clock.request()
    clock.run(30)
    begun.require(1, "it")
    clock.now += 5
    for late in begun, clock.request(waited_s=3), clock.request(is_exact=False):
        with pytest.raises(Unavailable, match="stalled"):
            late.require(1, "it")
    clock.request(waited_s=0.1).require(1, "it")
    clock.run(1.5)
    clock.request(is_exact=False).require(1, "it")


def test_short_stalls_in_close_succession_count_as_a_long_one():
    clock = Clock()
    for rest_s, counts in (1, False), (30, False), (0.2, True):
        clock.run(rest_s)
        clock.now += 1.6
        assert (clock.stalls.woke_at() == clock.now) == counts


def test_a_write_whose_client_has_left_needs_no_stall_to_be_late():
    clock = Clock()
    abandoned = clock.request(has_left=True)
    abandoned.require(1, "it")
    clock.run(1)
    with pytest.raises(Unavailable):
        abandoned.require(1, "it")


async def test_a_write_that_has_waited_sees_a_close_that_lay_behind_its_body():
    closed = asyncio.Event()
    precondition = Precondition(None, Stalls(), 0.6, False, closed.is_set)
    asyncio.get_running_loop().call_later(0.05, closed.set)
    await precondition.await_close()
    with pytest.raises(Unavailable):
        precondition.require_fresh()
