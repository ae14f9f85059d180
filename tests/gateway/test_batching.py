"""Connections that are read in a batch behave like any other, with and without a linger."""

import select
import socket
import struct

import pytest

from kestrel import limits, times
from kestrel.http import _sockets
from kestrel.http.connection import Connection
from kestrel.http.sockets import Poller, Socket, unread_bytes
from kestrel.http.tokens import Kind
from kestrel.ingest.linger import Linger
from tests.gateway.harness import ADMIN, TOKENS, eventually, request
from tests.gateway.stage import Stage, event, ndjson


@pytest.fixture(params=[0.0, times.TICK_S], ids=["at once", "lingering"])
def stage(monkeypatch, request):
    monkeypatch.setattr(Linger, "update", lambda linger, *_: setattr(linger, "period_s", request.param))
    return Stage()


@pytest.fixture
def web(stage):
    with stage.running() as handle:
        yield handle


def is_batched(stage):
    return bool(stage.ingest.batch.sockets)


@pytest.fixture
def batched(web, stage):
    client = web.connect()
    assert [client.send(post(name)).read().status for name in ("first", "second")] == [200, 200]
    eventually(lambda: is_batched(stage))
    return client


def post(*ids):
    return request("POST", "/v1/events", ndjson(*map(event, ids)))


def test_requests_are_saved_in_order_whatever_their_size(batched, stage):
    sizes = [1, 3, 5000, 2, 40_000, 1]
    bodies = [[f"{number}-{index}" for index in range(size)] for number, size in enumerate(sizes)]
    for ids in bodies:
        assert batched.send(post(*ids)).read().json["saved"] == len(ids)
    assert stage.written[0] == ["first", "second", *(name for ids in bodies for name in ids)]


def test_a_sender_that_reconnects_needs_the_parser_only_once(batched, web, stage):
    assert web.connect().send(post("third")).read().status == 200
    eventually(lambda: len(stage.ingest.batch.sockets) == 2)


@pytest.fixture
def established(web, monkeypatch):
    """A connection that has outlived a sweep and sent nothing, and the requests that the parser sees from now on."""
    client, parsed, parse = web.connect(), [], Connection._parse
    eventually(lambda: web.server.connections)
    web.do(lambda: [each.check_time(web.server.now) for each in web.server.connections])
    monkeypatch.setattr(web.server.accepted_heads, "clear", lambda: None)
    other = web.connect()
    assert [other.send(post(name)).read().status for name in ("first", "second")] == [200, 200]
    monkeypatch.setattr(Connection, "_parse", lambda self, data: parsed.append(data) or parse(self, data))
    return client, parsed


def test_an_open_connection_with_a_head_that_was_just_accepted_needs_no_parser(established, stage):
    client, parsed = established
    assert [client.send(post(*ids)).read().json["saved"] for ids in ("a", "bc")] == [1, 2]
    assert not parsed and stage.written[0][2:] == [*"abc"]
    assert len({each.head.sender.connection for each in stage.ingest.batch.sockets.values()}) == 2


def test_an_accepted_head_does_not_outlast_its_token(established, web):
    web.server.api.revoked = lambda: {TOKENS.read(ADMIN).id}
    assert established[0].send(post("a")).read().status == 401


def test_an_accepted_head_with_more_input_behind_it_is_parsed(established, stage):
    client, parsed = established
    client.send(post("a") + post("b"))
    assert [client.read().json["saved"] for _ in range(2)] == [1, 1] and parsed


@pytest.mark.parametrize(("left_s", "unsent"), [(600, []), (-1, [(0, b"text")])])
def test_a_native_write_sends_nothing_after_its_deadline(left_s, unsent):
    ours, theirs = socket.socketpair()
    with ours, theirs:
        assert _sockets.write_answers([Socket(ours)], [b"text"], times.uptime() + left_s) == unsent
        assert unread_bytes(theirs) == (0 if unsent else 4)


def test_a_strained_node_asks_for_long_turns(batched, stage, monkeypatch):
    asked = []
    monkeypatch.setattr(Linger, "update", lambda linger, requests, work, senders, costly, now: asked.append(costly))
    stage.ingest.strain = lambda: 1.0
    assert batched.send(post("third")).read().status == 200 and asked[-1]


def test_a_socket_outlives_its_batch():
    """A node that stops closes the batch while answers are still to be written."""
    ours, theirs = socket.socketpair()
    with ours, theirs:
        member, batch, other = Socket(ours), Poller(), Poller()
        member.read_with(batch)
        batch.close()
        member.unsettled = True
        member.read_with(batch)
        member.read_with(other)
        member.read_with(batch)
        other.close()
        assert not batch.sockets and not other.sockets


