"""A trickle of late events freezes a large advertiser's stream."""

import itertools
import re
import time
from concurrent.futures import ThreadPoolExecutor

from tests.cluster import event, wait_until
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import MINUTE, Stream, save, this_minute


@known_bug("each amendment reloads all the minutes between the changed ones", strict=False)
def test_a_large_stream_stays_fresh_under_a_trickle_of_late_events(start_cluster):
    cluster, now, ages = start_cluster("--partitions", "1"), this_minute(), []
    for back in range(56, 13, -1):
        events = [event(f"{back}-{n}", campaign=f"c{n}", time=now - back * MINUTE) for n in range(20_000)]
        wait_until(lambda events=events: cluster.send(events).status == 202, "the history")
    save(cluster, [event("last", time=now - 15 * MINUTE)])

    def trickle():
        for number in range(8):
            cluster.send([event(f"late{number}-{back}", time=now - back * MINUTE) for back in (55, 15)])
            time.sleep(2.1)

    with Stream(cluster, 0, advertiser="a1", delta="true") as stream, ThreadPoolExecutor(1) as pool:
        lines = (line[:400] for line in stream.response if line.startswith(b"data:"))
        claimed = (int(found[1]) for line in lines if (found := re.search(rb'"age_ms":(\d+)', line)))
        list(itertools.islice(claimed, 5))
        sending = pool.submit(trickle)
        while not sending.done():
            ages.append(next(claimed, 10**6))
        sending.result()
    require(max(ages) <= 3000, f"the stream fell {max(ages)} ms behind")
