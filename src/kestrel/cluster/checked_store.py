"""A node's way to the metadata store. It mirrors what it sees, and treats a store that has gone back as down."""

import asyncio
import contextlib
import logging
import random
import threading
from collections.abc import AsyncGenerator, Awaitable, Mapping
from pathlib import Path

from kestrel.cluster import identity, mirror
from kestrel.cluster.mirror import Mirror, by_key, contradicts, is_permanent
from kestrel.cluster.records import CLUSTER, OUTDATED, RECOVERIES, SHARED, Cluster
from kestrel.errors import Conflict, Damaged, Unavailable, Unconfirmed
from kestrel.meta import codec
from kestrel.meta.store import ABSENT, Attempt, Changes, Item, MetaStore, Quorum, T
from kestrel.storage import disk

log = logging.getLogger(__name__)

REMEDY = "if its address and namespace are right, restart `kestrel up` or each machine with --recover-metadata"
_SAVE_WAIT_S = 0.25
"""A write waits this long for the mirror to reach the disk. A slow disk must not hold up a takeover."""
_SAVE_RETRY_S = 10.0
PROBE = "probe"
"""Written to see that the store takes writes. No node watches it."""
_NEVER = 1 << 62


def advice(shortfall: str) -> str:
    return f"the metadata store {shortfall}; {REMEDY}"


