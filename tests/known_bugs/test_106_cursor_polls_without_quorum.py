"""Without a quorum, polls with a cursor are slow or fail."""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import MINUTE, save, this_minute


@known_bug("polls wait for rounds that try the leader first", strict=False)
def test_a_replica_answers_polls_with_a_cursor_at_once(start_cluster):
    cluster, minute, names = start_cluster("--partitions", "1"), this_minute(), [f"a{n}" for n in range(40)]
    save(cluster, [event(f"e{m}", name, time=minute - m * MINUTE) for name in names for m in range(60)])
    survivor = ((leader := cluster.index(cluster.leader(0))) + 1) % 3

    def poll(name):
        began, hour = time.monotonic(), {"from": minute - 59 * MINUTE, "to": minute + MINUTE}
        status = cluster.get("/v1/counts", {"advertiser": name, "after": 0, **hour}, node=survivor).status
        return status, round(time.monotonic() - began, 1)

    for number in range(20):
        save(cluster, [event(f"b{number}", "busy")])
        poll("busy")
    cluster.kill(leader, 3 - leader - survivor)
    time.sleep(4)
    with ThreadPoolExecutor(40) as pool:
        outcomes = [each for _ in range(2) for each in pool.map(poll, names)]
    late = [(status, seconds) for status, seconds in outcomes if status != 200 or seconds > 2]
    require(not late, f"{len(late)} of 80 polls failed or took over 2 s, such as {late[:3]}")
