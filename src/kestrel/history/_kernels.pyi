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

class Coder:
    def add(self, text: Text, out: NDArray[np.int32], /) -> None:
        """Number the distinct values from 0. An absent one gets -1."""
    def values(self) -> tuple[int, bytes, bytes]:
        """How many there are, their bounds and their bytes."""

def renumber(out: NDArray[np.int32], values: int, /) -> bytes:
    """Drop the values that the codes in `out` don't use. Gives the old numbers of the rest, in 32 bits."""

def read_struct(data: _Bytes, wanted: dict[int, Any] | None = None, /) -> tuple[dict[int, tuple[int, Any]], int]:
    """The Thrift struct at the start of the data, and its size."""

def read_runs(data: _Bytes, width: int, limit: int, out: NDArray[np.int32] | Mask, /) -> None:
    """Codes below `limit`, or flags if it is 0."""

def read_deltas(data: _Bytes, out: NDArray[np.int64], /) -> None: ...
def read_texts(data: _Bytes, count: int, /) -> tuple[bytes, bytes]: ...
def read_streams(data: _Bytes, out: NDArray[np.uint32], /) -> None: ...
def combine_runs(
    key: _Integers, minute: _Integers, values: _Integers, columns: int, wide: bool, step: int, most: int, top: bool, /
) -> bytearray | None:
    """A row for each run of one key and window: all keys, all minutes, then each value's sums, or highest if `top`."""

def narrow(values: _Integers, wide: bool, base: int, cuts: NDArray[np.int64], /) -> list[bytes]:
    """Each stretch less `base`, in the narrowest unsigned type that holds it, or as nothing if it is all zeros."""

def order_by(values: NDArray[np.int64], limit: int, out: NDArray[np.int64], /) -> None:
    """A stable argsort of values from 0 to below `limit`."""

def plan_moves(rows: NDArray[np.int64], records: int, out: NDArray[np.uint32], /) -> None:
    """For taking some distinct rows. A move is a row and its place among them, and the moves ascend."""

def move_values(values: NDArray[Any], width: int, moves: NDArray[np.uint32], out: NDArray[Any], /) -> None: ...
def move_texts(text: Text, moves: NDArray[np.uint32], bounds: NDArray[np.int32], /) -> bytes:
    """Writes the moved column's bounds, and gives its bytes."""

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

def set_bits(starts: _Integers, bits: NDArray[np.uint16], out: NDArray[np.uint8], /) -> None:
    """Set eight bits for each start, counted from that byte."""
