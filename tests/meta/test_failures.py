"""Stores that fail, and come back."""

import asyncio
import base64
import contextlib
import shutil
import socket
import sqlite3
import ssl

import pytest

from kestrel.cluster.config import TlsFiles, open_meta
from kestrel.errors import Unavailable
from kestrel.meta.etcd import EtcdStore
from kestrel.meta.sqlite import SqliteStore
from tests.cluster import Etcd
from tests.control.fleet import eventually
from tests.launch.certificates import make_certificates


@contextlib.asynccontextmanager
async def mirror(store):
    """A dictionary that a watch keeps up to date."""
    seen = {}

    async def follow():
        async for changes in store.watch("w/"):
            if changes.complete:
                seen.clear()
            for key, value, _ in changes.items:
                seen[key] = value

    task = asyncio.create_task(follow())
    try:
        yield seen
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
        await store.close()


async def put(location, values):
    async with contextlib.AsyncExitStack() as cleanup:
        store = open_meta(location, "kestrel")
        cleanup.push_async_callback(store.close)
        while True:
            with contextlib.suppress(Unavailable):
                return await store.commit({}, values)
            await asyncio.sleep(0.1)


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_watches_outlive_the_leader(etcd, fault):
    await put(etcd.location, {"w/k": b"1"})
    async with contextlib.AsyncExitStack() as stack:
        # Each starts at a random member, so that some are all but sure to start at the one that fails.
        mirrors = [await stack.enter_async_context(mirror(EtcdStore(etcd.urls))) for _ in range(20)]
        await eventually(lambda: all(seen == {"w/k": b"1"} for seen in mirrors))
        getattr(etcd, fault)(etcd.leader())
        await put(etcd.location, {"w/k": b"2"})
        await eventually(lambda: all(seen == {"w/k": b"2"} for seen in mirrors))


async def test_a_watch_starts_over_when_what_it_missed_was_compacted(etcd):
    await put(etcd.location, {"w/gone": b"1"})
    store = EtcdStore(etcd.urls[:1])
    async with contextlib.aclosing(store.watch("w/")) as stream:
        assert [item.key for item in (await anext(stream)).items] == ["w/gone"]
        await put(etcd.location, {"w/gone": b""})
        revision = await put(etcd.urls[0], {"w/new": b"2"}) + 1
        await put(etcd.urls[0], {"other": b"3"})
        etcd.call(0, "kv/compaction", {"revision": revision, "physical": True})
        changes = await anext(stream)
        assert changes.complete and [item.key for item in changes.items] == ["w/new"]
    await store.close()


@pytest.mark.parametrize("writes_meanwhile", [0, 40])
async def test_a_watch_misses_nothing_after_etcd_was_put_back(tmp_path, writes_meanwhile):
    """The snapshot lacks only other keys. etcd may pass the watch's revision again before that returns."""

    with Etcd(tmp_path / "etcd", 1) as etcd:
        data = tmp_path / "etcd" / "e0"
        await put(etcd.location, {"w/k": b"1"})
        etcd.kill(0)
        shutil.copytree(data, tmp_path / "snapshot")
        etcd.start(0)
        etcd.leader()
        for _ in range(20):
            await put(etcd.location, {"other": b"1"})
        store = EtcdStore(etcd.urls)
        async with contextlib.aclosing(store.watch("w/")) as stream:
            await anext(stream)
            waiting = asyncio.ensure_future(anext(stream))
            await eventually(lambda: store.operations > 2)  # The snapshot, the watch, and a look at the silence.
            # Nothing yields to the watch until the store has been put back and written to.
            etcd.kill(0)
            shutil.rmtree(data)
            (tmp_path / "snapshot").rename(data)
            etcd.start(0)
            etcd.leader()
            for key in "/kestrel/w/new", *["/kestrel/other"] * writes_meanwhile:
                etcd.call(0, "kv/put", {"key": base64.b64encode(key.encode()).decode(), "value": "Mg=="})
            assert "w/new" in [item.key for item in (await asyncio.wait_for(waiting, 30)).items]
        await store.close()


async def test_without_a_quorum_requests_fail_and_the_watch_says_so_then_resumes(etcd):
    await put(etcd.location, {"w/k": b"1"})
    store = EtcdStore(etcd.urls)
    async with mirror(store) as seen:
        await eventually(lambda: seen)
        etcd.kill(0, 1)
        await eventually(lambda: "etcd" in store.problem)
        with pytest.raises(Unavailable, match="etcd"):
            await store.get("w/k")
        etcd.start(0, 1)
        await put(etcd.location, {"w/k": b"2"})
        await eventually(lambda: seen == {"w/k": b"2"} and not store.problem)


async def test_etcd_with_tls_and_client_certificates(tmp_path):
    tls = TlsFiles(**make_certificates(tmp_path))
    flags = ["--cert-file", tls.cert, "--key-file", tls.key, "--trusted-ca-file", tls.ca, "--client-cert-auth"]
    with Etcd(tmp_path / "etcd", 1, flags, "https") as etcd:
        store, stranger = open_meta(etcd.location, "kestrel", tls), open_meta(etcd.location, "kestrel")
        async with mirror(store) as seen:
            await eventually(lambda: store.operations and not store.problem)
            await eventually(lambda: store.commit({}, {"w/k": b"1"}))
            await eventually(lambda: seen == {"w/k": b"1"})
        with pytest.raises(Unavailable, match="certificate"):
            await stranger.get("w/k")
        await stranger.close()


async def test_a_locked_sqlite_file_fails_writes_but_not_reads(tmp_path):
    store = SqliteStore(tmp_path / "meta")
    await store.commit({}, {"k": b"1"})
    with contextlib.closing(sqlite3.connect(tmp_path / "meta", isolation_level=None)) as other:
        other.execute("BEGIN IMMEDIATE")
        writing = asyncio.create_task(store.commit({}, {"k": b"2"}))
        assert (await store.get("k")).value == b"1"
        assert not writing.done()
        with pytest.raises(Unavailable, match="locked"):
            await writing
    assert await store.commit({}, {"k": b"2"})
    await store.close()


async def test_a_takeover_does_not_wait_for_the_time_out_of_a_silent_member(etcd):
    await put(",".join(etcd.urls), {"k": b"1"})
    asked = asyncio.Event()
    async with await asyncio.start_server(lambda *ends: (held.append(ends), asked.set()), "127.0.0.1", 0) as silent:
        held = []
        store = EtcdStore([f"http://127.0.0.1:{silent.sockets[0].getsockname()[1]}", *etcd.urls])
        store._current, store._timeout_s = 0, 60.0
        async with asyncio.timeout(20):
            assert (await store.hurry(lambda: store.get("k"))).value == b"1"
        assert asked.is_set()
        await store.close()
        for _, writer in held:
            writer.close()


async def test_a_refused_connection_is_reported_without_pythons_objects():
    with socket.socket() as nobody:
        nobody.bind(("127.0.0.1", 0))
        url = f"https://127.0.0.1:{nobody.getsockname()[1]}"
        store = EtcdStore([url], ssl.create_default_context)
        with pytest.raises(Unavailable):
            await store.get("k")
        await store.close()
    assert "Cannot connect" in store.problem and "SSLContext" not in store.problem
