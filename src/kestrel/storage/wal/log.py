"""One partition's view of the shared log."""

import contextlib
import time
import weakref
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, groupby
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from kestrel.errors import Damaged, Unreadable
from kestrel.log.entry import Entry, NoSuchEntry, Progress, Snapshot
from kestrel.log.route import Route
from kestrel.storage import disk
from kestrel.storage.wal.format import HEADER_BYTES, Head, Segment, Slot
from kestrel.storage.wal.located import Extent, Located, read_located
from kestrel.storage.wal.memory import Memory
from kestrel.storage.wal.tail import Tail

_position = attrgetter("position")
LASTING_S = 30.0
"""Entries that can't be read for this long are set aside like damaged ones, so that the replica fetches them."""
_SALVAGE_BYTES = 16 << 20
"""For one call, which holds the loop. A takeover repeats it."""
LENT_S = 120.0
"""How long a `Located` keeps its files at most. One that a failed job has left in a traceback may live for hours."""


class _Loan(NamedTuple):
    first: int
    until: float
    reference: weakref.ref[Located]

    def extents(self) -> list[Extent]:
        located = self.reference()
        return located.extents if located and time.monotonic() < self.until else []


class PartitionLog:
    """Implements `log.entry.Log`. Changes become durable with the node's next `Wal.flush`.

    Damage shortens the log and destroys nothing. The entries from the damaged one on become its *remnant*, which keeps
    its files, across restarts too, until the log is whole again. A later term drops only what it leaves out.
    """

    def __init__(
        self,
        partition: int,
        directory: Path,
        tail: Tail,
        memory: Memory,
        head: Head,
        slots: list[Slot],
        remnant: Sequence[Slot] = (),
    ) -> None:
        self.partition = partition
        self.head = head
        self.head_segment: Segment
        self.unarchived_bytes = sum(slot.size for slot in slots)
        """The size of the entries after the snapshot."""
        self._directory = directory
        self._tail = tail
        self._memory = memory
        self._slots = slots
        self._synced = 0
        self._remnant: dict[int, list[Slot]] = {}
        self._unreadable_since: dict[int, float] = {}
        """By the first position of a read that has failed ever since."""
        self._lent: list[_Loan] = []
        self._keep_remnant(remnant)
        for slot in slots:
            slot.segment.entries += 1
            slot.segment.live_bytes += slot.size
        self.write_head()

    @property
    def term(self) -> int:
        return self.head.term

    @property
    def route(self) -> Route | None:
        return self.head.route

    @property
    def base(self) -> int:
        return self.head.base

    @property
    def last(self) -> int:
        return self.head.last

    @property
    def last_time(self) -> int:
        if self._slots:
            return self._slots[-1].time
        return self.head.snapshot.time if self.head.snapshot else 0

    @property
    def synced(self) -> int:
        return self._synced

    @property
    def damaged(self) -> bool:
        """It outlasts restarts, until `clear_damage` is called."""
        return self.head.damaged

    @property
    def torn(self) -> bool:
        return self.head.torn

    @property
    def held(self) -> int | None:
        return self.head.held

    @property
    def may_grow_back(self) -> bool:
        try:
            return self._read_remnant() is not None
        except Unreadable:
            return True

    @property
    def has_remnant(self) -> bool:
        return any(position > self.last for position in self._remnant)

    @property
    def ended(self) -> tuple[str, ...]:
        return self.head.ended

    @property
    def run(self) -> int:
        return self.head.runs[-1][1]

    def append(self, entry: Entry) -> None:
        if entry.position != self.head.last + 1 or entry.count < 1:
            raise ValueError(f"entry {entry.position} (of {entry.count}) does not follow position {self.last}")
        slot = self._tail.add_entry(self.partition, self.run, entry)
        self._slots.append(slot)
        self.head.last = slot.last
        self.unarchived_bytes += slot.size

    def adopt(self, term: int, keep: int, route: Route | None = None) -> None:
        self._cut(min(keep, self.last))
        self._drop_remnant(keep if keep > self.last else 0)
        self.head.term, self.head.route, self._synced = term, route, 0
        self.write_head()

    def read(self, position: int, max_bytes: int) -> list[Entry]:
        if position > self.last:
            return []
        # Nearly every read is for the newest entry.
        if self._slots and (newest := self._slots[-1].entry) and newest.position == position:
            return [newest]
        slots, end = self._slots, self._index_after(position - 1)
        start, size = end, 0
        while end < len(slots) and (end == start or size + slots[end].size <= max_bytes):
            size += slots[end].size
            end += 1
        # The cache drops the oldest first, so the entries that it lacks come first.
        cached = [slot.entry for slot in slots[start:end] if slot.entry is not None]
        if len(cached) == end - start:
            return cached
        try:
            entries = [*read_located(self.locate_slots(slots[start : end - len(cached)])), *cached]
        except Unreadable as error:
            if disk.blames_file(error.__cause__):
                self._unreadable_since.setdefault(position, time.monotonic())
                if self._is_lasting(position):
                    raise Damaged(f"for {LASTING_S:g} s, {error}") from error
            raise
        self._unreadable_since.pop(position, None)
        return entries

    def entries_after(self, position: int) -> Iterator[Entry]:
        """As they are now, for another thread, which reads only those from disk that have left memory."""
        slots = self._slots[bisect_right(self._slots, position, key=_position) :]
        cached = [slot.entry for slot in slots if slot.entry is not None]
        return chain(read_located(self.locate_slots(slots[: len(slots) - len(cached)])), cached)

    def snapshot(self) -> Snapshot | None:
        return self.head.snapshot

    def checkpoint(self, snapshot: Snapshot) -> None:
        self._release(0, self._index_after(min(snapshot.base, self.last)))
        self._unreadable_since.clear()
        head = self.head
        head.snapshot, head.last = snapshot, max(head.last, snapshot.base)
        while len(head.runs) > 1 and head.runs[1][0] <= snapshot.base + 1:
            del head.runs[0]
        self.write_head()

    def locate(self, after: int, through: int) -> Located:
        """The entries that hold the positions (after, through], for `read_located`."""
        return self.locate_slots(self._slots[self._index_after(after) : self._index_after(through)])

    def locate_slots(self, slots: list[Slot]) -> Located:
        written = bisect_left(slots, True, key=lambda slot: not self._tail.is_written(slot))
        extents = [
            Extent(replace(segment), [(slot.offset, slot.size) for slot in group])
            for segment, group in groupby(slots[:written], attrgetter("segment"))
        ]
        entries = (slot.entry for slot in slots[written:] if slot.entry is not None)
        unwritten = [(e.position, e.count, e.time, e.events, bytes(e.payload)) for e in entries]
        located = Located(str(self._directory), extents, unwritten)
        if extents:
            self._lent = [loan for loan in self._lent if loan.extents()]
            self._lent.append(_Loan(slots[0].position, time.monotonic() + LENT_S, weakref.ref(located)))
        return located

    def slots(self) -> list[Slot]:
        return list(self._slots)

    @contextlib.contextmanager
    def carrying(self, entries: Iterable[tuple[Slot, Entry]]) -> Iterator[Callable[[], bool]]:
        """Writes them again, and tells whether the copies are durable. Those that are then replace the originals."""
        copies = {
            slot: self._tail.add_copy(self.partition, self.head.run_at(slot.position), entry)
            for slot, entry in entries
            if self._holds(slot)
        }
        try:
            yield lambda: all(map(self._tail.is_written, copies.values()))
        finally:
            for slot, copy in copies.items():
                if self._holds(slot) and self._tail.is_written(copy):
                    slot.segment.entries -= 1
                    slot.segment.live_bytes -= slot.size
                    slot.segment, slot.offset, slot.carried = copy.segment, copy.offset, True
                    slot.segment.live_bytes += slot.size
                else:
                    copy.segment.entries -= 1

    def is_read_in(self, segment: Segment) -> bool:
        """Whether a reader was sent to that file for entries that the log still holds."""
        loans = (loan for loan in self._lent if self.base < loan.first <= self.last)
        return any(extent.segment.number == segment.number for loan in loans for extent in loan.extents())

    def boundary(self, after: int, max_bytes: int) -> int:
        """The last position of the entries after `after` that fit in `max_bytes`, or of the first if none does."""
        last = after
        for slot in self._slots[self._index_after(after) :]:
            max_bytes -= slot.size
            if max_bytes < 0 and last > after:
                break
            last = slot.last
        return last

    def cut_damaged(self) -> bool:
        """Reread the entries from disk, and set them aside from the first damaged one on. Returns whether it did."""
        intact, is_lasting = self.base, any(map(self._is_lasting, self._unreadable_since))
        self._unreadable_since.clear()
        try:
            for entry in read_located(self.locate_slots(self._slots)):
                intact = entry.last
        except (Damaged, Unreadable) as error:
            if isinstance(error, Unreadable) and not (is_lasting and disk.blames_file(error.__cause__)):
                return False
            self.head.damage(self.last)
            self._keep_remnant(self._slots[(kept := self._index_after(intact)) :])
            self._release(kept, len(self._slots))
            self.head.set_aside(intact)
            self._synced = min(self._synced, intact)
            self.write_head()
            return True
        return False

    def salvage(self) -> None:
        room = _SALVAGE_BYTES
        with contextlib.suppress(Unreadable):
            while room > 0 and (entry := self._read_remnant()):
                self.append(entry)
                room -= HEADER_BYTES + len(entry.payload)

    def mark_damaged(self, held: int | None = None) -> None:
        self.head.damage(held)
        self.write_head()

    def remember(self, progress: Progress, keep: str) -> None:
        self._memory.write(self.partition, progress, keep)

    def remembered(self) -> tuple[Progress, ...]:
        return self._memory.read(self.partition)

    def note_ended(self, incarnations: tuple[str, ...]) -> None:
        self.head.ended = incarnations
        self.write_head()

    def clear_damage(self) -> None:
        if self.head.damaged:
            self._cut(self.last)
            self._drop_remnant()
            self.head.damaged, self.head.held, self._synced = False, None, 0
            self.write_head()

    def clear_torn(self) -> None:
        if self.head.torn:
            self.head.torn = False
            self.write_head()

    def reset(self, dropped: bool) -> None:
        self._release(0, len(self._slots))
        # If the head that was recovered says "dropped", damage may have taken a later one.
        self.head, self._synced = Head.blank(self.damaged and not dropped, dropped), 0
        self._drop_remnant()
        self.write_head()

    def write_head(self) -> None:
        self.head_segment = self._tail.add_head(self.partition, self.head)

    def mark_synced(self, run: int, last: int) -> None:
        """A sync that began before a cut says nothing about the positions after it."""
        if run == self.run:
            self._synced = last

    def _holds(self, slot: Slot) -> bool:
        index = bisect_left(self._slots, slot.position, key=_position)
        return index < len(self._slots) and self._slots[index] is slot

    def _is_lasting(self, position: int) -> bool:
        return time.monotonic() - self._unreadable_since[position] >= LASTING_S

    def _keep_remnant(self, slots: Sequence[Slot]) -> None:
        for slot in slots:
            self._remnant.setdefault(slot.position, []).append(slot)
            slot.segment.entries += 1

    def _drop_remnant(self, after: int = 0) -> None:
        for position in [position for position in self._remnant if position > after]:
            for slot in self._remnant.pop(position):
                slot.segment.entries -= 1
        spans = self.head.remnant
        self.head.remnant = tuple((start, min(end, after + 1), run) for start, end, run in spans if start <= after)

    def _read_remnant(self) -> Entry | None:
        """The entry after `last`, unless it is damaged or gone."""
        for slot in self._remnant.get(self.last + 1, ()):
            with contextlib.suppress(Damaged):
                for entry in read_located(self.locate_slots([slot])):
                    return entry
        return None

    def _index_after(self, position: int) -> int:
        """How many entries end at or before `position`, which must be the base or the end of one."""
        index = bisect_right(self._slots, position, key=_position)
        if position != (self._slots[index - 1].last if index else self.base):
            raise NoSuchEntry(f"no entry of partition {self.partition} ({self.base}, {self.last}] ends at {position}")
        return index

    def _cut(self, keep: int) -> None:
        self._release(self._index_after(keep), len(self._slots))
        self.head.cut(keep)

    def _release(self, start: int, end: int) -> None:
        for slot in self._slots[start:end]:
            slot.entry = None
            slot.segment.entries -= 1
            slot.segment.live_bytes -= slot.size
            self.unarchived_bytes -= slot.size
        del self._slots[start:end]
