"""What a block adds up to in each minute, over all its advertisers. Large blocks store this, and others are read."""

import msgspec
import numpy as np
from msgspec import Struct

from kestrel.archive.compression import zstd
from kestrel.archive.series import Integers, Series, in_space
from kestrel.counting.spaces import COUNT_NAMES, Space, split_space

_STORED = np.dtype("<i8")


class ByMinute:
    """`values[:, i]` belongs to `minutes[i]`. The minutes ascend."""

    def __init__(self, minutes: Integers, values: Integers) -> None:
        self.minutes, self.values = minutes, values

    @classmethod
    def of(cls, minute: Integers, values: Integers, combine: np.ufunc) -> "ByMinute":
        """The rows may come in any order. There must be some."""
        first = int(minute.min())
        if (span := int(minute.max()) - first + 1) > len(minute):
            minutes, place = np.unique(minute, return_inverse=True)
        else:
            minutes, place = np.arange(first, first + span), minute - first
        result = np.zeros((len(values), len(minutes)), np.int64)
        for total, column in zip(result, values, strict=True):
            if column.any():
                combine.at(total, place, column.astype(np.int64, copy=False))
        used = np.bincount(place, minlength=len(minutes)).nonzero()[0]
        return cls(minutes.take(used), result.take(used, axis=1))

    def plus(self, other: "ByMinute | None", combine: np.ufunc) -> "ByMinute":
        if other is None:
            return self
        return self.of(np.append(self.minutes, other.minutes), np.hstack([self.values, other.values]), combine)

    def pack(self) -> bytes:
        return np.vstack([self.minutes, self.values]).astype(_STORED).tobytes()

    @classmethod
    def unpack(cls, data: bytes, width: int) -> "ByMinute":
        rows = np.frombuffer(data, _STORED).reshape(1 + width, -1)
        return cls(rows[0], rows[1:])


class _Stored(Struct, array_like=True):
    counts: dict[bytes, bytes]
    """By the prefix of each space."""
    versions: bytes


class Overall:
    def __init__(self) -> None:
        self.counts: dict[Space, ByMinute] = {}
        """Of the spaces of campaigns."""
        self.versions: ByMinute | None = None
        """Of the minutes with marks: the highest version. In a stored one, 0 stands for the block's own."""

    def add_counts(self, piece: Series) -> None:
        for space in piece.spaces():
            if not space.view and len(rows := piece.within(in_space(space))):
                self.counts[space] = ByMinute.of(rows.minute, rows.values, np.add).plus(self.counts.get(space), np.add)

    def add_marks(self, piece: Series) -> None:
        self.versions = ByMinute.of(piece.minute, piece.values[:1], np.maximum).plus(self.versions, np.maximum)

    @property
    def size(self) -> int:
        return sum(2 * each.values.nbytes for each in (*self.counts.values(), self.versions) if each)

    def pack(self) -> tuple[bytes, int]:
        """Also gives its size before compression."""
        counts = {space.prefix: each.pack() for space, each in self.counts.items()}
        raw = msgspec.msgpack.encode(_Stored(counts, self.versions.pack() if self.versions else b""))
        return zstd.compress(raw), len(raw)

    @classmethod
    def unpack(cls, data: bytes, size: int, own_version: int) -> "Overall":
        stored, overall = msgspec.msgpack.decode(zstd.decompress(data, size), type=_Stored), cls()
        for prefix, each in stored.counts.items():
            overall.counts[split_space(prefix)[0]] = ByMinute.unpack(each, len(COUNT_NAMES))
        if stored.versions:
            marks = ByMinute.unpack(stored.versions, 1)
            overall.versions = ByMinute(marks.minutes, np.where(marks.values, marks.values, own_version))
        return overall
