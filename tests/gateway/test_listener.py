"""Crowds of new connections, and a lack of descriptors."""

import gc
import os
import resource
import socket
import sys
import time
from contextlib import ExitStack, closing, suppress

import pytest

from kestrel import limits
from kestrel.http import arrivals, listener, preconditions, sockets
from tests.gateway.harness import Client, eventually, request

HELLO = request("GET", "/open", token=None)


def test_a_crowd_of_clients_is_accepted_in_one_iteration_of_the_loop(web, monkeypatch):
    monkeypatch.setattr(web.server.arrivals, "accepting_s", lambda: 60)

    def connect():
        web.clients += [Client(web.port).send(HELLO[:1]) for _ in range(120)]
        web.server.listener._accept(*web.server.listener._sockets)
        return len(web.server.connections)

    assert web.do(connect) == 120


@pytest.fixture
def overdue(web, monkeypatch):
    """Every connection is open, its new request has waited too long, and there is no time to serve any."""
    monkeypatch.setattr(web.server, "_must_queue", lambda _: False)
    monkeypatch.setattr(web.server.arrivals, "_join", lambda _, take, *__: web.loop.call_soon(take, True))


@pytest.mark.parametrize(
    ("sent", "rest"),
    [
        (HELLO, b""),
        (request("HEAD", "/open"), b""),
        (request("POST", "/v1/echo", b"{}"), b""),
        (request("POST", "/v1/echo", b"{}")[:-1], b"}"),
        (HELLO + HELLO[:2], HELLO[2:]),
    ],
)
def test_a_refused_client_keeps_its_connection_and_its_place_in_the_input(web, overdue, monkeypatch, sent, rest):
    client = web.connect().send(sent)
    refusal = client.read_head() if sent.startswith(b"HEAD") else client.read()
    assert (refusal.status, refusal.headers["retry-after"]) == (429, "1")
    monkeypatch.delattr(web.server.arrivals, "_join")
    if rest.startswith(b"T "):
        assert client.send(rest).read().body == b"hello"
    assert client.send(rest * (rest == b"}") + HELLO).read().body == b"hello"


def test_a_refused_client_of_http_1_0_is_let_go(web, overdue):
    client = web.connect().send(b"GET /open HTTP/1.0\r\n\r\n")
    assert client.read().status == 429 and client.is_ended()


@pytest.fixture
def never_stalled(monkeypatch):
    """A crowd is sent while the server's loop is held. If that took 2 s, its writes would rightly get 503."""
    monkeypatch.setattr(preconditions, "STALLED_S", 600)


def test_the_oldest_of_a_crowd_are_refused_and_the_newest_served(web, never_stalled, monkeypatch):
    monkeypatch.setattr(arrivals, "REFUSE_AFTER_S", -1.0)
    monkeypatch.setattr(arrivals, "EARLIEST_REFUSAL_S", -1.0)
    monkeypatch.setattr(arrivals, "SLICE_S", 0.001)
    web.clients += (clients := [Client(web.port) for _ in range(400)])
    # All in one line, since newcomers have a turn of their own.
    eventually(lambda: sum(each._is_established for each in [*web.server.connections]) == 400)

    def send():
        for number, client in enumerate(clients):
            time.sleep(0.05 * (number == 300))  # The kernel dates input only to some milliseconds.
            client.send(request("POST", "/v1/echo", b"{}"))

    web.do(send)
    statuses = [client.read().status for client in clients]
    assert set(statuses) == {200, 429} and statuses[:100].count(429) > statuses[-100:].count(429)


def test_new_senders_behind_a_queue_are_refused_unopened(web, never_stalled, monkeypatch):
    monkeypatch.setattr(arrivals, "REFUSE_AFTER_S", -1.0)
    monkeypatch.setattr(arrivals, "EARLIEST_REFUSAL_S", -1.0)
    monkeypatch.setattr(arrivals, "SLICE_S", 0.001)
    web.do(lambda: web.clients.extend(Client(web.port).send(request("POST", "/v1/echo", b"{}")) for _ in range(400)))
    answers = [(answer.status, answer.headers["connection"]) for answer in (each.read() for each in web.clients)]
    assert {(200, "keep-alive"), (429, "close")} <= set(answers) and {status for status, _ in answers} == {200, 429}


def test_a_client_that_says_nothing_at_first_is_still_served(web):
    client = web.connect()
    eventually(lambda: web.server.connections)
    assert client.send(HELLO).read().body == b"hello"


def test_clients_leave_the_node_a_reserve_of_descriptors(web, monkeypatch):
    monkeypatch.setattr(sockets.resource, "getrlimit", lambda _: (4, 0))
    refusal = web.connect().send(HELLO).read()
    assert refusal.status == 429 and b"descriptor" in refusal.body and not web.server.connections


def test_a_client_is_refused_even_when_no_descriptor_is_left(web):
    gc.collect()  # A later collection would free the descriptors of earlier tests.
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with socket.socket() as client, ExitStack() as taken:
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(map(int, os.listdir("/proc/self/fd"))) + 20, limit[1]))
        taken.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limit)
        with suppress(OSError):
            while True:
                taken.callback(os.close, os.dup(client.fileno()))
        client.settimeout(20)
        client.connect(("127.0.0.1", web.port))
        client.sendall(HELLO)  # The kernel would keep a silent client for seconds, in which a descriptor may come free.
        refusal = client.recv(1000)
        assert refusal.startswith(b"HTTP/1.1 429 ") and b"descriptor" in refusal
    assert web.connect().send(HELLO).read().body == b"hello"


def test_a_client_that_sends_a_large_body_before_it_reads_gets_its_refusal(web, monkeypatch):
    monkeypatch.setattr(limits, "CONNECTIONS", 0)
    assert web.connect().call("POST", "/v1/direct", bytes(9 << 20)).status == 429


def test_the_kernel_holds_back_a_crowd_that_cannot_be_refused_in_time(web, monkeypatch):
    def backlog():
        info = web.server.listener._sockets[0].getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)
        return int.from_bytes(info[28:], sys.byteorder)  # tcpi_sacked

    def is_served_with(size):
        with closing(Client(web.port)) as client:
            assert client.send(HELLO).read().body == b"hello"
        return backlog() == size

    def connect():
        web.clients += [Client(web.port).send(HELLO) for _ in range(3)]
        eventually(lambda: listener._unaccepted(*web.server.listener._sockets) == 3)

    usual = backlog()
    web.do(connect)
    monkeypatch.setattr(listener, "_NARROW_BACKLOG", 17)
    with monkeypatch.context() as crowded:
        crowded.setattr(listener, "_unaccepted", lambda _: 5000)
        eventually(lambda: is_served_with(17))
    eventually(lambda: is_served_with(usual))
