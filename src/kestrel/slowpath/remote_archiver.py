"""Carries a home's jobs to a stripe's leader or writer, whose `LocalArchiver` does them."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Awaitable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar
from weakref import WeakKeyDictionary

from msgspec import Struct
from msgspec.structs import replace

from kestrel.cluster import layouts
from kestrel.errors import KestrelError, NotLeader, Unavailable
from kestrel.files.transfer import Urgency
from kestrel.limits import MIB
from kestrel.partition.shard import STUCK_S
from kestrel.partition.stripe import StripeShard
from kestrel.slowpath.archiver import LocalArchiver, OnWritten
from kestrel.slowpath.compaction import Job
from kestrel.slowpath.failures import REPORTED, Failure
from kestrel.slowpath.host import Host
from kestrel.slowpath.keeping import go_on_keeping
from kestrel.slowpath.patience import Patience
from kestrel.slowpath.step import STEPS_AT_ONCE, NeedsOlderFiles, Sealing, Step
from kestrel.slowpath.unpublished import Unpublished, route_of
from kestrel.slowpath.writers import BEHIND_S, SILENT_S, ask_writer, naming_writer, writer_of
from kestrel.storage.store import Unfetchable
from kestrel.timeline.files import FileRef, RunRef
from kestrel.timeline.records import Cutover, Rewrite
from kestrel.timeline.timeline import Timeline
from kestrel.topics import topic

T = TypeVar("T")

BLOCKS_S = 1.0
"""The home has this long to fetch a part's blocks. Once they are published, amended streams wait for them."""
JOB_TIMEOUT_S = 600.0
"""A call is given up sooner if the stripe gets another leader."""
FAILING_S = STUCK_S / 3
"""A stripe's leader whose parts have failed for this long gives way, before the home's leader would."""
_LOOK_EVERY_S, _CATCH_UP_EVERY_S = 0.25, 0.02
SLOWEST_BYTES_PER_S = MIB


@topic(0x5D1E7A30)
class RunPart(Struct, frozen=True):
    step: Step
    after: int
    """Where the part begins in the stripe's log."""
    answers_early: bool = False
    """Answer once the files are written, and copy them meanwhile."""
    written: str = ""
    """The first file of such an answer. Answer once they have their copies. Another node does the part again."""
    for_writer: bool = False
    """The receiver need not lead any more, if it has kept its fold."""

    @property
    def through(self) -> int:
        """Where the part ends in the stripe's log."""
        return self.step.stretches[-1].through if self.step.stretches else self.after


class PartDone(Struct, frozen=True):
    """It has one of the three."""

    cutover: Cutover | None = None
    older_minutes: tuple[int, ...] = ()
    failure: Failure | None = None


@topic(0x27F0B9D4)
class SealPart(Struct, frozen=True):
    sealing: Sealing
    for_writer: bool = False


class PartSealed(Struct, frozen=True):
    run: RunRef | None


@topic(0xB86D5F12)
class Compact(Struct, frozen=True):
    stripe: int
    job: Job
    held_bytes: int
    copies_later: bool = True
    """The home will send `CopyMerged`. Otherwise the answer's files have their copies already."""


@topic(0x41D7C90E)
class CopyMerged(Struct, frozen=True):
    """Answered with the files and their holders."""

    stripe: int
    files: tuple[FileRef, ...]


# The home's side


