"""Who holds a partition. Both records live in the metadata store."""

from msgspec import Struct

COPIES = 3


class Seat(Struct, frozen=True):
    node: str
    incarnation: str = ""
    """The one run of the replica whose acknowledgements count. Empty while the seat is vacant."""
    floor: int = 0
    """What the replica had synced when it was seated. A disk with less has gone back."""


class Loss(Struct, frozen=True):
    """A takeover that trusted the disks, and so may have left committed records behind."""

    term: int
    """The term that it opened."""
    end: int
    """Where it sealed the old log."""
    reach: int
    """How far the surviving state reflects the old log: to `end`, or further if its checkpoint was ahead."""
    resume: int
    """The positions up to here are skipped, so that none is used twice."""


class Route(Struct, frozen=True):
    """The truth. Created as term 1 with three vacant seats; after that only replicas change it, by compare-and-swap."""

    partition: int
    seats: tuple[Seat, ...]
    term: int = 1
    leader: str = ""
    start: int = 1
    """The first position written in this term."""
    change: int = 0
    """Rises by one with every change of this record."""
    loss: Loss | None = None
    """The latest one. Later terms carry it along, for replicas that return."""

    @property
    def nodes(self) -> tuple[str, ...]:
        return tuple(seat.node for seat in self.seats)


class Plan(Struct, frozen=True):
    """The coordinator's wish. The leader works towards it one safe step at a time; safety never depends on it."""

    partition: int
    nodes: tuple[str, ...]
    """Three nodes: the preferred leader, the preferred standby, and one more."""
    trust_disks_in_term: int = 0
    """An operator's order to take this term over from the replicas that are left, even if that may lose records."""
