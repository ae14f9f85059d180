"""A restart with all clocks hours ahead makes future minutes exact, if neither etcd nor a sender has another time."""

from tests.backup.story import HOUR
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import polls
from tests.known_bugs.expecting import known_bug, require, within
from tests.node.test_wrong_clocks import Clock
from tests.serving.reading import ok, save, this_minute


@known_bug("every clock that can be asked shows real downtime")
def test_clocks_that_nothing_contradicts_close_no_future_minute(start_cluster, tmp_path):
    cluster, future = start_cluster("--partitions", "1"), this_minute() + HOUR
    save(cluster, [event("first")])
    (clock := Clock(tmp_path / "clock")).set(3 * HOUR)
    cluster.restart(0, 1, 2, env=clock.env)
    wait_until(lambda: polls(cluster, future).status == 200, "a leader", 120)

    def is_exact():
        return ok(polls(cluster, future))["windows"][0]["kind"] == "exact"

    require(not within(60, is_exact), "a minute that is an hour ahead is exact")
