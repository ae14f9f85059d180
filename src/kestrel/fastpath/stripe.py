"""A stripe's fast path. It only finds duplicates and late events: they are counted when the home gathers them."""

from bisect import bisect_right

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.columns import Columns
from kestrel.counting.fold import Fold
from kestrel.fastpath.state import Mark, State
from kestrel.log.entry import Entry, Snapshot
from kestrel.settings import Settings
from kestrel.timeline.records import Record, Released
from kestrel.timeline.stripes import Following


class StripeState(State):
    def __init__(self, settings: Settings, snapshot: Snapshot | None) -> None:
        super().__init__(settings, snapshot)
        self.following = self.timeline.following = self.timeline.following or Following()
        self.refolded = 0
        """The home's `Timeline.refolded` when this fold was built."""
        self.gathered = 0
        """As last heard from the home. Only a leader hears from it."""

    @property
    def ungathered_bytes(self) -> int:
        return self._marks[-1].bytes - self.mark_at(self.gathered).bytes if self.gathered else 0

    def stretch_end(self, after: int, limit: int, most_bytes: int) -> Mark:
        """The last entry up to `limit` that fits, or else the first one with events."""
        marks, start = self._marks, self.mark_at(after)
        index = bisect_right(marks, start.bytes + most_bytes, key=lambda mark: mark.bytes) - 1
        if marks[index].bytes == start.bytes and index + 1 < len(marks):
            index += 1
        return min(marks[index], self.mark_at(limit))

    def _apply_record(self, entry: Entry) -> Record | None:
        record = self.timeline.apply(entry)
        if isinstance(record, Released):
            self._forget_archived()
        return record

    def _tally(self, fold: Fold, columns: Columns, verdicts: NDArray[np.uint8], closed_until: int) -> NDArray[np.uint8]:
        return verdicts
