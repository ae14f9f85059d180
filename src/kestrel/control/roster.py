"""What the coordinator knows about each node, and what it concludes. It has no clock: callers pass the time."""

from copy import copy
from dataclasses import dataclass, replace
from enum import Enum

from kestrel import limits
from kestrel.cluster.config import Role
from kestrel.cluster.distances import remote_zones
from kestrel.cluster.records import Member
from kestrel.cluster.reports import NodeReport, PartitionReport
from kestrel.control.messages import CheckIn, Health
from kestrel.control.placement import Condition, Host

SHORTEST_INTERVAL_S = 0.5
CHECK_INS_PER_S = 250
"""The most that replicas send the coordinator in all, and the most that the other nodes do."""
PROBATION_S = 15.0
"""How long a node that failed gets no new work. It doubles with each further failure."""
LONGEST_PROBATION_S = 900.0
NO_LEADING_S = 30.0
"""A node that gave up a log for lost time gets none to lead for this long. It doubles each time, since a machine
under a CPU quota looks well until it leads."""
_BUSY_CPU = 0.8
_MISSED_CHECK_INS = 3
_SLACK_S = 1.0
_ONE_FAILURE_S = 5.0
_CAUTION = 5


class Liveness(Enum):
    UNKNOWN = "unknown"
    UP = "up"
    DOWN = "down"
    GONE = "gone"


@dataclass(slots=True)
class Record:
    member: Member
    heard_at: float
    """Or when this roster learned of the node, if it has not heard from it."""
    interval_s: float = 0.0
    check_in: CheckIn | None = None
    liveness: Liveness = Liveness.UNKNOWN
    up_since: float = float("inf")
    """It has checked in without a gap or a restart since then."""
    failures: int = 0
    failed_at: float = float("-inf")
    suspect_until: float = float("-inf")
    no_leading_s: float = 0.0
    no_leading_until: float = float("-inf")
    namesake: str = ""
    """The address of another process that reports under this name."""
    namesake_until: float = float("-inf")
    relayed: CheckIn | None = None
    """The last one that came through another node."""
    relayed_at: float = float("-inf")
    relayed_until: float = float("-inf")

    @property
    def report(self) -> NodeReport:
        """Empty unless the node is up."""
        return self.check_in.report if self.check_in and self.liveness == Liveness.UP else NodeReport()

    @property
    def is_cut_from_store(self) -> bool:
        return self.liveness == Liveness.UP and self.check_in is not None and self.check_in.is_cut_from_store

    @property
    def short_of_disk(self) -> bool:
        return self.has_less_disk_than(4 * limits.FREE_DISK_BYTES)

    def has_less_disk_than(self, size: int) -> bool:
        report = self.report
        return report.disk_total_bytes > 0 and report.disk_free_bytes < size


def interval_for(nodes: int) -> float:
    return max(SHORTEST_INTERVAL_S, nodes / CHECK_INS_PER_S)


def _patience_s(interval_s: float) -> float:
    return _MISSED_CHECK_INS * interval_s + _SLACK_S


