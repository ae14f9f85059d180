"""Asks a step's fold about its late records, so that they need not be looked for among the records that it knows.

A row group's filter passes one key in 3,600, so many late records would read nearly every row group near their minutes.
See `journal/cheap-late-events.md`.
"""

from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from kestrel.archive.parquet import Group
from kestrel.archive.records import Records
from kestrel.archive.series import Integers
from kestrel.counting.definition import shifts
from kestrel.counting.ids import Ids, Run
from kestrel.counting.shares import Share
from kestrel.counting.text import Keys
from kestrel.settings import END_OF_TIME, Settings
from kestrel.timeline.files import FileRef, RunRef

IDLE_MINUTES, MOST_MINUTES = 2, 10
"""A run that no open window needs stays open this long after it was last in demand, and at most that long."""
DEMAND_RECORDS = 1000
"""A run is in demand if so many late records of one step are near its minutes."""


class Remembered(NamedTuple):
    """What a fold knew when a step began. The positions are those of the step's late records."""

    repeated: Integers
    """An earlier record has the same key, within the dedup window."""
    repeated_in_minute: Integers
    """One of those is of the same minute."""
    since: int
    """It knew every record from this minute on that can have the key of one of the log's."""
    runs: Sequence[FileRef] = ()
    """Of earlier minutes, it knew those in these runs."""
    runs_since: int = 0
    """Runs may have earlier minutes under other keys."""

    def covers(self, records: FileRef | Group, share: Share | None) -> bool:
        """Whether it knew them all, so that they need no search."""
        if records.start >= self.since:
            return True
        return records.start >= self.runs_since and any(
            run.share == share
            and run.first <= records.first
            and records.last <= run.last
            and run.start <= records.start
            for run in self.runs
        )


NOTHING_KNOWN = Remembered(np.empty(0, np.int64), np.empty(0, np.int64), END_OF_TIME)


class _Kept(NamedTuple):
    run: Run
    file: FileRef
    needed_at: int
    """The last `closed_until` at which the fold had it, or it was in demand."""


class Memory:
    """A fold's runs, and those that it has lately dropped: a late record reaches further back than any open window."""

    def __init__(self) -> None:
        self._kept: dict[str, _Kept] = {}

    def update(self, ids: Ids, refs: Iterable[RunRef], closed_until: int) -> None:
        """Call it for every step, with all the runs that the fold may have."""
        files = {Path(ref.file.name).name: ref.file for ref in refs}
        for run in ids.runs:
            if file := files.get(run.path.name):
                self._kept[run.path.name] = _Kept(run, file, closed_until)
        self._kept = {
            name: each
            for name, each in self._kept.items()
            if closed_until <= each.needed_at + IDLE_MINUTES and ids.floor < each.run.end + MOST_MINUTES
        }

    def recall(self, ids: Ids, records: Records, closed_until: int) -> Remembered:
        """The fold must have reached the position just before the records."""
        settings, files = ids.settings, [each.file for each in self._kept.values()]
        salted_since = settings.later_salt.since if settings.later_salt else 0
        oldest = settings.dedup_start(min([ids.floor, *(file.start for file in files)]))
        rows = ((records.minute >= oldest) & (records.minute < closed_until)).nonzero()[0]
        keys, minute = comparing_keys(records, settings).take(rows, axis=0), records.minute.take(rows)
        self._note_demand(settings, minute, closed_until)
        runs = [each.run for each in self._kept.values()]
        some = ids.have_seen(keys, minute, settings.dedup_minutes, runs).nonzero()[0]
        in_minute = ids.have_seen(keys.take(some, axis=0), minute.take(some), 0, runs)
        repeated = records.position.take(rows.take(some))
        return Remembered(repeated, repeated[in_minute], max(ids.floor, salted_since), files, salted_since)

    def _note_demand(self, settings: Settings, minute: Integers, closed_until: int) -> None:
        for name, each in self._kept.items():
            start, end = settings.dedup_reach(each.run.start, each.run.end)
            if each.needed_at < closed_until and np.count_nonzero((minute >= start) & (minute < end)) >= DEMAND_RECORDS:
                self._kept[name] = each._replace(needed_at=closed_until)


def comparing_keys(records: Records, settings: Settings) -> Keys:
    """With the salt that the history has now. An index's keys lack a later one."""
    if not settings.later_salt:
        return records.keys
    return records.keys + shifts(records.columns().text("advertiser"), settings.later_salt.salt)
