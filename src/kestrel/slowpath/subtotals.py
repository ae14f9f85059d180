"""Counts windows that are not yet exact under other rules. Stored verdicts on duplicates are used where they hold."""

from collections.abc import Collection, Iterator, Sequence

import numpy as np

from kestrel.archive.minutes import Minutes
from kestrel.archive.repeats import find_duplicates, is_unjudged
from kestrel.archive.scan import Selection
from kestrel.archive.series import Integers
from kestrel.archive.tally import Batches, count_apart, read_originals
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Schedule
from kestrel.counting.identities import Identity, keys_under, own_ranges
from kestrel.counting.shares import Share
from kestrel.counting.subtotal import Subtotal, Uncapped
from kestrel.counting.text import Keys, Mask
from kestrel.settings import END_OF_TIME, Settings
from kestrel.slowpath.tail import TailEvents, gather
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located, read_located
from kestrel.timeline.files import FileRef

SLICE_BYTES = 1 << 20


def subtotal_archive(
    store: FileStore,
    settings: Settings,
    files: Sequence[FileRef],
    schedule: Schedule,
    start: int,
    end: int,
    through: int,
    shares: Collection[Share | None] = (None,),
) -> Subtotal:
    """Of the archived records in the minutes [start, end), up to a position. The files must reach around them.

    It counts the files of those shares, which by default are the files of the partition's own log.
    """
    return _subtotal(_archived(store, settings, files, schedule, (start, end, through), shares), schedule)


def count_archive(
    store: FileStore, settings: Settings, files: Sequence[FileRef], schedule: Schedule, scope: tuple[int, int, int]
) -> Counter:
    """`subtotal_archive` added to a new counter, without copying the rows of sums and views."""
    (basic, others), _ = count_apart(worker := Uncapped(), _archived(store, settings, files, schedule, scope), schedule)
    nothing = (counter := Counter()).table()
    others.load(basic.to_table(nothing.schema))
    counter.tallies.take(others, END_OF_TIME)
    list(Subtotal(nothing, worker.clicks(), worker.withheld).add_to(counter))
    return counter


def _archived(
    store: FileStore,
    settings: Settings,
    files: Sequence[FileRef],
    schedule: Schedule,
    scope: tuple[int, int, int],
    shares: Collection[Share | None] = (None,),
) -> Batches:
    start, end, through = scope
    selection = Selection(Minutes(start, end), through=through)
    parts = selection.parts(store, [file for file in files if file.share in shares])
    again = own_ranges(schedule, start, end) or is_unjudged(selection, parts, schedule)
    verdicts = find_duplicates(store, settings, files, selection, schedule) if again else None
    return (batch for part in parts if len((batch := read_originals(selection, part, verdicts))[0]))


def archived_keys(
    store: FileStore, files: Sequence[FileRef], identity: Identity, salt: bytes, minute: int, through: int
) -> Keys:
    """Those of one minute's records."""
    selection = Selection(Minutes(minute, minute + 1), through=through)
    keys = [keys_under(identity, selection.open(part).events(), salt) for part in selection.parts(store, files)]
    return np.concatenate([np.empty((0, 2), np.uint64), *keys])


def subtotal_tail(store: FileStore, tail: Located, uncounted: Integers, schedule: Schedule, start: int) -> Subtotal:
    """Of the log's records from the minute `start` on, except those at the ascending positions `uncounted`."""

    def batches() -> Iterator[tuple[Columns, Mask]]:
        entries = (entry for entry in read_located(tail) if entry.events)
        while gathered := gather(entries, SLICE_BYTES):
            columns, position = TailEvents.of(gathered)
            low, high = uncounted.searchsorted((position[0], position[-1] + 1))
            counted = np.ones(len(columns), np.bool_)
            counted[position.searchsorted(uncounted[low:high])] = False
            recent = columns.minute >= start
            yield (columns, counted) if recent.all() else (columns.take(recent), counted[recent])

    return _subtotal(batches(), schedule)


def _subtotal(batches: Batches, schedule: Schedule) -> Subtotal:
    counter = Uncapped()
    (basic, others), _ = count_apart(counter, (batch for batch in batches if len(batch[0])), schedule)
    counts = basic.to_table(counter.table().schema)
    if others:
        others.load(counts)
        counts = others.table(dictionaries=True)
    return Subtotal(counts, counter.clicks(), counter.withheld)
