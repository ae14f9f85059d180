"""A poll with a cursor doesn't wait the minute that it takes to replace the leader's frozen worker."""

import psutil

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
