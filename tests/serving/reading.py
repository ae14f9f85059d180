"""Readers of a real cluster, for tests."""

import http.client
import json
import time
from typing import Any
from urllib.parse import urlencode, urlsplit

from tests.cluster import Cluster, Reply, wait_until

MINUTE = 60_000


def this_minute() -> int:
    return time.time_ns() // 1_000_000 // MINUTE * MINUTE


def ok(reply: Reply) -> Any:
    assert reply.status == 200, reply.body
    return reply.json()


def save(cluster: Cluster, events: list[dict[str, Any]]) -> None:
    """Sends until every event is saved, as an ad server does."""
    reply = wait_until(lambda: (sent := cluster.send(events)).status < 429 and sent, "events to be accepted")
    assert reply.status in (200, 202), reply.body
    if receipt := reply.json()["receipt"]:
        wait_until(lambda: ok(cluster.get(f"/v1/receipts/{receipt}"))["saved"], "late events to be saved")


def impressions(window: dict[str, Any]) -> int:
    return sum(counts["impressions"] for counts in window["campaigns"].values())


class Stream:
    def __init__(self, cluster: Cluster, node: int, headers: dict[str, str] | None = None, **query: Any) -> None:
        self._connection = http.client.HTTPConnection(urlsplit(cluster.gateways[node]).netloc, timeout=30)
        sent = {"Authorization": f"Bearer {cluster.admin_token}", **(headers or {})}
        self._connection.request("GET", f"/v1/counts/stream?{urlencode(query)}", headers=sent)
        self.response = self._connection.getresponse()
        self.windows: dict[str, dict[str, Any]] = {}
        self.cursor = 0

    def __enter__(self) -> "Stream":
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.close()

    def next(self) -> dict[str, Any]:
        assert self.response.status == 200, self.response.read()
        identity, data, blank = (self.response.readline() for _ in range(3))
        message = dict(json.loads(data.removeprefix(b"data: ")))
        assert (identity, blank) == (b"id: %d\n" % message["cursor"], b"\n")
        assert message["cursor"] >= self.cursor
        self.cursor = message["cursor"]
        for window in message["windows"]:
            assert window["version"] >= self.windows.get(window["start"], window)["version"]
            self.windows[window["start"]] = window
        return message

    def until(self, check: Any, timeout: float = 90) -> dict[str, Any]:
        deadline = time.monotonic() + timeout
        while not check(message := self.next()):
            assert time.monotonic() < deadline, message
        return message

    @property
    def total(self) -> int:
        return sum(map(impressions, self.windows.values()))
