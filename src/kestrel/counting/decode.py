"""Request bodies to event rows, grouped by partition. `native/row.h` describes a row."""

import sys
from operator import itemgetter

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from kestrel import limits
from kestrel.counting import _native
from kestrel.counting.text import UINT32, utf8
from kestrel.errors import Invalid


def partition_of(advertiser: str, partitions: int) -> int:
    return _native.partition_of(utf8(advertiser), partitions)


def count_lines(body: bytes | bytearray | memoryview) -> int:
    """How many events an NDJSON body has, without decoding them."""
    return _native.count_lines(body)


class Chunk(Struct, frozen=True, gc=False):
    """One partition's rows, in the order they were added. The rows of several chunks concatenate as plain bytes."""

    partition: int
    rows: bytes
    count: int
    min_time: int
    max_time: int
    ordinals: NDArray[np.uint32]
    """Each row's index among all the events added since the last drain, rejected ones included."""


class Router:
    """Collects the valid events of many bodies. It is for one thread at a time; large bodies let others run."""

    def __init__(self, partitions: int) -> None:
        self._router = _native.Router(
            partitions, limits.EVENT_BYTES, limits.EVENT_NESTING, limits.NAME_BYTES, limits.EVENTS_IN_BODY
        )

    def add(self, body: bytes | bytearray | memoryview, array: bool) -> tuple[int, list[tuple[int, str]]]:
        """Decode NDJSON, or a JSON array. Returns the number of events, and (index, reason) for each rejected one.

        Raises `Invalid`, having added nothing, if the body as a whole can't be read.
        """
        try:
            return self._router.add(body, array)
        except ValueError as error:
            raise Invalid(str(error)) from None

    def drain(self, max_bytes: int = sys.maxsize) -> list[Chunk]:
        """By partition. One with more than `max_bytes` of rows gets several chunks, in order."""
        return [
            Chunk(partition, rows, len(ordinals) // 4, min_time, max_time, np.frombuffer(ordinals, UINT32))
            for partition, rows, min_time, max_time, ordinals in sorted(
                self._router.drain(max_bytes), key=itemgetter(0)
            )
        ]
