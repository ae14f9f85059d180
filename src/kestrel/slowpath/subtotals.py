"""Counts windows that are not yet exact under other rules. Stored verdicts on duplicates are used where they hold."""

from collections.abc import Collection, Iterable, Iterator, Sequence

import numpy as np

from kestrel.archive.minutes import Minutes
from kestrel.archive.repeats import find_duplicates, is_unjudged
from kestrel.archive.scan import Selection
from kestrel.archive.series import Integers
from kestrel.archive.tally import count_batches, read_originals
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import Schedule
from kestrel.counting.identities import Identity, keys_under, own_ranges
from kestrel.counting.shares import Share
from kestrel.counting.subtotal import Subtotal, Uncapped
from kestrel.counting.text import Keys, Mask
from kestrel.settings import Settings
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
    selection = Selection(Minutes(start, end), through=through)
    parts = selection.parts(store, [file for file in files if file.share in shares])
    again = own_ranges(schedule, start, end) or is_unjudged(parts, schedule)
    verdicts = find_duplicates(store, settings, files, selection, schedule) if again else None
    return _subtotal((read_originals(selection, part, verdicts) for part in parts), schedule)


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


def _subtotal(batches: Iterable[tuple[Columns, Mask]], schedule: Schedule) -> Subtotal:
    counter = Uncapped()
    counts, _ = count_batches(counter, (batch for batch in batches if len(batch[0])), schedule)
    return Subtotal(counts.to_table(counter.table().schema), counter.clicks(), counter.withheld)
