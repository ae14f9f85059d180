"""Numbers the advertisers and campaigns of one partition, so that their counts and prices can be arrays."""

from collections.abc import Iterable
from itertools import repeat
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel.archive.series import key_range, split_key
from kestrel.billing.spend.messages import Live
from kestrel.counting.definition import COUNT_NAMES
from kestrel.counting.spaces import CAMPAIGNS, Space, SpacePart

Numbers = NDArray[np.int64]

_PAIR = b"\xfd"
"""With a pair's number, it goes before a campaign's key. UTF-8 never holds this byte."""


class Entries(NamedTuple):
    """Valid events by campaign. An entry may cover more minutes than its own, but none of another day or price.

    Under a number that is not a campaign's own, the two counts are two of its measures in another space.
    """

    campaign: Numbers
    minute: Numbers
    impressions: Numbers
    clicks: Numbers
    events: Numbers
    """Valid or not. Each is counted under only one of its campaign's numbers."""

    @classmethod
    def joined(cls, parts: Iterable["Entries"]) -> "Entries":
        empty = [np.empty(0, np.int64)] * len(cls._fields)
        return cls(*map(np.concatenate, zip(empty, *parts, strict=True)))

    def where(self, chosen: NDArray[np.bool_]) -> "Entries":
        return Entries(*(column[chosen] for column in self))

    def negated(self) -> "Entries":
        return self._replace(impressions=-self.impressions, clicks=-self.clicks, events=-self.events)


class Campaigns:
    """Numbers are never taken back. The arrays cover new campaigns after the next `extend`."""

    def __init__(self) -> None:
        self.advertisers: dict[str, int] = {}
        self.owner: Numbers = np.empty(0, np.int64)
        self.by_owner: Numbers = self.owner
        self.names = pa.array([], pa.binary())
        """As JSON."""
        self.texts: list[str] = []
        self._numbers: dict[bytes, int] = {}
        self._new: list[bytes] = []
        self.pairs: dict[tuple[Space, int], int] = {}
        """Numbers the pairs of measures that are in use beyond the basic counts, by space and first measure."""
        self.pair = self.campaign = self.owner
        """For each number: its pair, or -1 if it is a campaign's own; and its campaign's own number."""

    def __len__(self) -> int:
        return len(self._numbers)

    def advertiser(self, name: str) -> int:
        return self.advertisers.setdefault(name, len(self.advertisers))

    def numbers(self, keys: list[bytes]) -> Numbers:
        """`keys` are those of blocks."""
        numbers = self._numbers
        found = np.fromiter(map(numbers.get, keys, repeat(-1)), np.int64, len(keys))
        for place in np.flatnonzero(found < 0).tolist():
            if (key := keys[place]) not in numbers:
                numbers[key] = len(numbers)
                self._new.append(key)
            found[place] = numbers[key]
        return found

    def entries_of(self, live: Live) -> Entries:
        prefixes = np.array([key_range(name)[0] for name in live.advertisers], object).repeat(live.sizes)
        keys = [*map(bytes.__add__, prefixes, live.cells.keys())]
        counts = np.frombuffer(live.cells.counts, live.cells.code).reshape(-1, len(COUNT_NAMES)).astype(np.int64)
        return self.entries(live.space, keys, np.arange(len(keys)), np.full(len(keys), live.minute), counts.T)

    def entries(self, space: Space, keys: list[bytes], key: Numbers, minute: Numbers, measures: Numbers) -> Entries:
        """Of rows as a `Series` has them. The keys lack the space's prefix."""
        events = measures[: space.event_measures].sum(axis=0, dtype=np.int64)
        own = Entries(self.numbers(keys).take(key), minute, measures[0].copy(), measures[1].copy(), events)
        if space == CAMPAIGNS:
            return own
        parts = []
        for first in (0,) if space.part == SpacePart.COUNTED else (0, 2):
            prefix = _PAIR + bytes([self.pairs.setdefault((space, first), len(self.pairs))])
            numbers = self.numbers([*map(prefix.__add__, keys)])
            parts.append(Entries(numbers.take(key), minute, measures[first], measures[first + 1], events * (not first)))
        return Entries.joined(parts)

    def extend(self) -> None:
        if not self._new:
            return
        keys = [key[2:] if key.startswith(_PAIR) else key for key in self._new]
        self.pair = np.concatenate([self.pair, [key[1] if key.startswith(_PAIR) else -1 for key in self._new]])
        self.campaign = np.concatenate([self.campaign, self.numbers(keys)])
        owners, names = zip(*map(split_key, keys), strict=True)
        self.owner = np.concatenate([self.owner, np.fromiter(map(self.advertiser, owners), np.int64)])
        self.by_owner = np.argsort(self.owner, kind="stable")
        self.names = pa.concat_arrays([self.names, pa.array(map(msgspec.json.encode, names), pa.binary())])
        self.texts += names
        self._new = []
