"""An undo only rolls forward, so one that names missing code would hold up every later replay."""

import os
from pathlib import Path

import pytest

from tests.cluster import event, wait_until
from tests.serving.reading import MINUTE, save, this_minute


@pytest.mark.parametrize("code", [{"rules": {"custom": {"quick_clicks": {"under_ms": 300}}}}, {"definition": 2}])
def test_an_undo_is_refused_if_only_its_earlier_minutes_need_a_missing_plugin(start_cluster, monkeypatch, code):
    monkeypatch.setenv("KESTREL_PLUGINS", "examples.quick_clicks,examples.anonymous_clicks")
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    cluster, now = start_cluster("--partitions", "1"), this_minute()
    plain = {"rules": {}, "definition": cluster.get("/v1/epochs/1").json()["definition"]}

    def carry_out(**order):
        reply = cluster.post("/v1/epochs", order)
        assert reply.status == 202, reply.json()
        path = f"/v1/epochs/{reply.json()['epoch']}"
        wait_until(lambda: cluster.get(path).json()["state"] == "active", "the switch")

    save(cluster, [event("e", type="click", time=now - 50 * MINUTE)])
    carry_out(**code, replay_from=now - 60 * MINUTE)
    carry_out(**plain, replay_from=now - 40 * MINUTE)
    carry_out(**plain, replay_from=now - 60 * MINUTE)
    monkeypatch.delenv("KESTREL_PLUGINS")
    gateway = cluster.add_node("--roles", "gateway")
    wait_until(lambda: cluster.get("/v1/epochs/4", node=gateway).status == 200, "the gateway to start")

    refusal = cluster.post("/v1/epochs", {"undo": 4}, node=gateway)
    assert refusal.status == 422 and "is not installed" in str(refusal.json()), refusal.json()
    assert cluster.post("/v1/epochs", {"undo": 4, "replay_from": now - 40 * MINUTE}, node=gateway).status == 202
