"""The metadata store of a cluster on one machine: one SQLite file that all its nodes open."""

import asyncio
import contextlib
import sqlite3
import time
from collections.abc import AsyncGenerator, Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from pathlib import Path
from typing import TypeVar

from kestrel.errors import Unavailable
from kestrel.meta import generations
from kestrel.meta.bell import Bell
from kestrel.meta.store import ABSENT, Changes, Item, MetaStore, end_of

T = TypeVar("T")
_FORMAT = 1
_LOCK_WAIT_S = 3.0
_LOCK_RETRY_S = 0.005
_PAUSED_S = 0.5
"""After so long, a write looks whether the lock's holder is paused or hung."""
# A deleted key stays as an empty value, so that watchers learn of it and the revision never falls.
_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS items (key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE INDEX IF NOT EXISTS by_revision ON items (revision);
PRAGMA user_version = {_FORMAT};
COMMIT;
"""
# A write is one statement, so that no Python runs under its lock. Between two statements the thread would wait for a
# busy event loop, and a node that is paused at that moment holds up every takeover. RETURNING would also be such a gap.
_COMMIT = """
REPLACE INTO items SELECT column1, column2, (SELECT coalesce(max(revision), 0) + 1 FROM items) FROM (VALUES {values})
WHERE NOT EXISTS (
    SELECT 1 FROM (VALUES {conditions}) AS expected
    WHERE expected.column2 != coalesce((SELECT revision FROM items WHERE key = expected.column1 AND length(value)), 0)
)
"""
_NOTE_WRITES = """
PRAGMA temp_store = MEMORY;
CREATE TEMP TABLE written AS SELECT 0 AS revision;
CREATE TEMP TRIGGER note AFTER INSERT ON main.items BEGIN UPDATE written SET revision = NEW.revision; END;
"""


class SqliteStore(MetaStore):
    """All SQL runs on one thread. Writers ring a `Bell`, so that an idle watcher needs no query."""

    def __init__(self, path: Path) -> None:
        self._first = self._path = path
        self._thread = ThreadPoolExecutor(1, "meta")
        self._db: sqlite3.Connection | None = None
        self._file: int | None = None
        self._bell = Bell(f"{path}-bell")
        self._blocked: tuple[tuple[Path, int], float, float] | None = None
        """The file and revision at which writes have found the lock taken, since when, and when last."""

    async def get(self, key: str) -> Item | None:
        item = await self._run(lambda db: _row(db, key))
        return item if item.value else None

    async def snapshot(self, prefix: str) -> Changes:
        changes = await self._run(lambda db: _since(db, prefix, 0))
        return Changes([item for item in changes.items if item.value], changes.revision, complete=True)

    async def commit(self, expect: Mapping[str, int], values: Mapping[str, bytes]) -> int:
        return await self._commit(expect, values, "FULL")

    async def commit_lazily(self, expect: Mapping[str, int], values: Mapping[str, bytes]) -> int:
        """A node that is paused with the write lock holds up the others, so frequent writes must not sync under it.

        Nor do they ring the bell: nobody is waiting for them, and every node would query the file.
        """
        return await self._commit(expect, values, "NORMAL")

    async def _commit(self, expect: Mapping[str, int], values: Mapping[str, bytes], synchronous: str) -> int:
        def write(db: sqlite3.Connection) -> int:
            db.execute(f"PRAGMA synchronous = {synchronous}")
            # The key "" never exists. It keeps the list of conditions from being empty.
            conditions = [("", ABSENT), *expect.items()]
            statement = _COMMIT.format(values=_pairs(len(values)), conditions=_pairs(len(conditions)))
            changed = db.execute(statement, list(chain(*values.items(), *conditions))).rowcount
            self._blocked = None
            if not changed:
                return 0
            revision = int(db.execute("SELECT revision FROM written").fetchone()[0])
            if generations.has_ended(self._path):
                raise Unavailable("the metadata moved to a new file during a write, which may or may not be in it")
            if synchronous == "FULL":
                self._bell.ring(revision)
            return revision

        return await self._run(write)

    async def watch(self, prefix: str) -> AsyncGenerator[Changes, None]:
        revision: int | None = None
        while True:
            heard = self._bell.listen()
            with contextlib.suppress(Unavailable):
                changes = await (self.snapshot(prefix) if revision is None else self._changes(prefix, revision))
                revision = changes.revision
                if changes.complete or changes.items:
                    yield changes
            # A writer may die between its commit and the bell, hence the deadline.
            await self._bell.wait(heard, self.patience_s)

    async def close(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._thread, self._disconnect)
        self._thread.shutdown()
        self._bell.close()

    async def _changes(self, prefix: str, after: int) -> Changes:
        return await self._run(lambda db: _since(db, prefix, after))

    async def _run(self, work: Callable[[sqlite3.Connection], T]) -> T:
        self.operations += 1
        deadline, look_at = time.monotonic() + _LOCK_WAIT_S, time.monotonic() + _PAUSED_S
        while True:
            if is_overdue := time.monotonic() > look_at:
                look_at = time.monotonic() + _PAUSED_S
            try:
                result = await asyncio.get_running_loop().run_in_executor(self._thread, self._do, work, is_overdue)
            except (sqlite3.Error, OSError) as error:
                # Waiting here rather than in SQLite leaves the thread free for reads, which need no lock.
                if getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_BUSY and time.monotonic() < deadline:
                    await asyncio.sleep(_LOCK_RETRY_S)
                    continue
                self.problem = f"the metadata file {self._path} can't be used: {error}"
                if is_damage(error):
                    self.problem += "; start `kestrel up` with --recover-metadata"
                raise Unavailable(self.problem) from error
            self.problem = ""
            return result

    def _do(self, work: Callable[[sqlite3.Connection], T], is_overdue: bool) -> T:
        """What an ended file says is of no account. A write that may have reached its copy raises by itself."""
        if is_overdue and (generations.is_locked_by_paused(self._path) or self._is_locked_by_hung()):
            generations.end(self._path)
        while True:
            result = work(self._connect())
            is_written = isinstance(result, int) and result > 0
            if is_written or not generations.has_ended(self._path):
                return result

    def _is_locked_by_hung(self) -> bool:
        """As in a frozen cgroup. A wrong guess only fails the holder's write, as one whose outcome is unknown."""
        revision, now = _latest(self._connect()), time.monotonic()
        state, since, last = self._blocked or (None, now, now)
        if state != (self._path, revision) or now - last > generations.HUNG_S:
            since = now
        self._blocked = (self._path, revision), since, now
        return now - since > generations.patience_s(self._first)

    def _connect(self) -> sqlite3.Connection:
        if self._db is not None and (_identity(self._path) != self._file or generations.has_ended(self._path)):
            self._disconnect()  # Writes to a file that was deleted or replaced would be lost unnoticed.
        if self._db is None:
            self._path = generations.current(self._first)
            self._db = sqlite3.connect(self._path, timeout=0, isolation_level=None)
            try:
                _prepare(self._db)
            except sqlite3.Error:
                self._disconnect()
                raise
            self._file = _identity(self._path)
        return self._db

    def _disconnect(self) -> None:
        if self._db is not None:
            self._db.close()
            self._db = None


def is_damage(error: Exception) -> bool:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)


