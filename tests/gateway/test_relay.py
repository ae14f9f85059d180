"""TLS connections that the node serves itself, and those that it relays to a second server, with full buffers."""

import asyncio
import contextlib
import os
import random
import socket
import ssl
import time
from functools import partial
from itertools import cycle, pairwise

import pytest

from kestrel import limits
from kestrel.cluster.config import TlsFiles
from kestrel.http import frames, handover, server
from kestrel.http.handover import Handover
from kestrel.http.messages import Response
from kestrel.http.outbox import Outbox
from kestrel.http.shared import Mover
from kestrel.http.tls import Session
from kestrel.net.certificates import Certificates
from kestrel.times import uptime
from tests.gateway.conftest import Site
from tests.gateway.harness import TOKENS, eventually, request, running
from tests.launch.certificates import issue, make_certificates


class Pair:
    """A node with TLS, which leaves each GET to a serving process. Both run on one loop."""

    def __init__(self, files):
        self.certificates = Certificates(files, "127.0.0.1")
        self.node, self.serving = Site(self.certificates.server_context()), Site()
        self.trust = ssl.create_default_context(cafile=files.ca)
        self.serving.api.tokens, self.serving.server.is_relayed = TOKENS, True

    async def link(self):
        node, serving, (near, far) = self.node.server, self.serving.server, handover.pair()
        channel, self.channel = handover.pair()
        with (
            channel,
            self.channel,
            node.relay.reading(channel),
            contextlib.closing(Outbox(self.channel)) as serving.outbox,
            contextlib.closing(Handover(near, node.adopt)) as out,
            contextlib.closing(Handover(far, serving.adopt)) as back,
        ):
            serving.mover = Mover(lambda data: not data.startswith(b"GET "), back.send, only_reads=True)
            node.mover = Mover(lambda data: data.startswith(b"GET "), out.send, only_reads=False)
            await asyncio.Event().wait()

    def connect(self):
        return self.web.connect(self.trust)

    def holds(self):
        """Connections in the node, its relay and the serving process."""
        return len(self.node.server.connections), len(self.node.server.relay), len(self.serving.server.connections)


@pytest.fixture
def pair(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "_SWEEP_S", 0.02)
    pair = Pair(TlsFiles(**make_certificates(tmp_path)))
    jobs = pair.link, pair.node.read_batch, pair.serving.server.run
    with running(pair.node.api, *jobs, server=pair.node.server) as pair.web:
        eventually(lambda: pair.node.server.mover)
        yield pair


@pytest.mark.parametrize("path", ["/v1/echo", "/v1/direct"])
def test_bodies_of_any_size_pass_both_ways(pair, path):
    client = pair.connect()
    for size in 0, 1, 2, 3, 16_384, 32_768, 60_000, 131_072, 5_000_000, 7:
        body = os.urandom(size)
        assert client.call("POST", path, body).body == body
    assert pair.holds() == (1, 0, 0)
    assert len(client.call("GET", "/v1/download?chunks=300", Connection="close").body) == 300 * 65_536
    client.socket.suppress_ragged_eofs = False
    assert client.is_ended()
    client.close()
    eventually(lambda: pair.holds() == (0, 0, 0))


def test_a_sender_is_read_in_the_native_pass(pair):
    client = pair.connect()
    for number in range(5):
        assert client.call("POST", "/v1/direct", b"%d" % number).body == b"%d" % number
    assert len(pair.node.batch.sockets) == 1


def test_the_serving_process_knows_the_clients_address(pair):
    async def address(request):
        return Response(request.caller.address.encode())

    pair.serving.api.route("GET", "/v1/address", address)
    assert pair.connect().call("GET", "/v1/address").body == b"127.0.0.1"


def test_a_connection_that_comes_back_needs_no_relay_and_keeps_its_order(pair):
    client = pair.connect()
    for size in 1, 100_000, 3_000_000:
        body = os.urandom(size)
        assert client.call("GET", "/open").body == b"hello"
        eventually(lambda: pair.holds() == (0, 1, 1))
        client.send(request("GET", "/v1/download?chunks=1") + request("POST", "/v1/echo", body))
        assert len(client.read().body) == 65_536 and client.read().body == body
        eventually(lambda: pair.holds() == (1, 0, 0))


