"""Who holds a partition, and how far its log has come. These records live in the metadata store."""

import zlib
from operator import attrgetter
from typing import Annotated

from msgspec import Struct, field

from kestrel import levels
from kestrel.log.places import before_recovery

COPIES = 3
_NODE = attrgetter("node")


class Voter(Struct, frozen=True):
    node: str
    incarnation: str = ""
    """The one run of the replica whose acknowledgements count. Empty until a run is promoted."""
    floor: int = 0
    """What the replica had synced when it was promoted. A disk with less has gone back."""
    left: tuple[int, int] | None = None
    """Of a vacancy: the last term before it, and where that ended. Its machine can't have voted for a later commit."""


class Loss(Struct, frozen=True):
    """A takeover that had only the word of restarted disks, and so may have left committed records behind."""

    term: int
    """The term that it opened."""
    end: int
    """Where it sealed the old log."""
    reach: int
    """How far the surviving state reflects the old log: to `end`, or further if its checkpoint was ahead."""
    resume: int
    """The positions up to here are skipped, so that none is used twice."""
    ordered: bool = True
    """An operator accepted a loss. Otherwise nothing seemed to be missing, and the skip is a precaution."""
    earlier_accepted: int = 0
    """The `accepted_term` of the loss before it."""
    earlier_resume: int = 0
    """The `accepted_resume` of the loss before it. 0 if it was recorded below level 6."""

    @property
    def accepted_term(self) -> int:
        """The term that the latest accepted loss opened, or 0."""
        return self.term if self.ordered else self.earlier_accepted

    @property
    def accepted_resume(self) -> int:
        """No position after this one was given up by an accepted loss."""
        if self.ordered:
            return self.resume
        return (self.earlier_resume or self.resume) if self.earlier_accepted else 0


class Route(Struct, frozen=True):
    """The truth. Created as term 1 with no run promoted; after that only replicas change it, by compare-and-swap."""

    partition: int
    voters: tuple[Voter, ...] = field(name="seats")
    term: int = 1
    leader: str = ""
    start: int = 1
    """The first position written in this term."""
    change: int = 0
    """Rises by one with every change of this record."""
    loss: Loss | None = None
    """The latest one. Later terms carry it along, for replicas that return."""
    relieved: str = ""
    """The leader before this term, if that handed over because its machine was slow."""
    parent: Annotated[int, levels.Since(8)] = 0
    """The `mark` of the term before."""

    @property
    def nodes(self) -> tuple[str, ...]:
        return tuple(map(_NODE, self.voters))

    @property
    def _leading_run(self) -> str:
        return next((voter.incarnation for voter in self.voters if voter.node == self.leader), "")

    @property
    def is_rebuilt(self) -> bool:
        """By `--recover-metadata`, which names no real run."""
        return self._leading_run != before_recovery(self._leading_run)

    @property
    def mark(self) -> int:
        """Tells terms of one number apart, by the run that leads. 0 if that is not known."""
        is_guessed = self.is_rebuilt and self.start == 1
        return 0 if is_guessed else zlib.crc32(before_recovery(self._leading_run).encode()) >> 1

    def is_twin_of(self, other: "Route") -> bool:
        """Whether they are different terms with one number, as a metadata store that has gone back can open."""
        return self.term == other.term and self != other and _differ(self.mark, other.mark)

    def replaces(self, known: "Route") -> bool:
        """On a replica's word. Twins have no order, but their replicas come to follow the one that commits."""
        return known.change < self.change or self.is_twin_of(known)

    def passes_over(self, earlier: "Route") -> bool:
        """Whether this is a twin of that term, or follows one. Then its log doesn't go on from that term's."""
        return self.is_twin_of(earlier) or (self.term == earlier.term + 1 and _differ(self.parent, earlier.mark))


def _differ(mark: int, other: int) -> bool:
    return mark != other and 0 not in (mark, other)


class Witness(Struct, frozen=True):
    """A position that a term has committed. It exposes disks that have all gone back, and so look sound."""

    term: int = 0
    position: int = 0
    time: int = 0
    """The log time at that position."""

    def least_end(self, route: Route) -> int:
        """Where the log of the route's term ends at the earliest."""
        return max(route.start - 1, self.position if self.term == route.term else 0)

    def allows(self, old: Route, new: Route) -> bool:
        """Whether `new` may open a term: it keeps all that is known to be committed, or an operator let that go."""
        return new.start > self.least_end(old) or (new.loss is not None and new.loss != old.loss and new.loss.ordered)

    def raised_to(self, newer: "Witness") -> "Witness":
        return self if self.term == newer.term and self.position > newer.position else newer


class Plan(Struct, frozen=True):
    """The coordinator's wish. The leader works towards it one safe step at a time; safety never depends on it."""

    partition: int
    nodes: tuple[str, ...]
    """Three nodes: the preferred leader, the preferred standby, and one more."""
    trust_disks_in_term: int = 0
    """An operator's order to take this term over from the replicas that are left, even if that may lose records."""
    awaited: tuple[str, ...] = ()
    """The replicas that were left when that order was given. They must answer, as it gives up nothing of theirs."""
