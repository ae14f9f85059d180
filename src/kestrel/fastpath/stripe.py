"""A stripe's fast path. It only finds duplicates and late events: they are counted when the home gathers them."""

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.columns import Columns
from kestrel.counting.fold import Fold
from kestrel.fastpath.state import State
from kestrel.log.entry import Entry, Snapshot
from kestrel.settings import Settings
from kestrel.timeline.records import Record, Released
from kestrel.timeline.stripes import Following

LATE_HOURS = 8
"""A stretch names no more than these."""
DECODED_EVENTS = 100_000
"""For how many events a leader keeps the columns until they are gathered. They take about 50 MB."""


class StripeState(State):
    def __init__(self, settings: Settings, snapshot: Snapshot | None, first_level: int) -> None:
        super().__init__(settings, snapshot, max(first_level, 5))
        self.following = self.timeline.following = self.timeline.following or Following()
        self.refolded = 0
        """The home's `Timeline.refolded` when this fold was built."""
        self.opened = 0
        """The home's position by which the earlier logs' impressions end."""
        self.gathered = 0
        """As last heard from the home. Only a leader hears from it."""
        self._late_hours: list[tuple[int, int, list[int]]] = []
        """For each unarchived batch with late events: its first and last position, and those events' hours."""
        self._decoded: dict[int, Columns] = {}
        self._decoded_room = 0

    def take_decoded(self, position: int) -> Columns | None:
        """An entry's events, if they are still at hand from its fold. Only a leader asks, so only it keeps them."""
        self._decoded_room = DECODED_EVENTS
        return self._decoded.pop(position, None)

    @property
    def ungathered_bytes(self) -> int:
        return self._marks[-1].bytes - self.mark_at(self.gathered).bytes if self.gathered else 0

    def late_hours(self, after: int, through: int) -> tuple[int, ...]:
        """For `Stretch.late_hours`."""
        hours = {hour for first, last, some in self._late_hours if after < last and first <= through for hour in some}
        return tuple(sorted(hours)) if len(hours) <= LATE_HOURS else ()

    def _apply_record(self, entry: Entry) -> Record | None:
        record = self.timeline.apply(entry)
        if isinstance(record, Released):
            self._forget_archived()
            self._late_hours = [each for each in self._late_hours if each[1] > self.timeline.archived]
            if record.home_position > self.opened:
                self.take_keys()
        return record

    def _may_owe_late_counts(self) -> bool:
        return self.following.released < self.opened or super()._may_owe_late_counts()

    def _tally(self, fold: Fold, columns: Columns, verdicts: NDArray[np.uint8], closed_until: int) -> NDArray[np.uint8]:
        if columns.span[0] < closed_until:
            hours, positions = np.unique(columns.minute[columns.minute < closed_until] // 60), columns.position()
            self._late_hours.append((int(positions[0]), int(positions[-1]), hours[: LATE_HOURS + 1].tolist()))
        position, flags = self._verdicts[-1]
        self._decoded_room -= len(flags)
        if self._decoded_room < 0 or next(iter(self._decoded), position) <= self.gathered:
            self._decoded.clear()
        elif len(flags) == len(verdicts):  # It was folded by itself.
            self._decoded[position] = columns
        return verdicts
