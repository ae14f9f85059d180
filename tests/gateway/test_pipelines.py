"""A request means the same whatever came before it on its connection, and whatever waits behind it."""

import select
import socket
import time

import pytest

from kestrel import limits, times
from kestrel.http.messages import Response
from kestrel.http.sockets import Socket
from kestrel.http.tokens import Kind
from tests.gateway.harness import TOKENS, eventually, request


def old(data: bytes) -> bytes:
    return data.replace(b"HTTP/1.1", b"HTTP/1.0", 1)


def test_an_old_request_behind_a_download_leaves_its_chunks_alone(web, site):
    client = web.connect().send(request("GET", "/v1/download?chunks=400"))
    assert client.read_head().headers["transfer-encoding"] == "chunked"
    client.send(old(request("GET", "/open")))
    eventually(lambda: web.do(lambda: [len(each.out._turns) for each in web.server.connections]) == [2])
    assert sum(map(len, iter(client.read_chunk, b""))) == 400 * 65_536
    assert client.read().body == b"hello"


def test_each_download_of_a_pipeline_is_framed_for_its_own_version(web):
    get = request("GET", "/v1/download")
    client = web.connect().send(get + old(request("GET", "/v1/download", Connection="keep-alive")) + get)
    assert ["transfer-encoding" in client.read().headers for _ in range(2)] == [True, False]


@pytest.mark.parametrize("path", ["/v1/echo", "/v1/direct"])
def test_an_old_request_with_chunks_closes_its_connection(web, path):
    head = old(request("POST", path, Connection="keep-alive", Transfer_Encoding="chunked"))
    client = web.connect().send(head + b"1\r\nx\r\n0\r\n\r\n" + request("GET", "/open"))
    assert (client.read().headers["connection"], client.is_ended()) == ("close", True)


@pytest.mark.parametrize("path", ["/v1/echo", "/v1/direct"])
@pytest.mark.parametrize("end", ["revoked", "expired"])
def test_an_upload_is_refused_if_its_token_ends_before_its_body_does(web, site, monkeypatch, path, end):
    token = TOKENS.mint(Kind.ADMIN, expires=(expires := times.now_ms() + 10**6))
    client = web.connect().send(request("POST", path, token=token, Transfer_Encoding="chunked") + b"1\r\nx\r\n")
    eventually(lambda: web.server.incoming_bytes)
    if end == "revoked":
        site.revoked.add(TOKENS.read(token).id)
    else:
        monkeypatch.setattr(times, "now_ms", lambda: expires)
    answer = client.send(b"0\r\n\r\n").read()
    assert (answer.status, end in answer.detail) == (401, True)
    assert client.call("POST", path, b"next").body == b"next"


@pytest.mark.parametrize("end", ["revoked", "expired"])
def test_a_stream_is_told_that_its_token_has_ended(web, site, monkeypatch, end):
    token = TOKENS.mint(Kind.ADMIN, expires=(expires := times.now_ms() + 10**6))
    client = web.connect().send(request("GET", "/v1/feed", token=token))
    assert (client.read_head().status, client.read_chunk()) == (200, b"first")
    if end == "revoked":
        site.revoked.add(TOKENS.read(token).id)
        web.do(web.server.enforce_revocations)
    else:
        monkeypatch.setattr(times, "now_ms", lambda: expires)
    last = b"".join(iter(client.read_chunk, b""))
    assert last.startswith(b"event: error\ndata: {") and b'"status":401' in last and end.encode() in last
    assert (site.feeds[0].closed, web.server.streams) == (True, 0)


def test_a_probe_with_a_late_body_is_not_remembered_without_it(web, site):
    site.api.route("GET", "/probed", site.hello, site.api._fixed["GET", "/open"].access, probe=lambda: None)
    client = web.connect().send(request("GET", "/probed", b"{}")[:-2])
    time.sleep(0.05)
    remembered = web.server.probes = type("Kept", (dict,), {"clear": lambda _: None})()
    assert (client.send(b"{}").read().body, remembered) == (b"hello", {})


def test_a_slow_but_steady_reader_is_not_taken_for_a_stalled_one(web, site, monkeypatch):
    async def large(_):
        return Response(bytes(20 << 20))

    monkeypatch.setattr(limits, "STALLED_READER_S", 3)
    site.api.route("GET", "/v1/large", large)
    client = web.connect()
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    assert client.send(request("GET", "/v1/large")).read_head().status == 200
    for _ in range(100):
        client.input.read(10_000)
        time.sleep(0.05)
    assert len(client.input.read((20 << 20) - 1_000_000)) == (20 << 20) - 1_000_000


def test_what_a_relay_takes_counts_although_the_kernel_has_no_room_for_more_yet():
    ours, relays = socket.socketpair()
    with ours, relays:
        ours.setblocking(False)
        (wrapped := Socket(ours)).unsent_bytes = (1 << 20) - ours.send(bytes(1 << 20))
        before = wrapped.untaken_bytes()
        relays.recv(1 << 16)
        assert not select.select([], [ours], [], 0)[1] and wrapped.untaken_bytes() < before
