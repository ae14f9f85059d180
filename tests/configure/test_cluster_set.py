import subprocess
import time

from kestrel.times import format_minute, parse_minute
from tests.cluster import event, wait_until
from tests.serving.reading import save

DAY = 1440
FLAGS = ("--partitions", "2", "--lateness", "2s", "--ahead", "2s", "--retention", "30d")


def change(cluster, *flags):
    return cluster.cli("cluster", "set", *flags, stdin=subprocess.DEVNULL)


def settings_of(cluster):
    settings = cluster.status()["settings"]
    return settings["lateness_ms"], settings["retention_ms"] // (DAY * 60_000)


def counts(cluster, minute, advertiser="a1"):
    query = {"advertiser": advertiser, "from": format_minute(minute), "to": format_minute(minute + 1)}
    return cluster.get("/v1/counts", query)


def impressions(cluster, minute, advertiser="a1"):
    (window,) = counts(cluster, minute, advertiser).json()["windows"]
    return sum(each["impressions"] for each in window["campaigns"].values())


def rejection(cluster, minute):
    rejected = wait_until(lambda: (r := cluster.send([event("x", time=minute * 60_000)])).status < 500 and r).json()
    return "".join(each["reason"] for each in rejected.get("rejected", []))


def test_a_cut_asks_first_acts_at_once_and_is_never_undone(start_cluster, tmp_path):
    cluster, now = start_cluster(*FLAGS), int(time.time()) // 60
    old, kept = now - 20 * DAY, now - 2 * DAY
    for advertiser in "a1", "a2":
        rates = {"currency": "USD", "cpm": "1", "cpc": "1"}
        assert cluster.request("PUT", f"/v1/advertisers/{advertiser}/rates", rates).status == 200
    sent = [event(f"e{at}", name, time=at * 60_000) for at in (old, kept) for name in ("a1", "a2", "a3")]
    save(cluster, sent)
    assert impressions(cluster, old, "a2") == 1
    period = {"advertiser": "a2", "from": format_minute(old), "to": format_minute(old + 1)}
    invoice = cluster.post("/v1/invoices", period).json()

    unbilled = change(cluster, "--retention", "10d", "--yes")
    assert unbilled.returncode == 1 and "--accept-loss" in unbilled.stderr
    assert "of 1 advertiser: a1\n" in unbilled.stdout and "with 3 events" in unbilled.stdout
    unasked = change(cluster, "--retention", "10d", "--accept-loss")
    assert unasked.returncode == 1 and "--yes" in unasked.stderr
    for order in {"retention": "10d", "accept_loss": True}, {"retention": "10d", "cut": True}:
        assert cluster.post("/v1/settings", order).status == 409
    for order in {}, {"retention": "soon"}, {"retention": "1m"}, {"lateness": "30d"}, {"retention": "9" * 30 + "d"}:
        assert cluster.post("/v1/settings", order).status == 422
    assert cluster.post("/v1/settings", {"lateness": "1s"}, token=cluster.token("ingest")).status == 403
    assert settings_of(cluster) == (2000, 30) and impressions(cluster, old) == 1

    assert change(cluster, "--retention", "10d", "--yes", "--accept-loss").returncode == 0
    assert counts(cluster, old).status == 410 and impressions(cluster, kept) == 1
    assert cluster.get(f"/v1/invoices/{invoice['id']}").json()["total"] == invoice["total"]
    assert change(cluster, "--retention", "40d", "--lateness", "1h").returncode == 0

    def holds(cluster):
        wait_until(lambda: settings_of(cluster) == (3_600_000, 40))
        wait_until(lambda: counts(cluster, old).status == 410)
        assert "older than retention" in (reason := rejection(cluster, old))
        assert "history now reaches back" in reason and "raising retention brings no expired minute back" in reason
        name = f"late{time.time()}"
        before = impressions(cluster, now - 2)
        assert cluster.send([event(name, time=(now - 2) * 60_000)]).json()["pending"] == [0]
        wait_until(lambda: impressions(cluster, now - 2) == before + 1)
        assert counts(cluster, now - 2).json()["windows"][0]["kind"] == "exact"

    holds(cluster)
    assert cluster.post("/v1/epochs", {"rules": {}, "replay_from": format_minute(old)}).status == 422
    assert cluster.cli("backup", str(tmp_path / "backup")).returncode == 0
    cluster.stop()
    for path in cluster.dir.glob("meta*"):
        path.unlink()
    cluster.start("--recover-metadata").wait_healthy()
    holds(cluster)
    cluster.stop()

    restored = start_cluster(*FLAGS, "--lateness", "1h", "--retention", "40d", "--restoring")
    assert restored.post("/v1/settings", {"lateness": "1s"}).status == 503
    assert (result := restored.cli("restore", str(tmp_path / "backup"), "--keep-tokens")).returncode == 0, result.stderr
    holds(restored)
    outcome = restored.post("/v1/settings", {"lateness": "2s"}).json()
    assert outcome["after"] == {"lateness": "2s", "retention": "40d"} and parse_minute(outcome["floor"]) > old


def test_a_shorter_lateness_closes_windows_at_once(start_cluster):
    cluster, minute = start_cluster("--partitions", "1"), int(time.time()) // 60 - 3
    assert cluster.send([event("e", time=minute * 60_000)]).json()["saved"] == 1
    assert counts(cluster, minute).json()["windows"][0]["kind"] == "provisional"
    assert change(cluster, "--lateness", "2s").returncode == 0
    wait_until(lambda: counts(cluster, minute).json()["windows"][0]["kind"] == "exact", timeout=20)
    assert impressions(cluster, minute) == 1
