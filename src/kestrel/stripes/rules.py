"""A stripe screens and counts each stretch when it is gathered, under the rules that its home has at that moment.

So rules are no part of a stripe's log. If they change before the stretch is logged, it is void and is counted again.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from kestrel.archive import packing
from kestrel.archive.scan import END_OF_LOG
from kestrel.counting.batches import Rows
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter, supports_all
from kestrel.counting.epoch import PLUGIN, Epoch, Schedule
from kestrel.counting.guarded import DefinitionFailed
from kestrel.counting.schedule import applying_from, between
from kestrel.counting.screening import CALL_EVENTS, Hopeless
from kestrel.counting.text import INT32, Mask
from kestrel.errors import Invalid, KestrelError, Unavailable
from kestrel.fastpath.breaks import Breaks
from kestrel.fastpath.state import calls_plugins
from kestrel.partition.intake import shifted
from kestrel.partition.screen import Exemptions, Screen, run_job
from kestrel.partition.submit import Part
from kestrel.python import Threads
from kestrel.slowpath.untried import at_fault, counted_live, retry_plugins
from kestrel.storage.store import with_files
from kestrel.stripes.host import Host
from kestrel.stripes.messages import RulesVersion
from kestrel.timeline import checkpoint
from kestrel.timeline.epochs import Replay
from kestrel.timeline.timeline import Timeline
from kestrel.troubles import RETRY_S

UNPLACED = END_OF_LOG // 2
"""Stands for the position of a stretch's first event. Suspensions cover it, and no exemption of one record does."""


class Batch(NamedTuple):
    """An entry of a stretch."""

    rows: Rows
    counted: Mask
    """Which of the events are neither late nor duplicates."""
    decoded: Columns | None


class Counts(NamedTuple):
    current: bytes
    pending: bytes | None
    exempt: Exemptions


class RulesFailHere(Unavailable):
    """This node may be the cause."""

    def __init__(self, rules: Sequence[str], how: str = "hangs or crashes here, whatever the event") -> None:
        super().__init__(f"custom rule {rules[0]!r} {how}")
        self.rules = rules


def extract(timeline: Timeline, replay: Replay | None) -> bytes:
    """All that screening and counting need of a home's timeline, and of the replay that may switch next."""
    start, schedule = timeline.closed_until, timeline.fold_schedule()
    if not any(epoch.needs_screening() for _, epoch in schedule):  # Otherwise late events need their minutes' epochs.
        schedule = between(schedule, start)
    replay = replay if replay and replay.epoch.needs_screening() else None
    rules = Timeline(timeline.settings, exact_until=start, archived=UNPLACED - 1, exempt=timeline.exempt)
    rules.level, rules.floor = timeline.level, timeline.final_until
    return checkpoint.encode(replace(rules, schedule=list(schedule), pending=timeline.pending, replay=replay))


