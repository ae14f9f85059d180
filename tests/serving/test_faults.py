"""What readers see while a real cluster cuts over, amends, replays and loses nodes."""

import itertools
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from tests.cluster import Cluster, event, wait_until
from tests.control.test_full_disks import NEARLY_FULL
from tests.serving.reading import MINUTE, Stream, impressions, ok, save, this_minute


class Witness:
    """One reader's view of one advertiser. `sent` holds, for each minute, how many distinct events may be counted."""

    def __init__(self, sent: dict[str, int]) -> None:
        self.sent = sent
        self.cursor = 0
        self.windows: dict[str, dict[str, Any]] = {}
        self.causes: set[str] = set()

    def see(self, answer: dict[str, Any]) -> None:
        assert answer["cursor"] >= self.cursor
        self.cursor = answer["cursor"]
        for new in answer["windows"]:
            old = self.windows.get(new["start"], new)
            assert new["version"] >= old["version"]
            assert new["version"] > old["version"] or new == old
            assert (old["kind"], new["kind"]) != ("exact", "provisional")
            assert counted(old) <= counted(new) <= self.sent.get(new["start"], 0)
            if old["closed"] and new.get("cause", "close") == "close":
                assert new["campaigns"] == old["campaigns"]
            if old["kind"] != new["kind"]:
                self.causes.add("cutover")
            self.causes.add(new.get("cause", ""))
            self.windows[new["start"]] = new


def counted(window: dict[str, Any]) -> int:
    return sum(sum(counts.values()) for counts in window["campaigns"].values())


