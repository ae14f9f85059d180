"""A consumer that starts before a later sum is declared again drops its key. A rewind then sends only duplicates."""

import pytest

from tests.backup.story import FLAGS, HOUR, read, run
from tests.backup.tokens import KEEP, restored
from tests.cluster import Etcd, event, wait_until
from tests.known_bugs.clusters import order
from tests.known_bugs.expecting import known_bug, require, within
from tests.loading.test_kafka import brokers, consume  # noqa: F401
from tests.serving.reading import MINUTE, ok, this_minute

UNHEARD_OF = known_bug("bug 951: a restored cluster names no field of a sum that is newer than its backup")


@pytest.mark.parametrize("starts", [pytest.param("before the replay", marks=UNHEARD_OF), "after it"])
def test_the_repeated_replay_sums_what_was_consumed(start_cluster, brokers, consume, tmp_path, starts):  # noqa: F811
    minute = this_minute() - HOUR

    def declare_the_sum(cluster):
        order(cluster, sums={"impression": "price"}, replay_from=minute)
        wait_until(lambda: all(ok(cluster.get("/v1/measured-fields", node=n))["sums"] for n in range(3)), "the sum")

    def counted():
        query = {"advertiser": "a1", "from": minute, "to": minute + MINUTE}
        return read(new, "/v1/counts", query).json()["windows"][0]["campaigns"].get("c1")

    with Etcd(tmp_path / "etcd", 1) as etcd:
        in_etcd = "--etcd", etcd.location
        run(old := start_cluster(*FLAGS, *in_etcd), "backup", tmp_path / "backup")
        declare_the_sum(old)
        old.stop()
        brokers.produce([event("e", "a1", time=minute, price=2)])
        with restored(old, tmp_path / "new", KEEP, *in_etcd) as new:
            if starts == "after it":
                declare_the_sum(new)
            consume(new, "--drop-unmapped")
            if starts == "before the replay":
                within(60, brokers.committed)  # A consumer that waits for the sum would be right too.
                declare_the_sum(new)
            campaign = wait_until(counted, "the impression", 120)
    total = float(campaign.get("types", {}).get("impression", {}).get("sum", 0))
    require(total, f"an impression at 2 adds nothing: {campaign}")
    assert total == 2
