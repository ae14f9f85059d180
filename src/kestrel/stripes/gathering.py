"""A home's side of a round: it asks each stripe for its next stretch, and gives their events positions.

A stripe has one open question at most. A round goes on without a slow stripe, and a later round logs its answer.
"""

import asyncio
import contextlib
import logging
from collections.abc import Iterable, Sequence
from copy import copy
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from kestrel.cluster import layouts
from kestrel.errors import Unavailable
from kestrel.limits import MIB
from kestrel.log.timing import Now
from kestrel.partition.home import Home
from kestrel.partition.intake import SCREENED_BYTES
from kestrel.partition.screen import may_screen
from kestrel.slowpath.lost_files import fold_without
from kestrel.stripes import rules
from kestrel.stripes.adding import Adder
from kestrel.stripes.host import Host
from kestrel.stripes.messages import STRETCH_BYTES, AskStretch, Report, RulesVersion
from kestrel.timeline.effects.upgrades import level_record
from kestrel.timeline.records import Announced, Gathered, Passed, Released
from kestrel.timeline.stripes import Seat, Stamp, Stretch
from kestrel.timeline.timeline import Timeline
from kestrel.times import AFTER_TURN_S, TICK_S, until_next

logger = logging.getLogger(__name__)

DUTY = "gathering stripes"
EVERY_S = 2 * TICK_S
"""If no reader asks for a round sooner. It begins when the gateways' turn has just reached the stripes."""
BUSY_EVENTS = 2000
"""After a round of so many, gateways send once in a tick at most. So readers can't make rounds more frequent."""
MANY_STRIPES = 4
"""With so many, readers get no such round between two others. It would double what each stripe costs its home."""
LEAST_S = 0.02
"""Readers can't make rounds more frequent than this, since each costs every stripe a check and the home a commit."""
LOOP_SHARE = 0.25
"""With many campaigns, rounds are also spaced so that adding up their counts takes only this much of a core."""
REPEATED_BYTES = 4096
"""Rules of up to this size go with every question, so that a stripe's new leader has them at once."""
REPEAT_AFTER_S, ANSWER_WITHIN_S = 1.0, 3.9
"""A question may be lost, or its answer slow to travel. So it is repeated while the earlier calls go on."""
COUNTS_BYTES = 2 * MIB
"""Stretches are kept so short that a round's packed counts take about this much at most. Adding up a whole backlog
with views would hold the loop until the leader was replaced, and then the next leader's too."""
SLOW_S, SLOW_RATIO = 0.12, 3
"""A round leaves a stripe behind once it has taken this long, and this many times as long as the quickest."""
GONE_S = 5.0
"""Rounds wait for a stripe that has been silent for this long. No step can end without it, so they would pile up."""
_TERMS = attrgetter("stripe.gathered", "stripe.broken", "barrier", "is_announced", "refolded", "rules_version")


class _Told(NamedTuple):
    rules: RulesVersion | None = None
    stamp: Stamp | None = None


class _Question(NamedTuple):
    request: AskStretch
    stamp: int
    """The home's log time when it was asked."""
    asked_at: float
    answer: asyncio.Task[Report]


