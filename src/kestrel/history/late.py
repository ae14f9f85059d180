"""Records for closed windows: whether each is a duplicate, and what the others add to the exact counts."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Schedule
from kestrel.counting.text import Keys, Mask
from kestrel.history import index
from kestrel.history.archive import Group
from kestrel.history.frames import FrameReader
from kestrel.history.minutes import Minutes
from kestrel.history.records import Records
from kestrel.history.repeats import Sightings
from kestrel.history.scan import Part, Selection
from kestrel.history.series import Integers, sort_order
from kestrel.history.tally import caps_clicks, prime_parts
from kestrel.settings import Settings
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef


class LateRecords:
    """The late records of one step, judged against the rest of the step and against the whole archive."""

    def __init__(
        self, shelf: Shelf, settings: Settings, files: Sequence[FileRef], records: Records, late: Mask
    ) -> None:
        self._shelf, self._settings, self._files = shelf, settings, files
        rows = late.nonzero()[0]
        self._columns = records.columns(rows)
        self._advertisers, self._advertiser = records.advertisers, records.advertiser.take(rows)
        self._names: list[str] = self._advertisers.to_pylist()
        step = Sightings(records.keys, records.minute, records.position)
        self._own = step.take(rows)
        self._sieve_bits = min(len(rows).bit_length() + 6, 26)
        self._sieve = np.zeros(2**self._sieve_bits, np.bool_)
        self._sieve[self._slots(self._own.keys)] = True
        nearby = ~late & (step.minute <= self._own.minute.max() + settings.dedup_minutes)
        everyone = Sightings.join([self._own, self._alike(step.take(nearby.nonzero()[0])), *self._archived_twins()])
        self.duplicate: Mask = everyone.duplicates(settings)[: len(rows)]
        self._resent: Mask = everyone.duplicates(replace(settings, dedup_window_ms=0))[: len(rows)]

    def counts(self, schedule: Schedule) -> pa.Table:
        counter, counted = Counter(), ~self.duplicate
        clicks = counted & self._columns.click
        if clicks.any() and caps_clicks(schedule):
            earlier = Selection(
                Minutes.of(self._own.minute[clicks]), advertisers=self._named(clicks.nonzero()[0]), only_clicks=True
            )
            prime_parts(counter, earlier, earlier.parts(self._shelf, self._files), schedule)
        counter.add(self._columns, schedule, counted)
        return counter.table()

    def marks(self, through: int) -> pa.Table:
        """The windows that are amended. Only a resend, whose twin lies in its own minute, leaves a window as it was.

        A duplicate of a record in another minute adds no count, but the window's `through` must come to include it.
        """
        rows = (~self._resent).nonzero()[0]
        return pa.table(
            {
                "advertiser": pa.DictionaryArray.from_arrays(self._advertiser.take(rows), self._advertisers),
                "minute": self._own.minute.take(rows),
                "version": np.zeros(len(rows), np.int64),
                "through": np.full(len(rows), through),
            }
        )

    def amended(self) -> dict[str, tuple[int, int]]:
        """For each advertiser, a range of minutes that covers its `marks`."""
        advertiser, minute = self._advertiser[~self._resent], self._own.minute[~self._resent]
        starts, ends = np.full(len(self._names), np.iinfo(np.int64).max), np.zeros(len(self._names), np.int64)
        np.minimum.at(starts, advertiser, minute)
        np.maximum.at(ends, advertiser, minute + 1)
        ranges = zip(self._names, starts.tolist(), ends.tolist(), strict=True)
        return {name: (start, end) for name, start, end in ranges if end}

    def _named(self, rows: Integers) -> list[str]:
        return [self._names[rank] for rank in np.unique(self._advertiser.take(rows), sorted=True).tolist()]

    def _archived_twins(self) -> Iterator[Sightings]:
        margin = self._settings.dedup_minutes
        nearby = Minutes.of(self._own.minute).widen(margin)
        by_name = {file.name: file for file in self._files}
        archives = [file for file in self._files if file.kind == "archive" and nearby.overlaps(file.start, file.end)]
        paths = self._shelf.need([by_name[index.index_name(archive.name)] for archive in archives])
        order = sort_order(self._own.minute)
        minutes = self._own.minute.take(order).tolist()
        hits = [
            (archive, *hit)
            for archive, path in zip(archives, paths, strict=True)
            for hit in self._probe(path, order, minutes)
        ]
        for path, (_, number, group, rows) in zip(self._shelf.need([hit[0] for hit in hits]), hits, strict=True):
            selection = Selection(Minutes.of(self._own.minute.take(rows)).widen(margin), advertisers=self._named(rows))
            yield self._alike(Sightings.of(selection.open(Part(path, number, group))))

    def _alike(self, others: Sightings) -> Sightings:
        """Those that have a late record's key, and about one in 64 of the rest."""
        return others.take(self._sieve.take(self._slots(others.keys)).nonzero()[0])

    def _slots(self, keys: Keys) -> Integers:
        return (keys[:, 1] >> np.uint64(64 - self._sieve_bits)).view(np.int64)

    def _probe(self, path: Path, order: Integers, minutes: list[int]) -> Iterator[tuple[int, Group, Integers]]:
        """The row groups of one archive that may hold twins, each with the late records that it may hold them of."""
        margin = self._settings.dedup_minutes
        with FrameReader(path) as file:
            for number, each in enumerate(index.filters_of(path)):
                group = each.group
                begin, end = bisect_left(minutes, group.start - margin), bisect_left(minutes, group.end + margin)
                low = bisect_left(self._names, group.lowest_advertiser)
                high = bisect_right(self._names, group.highest_advertiser)
                if begin == end or low == high:
                    continue
                rows = order[begin:end]
                advertiser = self._advertiser.take(rows)
                rows = rows[
                    (advertiser >= low) & (advertiser < high) & (self._columns.click.take(rows) == group.clicks)
                ]
                if len(rows) and (hit := index.probe(file, each, self._own.keys.take(rows, axis=0))).any():
                    yield number, group, rows[hit]
