"""Under SQLite, a node that is paused or hangs in a write blocks no takeover."""

import asyncio
import contextlib
import itertools
import signal
import sqlite3
import sys

import psutil
import pytest

from kestrel.errors import Unavailable
from kestrel.meta import generations
from kestrel.meta.sqlite import SqliteStore
from tests.cluster import Cluster, event, wait_until
from tests.known_bugs.clusters import QUICK, with_startup_code

PAUSES_IN_A_WRITE = """
import os, signal, sqlite3, time
def pause(*_):
    store = sqlite3.connect(os.environ["STORE"], timeout=60, isolation_level=None)
    store.execute("BEGIN IMMEDIATE")
    open(os.environ["STORE"] + "-held", "w").close()
    os.kill(os.getpid(), signal.SIGSTOP) if os.environ["HOW"] == "stopped" else time.sleep(3600)
signal.signal(signal.SIGUSR2, pause)
"""


@pytest.mark.parametrize("how", ["stopped", "hung"])
def test_a_leader_that_is_paused_in_a_write_is_taken_over(start_cluster, tmp_path, monkeypatch, how):
    store = tmp_path / "data" / "meta.sqlite"
    for name, value in (with_startup_code(tmp_path, PAUSES_IN_A_WRITE) | {"STORE": str(store), "HOW": how}).items():
        monkeypatch.setenv(name, value)
    with Cluster(store.parent, *QUICK) as cluster:
        cluster.wait_healthy()
        leader = psutil.Process(cluster.pid(cluster.leader(0)))
        leader.send_signal(signal.SIGUSR2)
        wait_until(store.with_name("meta.sqlite-held").exists, "the lock")
        wait_until(lambda: how == "hung" or leader.status() == psutil.STATUS_STOPPED, "the pause")
        other = next(node for node in range(3) if cluster.pid(node) != leader.pid)
        try:
            wait_until(lambda: cluster.send([event("e1")], node=other).status in (200, 202), "a takeover")
        finally:
            leader.kill()
        cluster.stop()
        cluster.start()
        cluster.wait_healthy()


COUNTS_UP = """
import asyncio, contextlib, pathlib, sys
from kestrel.errors import Unavailable
from kestrel.meta.sqlite import SqliteStore
async def main(store):
    while True:
        with contextlib.suppress(Unavailable):
            item = await store.get("n")
            if await store.commit({"n": item.revision}, {"n": b"%d" % (int(item.value) + 1)}):
                print(int(item.value) + 1, flush=True)
asyncio.run(main(SqliteStore(pathlib.Path(sys.argv[1]))))
"""


async def test_no_confirmed_write_is_lost_or_repeated_while_writers_are_paused_with_the_lock(tmp_path):
    store, own = SqliteStore(path := tmp_path / "meta.sqlite"), []
    await store.commit({}, {"n": b"0"})
    with contextlib.ExitStack() as cleanup:
        writers = []
        for name in "ab":
            with (tmp_path / name).open("w") as output:
                writers.append(psutil.Popen([sys.executable, "-c", COUNTS_UP, path], stdout=output))
            cleanup.callback(writers[-1].wait)
            cleanup.callback(writers[-1].kill)
        for writer in itertools.cycle(writers):
            if (tmp_path / "meta.sqlite.5").exists():
                break
            writer.suspend()
            await asyncio.sleep(0.01)
            while generations.is_locked_by_paused(generations.newest(path)):
                with contextlib.suppress(Unavailable):
                    item = await store.get("n")
                    number = int(item.value) + 1
                    own += [number] * bool(await store.commit({"n": item.revision}, {"n": b"%d" % number}))
            writer.resume()
            await asyncio.sleep(0.01)
    confirmed = own + [int(line) for name in "ab" for line in (tmp_path / name).read_text().split()]
    assert len({*confirmed}) == len(confirmed) and max(confirmed) <= int((await store.get("n")).value)
    await store.close()
    with contextlib.closing(sqlite3.connect(generations.newest(path))) as db:
        assert db.execute("PRAGMA journal_mode").fetchone() == ("wal",)


async def test_a_move_that_was_left_unfinished_is_finished_by_whoever_comes_next(tmp_path):
    store = SqliteStore(path := tmp_path / "meta.sqlite")
    revision = await store.commit({}, {"a": b"1"})
    generations.end(path)
    assert await store.commit({"a": revision}, {"a": b"2"}) == revision + 1
    await store.close()
    store = SqliteStore(path)
    assert (await store.get("a")).value == b"2"
    await store.close()


async def test_writes_pass_a_holder_that_sleeps_and_wait_longer_for_the_next(tmp_path):
    store = SqliteStore(path := tmp_path / "meta.sqlite")
    revision = await store.commit({}, {"a": b"1"})
    assert generations.patience_s(path) == generations.HUNG_S
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as holder:
        holder.executescript("BEGIN IMMEDIATE; UPDATE items SET value = x'39';")
        async with asyncio.timeout(60):
            while (await store.get("a")).revision == revision:
                with contextlib.suppress(Unavailable):
                    await store.commit({"a": revision}, {"a": b"2"})
        holder.execute("COMMIT")
    assert (await store.get("a")).value == b"2"
    assert generations.patience_s(path) == 2 * generations.HUNG_S
    await store.close()
