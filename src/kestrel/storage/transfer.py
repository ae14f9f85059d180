"""Copies files between nodes. The receiver pulls, so it sets the pace and decides when a copy is good."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING

from msgspec import Struct

from kestrel.errors import Damaged, KestrelError, Overloaded, Unavailable, Unconfirmed, Unreachable
from kestrel.limits import MIB
from kestrel.storage.copies import CHUNK_BYTES, Copies
from kestrel.timeline.files import FileRef

if TYPE_CHECKING:
    from kestrel.node.node import Node

log = logging.getLogger(__name__)

CHUNK_TIMEOUT_S = 10.0
_SHUN_S = 30.0
_SLOWEST_BYTES_PER_S = MIB
_AT_ONCE = {True: 8, False: 2}
"""Transfers that are essential, and those that may pause."""
_MOST_WAITING = 65_536


class ReadChunk(Struct, frozen=True):
    ref: FileRef
    offset: int
    essential: bool


class Store(Struct, frozen=True):
    """Get a verified, durable copy of each file, from `source` or its holders. The reply names those now held."""

    refs: list[FileRef]
    source: str
    essential: bool


class Suspect(Struct, frozen=True):
    """What was read from the receiver's copy failed the checksum."""

    ref: FileRef


@dataclass(slots=True)
class _Download:
    essential: bool
    task: asyncio.Task[KestrelError | None]


class Transfers:
    def __init__(self, node: Node, copies: Copies) -> None:
        self.bytes_received = 0
        self._node = node
        self._copies = copies
        self._downloads: dict[str, _Download] = {}
        self._turns = {essential: asyncio.Semaphore(count) for essential, count in _AT_ONCE.items()}
        self._silent: dict[str, float] = {}
        node.network.handle(ReadChunk, self._serve)
        node.network.handle(Store, self._store)

    async def store_on(self, holder: str, refs: Sequence[FileRef], essential: bool) -> set[str]:
        """The names of the files that `holder` has verified and made durable."""
        timeout = 3 * CHUNK_TIMEOUT_S + sum(ref.size for ref in refs) / _SLOWEST_BYTES_PER_S
        request = Store(list(refs), self._node.name, essential)
        try:
            return await self._node.network.call(holder, request, set[str], timeout)
        except KestrelError as error:
            log.debug("storing files on %s failed: %s", holder, error)
            return set()

    async def download(self, ref: FileRef, essential: bool, source: str = "") -> None:
        """Replaces any local copy. Callers that want the same file share one transfer."""
        download = self._downloads.get(ref.name)
        if download and essential and not download.essential:
            # A move may be paused for as long as the node is busy.
            download.task.cancel()
            await asyncio.wait([download.task])
            download = self._downloads.get(ref.name)
        if download is None:
            if len(self._downloads) >= _MOST_WAITING:
                raise Overloaded(f"node {self._node.name} is fetching too many files")
            task = asyncio.create_task(self._try_sources(ref, essential, source))
            download = self._downloads[ref.name] = _Download(essential, task)
            task.add_done_callback(lambda _: self._downloads.pop(ref.name))
        await asyncio.wait([download.task])
        if download.task.cancelled():
            raise Unavailable(f"the transfer of {ref.name} was interrupted; try again")
        if error := download.task.result():
            raise error

    async def pace(self, essential: bool, size: int) -> None:
        await self._node.pacer.spend(size, essential)

    def cancel(self) -> None:
        for download in self._downloads.values():
            download.task.cancel()

    async def _store(self, request: Store) -> set[str]:
        if not request.essential and self._node.wal.full:
            raise Overloaded(f"the disk of node {self._node.name} is nearly full")
        stored = set()

        async def store(ref: FileRef) -> None:
            with contextlib.suppress(KestrelError):
                here = await self._copies.run(self._copies.claim, ref.name)
                if not (here and await self._copies.intact(ref, partial(self.pace, request.essential))):
                    await self.download(ref, request.essential, request.source)
                stored.add(ref.name)

        await asyncio.gather(*map(store, request.refs))
        return stored

    async def _serve(self, request: ReadChunk) -> bytes:
        chunk = await self._copies.read(request.ref, request.offset)
        try:
            async with asyncio.timeout(CHUNK_TIMEOUT_S / 2):
                await self.pace(request.essential, len(chunk))
        except TimeoutError:
            if not request.essential:
                raise Overloaded(f"node {self._node.name} has paused background work") from None
        return chunk

    async def _try_sources(self, ref: FileRef, essential: bool, sender: str) -> KestrelError | None:
        failures = []
        async with self._turns[essential]:
            for source in self._in_order(sender, ref.holders):
                try:
                    await self._copies.write(ref, partial(self._pull, source, ref, essential))
                    return None
                except Damaged:
                    failures.append(f"{source}: its copy is damaged")
                    self._node.network.send(source, Suspect(ref))
                except KestrelError as error:
                    failures.append(f"{source}: {error}")
                    if isinstance(error, Unreachable | Unconfirmed):
                        self._silent[source] = time.monotonic() + _SHUN_S
        return Unavailable(f"no copy of {ref.name} can be fetched ({'; '.join(failures) or 'no other node holds it'})")

    def _in_order(self, sender: str, holders: Iterable[str]) -> list[str]:
        now = time.monotonic()
        self._silent = {name: until for name, until in self._silent.items() if until > now}
        sources = {sender, *holders} - {"", self._node.name}
        return sorted(sources, key=lambda name: (name in self._silent, random.random()))

    async def _pull(self, source: str, ref: FileRef, essential: bool, offset: int) -> memoryview:
        await self.pace(essential, min(CHUNK_BYTES, ref.size - offset))
        request = ReadChunk(ref, offset, essential)
        chunk = await self._node.network.call(source, request, memoryview, CHUNK_TIMEOUT_S, bulk=True)
        self.bytes_received += len(chunk)
        return chunk
