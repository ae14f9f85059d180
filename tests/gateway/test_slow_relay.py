"""What has waited in a node with TLS, or in its serving process, is neither called fresh nor taken for a new write."""

import contextlib
import json
import re
import select
import socket
import time

import psutil
import pytest

from kestrel.http.preconditions import STALLED_S
from kestrel.times import now_ms, parse_time
from tests.cluster import event, wait_until
from tests.gateway.harness import Client, request
from tests.known_bugs.clusters import children, paused, secure, with_startup_code

RATES = "/v1/advertisers/a1/rates"
SLOW_RELAY = """
import os, sys, time
if "node" in sys.orig_argv:
    from kestrel.http.relay import _ClientEnd
    def write(*arguments, real=_ClientEnd.write):
        if os.path.exists(os.environ["OVERLOADED"]):
            time.sleep(0.052)
        return real(*arguments)
    _ClientEnd.write = write
"""
CROWDED = """
import sys
if "node" in sys.orig_argv:
    from kestrel.http.arrivals import Arrivals
    def serve(self, real=Arrivals._serve_open):
        self._take_overdue(self._writes, 1, 1, refusing=True)
        return real(self)
    Arrivals._serve_open = serve
"""
"""As if the loop's slices of time had not sufficed for the overdue writes (bug 2473)."""


def test_messages_that_waited_in_the_relay_are_not_called_fresh(start_cluster, tmp_path):
    cluster, flag = start_cluster("--partitions", "1"), tmp_path / "overloaded"
    context = secure(cluster, tmp_path, with_startup_code(tmp_path, SLOW_RELAY) | {"OVERLOADED": str(flag)})
    poller, streams, ages = select.poll(), {}, []

    def drain():
        """The times that the waiting messages call fresh."""
        data = b""
        for descriptor, _ in poller.poll(0):
            with contextlib.suppress(OSError):
                while piece := streams[descriptor].recv(1 << 16):
                    data += piece
        return [parse_time(text) for text in re.findall('"as_of":"([^"]+)","stale":false', data.decode())]

    with contextlib.ExitStack() as cleanup:
        for number in range(120):
            client = cleanup.enter_context(contextlib.closing(Client(cluster.port, context)))
            client.send(request("GET", f"/v1/counts/stream?advertiser=a{number}", token=cluster.admin_token))
            client.socket.setblocking(False)
            streams[client.socket.fileno()] = client.socket
            poller.register(client.socket, select.POLLIN)
        wait_until(drain, "fresh messages")
        flag.touch()
        cleanup.callback(flag.unlink)
        # An age counts until the sockets were last seen empty, so a slow test can only make it look smaller.
        empty_at, end = 0, now_ms() + 8000
        while (looked_at := now_ms()) < end:
            ages += [empty_at - as_of for as_of in drain()]
            empty_at = looked_at
            time.sleep(0.05)
    old = [age for age in ages if age > 3200]
    assert not old


def test_a_price_that_waited_for_a_paused_node_does_not_undo_its_correction(start_cluster, tmp_path):
    cluster = start_cluster("--partitions", "1")
    context, token = secure(cluster, tmp_path), cluster.admin_token

    def price(cpc):
        return request("PUT", RATES, token=token, body=json.dumps({"currency": "USD", "cpc": cpc}).encode())

    minute = now_ms() // 60_000 * 60_000
    poll = request("GET", f"/v1/counts?advertiser=a1&from={minute}&to={minute + 60_000}", token=token)
    events = request("POST", "/v1/events", json.dumps([event("e1", "a1")]).encode(), token)
    with contextlib.ExitStack() as cleanup:
        ports = [cluster.port] + 6 * [cluster.port + 20]
        clients = [cleanup.enter_context(contextlib.closing(Client(port, context))) for port in ports]
        sound, whole, begun, behind_events, relayed, behind_poll, sender = clients
        for client in clients:
            wait_until(lambda client=client: client.send(price("1.00")).read().status == 200, "the first price")
        for client in relayed, behind_poll:
            wait_until(lambda client=client: client.send(poll).read().status == 200, "a poll")
        begun.send(price("45.00")[:-1])
        wait_until(lambda: sender.send(events).read().status == 200, "the node to read on")
        with paused([psutil.Process(cluster.pid(2))]):
            whole.send(price("45.00"))
            begun.send(b"}")
            behind_events.send(events).send(price("45.00"))
            relayed.send(price("45.00"))
            behind_poll.send(poll + price("45.00"))
            sender.send(events)
            time.sleep(STALLED_S + 1)
            wait_until(lambda: sound.send(price("0.45")).read().status == 200, "the correction")
        assert sender.read().status in (200, 429, 503)
        for client in behind_events, behind_poll:
            with contextlib.suppress(OSError):
                if client.input.peek(1):
                    client.read()
        for client in whole, begun, behind_events, relayed, behind_poll:
            with contextlib.suppress(OSError):
                assert client.input.read(12) in (b"HTTP/1.1 503", b"")
        cpc = wait_until(lambda: json.loads(sound.send(request("GET", RATES, token=token)).read().body).get("cpc"))
    assert cpc == "0.45"


