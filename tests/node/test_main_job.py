"""The main job on three real nodes, under load, against a recount of what the senders were told is saved."""

import itertools
import random
import threading
import time
from collections import Counter
from http.client import HTTPException

import pytest

from kestrel.times import parse_minute
from tests.cluster import event, wait_until

ADVERTISERS = [f"a{number}" for number in range(6)]
HOLDING_STEPS = """
import os, time
from kestrel.workers import wire

unpack = wire.unpack

def once_released(job):
    while os.path.exists({flag!r}) and "step" in open("/proc/self/cmdline").read().split(chr(0)):
        time.sleep(0.05)
    return unpack(job)

wire.unpack = once_released
"""


class Load:
    """Resends each request until all of it is saved or pending. 1% of events are late and 1% are sent twice."""

    def __init__(self, cluster, late_by_ms):
        self.late_by_ms = late_by_ms
        self.cluster, self.first = cluster, int(time.time()) // 60 - 3
        self.accepted, self.receipts = {}, []
        self._stop, self._ids = threading.Event(), itertools.count()
        self._threads = [threading.Thread(target=self._send, args=(random.Random(seed),)) for seed in range(3)]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        for thread in self._threads:
            thread.join()

    def wait_for_more(self):
        count = len(self.accepted)
        wait_until(lambda: len(self.accepted) > count + 2000, "more events to be saved")

    def _send(self, random):
        earlier = []
        while not self._stop.wait(0.02):
            events = [event(f"e{next(self._ids)}", random.choice(ADVERTISERS), f"c{n % 3}") for n in range(98)]
            events[0]["time"] -= random.randrange(self.late_by_ms)
            earlier = [*earlier[-200:], events[1]]
            events.append(random.choice(earlier))
            answer = wait_until(lambda events=events: self._attempt(events, random.randrange(3)), "an acknowledgement")
            self.accepted.update((each["id"], each) for each in events)
            self.receipts += [answer["receipt"]] if answer["receipt"] else []

    def _attempt(self, events, node):
        try:
            reply = self.cluster.send(events, node=node, timeout=5)
        except (OSError, HTTPException):
            return None
        return reply.json() if reply.status in (200, 202) else None

    def windows(self, advertiser, node=None):
        query = {"advertiser": advertiser, "from": self.first * 60_000, "to": (self.first + 15) * 60_000}
        reply = self.cluster.get("/v1/counts", query, node=node)
        assert reply.status == 200, reply.body
        return reply.json()["windows"]

    def check(self):
        for receipt in self.receipts:
            wait_until(lambda receipt=receipt: self.cluster.get(f"/v1/receipts/{receipt}").json().get("saved"))
        expected = Counter((e["advertiser"], e["campaign"], e["time"] // 60_000) for e in self.accepted.values())

        def served():
            return {
                (advertiser, campaign, parse_minute(window["start"])): counts["impressions"]
                for advertiser in ADVERTISERS
                for window in self.windows(advertiser)
                for campaign, counts in window["campaigns"].items()
            }

        assert served() == expected


def test_last_provisional_counts_equal_first_exact_counts(start_cluster, tmp_path, monkeypatch):
    hold = tmp_path / "hold"
    (tmp_path / "sitecustomize.py").write_text(HOLDING_STEPS.format(flag=str(hold)))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    cluster = start_cluster("--lateness", "20s", "--partitions", "2")
    with Load(cluster, late_by_ms=10_000) as load:
        load.wait_for_more()
        minute = int(time.time()) // 60
        time.sleep((minute + 1) * 60 + 3 - time.time())

    def windows():
        return [load.windows(name, index % 3)[minute - load.first] for index, name in enumerate(ADVERTISERS)]

    # Holding the slow path keeps the window closed and provisional for long enough to be read.
    hold.touch()
    wait_until(lambda: all(window["closed"] for window in windows()), "the window to close")
    last = windows()
    hold.unlink()
    wait_until(lambda: all(window["kind"] == "exact" for window in windows()), "the cutover")
    for before, after in zip(last, windows(), strict=True):
        assert (before["kind"], after["cause"]) == ("provisional", "close")
        assert before["campaigns"] == after["campaigns"] != {}
        assert before["version"] < after["version"]
    load.check()
    for node in range(3):
        assert b"kestrel_path_differences_total 0.0" in cluster.get("/metrics", node=node).body
    assert cluster.cli("audit", "--from", str(load.first * 60_000), "--to", str((minute + 1) * 60_000)).returncode == 0


@pytest.mark.parametrize("victims", ["the leader", "all three"])
def test_killing_nodes_under_load_loses_no_saved_event(start_cluster, victims):
    cluster = start_cluster("--lateness", "4s", "--partitions", "2")
    with Load(cluster, late_by_ms=120_000) as load:
        for _ in range(2):
            load.wait_for_more()
            nodes = [cluster.leader(0)] if victims == "the leader" else [0, 1, 2]
            cluster.cut_power(*nodes)
            if victims == "the leader":
                load.wait_for_more()
            cluster.restart(*nodes)
            cluster.wait_healthy()
        load.wait_for_more()
    load.check()
