"""Counts in memory, in the order that blocks store them: by advertiser, campaign and minute."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate, chain, count
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.counting.figures import Tally, tallies_of
from kestrel.counting.spaces import CAMPAIGNS, MARK, Space, split_space
from kestrel.counting.text import utf8

SEPARATOR = b"\xff"
"""Stands between advertiser and campaign in a key. UTF-8 never holds this byte."""
ALL_KEYS = b"", MARK
"""Those of all campaigns' basic counts."""
PIECE_KEYS = 2**14
"""So many keys stay in a core's cache from when they are made until they are written."""

Integers = NDArray[np.signedinteger[Any]]


def key_range(advertiser: str, campaign: str | None = None, space: Space = CAMPAIGNS) -> tuple[bytes, bytes]:
    """The half-open range of the keys of one advertiser, or of one campaign."""
    prefix = utf8(advertiser) + SEPARATOR
    if space is not CAMPAIGNS:
        prefix = space.prefix + prefix
    if campaign is None:
        return prefix, prefix + SEPARATOR
    return prefix + utf8(campaign), prefix + utf8(campaign) + b"\0"


def in_space(space: Space, keys: tuple[bytes, bytes] = ALL_KEYS) -> tuple[bytes, bytes]:
    """Moves a range of keys to another space."""
    return space.prefix + keys[0], space.prefix + keys[1]


def split_key(key: bytes) -> tuple[str, str]:
    advertiser, _, campaign = key.partition(SEPARATOR)
    return advertiser.decode(), campaign.decode()


def run_starts(ordered: NDArray[np.integer]) -> Integers:
    """Where each run of equal values begins."""
    changes = np.ones(len(ordered), np.bool_)
    np.not_equal(ordered[1:], ordered[:-1], out=changes[1:])
    return np.flatnonzero(changes)


def distinct(values: Integers) -> Integers:
    ordered = np.sort(values)
    return ordered.take(run_starts(ordered))


def sort_order(values: Integers) -> Integers:
    """A stable argsort of non-negative values. Sorting value and index as one word is several times quicker."""
    index_bits, highest = (len(values) - 1).bit_length(), int(values.max(initial=0))
    if highest.bit_length() + index_bits > 63:
        return np.argsort(values, kind="stable")
    kind = np.uint32 if highest.bit_length() + index_bits <= 32 else np.int64
    words = np.left_shift(values, index_bits, dtype=kind, casting="unsafe")
    words |= np.arange(len(values), dtype=kind)
    words.sort()
    words &= (1 << index_bits) - 1
    return words.astype(np.int64, copy=False)


def _order_by(key: Integers, minute: Integers) -> Integers:
    if not len(minute):
        return np.empty(0, np.int64)
    first = int(minute.min())
    if (span := int(minute.max()) - first + 1) * int(key.max()) >= 2**62:
        return np.lexsort((minute, key))
    return sort_order(key.astype(np.int64, copy=False) * span + (minute - first))


def group_rows(values: Integers) -> Iterator[tuple[int, Integers]]:
    """Each distinct value, with the ascending indexes at which it occurs."""
    if not len(values):
        return
    order = sort_order(values)
    for rows in np.split(order, run_starts(values.take(order))[1:]):
        yield int(values[rows[0]]), rows


def rank_texts(column: pa.Array | pa.ChunkedArray) -> tuple[pa.Array, Integers]:
    """The distinct values in byte order, and each row's index among them, in 32 bits."""
    encoded = pc.dictionary_encode(column)
    if isinstance(encoded, pa.ChunkedArray):
        encoded = encoded.combine_chunks()
    ordered = pc.unique(encoded.dictionary).sort()
    ranks = pc.index_in(encoded.dictionary, ordered)
    return ordered, ranks.take(encoded.indices).to_numpy()


