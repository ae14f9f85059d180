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

Numbers = NDArray[np.int64]


class Entries(NamedTuple):
    """Valid events by campaign. An entry may cover more minutes than its own, but none of another day or price."""

    campaign: Numbers
    minute: Numbers
    impressions: Numbers
    clicks: Numbers

    @classmethod
    def joined(cls, parts: Iterable["Entries"]) -> "Entries":
        empty = [np.empty(0, np.int64)] * len(cls._fields)
        return cls(*map(np.concatenate, zip(empty, *parts, strict=True)))

    def where(self, chosen: NDArray[np.bool_]) -> "Entries":
        return Entries(*(column[chosen] for column in self))

    def negated(self) -> "Entries":
        return self._replace(impressions=-self.impressions, clicks=-self.clicks)


class Campaigns:
    """Numbers are never taken back. The arrays cover new campaigns after the next `extend`."""

    def __init__(self) -> None:
        self.advertisers: dict[str, int] = {}
        self.owner: Numbers = np.empty(0, np.int64)
        self.by_owner: Numbers = self.owner
        self.names = pa.array([], pa.binary())
        """As JSON."""
        self._numbers: dict[bytes, int] = {}
        self._new: list[bytes] = []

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
        numbers = self.numbers([*map(bytes.__add__, prefixes, live.cells.keys())])
        counts = np.frombuffer(live.cells.counts, np.uint32).reshape(-1, len(COUNT_NAMES)).astype(np.int64)
        return Entries(numbers, np.full(len(numbers), live.minute), counts[:, 0], counts[:, 1])

    def extend(self) -> None:
        if not self._new:
            return
        owners, names = zip(*map(split_key, self._new), strict=True)
        self.owner = np.concatenate([self.owner, np.fromiter(map(self.advertiser, owners), np.int64)])
        self.by_owner = np.argsort(self.owner, kind="stable")
        self.names = pa.concat_arrays([self.names, pa.array(map(msgspec.json.encode, names), pa.binary())])
        self._new = []
