"""Epochs' orders expire with their minutes."""

from msgspec.structs import replace

from kestrel.counting.epoch import Epoch
from kestrel.epochs.expiring import expirable
from kestrel.epochs.orders import FIRST, Order, Past
from kestrel.epochs.undo import Beginnings
from tests.backup import story
from tests.backup.story import DAY, HOUR
from tests.cluster import Etcd, wait_until
from tests.known_bugs.clusters import QUICK, order, polls
from tests.node.test_wrong_clocks import Clock
from tests.serving.reading import ok, this_minute

ORDERS = 40


def test_orders_go_once_all_their_minutes_have_expired(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(*QUICK, "--retention", "1d")
    for number in range(ORDERS - 1):
        assert cluster.post("/v1/epochs", {"rules": {"block_users": [f"u{number}"]}}).status == 202
    last = order(cluster, rules={})
    story.run(cluster, "backup", tmp_path / "backup")
    (clock := Clock(tmp_path / "clock")).set(3 * DAY)
    cluster.restart(0, 1, 2, env=clock.env)
    clock.confirm(cluster)
    wait_until(
        lambda: ok(polls(cluster, this_minute()))["windows"][0]["kind"] == "exact", "the gap to be believed", 120
    )
    assert cluster.cli("cluster", "set", "--retention", "23h", "--yes").returncode == 0  # A cut acts at once.
    wait_until(lambda: polls(cluster, this_minute() + HOUR).status == 410, "their minutes to expire", 120)
    kept = [1, last - 1, last]
    wait_until(lambda: [each["epoch"] for each in ok(cluster.get("/v1/epochs"))["epochs"]] == kept, "orders to expire")
    assert cluster.get("/v1/epochs/5").status == 410
    assert "have expired" in cluster.post("/v1/epochs", {"undo": last - 1}).json()["detail"]
    assert order(cluster, undo=last) == last + 1
    assert ok(cluster.get(f"/v1/epochs/{last + 1}"))["rules"] == {"block_users": [f"u{ORDERS - 2}"]}
    for name, value in clock.env.items():
        monkeypatch.setenv(name, value)
    story.run(cluster, "backup", tmp_path / "backup")


def test_they_leave_etcd_too_after_real_downtime(start_cluster, tmp_path, monkeypatch):
    (clock := Clock(tmp_path / "clock")).set(-3 * DAY)
    with Etcd(tmp_path / "etcd", 1) as etcd:
        with monkeypatch.context() as before:
            for name, value in clock.env.items():
                before.setenv(name, value)
            cluster = start_cluster(*QUICK, "--retention", "1d", "--etcd", etcd.location)
        for number in range(ORDERS - 1):
            assert cluster.post("/v1/epochs", {"rules": {"block_users": [f"u{number}"]}}).status == 202
        last = order(cluster, rules={})
        cluster.kill(0, 1, 2)
        cluster.restart(0, 1, 2)
        clock.set(0)
        clock.confirm(cluster)
        wait_until(lambda: ok(polls(cluster, this_minute() - HOUR))["windows"][0]["kind"] == "exact", "closing", 120)
        assert cluster.cli("cluster", "set", "--retention", "23h", "--yes").returncode == 0
        kept = [1, last - 1, last]
        wait_until(lambda: [each["epoch"] for each in ok(cluster.get("/v1/epochs"))["epochs"]] == kept, "expiry", 120)


def test_an_order_stays_while_a_partition_a_later_order_or_an_operator_may_need_it():
    orders = [FIRST, *(Order(Epoch(number), activated=True) for number in range(2, 9))]
    ahead, behind = (Beginnings(floor, {number: 10 * number for number in range(1, 9)}) for floor in (70, 55))

    def changed(number, **fields):
        return expirable([*orders[: number - 1], replace(orders[number - 1], **fields), *orders[number:]], [ahead])

    assert (expirable(orders, [ahead]), expirable(orders, [ahead, behind])) == ([2, 3, 4, 5], [2, 3])
    assert changed(3, activated=False) == changed(8, past=(Past(0, ((99, 3),)),)) == [2, 4, 5]
    assert changed(4, replay_from=1) == [2]
    assert changed(7, replay_from=1, finished_events=1) == changed(6, history_only=True) == [2, 3, 4]
