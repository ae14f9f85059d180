"""An accepted loss waits for the replicas that were left. If one of those goes too, the order can be repeated."""

import contextlib

from msgspec.structs import replace

from kestrel.cluster.records import PLANS
from kestrel.log.route import Plan
from kestrel.meta import codec
from kestrel.meta.sqlite import SqliteStore
from tests.cluster import event, wait_until
from tests.node.test_lost_disks import advice, read, save


async def test_a_repeated_order_awaits_only_the_replicas_that_run(start_cluster):
    cluster, key = start_cluster("--partitions", "1"), f"{PLANS}0"
    save(cluster, "kept")
    cluster.wait_healthy()
    term = cluster.status()["partitions"][0]["term"]
    cluster.cut_power(0, 1, 2)
    async with contextlib.AsyncExitStack() as cleanup:
        cleanup.push_async_callback((store := SqliteStore(cluster.dir / "meta.sqlite")).close)
        plan = codec.decode((await store.get(key)).value, Plan, key)
        await store.commit({}, {key: codec.encode(replace(plan, trust_disks_in_term=term, awaited=plan.nodes))})
        cluster.restart(0, 1)
        advice(cluster, "not of what n2 held")
        wait_until(lambda: sum(bool(each["position"]) for each in cluster.status()["partitions"][0]["replicas"]) == 2)
        wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "the order")
        assert read(cluster)[0] == 1
        assert sorted(codec.decode((await store.get(key)).value, Plan, key).awaited) == ["n0", "n1"]


async def test_an_order_awaits_a_replica_whose_log_has_no_checkpoint_yet(start_cluster):
    cluster, key = start_cluster("--partitions", "1"), f"{PLANS}0"
    assert cluster.send([event("young")]).status == 200
    cluster.wait_healthy()
    cluster.cut_power(0, 1, 2)
    cluster.restart(0)
    wait_until(lambda: cluster.status()["partitions"][0]["position"], "the end of its log")
    wait_until(lambda: cluster.post("/v1/partitions/0/trust-disks").status == 202, "the order")
    async with contextlib.AsyncExitStack() as cleanup:
        cleanup.push_async_callback((store := SqliteStore(cluster.dir / "meta.sqlite")).close)
        assert codec.decode((await store.get(key)).value, Plan, key).awaited == ("n0",)
