"""The worked examples on a real cluster."""

import json
import os
import time
from pathlib import Path

from tests.cluster import event, wait_until

RULES = {"max_clicks_per_user": 1, "custom": {"quick_clicks": {"under_ms": 300}}}
MINUTE_MS = 60_000


def clicks(minute):
    """One that is too quick, and three more from one address, all without a user."""
    common = {"type": "click", "ip": "203.0.113.9", "time": minute * MINUTE_MS}
    return [event(f"{minute}-{ms}", ms_since_impression=ms, **common) for ms in (10, 400, 500, 600)]


def test_fixes_in_code_reach_both_paths_and_only_their_own_epochs(start_cluster, monkeypatch):
    monkeypatch.setenv("KESTREL_PLUGINS", "examples.quick_clicks,examples.anonymous_clicks")
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    cluster = start_cluster("--lateness", "1s", "--ahead", "1s", "--partitions", "3")

    def counted(minute):
        query = {"advertiser": "a1", "from": minute * MINUTE_MS, "to": (minute + 1) * MINUTE_MS}
        [window] = cluster.get("/v1/counts", query).json()["windows"]
        counts = window["campaigns"].get("c1", {})
        return window["epoch"], counts.get("clicks"), counts.get("invalid_clicks")

    now = int(time.time() // 60)
    old, replayed = now - 20, now - 5
    assert cluster.send(clicks(old) + clicks(replayed)).status == 202
    epoch = {"rules": RULES, "definition": 2, "replay_from": (now - 10) * MINUTE_MS}
    assert cluster.post("/v1/epochs", epoch).status == 202
    wait_until(lambda: cluster.get("/v1/epochs/2").json()["state"] == "active", "the switch", timeout=240)
    live = int(time.time() // 60)
    assert cluster.send(clicks(live)).status in (200, 202)
    expected = [(1, 4, 0), (2, 1, 3), (2, 1, 3)]
    wait_until(lambda: [counted(minute) for minute in (old, replayed, live)] == expected, "the counts")
    audit = cluster.cli("audit", "a1")
    assert audit.returncode == 0, audit.stdout + audit.stderr

    cluster.restart(0, env={"KESTREL_PLUGINS": ""})
    wait_until(lambda: "lacks a counting definition" in json.dumps(cluster.status(1)), "status to name the cause")
    wait_until(lambda: {cluster.leader(partition) for partition in range(3)} <= {"n1", "n2"}, "others to lead")
    wait_until(lambda: counted(replayed) == (2, 1, 3), "the counts")
