"""Records for closed windows: whether each is a duplicate, and what the others add to the exact counts."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property, partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from kestrel.archive import index
from kestrel.archive.block import COMBINE
from kestrel.archive.frames import FrameReader
from kestrel.archive.minutes import Minutes
from kestrel.archive.parquet import Group
from kestrel.archive.records import Records
from kestrel.archive.repeats import Sieve, Sightings, find_duplicates, is_unjudged
from kestrel.archive.scan import Reading, ScanPart, Selection, in_turn
from kestrel.archive.series import Integers, Series, distinct, sort_order
from kestrel.archive.tally import caps_clicks, count_batches, prime_parts
from kestrel.counting.definition import Counter, id_keys
from kestrel.counting.epoch import IDENTITY, Schedule
from kestrel.counting.guarded import CAP
from kestrel.counting.identities import keys_under, own_ranges
from kestrel.counting.schedule import epoch_ranges
from kestrel.counting.shares import Share
from kestrel.counting.text import Mask
from kestrel.settings import END_OF_TIME, Settings
from kestrel.slowpath.blame import blaming, under_cap
from kestrel.slowpath.caps import KeptCaps
from kestrel.slowpath.imported import Imported
from kestrel.slowpath.remembered import Remembered, comparing_keys
from kestrel.storage.ranges import STRIPED_BYTES, Remote, prefetch
from kestrel.storage.store import FileStore, Source
from kestrel.timeline.files import FileRef

_RUNS, _RUNS_EACH = 8192, 64
"""They bound a cutover's size, and the work of those who follow it."""


class _Hit(NamedTuple):
    """A row group that may hold twins."""

    archive: FileRef
    number: int
    group: Group
    late: Integers
    """The late records whose twins those may be."""
    probed: int
    """For so many of the late records."""


