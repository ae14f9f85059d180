"""Reads one advertiser's exact counts from blocks."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import starmap
from typing import Any

import numpy as np
from msgspec import Struct

from kestrel import limits
from kestrel.archive.block import Kind, RangeAdder, read_pages, spaces_in
from kestrel.archive.series import Series, key_range
from kestrel.counting.definition import Counts
from kestrel.counting.epoch import Schedule
from kestrel.counting.figures import Tally, tallies_of
from kestrel.counting.spaces import CAMPAIGNS, Space
from kestrel.errors import Invalid
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef, visible

_ROWS_IN_PAGE = 32
"""Reading a page takes about as long as adding this many counts to an answer."""


class TooMany(Invalid):
    pass


def too_many(rows: int) -> TooMany:
    return TooMany(
        f"the answer would hold more than {rows:,} counts of a campaign in a window;"
        " ask for the top campaigns, one campaign, a shorter range or a longer step"
    )


class Bucket(Struct, array_like=True):
    campaigns: dict[str, Counts] = {}
    version: int = 0
    through: int = 0
    """Of the advertiser's newest amendment in these minutes, whichever campaign it changed. Zeros if there is none."""


def visible_rows(
    store: FileStore,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    kind: Kind,
    start: int,
    end: int,
    advertiser: str | None = None,
) -> Iterator[Series]:
    """Pages of the rows that make up the exact minutes [start, end), in every space."""
    shown = visible(blocks, schedule, start, end)
    for (block, minutes), path in zip(shown, store.need(block for block, _ in shown), strict=True):
        spaces = (CAMPAIGNS, *spaces_in(path)) if advertiser is not None and kind == "counts" else (CAMPAIGNS,)
        for space in spaces:
            keys = () if advertiser is None else key_range(advertiser, None, space)
            for page in read_pages(path, block, kind, 1, *keys):
                yield page if minutes[0] <= block.start and block.end <= minutes[1] else page.during(*minutes)


def read_counts(
    store: FileStore,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    advertiser: str,
    campaign: str | None,
    edges: Sequence[int],
    most_rows: int | None = None,
) -> list[Bucket]:
    return CountsReader(store, blocks, schedule, edges).read(advertiser, campaign, most_rows)


class CountsReader:
    """Gives one bucket for each [edges[i], edges[i + 1]). The edges ascend, and lie within [floor, exact_until].

    Finding the blocks and their sections costs half as much as reading a small advertiser, and is done once for all.
    """

    def __init__(self, store: FileStore, blocks: Sequence[FileRef], schedule: Schedule, edges: Sequence[int]) -> None:
        self._buckets = range(len(edges) - 1)
        shown = visible(blocks, schedule, edges[0], edges[-1]) if self._buckets else []
        bounds = {minutes: np.array(edges, np.int64).clip(*minutes) for minutes in {minutes for _, minutes in shown}}
        self._store, self._blocks = store, [block for block, _ in shown]
        parts = [*zip(store.need(self._blocks), self._blocks, (bounds[minutes] for _, minutes in shown), strict=True)]
        self._counts = [*filter(None, (RangeAdder(path, block, "counts", cuts) for path, block, cuts in parts))]
        self._marks = [*filter(None, (RangeAdder(path, block, "marks", cuts) for path, block, cuts in parts))]
        self._types: dict[Space, list[RangeAdder]] = defaultdict(list)
        for adder in self._counts:
            for space in adder.spaces:
                if not space.view:
                    self._types[space].append(adder)

    @property
    def has_types(self) -> bool:
        """Whether `tallies` can say more than `counts`."""
        return bool(self._types)

    def read(self, advertiser: str, campaign: str | None, most_rows: int | None = None) -> list[Bucket]:
        buckets = [*map(Bucket, self.counts(advertiser, campaign, most_rows))]
        for index, mark in self.marks(advertiser).items():
            buckets[index].version, buckets[index].through = mark
        return buckets

    def counts(self, advertiser: str, campaign: str | None, most_rows: int | None = None) -> list[dict[str, Counts]]:
        """Raises `TooMany` as soon as it has done more than the work of `most_rows` counts."""
        counts: list[dict[str, Counts]] = [{} for _ in self._buckets]
        room, least = (limits.ROWS_IN_ANSWER, 0) if most_rows is None else (most_rows, _ROWS_IN_PAGE)
        for added in self._add(self._counts, key_range(advertiser, campaign), counts):
            if (room := room - max(added, least)) < 0:
                raise too_many(most_rows or limits.ROWS_IN_ANSWER)
        return counts

    def tallies(self, advertiser: str, campaign: str | None, most_rows: int | None = None) -> list[dict[str, Tally]]:
        """`counts`, with the added and summed types."""
        basic = self.counts(advertiser, campaign, most_rows)
        rows = {CAMPAIGNS: basic}
        for space, adders in self._types.items():
            own: list[dict[str, Counts]] = [{} for _ in self._buckets]
            if sum(self._add(adders, key_range(advertiser, campaign, space), own)):
                rows[space] = own
        if len(rows) == 1:
            return [dict(zip(each, starmap(Tally, each.values()), strict=True)) if each else {} for each in basic]
        return [
            tallies_of(dict(zip(rows, each, strict=True))) if each[0] else {}
            for each in zip(*rows.values(), strict=True)
        ]

    def marks(self, advertiser: str) -> dict[int, tuple[int, int]]:
        """For each bucket with an amendment, by number: the newest one's version and `through`."""
        marks: list[dict[str, tuple[int, int]]] = [{} for _ in self._buckets] if self._marks else []
        if not sum(self._add(self._marks, key_range(advertiser), marks)):
            return {}
        return {index: mark[""] for index, mark in enumerate(marks) if mark}

    def _add(self, adders: list[RangeAdder], keys: tuple[bytes, bytes], buckets: list[dict[str, Any]]) -> Iterator[int]:
        try:
            for adder in adders:
                yield from adder.add(keys, buckets)
        except FileNotFoundError:
            self._store.need(self._blocks)  # A reader may outlive a file. This names it, so that it is fetched again.
            raise
