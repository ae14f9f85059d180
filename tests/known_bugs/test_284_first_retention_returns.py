"""A partition that begins again after `trust-disks` rejects events that a raised retention should take."""

from tests.backup.story import days_ago
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK
from tests.known_bugs.expecting import known_bug, require, within


@known_bug("an empty log takes its floor from the retention with which the cluster was created")
def test_resent_events_within_the_retention_in_force_are_taken(start_cluster):
    cluster = start_cluster(*QUICK, "--retention", "5d")
    assert cluster.cli("cluster", "set", "--retention", "60d", "--yes").returncode == 0
    cluster.kill(0, 1, 2)
    for node in range(3):
        cluster.wipe(node)
    cluster.restart(0, 1, 2)
    wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "the order")
    wait_until(lambda: cluster.send([event("live")]).status == 200, "a leader")
    require(within(5, lambda: cluster.send([event("old", time=days_ago(13))]).status == 202), "it is rejected")
