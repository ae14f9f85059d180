"""One run of one replica of a partition's log.

The host feeds it messages, routes and the time, calls `poll`, and carries out `outbox` and `meta_requests`. It calls
`poll` again whenever the log has synced, and at least every few tens of milliseconds.

A fence needs no disk: only the incarnation named in a voter is ever counted, and a restart ends that incarnation.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise

from kestrel import levels, limits
from kestrel.load.pace import Pace
from kestrel.log import timing
from kestrel.log.candidate import Candidate, Obstacle, Phase, Stuck
from kestrel.log.entry import COMMITS, Log, NoSuchEntry, Progress
from kestrel.log.leader import NEVER, Leader
from kestrel.log.logtime import ClockMonitor
from kestrel.log.messages import (
    Ack,
    Agree,
    Append,
    Fence,
    Fenced,
    Fitness,
    Handover,
    Message,
    MetaRequest,
    Moved,
    PreVote,
    Pull,
)
from kestrel.log.peer import read_after
from kestrel.log.places import before_recovery
from kestrel.log.route import Plan, Route, Witness
from kestrel.log.timing import Now

_BEYOND_ANY_LOG = 2**53
_TERMS = 2**32
"""The note of commits has its term's mark above the term."""
_VOTED = 2**63
"""Above both, it says whether the machine had a vote in that term."""


@dataclass(slots=True)
class _Source:
    """A leader or candidate that is owed acknowledgements."""

    round: float = NEVER
    gap: bool = False
    due: bool = False
    told: float = NEVER
    synced: int = -1
    asked: float = NEVER


