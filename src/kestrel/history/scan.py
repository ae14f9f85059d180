"""Reads just the row groups, columns and records of the archive that a job asks for."""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.counting.text import Mask
from kestrel.history import schema
from kestrel.history.archive import Group, groups_of, read_group
from kestrel.history.minutes import Minutes
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef

END_OF_LOG = 2**53


class Part(NamedTuple):
    path: Path
    number: int
    group: Group


@dataclass(frozen=True)
class Selection:
    """The records in some minutes and in the positions (after, through]."""

    minutes: Minutes = field(default_factory=lambda: Minutes(0, END_OF_TIME))
    after: int = 0
    through: int = END_OF_LOG
    advertisers: Sequence[str] | None = None
    """In ascending order. None selects them all."""
    only_clicks: bool = False

    def parts(self, shelf: Shelf, files: Iterable[FileRef]) -> list[Part]:
        """The row groups that may hold selected records. Raises `MissingFiles`."""
        archives = [file for file in files if file.kind == "archive" and self._reaches(file)]
        return [
            Part(path, number, group)
            for path in shelf.need(archives)
            for number, group in enumerate(groups_of(path))
            if self._reaches(group) and (group.clicks or not self.only_clicks) and self._may_hold_advertiser(group)
        ]

    def read(self, part: Part, fields: Iterable[str]) -> pa.Table:
        """The part's selected records, with at least these event fields, `position` or `duplicate`."""
        return schema.unpack(self.read_stored(part, fields))

    def read_stored(self, part: Part, fields: Iterable[str]) -> pa.Table:
        """`read`, but with ids and addresses still packed."""
        tested = self._tested(part.group)
        table = read_group(part.path, part.number, schema.stored_names([*fields, *tested]))
        return self.filter(table, tested)

    def filter(self, table: pa.Table, tested: Sequence[str] = ("time", "position", "advertiser")) -> pa.Table:
        keep = np.ones(len(table), np.bool_)
        if "time" in tested:
            keep &= self.minutes.contains(table["time"].to_numpy() // MINUTE_MS)
        if "position" in tested:
            position = table["position"].to_numpy()
            keep &= (position > self.after) & (position <= self.through)
        if "advertiser" in tested and self.advertisers is not None:
            keep &= self._is_advertiser(schema.whole(table["advertiser"]))
        return table if keep.all() else table.take(keep.nonzero()[0])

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
    return np.asarray(column.to_numpy(zero_copy_only=False), np.bool_)
