"""A poll with a cursor waits for a minute behind the leader's frozen worker."""

import psutil

from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, paused, polls
from tests.known_bugs.expecting import Broken, known_bug
from tests.serving.reading import MINUTE, ok, save, this_minute


@known_bug("replicas are asked only if the leader fails its check, which needs no worker")
def test_a_replica_answers_while_the_leaders_worker_is_frozen(start_cluster):
    cluster, minute = start_cluster(*QUICK), this_minute() - 30 * MINUTE
    save(cluster, [event("e1", name, time=minute) for name in ("a1", "a2")])
    ok(polls(cluster, minute, "a1"))
    leader = psutil.Process(cluster.pid(cluster.leader(0)))
    workers = wait_until(lambda: [each for each in leader.children(recursive=True) if each.name() == "kestrel-read"])
    query = {"advertiser": "a2", "from": minute, "to": minute + MINUTE, "after": 0}
    with paused(workers):
        try:
            ok(cluster.get("/v1/counts", query, timeout=8))
        except TimeoutError:
            raise Broken("there was no answer in 8 s") from None
