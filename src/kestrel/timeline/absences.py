"""Files of which no copy could be had, and the minutes that this affects. See `docs/lost-files.md`."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from operator import itemgetter

from msgspec import Struct
from msgspec.structs import replace

from kestrel.counting.epoch import Epoch, Schedule
from kestrel.settings import END_OF_TIME, Settings
from kestrel.timeline.files import FileRef
from kestrel.times import format_minute

Range = tuple[int, int]

UNREAD_OBJECTS = 256
"""Once this many files in a bucket are absent, late events that are no newer than they are refused."""
HELD_ENTRIES = 10_000
"""Once this many log entries wait for one file, further late events that need it are refused."""


class Absence(Struct, frozen=True, forbid_unknown_fields=True):
    file: FileRef
    start: int
    end: int
    """Late records in the minutes [start, end) are *held*: archived, but neither judged nor counted."""
    uncounted_from: int = END_OF_TIME
    """The windows from here to `end` were folded without the file, so their counts are unknown."""
    held: tuple[int, ...] = ()
    """Where each log entry with held records ends, which is what its receipts name."""
    advertisers: tuple[str, ...] = ()
    """Those of the held records."""
    accepted: bool = False
    """An operator has given the file up."""
    found: bool = False
    """A copy is back. Its backfill waits for other absent files of the same minutes."""
    refolded: bool = False
    """Folds have been built again with that copy, so the absence now ends where the exact minutes did then."""
    accepted_by: int = 0
    """A position at or after the one that gave the file up. No merge that was planned later can hold its records."""

    @classmethod
    def of(cls, file: FileRef, settings: Settings) -> "Absence":
        if file.kind == "block":
            return cls(file, file.start, file.end)
        if file.kind in ("archive", "index"):
            return cls(file, *settings.dedup_reach(file.start, file.end))
        return cls(file, 0, 0)

    @property
    def frozen(self) -> bool:
        """Its minutes can't be counted again unless a copy turns up, so they keep their counts and epoch."""
        return self.accepted and self.file.kind == "archive"

    @property
    def settled(self) -> bool:
        return self.frozen and self.uncounted_from >= self.end

    @property
    def owes_counts(self) -> bool:
        return not self.settled and (bool(self.held) or self.uncounted_from < self.end or self.file.kind == "block")

    def holding(self, entries: Iterable[int], advertisers: Iterable[str]) -> "Absence":
        held, names = sorted({*self.held, *entries}), sorted({*self.advertisers, *advertisers})
        return replace(self, held=tuple(held), advertisers=tuple(names))

    def ended_at(self, end: int) -> "Absence":
        """For when the minutes from `end` on no longer lack the file."""
        if end <= self.start:
            return Absence(self.file, 0, 0, accepted=self.accepted, found=self.found, refolded=self.refolded)
        end, first = min(end, self.end), self.uncounted_from
        return replace(self, end=end, uncounted_from=first if first < end else END_OF_TIME)

    def overlaps(self, start: int, end: int) -> bool:
        return self.start < end and start < self.end

    def hides(self, start: int, end: int) -> bool:
        """Whether the range has windows whose counts are unknown."""
        return max(start, self.uncounted_from) < min(end, self.end)

    def __str__(self) -> str:
        if self.accepted:
            state = f"the loss of {self.file.name} was accepted"
        elif self.found:
            state = f"{self.file.name} is back but not yet recounted"
        else:
            state = f"no copy of {self.file.name} can be read"
        if self.end == END_OF_TIME:
            return f"{state}, which affects all minutes from {format_minute(self.start)} on"
        return f"{state}, which affects {format_minute(self.start)} to {format_minute(self.end)}" if self.end else state


class GivenUpBlock(Struct, frozen=True, forbid_unknown_fields=True):
    """It outlasts the block's absence, so that a copy which turns up is still known."""

    file: FileRef
    refilled: tuple[Range, ...] = ()
    """The minutes in which a recount has since added counts, perhaps some of this block's."""


def joined(ranges: Iterable[Range]) -> list[Range]:
    """In order, without empty ones, and joined where they meet."""
    result: list[Range] = []
    for start, end in sorted(each for each in ranges if each[0] < each[1]):
        if result and start <= result[-1][1]:
            result[-1] = result[-1][0], max(end, result[-1][1])
        else:
            result.append((start, end))
    return result


def inside(ranges: Iterable[Range], start: int, end: int) -> list[Range]:
    """Their parts that lie in [start, end)."""
    return [(max(low, start), min(high, end)) for low, high in ranges if max(low, start) < min(high, end)]


def outside(holes: Iterable[Range], start: int, end: int) -> Iterator[Range]:
    """The parts of [start, end) that lie in no hole."""
    for low, high in (*joined(holes), (end, end)):
        if start < min(low, end):
            yield start, min(low, end)
        start = max(start, high)


def keeping(holes: Sequence[Range], old: Schedule, new: Schedule) -> list[tuple[int, Epoch]]:
    """The new schedule, but with the old one's epochs in the holes."""
    kept: list[tuple[int, Epoch]] = []
    for minute in sorted({*(first for first, _ in (*old, *new)), *(max(0, edge) for hole in holes for edge in hole)}):
        source = old if any(start <= minute < end for start, end in holes) else new
        epoch = source[bisect_right(source, minute, key=itemgetter(0)) - 1][1]
        if not kept or (kept[-1][1].number, kept[-1][1].layer) != (epoch.number, epoch.layer):
            kept.append((minute, epoch))
    return kept
