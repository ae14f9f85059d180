"""A large body waits twice as long for a leader."""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.cluster import Etcd, event
from tests.known_bugs.expecting import known_bug, require


@known_bug("a body first waits for a place, and then for a leader", strict=False)
def test_a_large_body_waits_no_longer_for_a_leader_than_a_small_one(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        cluster = start_cluster("--partitions", "1", "--etcd", etcd.location)
        leader, body = cluster.leader(0), [event(f"e{n}") for n in range(12_000)]
    cluster.kill(leader)
    assert cluster.send([event("small")]).status in (429, 503)

    def wait(number):
        time.sleep(0.3 * number)
        began = time.monotonic()
        assert cluster.send(body).status in (429, 503)
        return time.monotonic() - began

    with ThreadPoolExecutor(6) as pool:
        longest = max(pool.map(wait, range(6)))
    require(longest < 3.5, f"a request waited {longest:.1f} s")
