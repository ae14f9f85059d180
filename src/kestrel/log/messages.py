"""What replicas say to each other, and ask of the metadata store."""

from enum import IntEnum

from msgspec import Struct

from kestrel.load.pace import Pace
from kestrel.log.entry import Entry, Snapshot
from kestrel.log.logtime import Face
from kestrel.log.route import Route


class Fitness(IntEnum):
    """Of a replica's machine. Leadership goes to the fittest."""

    FIT = 0
    AILING = 1
    """Its disk is or was lately slow or full, its closings were stuck, or it lacks an unfinished epoch's code."""
    FULL = 2


class _Message(Struct, frozen=True, tag=True, array_like=True):
    route: Route
    """The newest stored route that the sender knows. The receiver learns it before it reads on."""


class Append(_Message, frozen=True):
    """Entries, or a heartbeat."""

    after: int
    """What the sender believes the receiver has, before `entries`."""
    commit: int
    round: float
    """The sender's monotonic clock. The acknowledgement echoes it."""
    entries: list[Entry] = []
    snapshot: Snapshot | None = None
    sealing: bool = False
    """Part of a takeover: it fences, and a fenced replica accepts it."""
    urgent: bool = False
    """Acknowledge without waiting for the sync."""
    stalled: bool = False
    """The leader hears no quorum, or none that can commit, so this is no reason to keep it."""
    standbys: tuple[str, ...] = ()
    """The followers that fold. The first is the first to take over."""
    clear_damage: tuple[str, int] | None = None
    """This run of the receiver may clear its disk's mark of damage, once it holds the log up to this position."""
    seen_synced: int = 0
    """How far the leader has heard that the receiver has synced."""
    clock_warning_ms: int = 0
    """The leader's `ClockMonitor.warning_ms`."""
    grace_s: float = 0.0
    """The leader is short of CPU, so its next heartbeat may be this much later than usual."""

    @property
    def reach(self) -> int:
        """The last position that it carries, or 0."""
        return self.entries[-1].last if self.entries else self.snapshot.base if self.snapshot else 0


class Ack(_Message, frozen=True):
    incarnation: str
    last: int
    synced: int
    round: float
    clock: Face
    gap: bool
    fenced: bool
    warm: bool
    fitness: Fitness
    marked: bool = False
    """A restart may still find the mark of damage on its disk, so it must not be promoted yet."""
    pace: Pace | None = None
    saturated: bool = False
    """Its machine has no cores to spare."""


class PreVote(_Message, frozen=True):
    """Do you find the leader silent too? Changes nothing."""


class Agree(_Message, frozen=True):
    pass


class Fence(_Message, frozen=True):
    """Never again acknowledge to this term's leader."""


class Fenced(_Message, frozen=True):
    incarnation: str
    last: int
    intact: bool
    """The disk that this run started on showed no sign of having lost anything, apart from `held`."""
    held: int = 0
    """Damage cut its log, which had reached this position. The reply vouches only for a log that is as long."""
    ended: tuple[str, ...] = ()
    """Earlier runs that stopped cleanly on this disk, which therefore holds all that they acknowledged."""
    may_grow_back: bool = False
    """The records after `last` are not known to be lost: they can't be read at present, or are being joined up."""
    torn: bool = False
    """Its log was written without a synced mark, so an acknowledged last batch may have been cut off as torn."""
    has_remnant: bool = False
    """Records lie beyond a hole in its log. Whether they join up is known only once the hole has been filled."""
    acknowledged: int | None = None
    """Its machine remembers that the voter's run has ended, and acknowledged no more than this in the route's term."""
    last_time: int = 0
    """Its `Replica.vouched_time`, for status."""
    committed: int = 0
    """Its machine remembers that the log was committed this far."""


class Pull(_Message, frozen=True):
    after: int


class Handover(_Message, frozen=True):
    """The leader asks the receiver to take over."""

    last: int
    """Where the leader stopped writing. A receiver that holds more knows that it has since given up waiting."""
    is_slow: bool = False
    """The cause is that the leader's loop loses time."""


class Moved(_Message, frozen=True):
    """The answer to a message from an older term."""


Message = Append | Ack | PreVote | Agree | Fence | Fenced | Pull | Handover | Moved


class Probe(Struct, frozen=True):
    """Read the route and the witness, and make a write, since a store that is out of space still answers reads."""


class SwapRoute(Struct, frozen=True):
    old: Route
    new: Route


MetaRequest = Probe | SwapRoute