@dataclass
class RemoteArchiver:
    node: Host
    timeline: Timeline
    """The home's."""
    stripe: int
    archived: int = 0
    """Where the stripe's next part begins in its log."""
    writer: str = ""
    """Who gave the last answer about a part, and so has the fold to seal. It is empty if the leader was asked."""

    async def archive(self, step: Step, unpublished: Unpublished, on_written: OnWritten) -> Cutover:
        route = route_of(self.node, self.stripe)
        # If a broken stripe did its part twice, the second might have fewer events than the home has counted.
        early = not step.may_lack_events
        writer = writer_of(step) if early else ""
        on_written(cutover := await self._run(RunPart(step, self.archived, answers_early=early), writer))
        if early and cutover.files:
            first = cutover.files[0]
            cutover = await self._run(RunPart(step, self.archived, written=first.name), writer and first.holders[0])
        unpublished.add(cutover.files, route)
        if blocks := [file for file in cutover.files if file.kind == "block"]:
            with suppress(Unfetchable, TimeoutError):
                await asyncio.wait_for(self.node.files.fetch(blocks), BLOCKS_S)
        return cutover

    async def seal(self, sealing: Sealing) -> RunRef | None:
        """The leader can't stand in for a writer, since its fold may be that of an attempt which lacked a file."""
        if not self.writer:
            return (await self._call(SealPart(sealing), PartSealed)).run
        sealed = await self._ask(self.writer, SealPart(sealing, for_writer=True), PartSealed)
        return sealed.run if sealed else None

    async def merge(self, job: Job, held_bytes: int, unpublished: Unpublished) -> Rewrite:
        """The home learns the files' names before they are copied, so that it tells no holder that they are garbage."""
        timeout_s = JOB_TIMEOUT_S + sum(file.size for file in job.files) / SLOWEST_BYTES_PER_S
        route = route_of(self.node, self.stripe)
        rewrite = await self._call(Compact(self.stripe, job, held_bytes), Rewrite, timeout_s)
        unpublished.add(rewrite.added, route)
        added = await self._call(CopyMerged(self.stripe, rewrite.added), tuple[FileRef, ...], timeout_s)
        return replace(rewrite, added=naming_writer(added, job.files))

    async def _run(self, request: RunPart, writer: str) -> Cutover:
        done = await self._ask(writer, replace(request, for_writer=True), PartDone)
        if done is None or (done.failure and writer != self.node.leaders.leader_of(self.stripe)):
            done, writer = await self._call(request, PartDone), ""
        self.writer = writer
        if done.failure:
            raise done.failure.error()
        if done.cutover is None:
            raise NeedsOlderFiles(done.older_minutes)
        return done.cutover

    async def _ask(self, writer: str, request: Struct, reply_type: type[T]) -> T | None:
        if not writer:
            return None
        asking = ask_writer(self.node, writer, self.stripe, request, reply_type, JOB_TIMEOUT_S)
        return await _unless_ended(self.node, self.timeline, self.stripe, asking)

    async def _call(self, request: Struct, reply_type: type[T], timeout_s: float = JOB_TIMEOUT_S) -> T:
        return await call_stripe(self.node, self.timeline, self.stripe, request, reply_type, timeout_s)


async def call_stripe(
    node: Host, timeline: Timeline, number: int, request: Struct, reply_type: type[T], timeout_s: float = JOB_TIMEOUT_S
) -> T:
    call = node.leaders.call(number, request, reply_type, timeout_s, bulk=True)
    return await _unless_ended(node, timeline, number, call)


async def _unless_ended(node: Host, timeline: Timeline, number: int, work: Awaitable[T]) -> T:
    """It gives up if the stripe ends, since its log is then deleted."""
    call = asyncio.ensure_future(work)
    try:
        while not (await asyncio.wait([call], timeout=_LOOK_EVERY_S))[0]:
            if timeline.spread.seat_of(number) is None or layouts.has_ended(node.view.documents, number):
                raise Unavailable(f"log {number} has been replaced")
        return call.result()
    finally:
        call.cancel()


# A stripe's side


@dataclass
class _Work:
    """What a stripe's writer keeps between its home's requests."""

    patience: Patience = field(default_factory=Patience)
    copying: dict[str, asyncio.Task[Cutover | KestrelError]] = field(default_factory=dict)
    """The last few parts that were answered early, by their first file."""
    through: int = 0
    through_time: int = 0
    """The home's position and log time up to which this node has written parts."""
    behind_s: float = 0.0
    """How much longer its parts have lately taken than their events took to arrive. It is 0 while the node leads."""
    repeating_since: float = math.inf
    """Since then it has been asked only for parts that it had written before. Its files may be why their step fails."""

    def note_asked(self, step: Step, now: float) -> None:
        self.repeating_since = min(self.repeating_since, now) if step.after < self.through else math.inf

    def note_written(self, step: Step, took_s: float, leads: bool) -> None:
        spanned_s = max(0, step.through_time - self.through_time) / 1000
        self.behind_s = 0.0 if leads else max(0.0, self.behind_s + took_s - spanned_s)
        self.through, self.through_time = max(self.through, step.through), max(self.through_time, step.through_time)


def install(node: Host) -> None:
    node.network.handle(RunPart, partial(_answer_part, node, WeakKeyDictionary()))
    node.network.handle(SealPart, partial(_seal, node))
    node.network.handle(Compact, partial(_merge, node))
    node.network.handle(CopyMerged, partial(_copy_merged, node))


@contextmanager
def giving_way_if_stuck(*stripes: StripeShard) -> Iterator[None]:
    timers = [asyncio.get_running_loop().call_later(STUCK_S, each.avoid_leading_for_long) for each in stripes]
    try:
        yield
    finally:
        for timer in timers:
            timer.cancel()


