"""Reads just the row groups, columns and records of the archive that a job asks for."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property, partial, reduce

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.archive import schema
from kestrel.archive.minutes import Minutes
from kestrel.archive.parquet import Group, GroupReader, groups_of
from kestrel.archive.readahead import ReadAhead
from kestrel.archive.series import Integers
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import END_OF_LOG as END_OF_LOG
from kestrel.counting.text import Mask
from kestrel.counting.types import Types
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.storage.ranges import Remote
from kestrel.storage.store import FileStore, Source
from kestrel.timeline.files import FileRef


@dataclass(frozen=True, slots=True)
class ScanPart:
    """One row group of an archive. It equals itself wherever it is read, since a file can move during a job."""

    path: Source = field(compare=False)
    number: int
    group: Group
    ahead: ReadAhead | None = field(default=None, compare=False)
    name: str = field(init=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "name", self.path.name.rpartition("/")[2])

    def reader(self, rows: Integers | None = None) -> Callable[[str], pa.Array]:
        column = partial(GroupReader(self.path, self.number).column, rows=rows)
        return self.ahead.reading(self.path, self.number, column) if self.ahead else column


def in_turn(places: Sequence[tuple[Source, int, Group]]) -> list[ScanPart]:
    """Parts that will be read in this order, so that those in a bucket can be fetched ahead."""
    remote = [(path, number, group) for path, number, group in places if isinstance(path, Remote)]
    ahead = ReadAhead(remote) if remote else None
    return [
        ScanPart(path, number, group, ahead if isinstance(path, Remote) else None) for path, number, group in places
    ]


class Reading(schema.Fields):
    """Some rows of a part. A column is read from the file when it is first asked for, so a job pays for no other."""

    def __init__(
        self, part: ScanPart, stored: Callable[[str], pa.Array] | None = None, rows: Integers | None = None
    ) -> None:
        super().__init__(stored or part.reader())
        self.part = part
        self._rows = rows

    def __len__(self) -> int:
        return self.part.group.rows if self._rows is None else len(self._rows)

    def take(self, rows: Integers) -> "Reading":
        part, stored, indexes, numbers = self.part, self.stored, pa.array(rows), self.numbers(rows)

        def taken(name: str) -> pa.Array:
            can_skip_pages = name == "extra" and part.group.in_log_order and len(rows)
            return part.reader(numbers)(name) if can_skip_pages else stored(name).take(indexes)

        return Reading(part, taken, numbers)

    def numbers(self, rows: Integers) -> Integers:
        """Where some of these rows lie in the whole part."""
        return rows if self._rows is None else self._rows.take(rows)

    def among(self, numbers: Integers) -> Mask:
        """Which of these rows lie at the given places in the whole part."""
        mask = np.zeros(self.part.group.rows, np.bool_)
        mask[numbers] = True
        return mask if self._rows is None else mask.take(self._rows)

    def events(self) -> Columns:
        def time() -> Integers:
            return np.asarray(self.stored("time").to_numpy())

        group = self.part.group
        minute = np.full(len(self), group.start) if group.end == group.start + 1 else None
        types = Types.from_arrow(self.stored("type")) if group.added_types else None
        return self.columns(time, minute, np.full(len(self), group.clicks), types, (group.start, group.end))

    def duplicate(self) -> Mask:
        return as_mask(self.stored("duplicate"))


@dataclass(frozen=True)
class Selection:
    """The records in some minutes and in the positions (after, through]."""

    minutes: Minutes = field(default_factory=lambda: Minutes(0, END_OF_TIME))
    after: int = 0
    through: int = END_OF_LOG
    advertisers: Sequence[str] | None = None
    """In ascending order. None selects them all."""
    only_clicks: bool = False

    def parts(self, store: FileStore, files: Iterable[FileRef]) -> list[ScanPart]:
        """The row groups that may hold selected records. Raises `MissingFiles`."""
        archives = [file for file in files if file.kind == "archive" and self._reaches(file)]
        places = [
            (path, number, group)
            for path in store.sources(archives)
            for number, group in enumerate(groups_of(path))
            if self._reaches(group) and (group.clicks or not self.only_clicks) and self._may_hold_advertiser(group)
        ]
        return in_turn(places)

    def open(self, part: ScanPart) -> "Reading":
        """The part's selected records."""
        everything = Reading(part)
        if not (tested := self._tested(part.group)):
            return everything
        keep = self.mask(everything.stored, tested)
        return everything if keep.all() else everything.take(keep.nonzero()[0])

    def read(self, part: ScanPart, fields: Iterable[str]) -> pa.Table:
        """Some event fields, `position` or `duplicate` of the part's selected records."""
        reading = self.open(part)
        return pa.table({field: reading.array(field) for field in fields})

    def mask(self, column: Callable[[str], pa.Array], tested: Sequence[str]) -> Mask:
        """Which records are selected, judging by some of `time`, `position` and `advertiser`."""
        masks = []
        if "time" in tested:
            masks.append(self.minutes.contains(column("time").to_numpy() // MINUTE_MS))
        if "position" in tested:
            position = column("position").to_numpy()
            masks.append((position > self.after) & (position <= self.through))
        if "advertiser" in tested:
            masks.append(self._is_advertiser(column("advertiser")))
        return reduce(np.logical_and, masks)

    def _reaches(self, each: FileRef | Group) -> bool:
        return self.after < each.last and each.first <= self.through and self.minutes.overlaps(each.start, each.end)

    def _may_hold_advertiser(self, group: Group) -> bool:
        if self.advertisers is None:
            return True
        at = bisect_left(self.advertisers, group.lowest_advertiser)
        return at < len(self.advertisers) and self.advertisers[at] <= group.highest_advertiser

    def _tested(self, group: Group) -> list[str]:
        """The columns by which some of the group's records may fall outside the selection."""
        doubts = {
            "time": not self.minutes.covers(group.start, group.end),
            "position": group.first <= self.after or group.last > self.through,
            "advertiser": self.advertisers is not None and group.lowest_advertiser != group.highest_advertiser,
        }
        return [name for name, doubt in doubts.items() if doubt]

    @cached_property
    def _advertiser_set(self) -> pa.Array:
        return pa.array(self.advertisers, pa.string())

    def _is_advertiser(self, column: pa.Array) -> Mask:
        encoded = pc.dictionary_encode(column)
        wanted: Mask = as_mask(pc.is_in(encoded.dictionary, self._advertiser_set)).take(encoded.indices.to_numpy())
        return wanted


def as_mask(column: pa.Array | pa.ChunkedArray) -> Mask:
    """Of a boolean column without nulls."""
    array = schema.whole(column) if isinstance(column, pa.ChunkedArray) else column
    bits = np.frombuffer(array.buffers()[1] or b"", np.uint8)
    return np.unpackbits(bits, count=array.offset + len(array), bitorder="little")[array.offset :].view(np.bool_)
