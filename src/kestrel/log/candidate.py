"""Taking a partition over: fence the old term, gather its log onto two disks, and open the next term with one swap."""

import math
from enum import Enum
from typing import TYPE_CHECKING, NamedTuple

from kestrel.log import timing
from kestrel.log.messages import Ack, Agree, Append, Fence, Fenced, PreVote, Probe, Pull, SwapRoute
from kestrel.log.peer import Peer
from kestrel.log.route import Loss, Route, Voter, Witness
from kestrel.log.timing import Now
from kestrel.log.vouching import covers, end_of, lacks_remembered_commits, rests_on_copies, rests_on_crashed_runs
from kestrel.times import format_time

if TYPE_CHECKING:
    from kestrel.log.replica import Replica

POSITIONS_PER_S = 2**22
"""More than a partition can use. Skipping at this rate for 68 years stays below 2**53."""
LEAST_SKIP, LONGEST_SKIP = 2**32, 2**44
"""Whatever the clocks say. The first allows two million restarts; the second is a year at 500,000 events a second."""


class Phase(Enum):
    PRE_VOTE = "the leader is silent, and no second replica confirms it; bring back another replica"
    READ = "the metadata store does not answer, or takes no writes; a takeover needs it"
    FENCE = "too few replicas can vouch for the log"
    PULL = "fetching the end of the log from another replica"
    SPREAD = "copying the log to a second replica"
    SWAP = "the metadata store has not confirmed the new term"


class Obstacle(Enum):
    """What holds a takeover up. Only for want of copies can trusting the disks help."""

    STORE = "store"
    COPIES = "copies"


class Stuck(NamedTuple):
    """What last held a takeover up. It is kept for a moment, since each new try begins without an obstacle."""

    at: float = -math.inf
    obstacle: Obstacle | None = None
    why: str = ""
    unanswered: tuple[str, ...] = ()


_OBSTACLES = {Phase.READ: Obstacle.STORE, Phase.FENCE: Obstacle.COPIES, Phase.SWAP: Obstacle.STORE}


