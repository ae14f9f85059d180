"""Orders that 0.2.0 took."""

import contextlib
import json

from kestrel.cluster.records import SHARED
from kestrel.epochs.orders import key_of
from kestrel.meta import codec
from kestrel.meta.sqlite import SqliteStore
from tests.backup import story
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, order, polls
from tests.node.test_wrong_clocks import Clock
from tests.serving.reading import ok, this_minute


async def as_of_0_2(cluster, number):
    cluster.stop()
    async with contextlib.AsyncExitStack() as cleanup:
        cleanup.push_async_callback((store := SqliteStore(cluster.dir / "meta.sqlite")).close)
        item = await store.get(SHARED + key_of(number))
        stored = json.loads(codec.unwrap(item.value, item.key))
        del stored["based_on"]
        assert await store.commit({}, {item.key: codec.wrap(json.dumps(stored).encode())})
    cluster.start()


async def test_an_old_staged_epoch_lifts_no_newer_block(start_cluster):
    cluster = start_cluster(*QUICK)
    first, second = (order(cluster, "staged", add={"block_publishers": [name]}, activate=False) for name in "pq")
    await as_of_0_2(cluster, second)
    wait_until(lambda: ok(cluster.post(f"/v1/epochs/{first}/activate")), "the activation")
    story.reach(cluster, first, "active")
    reply = cluster.post(f"/v1/epochs/{second}/activate")
    assert reply.status == 409 and "would lift" in reply.json()["detail"]


async def test_status_names_the_lines_of_an_old_list_until_it_is_added_again(start_cluster):
    cluster = start_cluster(*QUICK)
    lines = ["bad.example  # since March", '"worse.example"', *(f"other-{n}" for n in range(1000))]
    await as_of_0_2(cluster, order(cluster, rules={"block_publishers": lines}))

    def is_named(count):
        return f"has {count} values with a comment or quotes" in str(cluster.status()["problems"])

    wait_until(lambda: is_named(2), "the warning")
    order(cluster, add={"block_publishers": ["bad.example"]})
    wait_until(lambda: is_named(1), "one to be left")
    order(cluster, add={"block_publishers": ["worse.example"]})
    wait_until(lambda: "quotes" not in str(cluster.status()["problems"]), "the warning to go")


async def test_the_warning_outlasts_the_orders_of_0_2(start_cluster, tmp_path):
    cluster = start_cluster(*QUICK, "--retention", "1d")
    first = order(cluster, rules={"block_publishers": ["bad.example  # since March"]})
    await as_of_0_2(cluster, first)
    for name in "pq":
        wait_until(lambda: cluster.get("/v1/epochs").status == 200, "the cluster")
        order(cluster, add={"block_publishers": [name]})
    (clock := Clock(tmp_path / "clock")).set(3 * story.DAY)
    cluster.restart(0, 1, 2, env=clock.env)
    clock.confirm(cluster)
    wait_until(lambda: ok(polls(cluster, this_minute()))["windows"][0]["kind"] == "exact", "the gap", 120)
    assert cluster.cli("cluster", "set", "--retention", "23h", "--yes").returncode == 0
    wait_until(lambda: cluster.get(f"/v1/epochs/{first}").status == 410, "the order to expire", 120)
    order(cluster, add={"block_publishers": ['"worse.example"']})
    wait_until(lambda: "has 2 values with a comment" in str(cluster.status()["problems"]), "the warning")
