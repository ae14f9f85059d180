"""Connections that move between a node and its serving process, which may die at any time."""

import http.client
import json
import signal
import socket
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from urllib.parse import urlsplit

import psutil
import pytest

from tests.cluster import Cluster, event, wait_until
from tests.serving.reading import MINUTE, Stream, impressions, ok, this_minute


@pytest.fixture(scope="module")
def cluster(start_shared_cluster: Callable[..., Cluster]) -> Cluster:
    return start_shared_cluster("--partitions", "1")


def serving_process(cluster: Cluster) -> psutil.Process:
    node = psutil.Process(json.loads((cluster.dir / "cluster.json").read_text())["nodes"][0]["pid"])

    def find() -> psutil.Process | None:
        running = (child for child in node.children() if child.status() != psutil.STATUS_ZOMBIE)
        return next((child for child in running if "kestrel.gateway.serving_process" in child.cmdline()), None)

    return wait_until(find, "the serving process")


class Client:
    def __init__(self, cluster: Cluster, advertiser: str, token: str | None = None, minute: int = 0) -> None:
        address = urlsplit(cluster.gateways[0])
        self.socket = socket.create_connection((address.hostname, address.port), timeout=30)
        self._input, self._advertiser, self._now = self.socket.makefile("rb"), advertiser, minute or this_minute()
        self._fields = f"Host: h\r\nAuthorization: Bearer {token or cluster.admin_token}\r\n"

    def close(self) -> None:
        self._input.close()
        self.socket.close()

    def poll(self, more: str = "") -> bytes:
        query = f"advertiser={self._advertiser}&from={self._now}&to={self._now + MINUTE}{more}"
        return f"GET /v1/counts?{query} HTTP/1.1\r\n{self._fields}\r\n".encode()

    def stream(self) -> bytes:
        return f"GET /v1/counts/stream?advertiser={self._advertiser} HTTP/1.1\r\n{self._fields}\r\n".encode()

    def post(self, name: str, padding: int = 0) -> bytes:
        body = json.dumps(event(name, self._advertiser, time=self._now)) + "\n" * padding
        return f"POST /v1/events HTTP/1.1\r\n{self._fields}Content-Length: {len(body)}\r\n\r\n{body}".encode()

    def answer(self) -> tuple[int, dict]:
        status = int(self._input.readline().split()[1])
        length = int(http.client.parse_headers(self._input)["content-length"])
        return status, json.loads(self._input.read(length))

    def ask(self, request: bytes) -> tuple[int, dict]:
        self.socket.sendall(request)
        return self.answer()

    def count(self) -> int:
        return impressions(self.ask(self.poll())[1]["windows"][0])

    def is_held_by(self, process: psutil.Process) -> bool:
        return any(each.raddr and each.raddr[1] == self.socket.getsockname()[1] for each in process.net_connections())


