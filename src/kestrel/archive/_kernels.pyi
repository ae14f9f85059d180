"""The hot loops, built from `native/`. Arrays are contiguous, and an argument named `out` is written to.

A function raises `ValueError` if its data is malformed, and `TypeError` if its arrays do not fit each other.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.text import Mask, Text

_Bytes = bytes | memoryview
_Integers = NDArray[np.signedinteger[Any]]

def pack_uuids(text: Text, out: Any, packed: Mask, /) -> None: ...
def unpack_uuids(values: Any, offsets: Any, text: Any, /) -> None: ...
def pack_ips(text: Text, out: Any, packed: Mask, /) -> None: ...
def unpack_ips(values: Any, offsets: Any, text: Any, /) -> None: ...
def user_pairs(users: Text, cells: NDArray[np.int32], where: Mask, low: int, until: int, /) -> list[bytes]:
    """For each of 256 slices, the pairs of the selected records that have a user. Only [low, until) get any."""

def different_pairs(pairs: Any, /) -> bytes: ...
def join_texts(text: Text, ends: NDArray[np.int32], out: NDArray[np.uint8], /) -> None:
    """The records' texts end to end. `out` has the size of the text's data."""

class Coder:
    def add(self, text: Text, out: NDArray[np.int32], by_value: bool = False, /) -> None:
        """Number the distinct values from 0. An absent one gets -1.

        `by_value` looks each of the text's values up once, those that no record has too.
        """
    def values(self) -> tuple[int, bytes, bytes]:
        """How many there are, their bounds and their bytes."""

def read_struct(data: _Bytes, wanted: dict[int, Any] | None = None, /) -> tuple[dict[int, tuple[int, Any]], int]:
    """The Thrift struct at the start of the data, and its size."""

def read_runs(data: _Bytes, width: int, limit: int, out: NDArray[np.int32] | Mask, /) -> None:
    """Codes below `limit`, or flags if it is 0."""

def read_deltas(data: _Bytes, out: NDArray[np.int64], /) -> None: ...
def read_texts(data: _Bytes, count: int, /) -> tuple[bytes, bytes]: ...
def use_filter(
    pages: _Integers, bits: NDArray[np.uint16], filter: NDArray[np.uint8], found: NDArray[np.bool_] = ..., /
) -> None:
    """Sets each key's eight bits in its page of 2 KiB. If given `found`, it tests them instead."""

def narrow(values: _Integers, wide: bool, base: int, cuts: NDArray[np.int64], /) -> list[bytes]:
    """Each stretch less `base`, in the narrowest unsigned type that holds it, or as nothing if it is all zeros."""

def fill_buckets(
    names: list[str],
    first_key: int,
    page: tuple[int, int, bytes, int, bytes, list[bytes]],
    edges: NDArray[np.int64],
    first_bucket: int,
    buckets: list[dict[str, Any]],
    top: bool,
    /,
) -> int:
    """Add the rows of some keys under their names, or keep the highest if `top`. Gives how many entries are new.

    A row's bucket is `first_bucket` plus the edges up to its minute. If there is no such bucket, it is dropped.
    """
