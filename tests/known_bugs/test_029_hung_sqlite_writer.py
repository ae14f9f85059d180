"""Under SQLite, a writer that hangs without showing as stopped, as in a frozen cgroup, holds up all others."""

import contextlib
import sqlite3

from kestrel.errors import Unavailable
from kestrel.meta.sqlite import SqliteStore
from tests.known_bugs.expecting import Broken, known_bug


@known_bug("it looks like one that is merely slow")
async def test_a_write_passes_a_holder_of_the_lock_that_sleeps(tmp_path):
    store = SqliteStore(tmp_path / "meta.sqlite")
    await store.commit({}, {"a": b"1"})
    with contextlib.closing(sqlite3.connect(tmp_path / "meta.sqlite", isolation_level=None)) as holder:
        holder.execute("BEGIN IMMEDIATE")
        try:
            await store.commit({}, {"a": b"2"})
        except Unavailable as error:
            raise Broken(str(error)) from None
        finally:
            await store.close()
