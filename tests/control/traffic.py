"""Steady senders and a reader that remember what they were told, for tests that change a cluster under load."""

import http.client
import itertools
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tests.cluster import Cluster, event, wait_until

ADVERTISERS = [f"a{index}" for index in range(24)]
_FAILURES = (OSError, http.client.HTTPException)


class Traffic:
    """On leaving, every event must be counted exactly once, and no version may have fallen."""

    def __init__(self, cluster: Cluster, senders: int = 2):
        self.batches = 0
        self.waits: list[tuple[float, float]] = []
        """When each batch was first sent, and how long it took to be saved."""
        self._cluster = cluster
        self._senders = senders
        self._sent: Counter[str] = Counter()
        self._lock = threading.Lock()
        self._stop = threading.Event()
        self._abandon = threading.Event()
        self._start = (time.time_ns() // 60_000_000_000 - 2 * 1440) * 60_000

    def __enter__(self):
        self._pool = ThreadPoolExecutor(self._senders + 1)
        self._work = [self._pool.submit(self._send, number) for number in range(self._senders)]
        self._work.append(self._pool.submit(self._read))
        return self

    def __exit__(self, failure, *_):
        self._stop.set()
        try:
            if failure is None:
                for work in self._work:
                    work.result(90)
                wait_until(self.check_totals, "every event to be counted once")
        finally:
            self._abandon.set()
            self._pool.shutdown()

    def flows(self, batches: int = 30):
        """Waits until this many more batches, each of which touches every partition, are saved."""
        goal = self.batches + batches
        wait_until(lambda: self.batches >= goal or any(work.done() for work in self._work), "events to be saved")
        for work in self._work:
            if work.done():
                work.result()

    def backfill(self, count: int = 2400):
        """Sends yesterday's events, so that there are archives and result blocks to move."""
        old = self._start + 3_600_000
        receipt = self._deliver([event(f"old{i}", ADVERTISERS[i % 24], time=old + 1000 * i) for i in range(count)], 0)
        wait_until(lambda: self._cluster.get(f"/v1/receipts/{receipt}").json().get("saved"), "old events to be saved")

    def _send(self, sender: int):
        for number in itertools.count():
            if self._stop.wait(0.02):
                return
            began = time.monotonic()
            self._deliver([event(f"{sender}-{number}-{i}", ADVERTISERS[i % 24]) for i in range(96)], number)
            self.waits.append((began, time.monotonic() - began))
            self.batches += 1

    def _deliver(self, events, first_gateway: int):
        with self._lock:
            self._sent.update(each["advertiser"] for each in events)
        for attempt in itertools.count(first_gateway):
            if self._abandon.is_set():
                return None
            try:
                gateways = self._cluster.with_gateway
                reply = self._cluster.send(events, node=gateways[attempt % len(gateways)], timeout=10)
            except _FAILURES:
                time.sleep(0.005)
                continue
            if reply.status in (200, 202):
                return reply.json()["receipt"]
            assert reply.status in (429, 503), reply.body
            time.sleep(0.02)

    def _read(self):
        rng = random.Random(1)
        seen = {}
        while not self._stop.wait(0.02):
            advertiser, now = rng.choice(ADVERTISERS), time.time_ns() // 60_000_000_000 * 60_000
            query = {"advertiser": advertiser, "from": now - 180_000, "to": now + 60_000}
            try:
                reply = self._cluster.get("/v1/counts", query, node=rng.choice(self._cluster.with_gateway))
            except _FAILURES:
                continue
            assert reply.status in (200, 503), reply.body
            for window in reply.json().get("windows", []):
                state = window["version"], window["kind"] == "exact", _impressions(window)
                before = seen.get((advertiser, window["start"]), state)
                assert all(new >= old for new, old in zip(state, before, strict=True)), (advertiser, before, window)
                seen[advertiser, window["start"]] = state

    def check_totals(self):
        end = (time.time_ns() // 60_000_000_000 + 1) * 60_000
        for advertiser, sent in self._sent.items():
            reply = self._read_after_any_recount({"advertiser": advertiser, "from": self._start, "to": end})
            assert reply.status == 200, reply.body
            assert _impressions(reply.json()["windows"][0]) == sent, advertiser
        return True

    def _read_after_any_recount(self, query):
        """A spread partition counts its open windows again after `trust-disks`, and says so meanwhile."""

        def answer():
            reply = self._cluster.get("/v1/counts", query | {"step": "total"})
            return b"are being counted again" not in reply.body and reply

        return wait_until(answer, "the open windows to be counted again")


def _impressions(window):
    return sum(counts["impressions"] for counts in window["campaigns"].values())