class Roster:
    def __init__(self, gone_after_s: float) -> None:
        self.records: dict[str, Record] = {}
        self.hears_most = True
        """False if half the nodes are silent. The fault may then be the coordinator's own."""
        self.last_arrival = float("-inf")
        self.indirect: frozenset[str] = frozenset()
        """Those that are up only by `with_relayed`."""
        self._gone_after_s = gone_after_s

    def enrol(self, member: Member, now: float) -> None:
        if record := self.records.get(member.name):
            record.member = member
        else:
            self.records[member.name] = Record(member, now)

    def hear(self, check_in: CheckIn, interval_s: float, now: float) -> None:
        if (record := self.records.get(check_in.node)) is None:
            return
        if check_in.address != record.member.address:
            record.namesake, record.namesake_until = check_in.address, now + _MISSED_CHECK_INS * interval_s
            return
        if record.check_in is None:
            self.last_arrival = record.up_since = now
        elif record.check_in.run != check_in.run or record.liveness != Liveness.UP:
            record.up_since = now
            if record.check_in.leaving:  # An orderly stop is no failure, however often an operator repeats it.
                record.suspect_until = max(record.suspect_until, now + PROBATION_S)
            else:
                self.blame(check_in.node, now)
        record.check_in, record.heard_at, record.interval_s, record.liveness = check_in, now, interval_s, Liveness.UP

    def hear_relayed(self, check_in: CheckIn, interval_s: float, now: float) -> None:
        if (record := self.records.get(check_in.node)) and check_in.address == record.member.address:
            record.relayed, record.relayed_at, record.relayed_until = check_in, now, now + _patience_s(interval_s)

    def with_relayed(self, now: float) -> "Roster":
        """For status, a copy in which nodes that report through others are up. Plans still move work off those."""
        revived = {
            name: replace(
                record, check_in=record.relayed, heard_at=record.relayed_at, liveness=Liveness.UP, up_since=now
            )
            for name, record in self.records.items()
            if record.liveness in (Liveness.DOWN, Liveness.GONE) and now < record.relayed_until
        }
        roster = copy(self)
        roster.records, roster.indirect = self.records | revived, frozenset(revived)
        return roster

    def blame(self, name: str, now: float) -> None:
        """Notes a failure. A takeover, a silence and a restart that come together are one failure."""
        if record := self.records.get(name):
            if now - record.suspect_until > LONGEST_PROBATION_S:
                record.failures = 0
            if record.failed_at < record.heard_at - _ONE_FAILURE_S:
                record.failures += 1
            record.failed_at = now
            record.suspect_until = now + min(LONGEST_PROBATION_S, PROBATION_S * 2 ** min(record.failures - 1, 10))

    def note_escape(self, name: str, now: float) -> None:
        """The node has given up a log because it lost time. That is no failure."""
        if (record := self.records.get(name)) and now >= record.no_leading_until:
            is_repeated = now < record.no_leading_until + LONGEST_PROBATION_S
            record.no_leading_s = min(2 * record.no_leading_s, LONGEST_PROBATION_S) if is_repeated else NO_LEADING_S
            record.no_leading_until = now + record.no_leading_s

    def excuse(self, seconds: float, now: float) -> None:
        """The coordinator itself stood still for this long, so that silence says nothing about the others."""
        for record in self.records.values():
            record.heard_at = min(now, record.heard_at + seconds)

    def review(self, now: float) -> None:
        slowest_s = interval_for(len(self.records))
        gone_after_s = self._gone_after_s * (1 if self.hears_most else _CAUTION)
        silent = counted = 0
        for record in self.records.values():
            silent_s = now - record.heard_at
            if silent_s > _patience_s(record.interval_s or slowest_s):
                # Passing through DOWN gives `hears_most` its say before anyone is written off.
                if record.liveness in (Liveness.UNKNOWN, Liveness.UP):
                    record.liveness = Liveness.DOWN
                elif silent_s > gone_after_s:
                    record.liveness = Liveness.GONE
            counted += record.liveness != Liveness.GONE
            silent += record.liveness == Liveness.DOWN
        self.hears_most = 2 * silent < counted

    def health(self, name: str) -> Health:
        record = self.records.get(name)
        if record is None or record.liveness == Liveness.GONE:
            return "gone"
        if record.liveness != Liveness.UP:
            return "down"
        return "draining" if record.member.draining else "up"

    def replica(self, name: str, partition: int) -> PartitionReport | None:
        reports = self.records[name].report.partitions if name in self.records else ()
        return next((report for report in reports if report.partition == partition), None)

    def store_zones(self) -> frozenset[str]:
        """Those with a store that runs, and is staying."""
        running = (record.member for record in self.records.values() if record.liveness == Liveness.UP)
        return frozenset(member.zone for member in running if Role.STORE in member.roles and not member.draining)

    def hosts(self, now: float) -> list[Host]:
        stores = (record for record in self.records.values() if Role.STORE in record.member.roles)
        remote = remote_zones((record.member.zone, record.report.nearest_zone_ms) for record in stores)
        return [
            Host(
                record.member.name,
                record.member.machine,
                record.member.zone,
                _condition(record, now),
                record.member.draining or record.liveness == Liveness.GONE or Role.STORE not in record.member.roles,
                full=record.has_less_disk_than(limits.FREE_DISK_BYTES),
                remote=record.member.zone in remote,
                free_bytes=record.report.disk_free_bytes if record.report.disk_total_bytes else float("inf"),
                was_slow=now < record.no_leading_until,
                is_busy=record.report.cpu > _BUSY_CPU,
            )
            for _, record in sorted(self.records.items())
        ]


def _condition(record: Record, now: float) -> Condition:
    if record.liveness in (Liveness.DOWN, Liveness.GONE):
        return Condition.DOWN
    stopping = record.check_in is not None and record.check_in.leaving
    is_unable = record.is_cut_from_store or record.has_less_disk_than(limits.FREE_DISK_BYTES)
    if stopping or record.member.draining or is_unable:
        return Condition.LEAVING
    suspect = now < record.suspect_until
    if record.check_in is None:
        return Condition.DOWN if suspect else Condition.UNKNOWN
    return Condition.SUSPECT if suspect or record.short_of_disk or record.report.slow else Condition.FIT
