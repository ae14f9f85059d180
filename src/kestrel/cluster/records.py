"""The control plane's records, and their keys in the metadata store.

Every node watches `shared/`, whose size follows the number of partitions. Only the coordinator watches `roster/`,
whose size follows the number of nodes.
"""

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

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


class Cluster(Struct, frozen=True):
    id: str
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
    """Random, and new at each start. See `membership.py`."""


class CoordinatorTerm(Struct, frozen=True):
    """Who coordinates."""

    holder: Member
    term: int
    deputies: tuple[str, ...] = ()
    """They take over first, in this order, so that the other nodes need not compete."""
    size: int = 0
    """The number of nodes, rounded up to a power of two so that it seldom changes."""
