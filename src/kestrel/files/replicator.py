"""Keeps three copies of each of a partition's files, in the right places, while this node leads it."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import TYPE_CHECKING, Protocol

from msgspec.structs import replace

from kestrel.cluster import changes
from kestrel.cluster.reports import Shortfall
from kestrel.errors import KestrelError, NotLeader, Unavailable
from kestrel.files import placement
from kestrel.files.assessment import Wanted, assess
from kestrel.files.catalog import Catalog, Holder, Names
from kestrel.files.copying import BATCH_FILES, Copier
from kestrel.files.drafts import is_draft, staged_blocks
from kestrel.files.former import expire_former
from kestrel.files.garbage import Verdicts
from kestrel.files.holdings import Assigned
from kestrel.files.host import Host
from kestrel.files.moves import Mover
from kestrel.files.objects import Objects
from kestrel.files.ownership import Ownership
from kestrel.files.rereading import ANSWER_S, Reread
from kestrel.files.sightings import Sightings
from kestrel.files.slices import in_slices
from kestrel.files.strays import expired_until
from kestrel.files.targets import Targets
from kestrel.files.transfer import Transfers, Urgency
from kestrel.files.uploads import Uploads
from kestrel.log.route import Voter
from kestrel.storage.copies import DAMAGED
from kestrel.timeline.files import RUN_SUFFIX, FileRef
from kestrel.timeline.records import Configure, Enforce, Record
from kestrel.timeline.table import Day
from kestrel.times import until_tick

if TYPE_CHECKING:
    from kestrel.partition.home import Home

log = logging.getLogger(__name__)

TICK_S = 0.5
HEALTH_S = 3.0
REVIEW_S = 60.0
REVIEWED_FILES = 8192
"""So many files are looked at that often even if nothing happened, in rotation, since days turn cold."""
CALL_REPLICA_S = 2.0
CALL_HOLDER_S = 20.0
RETRY_S = 3.0
ARRIVING_S = 10.0
"""A large file may be published before its third copy has arrived. For so long, that is not reported as missing."""
COMING_HOME_S = 60.0
"""For so long, a stripe's new block is not counted as missing on its home's replicas."""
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


async def replicate(node: LeadingHost, partition: Home) -> None:
    replicator = node.files.replicators[partition.number] = FileReplicator(node, partition)
    partition.observers.append(replicator.follow)
    try:
        await replicator.run()
    finally:
        partition.observers.remove(replicator.follow)
        if node.files.replicators.get(partition.number) is replicator:
            del node.files.replicators[partition.number]


class FileReplicator:
    def __init__(self, node: LeadingHost, partition: Home) -> None:
        self._node = node
        self._partition = partition
        self._catalog = Catalog(partition.number)
        self.loaded = False
        self._targets = Targets(node, partition, self._catalog)
        self._copier = Copier(self._catalog, self._targets, node.files.transfers, partition.propose)
        self._mover = Mover(node, partition, self._catalog, self._targets)
        self._voters: set[Voter] = set()
        self._review_at = self._health_at = self._assess_at = self._joined_at = 0.0
        self._unexamined: list[Day] = []
        """All their files count as changed."""
        self._rota: list[Day] = []
        self._wanted: dict[str, Wanted] = {}
        self._owed: dict[str, tuple[str, ...]] = {}
        """For each file, the nodes that should have it by now, and are not yet its holders."""
        self._calling: set[str] = set()
        self._whole_since = -math.inf
        """When the latest census began that was its question's first, or found a copy missing or unread."""
        self._look: tuple[float, asyncio.Task[int]] | None = None
        """The latest census's, and when it began."""
        self._finders: dict[str, set[str]] = {}
        """For each lost file, the nodes that have asked whether they need their copy."""
        self.sightings = Sightings()
        archive = node.config.archive and f"{node.config.archive}/{node.view.cluster.id}"
        pace = partial(node.files.transfers.pace, Urgency.REPAIR)
        self._former = node.config.moved_from and f"{node.config.moved_from}/{node.view.cluster.id}"
        self.ownerships = [Ownership(partition, node.network, url) for url in (archive, self._former)]
        """Of the objects under --archive, and under --moved-from."""
        self.objects = Objects(partition, archive, self._upload, pace, self.ownerships[0])
        self.shortfall = Shortfall(unconfirmed=len(partition.timeline.files))

    async def run(self) -> None:
        async for names in in_slices(list(self._partition.timeline.files), _FILES_BETWEEN_PAUSES):
            self._catalog.load(self._partition.timeline.files, names)
        self.shortfall, self.loaded = self._assess(), True
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._copier.run(Urgency.REPAIR))
            tasks.create_task(self._copier.run(Urgency.MOVE))
            tasks.create_task(_repeat(self._look_around))
            tasks.create_task(_repeat(self._review))
            tasks.create_task(self.objects.run())
            if self._former:
                tasks.create_task(expire_former(self._partition, self._former, self.ownerships[1]))
            while True:
                for name, holder in list(self._catalog.holders.items()):
                    if name not in self._calling and holder.due <= time.monotonic():
                        self._calling.add(name)
                        tasks.create_task(self._tell(name, holder))
                await asyncio.sleep(until_tick(TICK_S))

    def follow(self, record: Record) -> None:
        self._catalog.follow(record, self._partition.timeline.table)
        if isinstance(record, Enforce | Configure):
            self._catalog.changed |= {ref.name: None for ref in staged_blocks(self._partition.timeline)}

    def stranded(self) -> list[str]:
        """The drafts whose one holder has lost them, or doesn't answer."""
        catalog, timeline = self._catalog, self._partition.timeline
        return [
            name
            for node, holder in catalog.holders.items()
            for name in (
                catalog.held_only_by([node]) if holder.silent or node in self._targets.gone else holder.missing
            )
            if name in timeline.files and is_draft(timeline, timeline.files[name])
        ]

    def finders(self, ref: FileRef) -> tuple[str, ...]:
        """The running nodes beside its holders that may have been given a copy of a lost file."""
        nodes = {*self._partition.replica.route.nodes, *self._targets.keepers(ref), *self._finders.get(ref.name, ())}
        return tuple(sorted(nodes.difference(ref.holders, self._targets.down, self._targets.gone)))

    def may_place_on(self, name: str) -> bool:
        """Whether it may yet give the node a file: a copy is under way, or it hasn't heard that the node is leaving."""
        return self._copier.is_giving_to(name) or self._targets.may_include(name)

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
        last_traces |= self.sightings.keep(self._partition.timeline, holder, names)
        for name in (name for name in names if name not in runs and name not in last_traces):
            if ref := files.get(name):
                if holder not in (*ref.holders, *self._targets.of(ref)) and name not in self.objects.lost:
                    verdicts.surplus.append(ref)
            elif name in self._catalog.retired or name.endswith((DAMAGED, RUN_SUFFIX)):
                verdicts.retired.append(name)
            elif name not in self._node.files.spreading:
                verdicts.unknown.append(name)
        return verdicts

    async def census(self, within_s: float | None = None) -> Shortfall:
        """What is missing, by a look that every holder took at its disk after the question was first asked.

        That was `within_s` ago, or else now. A look at a long list outlasts a call, so a repeated question joins it.
        If nothing is missing, the copies that their holders have not read through since then are unconfirmed.
        """
        asked_at = (began := time.monotonic()) - (within_s or 0)
        await self._partition.confirm_leadership()
        await self._partition.apply_written()  # A record that publishes files may be on its way.
        if self._look is None or self._look[1].done() or within_s is None or self._look[0] < asked_at:
            self._look = time.monotonic(), asyncio.create_task(self._look_everywhere())
        changed = await asyncio.shield(self._look[1])
        await self._review_all()
        arriving = self._arriving()
        within_s = None if within_s is None else time.monotonic() - asked_at
        holders = self._catalog.holders
        names = [name for name, holder in holders.items() if holder.names and name not in self._targets.gone]
        asked = () if self.shortfall.missing else names
        unread = changed + sum(await asyncio.gather(*(self._reread(name, within_s) for name in asked)))
        await self._partition.confirm_leadership()
        # Under load some file is always arriving. So only those count that came before all else was found in order.
        if unread or self.shortfall.missing or self._whole_since < asked_at:
            self._whole_since = began
        unread += sum(at <= self._whole_since for at in arriving.values())
        return replace(self.shortfall, unconfirmed=self.shortfall.unconfirmed + unread)

    async def _look_everywhere(self) -> int:
        """Returns how many of the bucket's objects have changed since they were read."""
        for ownership in self.ownerships:  # Once `cluster wait` has passed, the next listed folder may go.
            await ownership.require_current()
        await self.objects.recount()
        await self.objects.require_readable()
        changed = len(self.objects.unread)
        await self._review_all()
        holders = self._catalog.holders
        await asyncio.gather(*(self._recount(name) for name in holders.keys() - self._targets.gone))
        # Files may have moved meanwhile, to nodes that were not asked.
        moved_to = [name for name, holder in holders.items() if holder.untold and not holder.silent]
        await asyncio.gather(*(self._recount(name) for name in moved_to if name not in self._targets.gone))
        return changed

    async def _reread(self, name: str, within_s: float | None) -> int:
        with contextlib.suppress(KestrelError):
            return await self._node.network.call(name, Reread(self._partition.number, within_s), int, 2 * ANSWER_S)
        return 1

    async def enrol(self, name: str, voter: Voter | None) -> None:
        """Tells a node that has started, or has been promoted, all that it must hold."""
        if voter and voter not in self._partition.replica.route.voters:
            raise Unavailable(f"partition {self._partition.number} has no such voter for {name}")
        if self._targets.hear_from(name):
            self._change_all()
        self._copier.not_before.pop(name, None)
        await self._review_all()
        if not await self._recount(name):
            raise Unavailable(f"the file replicator of partition {self._partition.number} can't reach {name}")

    async def _upload(self, ref: FileRef, url: str) -> None:
        nodes = [
            name
            for name in ref.holders or self._targets.replicas
            if name not in self._targets.down | self._targets.gone
        ]
        nodes += self._finders.get(ref.name, set()).difference(nodes)
        await self._node.files.uploads.upload(ref, url, nodes)

    async def _look_around(self) -> bool:
        if time.monotonic() >= self._health_at:
            self._health_at = time.monotonic() + HEALTH_S
            await self._ask_health()
            with contextlib.suppress(KestrelError):
                await self._mover.review()
        if time.monotonic() >= self._review_at:
            self._review_at = time.monotonic() + RETRY_S
            if await self._targets.ask_homes(staying=self.objects.uploads_fail or not self.objects.url):
                self._change_all()
            self._review_at, room = time.monotonic() + REVIEW_S, REVIEWED_FILES
            self._rota = self._rota or list(self._partition.timeline.table.days())
            while self._rota and room > 0:
                self._unexamined.append(day := self._rota.pop())
                room -= len(day.summary(_names_on_disks))
        return False

    async def _ask_health(self) -> None:
        if await self._targets.ask_health():
            self._review_at = 0.0
            self._change_all()
        for name in self._targets.down & self._catalog.holders.keys():
            if not self._catalog.holders[name].silent:
                self._catalog.holders[name].due = 0.0

    async def _review(self) -> bool:
        """The shortfall changes only once every changed file is examined: a gone node's copies count as wanted ones."""
        catalog = self._catalog
        self._follow_route()
        while self._unexamined and len(catalog.changed) < _EXAMINED_BETWEEN_PAUSES:
            catalog.changed |= self._unexamined.pop().summary(_names_on_disks)
        for _ in range(min(len(catalog.changed), _EXAMINED_BETWEEN_PAUSES)):
            self._examine(catalog.changed.popitem()[0])
        if not (more := bool(catalog.changed or self._unexamined)) and time.monotonic() >= self._assess_at:
            self._count_owed()
            self.shortfall = self._assess()
        return more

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
        voters = {voter for each in (route, *of_stripes) for voter in each.voters}
        for voter in self._voters ^ voters:
            if holder := self._catalog.holders.get(voter.node):
                holder.doubted, holder.due = True, 0.0
        if self._voters and not set(route.nodes) <= set(self._targets.replicas):
            self._joined_at = time.monotonic()
        if self._targets.follow(route, of_stripes):
            self._health_at = 0.0
            if self._voters:  # At first, all files are waiting to be looked at anyway.
                self._change_all()
        self._voters = voters

    def _change_all(self) -> None:
        self._unexamined = list(self._partition.timeline.table.days())

    def _assess(self) -> Shortfall:
        held = max((len(holder.names) for holder in self._catalog.holders.values()), default=0)
        self._assess_at = time.monotonic() + held / _ASSESSED_PER_S
        arriving, unready = self._arriving(), self._targets.down | self._copier.refusing
        wanted = {name: each for name, each in self._wanted.items() if name not in arriving}
        short = assess(self._catalog, wanted, self._targets.gone, unready, self.stranded())
        if lost := self.objects.lost & self._catalog.files.keys():
            names = tuple(sorted((*short.lost_names, *lost)))
            return replace(short, sourceless=short.sourceless + len(lost), lost=len(names), lost_names=names)
        return short

    def _arriving(self) -> dict[str, float]:
        """The new files that lack only a copy which sound nodes are taking, with when they appeared.

        A stripe's blocks have several takers, since they go on to its home's replicas.
        """
        catalog, since = self._catalog, time.monotonic() - ARRIVING_S
        catalog.arriving = {name: at for name, at in catalog.arriving.items() if at > since}
        doubted = (name for name, holder in catalog.holders.items() if holder.doubted)
        unsound = {*self._targets.down, *self._targets.gone, *self._copier.refusing, *doubted}
        return {
            name: at
            for name, at in catalog.arriving.items()
            if (want := self._wanted.get(name)) and (ref := catalog.files.get(name))
            if want.copies == 1 and want.takers and unsound.isdisjoint((*want.takers, *ref.holders))
        }

    def _is_coming_home(self, name: str) -> bool:
        """A stripe's new block has all its copies there. Its home's replicas are not unhealthy while it moves.

        A replica that has joined since it was published is still to be given it, like any other file.
        """
        catalog, since = self._catalog, max(time.monotonic() - COMING_HOME_S, self._joined_at)
        if name in self._wanted or catalog.published.get(name, since) <= since or not (ref := catalog.files.get(name)):
            return False
        return ref.kind == "block" and self._targets.down.isdisjoint(ref.holders)

    def _count_owed(self) -> None:
        arriving = self._arriving()
        due = (nodes for name, nodes in self._owed.items() if name not in arriving and not self._is_coming_home(name))
        owed = Counter(node for nodes in due for node in nodes)
        for name in owed.keys() | self._catalog.holders.keys():
            if (holder := self._catalog.holder(name)).owed != owed[name]:
                holder.owed, holder.due = owed[name], 0.0

    def _examine(self, name: str) -> None:
        self._wanted.pop(name, None)
        self._owed.pop(name, None)
        for queue in self._copier.misplaced.values():
            queue.pop(name, None)
        if (ref := self._catalog.files.get(name)) and not ref.bucket and not self._targets.stays_draft(ref):
            targets = self._targets.of(ref)
            takers = tuple(node for node in targets if node not in ref.holders)
            if lacking := placement.lacking(ref, self._targets.gone, self._node.view.machine_of):
                self._wanted[name] = Wanted(lacking, takers)
            is_hot = placement.cold_period(ref, self._partition.timeline.exact_until) is None
            if takers and (lacking or (is_hot and not self._targets.is_under_way(ref))):
                self._owed[name] = takers
            if placement.next_step(ref, targets, ()):
                self._copier.misplaced[Urgency.REPAIR if lacking else Urgency.MOVE][name] = None

    async def _tell(self, name: str, holder: Holder) -> None:
        with contextlib.suppress(NotLeader):
            while True:
                async with holder.turn:
                    await self._assign(name, holder, recount=False)
                if holder.silent or not holder.untold or self._catalog.holders.get(name) is not holder:
                    break
                await asyncio.sleep(TICK_S / 10)
        self._calling.discard(name)

    async def _recount(self, name: str) -> bool:
        """Whether the node answered. Requests run it, so it can outlast the leadership."""
        while True:
            holder = self._catalog.holder(name)
            async with holder.turn:
                if (counted := await self._assign(name, holder, recount=True)) or holder.silent:
                    return counted

    async def _assign(self, name: str, holder: Holder, recount: bool) -> bool:
        """Brings the holder's list of holdings a step closer to date. Returns whether it has counted all its files."""
        if self._node.files.replicators.get(self._partition.number) is not self:
            # Two replicators would keep replacing each other's unfinished list.
            raise NotLeader(f"{self._node.name} has stopped keeping the files of partition {self._partition.number}")
        if self._catalog.holders.get(name) is not holder:
            return False
        message, reply = self._catalog.next_assignment(holder, recount), None
        try:
            with contextlib.suppress(KestrelError):
                bulk = len(message.held) > BATCH_FILES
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
            watched = name in self._targets.all_replicas() or holder.missing or holder.silent
            holder.due = time.monotonic() + (CALL_REPLICA_S if watched else CALL_HOLDER_S)
        return message.recount and reply is not None and reply.understood


def _names_on_disks(files: Iterable[FileRef]) -> Names:
    return {ref.name: None for ref in files if not ref.bucket}


async def _repeat(step: Callable[[], Awaitable[bool]]) -> None:
    """`step` returns whether there is more to do at once."""
    while True:
        try:
            more = await step()
        except KestrelError as error:
            log.debug("keeping files must wait: %s", error)
            more = False
        await asyncio.sleep(0 if more else until_tick(TICK_S))