def test_a_deep_pipeline_is_answered(batched):
    batched.send(b"".join(post(number) for number in range(200)))
    assert [batched.read().status for _ in range(200)] == [200] * 200


def test_a_socket_is_not_read_again_while_its_first_bytes_are_in_hand():
    """One pass asks the poller several times. A second reading would swap two polls, or drop a piece of a body."""
    ours, theirs = socket.socketpair()
    with ours, theirs, select.epoll() as poller:
        member, others = _sockets.Socket(), []
        member.descriptor = ours.fileno()
        poller.register(ours, select.EPOLLIN | select.EPOLLET)
        for piece in b"first", b"second":
            theirs.sendall(piece)
            _sockets.read_requests(poller.fileno(), {ours.fileno(): member}, 1000, [], [], others)
        assert others == [(member, b"first")] and member.unsettled
        assert ours.recv(100) == b"second"


def test_a_request_in_two_pieces_is_answered(batched, stage):
    whole = post("split")
    batched.send(whole[:-9])
    eventually(lambda: not is_batched(stage))
    assert batched.send(whole[-9:]).read().json["saved"] == 1


def test_another_kind_of_request_leaves_the_batch(web, batched, stage):
    assert batched.call("GET", "/v1/nothing").status == 404
    assert not web.do(lambda: is_batched(stage))


def test_a_client_that_closes_its_side_still_gets_its_answer(batched):
    batched.send(post("last")).socket.shutdown(socket.SHUT_WR)
    assert batched.read().json["saved"] == 1
    assert batched.is_ended()


@pytest.mark.parametrize("reset", [False, True])
def test_a_client_that_leaves_is_forgotten(web, batched, stage, reset):
    batched.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", reset, 0))
    batched.close()
    eventually(lambda: not web.server.connections and not is_batched(stage))


@pytest.mark.parametrize("body", [b"[", b" " * (2 * limits.MIB)], ids=["malformed", "large"])
def test_a_request_that_fails_or_goes_another_way_holds_up_no_later_one(batched, body):
    batched.send(request("POST", "/v1/events", body)).read()
    assert batched.send(post("later")).read().json["saved"] == 1


def test_answers_that_a_client_leaves_unread_arrive_whole_and_in_order(web, batched, stage):
    [connection] = web.server.connections
    connection.raw.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
    batched.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
    for number in range(60):
        written = len(stage.written[0])
        batched.send(post(*range(number % 3 + 1)))
        eventually(lambda written=written: len(stage.written[0]) > written)
    assert [batched.read().json["saved"] for _ in range(60)] == [1, 2, 3] * 20


def test_a_token_expires_at_once_for_a_batched_connection(web, stage, monkeypatch):
    expires = times.now_ms() + 3_600_000
    client, token = web.connect(), TOKENS.mint(Kind.INGEST, expires=expires)
    assert [client.call("POST", "/v1/events", ndjson(event(n)), token).status for n in range(3)] == [200] * 3
    eventually(lambda: is_batched(stage))
    monkeypatch.setattr(times, "now_ms", lambda: expires)
    assert client.call("POST", "/v1/events", ndjson(event(4)), token).status == 401


def hold(stage, client):
    """Sends a request, and returns once its answer is all that it lacks."""
    stage.paused.add("x")
    client.send(post("held-0"))
    eventually(lambda: stage.dispatcher.queued_bytes)


def test_requests_behind_one_in_a_batch_are_answered_after_it(web, batched, stage):
    hold(stage, batched)
    batched.send(request("GET", "/v1/nothing"))
    stage.move(0, "z")
    assert [batched.read().status for _ in range(2)] == [200, 404]


def test_a_client_in_a_batch_that_closes_its_side_still_gets_its_answer(batched, stage):
    hold(stage, batched)
    batched.socket.shutdown(socket.SHUT_WR)
    stage.move(0, "z")
    assert batched.read().json["saved"] == 1
    assert batched.is_ended()


def test_a_client_in_a_batch_is_told_to_avoid_the_gateway(web, batched, stage):
    hold(stage, batched)
    web.do(lambda: web.server.avoid(True))
    stage.move(0, "z")
    assert batched.read().json["saved"] == 1
    assert batched.is_ended()


def test_a_batch_does_not_keep_an_idle_connection_open(batched, monkeypatch):
    monkeypatch.setattr(limits, "IDLE_CONNECTION_S", 0.0)
    assert batched.is_ended()
