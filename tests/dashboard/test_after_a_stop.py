"""After a long stop, a cluster waits for a client to confirm the time."""

from tests.backup.story import HOUR
from tests.cluster import wait_until
from tests.node.test_wrong_clocks import Clock, says


def test_opening_a_dashboard_confirms_the_time(start_cluster, dashboard, tmp_path, monkeypatch):
    (clock := Clock(tmp_path / "clock")).set(-12 * HOUR)
    with monkeypatch.context() as before:
        for name, value in clock.env.items():
            before.setenv(name, value)
        cluster = start_cluster("--partitions", "1")
    cluster.restart(0, 1, 2)
    wait_until(lambda: says(cluster, "no client has confirmed"), "the doubt", 120)
    dashboard(cluster, "a1")
    wait_until(lambda: not says(cluster, "clocks"), "the gap to be believed")