class Replica:
    def __init__(
        self, node: str, incarnation: str, log: Log, route: Route, now: Now, machine_of: Callable[[str], str] = str
    ) -> None:
        self.node = node
        self.incarnation = incarnation
        self.log = log
        self.machine_of = machine_of
        self._follow(route)
        self.plan = Plan(route.partition, route.nodes)
        self.commit = log.base
        self.watch = ClockMonitor(now)
        self.leader: Leader | None = None
        self.candidate: Candidate | None = None
        self.takeovers = 0
        """From a silent leader. Handovers don't count. The host collects them."""
        self._phases: list[tuple[str, float]] = []
        """Of the takeover that made it the leader, with when each began."""
        self.fenced = False
        self.diverged = False
        """It holds the effects of records that a `Loss` or a twin term left behind. The host must start another run."""
        self.warm = False
        """Set by the host: the fast path has caught up."""
        self.fitness = Fitness.FIT
        """Set by the host."""
        self.saturated = False
        """Set by the host: its machine has no cores to spare."""
        self.room: Callable[[], float] = lambda: math.inf
        """Set by the host: the free bytes of its disk, less what has yet to be written."""
        self._leader_committed = NEVER
        """When it last heard that its leader's commit had moved."""
        self.pace = Pace()
        """Set by the host, for acknowledgements."""
        self.level: int = levels.PREVIOUS
        """Set by the host during a takeover: the cluster's."""
        self.is_planned = False
        """Set by the host during a takeover: this is a stripe that is not known to have opened."""
        self.has_defect = False
        """Set by the host: it fails as a leader, and would do no harm as a follower."""
        self.eligible = True
        """Set by the host: this node is able to lead."""
        self.grace_s = 0.0
        """Set by the host: what it asks of its followers while it leads."""
        self.whole_until: int | None = None
        """Set by the host of a log with stripes: the events saved by this log time are in files that it has published.

        Stripes may have dropped later ones, on the word of records that this copy lacks.
        """
        self.witness: Witness | None = None
        """As the metadata store last gave it, unless a leader has been heard since."""
        self.lost_commits = False
        """A term began without records that this machine has seen committed, and no operator ordered that."""
        self.twin: Route | None = None
        """Another term with its term's number. At most one of them can commit, since they ignore each other's word."""
        self.outbox: list[tuple[str, Message]] = []
        self.meta_requests: list[MetaRequest] = []
        end = log.held if log.damaged else log.last
        self._found = None if end is None else (log.term, end)
        """The term and the end of the log that this run started on, unless damage has hidden them."""
        self._ended = False
        self.stuck = Stuck()
        """When a takeover was last held up, and why. It outlasts the start of the next attempt."""
        self._standbys: tuple[str, ...] = ()
        self._sources: dict[str, _Source] = {}
        self._heard = now.monotonic
        self._leaders_grace_s: float | None = None
        self._leader_commit: int | None = None
        self._seen_synced, self._saved = 0, now.monotonic
        """How far the leader has seen this replica sync, and when that last moved or was all."""
        self._earlier_runs = {progress.incarnation: progress for progress in log.remembered()}
        self._noted = (0, 0)
        """The term and position of this run's last `Progress`."""
        noted = self._earlier_runs.pop(COMMITS, Progress(COMMITS, 0, 0))
        mark, term = divmod(noted.term % _VOTED, _TERMS)
        self._voted_until = (term, noted.synced) if noted.term >= _VOTED else (0, 0)
        """The term and position of the note of commits, if the machine had a vote then."""
        self._commits = Progress(COMMITS, term, noted.synced)
        if log.term < term == route.term and route.start > 1 and mark not in (0, route.mark):
            self._remember_commit(term - 1, noted.synced)  # Another term has been given that number.
        self._adopt()
        if (acknowledged := self._acknowledged_earlier() or 0) > log.last:
            # The disk has gone back. It gets a mark, since the machine's memory won't outlast a reboot.
            log.mark_damaged(acknowledged)

    @property
    def voting(self) -> bool:
        return any((voter.node, voter.incarnation) == (self.node, self.incarnation) for voter in self.route.voters)

    @property
    def checkpoint_reach(self) -> int:
        snapshot = self.log.snapshot()
        return snapshot.reach if snapshot else 0

    @property
    def vouched_time(self) -> int:
        """If the log went on from this copy, no event that was saved by this log time would be lost."""
        return self.log.last_time if self.whole_until is None else min(self.log.last_time, self.whole_until)

    @property
    def remembered_commit(self) -> int:
        """How far a voter's machine has seen the log committed.

        If that was in a later term, the metadata store has gone back, and no log of the route's term is whole.
        """
        if self._commits.term < self.route.term or not self._voting_run:
            return 0
        return self._commits.synced if self._commits.term == self.route.term else _BEYOND_ANY_LOG

    @property
    def should_fold(self) -> bool:
        return self.leader is not None or self.node in self._standbys

    def in_touch(self, now: Now) -> bool:
        """A voter, with all that is committed, and hearing the leader so well that no takeover is near."""
        if self.leader:
            return self.leader.undisputed(now)
        heard = now.monotonic - self._heard < timing.AGREE_SILENCE and self._leader_commit is not None
        heard = heard and self.candidate is None
        return self.voting and not self.fenced and heard and self.commit >= (self._leader_commit or 0)

    def is_saving(self, now: Now) -> bool:
        return now.monotonic - self._saved <= timing.NOT_SAVING

    def why_not_saving(self, now: Now) -> str | None:
        """For a replica that hears its leader, or leads, and yet adds nothing to commits."""
        following = self._leader_commit is not None and self.is_steady(now) and not self.fenced
        if self.is_saving(now) or not (self.leader or following):
            return None
        if self.log.synced > self._seen_synced:
            return f"its acknowledgements don't reach the leader; check that it can connect to {self.route.leader}"
        return "its disk does not sync the log; check the disk"

    def is_steady(self, now: Now) -> bool:
        """No takeover is under way, or can be due within a heartbeat."""
        return self.candidate is None and (
            self.leader is not None or now.monotonic - self._heard < timing.AGREE_SILENCE
        )

    def waiting(self) -> str | None:
        """Why the partition has no working leader, as far as this replica can tell."""
        if self.candidate:
            return self.stuck.why or self.candidate.waiting()
        if self.leader and self.leader.stalled:
            return "the leader hears from no other voter; bring one back"
        return None

    @property
    def obstacle(self) -> Obstacle | None:
        return self.stuck.obstacle

    def describe_takeover(self, now: Now) -> str:
        """The milliseconds in each phase, for the node's log."""
        phases, self._phases = [*self._phases, ("", now.monotonic)], []
        return ", ".join(f"{name} {1000 * (end - began):.0f}" for (name, began), (_, end) in pairwise(phases))

    def others(self) -> list[str]:
        return [node for node in dict.fromkeys(self.route.nodes + self.plan.nodes) if node != self.node]

    def send(self, node: str, message: Message) -> None:
        self.outbox.append((node, message))

    def learn(self, route: Route, now: Now) -> None:
        """Take note of a route that the metadata store has held."""
        if self._ended or route.change <= self.route.change or self._meets_twin(route):
            return
        if min(self._commits.term, route.term) > max(self.route.term, self.log.term):
            # That term's number may now be used again, for other records.
            self._remember_commit(self.route.term, self._commits.synced if self._voting_run else 0)
        old, candidate = self.route, self.candidate
        self._follow(route)
        self.candidate = None
        if self.voting:
            self.log.clear_torn()
        if route.term == old.term:
            if self.leader:
                self.leader.route_changed(now)
            return
        self.leader, self.fenced, self._heard, self._leader_commit = None, False, now.monotonic, None
        self._saved, self._leaders_grace_s, self.witness = now.monotonic, None, None
        self._sources.clear()
        self.twin = None
        self._adopt()
        if route.leader == self.node and self.voting and not self.diverged:
            self.leader = Leader(self, now, candidate.peers if candidate else {})
            self.takeovers += bool(candidate and candidate.is_uninvited and old.leader)  # A new log had none.
            self._standbys = (self.node,)
            phases = candidate.began.items() if candidate else ()
            self._phases = [*((phase.name.lower(), at) for phase, at in phases), ("opening", now.monotonic)]
            skipped = route.loss.resume - self.log.last if route.loss else 0
            self.leader.append(now, self.leader.stamp(now), count=max(1, skipped))

    def route_read(self, route: Route, now: Now, witness: Witness | None = None) -> None:
        """The store's answer to one of `meta_requests`, with the witness for a `Probe`. A failure needs no answer."""
        self.learn(route, now)
        if self.leader:
            self.leader.store_answered()
        if self.leader and self.leader.fenced_since is not None:
            # A replica was fenced by a takeover that never finished. Only a new term gets it back.
            self.candidate = Candidate(self, now, Phase.READ)
        if self.candidate and witness is not None:
            self.witness = witness
            self.candidate.probed(witness, now)

    def receive(self, sender: str, message: Message, now: Now) -> None:
        if self._meets_twin(twin := message.route):
            if isinstance(message, Append) and message.commit >= twin.start and self.commit < self.route.start:
                # That term has the quorum, so this one has never committed anything, and never will.
                self._remember_commit(twin.term - 1, self.commit)
                self._follow(twin)
                self.leader, self.candidate, self.diverged = None, None, True
            return
        self.learn(message.route, now)
        if message.route.term < self.route.term:
            if not isinstance(message, Moved):
                self.send(sender, Moved(self.route))
            return
        if self._ended or self.diverged or self.route.term != self.log.term:
            return
        match message:
            case Append():
                self._append(sender, message, now)
            case Ack() if self.leader:
                self.leader.acknowledged(sender, message, now)
            case Ack() | Agree() | Fenced() if self.candidate:
                self.candidate.receive(sender, message, now)
            case PreVote() if self._finds_leader_silent(now) and not self._is_taking_over():
                self.send(sender, Agree(self.route))
            case Fence():
                self._yield_to_takeover(now, progress=not self.fenced)
                self.send(sender, self.fence())
                self.fill_hole_from(sender)
            case Pull():
                with suppress(NoSuchEntry):
                    snapshot, entries = read_after(self.log, message.after)
                    self.send(sender, Append(self.route, message.after, self.commit, NEVER, entries, snapshot, True))
            case Handover() if self.log.last <= message.last and self.eligible and not self.candidate:
                self.candidate = Candidate(self, now, Phase.READ, sender if message.is_slow else "")

    def poll(self, now: Now) -> None:
        self._note_progress()
        if self.leader:
            self._note_seen(self.log.synced, now)
            self.leader.poll(now)
        elif not self._ended:
            self._acknowledge(now)
            self._campaign(now)
        self._note_commit()
        if self.candidate and (obstacle := self.candidate.obstacle(now)):
            self.stuck = Stuck(now.monotonic, obstacle, self.candidate.waiting(), self.candidate.unanswered())
        elif self.stuck.obstacle and now.monotonic - self.stuck.at > 2 * timing.STALL:
            self.stuck = Stuck()

    def end(self) -> None:
        """The log passes to another run, so an answer that is still on its way to this one must not touch it.

        The disk gets proof of this clean stop. Any later copy of it may speak for this run, which can add nothing.
        """
        self._ended, self.leader, self.candidate = True, None, None
        named = {before_recovery(voter.incarnation) for voter in self.route.voters}
        self.log.note_ended((*(run for run in self.log.ended if run in named), self.incarnation))

    def fence(self) -> Fenced:
        self.fenced, self.leader = True, None
        log, intact = self.log, self._intact()
        log.salvage()
        ended = log.ended if intact else ()
        doubts = log.may_grow_back, log.torn, log.has_remnant
        return Fenced(
            self.route,
            self.incarnation,
            log.last,
            intact,
            log.held or 0,
            ended,
            *doubts,
            self._acknowledged_earlier(),
            self.vouched_time,
            self.remembered_commit,
        )

    def fill_hole_from(self, node: str) -> None:
        """What lies beyond the damage in this log may be on no other disk, so a takeover may need it joined up."""
        if self.log.last < (self.log.held or 0):
            self.send(node, Pull(self.route, self.log.last))

    def clear_damage(self) -> None:
        if self.log.damaged:
            self.log.clear_damage()
            self._found = (self.log.term, self.log.last)

    def _meets_twin(self, route: Route) -> bool:
        if is_twin := route.is_twin_of(self.route):
            self.twin = route
        return is_twin

    def _note_progress(self) -> None:
        """Only `poll` acknowledges, or counts this disk towards a commit, and it comes here first."""
        if (reached := (self.log.term, self.log.synced)) > self._noted and not self._ended:
            self._noted = reached
            self.log.remember(Progress(self.incarnation, *reached), keep=self._voting_run)

    def _note_commit(self) -> None:
        noted = self._commits
        is_newer = (self.log.term, self.commit) > (noted.term, noted.synced)
        # A note of a later term is void once this run votes: the partition has gone on without that term.
        is_void = noted.term > self.log.term and self.voting
        if (is_newer or is_void) and self.log.synced and not self._ended:
            self.lost_commits |= is_void and not (self.route.loss and self.route.loss.accepted_term == self.route.term)
            self._remember_commit(self.log.term, self.commit)

    def _remember_commit(self, term: int, position: int) -> None:
        self._commits = Progress(COMMITS, term, position)
        mark = self._mark if term == self.route.term else 0
        run = self._voting_run
        voted = _VOTED if run and term == self.route.term else 0
        self._voted_until = (term, position) if voted else (0, 0)
        self.log.remember(Progress(COMMITS, voted + mark * _TERMS + term, position), keep=run)

    def _follow(self, route: Route) -> None:
        self.route, self._mark = route, route.mark
        self._voting_run = next(
            (before_recovery(each.incarnation) for each in route.voters if each.node == self.node), ""
        )
        """The incarnation that the route names on this node, if any."""

    def _acknowledged_earlier(self) -> int | None:
        """How far the earlier run that the route names acknowledged this term's log, if the machine remembers."""
        progress = self._earlier_runs.get(self._voting_run)
        if progress is None or progress.term > self.route.term:
            return None
        return progress.synced if progress.term == self.route.term else 0

    def _intact(self) -> bool:
        if self._found is None:
            return False
        term, last = self._found
        floor = next((voter.floor for voter in self.route.voters if voter.node == self.node), 0)
        return term >= max(1, self.route.term - 1) and last >= floor

    def _adopt(self) -> None:
        """Make the log a prefix of the route's term."""
        log, route, loss = self.log, self.route, self.route.loss
        if (loss.accepted_term if loss else 0) <= self._commits.term < route.term:
            kept = loss.end if loss and loss.term > self._commits.term else route.start - 1
            self.lost_commits |= 0 < kept < self._commits.synced  # A rebuilt route may not know where it starts.
        left = next((voter.left for voter in route.voters if voter.node == self.node), None)
        if left and (loss.accepted_term if loss else 0) <= left[0]:
            self.lost_commits |= self._voted_until > left
        if loss and log.last and log.term < loss.term:
            beyond = self.commit > loss.end or max(loss.end, self.checkpoint_reach) != loss.reach
            self.diverged = beyond or log.term + 1 < loss.term
        self.diverged |= bool(log.route and route.passes_over(log.route))
        was_voting = not self.voting and any(voter.node == self.node and voter.incarnation for voter in route.voters)
        if was_voting and not self._intact():
            # Once it has the new term, an empty or outdated disk would pass for a sound one at the next restart.
            log.mark_damaged()
        if route.term > log.term and not self.diverged:
            shared = route.start - 1 if route.term == log.term + 1 else self.commit
            log.adopt(route.term, max(log.base, shared), route)
            if self.voting:  # Perhaps on an operator's order, which gave up whatever the damage took.
                self.clear_damage()
        if route.term == log.term and not self.diverged:
            self.commit = max(self.commit, min(log.last, route.start - 1))

    def _append(self, sender: str, message: Append, now: Now) -> None:
        log = self.log
        if message.sealing:
            self._yield_to_takeover(now, progress=message.reach > log.last or not self.fenced)
            self.fence()
        elif not message.stalled:
            if self.should_fold and self.node not in message.standbys:
                self.warm = False  # The answer leaves before the fold is dropped, and the leader would rely on it.
            if message.commit != self._leader_commit:
                self._leader_committed = now.monotonic
            self._heard, self._standbys, self._leader_commit = now.monotonic, message.standbys, message.commit
            self._leaders_grace_s, self.witness = message.grace_s, None
            self._note_seen(message.seen_synced, now)
            self.watch.adopt_peer_jump(message.clock_warning_ms, now, log.last_time)
            if self.candidate and self.candidate.phase is Phase.PRE_VOTE:
                self.candidate = None
        before, is_needed = log.last, message.sealing or now.monotonic - self._leader_committed > timing.NOT_SAVING
        # Only a checkpoint frees the log, so the room for one is never used, even if nothing commits without it.
        least = limits.LOG_RESERVE_BYTES if is_needed else limits.FREE_DISK_BYTES // 2
        takes_events = self.room() - sum(len(entry.payload) for entry in message.entries) >= least
        if message.sealing or not self.fenced:
            if message.snapshot and message.snapshot.base > log.last:
                log.checkpoint(message.snapshot)
            for entry in message.entries:
                if entry.position == log.last + 1 and (takes_events or not entry.events):
                    log.append(entry)
            if message.sealing:
                log.salvage()
            self.commit = max(self.commit, log.base, min(message.commit, log.last))
            if (
                message.clear_damage
                and message.clear_damage[0] == self.incarnation
                and message.clear_damage[1] <= log.last
            ):
                self.clear_damage()
        if message.round == NEVER:
            if self.candidate and log.last > before:
                self.candidate.pulled(now)
            return
        source = self._sources.setdefault(sender, _Source())
        if message.round > source.round:
            source.round, source.gap = message.round, message.after > log.last
            if source.gap and not takes_events:  # It asks again seldom, for a checkpoint that would free its log.
                source.gap = now.monotonic >= source.asked + timing.STALL
                source.asked = now.monotonic if source.gap else source.asked
        # New entries are acknowledged by their sync, unless the disk is so slow that the leader would think us dead.
        source.due |= message.urgent or log.last == before or now.monotonic - source.told >= timing.HEARTBEAT

    def _note_seen(self, synced: int, now: Now) -> None:
        if synced != self._seen_synced or synced == self.log.last:
            self._seen_synced, self._saved = synced, now.monotonic

    def _acknowledge(self, now: Now) -> None:
        log = self.log
        for node, source in self._sources.items():
            if source.due or source.synced != log.synced:
                source.due, source.told, source.synced = False, now.monotonic, log.synced
                marked = log.damaged or log.synced == 0 < log.last
                face = self.watch.face(now, log.last_time)
                state = (source.round, face, source.gap, self.fenced, self.warm, self.fitness, marked)
                load = self.pace, self.saturated
                self.send(node, Ack(self.route, self.incarnation, log.last, log.synced, *state, *load))

    def _finds_leader_silent(self, now: Now) -> bool:
        if self.leader:
            return self.leader.stalled
        return self.fenced or self._silence(now) >= timing.AGREE_SILENCE

    def _silence(self, now: Now) -> float:
        """Beyond the grace. A new leader, which has yet to ask for any, is taken to be as busy as this node."""
        return now.monotonic - self._heard - (self.grace_s if self._leaders_grace_s is None else self._leaders_grace_s)

    def _is_taking_over(self) -> bool:
        """With a fast path, and not held up yet. A cold replica that overtook it would only have to hand over."""
        return self.warm and self.candidate is not None and self.candidate.phase is Phase.READ and not self.obstacle

    def _yield_to_takeover(self, now: Now, progress: bool) -> None:
        """Give another replica's takeover time to finish. One that only repeats itself may never, so it earns none.

        Rivals can't harm each other: until the swap picks one, they only extend logs with the old term's entries.
        """
        if not progress:
            return
        self._heard, self._leader_commit, self._leaders_grace_s = now.monotonic, None, None
        if self.candidate and self.candidate.phase is Phase.PRE_VOTE:
            self.candidate = None

    def _campaign(self, now: Now) -> None:
        if self.candidate and self.candidate.expired(now):
            self.candidate = None
        silence = self._silence(now)
        if not self.candidate and silence >= timing.SILENCE and self._may_campaign() and silence >= self._patience():
            self.candidate = Candidate(self, now, Phase.PRE_VOTE)
        if self.candidate:
            self.candidate.poll(now)

    def _may_campaign(self) -> bool:
        ordered = self.plan.trust_disks_in_term == self.route.term
        return self.eligible and self.route.term == self.log.term and (ordered or self.node in self.route.nodes)

    def _patience(self) -> float:
        if self.voting:
            rank = 0 if self.warm and self._standbys[:1] in ((), (self.node,)) else 1
        else:
            # Nodes that restart together come up some tenths of a second apart, and the planned leader should win.
            rank = 2 + 2 * (self.plan.nodes.index(self.node) if self.node in self.plan.nodes else 3)
        return timing.SILENCE + rank * timing.RANK_DELAY
