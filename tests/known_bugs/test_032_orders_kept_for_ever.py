"""Epochs' orders are never deleted."""

from tests.backup.story import DAY, HOUR
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, order, polls
from tests.known_bugs.expecting import known_bug, require, within
from tests.node.test_wrong_clocks import Clock
from tests.serving.reading import ok, this_minute

ORDERS = 40


@known_bug("nothing deletes orders")
def test_orders_go_once_all_their_minutes_have_expired(start_cluster, tmp_path):
    cluster = start_cluster(*QUICK, "--retention", "1d")
    for number in range(ORDERS - 1):
        assert cluster.post("/v1/epochs", {"rules": {"block_users": [f"u{number}"]}}).status == 202
    order(cluster, rules={})
    (clock := Clock(tmp_path / "clock")).set(3 * DAY)
    cluster.restart(0, 1, 2, env=clock.env)
    wait_until(
        lambda: ok(polls(cluster, this_minute()))["windows"][0]["kind"] == "exact", "the gap to be believed", 120
    )
    assert cluster.cli("cluster", "set", "--retention", "23h", "--yes").returncode == 0  # A cut acts at once.
    wait_until(lambda: polls(cluster, this_minute() + HOUR).status == 410, "their minutes to expire", 120)
    is_pruned = within(8, lambda: len(ok(cluster.get("/v1/epochs"))["epochs"]) < ORDERS / 2)
    require(is_pruned, "orders are kept two days after their last minute expired")
