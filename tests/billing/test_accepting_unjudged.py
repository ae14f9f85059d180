"""An acceptance that is refused has accepted nothing."""

from kestrel.names import partition_of
from tests.backup import story
from tests.billing.test_overtaken_replay import HOLD
from tests.cluster import wait_until
from tests.known_bugs.clusters import clicks, order, polls
from tests.serving.reading import ok, save

RAISING = """
@rule("raising", fields={"user": str})
def raising(events):
    return [1 / 0 for each in events["user"].to_pylist() if each] or [False] * len(events)
"""


def test_no_partition_accepts_while_another_still_replays(start_cluster, tmp_path, monkeypatch):
    held = HOLD.replace("while os", f"while task.partition != {partition_of('a1', 2)} and os")
    (tmp_path / "holding.py").write_text(held + RAISING)
    for name, value in ("PYTHONPATH", tmp_path), ("KESTREL_PLUGINS", "holding"), ("HOLD", hold := tmp_path / "hold"):
        monkeypatch.setenv(name, str(value))
    cluster, minute = start_cluster("--partitions", "2", "--lateness", "1s"), story.days_ago(2)
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1"}))
    save(cluster, clicks(2, minute, user="u"))
    hold.touch()
    number = order(cluster, "replaying", rules={"custom": {"raising": {}}}, replay_from=minute)
    wait_until(lambda: ok(polls(cluster, minute))["windows"][0]["epoch"] == number, "one partition to switch")
    period = {"advertiser": "a1", "from": minute, "to": minute + story.DAY}

    assert cluster.post(f"/v1/epochs/{number}/accept").status == 409
    hold.unlink()
    story.reach(cluster, number, "active")
    assert cluster.post("/v1/invoices", period).status == 409
    ok(cluster.post(f"/v1/epochs/{number}/accept"))
    assert ok(cluster.post("/v1/invoices", period))["total"] == "2.00"
