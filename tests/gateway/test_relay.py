"""A relay between TLS clients and a plain server, with every buffer on the way filled."""

import contextlib
import os
import socket
import ssl
import threading
from functools import partial

import pytest

from kestrel import limits
from kestrel.cluster.config import TlsFiles
from kestrel.http import arrivals, relay
from kestrel.http.listener import Listener
from kestrel.http.relay import Relay, address_of
from tests.gateway.harness import Client, eventually, request, running
from tests.launch.certificates import make_certificates


class Relayed:
    def __init__(self, files):
        self.files, self.peers, self.ready = files, [], threading.Event()

    async def run(self):
        def deliver(inner):
            self.peers.append(address_of(inner))
            self.web.server.adopt(inner.dup())
            return True

        self.relay = Relay(self.files.server_context(), deliver)
        with contextlib.closing(
            Listener(self.relay.add, str.encode, arrivals.arrivals_on_running_loop(), bool)
        ) as listener:
            self.port = await listener.listen("127.0.0.1", 0)
            self.ready.set()
            await self.relay.run()

    def connect(self):
        self.web.clients.append(Client(self.port, ssl.create_default_context(cafile=self.files.ca)))
        return self.web.clients[-1]


@pytest.fixture(params=["at once", "in batches"])
def relayed(site, tmp_path, monkeypatch, request):
    if request.param == "in batches":
        monkeypatch.setattr(relay, "_CROWD", 0)
        monkeypatch.setattr(relay, "_BUSY_PER_S", -2)
    monkeypatch.setattr(relay, "_SWEEP_S", 0.02)
    front = Relayed(TlsFiles(**make_certificates(tmp_path)))
    with running(site.api, front.run) as front.web:
        front.web.server.half_closes = False
        front.ready.wait()
        yield front


def test_bodies_of_any_size_pass_both_ways_under_the_clients_address(relayed):
    client = relayed.connect()
    for size in 0, 1, 16_384, 32_768, 5_000_000, 7:
        body = os.urandom(size)
        assert client.call("POST", "/v1/echo", body).body == body
    assert len(client.call("GET", "/v1/download?chunks=300", Connection="close").body) == 300 * 65_536
    assert client.is_ended()
    assert relayed.peers == ["127.0.0.1"]
    client.close()
    eventually(lambda: not relayed.relay.connections and not relayed.web.server.connections)


def test_a_client_that_does_not_read_holds_up_nobody_and_loses_nothing(relayed, site):
    slow = relayed.connect().send(request("GET", "/v1/download?chunks=1000"))
    eventually(lambda: any(connection.out.congested for connection in list(relayed.web.server.connections)))
    assert relayed.connect().call("GET", "/open").body == b"hello"
    assert site.pulled < 1000
    assert len(slow.read().body) == 1000 * 65_536


def test_a_refusal_reaches_a_client_that_is_still_sending(relayed):
    client = relayed.connect().send(request("POST", "/v1/echo", bytes(limits.BODY_BYTES + 1)))
    assert client.read().status == 413


def test_a_client_that_leaves_ends_its_stream(relayed, site):
    client = relayed.connect().send(request("GET", "/v1/feed?advertiser=a"))
    assert client.read_head().status == 200
    client.close()
    eventually(lambda: site.feeds[0].closed and not relayed.relay.connections)


@pytest.mark.parametrize("greeting", [b"", b"\x16\x03", b"GET / HTTP/1.1\r\n\r\n"])
def test_a_handshake_that_fails_or_never_ends_is_dropped(relayed, monkeypatch, greeting):
    monkeypatch.setattr(limits, "SLOW_REQUEST_S", 0.05)
    with socket.create_connection(("127.0.0.1", relayed.port), 30) as client, client.makefile("rb") as answer:
        client.sendall(greeting)
        with contextlib.suppress(ConnectionResetError):
            assert b"HTTP" not in answer.read()
    eventually(lambda: not relayed.relay.connections)
    assert not relayed.peers


def test_handshakes_of_clients_that_have_left_hold_up_no_later_one(relayed, monkeypatch):
    monkeypatch.setattr(arrivals, "REFUSE_AFTER_S", -1.0)
    monkeypatch.setattr(arrivals, "_LONGEST_SLICE_S", 0.001)
    hello, greeted, greet = ssl.MemoryBIO(), [], Relay._greet
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname="localhost").do_handshake()
    monkeypatch.setattr(Relay, "_greet", lambda self, session: greeted.append(session) or greet(self, session))

    def come_and_go(greeting):
        for _ in range(400):
            with socket.create_connection(("127.0.0.1", relayed.port)) as client:
                client.sendall(greeting)

    relayed.web.do(partial(come_and_go, hello.read()))
    assert relayed.connect().call("GET", "/open").body == b"hello"
    assert len(set(greeted)) < 300