def test_readers_hop_between_gateways_through_cutovers_amendments_and_a_replay(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster("--partitions", "2", "--lateness", "2s", "--ahead", "2s")
    start = this_minute() - 5 * MINUTE
    query = {"advertiser": "a1", "from": start, "to": start + 15 * MINUTE}
    sent: dict[str, int] = {}
    with_cursor, without_cursor, hopping, steady = witnesses = [Witness(sent) for _ in range(4)]
    stop_sending, stop_reading = threading.Event(), threading.Event()

    def send() -> None:
        for number in itertools.takewhile(lambda _: not stop_sending.is_set(), itertools.count()):
            times = time.time_ns() // 1_000_000, start + number % 4 * MINUTE
            events = [event(f"{number}-{at}", time=at, publisher=f"p{number % 3}") for at in times]
            for at in times:
                minute = time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime(at // 1000))
                sent[minute] = sent.get(minute, 0) + 1
            save(cluster, events * 2)

    def query_each_gateway() -> None:
        for node in itertools.takewhile(lambda _: not stop_reading.wait(0.03), itertools.cycle(range(3))):
            with_cursor.see(ok(cluster.get("/v1/counts", query | {"after": with_cursor.cursor}, node=node)))
            without_cursor.see(ok(cluster.get("/v1/counts", query, node=(node + 1) % 3)))

    def stream(witness: Witness, messages: int) -> None:
        for node in itertools.takewhile(lambda _: not stop_reading.is_set(), itertools.cycle(range(3))):
            with Stream(cluster, node, advertiser="a1", after=witness.cursor, **{"from": start}) as feed:
                for _ in itertools.takewhile(lambda _: not stop_reading.is_set(), range(messages)):
                    witness.see(feed.next())

    with ThreadPoolExecutor(4) as pool:
        sender = pool.submit(send)
        readers = [pool.submit(query_each_gateway), pool.submit(stream, hopping, 3), pool.submit(stream, steady, 10**9)]

        def wait(check: Callable[[], bool], what: str) -> None:
            wait_until(lambda: any(reader.done() for reader in readers) or check(), what, timeout=200)

        try:
            wait(lambda: all("amendment" in witness.causes for witness in witnesses), "an amendment")
            order = {"rules": {"block_publishers": ["p1"]}, "replay_from": start, "activate": True}
            assert cluster.post("/v1/epochs", order).status == 202
            wait(lambda: all(witness.causes >= {"cutover", "epoch"} for witness in witnesses), "a cutover and a switch")
            stop_sending.set()
            sender.result()
            final = ok(cluster.get("/v1/counts", query))
            wait(lambda: all(witness.cursor > final["cursor"] for witness in witnesses), "readers to catch up")
        finally:
            stop_sending.set()
            stop_reading.set()
            for reader in readers:
                reader.result()
    expected = {window["start"]: window["campaigns"] for window in final["windows"] if window["campaigns"]}
    assert {window["start"]: counted(window) for window in final["windows"] if window["campaigns"]} == sent
    assert sum(map(impressions, final["windows"])) < sum(sent.values())
    for witness in witnesses:
        assert {minute: each["campaigns"] for minute, each in witness.windows.items() if each["campaigns"]} == expected
    assert ok(cluster.post("/v1/audit", query))["ok"]


def test_with_two_nodes_paused_cursor_reads_are_answered_and_marked_stale(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster("--partitions", "1")
    now = this_minute()
    query = {"advertiser": "a1", "from": now - 30 * MINUTE, "to": now + MINUTE}
    save(cluster, [event("old", time=now - 30 * MINUTE), event("new", time=now)])
    cursor = ok(cluster.get("/v1/counts", query))["cursor"]

    def replica(role: str) -> int:
        def named() -> list[str]:
            return [each["node"] for each in cluster.status()["partitions"][0]["replicas"] if each["state"] == role]

        return cluster.index(wait_until(named, f"a {role}")[0])

    for role in ("standby", "leader", "follower"):
        cluster.wait_healthy()
        if role == "follower":  # A replica stays without a fold only if it is out of room.
            (tmp_path / "sitecustomize.py").write_text(NEARLY_FULL)
            cluster.restart(replica("standby"), env={"PYTHONPATH": str(tmp_path)})
            wait_until(lambda: any(0 < each["disk_free_bytes"] <= 200 << 20 for each in cluster.status()["nodes"]))
            wait_until(lambda: all(cluster.get("/healthz", node=node) for node in range(3)), "every gateway's port")
        survivor = replica(role)
        others = [node for node in range(3) if node != survivor]
        with Stream(cluster, survivor, advertiser="a1") as running:
            # Later ticks tell every replica that the cursor's position is committed.
            running.until(lambda message: message["cursor"] > cursor + 3)
            cluster.pause(*others)
            try:
                assert running.until(lambda message: message["stale"])["windows"] == []
                answer = ok(cluster.get("/v1/counts", query | {"after": cursor}, node=survivor))
                assert answer["stale"]
                assert answer["cursor"] >= cursor
                assert sum(map(impressions, answer["windows"])) == 2
                refused = cluster.get("/v1/counts", query, node=survivor)
                assert refused.status == 503
                assert "after=0" in refused.json()["detail"]
                assert cluster.get("/v1/counts", query | {"after": cursor + 10**6}, node=survivor).status == 503
                with Stream(cluster, survivor, advertiser="a1", after=cursor) as resumed:
                    assert resumed.next()["stale"]
                    assert resumed.next()["stale"]
                    assert resumed.total == 2
                    cluster.resume(*others)
                    resumed.until(lambda message: not message["stale"])
            finally:
                cluster.resume(*others)
            running.until(lambda message: not message["stale"])


def test_a_stream_misses_nothing_when_the_leader_dies(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--partitions", "1")
    leader, now = cluster.index(cluster.leader(0)), this_minute()
    with Stream(cluster, (leader + 1) % 3, advertiser="a1") as stream:
        stream.next()
        before = [event("e1", time=now), event("e2", time=now - 20 * MINUTE)]
        assert cluster.send(before).status == 202
        cluster.kill(leader)
        save(cluster, [*before, event("e3", time=now - MINUTE), event("e4", time=now - 25 * MINUTE)])
        final = ok(cluster.get("/v1/counts", {"advertiser": "a1", "from": now, "to": now + MINUTE}))
        stream.until(lambda message: message["cursor"] >= final["cursor"])
        assert stream.total == 4