class LateRecords:
    """The late records of one step, judged against the rest of the step and against the whole archive.

    `rows` gives their indexes among the step's records, by minute and then in log order. `duplicate` follows it.
    """

    def __init__(
        self,
        store: FileStore,
        settings: Settings,
        files: Sequence[FileRef],
        records: Records,
        late: Mask,
        imported: Imported,
        remembered: Remembered,
    ) -> None:
        self._store, self._settings, self._margin = store, settings, settings.dedup_minutes
        rows = late.nonzero()[0]
        self.rows: Integers = rows.take(sort_order(records.minute.take(rows)))
        step = Sightings(comparing_keys(records, settings), records.minute, records.position)
        self._own = step.take(self.rows)
        self._index_keys = records.keys.take(self.rows, axis=0) if settings.later_salt else self._own.keys
        are_most = 2 * len(rows) > len(records)  # Then unpacking all the step's columns costs less than a copy.
        self._columns = (
            records.columns().pick(self.rows.astype(np.int32)) if are_most else records.take(self.rows).columns()
        )
        self._step, self._click, (self._advertisers, ranks) = records, self._columns.click, records.advertisers
        self._advertiser = ranks.take(self.rows)
        self._names: list[str] = self._advertisers.to_pylist()
        self._imported, self._remembered = imported, remembered
        is_open = ~self._among(remembered.repeated_in_minute)
        self._open = is_open.nonzero()[0]
        """Those whose verdicts a twin in the archive could still change."""
        nearby = Minutes.of(self._own.minute).widen(self._margin)
        self._files = {file.name: file for file in files if nearby.overlaps(file.start, file.end)}

        near = ~late & (step.minute <= self._own.minute[-1] + self._margin)
        on_time = [step.take((near & self._sieve.passes(step.keys)).nonzero()[0])] if near.any() else []
        everyone = Sightings.join([self._own, *on_time, *self._archived_twins()])
        duplicate, in_minute = everyone.duplicates_under(settings, replace(settings, dedup_window_ms=0))
        self.duplicate: Mask = duplicate[: len(rows)] | self._among(remembered.repeated)
        # A duplicate of a record in another minute adds no count, but its window's `through` must come to include it.
        self._marked: Mask = is_open & ~in_minute[: len(rows)]

    @cached_property
    def _sieve(self) -> Sieve:
        return Sieve(self._own.keys)

    @cached_property
    def _windows(self) -> Integers:
        """Those that are amended, in order. Each is its advertiser's rank, and then its minute in 32 bits."""
        return distinct((self._advertiser.astype(np.int64) << 32 | self._own.minute)[self._marked])

    @cached_property
    def _repeated(self) -> Integers:
        """The only open ones that can have twins among the records that `imported` has."""
        return self._open[self._imported.may_hold(self._index_keys.take(self._open, axis=0))]

    def _among(self, positions: Integers) -> Mask:
        found = np.zeros(len(self._step), np.bool_)
        found[self._step.position.searchsorted(positions)] = True
        return found.take(self.rows)

    def counts(self, schedule: Schedule, caps: KeptCaps) -> Series:
        """What they add to the exact counts. Ask for this before `marks` and `amended`."""
        counter, counted, late = Counter(), ~self._duplicate_under(schedule), self._columns
        clicks = under_cap(late, counted & self._click, schedule).nonzero()[0]
        if len(clicks) and caps_clicks(schedule):
            minute = self._own.minute.take(clicks)
            counter = caps.counter(minute, partial(self._primed, schedule))
            if len(others := clicks[~counter.has_kept(minute)]):
                minutes = Minutes.of(self._own.minute.take(others))
                with blaming(late, others, CAP, self._margin):
                    self._prime(
                        counter, Selection(minutes, advertisers=self._named(others), only_clicks=True), schedule
                    )
        with blaming(late, clicks, "", self._margin):
            return count_batches(counter, [(late, counted)], schedule)[0]

    def _primed(self, schedule: Schedule, minute: int) -> Counter | None:
        """With all the minute's clicks. None if a plugin would then be called on those of other advertisers."""
        if any(epoch.needs_screening() for *_, epoch in epoch_ranges(schedule, minute, minute + 1)):
            return None
        self._prime(counter := Counter(), Selection(Minutes(minute, minute + 1), only_clicks=True), schedule)
        return counter

    def _prime(self, counter: Counter, earlier: Selection, schedule: Schedule) -> None:
        files, verdicts = list(self._files.values()), None
        if is_unjudged(earlier, parts := earlier.parts(self._store, files), schedule):
            verdicts = find_duplicates(self._store, self._settings, files, earlier, schedule)
        prime_parts(counter, earlier, parts, schedule, verdicts)

    def _duplicate_under(self, schedule: Schedule) -> Mask:
        """The indexes know only ids, so for an identity of its own the advertisers' nearby records are all read."""
        duplicate, minute, salt = self.duplicate.copy(), self._own.minute, self._settings.comparing_salt
        for start, end, identity in own_ranges(schedule, int(minute[0]), int(minute[-1]) + 1):
            some = np.arange(*minute.searchsorted((start, end)))
            self._marked[some] = True
            if not len(some := some[~identity.exempts(self._own.position[some])]):
                continue
            with blaming(self._columns, some, IDENTITY, self._margin):
                nearby = Selection(Minutes.of(minute[some]).widen(self._margin), advertisers=self._named(some))
                keys = keys_under(identity, self._step.columns(), salt, nearby.minutes.contains(self._step.minute))
                step = Sightings(keys, self._step.minute, self._step.position)
                sieve = Sieve(step.keys.take(self.rows[some], axis=0))
                readings = map(nearby.open, nearby.parts(self._store, self._files.values()))
                everyone = Sightings.join(
                    [step, *(sieve.sift(Sightings.of(each, salt, identity)) for each in readings)]
                )
                duplicate[some] = everyone.duplicates(self._settings).take(self.rows[some])
        return duplicate

    def marks(self, through: int) -> Series:
        """The windows that they amend."""
        advertiser, minute = np.divmod(self._windows, 2**32)
        table = pa.table(
            {
                "advertiser": pa.DictionaryArray.from_arrays(advertiser.astype(np.int32), self._advertisers),
                "minute": minute,
                "version": np.zeros(len(minute), np.int64),
                "through": np.full(len(minute), through),
            }
        )
        return Series.from_table(table, ("version", "through"), COMBINE["marks"])

    def amended(self) -> dict[str, tuple[int, int]]:
        """For each advertiser, a range of minutes that covers its marks."""
        advertiser, minute = np.divmod(self._windows, 2**32)
        starts, ends = np.full(len(self._names), END_OF_TIME), np.zeros(len(self._names), np.int64)
        np.minimum.at(starts, advertiser, minute)
        np.maximum.at(ends, advertiser, minute + 1)
        ranges = zip(self._names, starts.tolist(), ends.tolist(), strict=True)
        return {name: (start, end) for name, start, end in ranges if end}

    def amended_runs(self) -> dict[str, tuple[tuple[int, int], ...]]:
        """For advertisers whose marks lie apart, the runs of marked minutes. The oldest of very many are joined."""
        marks = self._windows
        starts, ends = marks[np.diff(marks, prepend=-2) != 1], marks[np.diff(marks, append=-2) != 1] + 1
        ranks, firsts, counts = np.unique(starts >> 32, return_index=True, return_counts=True)
        runs, room = {}, _RUNS
        for at in np.argsort(counts, kind="stable")[np.count_nonzero(counts == 1) :].tolist():
            first, end = firsts[at], firsts[at] + counts[at]
            if (room := room - (kept := min(end - first, _RUNS_EACH))) < 0:
                break
            bounds = np.array([[starts[first], *starts[end - kept + 1 : end]], ends[end - kept : end]]) & 0xFFFFFFFF
            runs[self._names[ranks[at]]] = tuple(map(tuple, bounds.T.tolist()))
        return runs

    def _named(self, some: Integers) -> list[str]:
        return [self._names[rank] for rank in distinct(self._advertiser.take(some)).tolist()]

    def _archived_twins(self) -> Iterator[Sightings]:
        archives = [file for file in self._files.values() if file.kind == "archive" and self._may_have_twins(file)]
        indexes = self._store.sources([self._files[index.index_name(archive.name)] for archive in archives])
        prefetch(
            extent
            for archive, path in zip(archives, indexes, strict=True)
            if isinstance(path, Remote)
            for _, each, some in self._candidates(archive, path)
            for extent in index.probed_ranges(path, each, self._index_keys.take(some, axis=0))
        )
        hits = [hit for each in zip(archives, indexes, strict=True) for hit in self._probe(*each)]
        paths = self._sources([(hit.archive, hit.group) for hit in hits])
        parts = in_turn([(path, hit.number, hit.group) for path, hit in zip(paths, hits, strict=True)])
        for part, hit in zip(parts, hits, strict=True):
            yield self._sieve.sift(self._read(part, hit))

    def _read(self, part: ScanPart, hit: _Hit) -> Sightings:
        """A row group that is probed for many keys soon has a false hit. Its keys then spare it most further probes."""
        settings, imported = self._settings, self._imported
        if self._is_imported(hit.archive, hit.number, hit.group) or not imported.would_learn(hit.group, hit.probed):
            minutes = Minutes.of(self._own.minute.take(hit.late)).widen(self._margin)
            return Sightings.of(
                Selection(minutes, advertisers=self._named(hit.late)).open(part), settings.comparing_salt
            )
        whole = Sightings.of(reading := Reading(part), settings.comparing_salt)
        index_keys = id_keys(reading.events(), settings.salt) if settings.later_salt else whole.keys
        imported.learn(hit.archive.name, hit.number, index_keys)
        return whole

    def _sources(self, groups: Sequence[tuple[FileRef, Group]]) -> list[Source]:
        """A large archive is not fetched for a few of its row groups. New stripes would all fetch their home's."""
        store, rows, remote = self._store, defaultdict[str, int](int), dict[str, Source]()
        for archive, group in groups:
            rows[archive.name] += group.rows
        for file in map(self._files.__getitem__, rows) if store.ranges.from_holders else ():
            if file.size > STRIPED_BYTES and 2 * rows[file.name] <= file.rows and not (file.bucket or store.has(file)):
                remote[file.name] = Remote(file.name, file, store.ranges)
        others = iter(store.sources(archive for archive, _ in groups if archive.name not in remote))
        return [remote.get(archive.name) or next(others) for archive, _ in groups]

    def _probe(self, archive: FileRef, path: Source) -> Iterator[_Hit]:
        with FrameReader(path) as file:
            for number, each, some in self._candidates(archive, path):
                if (hit := index.probe(file, each, self._index_keys.take(some, axis=0))).any():
                    yield _Hit(archive, number, each.group, some[hit], len(some))

    def _candidates(self, archive: FileRef, path: Source) -> Iterator[tuple[int, index.Filter, Integers]]:
        """The filters of one index that must be probed, each with the late records to probe it for."""
        for number, each in enumerate(index.filters_of(path)):
            group = each.group
            if not len(some := self._near(group, archive.share, self._is_imported(archive, number, group))):
                continue
            advertiser, fits = self._advertiser.take(some), self._click.take(some) == group.clicks
            fits &= advertiser >= bisect_left(self._names, group.lowest_advertiser)
            fits &= advertiser < bisect_right(self._names, group.highest_advertiser)
            if len(some := some[fits]):
                yield number, each, some

    def _may_have_twins(self, archive: FileRef) -> bool:
        return len(self._near(archive, archive.share, self._imported.covers(archive, archive.share))) > 0

    def _is_imported(self, archive: FileRef, number: int, group: Group) -> bool:
        return (archive.name, number) in self._imported.learned or self._imported.covers(group, archive.share)

    def _near(self, records: FileRef | Group, share: Share | None, are_imported: bool) -> Integers:
        """The late records that could have twins among those, unknown to the fold."""
        if self._remembered.covers(records, share):
            return np.arange(0)
        span = self._own.minute.searchsorted((records.start - self._margin, records.end + self._margin))
        some = self._repeated if are_imported else self._open
        return some[slice(*some.searchsorted(span))]
