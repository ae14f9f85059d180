"""Request bodies to packed batches of events, one for each partition."""

import re
import struct
import sys
from collections.abc import Callable, Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from kestrel import limits
from kestrel.counting import _native
from kestrel.counting.batches import TEXT_FIELDS, frame, frame_extras, frame_types, scan_rows
from kestrel.counting.columns import Columns
from kestrel.counting.routing import Logs
from kestrel.counting.text import INT64, UINT32
from kestrel.counting.types import TYPE_BYTES, Types
from kestrel.errors import Invalid
from kestrel.names import partition_of as partition_of
from kestrel.settings import MINUTE_MS

Body = bytes | bytearray | memoryview

_BYTE_ORDER_MARK = b"\xef\xbb\xbf"
_UTF_16 = "the body is UTF-16; encode it as UTF-8"
_OTHER_OPENINGS = {
    b"\xff\xfe": _UTF_16,
    b"\xfe\xff": _UTF_16,
    b"\x1f\x8b": "the body is gzipped; say so with the header Content-Encoding: gzip",
    b"\x28\xb5": "the body is compressed; say so with the header Content-Encoding: zstd",
}
_LINES = re.compile(rb"\s*+(?:\Z|(?!\[|\{[ \t\r]*+\n)[^\n]*+\s++\S)")
"""No line, or several of which the first opens neither an array nor an indented object."""
_HIGH, _LOW = r"\\u[dD][89abAB]..", r"\\u[dD][c-fC-F].."
_HALF_A_PAIR = re.compile(f"{_HIGH}(?!{_LOW})|{_LOW}(?<!{_HIGH}{_LOW})")


class Malformed(Invalid):
    status = 400
    title = "Bad request"


def without_half_pairs(json: str) -> str:
    """The JSON with U+FFFD for each escape that is half a surrogate pair."""
    # An escaped backslash is hidden meanwhile, behind a character that decoded text never holds.
    return _HALF_A_PAIR.sub("\ufffd", json.replace("\\\\", "\udfff")).replace("\udfff", "\\\\")


def _mended(body: Body, flawed: bytes) -> bytes:
    """The body with U+FFFD for whatever is not Unicode in the flawed events."""
    pieces: list[Body] = []
    done = 0
    for start_from_end, end_from_end in struct.iter_unpack("nn", flawed):
        start, end = len(body) - start_from_end, len(body) - end_from_end
        pieces += body[done:start], without_half_pairs(str(body[start:end], "utf-8", "replace")).encode()
        done = end
    return b"".join([*pieces, body[done:]])


def _without_mark(body: Body) -> Body:
    return memoryview(body)[3:] if body[:3] == _BYTE_ORDER_MARK else body


def count_lines(body: Body) -> int:
    """How many events an NDJSON body has, without decoding them."""
    return _native.count_lines(body)


class Chunk(Struct, frozen=True, gc=False):
    """One partition's rows, in the order they were added. The rows of several chunks concatenate as plain bytes."""

    partition: int
    rows: bytes
    size: int
    """Their `unpacked_size`."""
    count: int
    min_time: int
    max_time: int
    places: bytes

    @property
    def ordinals(self) -> NDArray[np.uint32]:
        """Each row's index among all the events added since the last drain, rejected ones included."""
        return np.frombuffer(self.places, UINT32)


class Router:
    """Collects the valid events of many bodies. It is for one thread at a time; large bodies let others run."""

    def __init__(
        self,
        partitions: int,
        added_types: Callable[[], Sequence[str]] = tuple,
    ) -> None:
        """`added_types` is asked before each body, and should return the same object for as long as they hold."""
        self._added_types, self._added = added_types, list[str]()
        self._unspread = Logs(partitions, {})
        self._admitted: Sequence[str] = ()
        self._router = _native.Router(
            partitions, limits.EVENT_BYTES, limits.EVENT_NESTING, limits.NAME_BYTES, limits.EVENTS_IN_BODY
        )

    def add(self, body: Body, array: bool) -> tuple[int, list[tuple[int, str]]]:
        """Decode NDJSON or, with `array`, also a JSON array or one object on any number of lines.

        Returns the number of events, and (index, reason) for each rejected one. Raises `Invalid`, having added
        nothing, if the body as a whole can't be read.
        """
        if (types := self._added_types()) is not self._admitted:
            self._admit(types)
        if body and body[0] not in b"{[":
            if problem := _OTHER_OPENINGS.get(bytes(body[:2])):
                raise Invalid(problem)
            body = _without_mark(body)
        while True:
            try:
                events, rejected, flawed = self._router.add(body, array)
            except ValueError as error:
                is_malformed = "not valid JSON" in str(error)
                if not (is_malformed and array and _LINES.match(body)):
                    raise (Malformed if is_malformed else Invalid)(str(error)) from None
                array = False
                continue
            if not flawed:
                return events, rejected
            body = _mended(body, flawed)

    def lend(self) -> object:
        """For native code that adds bodies by `native/lines.h`. Until it drops the result, the other methods raise."""
        if (types := self._added_types()) is not self._admitted:
            self._admit(types)
        return self._router.lend()

    def _admit(self, types: Sequence[str]) -> None:
        """Rows that wait to be drained have their types' numbers already, so the list only grows."""
        added = [*dict.fromkeys([*self._added, *types])]
        self._router.admit(b"".join(struct.pack(f"{1 + TYPE_BYTES}p", name.encode()) for name in added))
        self._added, self._admitted = added, types

    def drain(
        self, max_bytes: int = sys.maxsize, first_bytes: dict[int, int] | None = None, logs: Logs | None = None
    ) -> list[Chunk]:
        """By log. One whose `size` would be over `max_bytes` gets several chunks, in order.

        `first_bytes` may give some partitions another limit for their first chunk. A chunk has at least one row.
        """
        logs = logs or self._unspread
        by_index = {logs.indexes[log]: size for log, size in (first_bytes or {}).items() if log in logs.indexes}
        chunks, packed = [], self._router.pack(max_bytes, by_index, logs.firsts, frame_extras)
        for index, body, plain, size, count, earliest, latest, places, types, extras in packed:
            rows = extras + frame(body, plain, count, size)
            if self._added:
                rows = frame_types(self._added, types) + rows
            chunks.append(Chunk(logs.numbers[index], rows, size, count, earliest, latest, places))
        return chunks

    def drain_columns(self) -> tuple[Columns, NDArray[np.uint32]]:
        """All partitions' events and their ordinals, for a caller that only looks at them."""
        rows, placements = self._router.drain()
        texts, times, types = scan_rows(rows)[0]
        time, by_name = np.frombuffer(times, INT64), dict(zip(TEXT_FIELDS, texts, strict=True))
        numbers = np.frombuffer(types, np.uint8)
        columns = Columns(time, time // MINUTE_MS, numbers == 1, by_name.__getitem__)
        columns.types = Types.of(self._added, numbers)
        return columns, np.frombuffer(placements, UINT32)[::3]