def _writing(node: Host, number: int, for_writer: bool) -> StripeShard:
    stripe = node.replication.partitions.get(number)
    if for_writer and isinstance(stripe, StripeShard) and not stripe.leading and go_on_keeping(node, stripe):
        return stripe
    return node.replication.leading_stripe(number)


async def _keep_up(node: Host, stripe: StripeShard, work: _Work, request: RunPart) -> None:
    """A former leader may be too slow for the work, and hears of commits a moment after the home."""
    work.note_asked(request.step, now := node.now().monotonic)
    behind_s = max(work.behind_s, now - work.repeating_since)
    if not stripe.leading and (work.through < request.step.after or behind_s > BEHIND_S):
        raise NotLeader(f"{node.name} has fallen behind with the parts of log {stripe.number}")
    deadline = now + SILENT_S
    while not stripe.leading and stripe.state.position < request.through and node.now().monotonic < deadline:
        await asyncio.sleep(_CATCH_UP_EVERY_S)


async def _answer_part(node: Host, work: WeakKeyDictionary[StripeShard, _Work], request: RunPart) -> PartDone:
    """Every step waits for it, so a leader whose parts keep failing, or never end, gives way."""
    stripe = _writing(node, request.step.partition, request.for_writer)
    failing_since, began, done = stripe.failing_since, node.now().monotonic, PartDone()
    own = work.setdefault(stripe, _Work())
    if request.written not in own.copying:
        await _keep_up(node, stripe, own, request)
    try:
        with giving_way_if_stuck(stripe):
            done = await _run_part(LocalArchiver(node, stripe, own.patience), own, request)
        return done
    finally:
        if done.cutover:
            if not (request.answers_early and done.cutover.files):  # Otherwise its copies may yet fail.
                failing_since.parts = None
        elif stripe.leading and not done.older_minutes:
            failing_since.parts = failing_since.parts or began
            if node.now().monotonic > failing_since.parts + FAILING_S:
                stripe.avoid_leading_for_long()


async def _run_part(archiver: LocalArchiver, work: _Work, request: RunPart) -> PartDone:
    stripe, step = archiver.shard, request.step
    if copying := work.copying.get(request.written):
        if isinstance(outcome := await asyncio.shield(copying), KestrelError):
            raise outcome
        return PartDone(outcome)
    async with stripe.stepping:
        state, through = stripe.state, request.through
        lacks_some = request.after < state.timeline.archived or state.timeline.has_lost(through)
        may_write = _writing(archiver.node, stripe.number, request.for_writer) is stripe
        if not may_write or through > state.position or (lacks_some and not step.may_lack_events):
            raise Unavailable(f"{stripe.node.name} does not hold that part of log {stripe.number}")
        began = archiver.node.now().monotonic
        entries = stripe.log.locate(state.entry_end_before(request.after), state.entry_end_before(through))
        try:
            cutover = await archiver.write_part(replace(step, entries=entries))
        except NeedsOlderFiles as error:
            return PartDone(older_minutes=error.minutes)
        except REPORTED as error:
            return PartDone(failure=Failure.of(error))
        work.note_written(step, archiver.node.now().monotonic - began, stripe.leading)
    if not (request.answers_early and cutover.files):
        return PartDone(await archiver.copy_part(cutover))
    work.copying = dict([*work.copying.items()][-STEPS_AT_ONCE:])
    work.copying[cutover.files[0].name] = stripe.node.spawn(_copy_part(archiver, cutover))
    return PartDone(cutover)


async def _copy_part(archiver: LocalArchiver, cutover: Cutover) -> Cutover | KestrelError:
    try:
        return await archiver.copy_part(cutover)
    except KestrelError as error:
        return error


async def _seal(node: Host, request: SealPart) -> PartSealed:
    stripe = _writing(node, request.sealing.partition, request.for_writer)
    return PartSealed(await LocalArchiver(node, stripe).seal(request.sealing))


async def _merge(node: Host, request: Compact) -> Rewrite:
    stripe = node.replication.leading_stripe(request.stripe)
    rewrite = await LocalArchiver(node, stripe).write_merged(request.job, request.held_bytes)
    if request.copies_later:
        return rewrite
    return replace(rewrite, added=await _copy_merged(node, CopyMerged(request.stripe, rewrite.added)))


async def _copy_merged(node: Host, request: CopyMerged) -> tuple[FileRef, ...]:
    """A failure deletes nothing, since a repeat of the request may have succeeded."""
    nodes = node.replication.leading_stripe(request.stripe).replica.route.nodes
    return tuple(await node.files.spread(request.files, nodes, Urgency.REPAIR))
