"""A client may leave at any moment of a request about epochs, and the next one is served as if it had never come."""

import itertools
import time
from pathlib import Path

from tests.cluster import event, wait_until

MINUTE = 60_000


def test_every_request_survives_being_cancelled_at_each_of_its_awaits(start_cluster):
    cluster, old = start_cluster("--partitions", "2", "--lateness", "1s"), (int(time.time()) // 60 - 100) * MINUTE
    command = cluster.nodes[0]["command"]
    command[command.index("-m") + 1] = "tests.node.hanging_up"
    cluster.restart(0, env={"PYTHONPATH": str(Path(__file__).parents[2])})
    cluster.wait_healthy()
    receipt = cluster.send([event(user, time=old, user=user) for user in ("u1", "x", "y")]).json()["receipt"]
    wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json()["saved"])

    def epochs():
        return cluster.get("/v1/epochs", node=1).json()["epochs"]

    settled = []

    def settle():
        """An order may have been stored just before its client left. All but activated ones are given up."""
        settled[:] = epochs()
        for each in settled:
            if each["state"] != "cancelled" and not each["activated"]:
                assert cluster.post(f"/v1/epochs/{each['epoch']}/cancel", node=1).status == 200

    def insist(method, path, body=None, after_each=lambda: None):
        def ask():
            return cluster.request(method, path, body, node=0, headers={"X-Hang-Up-At": str(wait)}, timeout=120)

        for wait in itertools.count(1):
            reply = ask()
            if after_each is settle and reply.status == 409 and f"epoch {len(settled) + 1} is".encode() in reply.body:
                settle()  # The last client left while the store was writing its order, which appeared only after that.
                reply = ask()
            if reply.status != 410:
                assert reply.status in (200, 202) and wait > 1, reply.body
                return reply.json()
            after_each()

    def reach(number, state):
        wait_until(lambda: epochs()[number - 1]["state"] == state, state, timeout=180)

    users = [f"u{n}" for n in range(5000)]
    live = insist("POST", "/v1/epochs", {"rules": {"block_users": users}, "activate": False}, settle)["epoch"]
    insist("POST", f"/v1/epochs/{live}/activate")
    wait_until(lambda: insist("GET", "/v1/epochs")["epochs"][live - 1]["state"] == "active")
    assert insist("GET", f"/v1/epochs/{live}")["rules"] == {"block_users": users}

    edit = {"add": {"block_users": ["x"]}, "replay_from": old, "activate": False}
    replay = insist("POST", "/v1/epochs", edit, settle)["epoch"]
    assert insist("POST", f"/v1/epochs/{replay}/pause")["state"] == "paused"
    insist("POST", f"/v1/epochs/{replay}/resume")
    reach(replay, "staged")
    assert insist("GET", f"/v1/epochs/{replay}/preview")["total"]["impressions"] == -1
    insist("POST", f"/v1/epochs/{replay}/activate")
    reach(replay, "active")
    notes = insist("GET", "/v1/epoch-notes?advertiser=a1&campaign=c1")
    assert notes["replays"][str(replay)]["campaign"]["after"] == {"impressions": 2, "clicks": 0}
    assert insist("GET", f"/v1/epochs/{replay}/exemptions") == {"exemptions": []}
    assert insist("GET", "/v1/files")["files"] and insist("GET", "/v1/refusals")["gateways"] == 3
    assert all(map(cluster.running, range(3))) and "Traceback" not in cluster.logs(10_000)
