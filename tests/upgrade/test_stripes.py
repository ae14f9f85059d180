"""This release and the real 0.7.0 read each other's logs, checkpoints, files and messages of spread partitions."""

import sys

from tests.backup import story
from tests.cluster import event, wait_until
from tests.serving.reading import MINUTE, ok, save, this_minute
from tests.upgrade.conftest import start_with


def test_stripes_sums_and_views_keep_their_counts_under_every_mix_of_releases(start_cluster, previous):
    old, new = previous, sys.executable
    cluster = start_with(old, start_cluster, "--partitions", "1")
    start, sent = this_minute() - 120 * MINUTE, []
    measures = {"sums": {"impression": "price"}, "views": {"geo": ["country"]}}

    def save_more():
        fields = {"type": "impression", "price": 1, "country": "DE"}
        times = [start, this_minute()] * 10
        sent.extend([event(f"e{len(sent) + n}", "acme", time=time, **fields) for n, time in enumerate(times)])
        save(cluster, sent)

    def check():
        query = {"advertiser": "acme", "from": start, "to": this_minute() + MINUTE}
        windows = story.read(cluster, "/v1/counts", query).json()["windows"]
        assert sum(row["impressions"] for each in windows for row in each["campaigns"].values()) == len(sent)
        windows = story.read(cluster, "/v1/counts", query | {"view": "geo"}).json()["windows"]
        assert sum(row["impressions"] for each in windows for row in each["rows"]) == len(sent)

    def resize(logs):
        assert cluster.post("/v1/spread", {"advertiser": "acme", "over": logs}).status == 202
        wait_until(lambda: cluster.status()["partitions"][0]["logs"] == logs, f"{logs} logs", 120)
        save_more()

    mixes = (old, old, old), (new, new, new), (old, old, old), (new, old, old), (old, new, new), (new, new, new)
    for epoch, releases in enumerate(mixes, 2):
        for node in range(3):
            cluster.terminate(node)
        for node, python in zip(cluster.nodes, releases, strict=True):
            node["command"][0] = python
        cluster.restart(0, 1, 2)
        cluster.wait_healthy()
        if sent:
            check()
        resize(2)
        order = {"rules": {"block_publishers": [f"p{epoch}"]}, "replay_from": start} | measures
        assert cluster.post("/v1/epochs", order).status == 202
        story.reach(cluster, epoch, "active")
        resize(3)
        check()

    assert cluster.cli("cluster", "finish-upgrade").returncode == 0
    resize(2)
    check()
    assert ok(cluster.get("/v1/views", {"advertiser": "acme"}))["views"]
    assert "This is a bug" not in (logs := cluster.logs(100_000)) and "counts differ" not in logs
