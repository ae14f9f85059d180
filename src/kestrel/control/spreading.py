"""The coordinator's part in spreading by load: it turns the nodes' reports into wishes for more or fewer logs."""

import logging
import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Literal

from kestrel import limits
from kestrel.cluster import layouts
from kestrel.cluster.layouts import Wish
from kestrel.cluster.reports import PartitionReport
from kestrel.cluster.view import ClusterView
from kestrel.control.placement import Condition, Host
from kestrel.control.roster import Roster
from kestrel.load.spreading import (
    AIMED_CORES,
    CATCH_UP_PATIENCE,
    CATCH_UP_S,
    MOST_CORES,
    SETTLING_S,
    Demand,
    Room,
    most_logs,
)
from kestrel.log.route import COPIES
from kestrel.partition.admission import BACKLOGGED_AT
from kestrel.timeline.stripes import MOST_STRIPES, is_stripe

log = logging.getLogger(__name__)

CUT_FROM_BYTES, CUT_CORES = 0.75 * BACKLOGGED_AT * limits.UNARCHIVED_BYTES, AIMED_CORES / 2
"""Under a cut, the backlog swings by a step. Steps that are stuck leave a log less to do than the second."""
_EXPLAIN_EVERY_S = 15.0


def is_held_up_by_load(report: PartitionReport, refused_bytes_per_s: int) -> bool:
    """A log that has little to do makes events wait for other reasons, which more logs would not mend.

    But one whose steps are far behind has had its credit cut, and so has less to do than it can take.
    An import keeps any log full, and ends long before the logs would go again.
    A stripe must be nearly full, since the backlog from before it opened makes a queue while it drains.
    """
    usual_cores = MOST_CORES if is_stripe(report.partition) else AIMED_CORES
    least_cores = CUT_CORES if report.unarchived_bytes > CUT_FROM_BYTES else usual_cores
    return (report.has_queue or refused_bytes_per_s > 0) and report.cores >= least_cores and not report.is_importing


class Spreader:
    """`policy` is `NodeConfig.spread_above`."""

    def __init__(self, view: ClusterView, roster: Roster, policy: int | Literal["auto"]) -> None:
        self._view, self._roster, self._policy = view, roster, policy
        self._demands = defaultdict[int, Demand](Demand)
        self._offered = defaultdict[int, float](float)
        """By home, in bytes a second."""
        self._terms: dict[int, tuple[list[int], float]] = {}
        """By home: the terms of the logs that take its impressions, and since when."""
        self._rose_at = defaultdict[int, float](lambda: -math.inf)
        self._room = Room()
        self._began_at = math.inf
        """Any coordinator but a cluster's first usually follows a fault, which it has not seen."""
        self._failed_at = self._explained_at = -math.inf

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
        with_room = self._room.observe(sum(report.has_room and not report.slow for report in fit), now)
        is_first = view.tenure is not None and view.tenure.term == 1
        self._began_at = -math.inf if is_first else min(self._began_at, now)
        self._failed_at = max([self._began_at, *(record.failed_at for record in records.values())])
        chosen = [home for home in range(view.settings.partitions) if self._observe(home, refused, now)]
        all_offered = sum(self._offered.values())
        for home in chosen:
            demand, present = self._demands[home], max(1, len(view.layout(home).stripes))
            most, share = len(fit), self._offered[home] / (all_offered or 1)
            if self._above is None:  # In a cluster of three, each node holds every event already.
                most = most_logs(present, share, len(fit), with_room) if len(fit) > COPIES else present
            if (logs := 1 if self._above == 0 else demand.logs(present, min(most, MOST_STRIPES), now)) != present:
                changes[home] = Wish(logs if logs > 1 else 0)
            elif self._above == 0 or not demand.is_in_excess or now < self._explained_at + _EXPLAIN_EVERY_S:
                continue
            self._explained_at = now
            log.info(
                "partition %d needs %.2f cores%s, and %s %d logs: it has %.0f%% of the load, and %d nodes have room",
                *(home, demand.cores, " while events wait" * demand.is_queued),
                *("keeps" if logs == present else "is to have", logs, 100 * share, with_room),
            )
        return changes

    def _observe(self, home: int, refused: Counter[int], now: float) -> bool:
        """Returns whether the partition's number of logs may be changed now."""
        demand, layout, wish = self._demands[home], self._view.layout(home), layouts.wish(self._view.documents, home)
        if is_held := wish.by_operator or bool(layout.planned) or wish.stripes != len(layout.stripes):
            demand.hold(now)
        if (reports := self.leaders_reports(layout.stripes or (home,))) is None:
            return False
        if self._above:
            demand.observe(len(reports), MOST_CORES * sum(each.events_per_s for each in reports) / self._above, now)
            return not is_held
        terms = [report.term for report in reports]
        if home not in self._terms or self._terms[home][0] != terms:
            if home in self._terms and len(terms) > len(self._terms[home][0]):
                self._rose_at[home] = now
            self._terms[home] = terms, now
        is_settled = now >= self._terms[home][1] + SETTLING_S
        held_up = [each for each in reports if is_settled and is_held_up_by_load(each, refused[each.partition])]
        self._offered[home] = sum(each.bytes_per_s for each in reports) + sum(refused[e.partition] for e in held_up)
        # Stripes get equal shares of the events. If only a few make them wait, the cause is their machines.
        has_queue = 2 * len(held_up) >= len(reports)
        patience = CATCH_UP_PATIENCE if now < max(self._failed_at, self._rose_at[home]) + CATCH_UP_S else 1
        demand.observe(len(reports), sum(each.cores for each in reports), now, has_queue, patience)
        return not is_held
