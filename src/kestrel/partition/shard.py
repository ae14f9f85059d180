"""A shard is one replicated log. It saves events, finds their duplicates, counts them and has them archived.

This class is one run of its replica on this node: it joins the protocol, the state and those who wait on them.
A partition's first shard is its `Home`, and each further one is a `StripeShard`.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
from abc import ABC, abstractmethod
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from kestrel import levels, limits, metrics
from kestrel.counting.fold import Fold
from kestrel.counting.ids import DamagedRun, Lookup
from kestrel.errors import Damaged, NotLeader, Unconfirmed, Unreadable
from kestrel.fastpath.runs import read_runs
from kestrel.fastpath.state import Judged, State
from kestrel.log.candidate import Phase
from kestrel.log.entry import Entry
from kestrel.log.leader import Leader
from kestrel.log.logtime import Doubt
from kestrel.log.messages import Fitness
from kestrel.log.replica import Replica
from kestrel.log.route import Route
from kestrel.log.timing import Now
from kestrel.partition.admission import Pressure, Terms, disk_owed, pressure
from kestrel.partition.host import Host
from kestrel.partition.intake import Intake, Submission
from kestrel.partition.naming import Naming
from kestrel.partition.rate import Rate
from kestrel.partition.submit import Result
from kestrel.partition.witness import Witnessing
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.storage.wal import Located
from kestrel.timeline import checkpoint
from kestrel.timeline.effects.upgrades import level_record
from kestrel.timeline.records import LossNoted, Record, encode_record, readable
from kestrel.timeline.stripes import is_stripe
from kestrel.timeline.timeline import Timeline
from kestrel.troubles import Troubles

logger = logging.getLogger(__name__)

APPLYING = "applying the log"
APPLY_BYTES = 512 << 10
APPLY_SLICE_S = 0.01
STANDBY_LAG_S, STANDBY_LAG_BYTES = 0.25, 2 << 20
"""A standby lets this much log gather, since entries folded in a row find the caches warm. It has caught up before a
silent leader's takeover can begin. See `journal/cold-folds.md`."""
EARLY_S = 0.5
"""A leader that is about to serve holds events this long. Sent back, they would wait for the gateway's next try."""
BESIDE_EVENTS, BESIDE_BYTES = 8192, 8 << 20
"""A standby has a thread judge a group of so many events, up to that size as plain rows. Native calls then run without
the interpreter's lock. See `journal/lighter-loops.md`."""
ONE_FOLLOWER_S = 0.005
"""A check of leadership that one follower has not answered by then goes to the others too."""
CHECKPOINT_BYTES_PER_S = 256 << 10
CHECKPOINT_GAIN = 8
"""A large checkpoint is written no faster than that rate, unless the log has grown to this many times its size."""
SMALL_CHECKPOINT_BYTES = 1 << 20
STUCK_S = 180.0
SHUNNED_S = 1800.0
"""A leader whose closings have made no progress for `STUCK_S` gives way for this long: its node may be the cause."""
DEFECT_S = 120.0
REVIEW_EVERY_S = 2.0


def _present(leader: Leader, now: Now) -> int:
    latest = leader.clocks(now).latest  # It has no bound until a follower's clock has been read.
    return latest if latest < END_OF_TIME * MINUTE_MS else now.wall_ms


