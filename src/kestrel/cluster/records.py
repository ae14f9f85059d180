"""The control plane's records, and their keys in the metadata store.

Every node watches `shared/`, whose size follows the number of partitions. Only the coordinator watches `roster/`,
whose size follows the number of nodes.
"""

from msgspec import UNSET, Struct, UnsetType, field
from msgspec.structs import replace

from kestrel import levels
from kestrel.cluster.config import Role
from kestrel.settings import Settings

SHARED = "shared/"
CLUSTER = SHARED + "cluster"
COORDINATOR = SHARED + "coordinator"
ROUTES = SHARED + "routes/"
PLANS = SHARED + "plans/"
PEERS = SHARED + "peers/"
"""A copy of the `Member` record of each node that a route or a plan names."""
REVOKED = SHARED + "revoked/"
"""See `revocations.py`."""
OUTDATED = SHARED + "outdated"
"""Present from when a node finds that the store has gone back, until it has been rebuilt."""
RECOVERIES = SHARED + "recoveries"
LINEAGE = SHARED + "lineage/"
"""See `lineage.py`."""
AGENCIES = SHARED + "agencies/"
"""See `agencies.py`."""

WITNESSES = "witness/"
"""Each partition's `Witness`. It changes often, so nobody watches it."""

RESTORED_TO = "restored-to/"
"""By id, the namespace of each cluster in the same etcd that has been restored from this one's backups."""

TOKENS = "tokens/"
"""What was issued, for the list. No check depends on it, so nobody watches it."""

CLAIMS = "claims/"
"""The `Member` of a process that wants a name which is registered at another address. Nobody watches it."""

ROSTER = "roster/"
MEMBERS = ROSTER + "members/"
CHALLENGE = ROSTER + "challenge"


def labelled(name: str, level: int) -> str:
    return f"{name} (which needs Kestrel {levels.RELEASES[level]} or newer)"


class Rotations(Struct, frozen=True):
    """The fields of `Cluster` that a secret's retirement changes. They also spread with check-ins."""

    secret_proof: str
    retired: tuple[str, ...]


class Cluster(Struct, frozen=True):
    label: str = field(name="id")
    """Its id, and above level 4 the release that it needs. Release 0.4.0 takes that for another cluster, and stops."""
    settings: Settings
    secret_proof: str
    """Lets a node with the wrong secret be told so, and gives the secret away to nobody."""
    definition: int = 1
    """The version of the counting definition that epoch 1 names, and that later epochs keep unless they name one."""
    retired: tuple[str, ...] = ()
    """The fingerprints of its former secrets."""
    id_salt: bytes | UnsetType = UNSET
    """Clusters that were created before release 0.4.0 have none."""
    created: int = 0
    """In epoch seconds. 0 if that was before release 0.4.0."""
    level: int = levels.OLDEST
    first_level: int = levels.OLDEST
    """The level that it was created at, and so that of each log's first entry."""
    upgraded: int = 0
    """When its last upgrade was finished, in epoch milliseconds."""

    @property
    def id(self) -> str:
        return self.label.partition(" ")[0]

    @property
    def rotations(self) -> Rotations | None:
        return Rotations(self.secret_proof, self.retired) if self.retired else None

    def at_level(self, level: int) -> "Cluster":
        return replace(self, label=labelled(self.id, level), level=level)

    def at_newest_level(self) -> "Cluster":
        return self.at_level(levels.NEWEST)

    def of_new_timeline(self) -> Settings:
        return replace(self.settings, id_salt=self.id_salt)


class Recoveries(Struct, frozen=True):
    terms: tuple[dict[int, int], ...] = ()
    """For each time that the store was rebuilt, the term that each partition went on from."""


class Member(Struct, frozen=True, omit_defaults=True, gc=False):
    name: str
    address: str
    url: str
    machine: str
    roles: tuple[Role, ...]
    zone: str = ""
    draining: bool = False
    run: str = ""
    """New at each start: random text (see `membership.py`), the highest level that it knows, and its release.

    They share one field because nodes of 0.4.0 rewrite this record, and drop the fields that they don't know.
    """

    @property
    def level(self) -> int:
        return int(self.run.split()[1]) if " " in self.run else levels.OLDEST

    @property
    def release(self) -> str:
        return self.run.split()[2] if " " in self.run else levels.RELEASES[levels.OLDEST]


class CoordinatorTerm(Struct, frozen=True):
    """Who coordinates."""

    holder: Member
    term: int
    deputies: tuple[str, ...] = ()
    """They take over first, in this order, so that the other nodes need not compete."""
    size: int = 0
    """The number of nodes, rounded up to a power of two so that it seldom changes."""
