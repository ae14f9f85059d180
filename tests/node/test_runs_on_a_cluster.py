"""Resent events stay duplicates once their ids are only on disk, whatever becomes of those files."""

import os
import time

from kestrel.archive.runs import LEAST_IDS
from tests.cluster import event, wait_until

BATCH = 10_000


def test_ids_on_disk_outlast_damage_loss_and_restarts(start_cluster):
    cluster = start_cluster("--partitions", "1", "--lateness", "10m")
    now, batches = int(time.time() * 1000), LEAST_IDS // BATCH + 1
    minute = now // 60_000 * 60_000

    def send(*numbers: int) -> None:
        for number in numbers:
            events = [event(f"{number}-{n}", time=now) for n in range(BATCH)]
            wait_until(lambda events=events: cluster.send(events).status == 200, "the events to be saved")

    def counted() -> int:
        def read():
            reply = cluster.get("/v1/counts", {"advertiser": "a1", "from": minute, "to": minute + 60_000})
            return reply.status == 200 and reply.json()["windows"]

        return wait_until(read, "an answer")[0]["campaigns"]["c1"]["impressions"]

    def copies():
        return [path for node in range(3) for path in cluster.node_dir(node).glob("files/0/*.run")]

    send(*range(batches))
    wait_until(lambda: len(copies()) == 3, "all three replicas to have a run", 90)
    time.sleep(1.5)
    send(0, batches)
    assert counted() == (batches + 1) * BATCH

    cluster.kill(0, 1, 2)
    copies()[0].unlink()
    cluster.restart(0, 1, 2)
    send(1, batches + 1)
    assert counted() == (batches + 2) * BATCH

    wait_until(lambda: len(copies()) == 3, "the lost copy to be fetched")
    time.sleep(1.5)
    for path in (damaged := copies()):
        with path.open("r+b") as file:
            file.write(os.urandom(path.stat().st_size // 2))
    send(2, batches + 2)
    assert counted() == (batches + 3) * BATCH
    assert not all(path.exists() for path in damaged)
    send(*range(batches + 3))
    assert counted() == (batches + 3) * BATCH
