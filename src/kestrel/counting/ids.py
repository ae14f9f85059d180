"""Stage 1 of counting: which records are duplicates. `docs/ids.md` describes the design.

Ids arrive in *generations*, each a minute of the log at the default settings. A generation fills tables in memory.
Later a *run* may take their place: a file, of which only filters stay in memory. If memory is short before then,
the tables become *spills*, which are runs that only this fold knows.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kestrel.counting import _native
from kestrel.counting.id_pages import (
    ENTRY,
    ENTRY_BYTES,
    HUGE_PAGE,
    Bytes,
    Contents,
    Sections,
    contents_in_sections,
    contents_of,
    sections_of,
    zeros,
)
from kestrel.counting.text import UINT8, Keys, Mask
from kestrel.errors import Unavailable
from kestrel.settings import END_OF_TIME, Settings

YOUNG_GENERATIONS = 6
"""Older runs matter only to the few events that are delayed, and do without their second filter."""
IDS_FOR_EACH_READ = 2000
"""A run that is read more often than that gets its second filter back."""
INHERITED = -1
"""The generation of the ids that another log saved. No run of this log holds them."""
_SLOT_BYTES = 4
_LEAST_IDS, _MOST_GROWTH = 256, 2**22
_FIRST_SHARE = 5
"""A generation begins in a table for this fraction of its ids, until a run frees the last generation's table."""
_MOVED_SHARE, _MOVED_FOR_EACH_ID, _LEAST_MOVED = 4, 4, 4096
"""A table that is at most a quarter of the next one moves into that, four ids for each that arrives."""
_PREPARED_FROM_IDS, _PREPARED_AT = 2**15, 7 / 8
"""Once a table of this size is that full, each batch clears a page of the next one. Large batches begin sooner."""

Integers = NDArray[np.int64]


