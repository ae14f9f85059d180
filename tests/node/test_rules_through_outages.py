"""An activated block holds for the minutes from its order on, whatever the partition has been through."""

import asyncio
import contextlib
import json
import shutil

import pytest

from kestrel.cluster.records import SHARED
from kestrel.epochs.orders import key_of
from kestrel.meta import codec
from kestrel.meta.sqlite import SqliteStore
from kestrel.times import now_ms
from tests.backup import story
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, clicks, order, polls
from tests.serving.reading import MINUTE, ok, save, this_minute

BLOCK = {"block_publishers": ["bot"]}


def wait_for_block(cluster, minute):
    def is_blocked():
        (window,) = ok(polls(cluster, minute))["windows"]
        return window["kind"] == "exact" and window["campaigns"].get("c1", {}).get("invalid_clicks") == 10

    wait_until(is_blocked, "the block to reach that minute", 90)


def wait_until_closed(minute):
    wait_until(lambda: now_ms() > minute + MINUTE + 2000, "the minute to close", 150)


async def stored_order(cluster, number, without=None):
    async with contextlib.AsyncExitStack() as cleanup:
        cleanup.push_async_callback((store := SqliteStore(cluster.dir / "meta.sqlite")).close)
        item = await store.get(SHARED + key_of(number))
        stored = json.loads(codec.unwrap(item.value, item.key))
        if without:
            del stored[without]
            assert await store.commit({}, {item.key: codec.wrap(json.dumps(stored).encode())})
        return stored


def test_a_block_that_no_leader_heard_of_reaches_the_windows_that_were_open(start_cluster):
    cluster = start_cluster("--partitions", "1", "--lateness", "1s", "--ahead", "2m")
    save(cluster, clicks(10, minute := this_minute() + MINUTE, publisher="bot") + clicks(10, minute - 3 * MINUTE))
    cluster.pause(1, 2)
    number = cluster.post("/v1/epochs", {"add": BLOCK}, node=0).json()["epoch"]
    wait_until_closed(minute)
    cluster.resume(1, 2)
    story.reach(cluster, number, "active")
    wait_for_block(cluster, minute)
    began = ok(cluster.get(f"/v1/epochs/{number}"))["from"]
    assert cluster.cli("cluster", "set", "--lateness", "2h").returncode == 0
    cluster.kill(0, 1, 2)
    cluster.restart(0)
    later = wait_until(lambda: cluster.post("/v1/epochs", {"add": {"block_users": ["v"]}}, node=0).json().get("epoch"))
    cluster.restart(1, 2)
    cluster.wait_healthy()
    order(cluster, add={"block_users": ["u"]}, replay_from=minute)  # It begins only after any recount that is owed.
    assert ok(cluster.get(f"/v1/epochs/{later}"))["from"] > began
    assert ok(cluster.get(f"/v1/epochs/{number}"))["from"] == began
    assert ok(polls(cluster, minute - 3 * MINUTE))["windows"][0]["epoch"] == 1


@pytest.mark.parametrize("case", ["an order of 0.3.0", "a staged replay"])
async def test_events_that_are_sent_again_after_lost_disks_meet_the_rules_of_their_minutes(start_cluster, case):
    cluster = start_cluster(*QUICK)
    number = order(cluster, add=BLOCK)
    save(cluster, sent := clicks(10, now_ms(), publisher="bot"))
    minute = sent[0]["time"] // MINUTE * MINUTE
    if case == "a staged replay":
        order(cluster, "staged", add={"block_users": ["u"]}, replay_from=minute, activate=False)
    else:
        cluster.stop()
        await stored_order(cluster, number, without="open_from")
        cluster.start()
    wait_until_closed(minute)
    for _ in range(600):
        if (await stored_order(cluster, number)).get("open_from"):
            break
        await asyncio.sleep(0.1)
    cluster.kill(0, 1, 2)
    for node in range(3):
        shutil.rmtree(cluster.node_dir(node))
    cluster.restart(0, 1, 2)
    wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "trust-disks")
    save(cluster, sent)
    wait_for_block(cluster, minute)