@dataclass(slots=True)
class Series:
    """Row i holds `values[:, i]` for `keys[key[i]]` and `minute[i]`. Rows and keys are sorted and distinct.

    The values are narrower than 64 bits only if their total fits.
    """

    keys: list[bytes]
    key: Integers
    minute: Integers
    values: Integers

    def __len__(self) -> int:
        return len(self.minute)

    @classmethod
    def from_table(cls, table: pa.Table, value_names: Sequence[str], combine: np.ufunc) -> "Series":
        """From columns `advertiser`, `minute`, the values, and optionally `campaign`."""
        return next(cls.in_pieces(table, value_names, combine, len(table) + 1))

    @classmethod
    def in_pieces(
        cls, table: pa.Table, value_names: Sequence[str], combine: np.ufunc, most_keys: int = PIECE_KEYS
    ) -> Iterator["Series"]:
        """`from_table`, in one piece at least."""
        advertisers, key = rank_texts(pc.cast(table["advertiser"], _binary_like(table["advertiser"].type)))
        # With the separator, they are in the order of their keys. So only numbers need sorting, and no key does.
        prefixes, ranks = rank_texts(pc.binary_join_element_wise(advertisers, b"", SEPARATOR))
        if "campaign" in table.column_names:
            campaigns, campaign = rank_texts(pc.cast(table["campaign"], _binary_like(table["campaign"].type)))
        else:
            campaigns, campaign = pa.array([b""]), np.zeros(len(table), np.int64)
        pairs, minute = ranks.astype(np.int64).take(key) * len(campaigns) + campaign, table["minute"].to_numpy()
        order = _order_by(pairs, minute)
        starts = np.append(run_starts(pairs := pairs.take(order)), len(order))
        columns = [table[name].to_numpy() for name in value_names]
        for low in range(0, max(1, len(starts) - 1), most_keys):
            bounds = starts[low : low + most_keys + 1]
            left, right = np.divmod(pairs.take(bounds[:-1]), max(1, len(campaigns)))
            keys = pc.binary_join_element_wise(prefixes.take(left), campaigns.take(right), b"").to_numpy(False).tolist()
            rows, key = order[bounds[0] : bounds[-1]], np.arange(len(keys), dtype=np.int32).repeat(np.diff(bounds))
            values = np.stack([column.take(rows) for column in columns], dtype=np.int64)
            yield cls(keys, key, minute.take(rows).astype(np.int64), values).collapse(combine)

    @classmethod
    def merge(cls, parts: Sequence["Series"], combine: np.ufunc) -> "Series":
        """Needs at least one part. The parts' rows may be in any order, and may repeat."""
        has_spaces = any(part.keys and part.keys[-1] > MARK for part in parts)
        keys, ranks = (_rank_by_sorting if has_spaces else _rank_by_hashing)([part.keys for part in parts])
        key = np.concatenate([own.take(part.key) for own, part in zip(ranks, parts, strict=True)])
        minute = np.concatenate([part.minute for part in parts])
        return cls._arrange(keys, key, minute, np.concatenate([part.values for part in parts], axis=1), combine)

    @classmethod
    def _arrange(
        cls, keys: list[bytes], key: Integers, minute: Integers, values: Integers, combine: np.ufunc
    ) -> "Series":
        if not len(minute):
            return cls([], key, minute, values.astype(np.int64))
        order = _order_by(key, minute)
        values = values.take(order, axis=1).astype(np.int64, copy=False)
        return cls(keys, key.take(order), minute.take(order), values).collapse(combine)

    @classmethod
    def chained(cls, parts: Sequence["Series"]) -> "Series":
        """Needs at least one part. Each one's keys must sort after those of the one before."""
        if len(parts) == 1:
            return parts[0]
        firsts = accumulate((len(part.keys) for part in parts), initial=0)
        key = np.concatenate([part.key + first for part, first in zip(parts, firsts, strict=False)])
        minute, values = np.concatenate([p.minute for p in parts]), np.concatenate([p.values for p in parts], axis=1)
        return cls([*chain.from_iterable(part.keys for part in parts)], key, minute, values)

    def to_table(self, schema: pa.Schema) -> pa.Table:
        """The schema names advertiser, campaign, minute and the values, in that order."""
        names = pc.split_pattern(pa.array(self.keys, pa.binary()), SEPARATOR)
        if self.keys:  # As in `Tallies.table`.
            schema = schema.set(0, schema.field(0).with_type(pa.binary() if self.keys[-1] > MARK else pa.string()))
        texts = [pc.list_element(names, side).cast(schema.field(side).type).take(self.key) for side in (0, 1)]
        return pa.table([*texts, self.minute, *self.values], schema=schema)

    def collapse(self, combine: np.ufunc) -> "Series":
        """Combine neighbouring rows that share key and minute, by `np.add` or `np.maximum`."""
        return self.roll_up(1, combine, len(self) - 1) or self if len(self) else self

    def roll_up(self, step: int, combine: np.ufunc, most_rows: int) -> "Series | None":
        """A row for each window of `step` minutes, at its first minute, unless that makes too many."""
        window = self.minute // step
        starts = run_starts(self.key.astype(np.int64) << 32 | window)
        if len(starts) > most_rows:
            return None
        values = combine.reduceat(self.values, starts, axis=1, dtype=self.values.dtype)
        return Series(self.keys, self.key.take(starts), window.take(starts) * step, values)

    def by_advertiser(self, minutes: bool) -> "Series":
        """The campaigns added up, under an empty name: for each minute, or else in one row at minute 0."""
        keys, firsts = _advertisers_of(self.keys)
        starts, key = self.key.searchsorted(firsts.astype(self.key.dtype)), np.arange(len(keys))
        if minutes:
            return self._arrange(keys, key.repeat(np.diff(starts)), self.minute, self.values, np.add)
        values = np.add.reduceat(self.values, starts[:-1], axis=1, dtype=self.values.dtype)
        return Series(keys, key, np.zeros(len(keys), np.int64), values)

    def at(self, minute: Integers) -> "Series":
        """The same rows under other minutes, such as those of coarser windows."""
        return Series(self.keys, self.key, minute, self.values)

    def take(self, rows: Integers) -> "Series":
        """The rows at some ascending indexes."""
        if len(rows) == len(self):
            return self
        key = self.key.take(rows)
        starts = run_starts(key)
        keys = [self.keys[used] for used in key.take(starts).tolist()]
        renumbered = np.arange(len(keys)).repeat(np.diff(starts, append=len(key)))
        return Series(keys, renumbered, self.minute.take(rows), self.values.take(rows, axis=1))

    def during(self, start: int, end: int) -> "Series":
        return self.take(((self.minute >= start) & (self.minute < end)).nonzero()[0])

    def split(self, edges: Integers) -> Iterator[tuple[int, "Series"]]:
        """Each edge that has rows before the next one, with those rows. No row lies before the first edge."""
        if not len(self):
            return
        first, last = edges.searchsorted((self.minute.min(), self.minute.max()), "right") - 1
        if first == last:
            yield int(edges[first]), self
            return
        for place, rows in group_rows(edges.searchsorted(self.minute, "right") - 1):
            yield int(edges[place]), self.take(rows)

    def within(self, keys: tuple[bytes, bytes]) -> "Series":
        """The rows in a half-open range of keys."""
        low, high = (bisect_left(self.keys, key) for key in keys)
        return self if high - low == len(self.keys) else self.cut(low, high)

    def campaigns_first(self) -> list["Series"]:
        """The campaigns' basic rows, and then any others."""
        at = bisect_left(self.keys, MARK)
        return [self] if at == len(self.keys) else [self.cut(0, at), self.cut(at, len(self.keys))]

    def spaces(self) -> Iterator[Space]:
        at = 0
        while at < len(self.keys):
            yield (space := split_space(self.keys[at])[0])
            at = bisect_left(self.keys, in_space(space)[1])

    def by_space(self) -> Iterator[tuple[Space, "Series"]]:
        """The rows of each space, under keys without its prefix."""
        for space in self.spaces():
            rows, skipped = self.within(in_space(space)), len(space.prefix)
            keys = [key[skipped:] for key in rows.keys] if skipped else rows.keys
            yield space, Series(keys, rows.key, rows.minute, rows.values)

    def tallies(self, view: str = "") -> dict[tuple[str, str, int], Tally]:
        """The campaigns' counts, or a view's, by advertiser, name and minute."""
        rows = {}
        for space, own in self.by_space():
            if space.view == view:
                names = [*map(split_key, own.keys)]
                each = zip(own.key.tolist(), own.minute.tolist(), own.values.T.tolist(), strict=True)
                rows[space] = {(*names[key], minute): measures for key, minute, measures in each}
        return tallies_of(rows)

    def events(self) -> int:
        """How many events these counts hold."""
        spaces = (space for space in self.spaces() if not space.view)
        return sum(int(self.within(in_space(space)).values[: space.event_measures].sum()) for space in spaces)

    def cut(self, low: int, high: int) -> "Series":
        """The rows of `keys[low:high]`."""
        begin, end = self.key.searchsorted((low, high))
        return Series(self.keys[low:high], self.key[begin:end] - low, self.minute[begin:end], self.values[:, begin:end])


