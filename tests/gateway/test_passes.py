"""The native passes give the same results on the loop and beside it, in plain HTTP and under either kind of TLS."""

import contextlib
import os
import select
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from kestrel.cluster.config import TlsFiles
from kestrel.counting.decode import Router
from kestrel.http import _sockets, beside, sockets, tls
from kestrel.http.sockets import Decoding
from kestrel.ingest.endpoint import Ingest
from tests.counting.fuzz import mutate
from tests.gateway.harness import ADMIN, TOKENS, eventually, request
from tests.gateway.stage import Stage, event, ndjson
from tests.launch.certificates import make_certificates

BEFORE, AFTER = b"POST / HTTP/1.1\r\nContent-Length: ", b"\r\n\r\n"
SEEDS = int(os.environ.get("PASS_SEEDS", 8))
"""`tests.counting.fuzz` asks for more, under the sanitizers."""


@pytest.fixture(scope="module")
def contexts(tmp_path_factory):
    files = TlsFiles(**make_certificates(tmp_path_factory.mktemp("tls")))
    server = files.server_context()
    server.set_ecdh_curve("prime256v1")
    return server, ssl.create_default_context(cafile=files.ca)


@pytest.fixture(params=["plain", "native TLS", "TLS in Python"])
def security(request, contexts, monkeypatch):
    monkeypatch.setattr(tls, "IS_NATIVE", tls.IS_NATIVE and request.param == "native TLS")
    return (None, None) if request.param == "plain" else contexts


@pytest.fixture(params=[False, True], ids=["on the loop", "beside it"])
def wake(request):
    descriptor = os.eventfd(0)
    yield descriptor if request.param else -1
    os.close(descriptor)


class Sender(_sockets.Socket):
    """The server's socket, and the client at its other end."""

    def __init__(self, security, cleanup):
        self.raw, self.theirs = map(cleanup.enter_context, socket.socketpair())
        self.descriptor, self.before, self.after, self.form = self.raw.fileno(), BEFORE, AFTER, "lines"
        self.client, self.up, self.down = None, ssl.MemoryBIO(), ssl.MemoryBIO()
        if security[0]:
            self.tls = tls.Session(security[0], self.raw)
            self.client = security[1].wrap_bio(self.down, self.up, server_hostname="127.0.0.1")
            for _ in range(3):
                with contextlib.suppress(ssl.SSLWantReadError):
                    self.client.do_handshake()
                self.down.write(self.tls.shake_hands(self.up.read())[0])
            assert self.tls._is_attached == tls.IS_NATIVE

    def on_the_wire(self, data):
        return data if self.client is None else (self.client.write(data), self.up.read())[1]

    def answer(self):
        received = self.theirs.recv(1 << 16, socket.MSG_DONTWAIT)
        return received if self.client is None else (self.down.write(received), self.client.read(1 << 16))[1]


def read(poller, senders, wake, router=None, room=0, most_bytes=1 << 30):
    """Returns the requests that were decoded with their counts, the other requests, and any other input."""
    lists, direct = ([], [], []), Decoding(router, "zipped", room, [], [], [])
    arguments = poller.fileno(), {each.descriptor: each for each in senders}, most_bytes, *lists, *direct
    if wake < 0:
        _sockets.read_requests(*arguments)
    else:
        running, _ = _sockets.read_beside(*arguments, wake, 100)
        os.eventfd_read(wake)
        for unread in _sockets.finish(running):
            poller.modify(unread.descriptor, select.EPOLLIN | select.EPOLLET)
            unread.unsettled = False
    return dict(zip(direct.exchanges, direct.counts, strict=True)), dict(zip(*lists[:2], strict=True)), dict(lists[2])


def write(senders, answers, wake):
    if wake < 0:
        return _sockets.write_answers(senders, answers)
    running, untried = _sockets.write_beside(senders, answers, float("inf"), wake)
    os.eventfd_read(wake)
    return untried + _sockets.finish(running)


@pytest.fixture
def crowd(security):
    with contextlib.ExitStack() as cleanup, select.epoll() as poller:
        senders = [Sender(security, cleanup) for _ in range(20)]
        for each in senders:
            poller.register(each.descriptor, select.EPOLLIN | select.EPOLLET)
        yield poller, senders


