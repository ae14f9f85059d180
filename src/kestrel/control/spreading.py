"""How many logs each partition's load calls for: quickly more, and slowly fewer. Callers pass the time.

Load is measured in cores, as `effort.py` reports it. Each change pauses the partition's impressions for a moment, so
the two thresholds lie far apart. See `journal/spreading-by-load.md`.
"""

import logging
import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Literal, NamedTuple

from kestrel import limits
from kestrel.cluster import layouts
from kestrel.cluster.layouts import Wish
from kestrel.cluster.reports import PartitionReport
from kestrel.cluster.view import ClusterView
from kestrel.control.placement import Condition, Host
from kestrel.control.roster import Roster
from kestrel.log.route import COPIES
from kestrel.partition.admission import BACKLOGGED_AT
from kestrel.timeline.stripes import MOST_STRIPES

log = logging.getLogger(__name__)

MOST_CORES, AIMED_CORES = 0.6, 0.35
"""A log should cost its leader at most the first, and costs the second after a change. The loop has other work too."""
RISE_AFTER_S = 3.0
"""At twice the most. A smaller excess must last longer, and a larger one at least `SOONEST_S`."""
SOONEST_S = 1.0
LEAST_GROWTH = 1.25
FALL_AFTER_S, LATEST_FALL_S = 600.0, 86_400.0
"""The first doubles whenever the logs turn out to be needed again within `REGRET_S`."""
REGRET_S = 7200.0
SETTLING_S = 5.0
"""After a resize or a takeover, a log's figures mean little for this long."""
CATCH_UP_S = 30.0
"""What senders may need after a fault or an overload. Their requests mix partitions, so all logs are busier then."""
CATCH_UP_PATIENCE = 15
"""In that time an excess must last this many times as long. A ban would never end while overload causes takeovers."""
RELIEF_S, RELIEF_PATIENCE = 8.0, 4
"""The same while a leader is slow, and after one has handed over. A handover mends that within seconds. If refusals
last longer, the log is too much for its next leader too, and only spreading stops it from being handed on and on."""
REFUSED_WEIGHT = 0.5
"""A refused event is sent again, and may be refused again."""
FULL_WEIGHT, REFUSING_WEIGHT = 2.0, 2.5
"""Senders wait for a log that is at its limit, so nothing shows how much more they have. It counts this many times
if its node is full, or if it refuses a third of its events."""
LEADING_SHARE = 0.4
"""Of the nodes. Leading is under half of an event's cost, and more logs only add messages to every gateway's turn."""
LEAST_FAIR_LOGS, MINOR_FAIR_LOGS = 1.5, 2.1
"""A partition whose share of those is below the first keeps one log. Below the second, with under half the load, it
is minor and is not spread on a guess: two stripes leave its leader nearly as busy, and add 0.1 s to freshness."""
LEAST_ROOM = 0.6
"""The share of the nodes that must have room. On six machines near their limit, about half seemed to."""
CRAMPED, CRAMPED_WEIGHT = 4, 4.0
"""A partition is cramped if its share of the nodes is this many times its logs. Most nodes then have little to do, so
too many logs cost little, and too few a second resize. A full leader counts as the second says. One that is full or
refuses gets half the `RELIEF_PATIENCE`. If it refuses, no room is needed: nodes look full from decoding its resends."""
FILLING_CORES = 0.55
"""A full node counts only against a log that costs this much."""
CUT_FROM_BYTES, CUT_CORES = 0.75 * BACKLOGGED_AT * limits.UNARCHIVED_BYTES, AIMED_CORES / 2
"""Under a cut, the backlog swings by a step. Steps that are stuck leave a log less to do than the second."""
_QUICK_MEMORY_S, _ROOM_MEMORY_S, _SLOW_MEMORY_S = 0.5, 5.0, 10.0
_EXPLAIN_EVERY_S = 15.0
_FADED_S = 6 * _SLOW_MEMORY_S