def _rank_by_hashing(lists: list[list[bytes]]) -> tuple[list[bytes], list[Integers]]:
    """The distinct keys in order, and the places among them of each list's."""
    found: dict[bytes, int] = defaultdict(count().__next__)
    numbers = [np.fromiter(map(found.__getitem__, each), np.int64, len(each)) for each in lists]
    keys, rank = sorted(found), np.empty(len(found), np.int64)  # They come in sorted runs, which a set would undo.
    rank[np.fromiter(map(found.__getitem__, keys), np.int64, len(keys))] = np.arange(len(keys))
    return keys, [*map(rank.take, numbers)]


def _rank_by_sorting(lists: list[list[bytes]]) -> tuple[list[bytes], list[Integers]]:
    """The same for views, whose keys are too many for a hash table to stay in the cache. The sort merges runs."""
    joined = np.fromiter(chain.from_iterable(lists), object, sum(map(len, lists)))
    ordered = joined.take(order := joined.argsort(kind="stable"))
    is_first, rank = np.append(True, ordered[1:] != ordered[:-1]), np.empty(len(order), np.int64)
    rank[order] = is_first.cumsum() - 1
    return ordered[is_first].tolist(), [*np.split(rank, np.cumsum([*map(len, lists[:-1])], dtype=np.int64))]


