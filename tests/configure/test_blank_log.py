"""A partition that begins again after `trust-disks` has the floor that it would have had."""

from tests.backup.story import days_ago
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, counted
from tests.node.test_wrong_clocks import Clock
from tests.serving.reading import save


def test_resent_events_within_the_retention_in_force_are_taken(start_cluster, tmp_path, monkeypatch):
    (clock := Clock(tmp_path / "clock")).set(days_ago(20) - days_ago(0))
    with monkeypatch.context() as patch:
        for name, value in clock.env.items():
            patch.setenv(name, value)
        cluster = start_cluster(*QUICK, "--retention", "5d")
    assert cluster.cli("cluster", "set", "--retention", "60d", "--yes").returncode == 0
    cluster.kill(0, 1, 2)
    for node in range(3):
        cluster.wipe(node)
    clock.set(0)
    cluster.restart(0, 1, 2)
    wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "the order")
    old = [event("old", time=days_ago(13))]
    assert wait_until(lambda: (status := cluster.send(old).status) not in (429, 503) and status) == 202
    save(cluster, old)
    assert counted(cluster, days_ago(13)) == 1
    assert cluster.send([event("never kept", time=days_ago(30))]).status == 422
