"""Adds up the served and the staged blocks of a replay by campaign, holding only so many campaigns at a time."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from itertools import count
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from kestrel.archive.block import campaign_spaces, read_batches
from kestrel.archive.comparable import WIDTH, comparable
from kestrel.archive.series import ALL_KEYS, Integers, Series, in_space, run_starts, split_key
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.schedule import replay_end
from kestrel.counting.spaces import COUNT_NAMES
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range, keeping
from kestrel.timeline.files import FileRef, visible

HELD_KEYS = 2**17
"""With more, the blocks are read in several passes, each for a range of campaigns."""

Shown = tuple[int, FileRef, Range]
"""Side 0 or 1, a block, and minutes in which it is on that side."""


def served_and_staged(
    blocks: Sequence[FileRef], schedule: Schedule, number: int, start: int, end: int, frozen: Sequence[Range]
) -> list[Shown]:
    """Frozen minutes keep the served blocks."""
    end = min(end, replay_end(schedule, number))
    sides = enumerate((schedule, keeping(frozen, schedule, [(0, Epoch(number))])))
    return [(side, *each) for side, epochs in sides for each in visible(blocks, epochs, start, end)]


class _Totals:
    """Of both sides, for the campaigns in [low, high). Once they are too many, it lowers `high`."""

    def __init__(self, low: bytes) -> None:
        self.low, self.high = low, ALL_KEYS[1]
        self._places: dict[bytes, int] = defaultdict(count().__next__)
        self._sums = np.zeros((0, 2, len(COUNT_NAMES)), np.int64)
        self._is_present = np.zeros((0, 2), np.bool_)

    def add(self, side: int, rows: Series) -> None:
        own = np.fromiter(map(self._places.__getitem__, rows.keys), np.int64, len(rows.keys))
        if (held := len(self._places)) > len(self._sums):
            self._sums = np.pad(self._sums, ((0, held), (0, 0), (0, 0)))
            self._is_present = np.pad(self._is_present, ((0, held), (0, 0)))
        self._sums[own, side] += np.add.reduceat(rows.values, run_starts(rows.key), axis=1).T
        self._is_present[own, side] = True
        if held > HELD_KEYS:
            self._drop_later_half()

    def _drop_later_half(self) -> None:
        """Of the space that has the most keys, and the same campaigns of the others."""
        keys, places = self._sorted()
        by_space = list(_numbered(keys, places[np.newaxis]).by_space())
        if len(names := max((rows.keys for _, rows in by_space), key=len)) > 1:
            self.high = names[len(names) // 2]
            kept = [(space, rows.within((self.low, self.high))) for space, rows in by_space]
            places = np.concatenate([rows.values[0] for _, rows in kept])
            self._sums, self._is_present = self._sums[places], self._is_present[places]
            keys = [space.prefix + name for space, rows in kept for name in rows.keys]
            self._places = defaultdict(count(len(keys)).__next__, zip(keys, count()))

    def _sorted(self) -> tuple[list[bytes], Integers]:
        keys = sorted(self._places)
        return keys, np.fromiter(map(self._places.__getitem__, keys), np.int64, len(keys))

    def sides(self) -> tuple[Series, Series]:
        keys, places = self._sorted()
        served, staged = (
            _numbered(keys, self._sums[places, side].T).take(np.flatnonzero(self._is_present[places, side]))
            for side in (0, 1)
        )
        return served, staged


def _numbered(keys: list[bytes], values: Integers) -> Series:
    """One row for each key, at minute 0."""
    return Series(keys, np.arange(len(keys)), np.zeros(len(keys), np.int64), values)


def totals_by_campaign(
    store: FileStore, shown: Sequence[Shown], basic: bool = True, weighed: bool = False
) -> Iterator[tuple[Series, Series]]:
    """The served and the staged totals, in rows at minute 0, for one range of campaigns after another.

    They have the rows of added types and sums, and the `basic` ones if those are wanted. `weighed` totals are
    checksums: each minute has a weight of its own, so counts that only move to other minutes change them too.
    """
    paths, low = store.need(block for _, block, _ in shown), ALL_KEYS[0]
    while low < ALL_KEYS[1]:
        totals = _Totals(low)
        for (side, block, minutes), path in zip(shown, paths, strict=True):
            edges = np.array(minutes)
            if weighed:
                edges = np.arange(max(minutes[0], block.start), min(minutes[1], block.end) + 1)
            weights = _weights(edges)
            for space in campaign_spaces(path)[0 if basic else 1 :]:
                for batch in read_batches(path, block, edges, in_space(space, (low, totals.high))):
                    if not len(rows := batch.within(in_space(space, (low, totals.high)))):
                        break
                    totals.add(side, replace(rows, values=rows.values * weights.take(rows.minute)) if weighed else rows)
        yield totals.sides()
        low = totals.high


def _weights(minutes: Integers) -> Integers:
    return np.array([xxh3_64_intdigest(b"", minute) | 1 for minute in minutes.tolist()], np.uint64).view(np.int64)


class Compared(NamedTuple):
    advertiser: str
    campaign: str
    before: list[int]
    after: list[int]
    """The served and the staged totals, as `comparable` has them."""
    has_changed: bool


def compare(
    store: FileStore,
    blocks: Sequence[FileRef],
    schedule: Schedule,
    number: int,
    start: int,
    end: int,
    frozen: Sequence[Range],
) -> Iterator[Compared]:
    """Every campaign that either side has, in the order of their keys."""
    shown = served_and_staged(blocks, schedule, number, start, end, frozen)
    changed = changed_campaigns(store, shown)
    following = next(changed, None)
    for key, values in _side_by_side(totals_by_campaign(store, shown)):
        if has_changed := key == following:
            following = next(changed, None)
        yield Compared(*split_key(key), values[:WIDTH], values[WIDTH:], has_changed)


def changed_campaigns(store: FileStore, shown: Sequence[Shown]) -> Iterator[bytes]:
    """In order, the keys of those whose counts differ in any minute, even if the differences cancel out."""
    checksums = _side_by_side(totals_by_campaign(store, shown, weighed=True))
    return (key for key, sums in checksums if sums[:WIDTH] != sums[WIDTH:])


def _side_by_side(ranges: Iterable[tuple[Series, Series]]) -> Iterator[tuple[bytes, list[int]]]:
    for sides in ranges:
        parts = [
            replace(rows, values=np.pad(rows.values, ((WIDTH, 0) if side else (0, WIDTH), (0, 0))))
            for side, totals in enumerate(sides)
            for rows in comparable(totals)
        ]
        if parts:
            both = Series.merge(parts, np.add)
            yield from zip(both.keys, both.values.T.tolist(), strict=True)
