"""A column of text that native code reads in place, whether it lies in event rows or in Arrow buffers."""

from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel.counting import _native

Mask = NDArray[np.bool_]
Keys = NDArray[np.uint64]
"""One 128-bit hash for each record, with shape (records, 2)."""

# NumPy takes these faster than the types that they stand for, which counts in a batch of 50 events.
BOOL, UINT8, INT32 = np.dtype(np.bool_), np.dtype(np.uint8), np.dtype(np.int32)
UINT32, INT64, UINT64 = np.dtype(np.uint32), np.dtype(np.int64), np.dtype(np.uint64)


def utf8(text: str) -> bytes:
    """Never fails: a name that is not valid Unicode just equals no event's."""
    return text.encode("utf-8", "surrogatepass")


class Text(NamedTuple):
    """Value `i` is `data[bounds[at] : bounds[at + 1]]`, where `at = first + i * stride`. Empty means absent."""

    data: Any
    bounds: Any
    first: int
    stride: int
    values: int
    codes: NDArray[np.int32] | None = None
    """Each record's value, or -1 if it is absent. None: record `i` has value `i`."""

    @classmethod
    def from_arrow(cls, array: pa.Array) -> "Text":
        if pa.types.is_dictionary(array.type):
            codes = array.indices if array.type.index_type == pa.int32() else array.indices.cast(pa.int32())
            codes = codes.fill_null(-1) if codes.null_count else codes
            return cls.from_arrow(array.dictionary)._replace(codes=codes.to_numpy())
        array = array if array.type in (pa.string(), pa.binary()) else array.cast(pa.string())
        array = array.fill_null("") if array.null_count else array
        _, bounds, data = array.buffers()
        return cls(data or b"", bounds or b"", array.offset, 1, len(array))

    @property
    def records(self) -> int:
        return self.values if self.codes is None else len(self.codes)

    def take(self, indexes: NDArray[np.int32]) -> "Text":
        data, bounds, first, stride, values, codes = self
        return Text(data, bounds, first, stride, values, indexes if codes is None else codes.take(indexes))

    def size_of(self, records: NDArray[np.int64]) -> int:
        """The bytes of these records' values."""
        values = records if self.codes is None else self.codes.take(records)
        bounds, at = np.frombuffer(self.bounds, INT32), self.first + self.stride * values[values >= 0]
        return int(np.add.reduce(bounds.take(at + 1) - bounds.take(at)))

    def without(self, absent: Mask) -> "Text":
        codes = np.arange(self.values, dtype=INT32) if self.codes is None else self.codes
        return self._replace(codes=np.where(absent, np.int32(-1), codes))

    def lengths(self) -> NDArray[np.int32]:
        """Of each record's value, in bytes."""
        bounds = np.frombuffer(self.bounds, INT32)[self.first :] if self.values else np.zeros(1, INT32)
        own = bounds[1 :: self.stride][: self.values] - bounds[:: self.stride][: self.values]
        return own if self.codes is None else np.append(own, np.int32(0)).take(self.codes)

    def member(self, name: str) -> "Text":
        """Of JSON objects: the member `name`. A string is unescaped, and any other value stays JSON text."""
        bounds, data = _native.member(self, utf8(name))
        return Text(data, bounds, 0, 1, self.records)

    def split(self, arrays: bool) -> tuple[NDArray[np.int32], "Text", "Text"]:
        """Of JSON objects: how many members each has, and all their names and values, as JSON.

        With `arrays`, an array's items are members without names. A record that is anything else has -1 members.
        """
        counts, bounds = _native.split(self, arrays)
        members = len(bounds) // (4 * UINT32.itemsize)
        names, values = (Text(self.data, bounds, first, 4, members) for first in (0, 2))
        return np.frombuffer(counts, INT32), names, values

    def to_arrow(self) -> pa.Array:
        valid, bounds, data, absent = _native.gather(self)
        buffers = [pa.py_buffer(valid) if absent else None, pa.py_buffer(bounds), pa.py_buffer(data)]
        return pa.Array.from_buffers(pa.string(), self.records, buffers, absent)


def hash_keys(*texts: Text, flag: Mask | None = None, salt: bytes = b"") -> Keys:
    """Hash each record's values together. The result is the same in every process and every release.

    A salt adds each word of the first value's own key, times the salt's word.
    """
    keys = np.empty((texts[0].records, 2), UINT64)
    _native.hash_keys(texts, flag, salt, keys)
    return keys
