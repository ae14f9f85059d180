"""A refused sender's next long bodies stay in the kernel until they are served or refused."""

import socket
import struct
from unittest.mock import patch

import pytest

from kestrel import limits
from kestrel.http import connection, unread
from kestrel.ingest import bulk
from tests.gateway import test_bulk
from tests.gateway.harness import ADMIN, TOKENS, eventually, request
from tests.gateway.test_bulk import body, post, shut_window

SHORT, LONG = 40, 300
stage = test_bulk.stage
pytestmark = pytest.mark.parametrize("stage", ["plain"], indirect=True)


def unread_ones(stage):
    return [*stage.server.long_bodies.sockets.values()]


def refused_client(stage):
    client, before = stage.connect(), len(unread_ones(stage))
    with shut_window():
        assert [client.send(post("refused", LONG)).read().status for _ in range(2)] == [429] * 2
    eventually(lambda: len(unread_ones(stage)) > before)
    return client


def ids(name, events):
    return [f"{name}{number}" for number in range(events)]


def test_they_are_refused_without_being_read(stage, monkeypatch):
    client, inputs, take = refused_client(stage), [], connection.Connection.on_input
    monkeypatch.setattr(connection.Connection, "on_input", lambda *given: inputs.append(1) or take(*given))
    with shut_window():
        answers = [client.send(post("refused", events)).read() for events in (LONG, LONG + 1, 3 * LONG)]
    assert {(answer.status, answer.headers["retry-after"]) for answer in answers} == {(429, "1")} and not inputs
    assert client.send(post("saved", LONG)).read().json["saved"] == LONG
    assert stage.written[2] == ids("saved", LONG)


@pytest.mark.parametrize("events", [SHORT, LONG])
@pytest.mark.parametrize("cut", [20, 400, -1])
def test_one_that_comes_in_parts_and_those_behind_it_keep_their_order(stage, events, cut):
    client, first = refused_client(stage), post("first", events)
    client.send(first[:cut])
    eventually(lambda: not unread_ones(stage))
    client.send(first[cut:] + post("second", 1) + request("GET", "/nowhere") + post("third", 1))
    assert [client.read().status for _ in range(4)] == [200, 200, 404, 200]
    assert stage.written[2] == [*ids("first", events), "second0", "third0"]


def test_a_request_inside_a_body_that_was_refused_unread_is_not_carried_out(stage):
    client, inner = refused_client(stage), post("inner", 1)
    with shut_window():
        assert client.send(request("POST", "/v1/events", inner * 400).removesuffix(inner * 400)).read().status == 429
    [served] = stage.server.connections
    client.send(inner)
    eventually(lambda: served.unwanted_bytes == 399 * len(inner))
    assert client.send(inner * 399 + post("outer", 1)).read().status == 200
    assert stage.written[2] == ["outer0"]


def test_a_sender_that_resets_while_it_waits_harms_no_other(stage):
    leaving, staying = refused_client(stage), refused_client(stage)
    with shut_window(), patch.object(bulk, "REFUSE_AFTER_S", 60):
        leaving.send(post("left", LONG)[: 60 * limits.KIB])
        eventually(lambda: any(each.waiting for each in unread_ones(stage)))
        leaving.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        leaving.close()
    assert staying.send(post("stayed", SHORT)).read().json["saved"] == SHORT
    assert stage.written[2] == ids("stayed", SHORT)


def test_a_sender_that_has_set_a_deadline_is_never_left_unread(stage):
    client, hurried = stage.connect(), request("POST", "/v1/events?wait=20s", body("refused", LONG))
    with shut_window():
        assert [client.send(hurried).read().status for _ in range(3)] == [429] * 3
    assert not unread_ones(stage)


def test_a_lack_of_memory_ends_only_that_connection(stage):
    """Bug 1751. An error in the loop's callback would end the node."""

    def peek(client, most, real=unread.peek):
        if real(client, most):  # The other connection may still be dropping its refused body.
            raise MemoryError
        return b""

    failing, staying = refused_client(stage), refused_client(stage)
    with patch.object(unread, "peek", peek):
        assert failing.send(post("failed", LONG)[:1000]).is_ended()
    assert staying.send(post("stayed", LONG)).read().json["saved"] == LONG


@pytest.mark.parametrize("is_waiting", [False, True])
def test_an_unread_body_does_not_outlast_its_token(stage, is_waiting):
    client, sent = refused_client(stage), post("revoked", LONG)
    with shut_window(), patch.object(bulk, "REFUSE_AFTER_S", 60):
        client.send(sent[: 1000 * is_waiting])
        eventually(lambda: unread_ones(stage)[0].waiting == is_waiting)
        stage.api.revoked = lambda: {TOKENS.read(ADMIN).id}
        stage.web.do(stage.server.enforce_revocations)
    assert client.send(sent[1000 * is_waiting :]).read().status == 401 and not stage.written[2]
