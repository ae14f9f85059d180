"""Reads the types of event from the metadata store, before any event is rejected for its type."""

import asyncio
from collections.abc import Callable

from kestrel.cluster import changes
from kestrel.cluster.view import ClusterView
from kestrel.errors import KestrelError

REST_S = 0.05
"""Between reads, so that senders can put little load on the store."""

TypesRead = asyncio.Future[tuple[str, ...] | None]
"""The added types, or None if they could not be read."""


def already(types: tuple[str, ...] | None = ()) -> TypesRead:
    read = TypesRead()
    read.set_result(types)
    return read


class StoredTypes:
    def __init__(self, view: ClusterView, may_miss_changes: Callable[[], bool]) -> None:
        self._view, self._may_miss_changes, self._wanted = view, may_miss_changes, asyncio.Queue[TypesRead]()

    def read(self) -> TypesRead:
        """It begins after this call, and callers share it. Nobody waits for a store that is known to be down."""
        if self._view.meta.problem:  # If all lack it, no type can be added, and refusals would only stall senders.
            return already(None if self._may_miss_changes() else changes.added_types(self._view))
        if self._wanted.empty():
            self._next = TypesRead()
            self._wanted.put_nowait(self._next)
        return self._next

    async def run(self) -> None:
        while True:
            read = await self._wanted.get()
            read.set_result(None if self._view.meta.problem else await self._read())
            await asyncio.sleep(REST_S)

    async def _read(self) -> tuple[str, ...] | None:
        try:
            await changes.read(self._view)
        except KestrelError:
            return None
        return changes.added_types(self._view)
