"""A stripe is a shard that takes one share of a partition's impressions, on the terms that its home has set."""

from __future__ import annotations

import logging
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel.cluster import layouts
from kestrel.fastpath.stripe import StripeState
from kestrel.log import timing
from kestrel.log.entry import Entry
from kestrel.log.replica import Replica
from kestrel.log.route import Route
from kestrel.log.timing import Now
from kestrel.partition.admission import Terms
from kestrel.partition.home_clock import HomeClock
from kestrel.partition.host import Host
from kestrel.partition.intake import Submission
from kestrel.partition.shard import Shard
from kestrel.partition.submit import MOVED, Result
from kestrel.timeline.records import Adopted, Record
from kestrel.timeline.stripes import Barrier, home_of

logger = logging.getLogger(__name__)


@dataclass
class FailingSince:
    """One leadership's. All its work of each kind has failed since then."""

    reports: float | None = None
    parts: float | None = None


class StripeShard(Shard):
    state: StripeState
    clock: HomeClock

    def __init__(self, node: Host, route: Route) -> None:
        super().__init__(node, route)
        self.failing_since = FailingSince()
        self._adopting: Barrier | None = None
        """The last barrier that this leader has written. It may not be committed yet."""

    def _is_about_to_serve(self) -> bool:
        return self._is_about_to_open() or super()._is_about_to_serve()

    def _is_about_to_open(self) -> bool:
        """Whether it leads, and has yet to hear from its home for the first time."""
        return not (self.clock.heard or self.log.last_time) and bool(self.replica.leader)

    def _submit(self, submission: Submission) -> None:
        if self._is_about_to_open():
            self.intake.answer(submission, Result("not_leader"))
        elif self.leading and not self.state.following.accepting:
            self.intake.answer(submission, Result("refused", reason=MOVED))
        else:
            super()._submit(submission)

    def _join(self, route: Route, now: Now) -> Replica:
        if route.term == 1:  # A resize waits, and there is no leader to listen for.
            now = replace(now, monotonic=now.monotonic - timing.SILENCE - 2 * timing.RANK_DELAY)
        replica = super()._join(route, now)
        replica.watch = self.clock = HomeClock(self.node.now())
        return replica

    def _read_checkpoint(self) -> StripeState:
        cluster = self.node.view.cluster
        return StripeState(cluster.of_new_timeline(), self.log.snapshot(), cluster.first_level)

    def _brief(self) -> None:
        if self.replica.candidate:
            layout = layouts.read(self.node.view.documents, home_of(self.number))
            self.replica.is_planned = self.number in layout.planned

    def _terms(self) -> Terms:
        timeline, following = self.timeline, self.state.following
        barrier = self._adopting or following.barrier
        floor = max(timeline.floor, barrier.floor)
        terms = Terms(timeline.settings, timeline.absent.values(), floor, timeline.closed_until)
        return terms._replace(takes_impressions=following.accepting and barrier.accepting)

    def _note_written(self, record: Record) -> None:
        if isinstance(record, Adopted):
            self._adopting = max(record.barrier, self._adopting or record.barrier, key=lambda each: each.position)

    def _acknowledge(self, entry: Entry, pending: NDArray[np.bool_] | None, began: float, now: float) -> None:
        if not self.state.following.accepting and entry.last == self.timeline.position:
            self._disown(entry)
        else:
            super()._acknowledge(entry, pending, began, now)

    def _disown(self, entry: Entry) -> None:
        """A stripe that has stopped may be deleted without another round, so these events must not be acknowledged."""
        logger.error("log %d has events at position %d, after it stopped. This is a bug", self.number, entry.position)
        if self.leading:
            self.avoid_leading("it wrote events after it had stopped taking them, and acknowledged none. This is a bug")
            self._stop_serving()

    def _forget_leadership(self, cause: str) -> None:
        self.failing_since, self._adopting = FailingSince(), None
        self.state.gathered = 0  # If it led again, it would take all since for not yet gathered.