class Demand:
    """One partition's. Pure."""

    def __init__(self) -> None:
        self.cores = 0.0
        """Its recent peak, which fades. Refusals come in waves, and a change may be decided between two."""
        self._latest_cores = self._usual_cores = self._excess_s = self._quiet_s = 0.0
        self._peak, self._fall_after_s = 1, FALL_AFTER_S
        self._seen_at = self._fell_at = self._held_until = -math.inf

    @property
    def is_in_excess(self) -> bool:
        """Its logs have cost too much for long enough."""
        return self._excess_s >= RISE_AFTER_S

    def hold(self, now: float) -> None:
        """The number of logs is changing."""
        self._held_until, self._excess_s, self._quiet_s = now + SETTLING_S, 0.0, 0.0

    def observe(self, present: int, cores: float, now: float, patience: int = 1) -> None:
        """An excess must last `patience` times as long as usual."""
        seconds, self._seen_at = min(now - self._seen_at, _QUICK_MEMORY_S), now
        self._latest_cores += (1 - math.exp(-seconds / _QUICK_MEMORY_S)) * (cores - self._latest_cores)
        self.cores = max(self._latest_cores, self.cores * math.exp(-seconds / _SLOW_MEMORY_S))
        self._usual_cores += (1 - math.exp(-seconds / _SLOW_MEMORY_S)) * (cores - self._usual_cores)
        if now < self._held_until:
            return
        excess = min(cores / (present * MOST_CORES) - 1, RISE_AFTER_S / SOONEST_S)
        if excess > 0:
            excess /= patience
        self._excess_s = min(max(0.0, self._excess_s + seconds * excess), RISE_AFTER_S)
        if 2 * (enough := _enough_for(self._usual_cores)) <= present:
            self._quiet_s += seconds
            self._peak = max(enough, self._peak) if self._quiet_s > _FADED_S else enough
        else:
            self._quiet_s = 0.0

    def logs(self, present: int, most: int, now: float) -> int:
        """1 means the partition's own log. `most` limits only a rise."""
        if self.is_in_excess and (more := min(_enough_for(self.cores), most)) >= LEAST_GROWTH * present:
            is_regretted, self._fell_at = now < self._fell_at + REGRET_S, -math.inf
            self._fall_after_s = min(self._fall_after_s * (2 if is_regretted else 1), LATEST_FALL_S)
            return more
        if self._quiet_s >= self._fall_after_s:
            self._fell_at = now
            return self._peak
        return present


def _enough_for(cores: float) -> int:
    return max(1, math.ceil(cores / AIMED_CORES))


class Headroom:
    """The share of the nodes that have room. It falls at once and rises slowly, so a lull counts for little. Pure."""

    def __init__(self) -> None:
        self.share = self._usual = 0.0
        self._seen_at = -math.inf

    def observe(self, share: float, now: float) -> None:
        seconds, self._seen_at = now - self._seen_at, now
        self._usual += (1 - math.exp(-seconds / _ROOM_MEMORY_S)) * (share - self._usual)
        self.share = min(share, self._usual)


def most_logs(present: int, share_of_load: float, nodes: int, share_with_room: float, refuses: bool = False) -> int:
    """Spreading costs more CPU in all, so it pays only if it moves work to nodes that have less.

    In a cluster of three, each node holds every event already.
    """
    fair = LEADING_SHARE * nodes * share_of_load
    if refuses and fair >= CRAMPED * present:
        share_with_room = 1.0
    if nodes <= COPIES or fair < LEAST_FAIR_LOGS or share_with_room < LEAST_ROOM:
        return present
    return min(present + round(nodes * share_with_room), math.ceil(fair - 0.25), MOST_STRIPES)


