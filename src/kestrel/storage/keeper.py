"""Keeps three copies of each of a partition's files, in the right places, while this node leads it."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING

from kestrel.errors import KestrelError
from kestrel.limits import MIB
from kestrel.log.route import Seat
from kestrel.storage import placement
from kestrel.storage.catalog import Catalog, Holder
from kestrel.storage.copies import DAMAGED
from kestrel.storage.duties import Assigned
from kestrel.storage.garbage import Verdicts
from kestrel.storage.transfer import Urgency
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Placed, Record

if TYPE_CHECKING:
    from kestrel.node.node import Node
    from kestrel.node.partition import Partition

log = logging.getLogger(__name__)

TICK_S = 0.5
HEALTH_S = 3.0
REVIEW_S = 60.0
"""How often every file is looked at even if nothing happened, for days that have turned cold or changed homes."""
SETTLE_S = 120.0
"""A new archive of an old day stays with the replicas this long, because compaction will probably merge it."""
CALL_REPLICA_S = 2.0
CALL_HOLDER_S = 20.0
RETRY_S = 3.0
_BATCH_FILES = 64
_BATCH_BYTES = 256 * MIB
_FILES_BETWEEN_PAUSES = 256


async def keep(node: Node, partition: Partition) -> None:
    keeper = node.files.keepers[partition.number] = Keeper(node, partition)
    partition.observers.append(keeper.follow)
    try:
        await keeper.run()
    finally:
        partition.observers.remove(keeper.follow)
        if node.files.keepers.get(partition.number) is keeper:
            del node.files.keepers[partition.number]
            partition.missing_copies = 0


class Keeper:
    def __init__(self, node: Node, partition: Partition) -> None:
        self._node = node
        self._partition = partition
        self._catalog = Catalog(partition.number, partition.timeline.files)
        self._replicas: tuple[str, ...] = ()
        self._seats: set[Seat] = set()
        self._homes: dict[int, tuple[str, ...]] = {}
        self._offered: dict[int, tuple[str, ...]] = {}
        self._gone: set[str] = set()
        self._draining: set[str] = set()
        self._down: set[str] = set()
        self._review_at = self._health_at = 0.0
        self._lacking: dict[str, int] = {}
        self._misplaced: dict[Urgency, dict[str, None]] = {Urgency.REPAIR: {}, Urgency.MOVE: {}}
        """Queues of the files whose holders are not their targets: those that lack copies, and the others."""
        self._moving: set[str] = set()
        self._not_before: dict[str, float] = {}
        """Nodes that lately failed to take files."""
        self._calling: set[str] = set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            # Repairs have a task of their own, so that they never wait behind a paused move.
            tasks.create_task(_repeat(lambda: self._copy_batch(Urgency.REPAIR)))
            tasks.create_task(_repeat(lambda: self._copy_batch(Urgency.MOVE)))
            tasks.create_task(_repeat(self._look_around))
            tasks.create_task(_repeat(self._review))
            while True:
                for name, holder in list(self._catalog.holders.items()):
                    if name not in self._calling and holder.due <= time.monotonic():
                        self._calling.add(name)
                        tasks.create_task(self._tell(name, holder))
                await asyncio.sleep(TICK_S)

    def follow(self, record: Record) -> None:
        self._catalog.follow(record, self._partition.timeline.files)

    async def judge(self, holder: str, names: list[str]) -> Verdicts:
        """Which of these files `holder` need not keep, as of a moment after it asked."""
        await self._partition.confirm()
        verdicts, files = Verdicts([], [], []), self._partition.timeline.files
        for name in names:
            if ref := files.get(name):
                if holder not in ref.holders and holder not in self._targets(ref):
                    verdicts.surplus.append(ref)
            elif name in self._catalog.retired or name.endswith(DAMAGED):
                verdicts.retired.append(name)
            elif name not in self._node.files.spreading:
                verdicts.unknown.append(name)
        return verdicts

    def _targets(self, ref: FileRef) -> tuple[str, ...]:
        day = placement.cold_day(ref, self._partition.timeline.exact_until)
        published = self._catalog.published.get(ref.name)
        if day is None or (published is not None and time.monotonic() < published + SETTLE_S):
            preferred = self._replicas
        else:
            # Without homes, as while the coordinator is down, a cold file stays where it is.
            staying = (name for name in ref.holders if name not in self._draining)
            homes = (name for name in self._homes.get(day, ()) if name not in self._draining)
            preferred = (*homes, *staying, *self._replicas)
        return placement.targets(preferred, self._gone, self._node.view.machine_of)

    async def _look_around(self) -> bool:
        if time.monotonic() >= self._health_at:
            self._health_at = time.monotonic() + HEALTH_S
            await self._ask_health()
        if time.monotonic() >= self._review_at:
            self._review_at = time.monotonic() + RETRY_S
            await self._ask_homes()
            self._review_at = time.monotonic() + REVIEW_S
            self._catalog.changed.update(self._catalog.files)
        return False

    async def _ask_health(self) -> None:
        homes = (name for names in self._homes.values() for name in names)
        health = await self._node.control.health(sorted({*self._catalog.holders, *self._replicas, *homes}))
        gone, draining, self._down = (
            {name for name in health if health[name] == state} for state in ("gone", "draining", "down")
        )
        if (gone, draining) != (self._gone, self._draining):
            self._gone, self._draining, self._review_at = gone, draining, 0.0
            self._catalog.changed.update(self._catalog.files)

    async def _ask_homes(self) -> None:
        exact_until = self._partition.timeline.exact_until
        days = {placement.cold_day(ref, exact_until) for ref in self._catalog.files.values()}
        cold = sorted(day for day in days if day is not None)
        offered = await self._node.control.homes(self._partition.number, cold) if cold else {}
        leaving = self._gone | self._draining
        self._homes = {
            day: placement.homes(self._homes.get(day, ()), self._offered.get(day, ()), names, self._down, leaving)
            for day, names in offered.items()
        }
        self._offered = offered

    async def _review(self) -> bool:
        catalog = self._catalog
        self._follow_route()
        for _ in range(min(len(catalog.changed), _FILES_BETWEEN_PAUSES)):
            self._examine(catalog.changed.pop())
        self._count_missing()
        return bool(catalog.changed)

    def _follow_route(self) -> None:
        """A seat changes when its node has restarted, perhaps with an empty disk, or has been replaced."""
        route = self._partition.replica.route
        for seat in self._seats ^ set(route.seats):
            if holder := self._catalog.holders.get(seat.node):
                holder.doubted, holder.due = True, 0.0
        if set(route.nodes) != set(self._replicas):
            self._replicas, self._health_at = route.nodes, 0.0
            self._catalog.changed.update(self._catalog.files)
        self._seats = set(route.seats)

    def _count_missing(self) -> None:
        """It errs upwards: an operator who sees zero may take the next machine away."""
        holders = (holder for name, holder in self._catalog.holders.items() if name not in self._gone)
        missing = sum(len(holder.names) if holder.doubted else holder.missing for holder in holders)
        missing += sum(self._lacking.values())
        unreviewed = bool(self._catalog.changed)
        self._partition.missing_copies = max(missing, self._partition.missing_copies if unreviewed else 0)

    def _examine(self, name: str) -> None:
        self._lacking.pop(name, None)
        for queue in self._misplaced.values():
            queue.pop(name, None)
        if ref := self._catalog.files.get(name):
            if lacking := placement.lacking(ref, self._gone, self._node.view.machine_of):
                self._lacking[name] = lacking
            if placement.next_step(ref, self._targets(ref), ()):
                self._misplaced[Urgency.REPAIR if lacking else Urgency.MOVE][name] = None

    def _next_batch(self, urgency: Urgency) -> dict[FileRef, tuple[str, ...]]:
        """Files that can make progress now, each with the nodes that must copy or verify it."""
        now, size, queue = time.monotonic(), 0, self._misplaced[urgency]
        self._not_before = {name: until for name, until in self._not_before.items() if until > now}
        unready = self._down | self._not_before.keys()
        batch: dict[FileRef, tuple[str, ...]] = {}
        for name in list(itertools.islice(queue, _FILES_BETWEEN_PAUSES)):
            queue[name] = queue.pop(name)
            ref = self._catalog.files.get(name)
            if ref and name not in self._moving and (nodes := placement.next_step(ref, self._targets(ref), unready)):
                batch[ref] = nodes
                size += ref.size
                if len(batch) >= _BATCH_FILES or size >= _BATCH_BYTES:
                    break
        return batch

    async def _copy_batch(self, urgency: Urgency) -> bool:
        batch = self._next_batch(urgency)
        shares: dict[str, list[FileRef]] = defaultdict(list)
        for ref, nodes in batch.items():
            for name in nodes:
                shares[name].append(ref)
        names = {ref.name for ref in batch}
        self._moving |= names
        try:
            store_on = self._node.files.transfers.store_on
            replies = await asyncio.gather(*(store_on(name, share, urgency) for name, share in shares.items()))
            verified = dict(zip(shares, replies, strict=True))
            self._not_before |= {name: time.monotonic() + RETRY_S for name in shares if not verified[name]}
            placed = {}
            for ref, nodes in batch.items():
                holders = placement.holders_after(ref, [name for name in nodes if ref.name in verified[name]])
                if set(holders) != set(ref.holders):
                    placed[ref.name] = holders
            return bool(placed) and await self._partition.propose(Placed(placed))
        finally:
            self._moving -= names

    async def _tell(self, name: str, holder: Holder) -> None:
        """Brings the holder's list of duties up to date. Its answer says how many of them it lacks."""
        message, reply = self._catalog.next_assignment(holder), None
        with contextlib.suppress(KestrelError):
            reply = await self._node.network.call(name, message, Assigned, 5.0, bulk=len(message.held) > _BATCH_FILES)
        doubted = holder.doubted
        self._catalog.assigned(holder, message, reply)
        self._calling.discard(name)
        if doubted != holder.doubted:
            self._count_missing()
        if not holder.names and (reply is None or not holder.untold):
            del self._catalog.holders[name]
        elif reply is None or not (holder.untold or holder.doubted):
            watched = name in self._replicas or holder.missing or reply is None
            holder.due = time.monotonic() + (CALL_REPLICA_S if watched else CALL_HOLDER_S)


async def _repeat(step: Callable[[], Awaitable[bool]]) -> None:
    """`step` returns whether there is more to do at once."""
    while True:
        try:
            more = await step()
        except KestrelError as error:
            log.debug("keeping files must wait: %s", error)
            more = False
        await asyncio.sleep(0 if more else TICK_S)
