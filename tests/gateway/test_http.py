import gzip
import socket
import ssl
import subprocess
import time

import pytest

from kestrel import limits
from kestrel.cluster.config import TlsFiles
from kestrel.http.connection import Connection
from tests.gateway.harness import eventually, request, running

BOTH = pytest.mark.parametrize("path", ["/v1/direct", "/v1/echo"])


@BOTH
def test_a_connection_serves_many_requests(web, path):
    client = web.connect()
    for body in (b"one", b"", b"three" * 100_000, b"four"):
        answer = client.call("POST", path, body)
        assert (answer.status, answer.body) == (200, body)
        assert answer.headers["date"].endswith("GMT")


def test_pipelined_requests_are_answered_in_order(web):
    plan = [("/v1/direct", b"slow"), ("/v1/direct", b"a"), ("/v1/echo", b"b"), ("/nowhere", b"c")] * 20
    client = web.connect().send(b"".join(request("POST", path, body) for path, body in plan))
    for path, body in plan:
        answer = client.read()
        assert answer.status == 404 if path == "/nowhere" else answer.body == body
    assert client.call("GET", "/open").body == b"hello"


def test_too_deep_a_pipeline_is_ended_after_its_answers(web, monkeypatch):
    monkeypatch.setattr(limits, "PIPELINED_REQUESTS", 8)
    client = web.connect().send(request("POST", "/v1/direct", b"slow") * 12)
    assert [client.read().headers["connection"] for _ in range(8)] == ["keep-alive"] * 7 + ["close"]
    assert client.is_ended()


@BOTH
def test_a_request_may_arrive_byte_by_byte(web, path):
    client = web.connect()
    client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(2):
        for byte in request("POST", path, b"patience"):
            client.send(bytes([byte]))
            time.sleep(0.0005)
        assert client.read().body == b"patience"


@BOTH
def test_chunked_body_with_trailers(web, path):
    client = web.connect()
    for _ in range(2):
        client.send(
            request("POST", path, Transfer_Encoding="chunked") + b"3;x=y\r\nabc\r\n2\r\nde\r\n0\r\nA: b\r\n\r\n"
        )
        assert client.read().body == b"abcde"


@BOTH
def test_expect_continue(web, path):
    client = web.connect()
    for _ in range(2):
        client.send(request("POST", path, Content_Length=4, Expect="100-continue"))
        assert client.read_head().status == 100
        assert client.send(b"body").read().body == b"body"


def test_a_refused_request_is_not_asked_for_its_body(web):
    client = web.connect().send(request("POST", "/v1/direct", token=None, Content_Length=4, Expect="100-continue"))
    assert client.read().status == 401
    assert client.is_ended()


@pytest.mark.parametrize("path", ["/open", "/v1/download", "/v1/feed?advertiser=a", "/nowhere"])
def test_head_has_no_body(web, path):
    client = web.connect()
    assert client.send(request("HEAD", path)).read_head().status == (404 if path == "/nowhere" else 200)
    assert client.call("GET", "/open").body == b"hello"
    assert web.server.streams == 0


def test_a_pipeline_goes_on_after_the_head_of_a_stream(web):
    client = web.connect().send(request("HEAD", "/v1/feed?advertiser=a") + request("GET", "/open") * 2)
    assert [client.read_head().status, client.read().body, client.read().body] == [200, b"hello", b"hello"]


@pytest.mark.parametrize("step", ["_take", "_accept_head", "_check_unfinished"])
def test_a_failure_while_reading_ends_only_that_connection(web, monkeypatch, step):
    def fail(*_):
        raise MemoryError

    other = web.connect()
    with monkeypatch.context() as patches:
        patches.setattr(Connection, step, fail)
        assert web.connect().send(request("POST", "/v1/echo", b"body")[:-1]).is_ended()
    assert other.call("GET", "/open").body == b"hello"


@BOTH
def test_an_offer_to_upgrade_is_ignored(web, path):
    client = web.connect()
    client.send(request("POST", path, b"body", Connection="Upgrade", Upgrade="h2c") * 3)
    assert [client.read().body for _ in range(3)] == [b"body"] * 3


def test_connection_close_and_http_1_0(web):
    client = web.connect()
    assert client.call("GET", "/open", Connection="close").headers["connection"] == "close"
    assert client.is_ended()
    answer = web.connect().send(request("GET", "/v1/download").replace(b"1.1", b"1.0", 1)).read()
    assert "transfer-encoding" not in answer.headers and len(answer.body) == 3 * 65_536


def test_a_client_that_has_finished_sending_still_gets_its_answer(web):
    client = web.connect().send(request("POST", "/v1/direct", b"slow"))
    client.socket.shutdown(socket.SHUT_WR)
    assert client.read().body == b"slow"
    assert client.is_ended()


