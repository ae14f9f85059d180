"""Numbers the advertisers and campaigns of one partition, so that their counts and prices can be arrays."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.archive.series import SEPARATOR, split_key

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


class Campaigns:
    """Numbers are never taken back. The arrays cover new campaigns after the next `extend`."""

    def __init__(self) -> None:
        self.advertisers: dict[str, int] = {}
        self.owner: Numbers = np.empty(0, np.int64)
        self.by_owner: Numbers = self.owner
        self.names = pa.array([], pa.binary())
        """As JSON."""
        self._keys = self.names
        self._numbers: dict[bytes, int] = {}
        self._new: list[bytes] = []

    def __len__(self) -> int:
        return len(self._numbers)

    def advertiser(self, name: str) -> int:
        return self.advertisers.setdefault(name, len(self.advertisers))

    def numbers(self, keys: list[bytes]) -> Numbers:
        """`keys` are those of blocks."""
        numbers = self._numbers
        new = [key for key in dict.fromkeys(keys) if key not in numbers]
        numbers.update(zip(new, range(len(numbers), len(numbers) + len(new)), strict=True))
        self._new += new
        return np.fromiter(map(numbers.__getitem__, keys), np.int64, len(keys))

    def entries_of(self, minute: pa.Table) -> Entries:
        """From a table of the fold."""
        self.extend()
        names = (minute[name].cast(pa.string()).cast(pa.binary()) for name in ("advertiser", "campaign"))
        keys = pc.binary_join_element_wise(*names, SEPARATOR)
        numbers = pc.index_in(keys, self._keys).fill_null(-1).to_numpy().astype(np.int64)
        numbers[numbers < 0] = self.numbers(keys.filter(numbers < 0).to_pylist())
        counts = (minute[name].to_numpy().astype(np.int64) for name in ("minute", "impressions", "clicks"))
        return Entries(numbers, *counts)

    def extend(self) -> None:
        if not self._new:
            return
        owners, names = zip(*map(split_key, self._new), strict=True)
        self.owner = np.concatenate([self.owner, np.fromiter(map(self.advertiser, owners), np.int64)])
        self.by_owner = np.argsort(self.owner, kind="stable")
        self.names = pa.concat_arrays([self.names, pa.array(map(msgspec.json.encode, names), pa.binary())])
        self._keys, self._new = pa.concat_arrays([self._keys, pa.array(self._new, pa.binary())]), []