class Gatherer:
    """One leadership's."""

    def __init__(self, node: Host, partition: Home) -> None:
        self._node, self._partition, self._rounds = node, partition, partition.rounds
        self._round, self._adder = (partition.timeline.position, 0), Adder(node)
        self._busy_s = self._busy_until = 0.0
        self._stretch_bytes = COUNTS_BYTES // max(1, len(partition.timeline.spread.stripes))
        self._told: dict[int, _Told] = {}
        self._open: dict[int, _Question] = {}
        self._reached: dict[int, tuple[int, int]] = {}
        """By stripe, the round and the stamp of the last question whose logged answer left nothing behind."""
        self._barrier_awaits: list[asyncio.Task[Report]] | None = None
        self._hopeless: set[tuple[str, str]] = set()
        self._rules_key: object = None
        self._schedule: object = None
        self._rules: tuple[RulesVersion, bytes] = (0, 0), b""

    async def run(self) -> None:
        """Readers wait for it, so unlike other duties it takes no longer rest after a failure."""
        try:
            while True:
                began, is_behind, self._busy_s = self._node.now(), False, 0.0
                try:
                    is_behind = await self._advance()
                except Exception as error:
                    self._withdraw(self._open)
                    self._partition.trouble.note(DUTY, error)
                if not is_behind:
                    await self._rest(began)
        finally:
            self._withdraw(self._open)

    async def _rest(self, began: Now) -> None:
        def after_turn(period_s: float, least_s: float) -> float:
            return least_s + until_next(period_s, AFTER_TURN_S - least_s, began.wall_ms / 1000)

        least_s = min(max(LEAST_S, self._busy_s / LOOP_SHARE), 2 * EVERY_S)
        due_s, stripes = after_turn(EVERY_S, least_s), len(self._partition.timeline.spread.stripes)
        if began.monotonic < self._busy_until:
            least_s = due_s if stripes >= MANY_STRIPES else after_turn(TICK_S, least_s)
        if self._node.now().monotonic >= began.monotonic + due_s:
            return  # Even a wait of no time takes three turns of a busy loop.
        if stripes:
            self._rounds.expect(began.monotonic + due_s - self._node.now().monotonic)
        await asyncio.sleep(began.monotonic + least_s - self._node.now().monotonic)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(began.monotonic + due_s - self._node.now().monotonic):
                await self._rounds.wanted.wait()

    async def _advance(self) -> bool:
        """Returns whether there is more to do at once."""
        partition = self._partition
        if not partition.timeline.spread.stripes:
            self._withdraw(self._open)
            self._rounds.end(f"partition {partition.number} has just returned to one log")
            partition.trouble.clear(DUTY)
            return False
        if partition.timeline.spread.has_reached_barrier:
            return await partition.propose(Passed())
        if self._may_announce():
            return await partition.propose(Announced())
        self._round = self._round[0], self._rounds.begin()
        is_behind = await self._gather()
        if all(self._node.now().monotonic < each.asked_at + REPEAT_AFTER_S for each in self._open.values()):
            partition.trouble.clear(DUTY)
        return is_behind or partition.timeline.spread.announced is not None

    def _may_announce(self) -> bool:
        """A barrier holds all stripes until the slowest has reached it. So those that are slow now answer first."""
        if not is_barrier_due(self._partition.timeline):
            self._barrier_awaits = None
            return False
        if self._barrier_awaits is None:
            self._barrier_awaits = [each.answer for each in self._open.values()]
        return not any(each.answer in self._barrier_awaits for each in self._open.values())

    async def _gather(self) -> bool:
        """Returns whether there is more to gather at once."""
        partition, timeline = self._partition, self._partition.timeline
        basis, switching = timeline.counting_basis(), self._rounds.switching
        requests = {seat.stripe.number: self._request(seat) for seat in timeline.spread.seats()}
        self._ask_idle(requests)
        await self._await_answers()
        answers = {number: each.answer.result() for number, each in self._open.items() if each.answer.done()}
        answered = {number: self._open.pop(number) for number in answers}
        if failure := next((each.failure for each in answers.values() if each.failure), None):
            await fold_without(self._node.files.fetch, partition, failure.unfetchable, partition.replica.route.nodes)
            raise Unavailable(failure.cause)
        self._hopeless.clear()
        reports = _up_to_first_suspension(
            [answers.get(number) or _empty_report(each) for number, each in requests.items()]
        )
        whole = {number: answered[number] for number, each in zip(requests, reports, strict=True) if each.is_complete}
        reached = {number: self._reached.get(number, (0, 0)) for number in requests}
        reached |= {number: (each.request.round[1], each.stamp) for number, each in whole.items()}
        oldest_round, as_of = min(reached.values())
        record = await self._add_up(basis, reports, as_of)
        if timeline.level < 8 and any(each.histories for each in record.stretches):
            await partition.propose(level_record(timeline, 8))  # A stripe has heard of the upgrade first.
        if switching != self._rounds.switching:
            return True
        if not await partition.propose(record, 1 + sum(each.events for each in record.stretches)):
            return True
        for each in record.stretches:
            # Only the commit shows it: a deposed leader's outdated question gets such an answer too.
            if each.lost and each.broken:  # A sound stripe has only skipped positions after a crash.
                logger.error("partition %d: positions %s of log %d are lost", partition.number, each.lost, each.stripe)
        self._reached = reached
        self._rounds.complete(oldest_round, partition.timeline.position)
        return len(whole) < len(answered) or any(each.request.round < self._round for each in answered.values())

    def _ask_idle(self, requests: dict[int, AskStretch]) -> None:
        """Also those whose open question is outdated."""
        still_good = {number for number, each in self._open.items() if _is_alike(each.request, requests.get(number))}
        self._withdraw(self._open.keys() - still_good)
        stamp, now = self._partition.stamp(), self._node.now().monotonic
        for number, request in requests.items():
            if number not in self._open:
                self._open[number] = _Question(request, stamp, now, asyncio.create_task(self._ask(request)))

    async def _await_answers(self) -> None:
        """Returns once all stripes have answered, one has failed, or the others are slow."""
        began, answers = self._node.now().monotonic, [each.answer for each in self._open.values()]
        is_silent, left_s = any(began > each.asked_at + GONE_S for each in self._open.values()), None
        if not (is_silent or self._hopeless or self._partition.timeline.spread.announced):
            await asyncio.wait(answers, return_when=asyncio.FIRST_COMPLETED)
            quickest_s = self._node.now().monotonic - began
            left_s = max(SLOW_S, SLOW_RATIO * quickest_s) - quickest_s
        if not all(each.done() for each in answers):
            await asyncio.wait(answers, timeout=left_s, return_when=asyncio.FIRST_EXCEPTION)

    def _withdraw(self, numbers: Iterable[int]) -> None:
        for number in list(numbers):
            if not (answer := self._open.pop(number).answer).cancel() and not answer.cancelled():
                answer.exception()  # Or asyncio would log it.

    async def _add_up(self, basis: tuple[int, ...], reports: Sequence[Report], as_of: int) -> Gathered:
        counts, counts_s = await self._adder.add_up(each.counts for each in reports)
        parts = [each.pending for each in reports]
        pending, pending_s = (None, 0.0) if None in parts else await self._adder.add_up(filter(None, parts))
        record = Gathered(basis, tuple(each.stretch for each in reports), as_of, counts, pending)
        self._busy_s = counts_s + pending_s
        self._stretch_bytes = _fitting_bytes(record) or self._stretch_bytes
        if sum(each.events for each in record.stretches) >= BUSY_EVENTS:
            self._busy_until = self._node.now().monotonic + 2 * EVERY_S
        return record

    def _request(self, seat: Seat) -> AskStretch:
        timeline = self._partition.timeline
        spread, stripe = timeline.spread, copy(seat.stripe)
        stripe.broken |= self._partition.is_survivor(stripe)
        barrier, told = spread.announced or spread.barrier, self._told.get(stripe.number, _Told())
        (version, extracted), released = self._current_rules(), released_to(timeline, seat)
        return AskStretch(
            self._round,
            stripe,
            replace(barrier, accepting=False) if seat.is_retiring else barrier,
            spread.announced is not None,
            timeline.time if barrier.settings == timeline.settings else 0,
            timeline.refolded,
            version,
            b"" if told.rules == version and len(extracted) > REPEATED_BYTES else extracted,
            None if told.stamp == released.stamp else released,
            min(self._stretch_bytes, SCREENED_BYTES if may_screen(timeline) else STRETCH_BYTES),
            tuple(sorted(self._hopeless)),
            senders.horizon(self._node.now()) if (senders := self._partition.replica.watch.senders) else 0,
            len(timeline.forfeits),
        )

    async def _ask(self, request: AskStretch) -> Report:
        told = self._told.pop(number := request.stripe.number, _Told())
        report = await self._call(request)
        if senders := self._partition.replica.watch.senders:
            for time in report.senders_times:
                senders.hear(time, self._node.now())
        if report.failure and report.hopeless:
            self._hopeless.update(report.hopeless)
            raise Unavailable(report.failure.cause)
        stamp = request.released.stamp if request.released and report.has_released else told.stamp
        self._told[number] = _Told(request.rules_version, stamp)
        return report

    async def _call(self, request: AskStretch) -> Report:
        """Readers wait for it, so a silent stripe is asked again. If it is only slow, the calls share one answer."""
        number, calls = request.stripe.number, set[asyncio.Task[Report | None]]()

        async def call() -> Report | None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(ANSWER_WITHIN_S):
                    return await self._node.leaders.call(number, request, Report)
            return None

        try:
            while self._partition.timeline.spread.seat_of(number):
                if layouts.has_ended(self._node.view.documents, number):  # This log has lost the records of that.
                    end, lost = request.stripe.gathered, request.stripe.lost_by_dropping(request.stripe.gathered)
                    stretch = Stretch(number, end, end, barrier=request.barrier.position, lost=lost, broken=True)
                    return Report(stretch, True)
                calls.add(asyncio.create_task(call()))
                done, calls = await asyncio.wait(calls, timeout=REPEAT_AFTER_S, return_when=asyncio.FIRST_COMPLETED)
                if report := next(filter(None, [each.result() for each in done]), None):
                    return report
                self._partition.trouble.note(DUTY, Unavailable(f"log {number} is slow to answer, or has no leader"))
        finally:
            for each in calls:
                each.cancel()
        return _empty_report(request)  # The round will be void.

    def _current_rules(self) -> tuple[RulesVersion, bytes]:
        timeline, switching = self._partition.timeline, self._rounds.switching
        replay = self._partition.screen.catch_up or timeline.replay
        reach = replay and (replay.epoch.number, replay.governs)
        key = timeline.counting_basis(), timeline.switched, timeline.closed_until, reach, switching
        if key != self._rules_key or timeline.schedule is not self._schedule:
            self._rules_key, self._schedule = key, timeline.schedule
            self._rules = (timeline.position, switching), rules.extract(timeline, replay)
        return self._rules


