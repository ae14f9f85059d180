"""Standbys judge large groups of events in a thread. As leaders they must know each id, and have counted it once."""

import time

from kestrel.partition.shard import BESIDE_EVENTS
from tests.cluster import event, wait_until

BATCH = BESIDE_EVENTS + 1000


def test_heirs_know_the_ids_and_counts_of_large_groups(start_cluster):
    cluster, now = start_cluster("--partitions", "1", "--lateness", "10m"), int(time.time() * 1000)
    minute = now // 60_000 * 60_000

    def read():
        reply = cluster.get("/v1/counts", {"advertiser": "a1", "from": minute, "to": minute + 60_000})
        return reply.status == 200 and reply.json()["windows"]

    def counted_after(*starts: int) -> int:
        for start in starts:
            events = [event(f"e{n}", time=now) for n in range(start, start + BATCH)]
            wait_until(lambda events=events: cluster.send(events).status == 200, "the events to be saved")
        return wait_until(read, "an answer")[0]["campaigns"]["c1"]["impressions"]

    assert counted_after(0, 5000, 10_000, 0) == 10_000 + BATCH
    cluster.kill(cluster.leader(0))
    assert counted_after() == 10_000 + BATCH
    assert counted_after(2000, 11_000) == 11_000 + BATCH
