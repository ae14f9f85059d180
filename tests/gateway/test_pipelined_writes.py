"""A write behind a long read is carried out, unless its client has left or a process has stood still meanwhile."""

import contextlib
import json
import socket
import time

import psutil
import pytest

from kestrel.http.preconditions import ABANDONED_S, STALLED_S, Delay
from kestrel.times import now_ms
from tests.cluster import wait_until
from tests.gateway.harness import Client, request
from tests.gateway.test_late_writes import DOLLARS, RATES, Clock
from tests.known_bugs.clusters import children, paused, secure, with_startup_code

NO_ADVICE = """
import sys
if "node" in sys.orig_argv:
    from kestrel.http.server import Server
    Server.avoid = lambda *_: None
"""


@pytest.fixture(autouse=True)
def without_advice(tmp_path, monkeypatch):
    """A node that finds itself cut off would close the connection with the read's answer, and never see the write."""
    monkeypatch.setenv("PYTHONPATH", with_startup_code(tmp_path, NO_ADVICE)["PYTHONPATH"])


def price_in_force(cluster):
    def read():
        reply = cluster.get(RATES)
        return reply.status in (200, 404) and reply

    return wait_until(read, "the rates").json().get("cpc")


@pytest.mark.parametrize("trouble", [None, "client leaves", "node stalls", "serving stalls"])
def test_a_write_behind_a_read_that_waits_for_a_quorum(start_cluster, trouble):
    cluster, minute = start_cluster("--partitions", "1"), now_ms() // 60_000 * 60_000
    poll = request("GET", f"/v1/counts?advertiser=a1&from={minute}&to={minute + 60_000}", token=cluster.admin_token)
    price = request("PUT", RATES, token=cluster.admin_token, body=json.dumps(DOLLARS).encode())
    with contextlib.closing(Client(cluster.port)) as client:
        wait_until(lambda: client.send(poll).read().status == 200, "a poll")
        stalled = {"node stalls": [psutil.Process(cluster.pid(0))], "serving stalls": children(cluster, 0, "serving")}
        with paused([psutil.Process(cluster.pid(node)) for node in (1, 2)]):
            client.send(poll + price)
            if trouble == "client leaves":
                client.socket.shutdown(socket.SHUT_WR)
            with paused(stalled[trouble]) if trouble in stalled else contextlib.nullcontext():
                time.sleep(STALLED_S + 0.2)
        answers = b""
        with contextlib.suppress(ConnectionError):  # A process that was taken for hung has lost its connections.
            if client.input.peek(1):
                client.read()
                answers = client.read().body
    if trouble is None:
        assert answers and b"stalled node" not in answers
        assert price_in_force(cluster) == DOLLARS["cpc"]
    else:
        assert b"stalled node" in answers or (not answers and trouble == "serving stalls")
        assert price_in_force(cluster) is None


def test_only_stalls_count_of_a_wait_elsewhere_but_all_of_them():
    clock = Clock()
    clock.now += 3
    clock.run(10)
    assert clock.stalls.add_to(Delay(9, 0.5)) == (9, 0.5)
    for _ in range(3):
        clock.now += 0.6
        clock.run(1)
    assert clock.stalls.add_to(Delay(9, 0.5)) == pytest.approx((9, 2.5))
    assert clock.stalls.add_to(Delay(2, 2)) == (2, 2)


@pytest.mark.parametrize("leaves", [False, True])
def test_under_tls_too_it_is_carried_out_unless_its_client_has_left(start_cluster, tmp_path, leaves):
    cluster, minute = start_cluster("--partitions", "1"), now_ms() // 60_000 * 60_000
    context = secure(cluster, tmp_path)
    poll = request("GET", f"/v1/counts?advertiser=a1&from={minute}&to={minute + 60_000}", token=cluster.admin_token)
    price = request("PUT", RATES, json.dumps(DOLLARS).encode(), cluster.admin_token)
    nodes = [psutil.Process(cluster.pid(node)) for node in range(3)]
    with contextlib.closing(Client(cluster.port, context)) as client:
        wait_until(lambda: client.send(poll).read().status == 200, "a poll")
        with paused(nodes[1:]):
            client.send(poll + price)
            time.sleep(ABANDONED_S)
            with paused(nodes[:1]) if leaves else contextlib.nullcontext():  # Its relay passes no close on.
                if leaves:
                    client.close()
                time.sleep(ABANDONED_S)
        if leaves:
            time.sleep(3)  # Nothing shows that a write without a client has been dropped.
        else:
            client.read()
            assert b"stalled node" not in client.read().body

    def rates():
        with contextlib.closing(Client(cluster.port, context)) as client:
            reply = client.call("GET", RATES, token=cluster.admin_token)
            return reply.status in (200, 404) and reply

    assert wait_until(rates, "the rates").json.get("cpc") == (None if leaves else DOLLARS["cpc"])
