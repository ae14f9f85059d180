"""Gets a block list that its own holders can't supply. Every partition has a file with the same bytes."""

from __future__ import annotations

import asyncio
import contextlib
import random

from msgspec import Struct
from msgspec.structs import replace

from kestrel.errors import KestrelError
from kestrel.files.host import Host
from kestrel.files.transfer import Transfers, Urgency
from kestrel.storage.copies import Copies
from kestrel.storage.store import Checksum, FileStore, partition_of_file
from kestrel.timeline.files import FileRef
from kestrel.topics import topic

OTHER_NODES = 6
"""Asked in one attempt, besides the partition's replicas. Any replica of any partition should have the list."""
ASK_TIMEOUT_S = 2.0


@topic(0xD8D6AB9D)
class Lend(Struct, frozen=True):
    """Make a copy under this name from any list with its checksum. The reply says whether there is one now."""

    ref: FileRef


class Borrowing:
    def __init__(self, node: Host, copies: Copies, transfers: Transfers) -> None:
        self._node, self._copies, self._transfers = node, copies, transfers
        self._lending = asyncio.Lock()
        node.network.handle(Lend, self._lend)

    async def borrow(self, ref: FileRef) -> bool:
        """Whether this node has a verified copy now."""
        if await self._lend(Lend(ref)):
            return True
        routes, number = self._node.view.routes, partition_of_file(ref.name)
        near = set(routes[number].nodes if number in routes else ())
        others = sorted({name for route in routes.values() for name in route.nodes} - near)
        asked = near.union(random.sample(others, min(OTHER_NODES, len(others)))) - {self._node.name}
        if lenders := tuple(filter(None, await asyncio.gather(*(self._ask(name, ref) for name in asked)))):
            await self._transfers.download(replace(ref, holders=lenders), Urgency.NOW)
        return bool(lenders)

    async def _ask(self, name: str, ref: FileRef) -> str:
        with contextlib.suppress(KestrelError):
            return name if await self._node.network.call(name, Lend(ref), bool, ASK_TIMEOUT_S) else ""
        return ""

    async def _lend(self, request: Lend) -> bool:
        def copy(ref: FileRef) -> bool:
            if (contents := _same_bytes(self._copies.store, ref)) is not None:
                self._copies.write_small([ref], {ref.name: contents})
            return contents is not None

        async with self._lending:
            return await self._copies.run(copy, request.ref)


def _same_bytes(store: FileStore, ref: FileRef) -> bytes | None:
    """From another partition's file, one that expired or was salvaged, or the same list ordered again."""
    for folder in store.root, store.root.parent / "salvage":
        for path in folder.glob("*/*.list"):
            with contextlib.suppress(OSError):
                if path.stat().st_size == ref.size and Checksum(contents := path.read_bytes()).digest() == ref.checksum:
                    return contents
    return None