def test_a_write_waits_until_the_read_before_it_has_been_delivered(pair):
    client = pair.connect().send(request("GET", "/v1/download?chunks=100") + request("POST", "/v1/echo", b"last"))
    assert client.read_head().status == 200
    for _ in range(100):
        assert client.read_chunk() == b"x" * 65_536
        time.sleep(0.002)
    assert client.read_chunk() == b"" and client.read().body == b"last"


def test_a_client_that_does_not_read_holds_up_nobody_and_loses_nothing(pair):
    slow = pair.connect().send(request("GET", "/v1/download?chunks=1000"))
    eventually(lambda: any(connection.out.congested for connection in list(pair.serving.server.connections)))
    assert pair.connect().call("GET", "/open").body == b"hello"
    assert pair.serving.pulled < 1000
    assert len(slow.read().body) == 1000 * 65_536


def test_a_reader_that_has_stopped_is_dropped(pair, monkeypatch):
    monkeypatch.setattr(limits, "STALLED_READER_S", 0.1)
    pair.connect().send(request("GET", "/v1/download?chunks=1000"))
    eventually(lambda: pair.serving.pulled and pair.holds() == (0, 0, 0))


def test_a_refusal_reaches_a_client_that_is_still_sending(pair):
    client = pair.connect().send(request("POST", "/v1/echo", bytes(limits.BODY_BYTES + 1)))
    assert client.read().status == 413


@pytest.mark.parametrize("first", [request("GET", "/open"), request("POST", "/v1/echo", b"")])
def test_a_connection_too_many_gets_429_from_either_process(pair, monkeypatch, first):
    assert pair.connect().send(first).read().status == 200
    monkeypatch.setattr(limits, "CONNECTIONS", 1)
    assert "as many connections" in pair.connect().send(first).read().detail


@pytest.mark.parametrize("only_alert", [False, True])
def test_a_client_that_leaves_ends_its_stream(pair, only_alert):
    client = pair.connect().send(request("GET", "/v1/feed?advertiser=a"))
    assert client.read_head().status == 200 and client.read_chunk() == b"first"
    with contextlib.suppress(OSError):
        client.socket.unwrap() if only_alert else client.close()
    eventually(lambda: pair.serving.feeds[0].closed and pair.holds() == (0, 0, 0))


@pytest.mark.parametrize(("fresh_for_s", "arrives"), [(0.1, False), (600, True)])
def test_a_message_that_went_stale_while_the_node_stood_still_is_not_sent(pair, fresh_for_s, arrives):
    client = pair.connect().send(request("GET", "/v1/feed?advertiser=a"))
    assert client.read_head().status == 200 and client.read_chunk() == b"first"

    def write_and_stall():
        pair.serving.feeds[0].send(b"fresh", fresh_until=uptime() + fresh_for_s)
        time.sleep(2 * limits.TRANSIT_S)

    pair.web.do(write_and_stall)
    assert client.read_chunk() == b"fresh" if arrives else client.is_ended()


def test_a_client_that_is_slow_itself_still_gets_its_messages(pair, monkeypatch):
    client = pair.connect().send(request("GET", "/v1/feed?advertiser=a"))
    assert client.read_head().status == 200 and client.read_chunk() == b"first"
    pair.web.do(lambda: pair.serving.feeds[0].send(bytes(7 << 20)))
    pair.web.do(lambda: pair.serving.feeds[0].send(b"next", fresh_until=uptime()))
    time.sleep(2 * limits.TRANSIT_S)
    monkeypatch.setattr(limits, "TRANSIT_S", 600)  # From here on, the relay may be as slow as this machine.
    assert len(client.read_chunk()) == 7 << 20 and client.read_chunk() == b"next"


def open_feeds(pair, count):
    clients = []
    for _ in range(count):
        clients.append(client := pair.connect().send(request("GET", "/v1/feed?advertiser=a")))
        assert client.read_head().status == 200 and client.read_chunk() == b"first"
    return clients, pair.serving.feeds


