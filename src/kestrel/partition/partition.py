"""One run of a partition's replica on this node: joins the protocol, the state and those who wait on them."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from kestrel import levels, limits, metrics
from kestrel.cluster import changes, layouts
from kestrel.counting.fold import Fold
from kestrel.counting.ids import DamagedRun, Lookup
from kestrel.errors import Damaged, NotLeader, Unavailable, Unconfirmed, Unreadable
from kestrel.fastpath.runs import read_runs
from kestrel.fastpath.state import Bounds, State
from kestrel.fastpath.stripe import StripeState
from kestrel.log import timing
from kestrel.log.entry import Entry
from kestrel.log.leader import Leader
from kestrel.log.logtime import Doubt
from kestrel.log.messages import Fitness
from kestrel.log.replica import Replica
from kestrel.log.route import Route
from kestrel.log.timing import Now
from kestrel.partition.admission import Pressure, Terms, pressure
from kestrel.partition.home_clock import HomeClock
from kestrel.partition.host import Host
from kestrel.partition.intake import Intake, Submission
from kestrel.partition.rate import Rate
from kestrel.partition.resizing import Resizing
from kestrel.partition.rounds import Rounds
from kestrel.partition.screen import Exemptions, Scope, Screen
from kestrel.partition.submit import MOVED, Part, Result
from kestrel.partition.witness import Witnessing
from kestrel.settings import END_OF_TIME, Change
from kestrel.storage.wal import Located
from kestrel.timeline import checkpoint
from kestrel.timeline.effects.upgrades import level_record
from kestrel.timeline.pauses import run_of
from kestrel.timeline.records import (
    Adopted,
    Configure,
    Cutover,
    Expire,
    Record,
    Released,
    Restore,
    encode_record,
    readable,
)
from kestrel.timeline.stripes import Barrier, Stripe, home_of, is_stripe
from kestrel.timeline.timeline import Timeline
from kestrel.troubles import Troubles

logger = logging.getLogger(__name__)

RECOUNTING = "recounting open windows"
APPLYING = "applying the log"
APPLY_BYTES = 512 << 10
APPLY_SLICE_S = 0.01
STANDBY_LAG_S, STANDBY_LAG_BYTES = 0.25, 2 << 20
"""A standby lets this much log gather, since entries folded in a row find the caches warm. It has caught up before a
silent leader's takeover can begin. See `journal/cold-folds.md`."""
ONE_FOLLOWER_S = 0.005
"""A check of leadership that one follower has not answered by then goes to the others too."""
WARM_ON_DEMAND_S = 60.0
LEADERLESS_S = 2.0
"""Readers hurry a large fold only after this long without a leader, whose own fold would be ready as soon."""
CHECKPOINT_BYTES_PER_S = 256 << 10
CHECKPOINT_GAIN = 8
"""A large checkpoint is written no faster than that rate, unless the log has grown to this many times its size."""
SMALL_CHECKPOINT_BYTES = 1 << 20
STUCK_S = 180.0
SHUNNED_S = 1800.0
"""A leader whose closings have made no progress for `STUCK_S` gives way for this long: its node may be the cause."""
FROZEN_S = 10.0
"""After so long without a poll, the process has been suspended. That time says nothing about its closings."""
DEFECT_S = 120.0
REVIEW_EVERY_S = 2.0
EARLY_S = 0.5
"""A stripe that is about to open holds events this long before it sends them back, or gateways would flood it."""


