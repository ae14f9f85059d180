"""Under TLS a gateway keeps the promises of plain HTTP: after a stall, a half-close, and without descriptors."""

import contextlib
import fcntl
import socket
import ssl
import threading
import time

import pytest

from kestrel import limits
from kestrel.http import frames, listener, sockets
from kestrel.http.messages import Download, Response
from kestrel.http.preconditions import ABANDONED_S, STALLED_S
from kestrel.times import uptime
from tests.gateway.harness import PATIENCE_S, eventually, request
from tests.gateway.test_relay import open_feeds, pair  # noqa: F401

# ruff: noqa: F811


class HalfCloser:
    """A TLS client that can send its closing alert, and read on."""

    def __init__(self, pair):
        self.socket = socket.create_connection(("127.0.0.1", pair.web.port), PATIENCE_S)
        self.close = self.socket.close
        pair.web.clients.append(self)
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = pair.trust.wrap_bio(self.incoming, self.outgoing, server_hostname="127.0.0.1")
        self._complete(self.tls.do_handshake)

    def send(self, data, is_last=False):
        self.tls.write(data)
        if is_last:
            with contextlib.suppress(ssl.SSLWantReadError):
                self.tls.unwrap()
        self.socket.sendall(self.outgoing.read())
        return self

    def read(self):
        with contextlib.suppress(ssl.SSLZeroReturnError):
            return self._complete(lambda: self.tls.read(1 << 16))
        return b""

    def read_all(self):
        return b"".join(iter(self.read, b""))

    def _complete(self, step):
        while True:
            try:
                return step()
            except ssl.SSLWantReadError:
                if self.outgoing.pending:
                    self.socket.sendall(self.outgoing.read())
                if not (data := self.socket.recv(1 << 16)):
                    return b""
                self.incoming.write(data)


@contextlib.contextmanager
def stalled(pair, first=lambda: None):
    """The loop runs `first`, and stands still. Gives a function that waits until that counts as a stall."""
    began, over = threading.Event(), threading.Event()
    pair.web.loop.call_soon_threadsafe(lambda: (first(), began.set(), over.wait()))
    try:
        assert began.wait(PATIENCE_S)
        yield lambda: time.sleep(STALLED_S + 0.1)
    finally:
        over.set()


@pytest.mark.parametrize("behind", [b"", b"POST /v1/ec", request("POST", "/v1/direct", b"")])
def test_later_input_does_not_make_a_write_younger(pair, behind):
    client = HalfCloser(pair)
    assert client.send(request("POST", "/v1/echo", b"first")).read().endswith(b"first")
    with stalled(pair) as outlast:
        client.send(request("POST", "/v1/echo", b"late"))
        outlast()
        client.send(behind, is_last=not behind)
    assert client.read().startswith(b"HTTP/1.1 503 ")


def test_a_write_that_waits_behind_another_request_sees_its_client_leave(pair, monkeypatch):
    waiting = []
    monkeypatch.setattr(pair.node, "handle", lambda exchange, _: waiting.append(exchange))
    client = HalfCloser(pair).send(request("POST", "/v1/direct", b"") + request("POST", "/v1/echo", b"late"))
    eventually(lambda: waiting)
    client.socket.shutdown(socket.SHUT_WR)
    time.sleep(ABANDONED_S)
    pair.web.do(lambda: waiting[0].respond(Response()))
    assert b"could undo a later one" in client.read_all()


@pytest.mark.parametrize("first_bytes", [600_000, 7 << 20])
def test_a_slow_client_gets_no_message_that_went_stale_in_a_stall(pair, first_bytes):
    [client], [feed] = open_feeds(pair, 1)
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    pair.web.do(lambda: feed.send(bytes(first_bytes)))
    [link] = pair.node.server.relay._links.values()
    eventually(lambda: link.unsent_bytes)
    with stalled(pair, lambda: feed.send(b"fresh", fresh_until=uptime() + 1)) as outlast:
        outlast()
    pair.web.do(feed.close)
    assert b"fresh" not in read_to_the_end(client)


def test_nor_one_that_the_relay_had_already_taken(pair):
    [client], [feed] = open_feeds(pair, 1)
    [link] = pair.node.server.relay._links.values()

    def fill():
        while not link.unsent_bytes:
            link.write(bytes(10_000))
        link.other.pass_on(frames.header(5, uptime() + 1) + b"fresh")

    with stalled(pair, fill) as outlast:
        outlast()
    pair.web.do(feed.close)
    assert b"fresh" not in read_to_the_end(client)


def read_to_the_end(client):
    pieces = []
    with contextlib.suppress(ConnectionError, ssl.SSLError):
        pieces.extend(iter(client.input.read1, b""))
    return b"".join(pieces)


@pytest.mark.parametrize(("fresh_for_s", "arrives"), [(0, False), (600, True)])
def test_a_spooled_answer_keeps_its_deadline(pair, monkeypatch, fresh_for_s, arrives):
    async def chunks():
        yield b""
        yield b"rest"

    async def download(request):
        return Download(chunks(), stamp=lambda _: Response(b"fresh", fresh_until=uptime() + fresh_for_s))

    def write_and_stall(self, *arguments, write=sockets.Socket.write):
        write(self, *arguments)
        time.sleep(2 * limits.TRANSIT_S * self.is_relayed)

    pair.serving.api.route("GET", "/v1/stamped", download)
    monkeypatch.setattr(sockets.Socket, "write", write_and_stall)
    answer = read_to_the_end(pair.connect().send(request("GET", "/v1/stamped").replace(b"HTTP/1.1", b"HTTP/1.0")))
    assert answer.endswith(b"freshrest") if arrives else not answer


@pytest.mark.parametrize("kinds", ["e", "d", "g", "ge", "eg", "gdg"])
def test_a_client_that_has_finished_sending_gets_its_answers(pair, kinds):
    requests = {
        "e": request("POST", "/v1/echo", b"echo"),
        "d": request("POST", "/v1/direct", b"slow"),
        "g": request("GET", "/v1/download?chunks=20"),
    }
    answers = HalfCloser(pair).send(b"".join(map(requests.get, kinds)), is_last=True).read_all()
    assert answers.count(b"HTTP/1.1 200 ") + answers.count(b"could undo a later one") == len(kinds)
    assert answers.count(b"x" * 65_536) == 20 * kinds.count("g")
    eventually(lambda: pair.holds() == (0, 0, 0))


def test_a_client_beyond_the_descriptors_gets_429(pair, monkeypatch):
    def beyond(*arguments, accept=listener._next_client):
        with accept(*arguments) as client:
            descriptor = fcntl.fcntl(client, fcntl.F_DUPFD_CLOEXEC, 300)
        monkeypatch.setattr(sockets.resource, "getrlimit", lambda _: (descriptor * 4 // 3 - 1, 0))
        return socket.socket(fileno=descriptor)

    monkeypatch.setattr(listener, "_next_client", beyond)
    refusal = pair.connect().call("POST", "/v1/echo", b"")
    assert refusal.status == 429 and "descriptor" in refusal.detail
