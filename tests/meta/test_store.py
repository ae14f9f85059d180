"""One suite for both stores."""

import asyncio
import contextlib
import secrets

import pytest

from kestrel.cluster.config import open_meta
from kestrel.epochs import orders
from kestrel.errors import Damaged, Unavailable
from kestrel.meta import codec
from kestrel.meta.store import ABSENT, MAX_KEYS_IN_COMMIT
from tests.cluster import Etcd


@pytest.fixture(scope="module")
def shared_etcd(tmp_path_factory):
    with Etcd(tmp_path_factory.mktemp("store") / "etcd") as etcd:
        yield etcd


@pytest.fixture(params=["sqlite", "etcd"])
async def connect(request, tmp_path):
    location = request.getfixturevalue("shared_etcd").location if request.param == "etcd" else str(tmp_path / "meta")
    namespace = secrets.token_hex(4)
    async with contextlib.AsyncExitStack() as cleanup:

        def open_one():
            store = open_meta(location, namespace)
            cleanup.push_async_callback(store.close)
            return store

        yield open_one


async def test_a_write_can_bring_back_another_key(connect):
    store = connect()
    first, absent = await store.commit_and_get({"k": ABSENT}, {"k": b"1"}, "other")
    assert first and absent is None
    await connect().commit({}, {"other": b"2"})
    assert await store.commit_and_get({"k": ABSENT}, {"k": b"3"}, "other") == (0, None)
    second, item = await store.commit_and_get({"k": first}, {"k": b"3"}, "other")
    assert second > first and item == await store.get("other")


async def test_a_write_needs_the_current_revision(connect):
    store, other = connect(), connect()
    assert await store.get("k") is None
    assert await store.cas("k", b"\x00\xff one", ABSENT)
    first = await other.get("k")
    assert first.value == b"\x00\xff one"
    assert not await other.cas("k", b"two", ABSENT)
    assert await other.cas("k", b"two", first.revision)
    assert not await store.cas("k", b"three", first.revision)
    assert not await store.delete("k", first.revision)
    assert (await store.get("k")).value == b"two"


async def test_a_deleted_key_is_absent_and_never_gets_an_old_revision_back(connect):
    store = connect()
    first = await store.commit({"k": ABSENT}, {"k": b"one"})
    assert await store.delete("k", first)
    assert await store.get("k") is None
    assert await store.list("k") == []
    assert await store.commit({"k": ABSENT}, {"k": b"one"}) > first + 1


async def test_a_commit_is_all_or_nothing(connect):
    store = connect()
    values = {f"a/{number:03}": b"x" for number in range(MAX_KEYS_IN_COMMIT)}
    guard = await store.commit({}, {"guard": b"1"})
    assert not await store.commit({"guard": guard + 1}, values)
    assert await store.list("a/") == []
    revision = await store.commit({"guard": guard}, values)
    assert await store.list("a/") == [(key, b"x", revision) for key in values]


async def test_a_prefix_covers_exactly_its_keys(connect):
    store = connect()
    await store.commit({}, dict.fromkeys(["a", "a/2", "a/1", "a/é", "a0", "a.", "b/1"], b"x"))
    assert [item.key for item in await store.list("a/")] == ["a/1", "a/2", "a/é"]


async def test_racing_writers_lose_no_update(connect):
    async def add(store):
        done = 0
        while done < 10:
            with contextlib.suppress(Unavailable):
                item = await store.get("n")
                done += await store.cas("n", (item.value if item else b"") + b"x", item.revision if item else ABSENT)

    await asyncio.gather(*(add(connect()) for _ in range(6)))
    assert (await connect().get("n")).value == b"x" * 60


async def test_a_watch_gives_a_snapshot_and_then_changes(connect):
    store, writer = connect(), connect()
    old = await writer.commit({}, {"w/old": b"1", "elsewhere": b"1"})
    async with contextlib.aclosing(store.watch("w/")) as stream:
        first = await anext(stream)
        assert first.complete and first.items == [("w/old", b"1", old)]
        await writer.commit({}, {"elsewhere": b"2"})
        large = b"y" * 500_000
        revision = await writer.commit({}, {"w/new": large, "w/old": b""})
        changes = await anext(stream)
        assert not changes.complete
        assert sorted(changes.items) == [("w/new", large, revision), ("w/old", b"", revision)]


def test_a_changed_or_newer_value_is_refused():
    value = codec.wrap(b"content")
    assert codec.unwrap(value, "k") == b"content"
    for index in range(len(value)):
        with pytest.raises(Damaged):
            codec.unwrap(value[:index] + bytes([value[index] ^ 1]) + value[index + 1 :], "k")
    with pytest.raises(Damaged, match="newer"):
        codec.unwrap(value.replace(b"k1", b"k2"), "k")


def test_a_document_of_a_later_format_is_refused():
    with pytest.raises(Damaged, match="newer Kestrel"):
        orders.decode(b'{"epoch": {"number": 2}, "format": 99}')