def _empty_report(request: AskStretch) -> Report:
    return Report(Stretch(request.stripe.number, request.stripe.gathered, request.stripe.gathered))


def _is_alike(earlier: AskStretch, present: AskStretch | None) -> bool:
    """Whether an answer to the earlier question may be logged in place of one to the present question."""
    return present is not None and _TERMS(earlier) == _TERMS(present)


def _fitting_bytes(record: Gathered) -> int:
    """How long the next stretches may be, or 0 if the round doesn't tell. Counts grow no faster than their events."""
    counts = len(record.counts) + len(record.pending or b"")
    return max(each.size for each in record.stretches) * COUNTS_BYTES // max(1, counts)


def is_barrier_due(timeline: Timeline) -> bool:
    """The floor rises with every closing, so only a cut of retention needs a barrier for that."""
    last, due = timeline.spread.barrier, timeline.next_barrier()
    is_cut = timeline.change is not None and timeline.change.floor > last.floor
    differs = (due.closed_until, due.accepting, due.settings) != (last.closed_until, last.accepting, last.settings)
    return timeline.spread.announced is None and (differs or is_cut)


def released_to(timeline: Timeline, seat: Seat) -> Released:
    runs = tuple(timeline.spread.runs_of(seat.share, seat.era))
    stamp = timeline.archived, timeline.switched, runs[-1].file.last if runs else 0
    absent = tuple(timeline.absent.values())
    return Released(stamp, seat.stripe.archived, timeline.archived, timeline.exact_until, runs, absent)


def _up_to_first_suspension(reports: Sequence[Report]) -> list[Report]:
    """A rule that one stretch suspends is suspended at all later positions, so the later stretches must wait."""
    for index, report in enumerate(reports, 1):
        if any(each.last >= report.stretch.events for _, each in report.stretch.exempt):
            later = [each.stretch for each in reports[index:]]
            return [*reports[:index], *(Report(Stretch(each.stripe, each.after, each.after)) for each in later)]
    return list(reports)
