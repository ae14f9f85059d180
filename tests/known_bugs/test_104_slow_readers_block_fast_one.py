"""Slow readers freeze the same advertiser's fast one."""

import contextlib

from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import MINUTE, Stream, save, this_minute


@known_bug("an advertiser's streams share one limit on unread bytes", strict=False)
def test_a_fast_reader_sees_new_events_beside_slow_ones(start_cluster):
    cluster, now = start_cluster("--partitions", "1", "--lateness", "2h"), this_minute()
    for back in range(55):
        save(cluster, [event(f"{back}-{n}", campaign=f"{n:0120}", time=now - back * MINUTE) for n in range(3000)])
    with Stream(cluster, 0, advertiser="a1") as fast, contextlib.ExitStack() as slow:
        fast.until(lambda message: not message["stale"] and message["age_ms"] < 1000)
        for _ in range(5):
            slow.enter_context(Stream(cluster, 0, advertiser="a1"))
        save(cluster, [event("new", campaign="new")])
        is_shown = within(8, lambda: any("new" in window["campaigns"] for window in fast.next()["windows"]))
    require(is_shown, "the fast reader lacks an event 8 s after it was saved")