class CheckedStore(MetaStore):
    def __init__(self, store: MetaStore) -> None:
        self.outdated = ""
        """Says that the store is lost or outdated, and what to do. Empty if it is not known to be."""
        self.quorum = Quorum()
        """As the coordinator last found it. Other nodes don't look."""
        self._store = store
        self._mirror = Mirror()
        self._path: Path | None = None
        self._rebuilt = False
        self._writing = threading.Lock()
        self._write_failure = ""
        """A store that is out of space still answers reads, so only a write clears this."""
        self._unsaved = asyncio.Event()
        self._saved = asyncio.Event()

    @property
    def problem(self) -> str:  # type: ignore[override]
        return self.outdated or self._store.problem or self._write_failure

    @property
    def operations(self) -> int:  # type: ignore[override]
        return self._store.operations

    async def attach(self, folder: Path, seen: Mirror) -> None:
        """Goes on from what earlier runs saw, and keeps the mirror in `folder`."""
        self._mirror, self._path = seen, mirror.path_in(folder)
        await self.check()
        try:
            await self._save()
        except OSError as error:
            if not disk.is_full(error):
                raise
            self._note(True)  # Takeovers may need this node's answer, which takes no room.

    async def run(self) -> None:
        """Ends with an error when the store has been rebuilt, since every revision that the node knows is then void."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_saved())
            while True:
                self._store.patience_s = self.patience_s
                await asyncio.sleep(self.patience_s * random.uniform(1, 2))
                await self._review()

    async def check(self) -> None:
        """Compares the whole store with the mirror. Raises `Unavailable` unless it is there, and current."""
        seen = Mirror(self._mirror.items.values())
        snapshot = await self._store.snapshot(SHARED)
        if shortfall := seen.lacking_in(snapshot):
            if not self.outdated:
                log.error("%s", advice(shortfall))
            self.outdated = advice(shortfall)
            await mark_outdated(self._store, seen, snapshot)
            raise Unavailable(self.outdated)
        if seen.items and seen.is_superseded_by(snapshot):
            self._rebuilt, self.outdated = True, "the metadata store has been rebuilt, and this node is starting again"
            raise Unavailable(self.outdated)
        self.outdated = ""
        self._note(self._mirror.take_snapshot(snapshot))

    async def get(self, key: str) -> Item | None:
        self._require_current()
        seen = self._mirror.items.get(key)
        item = await self._store.get(key)
        if seen and (contradicts(seen, item) if item else seen.value):
            await self.check()
            return await self._store.get(key)
        return item

    async def snapshot(self, prefix: str) -> Changes:
        await self._probe()
        return await self._store.snapshot(prefix)

    async def commit(self, expect: Mapping[str, int], values: Mapping[str, bytes]) -> int:
        self._require_current()
        seen = self._mirror.items
        # A write that builds on a record which this node has seen fails by itself on a store that lacks that record.
        if not any(key in seen and seen[key].revision == revision for key, revision in expect.items()):
            await self._probe()
        revision = await self._written(self._store.commit(expect, values))
        if revision and any(key.startswith(SHARED) for key in values) and self._path:
            self._mirror.take(Item(key, value, revision) for key, value in values.items())
            self._note(True)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_SAVE_WAIT_S):
                    await self._saved.wait()
        return revision

    async def commit_lazily(self, expect: Mapping[str, int], values: Mapping[str, bytes]) -> int:
        """Not for the shared keys, which are mirrored."""
        self._require_current()
        return await self._written(self._store.commit_lazily(expect, values))

    async def commit_and_get(
        self, expect: Mapping[str, int], values: Mapping[str, bytes], key: str
    ) -> tuple[int, Item | None]:
        """Not for the shared keys either."""
        self._require_current()
        return await self._written(self._store.commit_and_get(expect, values, key))

    async def hurry(self, attempt: Attempt[T]) -> T:
        return await self._store.hurry(attempt)

    async def check_quorum(self) -> Quorum:
        return await self._store.check_quorum()

    async def namespaces(self) -> tuple[str, ...]:
        return await self._store.namespaces()

    async def read_clock(self) -> int | None:
        return await self._store.read_clock()

    async def try_writing(self) -> None:
        """Updates `problem` by a write whose condition never holds. A full etcd refuses even that."""
        with contextlib.suppress(Unavailable):
            await self.commit_lazily({PROBE: _NEVER}, {PROBE: codec.wrap(b"")})

    async def watch(self, prefix: str) -> AsyncGenerator[Changes, None]:
        """It starts over whenever the store was in doubt, so that nothing from a wrong store gets through."""
        while True:
            async with contextlib.aclosing(self._store.watch(prefix)) as stream:
                async for changes in stream:
                    try:
                        await self._vet(changes, prefix)
                    except Unavailable:
                        break
                    yield changes
            await asyncio.sleep(self.patience_s)
            await self._review()

    async def close(self) -> None:
        if self._unsaved.is_set():
            with contextlib.suppress(OSError):
                await self._save()
        await self._store.close()

    async def _vet(self, changes: Changes, prefix: str) -> None:
        self._require_current()
        if changes.complete and prefix == SHARED:
            if self._mirror.lacking_in(changes) or self._mirror.is_superseded_by(changes):
                await self.check()
            self._note(self._mirror.take_snapshot(changes))
            return
        if changes.complete:
            await self._probe()
        elif any(key in (OUTDATED, RECOVERIES) or (not value and is_permanent(key)) for key, value, _ in changes.items):
            await self.check()
        self._note(self._mirror.take(changes.items))

    async def _review(self) -> None:
        with contextlib.suppress(Unavailable):
            await (self.check() if self.outdated else self._probe())
        if self._write_failure:
            await self.try_writing()
        if self._rebuilt:
            raise Conflict("the metadata store has been rebuilt; this node must start again")

    async def _probe(self) -> None:
        """One small read: a store that has gone back lacks the newest record."""
        self._require_current()
        if (newest := self._mirror.newest()) and await self._store.get(newest.key) != newest:
            await self.check()

    async def _written(self, write: Awaitable[T]) -> T:
        try:
            result = await write
        except Unconfirmed:
            raise
        except Unavailable as error:
            self._write_failure = str(error)
            raise
        self._write_failure = ""
        return result

    def _require_current(self) -> None:
        if self.outdated:
            raise Unavailable(self.outdated)

    def _note(self, changed: bool) -> None:
        if changed:
            self._saved.clear()
            self._unsaved.set()

    async def _keep_saved(self) -> None:
        while True:
            await self._unsaved.wait()
            try:
                await self._save()
            except OSError as error:
                log.warning("can't save this node's copy of the metadata: %s", error)
                self._unsaved.set()
                await asyncio.sleep(_SAVE_RETRY_S)

    async def _save(self) -> None:
        self._unsaved.clear()
        if self._path:
            await asyncio.to_thread(self._write, self._path, list(self._mirror.items.values()))
        if not self._unsaved.is_set():
            self._saved.set()

    def _write(self, path: Path, items: list[Item]) -> None:
        with self._writing:  # A cancelled save goes on in its thread.
            identity.write_private(path, Mirror(items).encode())


async def mark_outdated(store: MetaStore, seen: Mirror, snapshot: Changes) -> None:
    """Tells the nodes whose own disks are too old to notice. It leaves an empty store, or another's, alone."""
    stored = by_key(snapshot.items)
    if OUTDATED not in stored and CLUSTER in stored and CLUSTER in seen.items:
        with contextlib.suppress(Unavailable, Damaged):
            if len({codec.decode(where[CLUSTER].value, Cluster, CLUSTER).id for where in (stored, seen.items)}) == 1:
                await store.commit({CLUSTER: stored[CLUSTER].revision, OUTDATED: ABSENT}, {OUTDATED: codec.wrap(b"")})
