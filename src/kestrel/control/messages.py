"""What nodes and the coordinator say to each other."""

from typing import Literal

from msgspec import Struct

from kestrel.cluster.records import Member, Rotations
from kestrel.cluster.reports import NodeReport
from kestrel.files.placement import Move, Offer
from kestrel.topics import topic

Health = Literal["up", "down", "gone", "draining"]


@topic(0xDAE3C59B)
class CheckIn(Struct, frozen=True, gc=False):
    node: str
    run: str
    """Differs after a restart."""
    report: NodeReport
    leaving: bool = False
    """It is about to stop, and wants its partitions led elsewhere."""
    address: str = ""
    revocations: int = 0
    """A digest of the tokens that it knows to be revoked. They spread this way too, in case the store fails first."""
    revoked: frozenset[str] = frozenset()
    """Those that the coordinator's last answer lacked."""
    is_cut_from_store: bool = False
    """It has lacked the metadata store for a while, and the coordinator has not."""
    unreached: tuple[str, ...] = ()
    """The nodes that follow a log with it, and have not answered it for a while."""
    rotations: Rotations | None = None


class CheckedIn(Struct, frozen=True, gc=False):
    next_in_s: float
    revoked: frozenset[str] | None = None
    """All that the coordinator knows of, if the digests differ."""
    lacks_store: bool = False
    """It has been unable to use the metadata store for a while."""
    rotations: Rotations | None = None


@topic(0x4C92B7E5)
class Relayed(Struct, frozen=True):
    """From a replica that can't reach the coordinator, through another. Only status goes by it."""

    check_in: CheckIn


@topic(0xA7D3581F)
class AskCoordinatorsCheckIn(Struct, frozen=True):
    """Answered by any node that can reach the coordinator, with that node's `CheckIn`."""


@topic(0x3F8A61C4)
class AskTenure(Struct, frozen=True):
    """Answered by any node with the newest `CoordinatorTerm` that it knows."""


@topic(0x01E3B523)
class AskCheckIn(Struct, frozen=True):
    """Answered by any node with a `CheckIn`. Status uses it while there is no coordinator."""


@topic(0x82F5C36A)
class TryStore(Struct, frozen=True):
    """Answered by any node with why it can't write to the metadata store just now. Empty if it can."""


@topic(0x053513D2)
class AskMember(Struct, frozen=True):
    name: str


@topic(0xBC3B01A1)
class AskHealth(Struct, frozen=True):
    names: tuple[str, ...]


class Healths(Struct, frozen=True):
    health: dict[str, Health]
    members: list[Member]


@topic(0x9A52DBD0)
class AskHomes(Struct, frozen=True):
    partition: int
    days: tuple[int, ...]


class Homes(Struct, frozen=True):
    homes: dict[int, tuple[str, ...]]
    members: list[Member]


@topic(0x3C94E7B1)
class AskMoves(Struct, frozen=True):
    holders: list[str]
    offers: list[Offer]
    most: int


class Moves(Struct, frozen=True):
    crowded: list[str]
    """Those holders whose files to offer next time."""
    moves: list[Move]
    members: list[Member]


@topic(0xED18A5F2)
class AskExecutors(Struct, frozen=True):
    partition: int


class Executors(Struct, frozen=True):
    members: list[Member]
    spare: set[str]
    """Those whose machines have no replica and no gateway."""


@topic(0x7A3DBD62)
class AskStatus(Struct, frozen=True):
    all_nodes: bool = False
    emptied: frozenset[str] = frozenset()
    """The draining nodes that hold nothing, which only the leaders can tell."""


@topic(0x1C7622D9)
class AskHoldings(Struct, frozen=True):
    """Answered by a partition's leader with the bytes of its files on each of these nodes that holds any."""

    partition: int
    names: tuple[str, ...]
