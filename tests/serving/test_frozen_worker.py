"""A read doesn't wait the minute that it takes to replace the leader's frozen worker."""

import psutil
import pytest

from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, paused, polls
from tests.serving.reading import MINUTE, impressions, ok, save, this_minute


def test_a_replica_answers_while_the_leaders_worker_is_frozen(start_cluster):
    cluster, minute = start_cluster(*QUICK), this_minute() - 30 * MINUTE
    save(cluster, [event("e1", name, time=minute) for name in ("a1", "a2")])
    ok(polls(cluster, minute, "a1"))
    leader = psutil.Process(cluster.pid(cluster.leader(0)))
    workers = wait_until(lambda: [each for each in leader.children(recursive=True) if each.name() == "kestrel-read"])
    query = {"advertiser": "a2", "from": minute, "to": minute + MINUTE, "after": 0}
    with paused(workers):
        for more in {}, {"top": 1}:
            assert impressions(ok(cluster.get("/v1/counts", query | more, timeout=30))["windows"][0]) == 1


@pytest.mark.parametrize("frozen", ["kestrel-scan", "kestrel-warm"])
def test_also_a_read_of_a_view_without_a_cursor(start_cluster, frozen):
    """The second starts the others, and the leader has yet to need its `scan` worker."""
    cluster, minute = start_cluster("--partitions", "1"), this_minute()
    assert cluster.cli("replay", "--view", "sites=site", "--from", "1h", "--yes").returncode == 0
    query = {"advertiser": "a1", "from": minute, "to": minute + MINUTE, "view": "sites"}
    save(cluster, [event("e1", "a1", time=minute, site="s1")])
    if frozen == "kestrel-scan":
        wait_until(lambda: ok(cluster.get("/v1/counts", query)))
    leader = psutil.Process(cluster.pid(cluster.leader(0)))
    with paused(wait_until(lambda: [each for each in leader.children() if each.name() == frozen])):
        save(cluster, [event("e2", "a1", time=minute, site="s1")])
        answer = ok(cluster.get("/v1/counts", query, timeout=40))
    assert [row["impressions"] for row in answer["windows"][0]["rows"]] == [2]
    assert answer["age_ms"] is not None
