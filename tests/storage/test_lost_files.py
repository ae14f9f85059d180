"""The runbook's procedure for a lost file, on a real cluster."""

import json
import shutil
import time

from tests.cluster import Cluster, event, wait_until
from tests.control.suggestions import shell, suggested
from tests.dashboard.pages import set_rates
from tests.spread import in_first_share

DAY_MS = 86_400_000
FLAGS = ("--partitions", "1", "--lateness", "1s", "--ahead", "1s", "--dedup-window", "1m")


def save(cluster: Cluster, events: list[dict]) -> None:
    receipt = cluster.send(events).json()["receipt"]
    wait_until(lambda: is_saved(cluster, receipt), "late events to be counted")


def is_saved(cluster: Cluster, receipt: str) -> bool:
    return cluster.get(f"/v1/receipts/{receipt}").json().get("saved")


def window(cluster: Cluster, time_ms: int) -> dict:
    reply = cluster.get("/v1/counts", {"advertiser": "a1", "from": time_ms, "to": time_ms + 60_000})
    assert reply.status == 200, reply.body
    return reply.json()["windows"][0]


def impressions(cluster: Cluster, time_ms: int) -> int:
    return window(cluster, time_ms)["campaigns"]["c1"]["impressions"]


def names(cluster: Cluster, suffix: str) -> set[str]:
    return {f"0/{path.name}" for path in cluster.dir.glob(f"n*/files/0/*{suffix}")}


def delete_everywhere(cluster: Cluster, name: str) -> None:
    paths = list(cluster.dir.glob(f"n*/files/{name}"))
    with cluster.standing_still():
        for path in paths:
            path.unlink()


def test_a_lost_archive_is_put_back_from_a_backup_and_another_is_given_up(start_cluster, tmp_path):
    cluster, backup = start_cluster(*FLAGS), tmp_path / "backup"
    cluster.wait_healthy()
    now = int(time.time()) // 60 * 60_000
    kept, gone, other = now - 10 * DAY_MS, now - 50 * DAY_MS, now - 90 * DAY_MS
    save(cluster, [event(in_first_share(f"k{n}"), time=kept) for n in range(3)])
    (kept_name,), (block,) = names(cluster, ".parquet"), names(cluster, ".block")
    assert cluster.cli("backup", str(backup)).returncode == 0
    save(cluster, [event(in_first_share(f"g{n}"), time=gone) for n in range(3)])
    (gone_name,) = names(cluster, ".parquet") - {kept_name}
    assert "is not lost" in cluster.cli("cluster", "accept-loss", gone_name).stderr

    for name in kept_name, gone_name, block:
        delete_everywhere(cluster, name)
    waiting = cluster.send([event(in_first_share(name), time=kept) for name in ("k0", "k3")]).json()["receipt"]
    doomed = cluster.send([event(in_first_share("g0"), time=gone)]).json()["receipt"]
    save(cluster, [event("elsewhere", time=other)])
    assert cluster.send([event("live")]).status == 200
    assert not is_saved(cluster, waiting) and not is_saved(cluster, doomed)
    wait_until(lambda: all(f"no copy of {name}" in json.dumps(cluster.status()) for name in (kept_name, gone_name)))
    assert impressions(cluster, gone) == 3
    audit = cluster.post("/v1/audit", {"from": gone, "to": gone + 60_000})
    assert audit.status == 503 and gone_name in audit.json()["detail"]
    refused = cluster.post("/v1/epochs", {"rules": {"block_publishers": ["p"]}, "replay_from": gone})
    assert refused.status == 409 and "accept-loss 0/" in refused.json()["detail"]

    assert f"no copy of {gone_name}, so the last backup is unchanged" in cluster.cli("backup", str(backup)).stderr
    partial = cluster.cli("backup", str(backup), "--replace", "--json")
    assert (partial.returncode, json.loads(partial.stdout)["lacking"]) == (1, [gone_name]), partial.stderr

    shutil.copy(backup / "files" / kept_name, cluster.node_dir(1) / "files" / kept_name)
    wait_until(lambda: is_saved(cluster, waiting), "the waiting events to be counted")
    assert impressions(cluster, kept) == 4

    accepted = shell(suggested(cluster, f"accept-loss {gone_name}"))
    assert "keep their counts" in accepted.stdout, accepted.stderr
    assert impressions(cluster, gone) == 3
    assert cluster.get(f"/v1/receipts/{doomed}").status == 409
    assert "archive was lost" in cluster.send([event("g9", time=gone + 60_000)]).json()["rejected"][0]["reason"]
    save(cluster, [event("g9", time=gone + 120_000)])
    assert cluster.get("/v1/log", {"advertiser": "a1", "from": gone, "to": gone + 60_000}).status == 410
    audit = cluster.post("/v1/audit", {"from": other, "to": now}).json()
    assert (audit["ok"], audit["events"], [each["file"] for each in audit["skipped"]]) == (True, 6, [gone_name])
    assert cluster.cli("cluster", "wait", "--timeout", "60s").returncode == 0
    cluster.stop()

    restored = start_cluster(*FLAGS, "--restoring")
    outcome = restored.cli("restore", str(backup), "--keep-tokens")
    assert outcome.returncode == 0 and gone_name in outcome.stdout, outcome.stderr
    wait_until(lambda: impressions(restored, kept) == 4, "the restored cluster to count what was waiting")
    assert impressions(restored, gone) == 3


def test_an_invoice_just_after_an_accepted_loss_is_marked_for_its_late_events(start_cluster):
    cluster, old = start_cluster(*FLAGS), int(time.time()) // 60 * 60_000 - DAY_MS
    set_rates(cluster, "a1")
    save(cluster, [event("counted", time=old)])
    (name,) = names(cluster, ".parquet")
    delete_everywhere(cluster, name)
    for number in range(40):  # Under a trickle of late events, steps are seconds apart.
        cluster.send([event(f"trickle{number}", time=old - DAY_MS)])
        time.sleep(0.05)
    wait_until(lambda: cluster.send([event("never counted", time=old)]).status == 202, "the event to be pending")
    wait_until(lambda: cluster.post("/v1/lost-files/accept", {"file": name}).status == 200, "the loss to be accepted")
    period = {"advertiser": "a1", "from": old, "to": old + 60_000}
    reply = wait_until(lambda: (reply := cluster.post("/v1/invoices", period)).status == 200 and reply, "the invoice")
    assert reply.json().get("incomplete")
