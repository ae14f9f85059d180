"""Which files this node must hold, as the partitions' file replicators tell it, and the upkeep of those copies."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import chain
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from kestrel.errors import KestrelError
from kestrel.files.enrolment import Enrolment
from kestrel.files.host import Host
from kestrel.files.rereading import Reread, Rereader
from kestrel.files.transfer import Suspect, Transfers, Urgency
from kestrel.limits import MIB
from kestrel.storage.copies import CHECKED_BYTES, CHUNK_BYTES, Copies
from kestrel.storage.store import UnreadableFile, partition_of_file
from kestrel.timeline.files import RUN_SUFFIX, FileRef
from kestrel.topics import topic

log = logging.getLogger(__name__)

T = TypeVar("T")

FORGET_ROUNDS = 6
"""A leader silent for this many listings of the store has nothing here any more, or will send its list again."""
REPAIR_RETRY_S = 2.0
SCRUB_BYTES_PER_S = 32 * MIB
SCRUB_REST_S = 20.0
SCRUB_SHARE = 0.1
"""Of the time."""
_OPENING_BYTES = MIB // 16
"""Opening a file costs about as much as reading this much."""
_REPAIRS_AT_ONCE = 8
_MOST_SUSPECTS = 1024


@topic(0x789264C7)
class Assign(Struct, frozen=True):
    """Changes the list that the file replicator numbered `basis` (0: the empty list) into the one numbered `serial`."""

    partition: int
    basis: int
    serial: int
    held: list[FileRef]
    released: list[str]
    more: bool = False
    """The list is not whole yet."""
    owed: int = 0
    """Files that this node is still to be given, and which are not on the list until then."""
    recount: bool = False
    """Look on the disk for every file of the list, and not only for the new ones."""


class Assigned(Struct, frozen=True):
    understood: bool
    missing: set[str] = set()
    full: bool = False
    """It has no room to fetch them."""


@dataclass(slots=True)
class Holding:
    serial: int = 0
    silent_rounds: int = 0
    refs: dict[str, FileRef] = field(default_factory=dict)
    missing: set[str] = field(default_factory=set)
    whole: bool = False
    owed: int = 0
    was_sound: bool = False
    """The list that this one replaces was whole, and nothing was lacking. A takeover makes no node unhealthy."""

    @property
    def is_known(self) -> bool:
        return self.whole or self.was_sound


class Holdings:
    """Only repairs follow from these lists. Deleting always takes the leader's word."""

    def __init__(self, node: Host, copies: Copies, transfers: Transfers) -> None:
        self.of: dict[int, Holding] = {}
        self.damaged = 0
        self.repaired = 0
        self.scrubbed_bytes = 0
        self.enrolment = Enrolment(node.name, node.network, lambda: node.view.home_routes())
        self._node, self._started_ns = node, time.time_ns()
        self._copies = copies
        self._transfers = transfers
        self._suspects: dict[str, FileRef] = {}
        self._work = asyncio.Event()
        self._alarm = asyncio.Event()
        self._reported = deque[tuple[str, int]](maxlen=100)
        self._rereader = Rereader(partial(self._verify, urgency=Urgency.REPAIR))
        node.network.handle(Assign, self._assign)
        node.network.handle(Reread, self._reread)
        node.network.listen(Suspect, self._suspect)

    @property
    def known(self) -> bool:
        """Every partition's file replicator has said what this node must hold."""
        return self.enrolment.complete and all(holding.is_known for holding in self.of.values())

    @property
    def missing(self) -> int:
        return sum(len(holding.missing) + holding.owed for holding in self.of.values())

    def ref(self, name: str) -> FileRef | None:
        holding = self.of.get(partition_of_file(name))
        return holding.refs.get(name) if holding else None

    def begin_round(self, partition: int) -> list[str]:
        """The names that must be held. A new leader can't release files that were given up before its time."""
        if holding := self.of.get(partition):
            holding.silent_rounds += 1
            if holding.silent_rounds <= FORGET_ROUNDS:
                return list(holding.refs)
            del self.of[partition]
            if holding.missing or holding.owed or not holding.whole:
                self.enrolment.forget(partition)
        return []

    def lacks(self, name: str) -> None:
        holding = self.of.get(partition_of_file(name))
        if holding and name in holding.refs:
            holding.missing.add(name)
            self._work.set()

    async def check(self, ref: FileRef, urgency: Urgency = Urgency.NOW) -> bool:
        """Whether the local copy is intact. If not, it is set aside, and replaced if this node must hold it.

        One that can't be read stays until a verified copy takes its place, and `UnreadableFile` is raised.
        """
        stamp = await self._copies.run(self._copies.stamp, ref.name)
        try:
            if await self._copies.intact(ref, partial(self._transfers.pace, urgency)):
                return True
        except UnreadableFile:
            self.lacks(ref.name)
            raise
        await self.set_aside(ref.name, None if await self._copies.run(self._copies.is_arriving, ref) else stamp)
        return False

    async def set_aside(self, name: str, stamp: int | None) -> None:
        """A copy that has gone since `stamp` is only missing."""
        if stamp is not None and (latest := await self._copies.run(self._copies.stamp, name)) is not None:
            self._report(name, {stamp, latest})
            await self._copies.run(self._copies.set_aside, name, stamp)
        self.lacks(name)

    def _report(self, name: str, stamps: set[int]) -> None:
        """Once, though several checks may read the copy. The stamps are from before and after this check."""
        versions = {(name, stamp) for stamp in stamps}
        is_new = versions.isdisjoint(self._reported)
        self._reported.extend(versions.difference(self._reported))
        if is_new and name.endswith(RUN_SUFFIX) and min(stamps) < self._started_ns:
            log.warning("%s is not whole, and may have been cut short by a power cut; its ids are in the archive", name)
        elif is_new:
            log.error("the copy of %s is damaged, and will be replaced from another node", name)
            self.damaged += 1
            self._alarm.set()

    async def repair(self) -> None:
        try:
            await self._repair()
        finally:
            self._rereader.cancel()

    async def _repair(self) -> None:
        while True:
            await self._work.wait()
            self._work.clear()
            while self._suspects:
                await _logged(self.check(self._suspects.popitem()[1]))
            await self._a_few_at_a_time(self._restore_small, self._small_batches())
            await self._a_few_at_a_time(self._restore, missing := self._missing())
            if any(holding.missing for holding in self.of.values()):
                await asyncio.sleep(REPAIR_RETRY_S + len(missing) / 100)
                self._work.set()

    def _missing(self) -> list[FileRef]:
        """The newest first."""
        return [each.refs[name] for each in self.of.values() for name in sorted(each.missing, reverse=True)]

    def _small_batches(self) -> Iterator[list[FileRef]]:
        alike = defaultdict(list)
        for ref in self._missing():
            if ref.size <= CHUNK_BYTES:
                alike[frozenset(ref.holders)].append(ref)
        return (batch for refs in alike.values() for batch in _together(refs) if len(batch) > 1)

    async def _a_few_at_a_time(self, restore: Callable[[T], Awaitable[None]], items: Iterable[T]) -> None:
        """A few at a time, and none waits for a slow one."""
        remaining = iter(items)

        async def take_turns() -> None:
            for item in remaining:
                if not self._transfers.has_room(0):
                    return
                await _logged(restore(item))

        await asyncio.gather(*(take_turns() for _ in range(_REPAIRS_AT_ONCE)))

    async def scrub(self) -> None:
        """It reads evenly, a tenth of the time. Damage seldom comes alone, so a find starts a pass at full speed."""
        while True:
            await self._rest(SCRUB_REST_S)
            is_hurried = self._alarm.is_set()
            self._alarm.clear()
            held = chain.from_iterable(list(holding.refs.values()) for holding in list(self.of.values()))
            for refs in _together(ref for ref in held if self.ref(ref.name)):
                await _logged(self._verify(refs, Urgency.MOVE))
                self.scrubbed_bytes += sum(ref.size for ref in refs)
                seconds = sum(map(_effort, refs)) / SCRUB_BYTES_PER_S
                await (
                    asyncio.sleep(seconds) if is_hurried or self._alarm.is_set() else self._rest(seconds / SCRUB_SHARE)
                )

    async def _rest(self, seconds: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self._alarm.wait()

    async def _verify(self, refs: Sequence[FileRef], urgency: Urgency) -> None:
        if all(ref.size <= CHECKED_BYTES for ref in refs):
            await self._transfers.pace(urgency, sum(ref.size for ref in refs))
            refs = await self._copies.run(self._copies.doubtful, refs)
        for ref in refs:
            if self.ref(ref.name):
                with contextlib.suppress(UnreadableFile):
                    await self.check(ref, urgency)

    async def _reread(self, request: Reread) -> int:
        if (holding := self.of.get(request.partition)) is None or not holding.whole:
            return 1
        unread = await self._rereader.unread(request, lambda: [*_together(holding.refs.values())])
        return unread + len(self.of.get(request.partition, holding).missing)

    async def _restore_small(self, refs: list[FileRef]) -> None:
        """Only the absent ones. A copy that is here may prove intact, and those that don't come are tried singly."""
        absent = set(await self._copies.run(self._copies.store.lacking, refs))
        if wanted := [ref for ref in refs if ref.name in absent and self.ref(ref.name)]:
            for name in await self._transfers.download_small(wanted):
                self.repaired += 1
                self._has(name)

    async def _restore(self, missing: FileRef) -> None:
        if ref := self.ref(missing.name):
            if await self._transfers.ensure(ref, Urgency.REPAIR):
                self.repaired += 1
            self._has(ref.name)

    def _has(self, name: str) -> None:
        if holding := self.of.get(partition_of_file(name)):
            holding.missing.discard(name)

    async def _assign(self, message: Assign) -> Assigned:
        store, before = self._copies.store, self.of.get(message.partition)
        refs = [*message.held, *(before.refs.values() if before and message.basis and message.recount else ())]
        absent = await self._copies.scan(store.lacking, refs)
        was_sound = before is not None and before.is_known and not (before.missing or before.owed)
        holding = self.of.get(message.partition) if message.basis else Holding(was_sound=was_sound)
        if holding is None or holding.serial != message.basis:
            return Assigned(False)
        self.of[message.partition] = holding
        holding.serial, holding.silent_rounds = message.serial, 0
        holding.whole, holding.owed = holding.whole or not message.more, message.owed
        # A tuple for each file would have the garbage collector stall the loop, just after each takeover.
        shared = {ref.holders: ref.holders for ref in message.held}
        holding.refs.update((ref.name, replace(ref, holders=shared[ref.holders])) for ref in message.held)
        for name in message.released:
            holding.refs.pop(name, None)
            holding.missing.discard(name)
        for name in absent:
            self.lacks(name)
        largest = max((holding.refs[name].size for name in holding.missing), default=0)
        return Assigned(True, set(holding.missing), not self._transfers.has_room(largest))

    def _suspect(self, sender: str, message: Suspect) -> None:
        if len(self._suspects) < _MOST_SUSPECTS:
            self._suspects[message.ref.name] = message.ref
            self._work.set()


def _effort(ref: FileRef) -> int:
    return ref.size + _OPENING_BYTES


def _together(refs: Iterable[FileRef]) -> Iterator[list[FileRef]]:
    """Large files singly, and small ones in groups, since waking a thread costs more than reading one."""
    small, effort = [], 0
    for ref in refs:
        if ref.size > CHECKED_BYTES:
            yield [ref]
            continue
        small.append(ref)
        if (effort := effort + _effort(ref)) >= CHECKED_BYTES:
            yield small
            small, effort = [], 0
    if small:
        yield small


async def _logged(step: Awaitable[object]) -> None:
    try:
        await step
    except KestrelError as error:
        log.debug("a file's upkeep failed, and will be tried again: %s", error)
