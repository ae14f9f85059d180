"""The answer of `GET /v1/status`: a summary, then what is wrong, then the details.

At most `LISTED` problems and nodes are listed: causes before symptoms, and otherwise the worst first.
`?nodes=all` lists every node.
"""

from typing import Literal

from msgspec import Struct

from kestrel import levels
from kestrel.cluster.reports import Offload

LISTED = 100

Severity = Literal["critical", "warning", "notice"]
NodeState = Literal["up", "starting", "draining", "drained", "stopped", "down", "gone", "unknown"]
"""A node is "stopped" if it is silent and drained, which is no fault."""
WRITTEN_OFF = ("stopped", "gone")
PartitionState = Literal["healthy", "moving", "degraded", "unavailable", "unknown"]


class Problem(Struct, frozen=True):
    severity: Severity
    subject: str
    """"partition 3", "node n1", "12 nodes", "metadata store", "bucket", "coordinator", "upgrade" or "cluster"."""
    what: str
    action: str = ""
    """What an operator can do. Commands stand between backticks, and run as they are."""
    kind: str = ""
    """`what` without its particulars, if other partitions may have the like."""
    symptom: bool = False
    """It probably follows from a problem that is listed earlier."""


class Summary(Struct, frozen=True, kw_only=True):
    nodes: int
    nodes_up: int
    nodes_stopped: int
    machines: int
    partitions: int
    partitions_available: int
    events_per_s: float
    lag_ms: int
    """The highest that any partition reports."""
    exact_until: str | None
    """The earliest of any partition. None while one has no leader to report it."""
    missing_copies: int
    """Log replicas that are not in step, and file copies that are still to be made."""
    pending_events: int
    problems: int


class NodeStatus(Struct, frozen=True, kw_only=True):
    name: str
    state: NodeState
    draining: bool
    """A drain was ordered, whatever its state is now."""
    machine: str
    zone: str
    roles: tuple[str, ...]
    url: str
    leads: list[int]
    follows: list[int]
    """Both list stripes too, whose numbers begin at 1,024."""
    silent_ms: int | None
    """Since its last report. None if there was none."""
    cpu: float
    memory_bytes: int
    disk_free_bytes: int
    slow: str | None
    """What is slower on its machine than on others: "network", "disk" or "processor"."""
    tzdata: str
    """The IANA version of its time zones, if it has reported."""
    secrets: tuple[str, ...]
    """The fingerprints of those that it accepts, the one in force first."""
    release: str = ""
    """The one that it runs, or last ran."""
    level: int = 0
    """The one that it has reached. 0 if it is not reporting."""


class ReplicaStatus(Struct, frozen=True, kw_only=True):
    node: str
    state: Literal["leader", "standby", "follower", "joining", "down", "unknown"]
    position: int


class StripeStatus(Struct, frozen=True, kw_only=True):
    stripe: int
    state: PartitionState
    leader: str | None
    term: int
    replicas: list[ReplicaStatus]
    events_per_s: float


class PartitionStatus(Struct, frozen=True, kw_only=True):
    partition: int
    state: PartitionState
    leader: str | None
    term: int
    replicas: list[ReplicaStatus]
    planned: tuple[str, ...]
    """Where the coordinator wants it: the leader, and then its followers."""
    position: int
    events_per_s: float
    lag_ms: int
    exact_until: str | None
    closing_lag_ms: int
    unarchived_bytes: int
    pending_events: int
    files: int
    file_bytes: int
    bucket: Offload
    missing_copies: int
    epoch: int
    logs: int = 1
    """How many take its impressions."""
    stripes: tuple[StripeStatus, ...] = ()
    """Those logs, if it is spread. Its `events_per_s` and `missing_copies` include theirs."""
    retiring: tuple[StripeStatus, ...] = ()
    """Earlier stripes, which it needs until their events are archived."""


class Work(Struct, frozen=True):
    partition: int
    what: str


class Status(Struct, frozen=True, kw_only=True):
    state: Literal["healthy", "forming", "degraded", "unavailable"]
    """"unavailable": at least one partition is. "degraded": all are served, but there is a warning or worse."""
    cluster: str
    time: str
    coordinator: str | None
    answered_by: str
    """If this is not the coordinator, it could not be reached, and only nodes that hold partitions are covered."""
    summary: Summary
    problems: list[Problem]
    background: list[Work]
    partitions: list[PartitionStatus]
    nodes: list[NodeStatus]
    settings: dict[str, int]
    """`partitions`, `lateness_ms`, `ahead_ms`, `dedup_window_ms` and `retention_ms`."""
    level: int = levels.OLDEST

    def logs(self) -> dict[int, PartitionStatus | StripeStatus]:
        """The partitions and their stripes, by number."""
        stripes = {stripe.stripe: stripe for each in self.partitions for stripe in each.retiring + each.stripes}
        return {**{partition.partition: partition for partition in self.partitions}, **stripes}

    def below_level(self) -> set[str]:
        """The listed nodes that run, and have yet to reach the cluster's level."""
        return {node.name for node in self.nodes if 0 < node.level < self.level}

    def lacking_secret(self, fingerprint: str) -> list[str]:
        """The listed nodes that may be running without it."""
        return [node.name for node in self.nodes if node.state not in WRITTEN_OFF and fingerprint not in node.secrets]
