"""An epoch that 0.2.0 staged can lift newer rules."""

import contextlib
import json

from kestrel.cluster.records import SHARED
from kestrel.epochs.orders import key_of
from kestrel.meta import codec
from kestrel.meta.sqlite import SqliteStore
from tests.backup import story
from tests.cluster import wait_until
from tests.known_bugs.clusters import QUICK, order
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import ok


@known_bug("an old order can't be checked against newer rules")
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
    assert reply.status in (200, 409), reply.body
    require(reply.status == 409, "the second epoch is activated, and lifts the block of the first")
