"""A custom rule may take seconds to load, and no live event waits for the check of an order."""

import pathlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from kestrel.client import Client
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import order
from tests.serving.reading import MINUTE, ok, this_minute

PLUGIN = """
import functools, os, pathlib, time
import pyarrow.compute as pc
from kestrel.counting.custom import rule

time.sleep(0.6 * (os.environ["SLOW"] == "import"))

@functools.cache
def listed():
    time.sleep(2 * (os.environ["SLOW"] == "first call"))
    return "bot"

OPENED = []

def load(**parameters):
    time.sleep(2 * (os.environ["SLOW"] == "open"))
    OPENED.append(True)

@rule("listed", fields={"user": str}, open=load)
def is_listed(events, sleep=0, mark=None):
    assert OPENED
    if mark:
        pathlib.Path(mark).write_text(str(os.getpid()))
    time.sleep(600 if os.path.exists(f"{__file__}.hangs") else sleep)
    return pc.equal(events["user"], listed())
"""


@pytest.fixture
def start(start_cluster, tmp_path, monkeypatch):
    def start(slow):
        (tmp_path / "slow.py").write_text(PLUGIN)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path))
        monkeypatch.setenv("KESTREL_PLUGINS", "slow")
        monkeypatch.setenv("SLOW", slow)
        cluster = start_cluster("--partitions", "1")
        return cluster, order(cluster, rules={"custom": {"listed": {}}})

    return start


@pytest.mark.parametrize("slow", ["import", "first call", "open"])
def test_it_is_taken_and_so_are_later_orders_at_every_node(start, slow):
    (cluster, number), minute = start(slow), this_minute()
    with Client(cluster.gateways, cluster.admin_token, timeout=120) as client:
        client.send([event(user, time=minute, user=user) for user in ("bot", "u")])
        counts = client.counts("a1", minute, minute + MINUTE)["windows"][0]["campaigns"]["c1"]
    assert (counts["impressions"], counts["invalid_impressions"]) == (1, 1)
    assert ok(cluster.get(f"/v1/epochs/{number}/exemptions")) == {"exemptions": []}
    if slow == "open":
        cluster.restart(0, 1, 2)
        cluster.wait_healthy()
    for node in range(3):
        assert cluster.post("/v1/epochs", {"add": {"block_users": [f"u{node}"]}}, node=node).status == 202


def test_a_rule_that_stays_slow_is_refused(start):
    cluster, _ = start("nothing")
    reply = cluster.post("/v1/epochs", {"rules": {"custom": {"listed": {"sleep": 0.5}}}})
    assert reply.status == 422 and "took too long" in reply.json()["detail"]


def test_events_are_saved_while_an_order_with_a_hanging_rule_is_checked(start, tmp_path):
    (cluster, _), mark = start("nothing"), tmp_path / "called"
    body = {"rules": {"custom": {"listed": {"sleep": 600, "mark": str(mark)}}}}
    with ThreadPoolExecutor() as pool:
        reply = pool.submit(cluster.post, "/v1/epochs", body, node=cluster.leader(0), timeout=120)
        child = wait_until(lambda: mark.read_text())
        wait_until(lambda: cluster.send([event("e1")]).status == 200)
        assert pathlib.Path("/proc", child).exists(), "the event has waited for the check"
        assert reply.result().status == 422


def test_an_epoch_lifts_a_rule_that_has_come_to_hang_on_everything(start, tmp_path):
    cluster, _ = start("nothing")
    for cap in range(4):
        order(cluster, rules={"custom": {"listed": {}}, "max_clicks_per_user": cap, "block_users": ["u"]})
    (tmp_path / "slow.py.hangs").touch()
    try:
        number = order(cluster, rules={})
        for node in range(3):
            wait_until(lambda node=node: cluster.send([event("e1")], node=node, timeout=5).status == 200)
            assert ok(cluster.get(f"/v1/epochs/{number}", node=node))["state"] == "active"
    finally:
        cluster.kill(0, 1, 2)