class Spreader:
    """The coordinator's. `policy` is `NodeConfig.spread_above`."""

    def __init__(self, view: ClusterView, roster: Roster, policy: int | Literal["auto"]) -> None:
        self._view, self._roster, self._policy = view, roster, policy
        self._demands = defaultdict[int, Demand](Demand)
        self._offered = defaultdict[int, float](float)
        """By home, in bytes a second."""
        self._refuses = defaultdict[int, bool](bool)
        self._all_offered, self._nodes = 0.0, 0
        self._terms: dict[int, tuple[list[int], float]] = {}
        """By home: the terms of the logs that take its impressions, and since when only handovers for lost time have
        changed those."""
        self._headroom = Headroom()
        self._began_at = math.inf
        """Any coordinator but a cluster's first usually follows a fault, which it has not seen."""
        self._failed_at = self._rose_at = self._relieved_at = self._explained_at = -math.inf
        self._reliefs: set[tuple[int, int]] = set()
        """The logs whose present term began because their leader was slow, with that term."""

    @property
    def _above(self) -> int | None:
        """None goes by load."""
        return None if self._policy == "auto" else self._policy

    def leaders_reports(self, logs: Sequence[int]) -> list[PartitionReport] | None:
        """None unless all their leaders report."""
        routes = [self._view.routes.get(number) for number in logs]
        reports = [self._roster.replica(route.leader, route.partition) for route in routes if route]
        leading = [report for report in reports if report and report.leading]
        return leading if len(leading) == len(logs) else None

    def wishes(self, hosts: Sequence[Host], now: float) -> dict[int, Wish]:
        """New numbers of stripes, for the partitions whose number no operator has chosen."""
        view, records, changes = self._view, self._roster.records, {}
        fit = [records[host.name].report for host in hosts if not host.retired and host.condition <= Condition.SUSPECT]
        refused = Counter[int]()
        for record in records.values():
            refused.update(record.report.refused_bytes_per_s)
        self._headroom.observe(sum(report.has_room and not report.slow for report in fit) / (len(fit) or 1), now)
        is_first = view.tenure is not None and view.tenure.term == 1
        self._began_at = -math.inf if is_first else min(self._began_at, now)
        self._failed_at = max([self._began_at, *(record.failed_at for record in records.values())])
        reliefs = {(number, route.term) for number, route in view.routes.items() if route.relieved}
        self._relieved_at, self._reliefs = now if reliefs - self._reliefs else self._relieved_at, reliefs
        chosen = [home for home in range(view.settings.partitions) if self._observe(home, refused, now)]
        self._all_offered, self._nodes = sum(self._offered.values()), len(fit)
        for home in chosen:
            demand, present = self._demands[home], max(1, len(view.layout(home).stripes))
            if self._above is None:
                most = most_logs(
                    present, self._share_of_load(home), len(fit), self._headroom.share, self._refuses[home]
                )
            else:
                most = min(len(fit), MOST_STRIPES)
            if (logs := 1 if self._above == 0 else demand.logs(present, most, now)) != present:
                changes[home] = Wish(logs if logs > 1 else 0)
            elif self._above == 0 or not demand.is_in_excess or now < self._explained_at + _EXPLAIN_EVERY_S:
                continue
            self._explained_at = now
            log.info(
                "partition %d needs %.2f cores, and %s %d logs: it has %.0f%% of the load, %.0f%% of nodes have room",
                *(home, demand.cores, "keeps" if logs == present else "is to have", logs),
                *(100 * self._share_of_load(home), 100 * self._headroom.share),
            )
        return changes

    def _observe(self, home: int, refused: Counter[int], now: float) -> bool:
        """Returns whether the partition's number of logs may be changed now."""
        demand, layout, wish = self._demands[home], self._view.layout(home), layouts.wish(self._view.documents, home)
        if is_held := wish.by_operator or bool(layout.planned) or wish.stripes != len(layout.stripes):
            demand.hold(now)
        if (reports := self.leaders_reports(layout.stripes or (home,))) is None:
            return False
        before, since = self._terms.get(home, ([], now))
        if before != (terms := [report.term for report in reports]):
            changed = {
                (each.partition, each.term) for each, old in zip(reports, before, strict=False) if each.term != old
            }
            self._terms[home] = terms, since if len(before) == len(terms) and changed <= self._reliefs else now
            if 0 < len(before) < len(terms):
                self._rose_at = now
        is_cramped = self._fair_logs(home) >= CRAMPED * len(reports)
        if self._above:
            cores = MOST_CORES * sum(report.events_per_s for report in reports) / self._above
        else:
            is_settled = now >= self._terms[home][1] + SETTLING_S
            needs = [self._need(home, each, refused, is_cramped) if is_settled else need_of(each) for each in reports]
            cores, self._offered[home] = sum(each.cores for each in needs), sum(each.bytes_per_s for each in needs)
            self._refuses[home] = all(each.refuses for each in needs)
        troubled_at = max(self._failed_at, self._rose_at) if self._is_minor(home) else self._failed_at
        leaders = [self._roster.records[self._view.routes[each.partition].leader] for each in reports]
        is_slowed = now < self._relieved_at + RELIEF_S or any(each.report.slow for each in leaders)
        is_flooded = is_cramped and (self._refuses[home] or not any(each.report.has_room for each in leaders))
        for_relief = RELIEF_PATIENCE // (1 + is_flooded) if is_slowed else 1
        patience = CATCH_UP_PATIENCE if now < troubled_at + CATCH_UP_S else for_relief
        demand.observe(len(reports), cores, now, 1 if self._above else patience)
        return not is_held

    def _need(self, home: int, report: PartitionReport, refused: Counter[int], is_cramped: bool) -> "Need":
        leader = self._roster.records[self._view.routes[report.partition].leader]
        return need_of(report, refused[report.partition], leader.report.has_room or self._is_minor(home), is_cramped)

    def _is_minor(self, home: int) -> bool:
        return 2 * self._share_of_load(home) < 1 and self._fair_logs(home) < MINOR_FAIR_LOGS

    def _fair_logs(self, home: int) -> float:
        return LEADING_SHARE * self._nodes * self._share_of_load(home)

    def _share_of_load(self, home: int) -> float:
        return self._offered[home] / (self._all_offered or 1)


class Need(NamedTuple):
    cores: float
    bytes_per_s: float
    refuses: bool = False
    """A third of its events."""


def need_of(
    report: PartitionReport, refused_bytes_per_s: int = 0, leader_has_room: bool = True, is_cramped: bool = False
) -> Need:
    """A log that has little to do refuses events, or finds its node full, for other reasons than its own load.

    But one whose steps are far behind has had its credit cut, and so has less to do than it can take.
    """
    is_cut = report.unarchived_bytes > CUT_FROM_BYTES
    if report.cores < (CUT_CORES if is_cut else AIMED_CORES) or not report.bytes_per_s:
        return Need(report.cores, report.bytes_per_s)
    offered = 1 + REFUSED_WEIGHT * refused_bytes_per_s / report.bytes_per_s
    is_full = not leader_has_room and report.cores >= FILLING_CORES
    refuses = 2 * refused_bytes_per_s > report.bytes_per_s
    weight = REFUSING_WEIGHT if refuses else FULL_WEIGHT if is_full else 1
    if is_cramped and not leader_has_room:
        weight = max(weight, CRAMPED_WEIGHT / offered)
    return Need(report.cores * offered * weight, report.bytes_per_s * offered, refuses)
