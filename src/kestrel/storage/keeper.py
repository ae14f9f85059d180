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
from kestrel.storage import placement
from kestrel.storage.catalog import Catalog, Holder
from kestrel.storage.copies import DAMAGED
from kestrel.storage.duties import Assigned
from kestrel.storage.garbage import Verdicts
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
        self._homes: dict[int, tuple[str, ...]] = {}
        self._gone: set[str] = set()
        self._draining: set[str] = set()
        self._down: set[str] = set()
        self._review_at = self._health_at = 0.0
        self._lacking: dict[str, int] = {}
        self._misplaced: dict[str, None] = {}
        """The files whose holders are not their targets, as a queue."""
        self._moving: set[str] = set()
        self._not_before: dict[str, float] = {}
        """Nodes that lately failed to take files."""
        self._calling: set[str] = set()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            # Repairs have a task of their own, so that they never wait behind a paused move.
            tasks.create_task(_repeat(lambda: self._copy_batch(essential=True)))
            tasks.create_task(_repeat(lambda: self._copy_batch(essential=False)))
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
            else:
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
            preferred = (*self._homes.get(day, ()), *staying, *self._replicas)
        return placement.targets(preferred, self._gone, self._node.view.machine_of)

    async def _look_around(self) -> bool:
        now = time.monotonic()
        if now >= self._health_at:
            self._health_at = now + HEALTH_S
            homes = (name for names in self._homes.values() for name in names)
            health = await self._node.control.health(sorted({*self._catalog.holders, *self._replicas, *homes}))
            gone, draining, self._down = (
                {name for name in health if health[name] == state} for state in ("gone", "draining", "down")
            )
            if (gone, draining) != (self._gone, self._draining):
                self._gone, self._draining, self._review_at = gone, draining, 0.0
                self._catalog.changed.update(self._catalog.files)
        if now >= self._review_at:
            self._review_at = now + RETRY_S
            exact_until, before = self._partition.timeline.exact_until, self._review_at
            days = {placement.cold_day(ref, exact_until) for ref in self._catalog.files.values()}
            cold = sorted(day for day in days if day is not None)
            homes_of = await self._node.control.homes(self._partition.number, cold) if cold else {}
            self._homes = {day: tuple(names) for day, names in homes_of.items()}
            self._review_at = before + REVIEW_S
            self._catalog.changed.update(self._catalog.files)
        return False

    async def _review(self) -> bool:
        catalog, replicas = self._catalog, self._partition.replica.route.nodes
        if set(replicas) != set(self._replicas):
            self._replicas = replicas
            catalog.changed.update(catalog.files)
        for _ in range(min(len(catalog.changed), _FILES_BETWEEN_PAUSES)):
            self._examine(catalog.changed.pop())
        if not catalog.changed:
            reported = sum(holder.missing for name, holder in catalog.holders.items() if name not in self._gone)
            self._partition.missing_copies = sum(self._lacking.values()) + reported
        return bool(catalog.changed)

    def _examine(self, name: str) -> None:
        self._lacking.pop(name, None)
        self._misplaced.pop(name, None)
        if ref := self._catalog.files.get(name):
            if lacking := placement.lacking(ref, self._gone, self._node.view.machine_of):
                self._lacking[name] = lacking
            wanted, holders = set(self._targets(ref)), set(ref.holders)
            if wanted - holders or (holders - wanted and len(wanted) >= placement.COPIES):
                self._misplaced[name] = None

    def _next_batch(self, essential: bool) -> dict[FileRef, tuple[str, ...]]:
        """Files that can make progress now, each with its targets."""
        now, size = time.monotonic(), 0
        self._not_before = {name: until for name, until in self._not_before.items() if until > now}
        unready = self._down | self._not_before.keys()
        batch: dict[FileRef, tuple[str, ...]] = {}
        for name in list(itertools.islice(self._misplaced, _FILES_BETWEEN_PAUSES)):
            self._misplaced[name] = self._misplaced.pop(name)
            ref = self._catalog.files.get(name)
            if ref is None or name in self._moving or self._is_urgent(ref) != essential:
                continue
            wanted = self._targets(ref)
            if set(wanted) - set(ref.holders) - unready or (
                len(wanted) >= placement.COPIES and not unready & {*wanted}
            ):
                batch[ref] = wanted
                size += ref.size
                if len(batch) >= _BATCH_FILES or size >= _BATCH_BYTES:
                    break
        return batch

    def _is_urgent(self, ref: FileRef) -> bool:
        return ref.name in self._lacking

    async def _copy_batch(self, essential: bool) -> bool:
        batch = self._next_batch(essential)
        shares: dict[str, list[FileRef]] = defaultdict(list)
        for ref, wanted in batch.items():
            gives_up_holder = len(wanted) >= placement.COPIES and not set(ref.holders) <= set(wanted)
            for name in wanted:
                ready = name not in self._down and name not in self._not_before
                if ready and (gives_up_holder or name not in ref.holders):
                    shares[name].append(ref)
        names = {ref.name for ref in batch}
        self._moving |= names
        try:
            store_on = self._node.files.transfers.store_on
            replies = await asyncio.gather(*(store_on(name, share, essential) for name, share in shares.items()))
            verified = dict(zip(shares, replies, strict=True))
            self._not_before |= {name: time.monotonic() + RETRY_S for name in shares if not verified[name]}
            after = {ref: placement.holders_after(ref, wanted, verified) for ref, wanted in batch.items()}
            placed = {ref.name: holders for ref, holders in after.items() if set(holders) != set(ref.holders)}
            return bool(placed) and await self._partition.propose(Placed(placed))
        finally:
            self._moving -= names

    async def _tell(self, name: str, holder: Holder) -> None:
        """Brings the holder's list of duties up to date. Its answer says how many of them it lacks."""
        message, reply = self._catalog.next_assignment(holder), None
        with contextlib.suppress(KestrelError):
            reply = await self._node.network.call(name, message, Assigned, 5.0, bulk=len(message.held) > _BATCH_FILES)
        self._catalog.assigned(holder, message, reply)
        self._calling.discard(name)
        if not holder.names and (reply is None or not holder.untold):
            del self._catalog.holders[name]
        elif reply is None or not holder.untold:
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
