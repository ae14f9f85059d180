"""Taking a partition over: fence the old term, gather its log onto two disks, and open the next term with one swap."""

from enum import Enum
from itertools import combinations
from typing import TYPE_CHECKING

from kestrel.log import timing
from kestrel.log.messages import Ack, Agree, Append, Canvass, Fence, Fenced, Pull, ReadRoute, SwapRoute
from kestrel.log.peer import Peer
from kestrel.log.route import Loss, Route, Seat
from kestrel.log.timing import Now

if TYPE_CHECKING:
    from kestrel.log.replica import Replica

LOST_POSITIONS = 2**44
"""More than a partition writes in its life, since the disks that an operator trusts may be very old, or empty."""


class Phase(Enum):
    CANVASS = "the leader is silent, and no second replica confirms it; bring back another replica"
    READ = "the metadata store does not answer; a takeover needs it"
    FENCE = (
        "too few replicas can vouch for the log: it takes two that have not restarted, or all three. "
        "Bring the missing replica back, or run `kestrel cluster trust-disks` and accept that saved events may be lost"
    )
    PULL = "fetching the end of the log from another replica"
    SPREAD = "copying the log to a second replica"
    SWAP = "the metadata store has not confirmed the new term"


def covers(route: Route, replies: dict[str, Fenced]) -> bool:
    """Whether the replies end the term and hold all that it committed.

    Any two seats may have committed a record. A replica that has not restarted vouches for what it lacks as well as
    for what it has. A restarted one may have lost its disk, so it takes both of the pair, one of them on a sound disk.
    """
    for pair in combinations([seat for seat in route.seats if seat.incarnation], 2):
        answered = [(seat, replies[seat.node]) for seat in pair if seat.node in replies]
        unbroken = any(reply.incarnation == seat.incarnation for seat, reply in answered)
        if not unbroken and not (len(answered) == 2 and any(reply.intact for _, reply in answered)):
            return False
    return True


class Candidate:
    def __init__(self, replica: "Replica", now: Now, phase: Phase) -> None:
        self.replica = replica
        self.log = replica.log
        self.peers = {node: Peer(node) for node in replica.others()}
        self._replies: dict[str, Fenced] = {}
        self._enter(phase, now)

    def expired(self, now: Now) -> bool:
        return now.monotonic - self._progress > timing.CAMPAIGN

    def route_read(self, now: Now) -> None:
        # Fencing ends the term for good, so it waits for proof that the store can open the next one.
        if self.phase is Phase.READ:
            self._enter(Phase.FENCE, now)
            self._replies[self.replica.node] = self.replica.fence()

    def receive(self, sender: str, message: Agree | Fenced | Ack, now: Now) -> None:
        if message.route.change != self.replica.route.change or sender not in self.peers:
            return
        if isinstance(message, Agree):
            if self.phase is Phase.CANVASS:
                self._enter(Phase.READ, now)
        elif isinstance(message, Fenced):
            if self.phase is Phase.FENCE:
                self._replies[sender] = message
        elif self.phase is Phase.SPREAD:
            if message.synced > self.peers[sender].synced:
                self._progress = now.monotonic
            self.peers[sender].acknowledged(message, now.monotonic)

    def pulled(self, now: Now) -> None:
        if self.phase is Phase.PULL:
            self._enter(Phase.PULL, now)

    def poll(self, now: Now) -> None:
        if self.phase is Phase.FENCE and self._may_seal(now):
            self._enter(Phase.PULL, now)
        if self.phase is Phase.PULL and self.log.last >= self._longest()[1].last:
            self._enter(Phase.SPREAD, now)
        if self.phase is Phase.SPREAD:
            self._spread(now)
        elif now.monotonic >= self._due:
            self._ask(now)

    def _enter(self, phase: Phase, now: Now) -> None:
        self.phase = phase
        self._progress = self._due = now.monotonic

    def _may_seal(self, now: Now) -> bool:
        if covers(self.replica.route, self._replies):
            return True
        ordered = self.replica.plan.trust_disks_in_term == self.replica.route.term
        return ordered and now.monotonic - self._progress > timing.STALL and self._worth_trusting()

    def _worth_trusting(self) -> bool:
        """Empty disks never outvote a replica that is merely slow to answer: the partition would begin again."""
        return self._longest()[1].last > 0 or self._replies.keys() >= set(self.replica.route.nodes)

    def _longest(self) -> tuple[str, Fenced]:
        return max(self._replies.items(), key=lambda reply: reply[1].last)

    def _ask(self, now: Now) -> None:
        replica = self.replica
        self._due = now.monotonic + timing.META_RETRY
        if self.phase is Phase.READ:
            replica.meta_requests.append(ReadRoute())
        elif self.phase is Phase.SWAP:
            replica.meta_requests.append(SwapRoute(replica.route, self._next))
        elif self.phase is Phase.PULL:
            replica.send(self._longest()[0], Pull(replica.route, self.log.last))
        else:
            self._due = now.monotonic + timing.RESEND
            for node in self.peers:
                replica.send(node, Canvass(replica.route) if self.phase is Phase.CANVASS else Fence(replica.route))

    def _spread(self, now: Now) -> None:
        replica, log = self.replica, self.log
        # A log that an operator merely trusts may lack committed records, so it clears nobody's mark of damage.
        whole = covers(replica.route, self._replies)
        if whole:
            replica.mend()
        for peer in self.peers.values():
            after = log.last if peer.sent is None else peer.sent
            snapshot, entries = peer.next_batch(log)
            if entries or snapshot or now.monotonic - peer.told >= timing.RESEND:
                peer.told = max(now.monotonic, peer.told + 1e-6)
                mend = peer.mend(log) if whole else None
                append = Append(replica.route, after, replica.commit, peer.told, entries, snapshot, True, mend=mend)
                replica.send(peer.node, append)
        seats = self._seats(whole)
        if log.synced == log.last and sum(bool(seat.incarnation) for seat in seats) >= 2:
            old = replica.route
            loss = old.loss if whole else self._loss()
            self._next = Route(old.partition, seats, old.term + 1, replica.node, log.last + 1, old.change + 1, loss)
            self._enter(Phase.SWAP, now)
            self._ask(now)

    def _loss(self) -> Loss:
        route, end = self.replica.route, self.log.last
        used = max(end, route.start, route.loss.resume if route.loss else 0)
        return Loss(route.term + 1, end, max(end, self.replica.checkpoint_reach), used + LOST_POSITIONS)

    def _seats(self, whole: bool) -> tuple[Seat, ...]:
        """This replica, then those that hold the whole log, then vacant seats; each on a machine of its own."""
        replica, last = self.replica, self.log.last
        ready = [
            Seat(peer.node, peer.incarnation, last)
            for peer in self.peers.values()
            if peer.incarnation and peer.synced >= last and not (whole and peer.marked)
        ]
        by_machine: dict[str, Seat] = {}
        for seat in (Seat(replica.node, replica.incarnation, last), *ready, *map(Seat, self.peers)):
            by_machine.setdefault(replica.machine_of(seat.node), seat)
        return tuple(by_machine.values())[:3]