class Rules:
    """One version, as a stripe's leader holds it."""

    def __init__(
        self, node: Host, version: RulesVersion, extracted: bytes, earlier: "Rules | None", counting: asyncio.Lock
    ) -> None:
        """The node's stripes take turns by `counting`, or their plugins' calls would add up between two heartbeats."""
        self.version, self._counting = version, counting
        self._node, self._timeline = node, checkpoint.decode(extracted, Timeline)
        self._screen: Screen = earlier._screen if earlier else Screen()
        self._screen.expect(version[1])
        self._compiled = Counter()
        self._may_call: bool = earlier is not None and earlier._may_call
        """Whether the plugins have opened in a worker's child, since one that crashes would end this node."""
        self._compiling: tuple[int, asyncio.Task[Counter | None]] | None = earlier._compiling if earlier else None
        """The pending epoch's rules. Long lists take seconds, for which no stretch waits."""

    async def require_code(self) -> None:
        """Raises if this node lacks code that the events must pass, or can't open it."""
        timeline, pending = self._timeline, self._timeline.pending
        live = list(applying_from(timeline.schedule, timeline.exact_until))
        if pending and pending.screened and pending.epoch.needs_screening():
            live += pending.applying_from(timeline.closed_until)
        if (has_code := supports_all([*timeline.judging_epochs(), *live])) and not self._may_call:
            scopes = counted_live(timeline)
            failing = await self._node.workers.run("rules", retry_plugins, scopes, (), None) if scopes else []
            self._may_call = not failing
        if not (has_code and supports_all(live, self._may_call)):
            raise Invalid(f"{self._node.name} lacks a custom rule or a definition that this partition counts under")

    async def compile(self) -> None:
        self._compiled = await self._compile(self._timeline.schedule)

    async def count(self, batches: Sequence[Batch], may_suspend: Callable[[str], bool]) -> Counts:
        """The events are saved, and can't be refused. So a rule that fails whatever the event must be suspended."""
        breaks, events = Breaks(lambda: self._node.now().monotonic), []
        for columns in _decoded(batches):
            events.append(columns)
            await breaks.take_if_due()
        has_code = self._has_pending_code()
        exempt = await self._try_custom_rules(batches, events, has_code, may_suspend)
        slices = [(columns, batch.counted) for batch, columns in zip(batches, events, strict=True)]
        if has_plugins := calls_plugins(self._timeline):
            slices = list(_slices(batches))
        while True:
            try:
                async with self._counting if has_plugins else contextlib.nullcontext():
                    counts = await self._count(slices, exempt, breaks)
                return counts if has_code else counts._replace(pending=None)
            except DefinitionFailed as error:
                if not (error.rule.startswith(PLUGIN) or may_suspend(error.rule)):
                    raise RulesFailHere([error.rule], f"raises here: {error.cause}") from error
                found = [(number, each) for number, each in at_fault(self._timeline, error) if each.first >= UNPLACED]
                if not (more := [each for each in shifted(found, -UNPLACED) if each not in exempt]):
                    raise
                exempt += more

    def _has_pending_code(self) -> bool:
        """A plugin may be missing here, or still loading its data. Then its epoch waits, and the counts don't."""
        try:
            pending, start = self._timeline.pending, self._timeline.closed_until
            return pending is None or supports_all(pending.applying_from(start), self._may_call)
        except Unavailable:
            return False

    async def _compile(self, schedule: Schedule) -> Counter:
        counter, start, run = Counter(), self._timeline.closed_until, asyncio.get_running_loop().run_in_executor
        await with_files(self._node.files, lambda: run(_compilers(), counter.prepare, schedule, start))
        return counter

    async def _compile_pending(self, epoch: Epoch) -> Counter | None:
        with contextlib.suppress(KestrelError, OSError):
            if supports_all(applying_from([(0, epoch)], self._timeline.closed_until), self._may_call):
                return await self._compile([(0, epoch)])
        await asyncio.sleep(RETRY_S)
        return None

    def _pending_if_ready(self) -> Epoch | None:
        if not ((pending := self._timeline.pending) and pending.screened):
            self._compiling = None
            return None
        if self._compiling and self._compiling[0] == pending.epoch.number:
            if not self._compiling[1].done():
                return None
            if self._compiling[1].result():
                return pending.epoch
        self._compiling = pending.epoch.number, self._node.spawn(self._compile_pending(pending.epoch))
        return None

    async def _try_custom_rules(
        self, batches: Sequence[Batch], events: Sequence[Columns], pending_too: bool, may_suspend: Callable[[str], bool]
    ) -> Exemptions:
        timeline, now = self._timeline, self._node.now
        times = min(int(each.time.min()) for each in events), max(int(each.time.max()) for each in events)
        parts = [Part(0, b"", sum(map(len, events)), *times, 0)]
        if not (scopes := self._screen.scopes(timeline, parts, pending_too)):
            return []
        parts[0].rows = b"".join(batch.rows for batch in batches)
        job = self._screen.job(timeline, scopes, parts, now().monotonic)
        findings = await self._node.workers.run("rules", run_job, job._replace(are_saved=True))
        hopeless = [each.rule for _, each in findings if isinstance(each, Hopeless)]
        if not all(map(may_suspend, hopeless)):
            raise RulesFailHere(hopeless)
        return self._screen.decide(timeline, parts, findings, now().monotonic)[0]

    async def _count(self, slices: Sequence[tuple[Columns, Mask]], exempt: Exemptions, breaks: Breaks) -> Counts:
        placed = [(number, each.as_report() if each.raised else each) for number, each in shifted(exempt, UNPLACED)]

        def exempting(epoch: Epoch) -> Epoch:
            own = [each for number, each in placed if number == epoch.number]
            return replace(epoch, exempt=(*epoch.exempt, *own)) if own else epoch

        async def under(schedule: Schedule) -> bytes:
            counter, schedule = Counter(), [(first, exempting(epoch)) for first, epoch in schedule]
            for columns, counted in slices:
                counter.add(columns, schedule, counted)
                await breaks.take_if_due()
            return packing.export(counter)

        pending = self._pending_if_ready()
        current = await under(between(self._timeline.schedule, self._timeline.closed_until))
        if not (self._timeline.pending and self._timeline.pending.screened):
            return Counts(current, b"", exempt)
        return Counts(current, await under([(0, pending)]) if pending else None, exempt)


@cache
def _compilers() -> Threads:
    """Rounds wait for compiling, so it must not queue behind the folds that a resize puts on the loop's threads."""
    return Threads(8, "rules")


def _decoded(batches: Sequence[Batch]) -> Iterator[Columns]:
    position = UNPLACED
    for batch in batches:
        yield Columns.from_rows(batch.rows, position) if batch.decoded is None else batch.decoded.placed(position)
        position += len(batch.counted)


def _slices(batches: Sequence[Batch]) -> Iterator[tuple[Columns, Mask]]:
    """Small batches are joined and large ones cut, since a plugin may take time both for a call and for an event."""
    position, first, count = UNPLACED, 0, 0
    for end, batch in enumerate(batches, 1):
        count += len(batch.counted)
        if count >= CALL_EVENTS or end == len(batches):
            columns = Columns.from_rows([each.rows for each in batches[first:end]], position)
            counted = np.concatenate([each.counted for each in batches[first:end]])
            for some in np.array_split(np.arange(count, dtype=INT32), -(-count // CALL_EVENTS)):
                yield columns.pick(some), counted[some]
            position, first, count = position + count, end, 0
