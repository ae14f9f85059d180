"""A gateway's machine starts with `--recover-metadata` once the replicas' machines have rebuilt the store."""

import pytest

from kestrel.cluster import identity
from kestrel.cluster.mirror import Mirror, by_key
from kestrel.cluster.records import CLUSTER, REVOKED, SHARED, Cluster
from kestrel.cluster.recovery import Disk, Recovery
from kestrel.meta import codec
from kestrel.meta.sqlite import SqliteStore
from kestrel.meta.store import Item
from kestrel.settings import Settings

SECRET = "5" * 64
TOKEN, SECOND, THIRD = REVOKED + "leaked", SHARED + "epochs/2", SHARED + "epochs/3"
KNOWN = [
    Item(CLUSTER, codec.encode(Cluster("c", Settings(), identity.proof(SECRET, "c"))), 1),
    Item(SECOND, codec.wrap(b"ordered"), 5),
]
LATER = [
    Item(SECOND, codec.wrap(b"cancelled"), 6),
    Item(THIRD, codec.wrap(b"ordered"), 7),
    Item(TOKEN, codec.wrap(b""), 8),
]


async def recover(store, *items):
    """What it says, and what the store then holds."""
    said, disk = [], Disk("n", "c", Mirror(items), {}, [])
    await Recovery(store, [disk], [SECRET], said.append, accept_loss=False, alone=False).run()
    stored = by_key(await store.list(SHARED))
    return said, {key: codec.unwrap(stored[key].value, key) for key in (TOKEN, SECOND, THIRD) if key in stored}


@pytest.fixture
async def store(tmp_path):
    store = SqliteStore(tmp_path / "meta.sqlite")
    assert await recover(store, *KNOWN) == ([], {SECOND: b"ordered"})
    yield store
    await store.close()


async def test_its_revocations_and_orders_are_added_once(store):
    assert await recover(store, *KNOWN, *LATER) == ([], {TOKEN: b"", SECOND: b"cancelled", THIRD: b"ordered"})
    await store.commit({}, {THIRD: codec.wrap(b"ended")})
    assert await recover(store, *KNOWN, *LATER) == ([], {TOKEN: b"", SECOND: b"cancelled", THIRD: b"ended"})


async def test_an_older_copy_changes_nothing(store):
    assert await recover(store, KNOWN[0], Item(SECOND, codec.wrap(b"older"), 4)) == ([], {SECOND: b"ordered"})


async def test_a_change_since_the_rebuild_stands_and_the_lost_orders_are_named(store):
    await store.commit({}, {SECOND: codec.wrap(b"activated")})
    said, held = await recover(store, *KNOWN, *LATER)
    assert held == {TOKEN: b"", SECOND: b"activated"}
    assert said[0].endswith("order these again: epochs/2, epochs/3")


async def test_the_same_change_since_the_rebuild_is_no_conflict(store):
    await store.commit({}, {SECOND: codec.wrap(b"cancelled")})
    assert await recover(store, *KNOWN, *LATER) == ([], {TOKEN: b"", SECOND: b"cancelled", THIRD: b"ordered"})