def post(body):
    return b"%b%d%b%b" % (BEFORE, len(body), AFTER, body)


def is_valid(body):
    """Whether a router takes all its events as they are."""
    events, rejected, flawed = Router(3)._router.add(body, False)
    return body.startswith(b"{") and bool(events) and not rejected and not flawed


def test_a_pass_decodes_exactly_the_valid_bodies_and_as_the_router_does(crowd, wake):
    poller, senders = crowd
    for seed in range(SEEDS):
        draw, router, reference = Random(seed), Router(3), Router(3)
        bodies = {}
        for each in senders:
            body = ndjson(*(event(draw.random(), draw.randrange(3)) for _ in range(draw.choice([0, 1, 30, 400]))))
            bodies[each] = mutate(draw, body) if draw.random() < 0.5 else body
            each.form = draw.choice(["lines", "lines", "zipped"])
            each.theirs.sendall(each.on_the_wire(post(bodies[each])))
        decoded, whole, others = read(poller, senders, wake, router, 1 << 30)
        assert decoded.keys() == {each for each in senders if each.form == "lines" and is_valid(bodies[each])}, seed
        assert whole == {each: body for each, body in bodies.items() if each not in decoded} and not others, seed
        assert decoded == {each: reference.add(bodies[each], False)[0] for each in decoded}, seed
        assert router.drain() == reference.drain(), seed
        answers = [draw.randbytes(draw.randint(1, 2000)) for _ in senders]
        assert write(senders, answers, wake) == []
        assert [each.answer() for each in senders] == answers and not any(each.waiting for each in senders)


def test_input_that_is_cut_or_damaged_is_never_taken_for_other_input(crowd, wake):
    poller, senders = crowd
    for seed in range(SEEDS):
        draw = Random(seed)
        sent = {each: mutate(draw, post(draw.randbytes(draw.choice([5, 9000, 40_000])))) or b"x" for each in senders}
        left, received = {each: each.on_the_wire(data) for each, data in sent.items()}, dict.fromkeys(senders, b"")
        while any(left.values()):
            for each, data in left.items():
                each.theirs.sendall(data[: (cut := draw.choice([0, 1, 5, 3000, 50_000]))])
                left[each], each.waiting = data[cut:], False
            _, whole, others = read(poller, senders, wake)
            for each in *whole, *others:
                received[each] += post(whole[each]) if each in whole else others[each]
        assert received == sent, seed
    for each in senders:
        each.waiting, records = False, bytearray(each.on_the_wire(post(b"x" * 100)))
        records[draw.randrange(5, len(records))] ^= 1
        each.theirs.sendall(records)
    if senders[0].client is not None:
        assert read(poller, senders, wake) == ({}, {}, dict.fromkeys(senders))


def test_what_does_not_fit_is_left_undecoded_or_unread(crowd, wake):
    (poller, senders), body = crowd, ndjson(event("a"))
    for each in senders:
        each.theirs.sendall(each.on_the_wire(post(body)))
    decoded, whole, _ = read(poller, senders, wake, Router(3), room=5000, most_bytes=10_000)
    assert (len(decoded), len(whole)) == (3, 2)
    assert read(poller, senders, wake)[1].keys() == {*senders} - {*decoded, *whole}


def test_requests_are_listed_in_the_order_of_their_events_whichever_way_each_is_decrypted(contexts, wake, monkeypatch):
    """Bug 1583. A session stays with Python if OpenSSL lacks the memory to attach it."""
    with contextlib.ExitStack() as cleanup, select.epoll() as poller:
        senders, router, is_native = [], Router(1), tls.IS_NATIVE
        for number in range(4):
            monkeypatch.setattr(tls, "IS_NATIVE", is_native and number % 2 == 1)
            senders.append(each := Sender(contexts, cleanup))
            poller.register(each.descriptor, select.EPOLLIN | select.EPOLLET)
            each.theirs.sendall(each.on_the_wire(post(ndjson(event(str(number))))))
        listed = [str(senders.index(each)) for each in read(poller, senders, wake, router, 1 << 30)[0]]
    assert router.drain_columns()[0].to_arrow()["id"].to_pylist() == listed and len(listed) == 4


def test_a_router_that_is_lent_to_a_thread_refuses_other_use():
    router = Router(3)
    lent = router.lend()
    with pytest.raises(RuntimeError):
        router.drain()
    del lent
    assert router.drain() == []


