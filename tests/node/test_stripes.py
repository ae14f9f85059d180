"""One real cluster that is spread, resized and gathered, while everything that users do goes on working."""

import psutil

from kestrel.client import Client
from tests.backup import story
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import paused
from tests.serving.reading import MINUTE, this_minute

FLAGS = ("--partitions", "1", "--lateness", "10m")


def spread(cluster, logs):
    result = cluster.cli("cluster", "spread", "a0", "--over", str(logs))
    assert result.returncode == 0, result.stderr
    assert cluster.status()["partitions"][0]["logs"] == logs


def save(cluster, events):
    with Client(cluster.gateways, cluster.admin_token) as client:
        client.wait_saved(client.send(events))


def live(minute, count):
    """Every fifth is from a bad publisher, and every seventh is a click."""
    return [{**each, "time": minute} for each in story.history(minute, "live", count)]


def totals(cluster, start, end, step="hour"):
    """All events, and the invalid ones."""
    found = story.counts(cluster, start, end, step)
    return story.total(found), story.total(found, "invalid_impressions", "invalid_clicks")


def test_every_event_counts_once_while_a_partition_is_spread_and_gathered(start_cluster, tmp_path):
    cluster, old, now = start_cluster(*FLAGS), story.days_ago(3), this_minute()
    history, present = (old, old + 2 * story.DAY), (now, now + MINUTE, "minute")
    save(cluster, story.history(old)[:100] + live(now, 100))

    spread(cluster, 3)
    invoice = story.fill(cluster, old)
    save(cluster, live(now, 200))
    assert (totals(cluster, *history), totals(cluster, *present)) == ((240, 0), (200, 0))
    records = story.raw_log(cluster, *present[:2])
    assert sum(each["verdict"] == "valid" for each in records) == 200
    assert len({each["position"] for each in records}) == len(records)

    cluster.kill(victim := cluster.leader(0))
    save(cluster, live(now, 300))
    cluster.restart(victim)
    cluster.wait_healthy()
    spread(cluster, 2)
    epoch = cluster.post("/v1/epochs", {"rules": story.RULES, "replay_from": old}).json()["epoch"]
    story.reach(cluster, epoch, "active")
    save(cluster, story.history(old) + live(now, 400))
    assert (totals(cluster, *history), totals(cluster, *present)) == ((240, 48), (400, 80))
    story.check_books(cluster, invoice, *history)
    story.run(cluster, "backup", tmp_path / "backup")

    spread(cluster, 1)
    restored = start_cluster(*FLAGS, "--restoring")
    story.restore(restored, tmp_path / "backup")
    for each in cluster, restored:
        save(each, story.history(old) + live(now, 500))
        assert (totals(each, *history), totals(each, *present)) == ((240, 48), (500, 100))
        story.check_books(each, invoice, *history)
    wait_until(lambda: not cluster.status()["problems"], "the stripes to be gone without a trace")


def test_old_records_are_read_while_the_slow_path_hangs_on_another_days_late_event(start_cluster):
    cluster, minute = start_cluster("--partitions", "1"), story.days_ago(1)
    spread(cluster, 2)
    save(cluster, [event("old", time=minute)])
    workers = [child for node in range(3) for child in psutil.Process(cluster.pid(node)).children()]
    query = {"advertiser": "a1", "from": minute, "to": minute + MINUTE}
    with paused([each for each in workers if "step" in each.cmdline()]):
        assert cluster.send([event("late", time=story.days_ago(20))]).status == 202
        assert b'"old"' in cluster.get("/v1/log", query, timeout=8).body


def test_one_order_to_trust_the_disks_covers_all_logs_of_a_partition(start_cluster):
    def are_all_waiting():
        (partition,) = cluster.status()["partitions"]
        return [each["state"] for each in (partition, *partition["stripes"])] == ["unavailable"] * 3

    cluster, now = start_cluster(*FLAGS), this_minute()
    spread(cluster, 2)
    save(cluster, live(now, 50))
    cluster.kill(0, 1, 2)
    for node in range(3):
        cluster.wipe(node)
    cluster.restart(0, 1, 2)
    wait_until(are_all_waiting, "all three logs to wait")
    assert cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0
    save(cluster, live(now, 100))
    assert wait_until(lambda: totals(cluster, now, now + MINUTE, "minute")) == (100, 0)
