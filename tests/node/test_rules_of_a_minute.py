"""Anyone can recount a window under the epoch that it names, also where that epoch's minutes have several rule sets."""

import subprocess
import sys
import time
from pathlib import Path

from tests.cluster import event, wait_until

CHECK = Path(__file__).parents[2] / "checks/duckdb_recount.py"
LONG = ["p3", *(f"publisher-{number}" for number in range(1000))]


def test_the_open_audit_passes_after_an_edit_of_history_and_after_its_undo(start_cluster):
    cluster = start_cluster("--partitions", "1", "--lateness", "1s", "--retention", "2d")
    old = (int(time.time() // 60) - 60) * 60_000
    events = [event(f"e{n}", time=old + n % 3 * 60_000, publisher=f"p{n % 4}") for n in range(120)]
    receipt = cluster.send(events).json()["receipt"]
    wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json()["saved"])

    def order(**body):
        number = cluster.post("/v1/epochs", body).json()["epoch"]
        wait_until(lambda: cluster.get(f"/v1/epochs/{number}").json()["state"] == "active", "the switch", 180)

    def blocked(number, at):
        return cluster.get(f"/v1/epochs/{number}", {"advertiser": "a1", "at": at}).json()["rules"]["block_publishers"]

    def audit():
        command = [sys.executable, CHECK, cluster.dir, "--processes", "1"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=200)
        assert result.returncode == 0, result.stdout + result.stderr

    order(rules={"block_publishers": LONG}, replay_from=old + 60_000)
    order(rules={"block_publishers": ["p1"]})
    order(add={"block_publishers": ["p2"]}, replay_from=old)
    assert [blocked(4, old + minutes * 60_000) for minutes in (0, 1, 120)] == [["p2"], [*LONG, "p2"], ["p1", "p2"]]
    assert cluster.get("/v1/epochs/4", {"at": old}).status == 422
    audit()
    order(undo=4)
    audit()
