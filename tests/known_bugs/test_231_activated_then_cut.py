"""A cut of retention takes the minutes of a replay that was activated, and it turns active without its credit."""

import contextlib
import threading

from tests.backup import story
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, clicks, order, polls
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import ok, save


@known_bug("lost minutes are looked for only at activation", strict=False)
def test_an_active_replay_has_given_its_credit(start_cluster, monkeypatch):
    monkeypatch.setenv("KESTREL_PACING", "0.01")  # Stands in for a large round of catching up.
    cluster, minute = start_cluster(*QUICK), story.days_ago(20)
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1"}))
    save(cluster, clicks(10, minute, publisher="bot") + clicks(5, minute))
    number = order(cluster, "staged", add={"block_publishers": ["bot"]}, replay_from=minute, activate=False)
    ok(cluster.post(f"/v1/epochs/{number}/pause"))
    ok(cluster.post(f"/v1/epochs/{number}/activate"))
    flowing, cut = threading.Event(), threading.Event()

    def send_late():
        for batch in range(10_000):
            late = [event(f"late{batch}-{n}", time=minute + n % 20 * story.DAY) for n in range(200)]
            with contextlib.suppress(OSError):
                cluster.post("/v1/events", late)
            if batch == 60:
                flowing.set()
            if cut.wait(0.05):
                return

    (sender := threading.Thread(target=send_late)).start()
    try:
        assert flowing.wait(120)
        assert cluster.cli("cluster", "set", "--retention", "2d", "--yes", "--accept-loss").returncode == 0
        wait_until(lambda: polls(cluster, minute).status == 410, "the window to expire", 120)
    finally:
        cut.set()
        sender.join()
    monkeypatch.delenv("KESTREL_PACING")
    cluster.restart(*range(len(cluster.nodes)), env={"KESTREL_PACING": "1"})
    wait_until(lambda: ok(cluster.post(f"/v1/epochs/{number}/resume")), "the replay to resume")
    story.reach(cluster, number, "active")
    period = {"advertiser": "a1", "from": minute, "to": minute + story.DAY}
    total = wait_until(lambda: ok(cluster.post("/v1/invoices", period)))["total"]
    require(total == "5.00", f"the invoice says {total}")