@pytest.fixture
def stage(security, monkeypatch):
    """All passes run beside the loop."""
    monkeypatch.setattr(beside.SpareCores, "would_help", lambda _: True)
    monkeypatch.setattr(sockets, "LEAST_SOCKETS", 0)
    return Stage(security[0])


def send(client, *events):
    return client.send(request("POST", "/v1/events", ndjson(*events))).read()


def batched(web, stage, trust):
    known, client = len(stage.ingest.batch.sockets), web.connect(trust)
    assert [send(client, event("first", 2)).status for _ in range(2)] == [200, 200]
    eventually(lambda: len(stage.ingest.batch.sockets) > known)
    return client


def test_a_usual_request_takes_no_python_call_of_its_own(stage, security, monkeypatch):
    with stage.running() as web:
        client, decode, decoded = batched(web, stage, security[1]), Router.add, []
        monkeypatch.setattr(Router, "add", lambda *given: decoded.append(given) or decode(*given))
        assert send(client, event("a"), event("b")).json["saved"] == 2
        assert not decoded
        answer = send(client, event("c"), {"id": "d"}).json
        assert (answer["saved"], answer["rejected"][0]["index"]) == (1, 1)
    assert stage.written[0] == ["a", "b", "c"]


def test_senders_that_pipeline_or_leave_get_each_event_saved_once_and_in_order(stage, security):
    def converse(number):
        client, draw, saved = clients[number], Random(number), []
        for turn in range(15):
            ids = [f"{number} {turn} {index}" for index in range(draw.choice([1, 1, 3]))]
            for each in ids:
                client.send(request("POST", "/v1/events", ndjson(event(each))))
            assert [client.read().json["saved"] for _ in ids] == [1] * len(ids)
            saved += ids
        client.send(request("POST", "/v1/events", ndjson(event("last", 1)))).close()
        return saved

    with stage.running() as web, ThreadPoolExecutor(8) as pool:
        clients = [batched(web, stage, security[1]) for _ in range(8)]
        for number, saved in enumerate(pool.map(converse, range(8))):
            assert [each for each in stage.written[0] if each.startswith(f"{number} ")] == saved
        eventually(lambda: not web.server.connections)


@pytest.mark.parametrize("change", ["revoked", "closed"])
def test_a_connection_may_change_while_a_thread_reads_it(stage, security, monkeypatch, change):
    def read_and_change(ingest):
        original(ingest)
        lent = [each for each in watched if each.waiting and ingest.batch.is_reading]
        for connection in lent:
            watched.clear()
            if change == "revoked":
                web.server.api.revoked = lambda: {TOKENS.read(ADMIN).id}
                connection.review_token()
            else:
                connection.out.abort("shutdown")

    watched, original = [], Ingest._read
    monkeypatch.setattr(Ingest, "_read", read_and_change)
    with stage.running() as web:
        client, (connection,) = batched(web, stage, security[1]), web.server.connections
        eventually(lambda: web.do(lambda: connection.idle and connection.before))  # Its last answer was lent too.
        watched.append(connection)
        client.send(request("POST", "/v1/events", ndjson(event("a"))))
        if change == "revoked":
            assert [client.read().status, send(client, event("b")).status] == [200, 401]
        else:
            eventually(lambda: not web.server.connections)
            assert send(web.connect(security[1]), event("c", 1)).status == 200
    assert "b" not in stage.written[0]


@pytest.mark.parametrize(
    ("ran_s", "waited_s", "cores", "helps"),
    [(1.0, 0.1, 4, True), (0.1, 0.0, 4, False), (1.0, 0.8, 4, False), (1.0, 0.0, 1, False)],
    ids=["busy", "idle", "crowded", "one core"],
)
def test_a_thread_is_used_only_by_a_busy_loop_with_cores_to_spare(monkeypatch, ran_s, waited_s, cores, helps):
    figures = [0.0, 0.0, 0.0]
    monkeypatch.setattr(beside, "_figures", lambda: tuple(figures))
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(cores))
    spare = beside.SpareCores()
    spare._judge_at, figures[:] = 0.0, (2.0, ran_s, waited_s)
    assert spare.would_help() == helps
