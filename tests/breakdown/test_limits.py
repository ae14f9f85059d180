"""Raw logs, audits and breakdowns: long answers come in small pieces, and a client may leave at any moment."""

import json
import socket
import time
from functools import partial
from urllib.parse import urlencode, urlsplit

import pytest
from msgspec import msgpack

from kestrel import limits
from kestrel.audit import rawlog
from kestrel.breakdown.messages import Question
from kestrel.errors import Invalid
from kestrel.workers import wire
from tests.breakdown.test_against_plain import scanned
from tests.breakdown.test_on_a_cluster import MINUTE_MS, save, this_minute
from tests.cluster import event, wait_until
from tests.slowpath import world as alone


def test_a_page_of_the_log_ends_by_the_size_of_its_lines(tmp_path, monkeypatch):
    """Escapes make a line six times as long as its record."""
    monkeypatch.setattr(rawlog, "PAGE_BYTES", 100_000)
    world, minute = alone.World(tmp_path), alone.MIDNIGHT - 100
    world.send(*(alone.event(str(number), minute, user_agent="\1" * 5000) for number in range(30)))
    world.settle()
    timeline, ids = world.timeline, []
    request = rawlog.ReadPage(0, "a", minute, minute + 1, 0, timeline.position, None, list(timeline.schedule))
    while request:
        page = rawlog.write_page(world.store, request, timeline.settings, msgpack.encode(world.files("archive")), None)
        assert len(page.lines) < 135_000
        ids, request = ids + [json.loads(line)["event"]["id"] for line in page.lines.splitlines()], page.following
    assert ids == list(map(str, range(30)))


def test_a_top_too_large_to_hold_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "ANSWER_BYTES", 10_000)
    world, minute = alone.World(tmp_path), alone.MIDNIGHT - 100
    world.send(*(alone.event(str(number), minute, user=f"{number:0>900}") for number in range(40)))
    world.settle()
    with pytest.raises(Invalid, match="smaller top"):
        scanned(world, Question(minute, minute + 1, ("user",), 40), 2000)


def test_large_bytes_go_to_a_worker_without_a_copy():
    rows = bytes(limits.MIB)
    assert any(piece is rows for piece in wire.pack([rows]))


def test_a_client_may_hang_up_at_any_moment(start_cluster):
    cluster, start = start_cluster("--partitions", "2"), this_minute() - 100 * MINUTE_MS
    save(cluster, [event(str(number), time=start, user=f"{number:0>200}") for number in range(20_000)])
    span = {"from": start, "to": start + MINUTE_MS}
    top = span | {"by": "user", "top": 20_000}
    requests = [
        ("GET", "log?" + urlencode(span | {"advertiser": "a1"}), ""),
        ("GET", "breakdown?" + urlencode(top), ""),
        ("GET", "breakdown?" + urlencode(top | {"progress": "true"}), ""),
        ("GET", "breakdown?" + urlencode(span | {"by": "advertiser"}), ""),
        ("POST", "audit", json.dumps(span)),
    ]
    pids, url = [cluster.pid(node) for node in range(3)], urlsplit(cluster.gateways[0])

    def hang_up(method, path, body, pause_s=None):
        """Without a pause, it leaves in the middle of the answer, and says whether that was a success."""
        head = f"Host: k\r\nAuthorization: Bearer {cluster.admin_token}\r\nContent-Length: {len(body)}"
        with socket.create_connection((url.hostname, url.port), 120) as client:
            client.sendall(f"{method} /v1/{path} HTTP/1.1\r\n{head}\r\n\r\n{body}".encode())
            return client.recv(12) == b"HTTP/1.1 200" if pause_s is None else time.sleep(pause_s)

    for request in requests:
        for pause_s in 0, *(0.0005 * 2**doubling for doubling in range(10)):
            hang_up(*request, pause_s)
        wait_until(partial(hang_up, *request), "those that have left to give up their places")
    assert len(cluster.get("/v1/log", span | {"advertiser": "a1"}, timeout=120).body.splitlines()) == 20_000
    assert len(cluster.get("/v1/breakdown", top, timeout=120).json()["rows"]) == 20_000
    lines = cluster.get("/v1/breakdown", top | {"progress": "true"}, timeout=120).body.splitlines()
    assert len(json.loads(lines[-1])["rows"]) == 20_000
    assert cluster.post("/v1/audit", span, timeout=120).json()["ok"]
    assert all(map(cluster.running, range(3))) and pids == [cluster.pid(node) for node in range(3)]
    assert "Traceback" not in cluster.logs(10_000)
