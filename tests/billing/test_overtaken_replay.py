"""A replay whose previewed minutes were taken by a cut of retention is not activated as if it still had them."""

from tests.backup import story
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, clicks, order, polls
from tests.serving.reading import ok, save


def test_activation_is_refused_once_staged_minutes_are_lost(start_cluster):
    cluster, minute = start_cluster(*QUICK), story.days_ago(20)
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1"}))
    save(cluster, clicks(10, minute, publisher="bot"))
    number = order(cluster, "staged", add={"block_publishers": ["bot"]}, replay_from=minute, activate=False)
    save(cluster, clicks(5, minute))
    assert cluster.cli("cluster", "set", "--retention", "2d", "--yes", "--accept-loss").returncode == 0
    wait_until(lambda: polls(cluster, minute).status == 410, "the window to expire")
    reply = cluster.post(f"/v1/epochs/{number}/activate")
    if reply.status == 200:  # It had caught up just before the cut, and so has kept the minute.
        period = {"advertiser": "a1", "from": minute, "to": minute + story.DAY}
        story.reach(cluster, number, "active")
        assert wait_until(lambda: ok(cluster.post("/v1/invoices", period)))["total"] == "5.00"
    else:
        assert reply.status == 409 and "whole credit" in reply.json()["detail"]
        ok(cluster.post(f"/v1/epochs/{number}/cancel"))
