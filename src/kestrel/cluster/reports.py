"""What a node says about itself. The coordinator places partitions by it, and `/v1/status` shows it."""

from typing import Annotated

from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels
from kestrel.log.candidate import Obstacle

_NAMED = 3


class Shortfall(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    """It errs upwards: an operator who sees no missing copy may take the next machine away.

    It leaves out only third copies of large files that were published in the last seconds, and are on their way.
    """

    remaking: int = 0
    """Copies that have a source, and a node that takes them."""
    homeless: int = 0
    """Copies that have a source, and no node that takes them."""
    unconfirmed: int = 0
    """Copies on nodes that have not answered since there was cause to ask."""
    sourceless: int = 0
    """The other missing copies: those of files that no answering node has."""
    silent: tuple[str, ...] = ()
    """The holders that failed to answer."""
    cut_off: int = 0
    """Files that only silent nodes, or nodes that are gone, may still have."""
    last_holders: tuple[str, ...] = ()
    """Those nodes."""
    lost: int = 0
    """Files that every holder says it lacks."""
    lost_names: tuple[str, ...] = ()
    """The first few."""

    @property
    def missing(self) -> int:
        return self.remaking + self.homeless + self.unconfirmed + self.sourceless

    def brief(self) -> "Shortfall":
        """Small enough for a report."""
        return replace(self, lost_names=self.lost_names[:_NAMED])


class Offload(Struct, frozen=True, kw_only=True, gc=False):
    """What the bucket holds, and what is waiting on the disks to go there."""

    objects: int = 0
    object_bytes: int = 0
    waiting: int = 0
    waiting_bytes: int = 0
    waited_ms: int = 0
    """By the file that has waited longest, under this leader."""
    elsewhere: int = 0
    """Objects that are still under an earlier --archive. They count as waiting."""
    versions_kept_days: int | None = None
    """For how long the bucket has kept a deleted version. None if it keeps none, or expires them."""


class PartitionReport(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    """One replica of one partition. The fields from `events_per_s` on matter only from the leader."""

    partition: int
    term: int = 0
    leading: bool = False
    caught_up: bool = False
    """It is a voter in the current term, has about all that is committed, and sees no takeover coming."""
    warm: bool = False
    """It keeps the fast path's counts, so it could lead at once."""
    position: int = 0
    """The last position applied, or else the log's end: `trust-disks` takes 0 for a replica that holds nothing."""
    waiting: str = ""
    """Why this replica can't lead, follow or take over, in words for an operator. Empty if nothing holds it up."""
    obstacle: Obstacle | None = None
    unanswered: tuple[str, ...] = ()
    """The replicas that have not answered its takeover, whose disks may therefore be sound."""

    events_per_s: float = 0.0
    """Averaged over the last few seconds."""
    lag_ms: int = 0
    """The age of the newest applied log time."""
    exact_until: int = 0
    """A minute."""
    closing_lag_ms: int = 0
    """How long the oldest closed window has waited to become exact."""
    unarchived_bytes: int = 0
    pending_events: int = 0
    files: int = 0
    file_bytes: int = 0
    shortfall: Shortfall = Shortfall()
    """The missing copies of archives and result blocks."""
    offload: Offload = Offload()
    uncounted: bool = False
    """Some windows were folded without a file, and can't be read yet."""
    epoch: int = 1
    background: tuple[str, ...] = ()
    """Work under way, in words: "replay of epoch 2: 1,000 events"."""
    alarms: tuple[str, ...] = ()
    """Whatever else an operator must know, in words: the two paths differed, events are refused, clocks disagree."""
    cores: float = 0.0
    bytes_per_s: int = 0
    """What leading it has just cost, and for how much. See `control/effort.py`."""
    has_queue: Annotated[bool, levels.Since(8, ignorable=True)] = False
    """Events wait for it so long that it has cut the gateways' credit."""
    is_importing: Annotated[bool, levels.Since(8, ignorable=True)] = False
    """Most of what it has yet to archive is late."""


class NodeReport(Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    ready: bool = False
    """It has rejoined and caught up, and knows which files it must hold."""
    missing_files: int = 0
    partitions: tuple[PartitionReport, ...] = ()
    cpu: float = 0.0
    """The share of one core that the node's main process used lately."""
    memory_bytes: int = 0
    disk_free_bytes: int = 0
    disk_total_bytes: int = 0
    tzdata: str = ""
    """The IANA version of its time zones."""
    archive: str | None = None
    """Its --archive, if it can lead."""
    other_releases: tuple[str, ...] = ()
    secrets: tuple[str, ...] = ()
    """The fingerprints of those that it accepts, the one in force first."""
    slow: str = ""
    """What is slower on its machine than on others: "network", "disk" or "processor"."""
    alarms: tuple[str, ...] = ()
    release: str = levels.RELEASES[levels.OLDEST]
    level: int = levels.OLDEST
    """The level that it has reached, with all the partitions that it leads."""
    nearest_zone_ms: int = 0
    """Its usual round trip to the nearest other zone. 0 if it knows none."""
    has_room: bool = False
    """Its machine has idle cores."""
    refused_bytes_per_s: dict[int, int] = {}
    """By log, what its gateway has just refused."""
