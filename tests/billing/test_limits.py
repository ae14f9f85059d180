"""Requests at their limits, and clients that hang up, on a real cluster. `measure_limits.py` times the loops."""

import json
import socket
import time
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest

from kestrel import limits
from kestrel.billing.books import View
from kestrel.billing.drafting import Pricing, book_rates
from kestrel.billing.leader import SMALL_BOOKS_BYTES, lane_of
from kestrel.settings import Settings
from kestrel.storage.store import FileStore
from kestrel.timeline.effects.books import book
from kestrel.timeline.timeline import Timeline
from tests.cluster import event, wait_until
from tests.serving.reading import MINUTE, ok, save, this_minute

RATES = "/v1/advertisers/huge/rates"


def largest_rates(cpc: str = "1") -> bytes:
    campaigns = {f"campaign-{n:06}": {"cpc": f"{cpc}.{n % 1000:03}"} for n in range(480_000)}
    return json.dumps({"currency": "USD", "campaigns": campaigns}, separators=(",", ":")).encode()


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster("--partitions", "1")


@pytest.fixture(scope="module")
def invoice(cluster):
    body, start = largest_rates(), this_minute() - 60 * MINUTE
    assert limits.BODY_BYTES - limits.MIB < len(body) <= limits.BODY_BYTES
    assert len(ok(cluster.request("PUT", RATES, body, timeout=120))["campaigns"]) == 480_000
    save(cluster, [event("k", "huge", "campaign-479999", type="click", time=start)])
    return ok(cluster.post("/v1/invoices", {"advertiser": "huge", "from": start, "to": start + MINUTE}, timeout=120))


def test_the_largest_rates_bill_and_survive_their_leader_without_entering_the_log(cluster, invoice):
    assert (invoice["total"], len(invoice["rates"]["campaigns"])) == ("2.00", 480_000)
    assert cluster.status()["partitions"][0]["unarchived_bytes"] < limits.MIB
    leader = cluster.leader(0)
    cluster.kill(leader)
    assert wait_until(lambda: ok(cluster.get(f"/v1/invoices/{invoice['id']}", timeout=120))) == invoice
    assert ok(cluster.post(f"/v1/invoices/{invoice['id']}/verify", timeout=120))["ok"]
    cluster.restart(leader)
    cluster.wait_healthy()


def test_large_rates_that_compress_well_are_not_read_by_the_worker_of_dashboards(tmp_path):
    campaigns = {f"campaign-{n:06}": {"cpc": "1"} for n in range(30_000)}
    body, timeline = json.dumps({"currency": "USD", "campaigns": campaigns}).encode(), Timeline(Settings())
    record = book_rates(FileStore(tmp_path), Pricing(0, View.of(timeline, "a"), None, 0, True, 0), body).record
    assert book(timeline, record) and record.files[0].size < SMALL_BOOKS_BYTES < len(body)
    assert lane_of(SimpleNamespace(timeline=timeline), "a") == "books"


def test_long_bodies_of_short_requests_are_refused_unread(cluster):
    """A token's limit is higher, since an agency's may name 1,000 advertisers."""
    for path, size in ("invoices", 20_000), ("tokens", limits.MIB), ("settings", 20_000), ("secret/retire", 20_000):
        assert cluster.post(f"/v1/{path}", b" " * size + b"{}").status == 413


def test_a_client_may_hang_up_at_any_moment(cluster, invoice):
    """After the request, at doubling delays, and in the middle of a long answer."""
    ok(cluster.request("PUT", "/v1/advertisers/small/rates", {"currency": "USD"}))
    name, start = invoice["id"], this_minute() - 30 * MINUTE
    requests = [
        *(("GET", path, None) for path in ("spend", "tokens", "settings", "advertisers", "invoices?advertiser=huge")),
        *(("GET", f"invoices/{name}{tail}", None) for tail in ("", "/evidence")),
        *(("GET", f"advertisers/{who}/rates{tail}", None) for who in ("huge", "small") for tail in ("", "/history")),
        ("PUT", "advertisers/small/rates", {"currency": "USD", "cpc": "2"}),
        ("POST", "invoices", {"advertiser": "small", "from": start, "to": start + MINUTE}),
        ("POST", f"invoices/{name}/verify", None),
        ("POST", "tokens", {"kind": "pacing"}),
        ("DELETE", f"tokens/{'0' * 16}", None),
        ("POST", "settings", {"retention": "50d", "dry_run": True}),
    ]
    for number, (method, path, body) in enumerate(requests):
        text, address = json.dumps(body) if body else "", urlsplit(cluster.gateways[number % 3])
        head = f"{method} /v1/{path} HTTP/1.1\r\nHost: k\r\nAuthorization: Bearer {cluster.admin_token}\r\n"
        for delay in 0, 0.001, 0.002, 0.004, 0.016, 0.064, 0.256, None:
            with socket.create_connection((address.hostname, address.port), 120) as client:
                client.sendall(f"{head}Content-Length: {len(text)}\r\n\r\n{text}".encode())
                if delay is None:
                    assert client.recv(12, socket.MSG_WAITALL)[9:11] == b"20", f"{path}: {client.recv(4096)[-250:]}"
                else:
                    time.sleep(delay)
    assert all(map(cluster.running, range(3))) and "Traceback" not in cluster.logs(10_000)
    assert ok(cluster.get(f"/v1/invoices/{name}", timeout=120)) == invoice
    assert len(ok(cluster.get("/v1/invoices", {"advertiser": "small"}))["invoices"]) == 1