class _Table:
    """It never grows: when it is full, a larger one takes the ids that follow."""

    def __init__(self, generation: int, capacity: int) -> None:
        self.capacity, self.size = capacity, (capacity // 12 + 1) * 16
        self.slots, self.entries = zeros(self.size * _SLOT_BYTES), zeros(capacity * ENTRY_BYTES, huge_pages=False)
        self._cleared = self._moved = 0
        self.generation, self.count, self.start, self.end = generation, 0, END_OF_TIME, 0
        self.is_sealed = False
        """Each of its ids is in a run that has been adopted, or in an earlier one."""
        self.is_leaving = False
        """A thread may be spilling it, so it never changes again."""

    def clear_some(self) -> None:
        """A first batch touches all the slots' pages, which would hold the loop for 100 ms if they were fresh."""
        self.slots[self._cleared : self._cleared + HUGE_PAGE] = 0
        self._cleared += HUGE_PAGE

    @property
    def is_clear(self) -> bool:
        return self._cleared >= len(self.slots)

    def begin(self, generation: int) -> None:
        self.slots[self._cleared :] = 0
        self._cleared, self._moved, self.is_sealed = 0, 0, False
        self.generation, self.count, self.start, self.end = generation, 0, END_OF_TIME, 0

    @property
    def held(self) -> int:
        """Its ids that have not moved to another table."""
        return self.count - self._moved

    def held_entries(self) -> Bytes:
        return self.entries[self._moved * ENTRY_BYTES : self.count * ENTRY_BYTES]

    def move_to(self, other: "_Table", most: int, window: int) -> None:
        entries = self.held_entries().view(ENTRY)[:most]
        keys, stamps, flags = entries["key"].copy(), entries["stamp"].astype(np.int64), np.zeros(len(entries), UINT8)
        other.count = _native.mark_ids([other.layout()], keys, stamps // 2, stamps % 2 > 0, window, 0, flags)
        other.start, other.end = min(other.start, self.start), max(other.end, self.end)
        self._moved += len(entries)
        if not self.held:  # As a spare it will mostly need few of these pages.
            self.release_entries()

    def release_entries(self) -> None:
        self.entries, self.count, self._moved = zeros(len(self.entries), huge_pages=False), 0, 0

    def layout(self) -> tuple[Bytes, Bytes, int, int, int]:
        return self.slots, self.entries, self.size, self.capacity, self.count


@dataclass(eq=False)
class Run:
    """An open run. The file stays open for as long as this object lives."""

    path: Path
    descriptor: int
    generations: range
    ids: int
    start: int
    end: int
    width: int
    filters: tuple[Bytes, Bytes]
    offsets: Integers
    reads: int = 0

    @property
    def is_busy(self) -> bool:
        return self.reads * IDS_FOR_EACH_READ > self.ids


@dataclass(eq=False)
class Spill:
    """Takes the place of tables, until a run of the log takes its own."""

    run: Run
    sections: Sections | None
    """The whole entries, if the fold will seal them. A run's pages lack some bits of each key."""
    is_sealed: bool = False

    @property
    def generation(self) -> int:
        return self.run.generations.start


class Leaving(NamedTuple):
    """Tables of one generation that are to be spilled, with ids of the minutes [start, end)."""

    generation: int
    start: int
    end: int
    entries: list[Bytes]
    tables: list[_Table]


class DamagedRun(Unavailable):
    def __init__(self, path: Path) -> None:
        self.path = path
        super().__init__(path)

    def __str__(self) -> str:
        return f"this node's copy of {self.path.name} is damaged"


class Lookup:
    """What the runs say about a batch. It changes nothing else, so another thread may `read`."""

    def __init__(self, runs: list[Run], keys: Keys, minute: Integers, window: int, since: int) -> None:
        self.runs, self.keys, self.flags = runs, keys, np.zeros(len(minute), UINT8)
        self._minute, self._window = minute, window
        filters = [(*run.filters, run.end) for run in runs]
        self._suspects = _native.sift_ids(filters, keys, minute, window, since) if runs else b""

    @property
    def needs_disk(self) -> bool:
        return bool(self._suspects)

    def read(self) -> None:
        """Settles the records that passed a filter. Raises `DamagedRun`."""
        if not self._suspects:
            return
        numbers, records = np.frombuffer(self._suspects, np.int64).reshape(-1, 2).T
        for number in np.bincount(numbers).nonzero()[0].tolist():
            run, some = self.runs[number], records[numbers == number]
            some = some.take(self.keys[some, 1].argsort())
            keys, minute, flags = self.keys.take(some, axis=0), self._minute.take(some), self.flags.take(some)
            place = run.descriptor, run.offsets, run.start, run.width
            if not _native.search_run(*place, keys, minute, self._window, flags):
                raise DamagedRun(run.path)
            self.flags[some] = flags
            run.reads += len(some)
        self._suspects = b""


class Ids:
    """A record is a duplicate if any earlier one has its key, in a minute at most the dedup window away."""

    def __init__(self, settings: Settings) -> None:
        self.runs: list[Run] = []
        """Latest first. Replaced, never changed, so that a `Lookup` can tell whether it is out of date."""
        self.will_seal = False
        """Set before the first spill, by an owner that will call `seal`."""
        self.settings, self._window = settings, min(settings.dedup_minutes, END_OF_TIME)
        self._tables: list[_Table] = []
        self._spills: list[Spill] = []
        """Their runs are among `runs`."""
        self._spare: list[_Table] = []
        """What the latest run has replaced. Steady traffic uses these again, and so touches no fresh memory."""
        self._awaited: dict[str, tuple[range, int]] = {}
        """For each run that it lacks: the generations whose tables may have the only copies of its ids, and its end."""
        self._floor = self._generation = 0
        self._expected = _LEAST_IDS
        self._is_growing = True
        """The last generation had more ids than expected, so a spare table that seems too large may well be needed."""

    def mark_keys(self, keys: Keys, minute: NDArray[np.integer]) -> Mask:
        """Remember the `id_keys` of records that follow all earlier ones in log order, and say which are duplicates."""
        return self.flags(np.ascontiguousarray(keys), np.ascontiguousarray(minute, np.int64), None).view(np.bool_)

    def flags(
        self,
        keys: Keys,
        minute: Integers,
        late: Mask | None,
        lookup: Lookup | None = None,
        span: tuple[int, int] | None = None,
    ) -> Bytes:
        """`mark_keys` with more detail: `DUPLICATE`, and also `ECHOES_LATE` if an earlier copy was `late`.

        A caller that has the batch's `lookup`, or the `span` of its minutes, saves some work by giving it.
        """
        if lookup is None or not self.is_current(lookup):
            lookup = self.look_up(keys, minute)
        lookup.read()
        self._mark(self._tables, self._generation, keys, minute, late, lookup.flags, span)
        return lookup.flags

    def look_up(self, keys: Keys, minute: Integers, since: int = 0) -> Lookup:
        """Records before the minute `since` are not looked for."""
        return Lookup(self.runs, keys, minute, self._window, since)

    def have_seen(self, keys: Keys, minute: Integers, window: int, more_runs: Sequence[Run] = ()) -> Mask:
        """Which of the next records have an earlier copy at most so many minutes away. It remembers none of them."""
        if not len(minute):
            return np.zeros(0, np.bool_)
        window, runs = min(window, END_OF_TIME), sorted({*self.runs, *more_runs}, key=lambda run: -run.end)
        (lookup := Lookup(runs, keys, minute, window, 0)).read()
        start, end = int(minute.min()) - window, int(minute.max()) + window
        tables = [each for each in self._tables if each.end > start and each.start <= end]
        layouts = [each.layout() for each in (*tables, _Table(0, len(minute)))]  # Only the last is written to.
        _native.mark_ids(layouts, keys, minute, None, window, 0, lookup.flags)
        return lookup.flags.astype(np.bool_)

    @property
    def floor(self) -> int:
        """It has forgotten ids of earlier minutes."""
        return self._floor

    def is_current(self, lookup: Lookup) -> bool:
        return lookup.runs is self.runs or all(run in lookup.runs for run in self.runs)

    def restore(self, keys: Keys, minute: Integers, late: Mask | None, generation: int | None = None) -> None:
        """Remember ids without judging them, in an earlier generation or else in the current one."""
        generation = self._generation if generation is None else generation
        self._mark([], generation, keys, minute, late, np.zeros(len(minute), UINT8), None)

    def expect(self, ids: int) -> None:
        """Sizes the tables of the next generation that gets any."""
        self._expected = max(_LEAST_IDS, ids * 5 // 4)

    def _mark(
        self,
        asked: list[_Table],
        generation: int,
        keys: Keys,
        minute: Integers,
        late: Mask | None,
        flags: Bytes,
        span: tuple[int, int] | None,
    ) -> None:
        if not len(minute):
            return
        start, end = span or (int(minute.min()), int(minute.max()) + 1)
        if start < 0 or end > END_OF_TIME:
            raise ValueError("a minute is out of range")
        table = self._with_room(generation, len(minute))
        if len(self._tables) > 1:
            self._merge_some(self._tables[-2], table, len(minute))
        if end > self._floor:
            table.start, table.end = min(table.start, max(start, self._floor)), max(table.end, end)
        reach = start - self._window, end + self._window
        older = [each.layout() for each in asked if each is not table and each.end > reach[0] and each.start < reach[1]]
        table.count = _native.mark_ids([*older, table.layout()], keys, minute, late, self._window, self._floor, flags)

    def _with_room(self, generation: int, records: int) -> _Table:
        last = self._tables[-1] if self._tables and self._tables[-1].generation == generation else None
        if last and not last.is_leaving and (room := last.capacity - last.count) >= records:
            larger = max((table.capacity for table in self._spare), default=0)
            can_leave_first = _MOVED_SHARE * last.capacity < min(larger, self._expected)
            is_due = last.count > _PREPARED_AT * last.capacity or room < records * self._batches_to_prepare(last)
            if last.capacity < _PREPARED_FROM_IDS or not (can_leave_first or is_due):
                return last
            (table := self._next_table(generation, self._staying(generation) + room, records)).clear_some()
            if not (can_leave_first and table.is_clear):
                return last
        else:
            table = self._next_table(generation, self._staying(generation), records)
        self._spare.remove(table)
        table.begin(generation)
        self._tables.append(table)
        return table

    def _batches_to_prepare(self, table: _Table) -> int:
        """About as many as the next table's slots will have pages. Its first batch can clear three itself."""
        capacity = max(self._expected, min(16 * table.capacity, table.capacity + _MOST_GROWTH))
        return capacity * 4 // 3 * _SLOT_BYTES // HUGE_PAGE - 3

    def _merge_some(self, older: _Table, table: _Table, records: int) -> None:
        """Every id is looked for in every table, and a search of a full one costs more than moving an id once."""
        is_small = _MOVED_SHARE * older.count <= table.capacity
        if older.generation == table.generation and is_small and not older.is_leaving:
            most = min(max(_LEAST_MOVED, _MOVED_FOR_EACH_ID * records), table.capacity - table.count - records)
            older.move_to(table, most, self._window)
            if not older.held:
                self._tables.remove(older)
                self._spare = [older] if older.capacity >= _PREPARED_FROM_IDS else []

    def _next_table(self, generation: int, held: int, records: int) -> _Table:
        """The spare table that is to follow so many ids of a generation. It is made if none fits."""
        sizes = [self._expected if held < self._expected // 2 else min(16 * held, held + _MOST_GROWTH)]
        if not held and self._expected > _FIRST_SHARE * _PREPARED_FROM_IDS:
            sizes.append(self._expected // _FIRST_SHARE)
        for capacity in (max(size, 2 * records) for size in sizes):
            for table in self._spare:
                if max(records, capacity * 0.92) <= table.capacity <= (4 if self._is_growing else 1.5) * capacity:
                    return table
        self._spare = [_Table(generation, capacity)]
        return self._spare[0]

    def _held(self, generation: int) -> int:
        return sum(table.held for table in self._tables if table.generation == generation)

    def _staying(self, generation: int) -> int:
        return sum(table.held for table in self._tables if table.generation == generation and not table.is_leaving)

    def forget(self, until: int) -> None:
        """Drop the ids of minutes before `until`, and remember none of those from now on."""
        if until <= self._floor:
            return
        if (generation := self.settings.generation(until + self._window)) > self._generation:
            self._is_growing = (held := self._held(self._generation)) > self._expected
            self.expect(held)
            self._generation = generation
            self._spare = [table for table in self._spare if table.generation + 2 >= generation]
        self._floor = min(until, END_OF_TIME)
        self._tables = [table for table in self._tables if table.end > until]
        self.runs = [run for run in self.runs if run.end > until]
        self._spills = [spill for spill in self._spills if spill.run.end > until]
        self._awaited = {name: (held_by, end) for name, (held_by, end) in self._awaited.items() if end > until}

    def await_run(self, name: str, since: int, end: int) -> bool:
        """Notes a run that the fold has passed, with its first generation and the end of its minutes.

        Returns whether to `adopt` it. Note all the log's runs before adopting any.
        """
        if end <= self._floor:
            return False
        if held := next((run for run in self.runs if run.path.name == name), None):
            return held.is_busy and not len(held.filters[1])
        # A fold that was built around a closing has given some of the run's ids a later generation.
        self._awaited.setdefault(name, (range(since, self._generation + 1), end))
        return True

    def is_old(self, until: int) -> bool:
        """Whether only delayed events reach a run of the generations before this one."""
        return until + YOUNG_GENERATIONS <= self._generation

    def adopt(self, run: Run) -> None:
        """The run takes the place of its generations' tables, or of itself without its second filter.

        A table stays for as long as it may hold ids of an earlier run that is still awaited.
        """
        self._awaited.pop(run.path.name, None)
        holders: list[_Table | Spill] = [*self._tables, *self._spills]
        for holder in holders:
            holder.is_sealed |= holder.generation in run.generations
        if replaced := [table for table in self._tables if self._is_replaced(table)]:
            self._tables = [table for table in self._tables if table not in replaced]
            recent = (table for table in replaced if table.generation + 1 == self._generation)
            self._spare = [table for table in recent if not table.is_leaving][:2]
            largest = max((table.capacity for table in self._tables), default=0)
            for table in self._spare:
                if _PREPARED_FROM_IDS <= table.capacity < 2 * largest:  # It has come too late for this generation.
                    table.release_entries()
        runs = [run] if run.end > self._floor else []
        spilled = [spill.run for spill in self._spills]
        for each in self.runs:
            if each.path == run.path:
                run.reads = each.reads
            elif each not in spilled:
                runs.append(each)
        for each in runs:
            if self.is_old(each.generations.stop) and not each.is_busy:
                each.filters = each.filters[0], zeros(0)
        self._spills = [spill for spill in self._spills if not self._is_replaced(spill)]
        self._set_runs([*runs, *(spill.run for spill in self._spills)])

    def _is_replaced(self, holder: _Table | Spill) -> bool:
        return holder.is_sealed and not any(holder.generation in held_by for held_by, _ in self._awaited.values())

    def _set_runs(self, runs: list[Run]) -> None:
        self.runs = sorted(runs, key=lambda run: -run.end)

    def begin_spill(self) -> Leaving:
        """Chooses the generation with the most ids in memory. Its tables still answer, but take no further ids.

        After a failure it chooses the same tables, or each attempt would leave another for every event to search.
        """
        generation = max({table.generation for table in self._tables}, key=self._held)
        tables = [table for table in self._tables if table.generation == generation and table.held]
        tables = [table for table in tables if table.is_leaving] or tables
        for table in tables:
            table.is_leaving = True
        self._spare, self._expected = [], min(self._expected, max(_LEAST_IDS, self._held(generation) * 5 // 4))
        return Leaving(generation, *self._span(tables), [table.held_entries() for table in tables], tables)

    def finish_spill(self, leaving: Leaving, spills: Sequence[Spill]) -> None:
        """The spills must hold all its entries. They are dropped if the tables have gone meanwhile."""
        if not (tables := [table for table in self._tables if table in leaving.tables]):
            return
        for spill in spills:
            spill.is_sealed = all(table.is_sealed for table in tables)
        self._tables = [table for table in self._tables if table not in tables]
        self._spills += spills
        self._set_runs([*self.runs, *(spill.run for spill in spills)])

    def inherit(self, run: Run) -> None:
        """Takes a run of another log. It replaces nothing, and nothing replaces it."""
        run.generations = range(INHERITED, run.generations.stop)
        if run.end > self._floor and all(each.path != run.path for each in self.runs):
            self._set_runs([run, *self.runs])

    def absorb(self, other: "Ids") -> None:
        """Takes all that the other has inherited. It can't be used afterwards."""
        self._tables = [*other._tables, *self._tables]
        for run in other.runs:
            self.inherit(run)

    def seal(self, since: int, least: int) -> Contents | None:
        """The ids of the generations from `since` on, or None if they are fewer than `least`."""
        tables = [table for table in self._tables if table.generation >= since and table.held]
        spills = [spill for spill in self._spills if spill.generation >= since]
        ids = sum(table.held for table in tables) + sum(spill.run.ids for spill in spills)
        if not ids or ids < least:
            return None
        entries, span = (
            [table.held_entries() for table in tables],
            self._span([*tables, *(each.run for each in spills)]),
        )
        if not spills:
            return contents_of(entries, *span)
        if len(spilled := [spill.sections for spill in spills if spill.sections]) < len(spills):
            raise ValueError("this fold has spilled ids without the entries that a seal needs")
        return contents_in_sections([*spilled, *map(sections_of, entries)], ids, *span)

    def _span(self, holders: Sequence[_Table | Run]) -> tuple[int, int]:
        return max(self._floor, min(each.start for each in holders)), max(each.end for each in holders)

    @property
    def spillable(self) -> int:
        """How many ids the next spill would take."""
        return max(map(self._held, {table.generation for table in self._tables}), default=0)

    @property
    def table_bytes(self) -> int:
        return sum(len(table.slots) + table.count * ENTRY_BYTES for table in self._tables + self._spare)

    @property
    def remembered(self) -> int:
        return sum(table.held for table in self._tables) + sum(run.ids for run in self.runs)

    @property
    def memory_bytes(self) -> int:
        return self.table_bytes + sum(sum(map(len, run.filters)) + run.offsets.nbytes for run in self.runs)