@pytest.mark.parametrize(
    ("data", "status", "cause"),
    [
        (b"\x16\x03\x01 hello\r\n\r\n", 400, "not valid HTTP"),
        (b"CONNECT example.invalid:443 HTTP/1.1\r\n\r\n", 400, "tunnel"),
        (request("POST", "/v1/echo", b"ab", Transfer_Encoding="chunked"), 400, "not valid HTTP"),
        (request("POST", "/v1/echo", Transfer_Encoding="gzip, chunked"), 400, "Transfer-Encoding"),
        (request("POST", "/v1/echo", b"ab", Content_Encoding="br"), 415, "gzip"),
        (request("POST", "/v1/echo", b"ab", Content_Encoding="gzip"), 400, "gzip"),
        (request("POST", "/v1/echo", gzip.compress(b"abc")[:-3], Content_Encoding="gzip"), 400, "cut short"),
        (request("POST", "/v1/direct", Content_Length=limits.BODY_BYTES + 1), 413, str(limits.BODY_BYTES)),
        (request("GET", "/open", Cookie="x" * 20_000), 431, "headers"),
        (request("GET", "/open").replace(b"Host:", b"Cookie: %b\r\n" % (b"x" * 900) * 20 + b"Host:"), 431, "headers"),
        (request("GET", "/open").replace(b"Host:", b"Guest:"), 400, "one Host header"),
        (request("GET", "/open").replace(b"Host:", b"Host: other\r\nHost:"), 400, "one Host header"),
        (request("GET", "/open", HOST="other"), 400, "one Host header"),
        (request("GET", "/open?x"), 422, "'x' is unknown; GET /open takes none"),
        (request("GET", "/v1/mine?advertiser=a&user=u1"), 422, "'user' is unknown; GET /v1/mine takes advertiser"),
        (request("POST", "/v1/direct?dry_run=1", b"x"), 422, "'dry_run' is unknown"),
        (b"GET /" + b"x" * 400_000, 431, "headers"),
        (b"GET / HTTP/1.1\r\nEndless: " + b"x" * 400_000, 431, "headers"),
        (request("POST", "/v1/echo", Transfer_Encoding="chunked") + b"0\r\nA: " + b"x" * 900_000, 431, "headers"),
        (request("GET", "/v1/mine?advertiser=%ff"), 400, "UTF-8"),
        (request("GET", "/v1/mine"), 422, "advertiser is required"),
        (request("GET", "/nowhere"), 404, "/openapi.json"),
        (request("DELETE", "/open"), 405, "GET, HEAD"),
        (request("GET", "/v1/download?absent"), 404, "no such thing"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_problems_name_their_cause(web, data, status, cause):
    answer = web.connect().send(data).read()
    assert answer.status == status
    assert cause in answer.detail


def test_a_bug_in_a_handler_is_logged_and_not_shown(web, caplog):
    client = web.connect()
    answer = client.call("GET", "/v1/bug")
    assert answer.status == 500 and "private" not in answer.detail
    assert "private detail" in caplog.text
    assert client.call("GET", "/open").status == 200


@BOTH
@pytest.mark.parametrize("chunked", [False, True])
def test_an_oversized_body_is_answered_even_if_the_client_sends_it_all_first(web, path, chunked):
    client = web.connect()
    assert client.call("POST", path, b"makes the head familiar").status == 200
    body = bytes(limits.BODY_BYTES + 1)
    if chunked:
        client.send(request("POST", path, Transfer_Encoding="chunked") + b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body))
    else:
        client.send(request("POST", path, body))
    assert client.read().status == 413
    assert web.do(lambda: web.server.incoming_bytes) == 0


def test_a_body_without_a_token_is_never_kept(web):
    client = web.connect().send(request("POST", "/v1/direct", token=None, Content_Length=2_000_000) + bytes(1_000_000))
    assert client.read().headers["www-authenticate"] == "Bearer"
    assert web.server.incoming_bytes == 0
    assert client.send(bytes(1_000_000)).call("GET", "/open").status == 200


def test_gzip_members_and_bombs(web):
    client = web.connect()
    assert client.call("POST", "/v1/echo", gzip.compress(b"ab") * 2, Content_Encoding="gzip").body == b"abab"
    bomb = gzip.compress(bytes(limits.MIB)) * 10_000
    assert "unzipped" in client.call("POST", "/v1/echo", bomb, Content_Encoding="gzip").detail


def test_bodies_in_progress_share_a_limit(web, monkeypatch):
    monkeypatch.setattr(limits, "INCOMING_BYTES", 8 * limits.MIB)
    upload = request("POST", "/v1/direct", Content_Length=4 * limits.MIB)
    first = web.connect().send(upload + bytes(3 * limits.MIB))
    eventually(lambda: web.server.incoming_bytes == 3 * limits.MIB)
    assert web.connect().send(upload).read().status == 429
    assert web.connect().call("POST", "/v1/direct", bytes(500_000)).status == 200
    first.close()
    eventually(lambda: not web.server.incoming_bytes)


def test_uploads_that_stall_after_their_head_take_no_room(web, monkeypatch):
    monkeypatch.setattr(limits, "INCOMING_BYTES", 8 * limits.MIB)
    for _ in range(20):
        web.connect().send(request("POST", "/v1/direct", Content_Length=4 * limits.MIB) + b"x")
    eventually(lambda: web.server.incoming_bytes == 20)
    assert web.connect().call("POST", "/v1/direct", bytes(4 * limits.MIB)).status == 200


def test_uploads_that_stall_midway_give_up_their_room_when_it_is_short(web, monkeypatch):
    monkeypatch.setattr(limits, "INCOMING_BYTES", 8 * limits.MIB)
    monkeypatch.setattr(limits, "STALLED_BODY_S", 0.1)
    stalled = web.connect().send(request("POST", "/v1/direct", Content_Length=6 * limits.MIB) + bytes(5 * limits.MIB))
    assert stalled.read().status == 408
    monkeypatch.setattr(limits, "STALLED_BODY_S", 60)
    assert web.connect().call("POST", "/v1/direct", bytes(5 * limits.MIB)).status == 200


def test_connections_are_limited(web, monkeypatch):
    monkeypatch.setattr(limits, "CONNECTIONS", 2)
    assert [web.connect().call("GET", "/open").status for _ in range(3)] == [200, 200, 429]


@pytest.mark.parametrize("start", [b"POST /v1/ec", request("POST", "/v1/echo", Content_Length=10) + b"abc"])
def test_slow_requests_are_dropped(web, monkeypatch, start):
    monkeypatch.setattr(limits, "SLOW_REQUEST_S", 0.1)
    client = web.connect().send(start)
    assert client.read().status == 408
    assert client.is_ended()


def test_idle_connections_are_dropped(web, monkeypatch):
    monkeypatch.setattr(limits, "IDLE_CONNECTION_S", 0.1)
    assert web.connect().is_ended()
    eventually(lambda: not web.server.connections)


def test_a_feed_is_pushed_until_either_side_closes_it(web, site):
    client = web.connect()
    assert client.send(request("GET", "/v1/feed?advertiser=a")).read_head().status == 200
    web.do(lambda: site.feeds[0].send(b"second"))
    web.do(site.feeds[0].close)
    assert [client.read_chunk() for _ in range(3)] == [b"first", b"second", b""]
    client.send(request("GET", "/v1/feed?advertiser=a")).read_head()
    client.close()
    eventually(lambda: site.feeds[1].closed and web.server.streams == 0)


def test_streams_are_limited(web, site, monkeypatch):
    monkeypatch.setattr(limits, "STREAMS", 1)
    statuses = [web.connect().send(request("GET", "/v1/feed?advertiser=a")).read_head().status for _ in range(2)]
    assert statuses == [200, 429]
    assert site.feeds[1].closed


@pytest.mark.parametrize(
    ("limit", "value"), [("STREAM_BACKLOG_BYTES", 1), ("STALLED_READER_S", 0.1), ("OUTGOING_BYTES", 1)]
)
def test_a_stalled_stream_is_dropped_and_holds_no_other_up(web, site, monkeypatch, limit, value):
    monkeypatch.setattr(limits, "STREAM_BACKLOG_BYTES", 1024 * limits.MIB)
    monkeypatch.setattr(limits, "STALLED_READER_S", 1000)
    monkeypatch.setattr(limits, limit, value)
    clients = [web.connect() for _ in range(2)]
    for client in clients:
        client.send(request("GET", "/v1/feed?advertiser=a")).read_head()
        client.read_chunk()
    stalled, healthy = site.feeds

    def push() -> bool:
        web.do(lambda: (stalled.send(bytes(100_000)), healthy.send(b"news")))
        assert clients[1].read_chunk() == b"news"
        return stalled.closed

    eventually(push)
    assert not healthy.closed


def test_a_download_is_pulled_no_faster_than_it_is_read(web, site):
    client = web.connect().send(request("GET", "/v1/download?chunks=1000"))
    eventually(lambda: web.do(lambda: any(c.out.congested for c in web.server.connections)))
    assert site.pulled < 500
    assert len(client.read().body) == 1000 * 65_536
    client.send(request("GET", "/v1/download?chunks=1000000")).read_head()
    client.close()
    eventually(lambda: not web.server.tasks)


def test_a_failed_download_never_looks_whole(web):
    with pytest.raises((ConnectionError, IndexError)):
        web.connect().call("GET", "/v1/download?broken")


def test_tls(site, tmp_path):
    cert, key = str(tmp_path / "cert.pem"), str(tmp_path / "key.pem")
    options = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(["openssl", "req", "-x509", *options.split(), "-out", cert, "-keyout", key], check=True)
    with running(site.api, tls=TlsFiles(cert, key, cert).server_context()) as web:
        client = web.connect(ssl.create_default_context(cafile=cert))
        assert client.call("POST", "/v1/direct", bytes(1_000_000)).body == bytes(1_000_000)
        assert len(client.call("GET", "/v1/download?chunks=300", Connection="close").body) == 300 * 65_536
