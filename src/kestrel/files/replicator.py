"""Keeps three copies of each of a partition's files, in the right places, while this node leads it."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import TYPE_CHECKING, Protocol

from msgspec.structs import replace

from kestrel.cluster import changes
from kestrel.cluster.reports import Shortfall
from kestrel.errors import KestrelError, Unavailable
from kestrel.files import placement
from kestrel.files.assessment import Wanted, assess
from kestrel.files.catalog import Catalog, Holder, Names
from kestrel.files.drafts import is_draft, staged_blocks
from kestrel.files.former import expire_former
from kestrel.files.garbage import Verdicts
from kestrel.files.holdings import Assigned
from kestrel.files.host import Host
from kestrel.files.objects import Objects
from kestrel.files.ownership import Ownership
from kestrel.files.rereading import ANSWER_S, Reread
from kestrel.files.slices import in_slices, summaries
from kestrel.files.strays import expired_until
from kestrel.files.transfer import Transfers, Urgency
from kestrel.files.uploads import Uploads
from kestrel.limits import MIB
from kestrel.log.route import Voter
from kestrel.settings import END_OF_TIME
from kestrel.storage.copies import DAMAGED
from kestrel.timeline.files import RUN_SUFFIX, FileRef
from kestrel.timeline.records import Enforce, Placed, Record
from kestrel.times import until_tick

if TYPE_CHECKING:
    from kestrel.partition.partition import Partition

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
_EXAMINED_BETWEEN_PAUSES = 32
_CALL_S = 5.0
_RECOUNTED_PER_S = 500
"""The slowest that a holder may look for its files."""
_ASSESSED_PER_S = 10_000
"""Unasked, the shortfall of a long list is worked out more seldom."""


class LocalFiles(Protocol):
    replicators: dict[int, FileReplicator]
    spreading: set[str]
    transfers: Transfers
    uploads: Uploads


class LeadingHost(Host, Protocol):
    @property
    def files(self) -> LocalFiles: ...


async def replicate(node: LeadingHost, partition: Partition) -> None:
    replicator = node.files.replicators[partition.number] = FileReplicator(node, partition)
    partition.observers.append(replicator.follow)
    try:
        await replicator.run()
    finally:
        partition.observers.remove(replicator.follow)
        if node.files.replicators.get(partition.number) is replicator:
            del node.files.replicators[partition.number]


class FileReplicator:
    def __init__(self, node: LeadingHost, partition: Partition) -> None:
        self._node = node
        self._partition = partition
        self._catalog = Catalog(partition.number)
        self.loaded = False
        self._replicas: tuple[str, ...] = ()
        self._stripes: dict[int | None, tuple[str, ...]] = {}
        """The replicas of each open stripe."""
        self._voters: set[Voter] = set()
        self._homes: dict[int, tuple[str, ...]] = {}
        self._offered: dict[int, tuple[str, ...]] = {}
        self._gone: set[str] = set()
        self._draining: set[str] = set()
        self._down: set[str] = set()
        self._review_at = self._health_at = self._assess_at = 0.0
        self._wanted: dict[str, Wanted] = {}
        self._owed: dict[str, tuple[str, ...]] = {}
        """For each file, the nodes that should have it by now, and are not yet its holders."""
        self._misplaced: dict[Urgency, dict[str, None]] = {Urgency.REPAIR: {}, Urgency.MOVE: {}}
        """Queues of the files whose holders are not their targets: those that lack copies, and the others."""
        self._moving: set[str] = set()
        self._taking: Counter[str] = Counter()
        """The nodes that the batches under way may make holders."""
        self._not_before: dict[str, float] = {}
        """Nodes that lately failed to take files."""
        self._refusing: set[str] = set()
        """Those whose last attempt failed."""
        self._calling: set[str] = set()
        self._finders: dict[str, set[str]] = {}
        """For each lost file, the nodes that have asked whether they need their copy."""
        archive = node.config.archive and f"{node.config.archive}/{node.view.cluster.id}"
        pace = partial(node.files.transfers.pace, Urgency.REPAIR)
        self.objects = Objects(partition, archive, self._upload, pace, Ownership(partition, node.network, archive))
        self.shortfall = Shortfall(unconfirmed=len(partition.timeline.files))

    async def run(self) -> None:
        async for names in in_slices(list(self._partition.timeline.files), _FILES_BETWEEN_PAUSES):
            self._catalog.load(self._partition.timeline.files, names)
        self.shortfall, self.loaded = self._assess(), True
        async with asyncio.TaskGroup() as tasks:
            # Repairs have a task of their own, so that they never wait behind a paused move.
            tasks.create_task(_repeat(lambda: self._copy_batch(Urgency.REPAIR)))
            tasks.create_task(_repeat(lambda: self._copy_batch(Urgency.MOVE)))
            tasks.create_task(_repeat(self._look_around))
            tasks.create_task(_repeat(self._review))
            tasks.create_task(self.objects.run())
            if moved_from := self._node.config.moved_from:
                url, partition = f"{moved_from}/{self._node.view.cluster.id}", self._partition
                tasks.create_task(expire_former(partition, url, Ownership(partition, self._node.network, url)))
            while True:
                for name, holder in list(self._catalog.holders.items()):
                    if name not in self._calling and holder.due <= time.monotonic():
                        self._calling.add(name)
                        tasks.create_task(self._tell(name, holder))
                await asyncio.sleep(until_tick(TICK_S))

    def follow(self, record: Record) -> None:
        self._catalog.follow(record, self._partition.timeline.table)
        if isinstance(record, Enforce):
            self._catalog.changed |= {ref.name: None for ref in staged_blocks(self._partition.timeline)}

    def stranded(self) -> list[str]:
        """The drafts whose one holder has lost them, or doesn't answer."""
        catalog, timeline = self._catalog, self._partition.timeline
        return [
            name
            for node, holder in catalog.holders.items()
            for name in (catalog.held_only_by([node]) if holder.silent or node in self._gone else holder.missing)
            if name in timeline.files and is_draft(timeline, timeline.files[name])
        ]

    def finders(self, ref: FileRef) -> tuple[str, ...]:
        """The running nodes beside its holders that may have been given a copy of a lost file."""
        nodes = {*self._partition.replica.route.nodes, *self._keepers(ref), *self._finders.get(ref.name, ())}
        return tuple(sorted(nodes.difference(ref.holders, self._down, self._gone)))

    def may_place_on(self, name: str) -> bool:
        """Whether it may yet give the node a file: a copy is under way, or it hasn't heard that the node is leaving."""
        is_home = any(name in homes for homes in self._homes.values())
        leaving = name in self._draining or name in self._gone or name in self._down
        return name in self._taking or name in self._all_replicas() or (is_home and not leaving)

    async def judge(self, holder: str, names: list[str]) -> Verdicts:
        """Which of these files `holder` need not keep, as of a moment after it asked."""
        await self._partition.confirm_leadership()
        loss = self._partition.replica.route.loss
        floor = expired_until(self._partition.timeline, changes.in_force(self._node.view).retention_ms)
        files = self._partition.timeline.files
        verdicts = Verdicts([], [], [], loss.accepted_term if loss else 0, floor)
        lost = {*self.objects.lost, *self.shortfall.lost_names, *self._partition.timeline.absent}
        self._finders = {name: nodes for name, nodes in self._finders.items() if name in lost}
        for name in lost.intersection(names) if holder else ():
            self._finders.setdefault(name, set()).add(holder)
        runs = {run.file.name for run in (*self._partition.timeline.runs, *self._partition.timeline.spread.runs)}
        last_traces = {name + DAMAGED for name in (*self.shortfall.lost_names, *self._partition.timeline.absent)}
        for name in (name for name in names if name not in runs and name not in last_traces):
            if ref := files.get(name):
                if holder not in (*ref.holders, *self._targets(ref)) and name not in self.objects.lost:
                    verdicts.surplus.append(ref)
            elif name in self._catalog.retired or name.endswith((DAMAGED, RUN_SUFFIX)):
                verdicts.retired.append(name)
            elif name not in self._node.files.spreading:
                verdicts.unknown.append(name)
        return verdicts

    async def census(self, within_s: float | None = None) -> Shortfall:
        """What is missing, by a look that every holder took at its disk after this call began.

        If nothing is, the copies that their holders have not read through `within_s` are unconfirmed.
        """
        await self._partition.confirm_leadership()
        await self.objects.recount()
        changed = len(self.objects.unread)
        await self._review_all()
        holders = self._catalog.holders
        await asyncio.gather(*(self._recount(name) for name in holders.keys() - self._gone))
        # Files may have moved meanwhile, to nodes that were not asked.
        moved_to = [name for name, holder in holders.items() if holder.untold and not holder.silent]
        await asyncio.gather(*(self._recount(name) for name in moved_to if name not in self._gone))
        await self._review_all()
        names = [name for name, holder in holders.items() if holder.names and name not in self._gone]
        asked = () if self.shortfall.missing else names
        unread = changed + sum(await asyncio.gather(*(self._reread(name, within_s) for name in asked)))
        await self._partition.confirm_leadership()
        return replace(self.shortfall, unconfirmed=self.shortfall.unconfirmed + unread)

    async def _reread(self, name: str, within_s: float | None) -> int:
        with contextlib.suppress(KestrelError):
            return await self._node.network.call(name, Reread(self._partition.number, within_s), int, 2 * ANSWER_S)
        return 1

    async def enrol(self, name: str, voter: Voter | None) -> None:
        """Tells a node that has started, or has been promoted, all that it must hold."""
        if voter and voter not in self._partition.replica.route.voters:
            raise Unavailable(f"partition {self._partition.number} has no such voter for {name}")
        if name in self._gone:
            self._change_all()
        self._gone, self._down = self._gone - {name}, self._down - {name}
        self._not_before.pop(name, None)
        await self._review_all()
        if not await self._recount(name):
            raise Unavailable(f"the file replicator of partition {self._partition.number} can't reach {name}")

    async def _upload(self, ref: FileRef, url: str) -> None:
        nodes = [name for name in ref.holders or self._replicas if name not in self._down | self._gone]
        nodes += self._finders.get(ref.name, set()).difference(nodes)
        await self._node.files.uploads.upload(ref, url, sorted(nodes, key=lambda name: name != self._node.name))

    def _stays_draft(self, ref: FileRef) -> bool:
        timeline = self._partition.timeline
        has_end = timeline.replay is None or timeline.replay.governs is not None
        return not has_end and is_draft(timeline, ref) and ref.holders[0] not in self._draining

    def _targets(self, ref: FileRef) -> tuple[str, ...]:
        if ref.bucket:
            return ()
        if self._stays_draft(ref):
            return ref.holders
        day = placement.cold_day(ref, self._partition.timeline.exact_until)
        published = self._catalog.published.get(ref.name)
        if day is not None and (published is None or time.monotonic() >= published + SETTLE_S):
            # Without homes, as while the coordinator is down, a cold file stays where it is.
            homes = (name for name in self._homes.get(day, ()) if name not in self._draining)
            preferred = (*homes, *self._in_place(ref))
        elif ref.share is None or self._is_of_open_stripe(ref):
            preferred = self._keepers(ref)
        else:
            preferred = self._in_place(ref)  # A resize moves no history.
        return placement.targets(preferred, self._gone, self._node.view.machine_of)

    def _is_of_open_stripe(self, ref: FileRef) -> bool:
        spread = self._partition.timeline.spread
        return ref.first > spread.opened and spread.keeper_of(ref.share) in self._stripes

    def _keepers(self, ref: FileRef) -> tuple[str, ...]:
        """The replicas of the log that works on the file."""
        return self._stripes.get(self._partition.timeline.spread.keeper_of(ref.share), self._replicas)

    def _in_place(self, ref: FileRef) -> tuple[str, ...]:
        """The holders that stay, and then nodes to fill their gaps."""
        staying = [name for name in ref.holders if name not in self._draining and name not in self._gone]
        return placement.zones_first(staying, self._keepers(ref), self._node.view.zone_of)

    def _all_replicas(self) -> set[str]:
        return set(self._replicas).union(*self._stripes.values())

    async def _look_around(self) -> bool:
        if time.monotonic() >= self._health_at:
            self._health_at = time.monotonic() + HEALTH_S
            await self._ask_health()
        if time.monotonic() >= self._review_at:
            self._review_at = time.monotonic() + RETRY_S
            await self._ask_homes()
            self._review_at = time.monotonic() + REVIEW_S
            for names in await summaries(self._partition.timeline.table, _names_on_disks):
                self._catalog.changed |= names
                await asyncio.sleep(0)
        return False

    async def _ask_health(self) -> None:
        homes = (name for names in self._homes.values() for name in names)
        health = await self._node.control.health(sorted({*self._catalog.holders, *self._all_replicas(), *homes}))
        gone, draining, self._down = (
            {name for name in health if health[name] == state} for state in ("gone", "draining", "down")
        )
        for name in self._down & self._catalog.holders.keys():
            if not self._catalog.holders[name].silent:
                self._catalog.holders[name].due = 0.0
        if (gone, draining) != (self._gone, self._draining):
            self._gone, self._draining, self._review_at = gone, draining, 0.0
            self._change_all()

    async def _ask_homes(self) -> None:
        exact_until = self._partition.timeline.exact_until
        # Files that are about to go to the bucket are not worth moving first.
        staying = self.objects.uploads_fail or not self.objects.url
        oldest = (
            await summaries(self._partition.timeline.table, _oldest_on_disks, "archive", "incoming") if staying else ()
        )
        days = {placement.cold_day(ref, exact_until) for ref in oldest if ref}
        cold = sorted(day for day in days if day is not None)
        offered = await self._node.control.homes(self._partition.number, cold) if cold else {}
        leaving = self._gone | self._draining
        self._homes = {
            day: placement.homes(self._homes.get(day, ()), self._offered.get(day, ()), names, self._down, leaving)
            for day, names in offered.items()
        }
        self._offered = offered

    async def _review(self) -> bool:
        """The shortfall changes only once every changed file is examined: a gone node's copies count as wanted ones."""
        catalog = self._catalog
        self._follow_route()
        for _ in range(min(len(catalog.changed), _EXAMINED_BETWEEN_PAUSES)):
            self._examine(catalog.changed.popitem()[0])
        if not catalog.changed and time.monotonic() >= self._assess_at:
            self._count_owed()
            self.shortfall = self._assess()
        return bool(catalog.changed)

    async def _review_all(self) -> None:
        while True:
            self._assess_at = 0.0
            if not await self._review():
                return
            await asyncio.sleep(0)

    def _follow_route(self) -> None:
        """A voter changes when its node has restarted, perhaps with an empty disk, or has been replaced."""
        route, numbers = (
            self._partition.replica.route,
            (each.number for each in self._partition.timeline.spread.stripes),
        )
        of_stripes = [found for number in numbers if (found := self._node.view.routes.get(number))]
        stripes: dict[int | None, tuple[str, ...]] = {each.partition: tuple(sorted(each.nodes)) for each in of_stripes}
        voters = {voter for each in (route, *of_stripes) for voter in each.voters}
        for voter in self._voters ^ voters:
            if holder := self._catalog.holders.get(voter.node):
                holder.doubted, holder.due = True, 0.0
        if set(route.nodes) != set(self._replicas) or stripes != self._stripes:
            if self._replicas:  # At first, all files are waiting to be looked at anyway.
                self._change_all()
            self._replicas, self._stripes, self._health_at = route.nodes, stripes, 0.0
        self._voters = voters

    def _change_all(self) -> None:
        self._catalog.changed = dict.fromkeys(self._catalog.files) | self._catalog.changed

    def _assess(self) -> Shortfall:
        held = max((len(holder.names) for holder in self._catalog.holders.values()), default=0)
        self._assess_at = time.monotonic() + held / _ASSESSED_PER_S
        short = assess(self._catalog, self._wanted, self._gone, self._down | self._refusing, self.stranded())
        if lost := self.objects.lost & self._catalog.files.keys():
            names = tuple(sorted((*short.lost_names, *lost)))
            return replace(short, sourceless=short.sourceless + len(lost), lost=len(names), lost_names=names)
        return short

    def _count_owed(self) -> None:
        owed = Counter(itertools.chain.from_iterable(self._owed.values()))
        for name in owed.keys() | self._catalog.holders.keys():
            if (holder := self._catalog.holder(name)).owed != owed[name]:
                holder.owed, holder.due = owed[name], 0.0

    def _examine(self, name: str) -> None:
        self._wanted.pop(name, None)
        self._owed.pop(name, None)
        for queue in self._misplaced.values():
            queue.pop(name, None)
        if (ref := self._catalog.files.get(name)) and not ref.bucket and not self._stays_draft(ref):
            targets = self._targets(ref)
            takers = tuple(node for node in targets if node not in ref.holders)
            if lacking := placement.lacking(ref, self._gone, self._node.view.machine_of):
                self._wanted[name] = Wanted(lacking, takers)
            if takers and (lacking or placement.cold_day(ref, self._partition.timeline.exact_until) is None):
                self._owed[name] = takers
            if placement.next_step(ref, targets, ()):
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
        self._taking += Counter(shares.keys())
        try:
            store_on = self._node.files.transfers.store_on
            replies = await asyncio.gather(*(store_on(name, share, urgency) for name, share in shares.items()))
            verified = dict(zip(shares, replies, strict=True))
            self._not_before |= {name: time.monotonic() + RETRY_S for name in shares if not verified[name]}
            self._refusing = (self._refusing - shares.keys()) | {name for name in shares if not verified[name]}
            placed = {}
            for ref, nodes in batch.items():
                holders = placement.holders_after(ref, [name for name in nodes if ref.name in verified[name]])
                if set(holders) != set(ref.holders):
                    placed[ref.name] = holders
            return bool(placed) and await self._partition.propose(Placed(placed))
        finally:
            self._moving -= names
            self._taking -= Counter(shares.keys())

    async def _tell(self, name: str, holder: Holder) -> None:
        async with holder.turn:
            await self._assign(name, holder, recount=False)
        self._calling.discard(name)

    async def _recount(self, name: str) -> bool:
        """Whether the node answered."""
        while True:
            holder = self._catalog.holder(name)
            async with holder.turn:
                if (counted := await self._assign(name, holder, recount=True)) or holder.silent:
                    return counted

    async def _assign(self, name: str, holder: Holder, recount: bool) -> bool:
        """Brings the holder's list of holdings a step closer to date. Returns whether it has counted all its files."""
        if self._catalog.holders.get(name) is not holder:
            return False
        message, reply = self._catalog.next_assignment(holder, recount), None
        try:
            with contextlib.suppress(KestrelError):
                bulk = len(message.held) > _BATCH_FILES
                timeout = _CALL_S + message.recount * len(holder.names) / _RECOUNTED_PER_S
                reply = await self._node.network.call(name, message, Assigned, timeout, bulk=bulk)
        finally:
            before = holder.doubted, holder.silent, holder.missing
            self._catalog.assigned(holder, message, reply)
        if before != (holder.doubted, holder.silent, holder.missing):
            self._assess_at = 0.0
            await self._review()
        told = not (holder.untold or holder.doubted or holder.owed != message.owed)
        if not (holder.names or holder.owed) and (holder.silent or told):
            del self._catalog.holders[name]
        elif holder.silent or told:
            watched = name in self._all_replicas() or holder.missing or holder.silent
            holder.due = time.monotonic() + (CALL_REPLICA_S if watched else CALL_HOLDER_S)
        return message.recount and reply is not None and reply.understood


def _names_on_disks(files: Iterable[FileRef]) -> Names:
    return {ref.name: None for ref in files if not ref.bucket}


def _oldest_on_disks(files: Iterable[FileRef]) -> FileRef | None:
    """If any archive of a day is cold, this one is."""
    archives = (ref for ref in files if not ref.bucket and placement.cold_day(ref, END_OF_TIME) is not None)
    return min(archives, key=lambda ref: ref.end, default=None)


async def _repeat(step: Callable[[], Awaitable[bool]]) -> None:
    """`step` returns whether there is more to do at once."""
    while True:
        try:
            more = await step()
        except KestrelError as error:
            log.debug("keeping files must wait: %s", error)
            more = False
        await asyncio.sleep(0 if more else until_tick(TICK_S))
