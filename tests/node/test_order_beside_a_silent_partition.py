"""`docs/lost-files.md`: "A replay over an absent archive can be cancelled, but not activated"."""

from tests.backup.story import DAY, days_ago, fill
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK


def test_an_order_over_an_absent_archive_stays_refused_without_a_leader(start_cluster):
    fill(cluster := start_cluster(*QUICK), start := days_ago(4))
    cluster.stop()
    archives = [*cluster.dir.glob("n*/files/0/*.parquet")]
    assert archives
    for path in archives:
        path.unlink()
    cluster.start()
    wait_until(lambda: "accept-loss" in cluster.cli("status").stdout, "the archives to be absent", 120)

    order = {"rules": {"block_publishers": ["bad"]}, "replay_from": start - DAY}
    refusal = cluster.post("/v1/epochs", order)
    assert refusal.status == 409 and b"could not finish" in refusal.body, refusal.body

    leader = cluster.index(cluster.leader(0))
    cluster.kill(leader, (leader + 1) % 3)
    reply = cluster.post("/v1/epochs", order, node=(leader + 2) % 3)
    assert reply.status in (409, 503), reply.body
