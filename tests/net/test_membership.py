"""Which peers a node talks to, among those that know its secret."""

import asyncio
import contextlib
import sqlite3

import pytest
from msgspec import Struct

from kestrel import hosts
from kestrel.cluster.config import NodeConfig
from kestrel.cluster.records import MEMBERS
from kestrel.cluster.view import ClusterView
from kestrel.errors import Conflict, Unavailable, Unreachable
from kestrel.meta import codec
from kestrel.net.rpc import Network
from kestrel.topics import topic


@topic(1)
class Ping(Struct):
    pass


class Peer:
    """It claims an address, but listens on any port. Its view follows no changes, as if its watch were behind."""

    async def start(self, folder, name, address):
        folder.mkdir(exist_ok=True)
        config = NodeConfig(
            name=name,
            dir=folder / name,
            secrets=("secret",),
            meta=str(folder / "meta"),
            machine=name,
            advertise=address,
        )
        self.view, self.pings, self.name = ClusterView(config.open_meta()), 0, name
        await self.view.start(config)
        self.network = Network(name, "secret", self._resolve, None, self.view.membership)
        self._ports = {}
        self.view.membership.install(self.network)
        self.network.handle(Ping, self._answer)
        await self.network.start("127.0.0.1", 0)

    async def ping(self, other):
        self._ports[other.name] = other.network.port
        await self.network.call(other.name, Ping(), int, 30)

    def cut_from_store(self):
        self.view.meta.get = fail

    async def _resolve(self, name):
        return f"127.0.0.1:{self._ports[name]}"

    async def _answer(self, _):
        self.pings += 1
        return self.pings


async def fail(*_):
    raise Unavailable("the store fails")


@pytest.fixture
async def start(tmp_path, monkeypatch):
    async def look_up(host, port):
        if host != "127.0.0.1":
            raise OSError(f"{host} is made up")
        return await hosts.look_up(host, port)

    monkeypatch.setattr("kestrel.net.dial.look_up", look_up)
    async with contextlib.AsyncExitStack() as cleanup:

        async def start(site, name, address=None):
            peer = Peer()
            await peer.start(tmp_path / site, name, address or f"{name}.{site}")
            cleanup.push_async_callback(peer.view.meta.close)
            cleanup.push_async_callback(peer.network.close)
            return peer

        yield start


def copy_store(folder):
    (folder / "copy").mkdir()
    source, target = (sqlite3.connect(folder / site / "meta") for site in ("original", "copy"))
    with contextlib.closing(source), contextlib.closing(target):
        source.backup(target)


async def check_refused(one, other, reason):
    for caller, called in (one, other), (other, one):
        with pytest.raises(Unreachable, match=reason):
            await caller.ping(called)
        assert not called.pings
        assert [reason in each for each in caller.network.refusals] == [True]


async def test_a_node_of_another_cluster_is_told_so(start):
    await check_refused(await start("old", "a"), await start("new", "b"), "is of another cluster")


@pytest.mark.parametrize("name, address", [("b", "b.copy"), ("b", "b.original"), ("added", "added.copy")])
async def test_a_copy_of_a_running_cluster_is_refused_at_any_address(start, tmp_path, name, address):
    a, _ = await start("original", "a"), await start("original", "b")
    copy_store(tmp_path)
    await check_refused(a, await start("copy", name, address), "copy of the cluster")


async def test_a_copy_is_refused_while_the_store_is_down(start, tmp_path):
    a, b = await start("original", "a"), await start("original", "b")
    a.view.directory.remember(b.view.me)
    copy_store(tmp_path)
    a.cut_from_store()
    await check_refused(a, await start("copy", "b"), "can't ask the metadata store")


async def test_a_known_copy_at_the_original_address_gains_nothing_when_the_store_fails(start, tmp_path, monkeypatch):
    monkeypatch.setattr("kestrel.cluster.membership._ASK_AGAIN_S", 0)
    a, b = await start("original", "a"), await start("original", "b")
    a.view.directory.remember(b.view.me)
    copy_store(tmp_path)
    copy = await start("copy", "b", "b.original")
    assert await a.view.membership.objection(copy.view.membership.origin)
    a.cut_from_store()
    await check_refused(a, copy, "copy of the cluster")


async def test_a_node_that_has_moved_is_admitted(start):
    a, b = await start("original", "a"), await start("original", "b")
    await b.ping(a)
    await (await start("original", "b", "elsewhere")).ping(a)
    assert a.pings == 2


async def test_a_copy_at_the_original_address_is_refused_while_the_store_is_down(start, tmp_path):
    """Bug 1."""
    a, b, c = [await start("original", name) for name in "abc"]
    await b.ping(a)
    await a.ping(c)
    copy_store(tmp_path)
    a.cut_from_store()
    a.pings = 0
    await check_refused(a, await start("copy", "b", "b.original"), "can't ask the metadata store")


async def test_a_node_that_restarted_unseen_is_admitted_on_the_word_of_another(start):
    a, b, c = [await start("original", name) for name in "abc"]
    await b.ping(a)
    await a.ping(c)
    a.cut_from_store()
    restarted = await start("original", "b")
    await restarted.ping(c)
    await asyncio.gather(restarted.ping(a), a.ping(restarted))
    assert (a.pings, restarted.pings) == (2, 1)


async def test_the_coordinator_vouches_for_a_new_node_while_the_store_is_down(start):
    a, b = await start("original", "a"), await start("original", "b")
    a.cut_from_store()
    a.view.directory.ask_coordinator = lambda name: asyncio.sleep(0, b.view.me)
    await b.ping(a)
    assert a.pings == 1


async def test_an_unchanged_node_starts_from_a_store_that_takes_no_writes(start, monkeypatch):
    a, _ = await start("original", "a"), await start("original", "b")
    monkeypatch.setattr("kestrel.meta.sqlite.SqliteStore.commit", fail)
    await (await start("original", "b")).ping(a)
    assert a.pings == 1


async def test_a_node_records_its_run_again_in_a_store_that_has_lost_it(start, monkeypatch):
    monkeypatch.setattr("kestrel.cluster.membership._ASK_AGAIN_S", 0.01)
    a, earlier = await start("original", "a"), await start("original", "b")
    b = await start("original", "b")
    await a.view.meta.commit({}, {MEMBERS + "b": codec.encode(earlier.view.me)})
    assert await a.view.membership.objection(b.view.membership.origin)
    keeping = asyncio.create_task(b.view.membership.keep_name(lambda: True))
    async with asyncio.timeout(30):
        while await a.view.membership.objection(b.view.membership.origin):
            await asyncio.sleep(0.01)
    keeping.cancel()


async def test_of_two_machines_under_one_dns_name_only_one_runs(start, monkeypatch):
    monkeypatch.setattr("kestrel.cluster.membership._ASK_AGAIN_S", 0.01)
    replaced, replacement = await start("original", "b"), await start("original", "b")
    with pytest.raises(Conflict, match="another process has started as node b"):
        await asyncio.wait_for(replaced.view.membership.keep_name(lambda: True), 30)
    monkeypatch.setattr("kestrel.net.dial.look_up", lambda *_: hosts.look_up("127.0.0.1", replacement.network.port))
    with pytest.raises(Conflict, match=r"is running at b\.original"):
        await start("original", "b")
