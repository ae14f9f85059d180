"""A cut of retention takes no credit from a replay that is staged or activated."""

import time

import pytest

from tests.backup import story
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, clicks, order, polls
from tests.node.test_wrong_clocks import Clock
from tests.serving.reading import MINUTE, ok, save

CUT = {"retention": "2d", "cut": True, "accept_loss": True}
HOLD = """
import asyncio
import os

from kestrel.counting.custom import rule
from kestrel.epochs import staging

run_task = staging.run_task
rule("none", fields={"type": str})(lambda events: [False] * len(events))


async def held(node, task, lane="replay"):
    while os.path.exists(os.environ["HOLD"]):
        await asyncio.sleep(0.05)
    return await run_task(node, task, lane)


staging.run_task = held
"""
"""A plugin under which a replay's tasks last for as long as a file exists."""
LATE_RULES = """
from pathlib import Path

from kestrel.epochs import following

hold_lists, gate = following._hold_lists, Path(os.environ["HOLD"]).with_name("minute")


async def after_closing(node, partition, epoch):
    while epoch.number == 3 and partition.timeline.closed_until <= int(gate.read_text()):
        await asyncio.sleep(0.05)
    await hold_lists(node, partition, epoch)


following._hold_lists = after_closing
"""
"""Epoch 3 then comes into force only once the minute that a file names has closed."""


def install(plugin, folder, monkeypatch):
    (folder / "holding.py").write_text(plugin)
    for name, value in ("PYTHONPATH", folder), ("KESTREL_PLUGINS", "holding"), ("HOLD", hold := folder / "hold"):
        monkeypatch.setenv(name, str(value))
    return hold


def with_fraud(start_cluster, folder, monkeypatch, plugin):
    hold = install(plugin, folder, monkeypatch)
    cluster, minute = start_cluster(*QUICK), story.days_ago(20)
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1"}))
    save(cluster, clicks(10, minute, publisher="bot"))
    return (
        cluster,
        minute,
        hold,
        {"rules": {"block_publishers": ["bot"], "custom": {"none": {}}}, "replay_from": minute},
    )


@pytest.mark.parametrize("state", ["staged", "paused", "paused and activated", "activated and paused at once"])
def test_a_cut_waits_for_the_round_that_keeps_the_credit(start_cluster, tmp_path, monkeypatch, state):
    cluster, minute, hold, body = with_fraud(start_cluster, tmp_path, monkeypatch, HOLD)
    if state.endswith("at once"):
        hold.touch()
        number = order(cluster, "replaying", **body)
    else:
        number = order(cluster, "staged", **body, activate=False)
        hold.touch()
    if "paused" in state:
        ok(cluster.post(f"/v1/epochs/{number}/pause"))
    if "activated" in state:
        ok(cluster.post(f"/v1/epochs/{number}/activate"))
    save(cluster, [*clicks(5, minute), *clicks(3, minute, publisher="bot"), event("late", time=minute)])

    cut = wait_until(lambda: ok(cluster.post("/v1/settings", CUT, timeout=60)), "the cut")
    assert cut["held_back"] == [0] and polls(cluster, minute).status == 200
    wait_until(lambda: f"for the unfinished epoch {number}" in str(cluster.status()["problems"]), "the warning")
    hold.unlink()
    wait_until(lambda: polls(cluster, minute).status == 410, "the window to expire")

    for action in "activate", "resume":
        ok(cluster.post(f"/v1/epochs/{number}/{action}"))
    story.reach(cluster, number, "active")
    period = {"advertiser": "a1", "from": minute, "to": minute + story.DAY}
    assert wait_until(lambda: ok(cluster.post("/v1/invoices", period)))["total"] == "5.00"


def test_activation_is_refused_once_the_cut_has_waited_in_vain(start_cluster, tmp_path, monkeypatch):
    no_time = "from kestrel.epochs import retention\nretention.longest_hold = lambda settings: 0"
    cluster, minute, hold, body = with_fraud(start_cluster, tmp_path, monkeypatch, HOLD + no_time)
    number = order(cluster, "staged", **body, activate=False)
    hold.touch()
    save(cluster, clicks(5, minute))
    wait_until(lambda: ok(cluster.post("/v1/settings", CUT, timeout=60)), "the cut")
    wait_until(lambda: polls(cluster, minute).status == 410, "the window to expire")
    reply = cluster.post(f"/v1/epochs/{number}/activate")
    assert reply.status == 409 and "whole credit" in reply.json()["detail"]
    ok(cluster.post(f"/v1/epochs/{number}/cancel"))


def test_a_cut_waits_for_the_recount_that_a_block_owes_beside_a_staged_replay(start_cluster, tmp_path, monkeypatch):
    hold = install(HOLD.replace("while os", "while task.epoch.number == 3 and os") + LATE_RULES, tmp_path, monkeypatch)
    (clock := Clock(tmp_path / "clock")).set(-5 * story.DAY)
    clock.env["PYTHONPATH"] += f":{tmp_path}"
    with monkeypatch.context() as before:
        for name, value in clock.env.items():
            before.setenv(name, value)
        cluster = start_cluster("--partitions", "1", "--lateness", "1s", "--ahead", "3m")
    minute = (time.time_ns() // 10**6 - 5 * story.DAY) // MINUTE * MINUTE + 2 * MINUTE
    hold.with_name("minute").write_text(str(minute // MINUTE))
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1"}))
    save(cluster, [*clicks(5, minute), *clicks(10, minute, publisher="bot")])
    staged = order(cluster, "staged", rules={"custom": {"none": {}}}, replay_from=minute - story.DAY, activate=False)
    hold.touch()
    cluster.pause(1, 2)
    block = cluster.post("/v1/epochs", {"add": {"block_publishers": ["bot"]}}, node=0).json()["epoch"]
    for offset, closed in (-5 * story.DAY + 5 * MINUTE, minute), (0, minute + 4 * story.DAY):
        cluster.kill(0, 1, 2)
        clock.set(offset)
        cluster.restart(0, 1, 2, env=clock.env)
        clock.confirm(cluster)
        wait_until(lambda at=closed: ok(polls(cluster, at))["windows"][0]["kind"] == "exact", "windows to close", 120)
    assert ok(polls(cluster, minute))["windows"][0]["epoch"] == 1

    assert wait_until(lambda: ok(cluster.post("/v1/settings", CUT, timeout=60)), "the cut")["held_back"] == [0]
    warning = f"epoch {block}, whose credit invoices could not get otherwise; let it finish"
    wait_until(lambda: warning in str(cluster.status()["problems"]), "the warning")
    assert ok(cluster.get(f"/v1/epochs/{block}"))["state"] != "active"
    hold.unlink()
    story.reach(cluster, block, "active")
    story.reach(cluster, staged, "staged")
    wait_until(lambda: polls(cluster, minute).status == 410, "the window to expire")
    day = minute // story.DAY * story.DAY
    period = {"advertiser": "a1", "from": day, "to": day + story.DAY}
    assert wait_until(lambda: ok(cluster.post("/v1/invoices", period)))["total"] == "5.00"