def _identity(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except FileNotFoundError:
        return None


def _prepare(db: sqlite3.Connection) -> None:
    db.execute("PRAGMA synchronous = FULL")
    (found,) = db.execute("PRAGMA user_version").fetchone()
    if found == 0:
        db.execute("PRAGMA journal_mode = WAL")
        db.executescript(_SCHEMA)
    elif found != _FORMAT:
        raise sqlite3.DatabaseError(f"its format is {found}, and this Kestrel reads format {_FORMAT}")
    db.executescript(_NOTE_WRITES)


def _pairs(count: int) -> str:
    return ", ".join(["(?, ?)"] * count)


def _row(db: sqlite3.Connection, key: str) -> Item:
    row = db.execute("SELECT * FROM items WHERE key = ? AND length(value)", (key,)).fetchone()
    return Item(*row) if row else Item(key, b"", ABSENT)


def _latest(db: sqlite3.Connection) -> int:
    return int(db.execute("SELECT coalesce(max(revision), 0) FROM items").fetchone()[0])


def _since(db: sqlite3.Connection, prefix: str, after: int) -> Changes:
    with db:
        db.execute("BEGIN")
        rows = db.execute(
            "SELECT * FROM items INDEXED BY by_revision WHERE revision > ? AND key >= ? AND key < ? ORDER BY key",
            (after, prefix, end_of(prefix)),
        )
        return Changes([Item(*row) for row in rows], _latest(db))