def _advertisers_of(keys: list[bytes]) -> tuple[list[bytes], Integers]:
    """Each one's key with an empty campaign. Also where its keys begin, and where the last ones end."""
    _, bounds, data = pa.array(keys, pa.binary()).buffers()
    cuts = np.empty(2 * len(keys) + 1, np.int32)
    cuts[::2] = np.frombuffer(bounds, np.int32, len(keys) + 1)
    cuts[1::2] = (np.frombuffer(data, np.uint8, cuts[-1]) == SEPARATOR[0]).nonzero()[0] + 1
    halves = pa.Array.from_buffers(pa.binary(), 2 * len(keys), [None, pa.py_buffer(cuts), data])
    runs = pc.run_end_encode(halves.take(np.arange(0, len(halves), 2)))
    return runs.values.to_numpy(zero_copy_only=False).tolist(), np.append(0, runs.run_ends.to_numpy())


def _binary_like(kind: pa.DataType) -> pa.DataType:
    return pa.dictionary(kind.index_type, pa.binary()) if pa.types.is_dictionary(kind) else pa.binary()


class Sum:
    """Combines many series in memory proportional to the result."""

    SLACK_ROWS = 500_000
    SMALL_ROWS = 256

    def __init__(self, combine: np.ufunc) -> None:
        self._combine = combine
        self._parts: list[Series] = []
        self._room = self.SLACK_ROWS

    def add(self, part: Series) -> None:
        self._parts.append(part.collapse(self._combine) if len(part) > self.SMALL_ROWS else part)
        self._room -= len(self._parts[-1])
        if self._room < 0:
            self._room = self.SLACK_ROWS + len(self.result() or ())

    def result(self) -> Series | None:
        if not self._parts:
            return None
        total = Series.merge(self._parts, self._combine)
        self._parts = [total]
        return total