def test_small_messages_of_streams_share_one_channel(pair):
    clients, feeds = open_feeds(pair, 3)
    before = {each: each.relayed_bytes for each in pair.serving.server.connections}
    pair.web.do(lambda: [feed.send(b"%d" % number) for number, feed in enumerate(feeds)])
    assert [client.read_chunk() for client in clients] == [b"0", b"1", b"2"]
    assert all(each.relayed_bytes == count for each, count in before.items())


@pytest.mark.parametrize("channel_bytes", [1 << 20, 70_000])
def test_messages_keep_their_order_whichever_way_they_take(pair, monkeypatch, channel_bytes):
    monkeypatch.setattr(limits, "TRANSIT_S", 600)
    pair.channel.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, channel_bytes)
    (clients, feeds), draw = open_feeds(pair, 12), random.Random(1)
    sent = {feed: [] for feed in feeds}

    def write():
        for feed in draw.choices(feeds, k=draw.choice([1, 20])):
            sent[feed].append(message := draw.randbytes(draw.choice([1, 100, 30_000, 30_000, 50_000])))
            feed.send(message)

    for _ in range(60):
        pair.web.do(write)
    pair.web.do(lambda: [(feed.send(b"last"), feed.close()) for feed in feeds])
    for client, messages in zip(clients, sent.values(), strict=True):
        assert list(iter(client.read_chunk, b"")) == [*messages, b"last"]


def test_a_stream_whose_client_does_not_read_becomes_congested_and_loses_nothing(pair, monkeypatch):
    monkeypatch.setattr(limits, "TRANSIT_S", 600)
    ([client], [feed]), count = open_feeds(pair, 1), 0
    while not feed.congested:
        pair.web.do(partial(feed.send, b"%30000d" % count))
        count += 1
        assert count < 2000
    assert [int(client.read_chunk()) for _ in range(count)] == [*range(count)]


def test_frames_of_the_shared_channel_return_to_their_places():
    draw = random.Random(1)
    for _ in range(300):
        own, shared, whole = b"", [], b""
        for frame in (draw.randbytes(draw.randint(1, 9)) for _ in range(12)):
            whole += frame
            if draw.random() < 0.5:
                own += frame
            else:
                shared.append((len(own), frame))
        merger, merged, at = frames.Merger(), b"", 0
        while shared or at < len(own):
            end = min(len(own), at + draw.randint(0, 12))
            while shared and (shared[0][0] < end or draw.random() < 0.5):
                merged += merger.shared(*shared.pop(0))
            merged, at = merged + merger.own(own[at:end]), end
        assert merged == whole


def test_frames_may_be_cut_anywhere():
    draw = random.Random(1)
    for _ in range(300):
        contents = [draw.randbytes(draw.choice([0, 1, 15, 16, 40])) for _ in range(8)]
        data, reader = b"".join(map(frames.undated, contents)), frames.FrameReader()
        cuts = [0, *sorted(draw.sample(range(1, len(data)), 20)), len(data)]
        pieces = [piece for a, b in pairwise(cuts) for piece, _ in reader.pieces(data[a:b], 0.0)]
        assert b"".join(pieces) == b"".join(contents)


def test_a_damaged_record_ends_only_its_connection(pair):
    sound, client = pair.connect(), pair.connect()
    assert client.call("POST", "/v1/echo", b"1").body == b"1"
    os.write(client.socket.fileno(), b"\x17\x03\x03\x00\x20" + bytes(32))
    assert client.is_ended() and sound.call("POST", "/v1/echo", b"2").body == b"2"


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_a_session_is_resumed_also_after_a_renewal(pair, tmp_path, version):
    pair.trust.maximum_version = version
    first = pair.connect()
    assert first.call("GET", "/open").body == b"hello"
    issue(tmp_path)
    pair.certificates.reload()
    raw = socket.create_connection(("127.0.0.1", pair.web.port), 30)
    with pair.trust.wrap_socket(raw, server_hostname="127.0.0.1", session=first.socket.session) as again:
        again.sendall(request("GET", "/open"))
        assert again.recv(100).startswith(b"HTTP/1.1 200") and again.session_reused


