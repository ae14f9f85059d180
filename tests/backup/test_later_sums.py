"""A consumer that starts after a restore is counted under a sum that is newer than the backup."""

from tests.backup.story import FLAGS, HOUR, reach, read, run
from tests.backup.tokens import KEEP, restored
from tests.cluster import Etcd, event, wait_until
from tests.loading.test_kafka import brokers, consume  # noqa: F401
from tests.serving.reading import MINUTE, this_minute


def test_what_is_consumed_is_summed_without_a_repeated_replay(start_cluster, brokers, consume, tmp_path):  # noqa: F811
    minute = this_minute() - HOUR

    def counted():
        query = {"advertiser": "a1", "from": minute, "to": minute + MINUTE}
        return read(new, "/v1/counts", query).json()["windows"][0]["campaigns"].get("c1")

    with Etcd(tmp_path / "etcd", 1) as etcd:
        in_etcd = "--etcd", etcd.location
        run(old := start_cluster(*FLAGS, *in_etcd), "backup", tmp_path / "backup")
        order = {"sums": {"impression": "price"}, "replay_from": minute}
        reach(old, old.post("/v1/epochs", order).json()["epoch"], "active")
        old.stop()
        brokers.produce([event("e", "a1", time=minute, price=2)])
        with restored(old, tmp_path / "new", KEEP, *in_etcd) as new:
            consume(new, "--drop-unmapped", "--amount", "price")
            assert float(wait_until(counted, "the impression", 120)["types"]["impression"]["sum"]) == 2
