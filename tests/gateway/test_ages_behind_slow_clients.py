"""An answer that waits for room in its client's socket states the age at which it leaves."""

import asyncio
import gzip
import json
import socket
from types import SimpleNamespace

import pytest

from kestrel.http import frames, relay, sockets
from kestrel.http.messages import chunk_of
from tests.gateway.harness import eventually
from tests.gateway.test_relay import open_feeds, pair  # noqa: F401
from tests.gateway.test_relayed_ages import FORMS, STAMPED_AT
from tests.gateway.test_tls_as_plain import read_to_the_end

# ruff: noqa: F811

FILLER = bytes(10_000)
FRESH_UNTIL = STAMPED_AT + 2.75
"""Of an answer that states 500 ms."""


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(waited_s=0.0)
    for module in relay, sockets:
        monkeypatch.setattr(module, "uptime", lambda: STAMPED_AT + clock.waited_s)
    return clock


def behind_a_full_socket(pair, clock, waited_s, *contents):
    """The relay reads them at once, and then stands still. Returns the client."""

    def pass_on():
        link.raw.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        dated = [frames.header(len(content), FRESH_UNTIL) + content for content in contents]
        link.other.pass_on(b"".join([frames.undated(700 * chunk_of(FILLER)), *dated]))
        clock.waited_s = waited_s

    [client], _ = open_feeds(pair, 1)
    [link] = pair.node.server.relay._links.values()
    pair.web.do(pass_on)
    return client


def next_stamp(client):
    while (body := client.read_chunk()) == FILLER:
        pass
    answer = json.loads(body if body[:1] == b"{" else gzip.decompress(body))
    return answer["age_ms"], answer["stale"]


@pytest.mark.parametrize(("waited_s", "stamp"), [(0, (500, False)), (1.5, (2000, False)), (3, (3500, True))])
@pytest.mark.parametrize("form", FORMS)
def test_messages_that_the_relay_has_read_state_their_wait(pair, clock, form, waited_s, stamp):
    client = behind_a_full_socket(pair, clock, waited_s, *2 * [chunk_of(FORMS[form](500))])
    assert next_stamp(client) == next_stamp(client) == stamp


def test_so_does_one_of_a_batch_whose_socket_has_just_filled(pair, clock, monkeypatch):
    def with_room(clients, real=sockets.with_room):
        return real(clients) if clock.waited_s else set()

    [client], [feed] = open_feeds(pair, 1)
    [link] = pair.node.server.relay._links.values()
    for module in relay, sockets:
        monkeypatch.setattr(module, "with_room", with_room)
    pair.web.do(lambda: feed.send(FORMS["small"](500), fresh_until=FRESH_UNTIL))
    eventually(lambda: link.unsent_bytes)
    clock.waited_s = 1.5
    assert next_stamp(client) == (2000, False)


@pytest.mark.parametrize(("waited_s", "arrives"), [(1.5, True), (3, False)])
def test_an_answer_that_cannot_be_marked_is_not_sent_once_stale(pair, clock, waited_s, arrives):
    client = behind_a_full_socket(pair, clock, waited_s, answer := b"HTTP/1.1 304 Not Modified\r\n\r\n")
    pair.web.do(lambda: [link.other.close() for link in pair.node.server.relay._links.values()])
    assert read_to_the_end(client).endswith(answer) == arrives


@pytest.mark.parametrize("form", ["small", "large"])
async def test_without_tls_too(clock, form):
    class Plain(sockets.Socket):
        def on_congestion(self, congested):
            if not congested:
                self.end_output()

    ours, theirs = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with ours, theirs:
        plain, received = Plain(ours), b""
        while plain.send(FILLER):
            pass
        plain.write_pieces([FORMS[form](500)], FRESH_UNTIL)
        clock.waited_s = 1.5
        while more := await asyncio.get_running_loop().sock_recv(theirs, 1 << 20):
            received += more
    assert json.loads(received.lstrip(b"\0"))["age_ms"] == 2000