@pytest.mark.parametrize("greeting", [b"", b"\x16\x03", b"GET / HTTP/1.1\r\n\r\n"])
def test_a_handshake_that_fails_or_never_ends_is_dropped(pair, monkeypatch, greeting):
    monkeypatch.setattr(limits, "SLOW_REQUEST_S", 0.05)
    with socket.create_connection(("127.0.0.1", pair.web.port), 30) as client, client.makefile("rb") as answer:
        client.sendall(greeting)
        with contextlib.suppress(ConnectionResetError):
            assert b"HTTP" not in answer.read()
    assert pair.holds() == (0, 0, 0)


def test_handshakes_of_clients_that_have_left_hold_up_no_later_one(pair, monkeypatch):
    hello, greeted, greet = ssl.MemoryBIO(), [], Session.shake_hands
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname="localhost").do_handshake()
    monkeypatch.setattr(Session, "shake_hands", lambda self, data: greeted.append(self) or greet(self, data))

    def come_and_go(greeting):
        for _ in range(400):
            with socket.create_connection(("127.0.0.1", pair.web.port)) as client:
                client.sendall(greeting)

    pair.web.do(partial(come_and_go, hello.read()))
    assert pair.connect().call("GET", "/open").body == b"hello"
    assert len(set(greeted)) < 300


def test_a_handshake_that_has_been_answered_ends_at_once_while_new_ones_wait(pair):
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = pair.trust.wrap_bio(down, up, server_hostname="127.0.0.1")
    with socket.create_connection(("127.0.0.1", pair.web.port), 30) as client:
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                tls.do_handshake()
                break
            for byte in up.read():
                client.sendall(bytes([byte]))
            down.write(client.recv(1 << 16))
        handshakes = pair.node.server._handshakes
        for budget in handshakes._budget, handshakes._light_budget:
            pair.web.do(lambda budget=budget: setattr(budget, "rest_until", time.monotonic() + 600))
        client.sendall(up.read())
        eventually(lambda: pair.holds() == (1, 0, 0))


def test_output_that_finds_the_socket_full_is_encrypted_only_once(pair):
    client = pair.connect()
    assert client.call("POST", "/v1/echo", b"1").body == b"1"
    [served] = pair.node.server.connections
    raw, is_full = served.raw, cycle([True, False])

    class OftenFull:
        def __getattr__(self, name):
            return getattr(raw, name)

        def send(self, *given):
            if next(is_full):
                raise BlockingIOError
            return raw.send(*given)

    served.raw, body = OftenFull(), os.urandom(1 << 20)
    assert client.call("POST", "/v1/echo", body).body == body


def test_sessions_that_share_buffers_never_get_each_others_records(tmp_path):
    """Records are cut anywhere, and some sessions fail or end with input left over."""
    files, draw = TlsFiles(**make_certificates(tmp_path)), random.Random(1)
    context, trust = files.server_context(), ssl.create_default_context(cafile=files.ca)

    def converse(raw):
        up, down, session, body = ssl.MemoryBIO(), ssl.MemoryBIO(), Session(context, raw), draw.randbytes(40_000)
        client = trust.wrap_bio(down, up, server_hostname="127.0.0.1")
        with contextlib.suppress(ssl.SSLWantReadError):
            client.do_handshake()
        down.write(session.shake_hands(up.read())[0])
        yield
        client.do_handshake(), client.write(body[:100])
        down.write(session.shake_hands(up.read())[0])
        yield
        received = session.decrypt(b"")
        client.write(body[100:])
        while up.pending:
            received += session.decrypt(up.read(draw.randint(1, 20_000)))
            yield
        down.write(session.encrypt(body[:100]))
        assert received == body and client.read() == body[:100]
        if draw.random() < 0.5:
            with pytest.raises(ssl.SSLError):
                session.decrypt(b"\x17\x03\x03\x00\x20" + bytes(500))
        else:
            with contextlib.suppress(ssl.SSLWantReadError):
                client.unwrap()
            assert session.decrypt(up.read() + bytes(500)) == b""
        yield
        session.end()

    near, far = socket.socketpair()
    with near, far:
        talks = [converse(near) for _ in range(20)]
        while talks:
            if next(talk := draw.choice(talks), "over"):
                talks.remove(talk)
