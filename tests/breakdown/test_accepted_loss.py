"""A breakdown is never partial."""

from tests.backup import story
from tests.known_bugs.clusters import QUICK, clicks, give_up_all_files
from tests.serving.reading import MINUTE, save


def test_counts_that_were_given_up_are_in_no_breakdown(start_cluster):
    cluster, minute = start_cluster(*QUICK), story.days_ago(5)
    save(cluster, clicks(10, minute))
    give_up_all_files(cluster, minute)
    for by in "advertiser", "campaign":
        reply = cluster.get("/v1/breakdown", {"by": by, "from": minute, "to": minute + MINUTE})
        assert reply.status == 410 and "accepted loss" in reply.json()["detail"], reply.body
    later = {"by": "advertiser", "from": story.days_ago(2), "to": story.days_ago(1)}
    assert cluster.get("/v1/breakdown", later).status == 200
