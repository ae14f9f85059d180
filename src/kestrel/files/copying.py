"""A leader has the targets of misplaced files fetch them from their holders, and logs the new holders."""

import asyncio
import contextlib
import itertools
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable

from kestrel.errors import KestrelError
from kestrel.files import placement
from kestrel.files.catalog import Catalog, Names
from kestrel.files.targets import Targets
from kestrel.files.transfer import Transfers, Urgency
from kestrel.limits import MIB
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Placed
from kestrel.times import until_tick

TICK_S = 0.5
RETRY_S = 3.0
BATCHES_AT_ONCE = 8
"""Of each urgency, and each to other nodes. One at a time would not keep up with a spread partition."""
BATCH_FILES = 64
_BATCH_BYTES = 256 * MIB
_CONSIDERED_FILES = 256

Batch = dict[FileRef, tuple[str, ...]]
"""Each file, with the nodes that must copy or verify it."""


class Copier:
    def __init__(
        self, catalog: Catalog, targets: Targets, transfers: Transfers, propose: Callable[[Placed], Awaitable[bool]]
    ) -> None:
        self._catalog, self._targets, self._transfers, self._propose = catalog, targets, transfers, propose
        self.misplaced: dict[Urgency, Names] = {Urgency.REPAIR: {}, Urgency.MOVE: {}}
        """Queues of the files whose holders are not their targets: those that lack copies, and the others."""
        self.not_before: dict[str, float] = {}
        """Nodes that lately failed to take files."""
        self.refusing = targets.refusing
        self._moving: set[str] = set()
        self._taking: dict[Urgency, set[str]] = {Urgency.REPAIR: set(), Urgency.MOVE: set()}

    def is_giving_to(self, name: str) -> bool:
        """Whether a batch under way may make the node a holder."""
        return any(name in nodes for nodes in self._taking.values())

    async def run(self, urgency: Urgency) -> None:
        """Each urgency has a task of its own, so that repairs never wait behind a paused move."""
        running: set[asyncio.Task[None]] = set()

        async def copy(batch: Batch, names: set[str], nodes: set[str]) -> None:
            """A batch that gets nowhere keeps its nodes until the next tick."""
            try:
                with contextlib.suppress(KestrelError):
                    if await self._copy(urgency, batch):
                        return
                await asyncio.sleep(until_tick(TICK_S))
            finally:
                self._moving -= names
                self._taking[urgency] -= nodes

        async with asyncio.TaskGroup() as tasks:
            while True:
                if len(running) < BATCHES_AT_ONCE and (batch := self._next_batch(urgency)):
                    self._moving |= (names := {ref.name for ref in batch})
                    self._taking[urgency] |= (nodes := set[str]().union(*batch.values()))
                    running.add(tasks.create_task(copy(batch, names, nodes)))
                    await asyncio.sleep(0)
                elif running:
                    running = (await asyncio.wait(running, timeout=TICK_S, return_when=asyncio.FIRST_COMPLETED))[1]
                else:
                    await asyncio.sleep(until_tick(TICK_S))

    def _next_batch(self, urgency: Urgency) -> Batch:
        """Files that can make progress now."""
        now, size, queue = time.monotonic(), 0, self.misplaced[urgency]
        self.not_before = {name: until for name, until in self.not_before.items() if until > now}
        unready = self._targets.down | self.not_before.keys()
        batch: Batch = {}
        for name in list(itertools.islice(queue, _CONSIDERED_FILES)):
            queue[name] = queue.pop(name)
            if (ref := self._catalog.files.get(name)) is None or name in self._moving:
                continue
            nodes = placement.next_step(ref, self._targets.of(ref), unready)
            if nodes and self._taking[urgency].isdisjoint(nodes):
                batch[ref] = nodes
                size += ref.size
                if len(batch) >= BATCH_FILES or size >= _BATCH_BYTES:
                    break
        return batch

    def _is_awaited(self, batch: Batch) -> bool:
        """Whether a drain or a repair needs the batch's nodes or files. Under load, a move may pause for an hour."""
        return self._targets.is_draining or any(ref.name in self.misplaced[Urgency.REPAIR] for ref in batch)

    async def _copy(self, urgency: Urgency, batch: Batch) -> bool:
        shares: dict[str, list[FileRef]] = defaultdict(list)
        for ref, nodes in batch.items():
            for name in nodes:
                shares[name].append(ref)
        if any(move.is_pressing for ref in batch if (move := self._targets.moves.get(ref.name))):
            urgency = Urgency.NOW
        elif self._is_awaited(batch):
            urgency = Urgency.REPAIR
        stores = {name: asyncio.create_task(self._transfers.store_on(name, shares[name], urgency)) for name in shares}
        try:
            while (await asyncio.wait(stores.values(), timeout=TICK_S))[1]:
                if urgency is Urgency.MOVE and self._is_awaited(batch):
                    return True  # Its files are taken up again, at the pace of repairs.
        finally:
            for store in stores.values():
                store.cancel()
        verified = {name: store.result() for name, store in stores.items()}
        self.not_before |= {name: time.monotonic() + RETRY_S for name in shares if not verified[name]}
        self.refusing.difference_update(shares)
        self.refusing.update(name for name in shares if not verified[name])
        placed = {}
        for ref, nodes in batch.items():
            holders = placement.holders_after(ref, [name for name in nodes if ref.name in verified[name]])
            if set(holders) != set(ref.holders):
                placed[ref.name] = holders
        return bool(placed) and await self._propose(Placed(placed))