class Shard(ABC):
    def __init__(self, node: Host, route: Route) -> None:
        self.node = node
        self.number = route.partition
        self.log = node.wal.log(self.number)
        self.replica = self._join(route, node.now())
        if self.replica.diverged:
            lost_commits = self.replica.lost_commits
            logger.warning("partition %d: dropping a log that a later term has left behind", self.number)
            node.wal.drop(self.number)
            self.log = node.wal.log(self.number)
            self.replica = self._join(route, node.now())
            self.replica.lost_commits = lost_commits
        self.state = self._read_checkpoint()
        self.opened_at = self.log.last
        """Where its log ended when this run began."""
        self._brief()
        self.witness = Witnessing(self.replica, node.view)
        self.intake, self.naming = Intake(node.replication.reply), Naming(node.now())
        self._early: list[Submission] = []
        """Events that have reached it just before it serves."""
        self.observers: list[Callable[[Record], None]] = []
        self.stepping = asyncio.Lock()
        """Held by each step of the slow path. Holding it keeps `timeline.archived` still."""
        self.trouble = Troubles(f"partition {self.number}")
        self._defect = "", 0.0
        self._review_due_at = self._checkpointed = self._shunned_until = 0.0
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
        """Looks up the next entries' ids on the disk, or judges them. No entry is applied meanwhile."""
        self.using_ids = asyncio.Lock()
        """Held while a thread changes the fold's ids."""
        self._fold_due_at, self._fold_due_bytes = 0.0, 0
        self._proposals: dict[int, asyncio.Future[bool]] = {}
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
        """Since this replica leads or is about to. Otherwise it would only be a standby's."""
        replica = self.replica
        return bool(replica.leader or replica.candidate) or replica.plan.nodes[0] == self.node.name

    @property
    def lost_until(self) -> int:
        """Whatever has an earlier position comes from before the last accepted loss. 0 if there was none."""
        loss = self.replica.route.loss
        return loss.accepted_resume if loss else 0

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
        """Why this replica avoids leading, if it does."""
        cause, until = self._defect
        return cause if self.node.now().monotonic < until else ""

    def avoid_leading(self, cause: str, seconds: float = DEFECT_S) -> None:
        """Lets a fitter replica lead for that long, and raises an alarm with the cause. Each call extends the time."""
        self._defect = cause, max(self._defect[1], self.node.now().monotonic + seconds)

    def avoid_leading_for_long(self) -> None:
        """Its steps make no progress, so it lets others lead for a long time."""
        self._shunned_until = self.node.now().monotonic + SHUNNED_S

    def tail(self, after: int) -> Located:
        """The whole entries that hold the unarchived positions after this one."""
        return self.log.locate(self.state.entry_end_before(after), self.state.position)

    def pressure(self) -> Pressure:
        full, leader = self.node.full, self.replica.leader
        if not full and leader and leader.followers_full:
            full = "disk: the followers have no room"
        state, wal = self.state, self.node.wal
        disk = disk_owed(self.log.unarchived_bytes, wal.unarchived_sizes, wal.free_bytes)
        behind = state.backlog_bytes, state.closing_lag_ms
        return pressure(self.intake.bytes, *behind, full, state.ungathered_bytes, state.late_share, disk)

    def submit(self, submission: Submission) -> None:
        if self._early or self._is_about_to_serve():
            self._early.append(submission)
        else:
            self._submit(submission)

    def _is_about_to_serve(self) -> bool:
        """Gateways may learn of a new term before its leader does."""
        if self._serving or not self.fold:
            return False
        leader, candidate = self.replica.leader, self.replica.candidate
        return not leader.stalled if leader else bool(candidate and candidate.phase is Phase.SWAP)

    def _submit_early(self) -> None:
        early, self._early = self._early, []
        for submission in early:
            self._submit(submission)
        if early and self.intake.queued:
            self.write_queued(self.node.now())
            self.node.replication.wake(self, wholly=False)

    def _submit(self, submission: Submission) -> None:
        if not self.leading:
            self.intake.answer(submission, Result("not_leader"))
        elif self.node.closed:
            self.intake.answer(submission, Result("refused", reason=self.node.closed))
        elif self.intake.queued and self.intake.bytes < limits.UNCOMMITTED_BYTES:
            self.intake.add(submission)  # The first part of this write has passed the check below.
        elif (load := self.pressure()).level >= 1:
            self.intake.answer(submission, Result("refused", reason=load.reason))
        else:
            self.intake.add(submission)

    async def confirm_leadership(self) -> None:
        """Returns once the state holds all that this log has told anyone, by a check begun after this call."""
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
        self._note_written(record)
        self.node.replication.wake(self)
        return await waiter

    def stamp(self) -> int:
        """The log time that an entry would get now."""
        return self._leader().stamp(self.node.now())

    def present(self) -> int:
        """The latest that the time can be. After a long pause, log time is still behind it."""
        return _present(self._leader(), self.node.now())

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

    def write_queued(self, now: Now) -> None:
        if self.leading and self._leader().accepting(now):
            self.naming.precede_events(self._leader(), now, self.timeline)
            self.intake.write(self._leader(), now, self.pressure(), self._terms())
        else:
            self.intake.turn_away()

    def poll(self, now: Now, wholly: bool = True) -> bool:
        """Act on whatever has changed. Returns whether there is more to do, such as entries to apply.

        A follower leaves all but the protocol to a poll that is `wholly` one, so that folding holds up no commit.
        So does a leader with nothing to apply, since most of its polls only check its leadership.
        """
        replica = self.replica
        if replica.diverged:
            raise Damaged("this replica has applied records that a later term has left behind")
        self._poll_replica(now)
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
            self._review_early(now)
        if senders := replica.watch.senders:
            senders.ahead_ms = self.timeline.settings.ahead_ms
            if not self._hears_all_senders():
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

    @abstractmethod
    def _read_checkpoint(self) -> State: ...

    @abstractmethod
    def _brief(self) -> None:
        """Tells the replica what it needs to know of the partition's layout."""

    @abstractmethod
    def _terms(self) -> Terms:
        """A record that admits fewer events binds as soon as it is written, and one that admits more when applied."""

    @abstractmethod
    def _note_written(self, record: Record) -> None:
        """This leader has proposed it. It may never be committed."""

    @abstractmethod
    def _forget_leadership(self, cause: str) -> None: ...

    def _join(self, route: Route, now: Now) -> Replica:
        node = self.node
        replica = Replica(node.name, node.place + secrets.token_hex(8), self.log, route, now, node.view.machine_of)
        replica.room = node.wal.room
        return replica

    def _poll_replica(self, now: Now) -> None:
        self._brief()
        self.naming.look(now)
        if self.replica.candidate:
            self.replica.level = self.node.view.level
        self.replica.poll(now)
        self.seen_synced = self.log.synced
        self._review_early(now)

    def _review_early(self, now: Now) -> None:
        if self._early and (now.monotonic > self._early[0].arrived + EARLY_S or not self._is_about_to_serve()):
            self._submit_early()

    def _leader(self) -> Leader:
        if self._serving is None or not self.leading:
            raise NotLeader(f"{self.node.name} does not lead partition {self.number}")
        return self._serving

    def _hears_all_senders(self) -> bool:
        """Only a leader that serves is sent events."""
        return self.leading

    def _due_before_serving(self, leader: Leader, now: Now) -> Record | None:
        """A log must reach the cluster's level, and note an accepted loss, before any window turns exact."""
        timeline = self.timeline
        if timeline.level < self.node.view.level:
            return level_record(timeline, self.node.view.level)
        if timeline.level < 8 or timeline.noted_loss >= self.lost_until or is_stripe(self.number):
            return None
        return LossNoted(self.lost_until, _present(leader, now) // MINUTE_MS)

    def _serve(self, leader: Leader, now: Now) -> None:
        term = self.replica.route.term
        if record := self._due_before_serving(leader, now):
            self._served_through = term, leader.append(now, leader.stamp(now), encode_record(record)).position
            self.node.replication.wake(self)
        elif self.fold:
            self.state.decoded = self.intake.decoded
            self._serving, self._duties = leader, self.node.spawn(self.node.lead(self))
            self._served_through = term, 0
            if term > 2 and (phases := self.replica.describe_takeover(now)):
                whose = f" for slow {relieved}" if (relieved := self.replica.route.relieved) else ""
                logger.info("partition %d: leading term %d%s, after these ms: %s", self.number, term, whose, phases)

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
            is_beside = self._may_judge_beside()
            try:
                entries = self.log.read(self.state.position + 1, STANDBY_LAG_BYTES if is_beside else APPLY_BYTES)
            except Unreadable as error:
                self.trouble.note(APPLYING, error)
                return False
            self.trouble.clear(APPLYING)
            if not (entries := [entry for entry in entries if entry.last <= commit]):
                break
            if is_beside and self._judges_beside(next(self.state.groups(entries, BESIDE_BYTES))):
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

    def _may_judge_beside(self) -> bool:
        """Only a standby has the time. On a saturated machine, the thread might lose its core with the lock in hand."""
        replica = self.replica
        is_large = replica.commit - self.state.position >= BESIDE_EVENTS
        return is_large and not (replica.leader or replica.candidate or replica.saturated)

    def _judges_beside(self, group: list[Entry]) -> bool:
        if (fold := self.state.folding) and group[0].events and group[-1].last - group[0].position >= BESIDE_EVENTS:
            self._reading = self.node.spawn(self._judge(self.state.judging(fold, *group), group))
        return self._reading is not None

    async def _judge(self, judging: Callable[[], Judged], group: list[Entry]) -> None:
        """The fold then remembers these ids, so exactly this group must be applied next."""
        try:
            async with self.using_ids:
                self.state.judged = await asyncio.get_running_loop().run_in_executor(self.node.judging, judging)
            self._apply_entry(*group)
            self.state.judged = None
        except DamagedRun:
            self.state.fold = None
        except Damaged as error:
            self.node.replication.rejoin(self, error)
        self._reading = None
        self.node.replication.wake(self)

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
                self._acknowledge(entry, outcome, began, now)
        else:
            self._note_applied(outcome)
        if self.state.differences > differences:
            metrics.PATH_DIFFERENCES.inc()
            logger.error("partition %d: fast and exact counts differ at position %d", self.number, entry.position)
        if (waiter := self._proposals.pop(entry.position, None)) and not waiter.done():
            waiter.set_result(outcome is not None)

    def _acknowledge(self, entry: Entry, pending: NDArray[np.bool_] | None, began: float, now: float) -> None:
        if self.intake.bytes and self.fold:
            self.intake.folded(entry, pending, began, now, self.timeline.run)

    def _note_applied(self, record: Record) -> None:
        for observer in list(self.observers):
            observer(record)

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
        if replica.leader and not state.able:
            replica.fence()
        if not (state.able and self._wants_fold(now)):
            self._stop_folding()
        elif not state.folding and not self._warming and not behind and state.position >= self.timeline.position:
            self._warming, self._warming_since = self.node.spawn(self.node.warm_up(self)), now.monotonic
        replica.warm, replica.eligible = state.fold is not None, state.able

    def _wants_fold(self, now: Now) -> bool:
        return self.replica.should_fold

    def _fitness(self, now: Now) -> Fitness:
        shunned = now.monotonic < max(self._shunned_until, self._defect[1])
        ailing = shunned or not ((self.state.able_to_replay and self.state.able_to_recount) or self.state.is_opening)
        return max(self.node.fitness, Fitness.AILING if ailing else Fitness.FIT)

    def _restart_from_snapshot(self) -> bool:
        """Returns whether it has."""
        self._stop_folding()
        self.state = self._read_checkpoint()
        return True

    def _stop_folding(self) -> None:
        for task in filter(None, (self._warming, self._reading)):
            task.cancel()
        if self._reading:
            self.node.replication.wake(self)
        self._warming = self._reading = self.state.fold = None
        self.trouble.clear("warming")

    def _stop_serving(self) -> None:
        if self._duties is None:
            return
        self._duties.cancel()
        self._duties.add_done_callback(self._duties_ended)
        self._served_through = self._served_through[0], self.log.last
        self._serving = self._duties = None
        self.intake.give_up()
        lost = f"{self.node.name} stopped leading partition {self.number}"
        for proposal in self._proposals.values():
            if not proposal.done():
                proposal.set_exception(Unconfirmed(lost))
        for waiter in (*(check for _, _, check in self._checks), *self._conditions):
            if not waiter.done():
                waiter.set_exception(NotLeader(lost))
        self._forget_leadership(lost)
        self._proposals, self._checks, self.trouble = {}, [], Troubles(f"partition {self.number}")

    def _duties_ended(self, _: object) -> None:
        """Cancelling takes a few turns of the loop. Only a leader would clear what a duty has noted in those."""
        if self._duties is None:
            self.trouble = Troubles(f"partition {self.number}")
