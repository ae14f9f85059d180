"""A partition that begins again after `trust-disks` has the floor that it would have had."""

import pytest

from tests.backup.story import days_ago
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, counted
from tests.node.test_wrong_clocks import Clock
from tests.serving.reading import MINUTE, save


def begin_again(start_cluster, tmp_path, monkeypatch, first, *later):
    """A cluster that got these retentions 20 days ago, and has just lost its disks."""
    (clock := Clock(tmp_path / "clock")).set(days_ago(20) - days_ago(0))
    with monkeypatch.context() as patch:
        for name, value in clock.env.items():
            patch.setenv(name, value)
        cluster = start_cluster(*QUICK, "--retention", first)
    for retention in later:
        assert cluster.cli("cluster", "set", "--retention", retention, "--yes").returncode == 0
    cluster.kill(0, 1, 2)
    for node in range(3):
        cluster.wipe(node)
    clock.set(0)
    cluster.restart(0, 1, 2)
    wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "the order")
    return cluster


def status_of(cluster, events):
    return wait_until(lambda: (status := cluster.send(events).status) not in (429, 503) and status)


def test_resent_events_within_the_retention_in_force_are_taken(start_cluster, tmp_path, monkeypatch):
    cluster = begin_again(start_cluster, tmp_path, monkeypatch, "5d", "60d")
    old = [event("old", time=days_ago(13))]
    assert status_of(cluster, old) == 202
    save(cluster, old)
    assert counted(cluster, days_ago(13)) == 1
    assert cluster.send([event("never kept", time=days_ago(30))]).status == 422


@pytest.mark.parametrize(("retentions", "expired", "kept"), [(("5d", "60d"), 30, 20), (("5d",), 10, 3)])
def test_nothing_expired_returns(start_cluster, tmp_path, monkeypatch, retentions, expired, kept):
    cluster = begin_again(start_cluster, tmp_path, monkeypatch, "60d", *retentions)
    assert status_of(cluster, [event("expired", time=days_ago(expired))]) == 422
    query = {"advertiser": "a1", "from": days_ago(expired), "to": days_ago(expired) + MINUTE}
    wait_until(lambda: cluster.get("/v1/counts", query).status == 410, "the floor to rise")
    save(cluster, [event("kept", time=days_ago(kept))])
    assert counted(cluster, days_ago(kept)) == 1
