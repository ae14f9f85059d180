"""An epoch that 0.2.0 staged lifts no newer rule."""

import contextlib
import json

from kestrel.cluster.records import SHARED
from kestrel.epochs.orders import key_of
from kestrel.meta import codec
from kestrel.meta.sqlite import SqliteStore
from tests.backup import story
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, order
from tests.serving.reading import ok


async def test_an_old_staged_epoch_lifts_no_newer_block(start_cluster):
    cluster = start_cluster(*QUICK)
    first, second = (order(cluster, "staged", add={"block_publishers": [name]}, activate=False) for name in "pq")
    cluster.stop()
    async with contextlib.AsyncExitStack() as cleanup:
        cleanup.push_async_callback((store := SqliteStore(cluster.dir / "meta.sqlite")).close)
        item = await store.get(SHARED + key_of(second))
        stored = json.loads(codec.unwrap(item.value, item.key))
        del stored["based_on"]
        assert await store.commit({}, {item.key: codec.wrap(json.dumps(stored).encode())})
    cluster.start()
    wait_until(lambda: ok(cluster.post(f"/v1/epochs/{first}/activate")), "the activation")
    story.reach(cluster, first, "active")
    reply = cluster.post(f"/v1/epochs/{second}/activate")
    assert reply.status == 409 and "would lift" in reply.json()["detail"]