class Partition:
    def __init__(self, node: Host, route: Route) -> None:
        self.node = node
        self.number = route.partition
        self.log = node.wal.log(self.number)
        self.replica = self._join(route)
        if self.replica.diverged:
            lost_commits = self.replica.lost_commits
            logger.warning("partition %d: dropping a log that a later term has left behind", self.number)
            node.wal.drop(self.number)
            self.log = node.wal.log(self.number)
            self.replica = self._join(route)
            self.replica.lost_commits = lost_commits
        self.state = self._read_checkpoint()
        self._brief(self.replica)
        self.witness = Witnessing(self.replica, node.view)
        self.intake = Intake(node.replication.reply)
        self.observers: list[Callable[[Record], None]] = []
        self.stepping = asyncio.Lock()
        """Held by each step of the slow path. Holding it keeps `timeline.archived` still."""
        self.replaying = asyncio.Lock()
        self.trouble = Troubles(f"partition {self.number}")
        self.screen = Screen()
        self.rounds, self.resizing = Rounds(), Resizing()
        self.expired_at = node.now().monotonic
        """When the retention floor last rose, or this run began."""
        self._archived_at = self.expired_at
        self._defect = "", 0.0
        self._review_due_at = self._polled_at = 0.0
        self.rate = Rate()
        self.seen_synced = -1
        """How far the log was synced at the last poll."""
        self._serving: Leader | None = None
        self._served_through = 0, 0
        """The term in which it last served, and where its log ended when it stopped."""
        self._duties: asyncio.Task[None] | None = None
        self._warming: asyncio.Task[None] | None = None
        self._warming_since = 0.0
        self._reading: asyncio.Task[None] | None = None
        """Looks up the next entry's ids on the disk. No entry is applied meanwhile."""
        self._decoding: checkpoint.Decoding[Timeline] | None = None
        self._recounting: tuple[int, asyncio.Task[None]] | None = None
        self._wanted_warm_until = self._checkpointed = self._stepped = self._shunned_until = self._led_at = 0.0
        self._fold_due_at, self._fold_due_bytes = 0.0, 0
        self._proposals: dict[int, asyncio.Future[bool]] = {}
        self._changing: Change | None = None
        """The last change of settings that this leader has written. It may not be committed yet."""
        self._adopting: Barrier | None = None
        """The same for a stripe's barriers."""
        self._early: list[Submission] = []
        """Events that have reached a stripe before it opened."""
        self._checks: list[tuple[float, int, asyncio.Future[None]]] = []
        self._conditions: dict[asyncio.Future[None], Callable[[], bool]] = {}

    @property
    def timeline(self) -> Timeline:
        return self.state.timeline

    @property
    def fold(self) -> Fold | None:
        return self.state.fold

    @property
    def leading(self) -> bool:
        return self._serving is not None and self._serving is self.replica.leader

    @property
    def caught_up(self) -> bool:
        replica, now = self.replica, self.node.now()
        working = self.leading if replica.leader else bool(self.state.folding) or not replica.should_fold
        return working and replica.in_touch(now) and replica.is_saving(now)

    @property
    def fold_is_awaited(self) -> bool:
        """By a reader, or since this replica leads or is about to. Otherwise it would only be a standby's."""
        replica = self.replica
        to_lead = bool(replica.leader or replica.candidate) or replica.plan.nodes[0] == self.node.name
        return to_lead or self._led_at + LEADERLESS_S < self.node.now().monotonic < self._wanted_warm_until

    @property
    def lost_until(self) -> int:
        """Whatever has an earlier position comes from before the last accepted loss. 0 if there was none."""
        loss = self.replica.route.loss
        return loss.accepted_resume if loss else 0

    @property
    def forgot_at(self) -> int:
        """A log time at or after the last accepted loss, also of a cluster that was backed up. 0 if there was none."""
        timeline = self.timeline
        return (timeline.lost_at or timeline.time) if self.lost_until else timeline.forgot_at

    @property
    def has_unheard_survivors(self) -> bool:
        """Whether some of its stripes are from before that loss, and no round has yet found them broken."""
        return any(self.is_survivor(each) and not each.broken for each, *_ in self.timeline.spread.seats())

    def is_survivor(self, stripe: Stripe) -> bool:
        """One whose plan was lost too is planned again, and then only the published layout shows its age."""
        if not self.lost_until or stripe.planned < self.lost_until:
            return bool(self.lost_until)
        published = layouts.read(self.node.view.documents, self.number)
        return published.version < self.lost_until and any(stripe.number in each for each in published.sets)

    @property
    def warming_s(self) -> float:
        """For how long the present attempt to build a fold has been reading files."""
        return self.node.now().monotonic - self._warming_since if self._warming else 0.0

    def age_ms(self) -> int | None:
        """An upper bound on the age of `timeline.as_of` that no single wrong clock can lower, if there is one."""
        clocks = self._leader().clocks(self.node.now())
        return None if clocks.doubt is Doubt.BEHIND else max(0, clocks.latest - self.timeline.as_of)

    @property
    def defect(self) -> str:
        """What lately made this replica give way."""
        cause, until = self._defect
        return cause if self.node.now().monotonic < until else ""

    def give_way(self, cause: str, seconds: float = DEFECT_S) -> None:
        """Lets a fitter replica lead, for as long as this is called again and again."""
        self._defect = cause, max(self._defect[1], self.node.now().monotonic + seconds)

    def shun(self) -> None:
        """Its steps make no progress, so it lets others lead for a long time."""
        self._shunned_until = self.node.now().monotonic + SHUNNED_S

    def next_step(self, scale: float = 1) -> Bounds | None:
        return self.state.next_step(1000 * (self.node.now().monotonic - self._archived_at), scale)

    def tail(self, after: int) -> Located:
        """The whole entries that hold the unarchived positions after this one."""
        return self.log.locate(self.state.entry_end_before(after), self.state.position)

    def pressure(self) -> Pressure:
        full, leader = self.node.full, self.replica.leader
        if not full and leader and leader.followers_full:
            full = "disk: the followers have no room"
        state = self.state
        ungathered = state.ungathered_bytes if isinstance(state, StripeState) else 0
        return pressure(
            self.intake.bytes, state.backlog_bytes, state.closing_lag_ms, full, ungathered, state.late_share
        )

    def submit(self, submission: Submission) -> None:
        if self._early or self._is_about_to_open():
            self._early.append(submission)
        else:
            self._submit(submission)

    def _is_about_to_open(self) -> bool:
        """Whether it leads a stripe that has yet to hear from its home for the first time."""
        clock = self.replica.watch
        return isinstance(clock, HomeClock) and not (clock.heard or self.log.last_time) and bool(self.replica.leader)

    def _submit_early(self) -> None:
        early, self._early = self._early, []
        for submission in early:
            self._submit(submission)
        if self.intake.queued:
            self.write_queued(self.node.now())
            self.node.replication.wake(self, wholly=False)

    def _submit(self, submission: Submission) -> None:
        if not self.leading or self._is_about_to_open():
            self.intake.answer(submission, Result("not_leader"))
        elif isinstance(self.state, StripeState) and not self.state.following.accepting:
            self.intake.answer(submission, Result("refused", reason=MOVED))
        elif self.node.closed:
            self.intake.answer(submission, Result("refused", reason=self.node.closed))
        elif self.intake.queued and self.intake.bytes < limits.UNCOMMITTED_BYTES:
            self.intake.add(submission)  # The first part of this write has passed the check below.
        elif (load := self.pressure()).level >= 1:
            self.intake.answer(submission, Result("refused", reason=load.reason))
        else:
            self.intake.add(submission)

    async def confirm(self) -> None:
        """Returns once the state holds all that anyone has been told, by a check begun after this call."""
        if not self.timeline.spread.stripes:
            await self.confirm_leadership()
        if self.timeline.spread.stripes:  # A round ends with a commit, which confirms the leadership too.
            self._leader()
            await self.rounds.await_complete()

    async def confirm_leadership(self) -> None:
        """`confirm`, but for the events that stripes have saved. It does not wait for them."""
        leader, loop = self._leader(), asyncio.get_running_loop()
        waiter: asyncio.Future[None] = loop.create_future()
        self._checks.append((begun := leader.begin_check(everyone=False), self.replica.commit, waiter))
        self.node.replication.wake(self, wholly=False)
        timer = loop.call_later(ONE_FOLLOWER_S, self._ask_everyone, leader, begun)
        try:
            await waiter
        finally:
            timer.cancel()

    def _ask_everyone(self, leader: Leader, begun: float) -> None:
        if leader.confirmed <= begun:
            leader.begin_check()
            self.node.replication.wake(self)

    async def propose(self, record: Record, positions: int = 1) -> bool:
        """Append a control record, and return whether it took effect."""
        leader, now = self._leader(), self.node.now()
        entry = leader.append(now, leader.stamp(now), readable(record, self.timeline.level), positions)
        waiter: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._proposals[entry.position] = waiter
        if isinstance(record, Configure):
            self._changing = record.change
        elif isinstance(record, Adopted):
            self._adopting = max(record.barrier, self._adopting or record.barrier, key=lambda each: each.position)
        self.node.replication.wake(self)
        return await waiter

    def stamp(self) -> int:
        """The log time that an entry would get now."""
        return self._leader().stamp(self.node.now())

    async def until(self, condition: Callable[[], bool]) -> None:
        """The condition is tried whenever entries have been applied. Raises `NotLeader` if the leadership ends."""
        while not condition():
            self._leader()
            self._conditions[waiter := asyncio.get_running_loop().create_future()] = condition
            try:
                await waiter
            finally:
                del self._conditions[waiter]

    async def apply_written(self) -> None:
        """Returns once the timeline shows every record that this leader has written so far."""
        written = self.log.last
        await self.until(lambda: self.state.position >= written)

    async def rest(self, seconds: float, until: Callable[[], bool]) -> None:
        """`until`, but for no longer than that."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self.until(until)

    def hurry(self, position: int) -> None:
        """Has the events up to there archived at once."""
        self.state.hurry_until = max(self.state.hurry_until, position)
        self.node.replication.wake(self)

    async def archive_all_written(self) -> None:
        self.hurry(written := self.log.last)
        await self.until(lambda: self.state.has_archived(written))

    async def archive_stripes(self, position: int, start: int = 0, end: int = END_OF_TIME) -> None:
        """Returns once the events up to the position, and in those minutes, are in the archive or in `tail`."""
        spread = self.timeline.spread
        if end <= self.timeline.exact_until and not any(each.may_be_late_in(start, end) for each in spread.rounds):
            return
        if spread.rounds and spread.rounds[0].position - spread.rounds[0].events <= position:
            self.hurry(last := spread.rounds[-1].position)
            await self.until(lambda: self.state.has_archived(last))

    async def warm(self) -> None:
        """Build a fast path here for a while, so that this replica can answer while there is no leader."""
        self._wanted_warm_until = self.node.now().monotonic + WARM_ON_DEMAND_S
        while not self.fold:
            if not self.state.able or self.node.now().monotonic > self._wanted_warm_until:
                raise Unavailable(f"{self.node.name} can't count partition {self.number} at present")
            await asyncio.sleep(0.02)

    def scopes(self, parts: list[Part]) -> list[Scope]:
        return self.screen.scopes(self.timeline, parts, self.state.able_to_recount)

    def write_queued(self, now: Now, screened: list[Exemptions] | None = None) -> None:
        if not (self.leading and self._leader().accepting(now)):
            self.intake.turn_away()
        elif screened is None and self.scopes([each.part for each in self.intake.queued]):
            self.screen.wanted.set()
        else:
            self.screen.written(self.intake.write(self._leader(), now, self.pressure(), self._terms(), screened))

    def poll(self, now: Now, wholly: bool = True) -> bool:
        """Act on whatever has changed. Returns whether there is more to do, such as entries to apply.

        A follower leaves all but the protocol to a poll that is `wholly` one, so that folding holds up no commit.
        So does a leader with nothing to apply, since most of its polls only check its leadership.
        """
        replica = self.replica
        if replica.diverged:
            raise Damaged("this replica has applied records that `trust-disks` has left behind")
        self._brief(replica)
        replica.poll(now)
        self.seen_synced = self.log.synced
        if self._early and (now.monotonic > self._early[0].arrived + EARLY_S or not self._is_about_to_open()):
            self._submit_early()
        if not (wholly or replica.leader or replica.candidate or self._serving or self.log.base > self.state.position):
            return False
        serving = self._serving if self.leading else None
        if serving and not (wholly or serving.stalled or replica.candidate or self.state.position < replica.commit):
            self._release_checks(serving)
            return False
        if self._serving and (self._serving is not replica.leader or self._serving.stalled):
            self._stop_serving()
        if self.log.base > self.state.position and not self._restart_from_snapshot():
            return True
        behind = not self._folds_later(now) and self._apply(now.monotonic + APPLY_SLICE_S)
        if behind or self._reading:
            self._fold_due_at = 0.0
        if self._warming and self._warming.done():
            self._warming = None
        # A fold that is warming up still needs the log that a checkpoint would drop.
        if self.log.base < self.timeline.archived and not self._warming and self.timeline.level >= levels.PREVIOUS:
            self._checkpoint(now)
        if now.monotonic >= self._review_due_at:
            self._review_due_at = now.monotonic + REVIEW_EVERY_S
            self.state.review_if_unable()
        self._manage_fold(now, behind)
        fitness_before, replica.fitness = replica.fitness, self._fitness(now)
        leader, replica.has_defect = replica.leader, now.monotonic < self._defect[1]
        if leader and not self._serving and not leader.stalled and self._may_serve():
            self._serve(leader, now)
        if (senders := replica.watch.senders) and not self._hears_all_senders():
            senders.miss(now)
        if self._checks and leader:
            self._release_checks(leader)
        for waiter, condition in self._conditions.items():
            if not waiter.done() and condition():
                waiter.set_result(None)
        return behind or replica.fitness is not fitness_before

    def close(self) -> None:
        self.replica.end()
        self._stop_serving()
        self._stop_folding()
        self._submit_early()

    def _join(self, route: Route) -> Replica:
        node, now = self.node, self.node.now()
        if is_stripe(self.number) and route.term == 1:  # A resize waits, and there is no leader to listen for.
            now = replace(now, monotonic=now.monotonic - timing.SILENCE - 2 * timing.RANK_DELAY)
        incarnation = node.place + secrets.token_hex(8)
        replica = Replica(node.name, incarnation, self.log, route, now, node.view.machine_of)
        if is_stripe(self.number):
            replica.watch = HomeClock(node.now())
        return replica

    def _brief(self, replica: Replica) -> None:
        """The timeline may trail the log, so the log may have stripes that only the published layout shows."""
        timeline = self.timeline
        if timeline.spread.serials or layouts.concern(self.node.view.documents, self.number):
            replica.whole_until = timeline.archived_time
        if replica.candidate and is_stripe(self.number):
            replica.is_planned = self.number in layouts.read(self.node.view.documents, home_of(self.number)).planned

    def _leader(self) -> Leader:
        if self._serving is None or not self.leading:
            raise NotLeader(f"{self.node.name} does not lead partition {self.number}")
        return self._serving

    def _terms(self) -> Terms:
        """A record that admits fewer events binds as soon as it is written, and one that admits more when applied."""
        timeline, settings = self.timeline, self.timeline.settings
        if isinstance(state := self.state, StripeState):
            barrier = self._adopting or state.following.barrier
            terms = Terms(settings, timeline.absent.values(), max(timeline.floor, barrier.floor), timeline.closed_until)
            return terms._replace(takes_impressions=state.following.accepting and barrier.accepting)
        due = changes.newest(self.node.view.documents) if timeline.has_first_floor else None
        if (change := self._changing or due) and change.follows(timeline.change):
            settings = min(settings, change.of(settings), key=lambda each: each.retention_ms)
        floor = max(each.floor for each in (timeline, timeline.change, change) if each)
        terms = Terms(settings, timeline.absent.values(), floor, timeline.closed_until, due is not None)
        return terms if timeline.spread.takes_impressions else terms._replace(takes_impressions=False)

    def _hears_all_senders(self) -> bool:
        """Only a leader that serves is sent events, and only rounds bring it the times of its stripes' events."""
        return self.leading and not (self.timeline.spread.stripes and self.rounds.are_stalled)

    def _serve(self, leader: Leader, now: Now) -> None:
        """A log that is below the cluster's level gets one record first, which raises it."""
        term = self.replica.route.term
        if self.timeline.level < self.node.view.level:
            record = level_record(self.timeline, self.node.view.level)
            self._served_through = term, leader.append(now, leader.stamp(now), encode_record(record)).position
            self.node.replication.wake(self)
        elif self.fold:
            self._serving, self._duties = leader, self.node.spawn(self.node.lead(self))
            self._served_through = term, 0

    def _may_serve(self) -> bool:
        """A leader that stops serving forgets its records under way. So it waits for them, as a new one does."""
        route = self.replica.route
        return self.state.position >= route.start and (route.term, self.state.position) >= self._served_through

    def _folds_later(self, now: Now) -> bool:
        replica, size = self.replica, self.log.unarchived_bytes
        if replica.leader or not self.state.folding or self.state.position >= replica.commit:
            return False
        if now.monotonic < self._fold_due_at and size < self._fold_due_bytes and replica.is_steady(now):
            return True
        self._fold_due_at, self._fold_due_bytes = now.monotonic + STANDBY_LAG_S, size + STANDBY_LAG_BYTES
        return False

    def _apply(self, deadline: float) -> bool:
        commit = self.replica.commit
        while self.state.position < commit and not self._reading:
            if self.node.now().monotonic > deadline:
                return True
            try:
                entries = self.log.read(self.state.position + 1, APPLY_BYTES)
            except Unreadable as error:
                self.trouble.note(APPLYING, error)
                return False
            self.trouble.clear(APPLYING)
            if not (entries := [entry for entry in entries if entry.last <= commit]):
                break
            # A leader answers for each entry by itself. Elsewhere, neighbours are folded in one call.
            for group in ([entry] for entry in entries) if self.intake.bytes else self.state.groups(entries):
                if (fold := self.state.folding) and (lookup := self.state.awaits_disk(fold, *group)):
                    self._reading = self.node.spawn(self._read(lookup))
                    break
                self._apply_entry(*group)
                if self.node.now().monotonic > deadline:
                    break
        return False

    async def _read(self, lookup: Lookup) -> None:
        try:
            await read_runs(lookup)
        except DamagedRun:
            self._stop_serving()
            self.state.fold = None
        self._reading = None
        self.node.replication.wake(self)

    def _apply_entry(self, *group: Entry) -> None:
        entry = group[-1]
        differences, began = self.state.differences, self.node.now().monotonic if self.intake.bytes else 0.0
        outcome = self.state.apply(*group)
        self.witness.applied(entry)
        if outcome is None or isinstance(outcome, np.ndarray):
            if entry.events:
                self.rate.add(entry.last + 1 - group[0].position, entry.time, now := self.node.now().monotonic)
                following = self.timeline.following
                if following and not following.accepting and entry.last == self.timeline.position:
                    self._disown(entry)
                elif self.intake.bytes and self.fold:
                    run = run_of(self.timeline.pauses) if self.timeline.level >= 7 else 0
                    self.intake.folded(entry, outcome, began, now, run)
        else:
            for observer in list(self.observers):
                observer(outcome)
            if isinstance(outcome, Cutover | Released):
                self._stepped = self._archived_at = self.node.now().monotonic
            elif isinstance(outcome, Expire):
                self.expired_at = self.node.now().monotonic
            elif isinstance(outcome, Restore):
                self._stop_folding()
        if self.state.differences > differences:
            metrics.PATH_DIFFERENCES.inc()
            logger.error("partition %d: fast and exact counts differ at position %d", self.number, entry.position)
        if (waiter := self._proposals.pop(entry.position, None)) and not waiter.done():
            waiter.set_result(outcome is not None)

    def _disown(self, entry: Entry) -> None:
        """A stripe that has stopped may be deleted without another round, so these events must not be acknowledged."""
        logger.error("log %d has events at position %d, after it stopped. This is a bug", self.number, entry.position)
        if self.leading:
            self.give_way("it wrote events after it had stopped taking them, and acknowledged none. This is a bug")
            self._stop_serving()

    def _release_checks(self, leader: Leader) -> None:
        waiting = []
        for check in self._checks:
            begun, commit, waiter = check
            if leader.confirmed <= begun or self.state.position < commit:
                waiting.append(check)
            elif not waiter.done():
                waiter.set_result(None)
        self._checks = waiting

    def _checkpoint(self, now: Now) -> None:
        size = len(snapshot.state) if (snapshot := self.log.snapshot()) else 0
        rested = now.monotonic - self._checkpointed >= size / CHECKPOINT_BYTES_PER_S
        # A node's partitions all close at once. Events would wait for the disk behind all their checkpoints.
        its_turn = size < SMALL_CHECKPOINT_BYTES or self.node.wal.unsynced_bytes < size
        due = rested or self.log.unarchived_bytes >= CHECKPOINT_GAIN * size
        if due and its_turn and checkpoint.encode_some(self.timeline):
            self._checkpointed = now.monotonic
            self.log.checkpoint(self.state.snapshot())

    def _manage_fold(self, now: Now, behind: bool) -> None:
        replica, state = self.replica, self.state
        if not state.fold:
            self._stop_serving()
        if not self._warming or replica.in_touch(now):
            self._led_at = now.monotonic
        if replica.leader and not state.able:
            replica.fence()
        if not (state.able and (replica.should_fold or self._folds_for_readers(now))):
            self._stop_folding()
        elif not state.folding and not self._warming and not behind and state.position >= self.timeline.position:
            self._warming, self._warming_since = self.node.spawn(self.node.warm_up(self)), now.monotonic
        replica.warm, replica.eligible = state.fold is not None, state.able
        due = state.recount_due()
        if self._recounting and (self._recounting[0] != due or (self._recounting[1].done() and not state.recount)):
            self._stop_recounting()
        if due and not self._recounting:
            self._recounting = due, self.node.spawn(self.node.recount(self, due))

    def _stop_recounting(self) -> None:
        if self._recounting:
            self._recounting[1].cancel()
            self.trouble.clear(RECOUNTING)
        self._recounting = self.state.recount = None

    def _folds_for_readers(self, now: Now) -> bool:
        """Fetching the runs would only slow a leader that is there to answer, most of all just after a restart."""
        costly = not self.state.folding and bool(self.timeline.runs) and self.replica.in_touch(now)
        return now.monotonic < self._wanted_warm_until and not costly

    def _fitness(self, now: Now) -> Fitness:
        frozen_s, self._polled_at = max(0.0, now.monotonic - self._polled_at - FROZEN_S), now.monotonic
        self._stepped = min(self._stepped + frozen_s, now.monotonic)
        timeline = self.timeline
        barrier_due = timeline.spread.stripes and timeline.settings.closed_until(timeline.time) > timeline.exact_until
        # A stripe's closings wait for all other logs. It answers only for its own parts of steps.
        if not self.leading or is_stripe(self.number) or not (timeline.closings or barrier_due):
            self._stepped = now.monotonic
        elif now.monotonic - self._stepped > STUCK_S:
            self.shun()
        shunned = now.monotonic < max(self._shunned_until, self._defect[1])
        ailing = shunned or not ((self.state.able_to_replay and self.state.able_to_recount) or self.state.is_opening)
        return max(self.node.fitness, Fitness.AILING if ailing else Fitness.FIT)

    def _restart_from_snapshot(self) -> bool:
        """Returns whether it has. A long list of files takes several turns, in which the old state has no fold."""
        self._stop_folding()
        if is_stripe(self.number) or not (snapshot := self.log.snapshot()):
            self.state = self._read_checkpoint()
            return True
        if self._decoding is None or self._decoding.state is not snapshot.state:
            self._decoding, self.replica.warm = checkpoint.Decoding(snapshot.state, Timeline), False
        if timeline := self._decoding.some():
            self.state, self._decoding = State(timeline.settings, timeline), None
        return timeline is not None

    def _read_checkpoint(self) -> State:
        cluster, snapshot = self.node.view.cluster, self.log.snapshot()
        if is_stripe(self.number):
            return StripeState(cluster.of_new_timeline(), snapshot, cluster.first_level)
        return State(cluster.of_new_timeline(), snapshot, cluster.first_level)

    def _stop_folding(self) -> None:
        for task in filter(None, (self._warming, self._reading)):
            task.cancel()
        if self._reading:
            self.node.replication.wake(self)
        self._warming = self._reading = self.state.fold = None
        self.trouble.clear("warming")
        self._stop_recounting()

    def _stop_serving(self) -> None:
        if self._duties is None:
            return
        self._duties.cancel()
        self._duties.add_done_callback(self._duties_ended)
        self._served_through = self._served_through[0], self.log.last
        self._serving = self._duties = self._changing = self._adopting = None
        self.intake.give_up()
        if isinstance(self.state, StripeState):  # If it led again, it would take all since for not yet gathered.
            self.state.gathered = 0
        lost = f"{self.node.name} stopped leading partition {self.number}"
        for proposal in self._proposals.values():
            if not proposal.done():
                proposal.set_exception(Unconfirmed(lost))
        for waiter in (*(check for _, _, check in self._checks), *self._conditions):
            if not waiter.done():
                waiter.set_exception(NotLeader(lost))
        self.rounds.end(lost)
        self._proposals, self._checks, self.rounds, self.resizing = {}, [], Rounds(), Resizing()
        self.trouble, self.screen = Troubles(f"partition {self.number}"), Screen()

    def _duties_ended(self, _: object) -> None:
        """Cancelling takes a few turns of the loop. Only a leader would clear what a duty has noted in those."""
        if self._duties is None:
            self.trouble = Troubles(f"partition {self.number}")
