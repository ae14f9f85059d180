"""A breakdown's added and summed types.

While the top is searched for, events of added types count as impressions, so that keys rank by all their events. The
types' own rows are kept apart, each under its space's prefix and its key, and they put that right in the answer.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Sequence
from copy import copy

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.breakdown.groups import Rows, added, joined_fields
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.counting.figures import Tally, tallies_of
from kestrel.counting.schedule import piece_ranges
from kestrel.counting.spaces import CAMPAIGNS, COUNT_NAMES, MARK, Space, SpacePart, split_space
from kestrel.counting.tallies import Kinds, Tallies
from kestrel.counting.text import Mask, Text
from kestrel.settings import END_OF_TIME
from kestrel.storage.store import FileStore

NO_ROWS = added([]).pack()
_UNLISTED = b"\xfe"
"""Stands for all the keys that the answer leaves out. UTF-8 never holds this byte."""


class Listed:
    """The keys that an answer lists."""

    def __init__(self, listed: Rows) -> None:
        self._listed, self._keys = listed.keys, Text.from_arrow(pa.concat_arrays([listed.keys, pa.array([_UNLISTED])]))

    def keys_of(self, fields: Sequence[Text], records: int) -> Text:
        """All others become one."""
        if not fields:
            return self._keys.take(np.full(records, len(self._listed), np.int32))
        keys = joined_fields(fields).to_arrow().view(pa.binary()).fill_null(b"")
        return self._keys.take(pc.index_in(keys, self._listed).fill_null(len(self._listed)).to_numpy())


class TypeSums:
    """Adds up judged records by type and key."""

    def __init__(self, schedule: Schedule) -> None:
        self._schedule = [
            (start, Epoch(0, sums=piece.sums)) for start, _, piece in piece_ranges(schedule, 0, END_OF_TIME)
        ]
        self._parts: list[Rows] = []

    def add(self, events: Columns, key: Text, kinds: Kinds, where: Mask) -> None:
        """A record's key takes the place of its advertiser, so that the tallies put each space's prefix before it."""
        renamed, tallies = copy(events), Tallies()
        renamed.text = lambda name: key if name in ("advertiser", "campaign") else events.text(name)
        Counter().measure(tallies, renamed, self._schedule, kinds, where)
        if tallies:
            self._parts = [added([*self._parts, typed(by_advertiser(tallies.table(dictionaries=True)))])]

    def result(self) -> bytes:
        return added(self._parts).pack()


def empty_sums(schedule: Schedule, start: int, end: int) -> list[bytes]:
    """Packed rows of zeros, by which an answer knows the types that these minutes sum, even if they have no events."""
    names = sorted({name for _, _, piece in piece_ranges(schedule, start, end) for name in piece.sums})
    keys = pa.array([Space("", name, SpacePart.SUMMED).prefix + _UNLISTED for name in names], pa.binary())
    return [Rows(keys, np.zeros((len(keys), len(COUNT_NAMES)), np.int64)).pack()] if names else []


def summed_by_window(store: FileStore, schedules: Sequence[Schedule], edges: Sequence[int]) -> dict[int, set[str]]:
    """The types that any minute of each window sums, in any partition."""
    summed: dict[int, set[str]] = defaultdict(set)
    for schedule in schedules:
        for start, end, piece in piece_ranges(schedule, edges[0], edges[-1]):
            for number in range(bisect_right(edges, start) - 1, bisect_left(edges, end)) if piece.sums else ():
                summed[number].update(piece.sums)
    return dict(summed)


def by_advertiser(table: pa.Table) -> Rows:
    """Adds up a `Tallies.table` that has dictionaries."""
    names = table["advertiser"].combine_chunks()
    counts = np.zeros((len(COUNT_NAMES), len(names.dictionary)), np.int64)
    for total, name in zip(counts, COUNT_NAMES, strict=True):
        np.add.at(total, names.indices.to_numpy(), table[name].to_numpy())
    return Rows(names.dictionary.view(pa.binary()), counts.T)


def typed(rows: Rows) -> Rows:
    """Those whose keys have a prefix."""
    return rows.take(np.flatnonzero(pc.greater(rows.keys, MARK)))


def for_ranking(rows: Rows) -> Rows:
    """Without prefixes, and with the events of added types as impressions."""
    if not len(typed(rows).keys):
        return rows
    spaces, keys = zip(*map(split_space, rows.keys.to_pylist()), strict=True)
    measures = np.array([space.event_measures for space in spaces])[:, None]
    as_impressions = rows.counts[:, [0, 0, 1, 1]] * [1, 0, 1, 0] * (measures > 0)
    return added(
        [Rows(pa.array(keys, pa.binary()), np.where(measures == len(COUNT_NAMES), rows.counts, as_impressions))]
    )


def summed_in(types: Rows) -> set[str]:
    spaces = {split_space(key)[0] for key in types.keys.to_pylist()}
    return {space.type for space in spaces if space.part == SpacePart.SUMMED}


def with_types(listed: Rows, other: Sequence[int], types: Rows) -> list[Tally]:
    """For each listed key, and last for all the others. They still need `Tally.summing`."""
    keys = [*listed.keys.to_pylist(), _UNLISTED]
    basic = dict(zip(keys, np.array([*listed.counts, other]), strict=True))
    rows: dict[Space, dict[bytes, np.ndarray]] = defaultdict(dict, {CAMPAIGNS: basic})
    for (space, key), measures in zip(map(split_space, types.keys.to_pylist()), types.counts, strict=True):
        key = key if key in basic else _UNLISTED
        rows[space][key] = rows[space].get(key, 0) + measures
        if space.event_measures:
            basic[key][::2] -= measures[:2]
    tallies = tallies_of({space: {key: row.tolist() for key, row in own.items()} for space, own in rows.items()})
    return [*tallies.values()]
