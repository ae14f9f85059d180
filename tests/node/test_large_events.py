"""Large unknown fields, from a gateway through the log and a crash to the archive."""

import json
import time

from tests.cluster import event, wait_until


def test_they_are_compressed_in_the_log_and_come_back_whole(start_cluster):
    cluster, now = start_cluster("--partitions", "1"), time.time_ns() // 60_000_000_000 * 60_000
    pages = {str(n): f"{n}-{now}/" * 500 for n in range(20)}

    def logged():
        reply = cluster.get("/v1/log", {"advertiser": "a1", "from": now - 3_600_000, "to": now + 600_000})
        events = (json.loads(line)["event"] for line in reply.body.splitlines())
        return reply.status == 200 and {each["id"]: each.get("page") for each in events}

    wait_until(lambda: cluster.send([event(name, page=page) for name, page in pages.items()]).status == 200)
    files = [path.read_bytes() for node in range(3) for path in cluster.node_dir(node).glob("log/*.wal")]
    assert any(b"\x22\x14\0\0\0\0\0\0\0" in data for data in files), "a frame of 20 events' unknown fields"
    cluster.kill(0, 1, 2)
    cluster.restart(0, 1, 2)
    assert wait_until(logged) == pages

    receipt = wait_until(lambda: cluster.send([event("late", time=now - 3_600_000)]).json().get("receipt"))
    wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json().get("saved"), "a step")
    assert wait_until(logged) == pages | {"late": None}
