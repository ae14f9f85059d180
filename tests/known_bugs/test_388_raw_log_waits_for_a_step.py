"""On a spread partition, a late event makes reads of any other day's records wait for a step."""

import psutil

from tests.backup import story
from tests.cluster import event
from tests.known_bugs.clusters import paused
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import MINUTE, save


@known_bug("388: the raw log first has the stripes' late events archived, whatever their minutes")
def test_old_records_are_read_while_the_slow_path_hangs(start_cluster):
    cluster, minute = start_cluster("--partitions", "1"), story.days_ago(1)
    assert cluster.cli("cluster", "spread", "a1", "--over", "2").returncode == 0
    save(cluster, [event("old", time=minute)])
    workers = [child for node in range(3) for child in psutil.Process(cluster.pid(node)).children()]
    query = {"advertiser": "a1", "from": minute, "to": minute + MINUTE}
    with paused([each for each in workers if "step" in each.cmdline()]):
        assert cluster.send([event("late", time=story.days_ago(20))]).status == 202
        is_read = within(8, lambda: cluster.get("/v1/log", query, timeout=4).status == 200)
    require(is_read, "yesterday's records waited for the slow path")
