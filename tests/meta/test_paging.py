"""Before 3.4.17, etcd's JSON gateway passes no reply of over 4 MiB. A large prefix is read all the same."""

import contextlib
import secrets

import pytest

from kestrel.meta import etcd
from kestrel.meta.etcd import EtcdStore
from tests.cluster import Etcd

MOST_BYTES = 4 << 20
VALUES = {f"a/{number:03}": bytes([number % 256]) * (100_000 if 100 <= number < 160 else 10) for number in range(400)}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Etcd(tmp_path_factory.mktemp("paging") / "etcd", members=1) as server:
        yield server


@pytest.fixture
async def store(server):
    yield (store := EtcdStore(server.urls, namespace=secrets.token_hex(4)))
    await store.close()


async def write(store, values):
    keys = [*values]
    for start in range(0, len(keys), 10):
        revision = await store.commit({}, {key: values[key] for key in keys[start : start + 10]})
    return revision


async def test_a_snapshot_comes_in_pages_of_one_revision(store, monkeypatch):
    async def call(endpoint, path, body):
        reply = await real(endpoint, path, body)
        if sum(len(pair.value) for pair in reply.kvs) > MOST_BYTES:
            raise etcd._TooLarge("grpc: received message larger than max")
        if reply.more:
            await store.commit({}, {"a/399": b"later", "a/398": b"", "a/400": b"new"})
        return reply

    revision, real = await write(store, VALUES), store._call
    monkeypatch.setattr(store, "_call", call)
    snapshot = await store.snapshot("a/")
    assert [(item.key, item.value) for item in snapshot.items] == [*VALUES.items()]
    assert snapshot.revision == revision


async def test_a_watch_that_is_far_behind_gets_whole_revisions(store):
    before, seen = await store.commit({}, {"other": b"1"}), {}
    last = await write(store, VALUES)
    async with contextlib.aclosing(store._follow(0, "a/", before)) as stream:
        async for changes in stream:
            assert len(changes.items) % 10 == 0
            seen |= {item.key: item.value for item in changes.items}
            if changes.revision == last:
                break
    assert seen == VALUES