class Candidate:
    def __init__(self, replica: "Replica", now: Now, phase: Phase, relieved: str = "") -> None:
        self.replica = replica
        self.log = replica.log
        self.is_uninvited = phase is Phase.PRE_VOTE
        self.relieved = relieved
        """The leader, if it has asked for this because it is slow."""
        self.peers = {node: Peer(node) for node in replica.others()}
        self._replies: dict[str, Fenced] = {}
        self._late: dict[str, Fenced] = {}
        """Replies that came while it was pulling."""
        self._witness = Witness()
        self._asked_for_witness = False
        self._latest_clock = now.wall_ms
        self.began: dict[Phase, float] = {}
        """When each phase did."""
        self._enter(phase, now)

    def waiting(self) -> str:
        if self.phase is Phase.FENCE and (awaited := self._awaited()):
            return f"a loss was accepted, but not of what {' and '.join(awaited)} held, and no answer comes from there"
        if self._is_outdated():
            return f"the disks are outdated: {self._at_stake()}"
        if self._awaits_originals():
            return f"its folders are copies of crashed or running ones: {self._at_stake()}"
        if self.phase is Phase.SPREAD and self.log.synced != self.log.last:
            return "its disk has yet to sync the log"
        is_alone = self.phase is Phase.PRE_VOTE and self.replica.witness is not None
        return self.phase.value + (f": {self._at_stake()}" if is_alone or self.phase is Phase.FENCE else "")

    def obstacle(self, now: Now) -> Obstacle | None:
        stuck = now.monotonic - self._progress > timing.SILENCE or self._is_outdated() or self._awaits_originals()
        return _OBSTACLES.get(self.phase) if stuck else None

    def unanswered(self) -> tuple[str, ...]:
        """The replicas whose reply to the fence it still lacks."""
        nodes = self.replica.route.nodes if self.phase is Phase.FENCE else ()
        return tuple(node for node in nodes if node not in self._replies)

    def expired(self, now: Now) -> bool:
        return now.monotonic - self._progress > timing.CAMPAIGN

    def probed(self, witness: Witness, now: Now) -> None:
        # Fencing ends the term for good, so it waits for proof that the store can open the next one.
        if self.phase is Phase.READ:
            self._witness = witness
            self._enter(Phase.FENCE, now)
            self._replies[self.replica.node] = self.replica.fence()

    def receive(self, sender: str, message: Agree | Fenced | Ack, now: Now) -> None:
        if message.route.change != self.replica.route.change or sender not in self.peers:
            return
        if isinstance(message, Agree):
            if self.phase is Phase.PRE_VOTE:
                self._enter(Phase.READ, now)
        elif isinstance(message, Fenced):
            if self.phase is Phase.FENCE:
                self._replies[sender] = message
            elif self.phase is Phase.PULL:
                self._late[sender] = message
        elif self.phase is Phase.SPREAD:
            if message.synced > self.peers[sender].synced:
                self._progress = now.monotonic
            self._latest_clock = max(self._latest_clock, message.clock.wall_ms)
            self.peers[sender].acknowledged(message, now.monotonic)

    def pulled(self, now: Now) -> None:
        if self.phase is Phase.PULL:
            self._enter(Phase.PULL, now)
        elif self.phase is Phase.FENCE:
            self._replies[self.replica.node] = self.replica.fence()

    def poll(self, now: Now) -> None:
        is_alone = self.phase is Phase.PRE_VOTE and now.monotonic - self._progress > 2 * timing.STALL
        if is_alone and not self._asked_for_witness:  # For status, which says what `trust-disks` would give up.
            self._asked_for_witness = True
            self.replica.meta_requests.append(Probe())
        if self.phase is Phase.FENCE and self._may_seal(now):
            self._enter(Phase.PULL, now)
        if self.phase is Phase.PULL and now.monotonic - self._progress > timing.STALL:
            self._go_without_source(now)
        if self.phase is Phase.PULL and self.log.last >= self._longest()[1].last:
            self._enter(Phase.SPREAD, now)
        if self.phase is Phase.SPREAD:
            self._spread(now)
        elif now.monotonic >= self._due:
            self._ask(now)

    def _enter(self, phase: Phase, now: Now) -> None:
        self.phase = phase
        self.began.setdefault(phase, now.monotonic)
        self._progress = self._due = now.monotonic

    def _go_without_source(self, now: Now) -> None:
        """The longest log doesn't arrive. If the other replies suffice, what only it holds was never committed."""
        source = self._longest()[0]
        others = {node: reply for node, reply in (self._late | self._replies).items() if node != source}
        if others and self._suffice(others):
            self._replies, self._late = others, {}
            self._enter(Phase.PULL, now)

    def _is_whole(self) -> bool:
        return self._suffice(self._replies)

    def _suffice(self, replies: dict[str, Fenced]) -> bool:
        route, end = self.replica.route, end_of(replies)
        return covers(route, replies) and end >= self._witness.least_end(route)

    def _is_outdated(self) -> bool:
        route, replies = self.replica.route, self._replies
        if self.phase is not Phase.FENCE or self._is_whole():
            return False
        # A disk from before its replica's last promotion vouches for nothing, so such replies never cover the term.
        ever_held = max(max(reply.last, reply.held) for reply in replies.values())
        end, unharmed = end_of(replies), [reply for reply in replies.values() if not reply.has_remnant]
        went_back = any((reply.acknowledged or 0) > end for reply in unharmed)
        went_back |= len(unharmed) == len(replies) and lacks_remembered_commits(replies)
        all_short = replies.keys() >= set(route.nodes) and (went_back or ever_held < self._witness.least_end(route))
        return all_short or covers(route, replies)

    def _at_stake(self) -> str:
        """What trusting the disks that have answered could lose."""
        replica, witness, replies = self.replica, self.replica.witness or self._witness, self._replies.values()
        if not (end := max([self.log.last, *(reply.last for reply in replies)])):
            return "the replicas that answer hold nothing, so all events are at stake"
        time = max([replica.vouched_time, *(reply.last_time for reply in replies)])  # A reply of 0.4.0 has none.
        events = f"events that were saved after {format_time(time)}" if time else "any of its events"
        stake = f"{events} may be missing"
        if end >= witness.least_end(replica.route):
            if max([replica.remembered_commit, *(reply.committed for reply in replies)]) > end:
                return f"{stake}, but the metadata store knows of none. A machine remembers that the log went on"
            return f"{stake}, but the metadata store knows of none"
        if end >= witness.position:
            return f"{stake}, and the metadata store shows that the log went on"
        return f"{stake}, and the metadata store has witnessed records until {format_time(witness.time)}"

    def _awaits_originals(self) -> bool:
        route = self.replica.route
        have_all_answered = self.phase is Phase.FENCE and self._replies.keys() >= set(route.nodes)
        return have_all_answered and rests_on_copies(route, self._replies)

    def _may_seal(self, now: Now) -> bool:
        if self._is_whole():
            return True
        ordered = self.replica.plan.trust_disks_in_term == self.replica.route.term and not self._awaited()
        return ordered and now.monotonic - self._progress > timing.STALL and self._worth_trusting()

    def _awaited(self) -> list[str]:
        plan, route = self.replica.plan, self.replica.route
        left = plan.awaited if plan.trust_disks_in_term == route.term else ()
        return [node for node in left if node in route.nodes and node not in self._replies]

    def _worth_trusting(self) -> bool:
        """Empty disks never outvote a replica that is merely slow to answer: the partition would begin again.

        A planned stripe's may simply be new, unless the metadata store knows of a record.
        """
        may_be_new = self.replica.is_planned and not self._witness.least_end(self.replica.route)
        return may_be_new or self._longest()[1].last > 0 or self._replies.keys() >= set(self.replica.route.nodes)

    def _longest(self) -> tuple[str, Fenced]:
        return max(self._replies.items(), key=lambda reply: reply[1].last)

    def _ask(self, now: Now) -> None:
        replica = self.replica
        self._due = now.monotonic + timing.META_RETRY
        if self.phase is Phase.READ:
            replica.meta_requests.append(Probe())
        elif self.phase is Phase.SWAP:
            replica.meta_requests.append(SwapRoute(replica.route, self._next))
        elif self.phase is Phase.PULL:
            replica.send(self._longest()[0], Pull(replica.route, self.log.last))
            for node in self.peers:
                if node not in self._replies | self._late:
                    replica.send(node, Fence(replica.route))
        else:
            self._due = now.monotonic + timing.RESEND
            for node in self.peers:
                replica.send(node, PreVote(replica.route) if self.phase is Phase.PRE_VOTE else Fence(replica.route))
            if self.phase is Phase.FENCE and self._longest()[1].last > self.log.last:
                replica.fill_hole_from(self._longest()[0])

    def _spread(self, now: Now) -> None:
        replica, log = self.replica, self.log
        # A log that an operator merely trusts may lack committed records, so it clears nobody's mark of damage.
        whole = self._is_whole()
        if whole:
            replica.clear_damage()
        for peer in self.peers.values():
            after = log.last if peer.sent is None else peer.sent
            snapshot, entries = peer.next_batch(log)
            if entries or snapshot or now.monotonic - peer.told >= timing.RESEND:
                peer.told = max(now.monotonic, peer.told + 1e-6)
                clear_damage = peer.clear_damage(log) if whole else None
                append = Append(
                    replica.route, after, replica.commit, peer.told, entries, snapshot, True, clear_damage=clear_damage
                )
                replica.send(peer.node, append)
        voters = self._voters(whole)
        if log.synced == log.last and sum(bool(voter.incarnation) for voter in voters) >= 2:
            old = replica.route
            loss = self._loss(not whole) if not whole or rests_on_crashed_runs(old, self._replies) else old.loss
            term = old.term + 1, replica.node, log.last + 1, old.change + 1
            self._next = Route(old.partition, voters, *term, loss, self.relieved, old.mark if replica.level >= 8 else 0)
            self._enter(Phase.SWAP, now)
            self._ask(now)

    def _loss(self, ordered: bool) -> Loss:
        """Skips all that the old log can have reached since the last moment at which its length is known."""
        route, end, witness = self.replica.route, self.log.last, self._witness
        used = max(end, route.start, witness.position, route.loss.resume if route.loss else 0)
        unknown_ms = self._latest_clock - max(self.log.last_time, witness.time)
        skip = min(LONGEST_SKIP, max(LEAST_SKIP, unknown_ms * POSITIONS_PER_S // 1000))
        reach, earlier = max(end, self.replica.checkpoint_reach), route.loss.accepted_term if route.loss else 0
        resumed = route.loss.accepted_resume if route.loss else 0
        return Loss(route.term + 1, end, reach, used + skip, ordered, earlier, resumed)

    def _voters(self, whole: bool) -> tuple[Voter, ...]:
        """This replica, then those that hold the whole log, then vacancies; each on a machine of its own."""
        replica, last = self.replica, self.log.last
        ready = [
            Voter(peer.node, peer.incarnation, last)
            for peer in self.peers.values()
            if peer.incarnation and peer.synced >= last and not (whole and peer.marked)
        ]
        by_machine: dict[str, Voter] = {}
        for voter in (Voter(replica.node, replica.incarnation, last), *ready, *map(self._vacancy, self.peers)):
            by_machine.setdefault(replica.machine_of(voter.node), voter)
        return tuple(by_machine.values())[:3]

    def _vacancy(self, node: str) -> Voter:
        route = self.replica.route
        earlier = next((voter.left for voter in route.voters if voter.node == node), None)
        return Voter(node, left=earlier or (route.term, self.log.last))