@pytest.mark.parametrize(
    ("kind", "pause_s", "size", "leaves", "is_crowded"),
    [
        ("serving", 1.2, 0, True, False),
        ("serving", 2.4, 0, False, False),
        ("serving", 2.4, 0, False, True),
        ("node", 1.2, 60_000, True, False),
        ("node", 2.4, 60_000, False, False),
        ("node", 2.4, 0, False, True),
    ],
)
def test_a_price_that_waited_in_any_process_does_not_undo_its_correction(
    start_cluster, tmp_path, kind, pause_s, size, leaves, is_crowded
):
    cluster = start_cluster("--partitions", "1")
    context = secure(cluster, tmp_path, with_startup_code(tmp_path, CROWDED * is_crowded))
    token, minute = cluster.admin_token, now_ms() // 60_000 * 60_000
    poll = request("GET", f"/v1/counts?advertiser=a1&from={minute}&to={minute + 60_000}", token=token)

    def price(cpc, size=0):
        return request("PUT", RATES, token=token, body=json.dumps({"currency": "USD", "cpc": cpc}).encode().ljust(size))

    with contextlib.ExitStack() as cleanup:
        sound = cleanup.enter_context(contextlib.closing(Client(cluster.port, context)))
        wait_until(lambda: sound.send(price("1.00")).read().status == 200, "the first price")
        leader = json.loads(sound.send(request("GET", "/v1/status", token=token)).read().body)["partitions"][0][
            "leader"
        ]
        node = 1 if leader == "n2" else 2
        late = [cleanup.enter_context(contextlib.closing(Client(cluster.port + 10 * node, context))) for _ in range(6)]
        for client in late:
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 21)
            wait_until(lambda client=client: client.send(poll).read().status == 200, "a read")
        with paused([psutil.Process(cluster.pid(node))] if kind == "node" else children(cluster, node, kind)):
            until = time.monotonic() + pause_s
            for client in late:
                client.socket.settimeout(0.1)
                with contextlib.suppress(TimeoutError):
                    client.send(price("45.00", size))
                client.close() if leaves else client.socket.settimeout(30)
            wait_until(lambda: sound.send(price("0.45")).read().status == 200, "the correction")
            time.sleep(max(0, until - time.monotonic()))
        for client in () if leaves else late:
            with contextlib.suppress(OSError):  # A process that was taken for hung has lost its connections.
                assert client.input.read(12) in (b"HTTP/1.1 503", b"")
        time.sleep(2)  # Nothing shows that a write without a client has been dropped.
        cpc = wait_until(lambda: json.loads(sound.send(request("GET", RATES, token=token)).read().body).get("cpc"))
    assert cpc == "0.45"


def test_a_connection_that_moves_to_and_fro_forgets_an_old_wait(start_cluster):
    cluster, minute = start_cluster("--partitions", "1"), now_ms() // 60_000 * 60_000
    poll = request("GET", f"/v1/counts?advertiser=a1&from={minute}&to={minute + 60_000}", token=cluster.admin_token)
    price = request("PUT", RATES, token=cluster.admin_token, body=b'{"currency": "USD", "cpc": "1"}')
    with contextlib.closing(Client(cluster.port)) as client:
        wait_until(lambda: client.send(poll).read().status == 200, "a poll")
        with paused([psutil.Process(cluster.pid(0)), *children(cluster, 0, "serving")]):
            client.send(price)
            time.sleep(STALLED_S + 0.2)
        assert client.read().status == 503
        wait_until(lambda: client.send(poll).read() and client.send(price).read().status == 200, "the price")
