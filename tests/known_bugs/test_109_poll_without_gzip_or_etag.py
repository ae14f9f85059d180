"""Ordinary polls get neither gzip nor an `ETag`."""

from tests.backup.story import HOUR
from tests.cluster import event, wait_until
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import MINUTE, save, this_minute


@known_bug("larger answers take a path without them")
def test_a_poll_of_an_hour_has_gzip_and_an_etag(start_cluster):
    cluster, end = start_cluster("--partitions", "1"), this_minute()
    save(
        cluster, [event(f"{m}-{n}", campaign=f"c{n}", time=end - m * MINUTE) for m in range(1, 61) for n in range(500)]
    )
    query = {"advertiser": "a1", "from": end - HOUR, "to": end}

    def poll():
        reply = cluster.get("/v1/counts", query, headers={"Accept-Encoding": "gzip"})
        return reply.status == 200 and reply

    replies = [wait_until(poll, "an answer") for _ in range(3)]
    lacking = [name for name in ("Content-Encoding", "ETag") if name not in replies[-1].headers]
    require(not lacking, f"the answer lacks {lacking}")
