"""Both stages over a moving range of minutes. The fast path keeps one fold, and the slow path another."""

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.columns import Columns
from kestrel.counting.definition import DUPLICATE, ECHOES_LATE, LATE, Counter
from kestrel.counting.epoch import Schedule
from kestrel.counting.ids import Ids, Lookup
from kestrel.counting.salting import Keying
from kestrel.counting.text import Keys
from kestrel.settings import Settings

__all__ = ["DUPLICATE", "ECHOES_LATE", "LATE", "Fold"]

_SHARE_EVENTS = 20_000


class Fold:
    """For one thread at a time. If a call raises, it may have been applied in part: discard the fold."""

    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self._closed_until = 0
        self.click_share = 0.0
        """Of about the last `_SHARE_EVENTS`."""
        self.ids = Ids(settings)
        self.counter = Counter()
        self.counts = self.counter.counts
        self.size = self.counter.size
        self.cells = self.counter.cells
        self.render = self.counter.render
        self.render_each = self.counter.render_each
        self.changed = self.counter.changed
        self.table = self.counter.table
        self.digest = self.counter.digest

    def look_up(self, columns: Columns, closed_until: int) -> Lookup:
        """The part of `add` that may need the disk, for a caller that must not wait for it."""
        keying = Keying(columns.minute, self.ids.settings)
        return self.ids.look_up(keying.keys(columns), keying.minute, closed_until)

    def add(
        self, columns: Columns, closed_until: int, schedule: Schedule, lookup: Lookup | None = None
    ) -> NDArray[np.uint8]:
        """Fold the next records of the log, and give each one's flags. Those without a flag were counted."""
        flags = self.judge(columns, closed_until, lookup)
        self.counter.add(columns, schedule, np.logical_not(flags))
        return flags

    def judge(self, columns: Columns, closed_until: int, lookup: Lookup | None = None) -> NDArray[np.uint8]:
        """The first stage of `add`.

        A late record's id is remembered while an open window is near enough to need it. Its own earlier copies may
        be forgotten by now, so it can be a duplicate without having that flag. Raises `DamagedRun`.
        """
        self._close(closed_until)
        clicks = int(np.count_nonzero(columns.click))
        self.click_share = (self.click_share * _SHARE_EVENTS + clicks) / (_SHARE_EVENTS + len(columns))
        keying, lookup = Keying(columns.minute, self.ids.settings), lookup or self.look_up(columns, closed_until)
        return keying.verdicts(self._flags(lookup, keying.minute, closed_until, columns.span))

    def judge_keys(self, keys: Keys, minute: NDArray[np.int64], closed_until: int) -> NDArray[np.uint8]:
        """`judge`, for the keys of a `Keying`. Only the copies of each key have to be in log order."""
        self._close(closed_until)
        span = int(minute.min()), int(minute.max()) + 1
        return self._flags(self.ids.look_up(keys, minute, closed_until), minute, closed_until, span)

    def _flags(
        self, lookup: Lookup, minute: NDArray[np.int64], closed_until: int, span: tuple[int, int]
    ) -> NDArray[np.uint8]:
        late = minute < closed_until if span[0] < closed_until else None
        flags = self.ids.flags(lookup.keys, minute, late, lookup, span)
        if late is not None:
            flags[late] = flags[late] & DUPLICATE | LATE
        return flags

    def forget(self, exact_until: int) -> None:
        """Drop the counts of minutes that are exact, and the ids that no later minute can duplicate."""
        self.counter.forget(exact_until)
        self.ids.forget(self.settings.dedup_start(exact_until))

    def _close(self, closed_until: int) -> None:
        if closed_until > self._closed_until:
            self._closed_until = closed_until
            self.ids.forget(self.settings.dedup_start(closed_until))

    @property
    def remembered(self) -> int:
        return self.ids.remembered

    @property
    def memory_bytes(self) -> int:
        return self.ids.memory_bytes + self.counter.memory_bytes