def test_a_connection_that_mixes_events_and_reads_gets_every_answer_in_order(cluster: Cluster) -> None:
    serving = serving_process(cluster)
    with closing(Client(cluster, "mixed")) as client:
        wait_until(lambda: client.count() == 0 and client.is_held_by(serving), "the connection to move")
        requests = [part for n in range(3) for part in (client.poll(), client.poll(), client.post(f"e{n}", 40_000 * n))]
        client.socket.sendall(b"".join(requests))
        answers = [client.answer() for _ in requests]
        assert [(status, "windows" in body) for status, body in answers] == [(200, b"GET" in each) for each in requests]
        # Events are taken as they arrive, so a read may also see those behind it.
        counts = [impressions(body["windows"][0]) for _, body in answers if "windows" in body]
        assert counts == sorted(counts)
        assert all(count >= index // 2 for index, count in enumerate(counts))
        assert client.ask(client.post("e3"))[0] == 200
        assert (client.count(), client.is_held_by(serving)) == (4, False)
        assert ({client.count() for _ in range(20)}, client.is_held_by(serving)) == ({4}, True)
        client.socket.sendall(client.poll() * 2 + client.poll()[:20])
        assert (client.answer()[0], client.answer()[0], client.ask(client.poll()[20:])[0]) == (200, 200, 200)
        client.socket.sendall(client.poll() * 3)
        client.socket.shutdown(socket.SHUT_WR)
        assert [client.answer()[0] for _ in range(3)] == [200] * 3


def test_a_repeated_poll_is_refused_once_its_token_is_revoked_or_its_cursor_is_ahead(cluster: Cluster) -> None:
    issued = cluster.post("/v1/tokens", {"kind": "advertiser", "advertiser": "revoked"}).json()
    with closing(Client(cluster, "revoked", issued["token"])) as client:
        assert [client.ask(client.poll(f"&after={after}"))[0] for after in (0, 1, 10**15)] == [200, 200, 503]
        assert cluster.request("DELETE", f"/v1/tokens/{issued['id']}", node=0).status < 300
        assert client.ask(client.poll("&after=1"))[0] == 401


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_gateway_answers_while_its_serving_process_is_dead_or_frozen(cluster: Cluster, fault: int) -> None:
    name, now = f"fault{int(fault)}", this_minute()
    with closing(Client(cluster, name, minute=now)) as sender:
        assert sender.ask(sender.post("before"))[0] == 200
        (victim := serving_process(cluster)).send_signal(fault)
        assert sender.ask(sender.post("after"))[0] == 200
    with closing(Client(cluster, name, minute=now)) as reader, Stream(cluster, 0, advertiser=name) as stream:
        assert reader.count() == 2
        stream.next()
        assert stream.total == 2
    wait_until(lambda: not victim.is_running(), "the process to be replaced")
    with closing(Client(cluster, name, minute=now)) as reader:
        wait_until(lambda: reader.count() == 2 and reader.is_held_by(serving_process(cluster)), "its successor")
    assert ok(cluster.get("/v1/status"))["summary"]["partitions_available"] == 1


def test_a_hung_nodes_serving_process_ends_its_streams_and_stops_trusting_tokens(cluster: Cluster) -> None:
    node = (serving := serving_process(cluster)).parent()
    with closing(Client(cluster, "hung")) as client, closing(Client(cluster, "hung")) as streamed:
        wait_until(lambda: client.count() == 0 and client.is_held_by(serving), "the connection to move")
        streamed.socket.sendall(streamed.stream())
        assert b" 200 " in streamed.socket.recv(1000)
        node.suspend()
        try:
            while b"event: error" not in streamed.socket.recv(100_000):
                pass
            status, problem = client.ask(client.poll())
            assert (status, "stopped answering" in problem["detail"]) == (503, True)
        finally:
            node.resume()
        wait_until(lambda: client.ask(client.poll())[0] == 200, "it to be briefed again")
    cluster.wait_healthy()


def test_a_read_with_a_body_or_in_pieces_is_answered(cluster: Cluster) -> None:
    with closing(Client(cluster, "pieces")) as client:
        poll, post = client.poll(), client.post("e")
        for piece in poll[:30], poll[30:-3], poll[-3:-1], poll[-1:] + post[:5], post[5:]:
            client.socket.sendall(piece)
            time.sleep(0.02)
        assert ("windows" in client.answer()[1], client.answer()[1]["saved"]) == (True, 1)
    with closing(Client(cluster, "pieces")) as client:
        assert client.ask(client.poll()[:-2] + b"Content-Length: 2\r\n\r\n{}")[0] == 200


def test_a_serving_process_stays_lean_and_its_streams_are_in_the_nodes_metrics(cluster: Cluster) -> None:
    with Stream(cluster, 0, advertiser="lean") as stream:
        stream.next()
        assert b"kestrel_http_streams 1.0" in cluster.get("/metrics", node=0).body
    assert not any("numpy" in each.path or "arrow" in each.path for each in serving_process(cluster).memory_maps())


def test_a_crowd_of_repeated_polls_sees_every_event_and_can_still_pipeline_post_and_be_revoked(
    cluster: Cluster,
) -> None:
    """Enough connections poll at once for the process to read them in batches."""
    issued, now = cluster.post("/v1/tokens", {"kind": "advertiser", "advertiser": "crowd"}).json(), this_minute()
    with ExitStack() as stack:
        tokens = [None] * 50 + [issued["token"]] * 150
        sender, *crowd = (stack.enter_context(closing(Client(cluster, "crowd", token, now))) for token in tokens)

        def poll_all(clients: list[Client], copies: int = 1) -> list[tuple[int, dict]]:
            for _ in range(copies):
                for client in clients:
                    client.socket.sendall(client.poll())
            return [client.answer() for client in clients for _ in range(copies)]

        sent, until = 0, time.monotonic() + 3
        while time.monotonic() < until or sent < 6:
            sent += 1
            assert sender.ask(sender.post(f"c{sent}"))[0] == 200
            answers = poll_all(crowd) + poll_all(crowd, copies=1 + sent % 2)
            assert not [body for status, body in answers if status != 200]
            assert {impressions(body["windows"][0]) for _, body in answers} == {sent}
        crowd[0].socket.sendall(crowd[0].poll())
        assert crowd[0].ask(crowd[0].post("last"))[1]["windows"] and crowd[0].answer()[0] == 200
        crowd[1].socket.sendall(crowd[1].poll())
        crowd[1].socket.shutdown(socket.SHUT_WR)
        assert impressions(crowd[1].answer()[1]["windows"][0]) == sent + 1
        assert cluster.request("DELETE", f"/v1/tokens/{issued['id']}", node=0).status < 300
        assert {status for status, _ in poll_all(crowd[49:])} == {401}


def test_a_reader_that_asks_for_a_receipt_stays_in_the_serving_process(cluster: Cluster) -> None:
    late = event("late", "receipts", time=this_minute() - 60 * MINUTE)
    receipt, serving = cluster.send([late]).json()["receipt"], serving_process(cluster)
    with closing(Client(cluster, "receipts")) as client:
        asked = client.poll().replace(client.poll().split()[1], f"/v1/receipts/{receipt}".encode())
        assert (client.ask(asked)[0], client.is_held_by(serving)) == (200, False)
        wait_until(lambda: (client.ask(asked), client.count(), client.is_held_by(serving))[2], "the connection to move")
        wait_until(lambda: client.ask(asked) == (200, {"saved": True}), "the late event to be saved")
        assert client.ask(asked.replace(b"/r3.", b"/r3.x"))[0] == 404
        assert client.is_held_by(serving)
