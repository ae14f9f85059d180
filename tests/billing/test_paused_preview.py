"""A staged replay shows its money while it is paused."""

from tests.backup import story
from tests.known_bugs.clusters import QUICK, clicks, order, polls
from tests.serving.reading import ok, save


def test_the_preview_of_a_paused_replay_includes_late_events_and_leaves_it_paused(start_cluster):
    cluster, minute = start_cluster(*QUICK), story.days_ago(2)
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1"}))
    save(cluster, clicks(10, minute, publisher="bot"))
    number = order(cluster, "staged", add={"block_publishers": ["bot"]}, replay_from=minute, activate=False)
    ok(cluster.post(f"/v1/epochs/{number}/pause"))
    save(cluster, clicks(3, minute, publisher="bot") + clicks(5, minute))
    for _ in "before activation", "after it":
        assert story.read(cluster, f"/v1/epochs/{number}/preview").json()["total"]["money"] == {"USD": "-13.00"}
        assert ok(cluster.get(f"/v1/epochs/{number}"))["state"] == "paused"
        ok(cluster.post(f"/v1/epochs/{number}/activate"))
    ok(cluster.post(f"/v1/epochs/{number}/resume"))
    story.reach(cluster, number, "active")
    assert ok(polls(cluster, minute))["windows"][0]["campaigns"]["c1"]["invalid_clicks"] == 13
