"""What passes between the stages of an import. Every row keeps the number of its line in the file."""

import unicodedata
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import lru_cache

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

Mask = NDArray[np.bool_]
Integers = NDArray[np.int64]


@dataclass(frozen=True)
class Reject:
    line: int
    reason: str
    content: str


@dataclass
class Rows:
    lines: Integers
    columns: dict[str, pa.Array]
    rejects: list[Reject] = field(default_factory=list)
    rest: pa.Array | None = None
    """For each row, more members for its JSON object, each after a comma."""


@dataclass
class Events:
    lines: Integers
    json: pa.Array
    """One object and its line end for each event, without nulls."""
    rejects: list[Reject] = field(default_factory=list)

    def since(self, line: int) -> "Events":
        keep = self.lines >= line
        rejects = [reject for reject in self.rejects if reject.line >= line]
        return (
            self
            if keep.all() and rejects == self.rejects
            else Events(self.lines[keep], self.json.filter(keep), rejects)
        )

    def bodies(self, size: int) -> Iterator[tuple[bytes, Integers]]:
        """NDJSON of at most `size` bytes, or of one event, with its events' line numbers."""
        offsets, data = layout_of(self.json)
        start = 0
        while start < len(self.lines):
            end = max(start + 1, int(np.searchsorted(offsets, offsets[start] + size, side="right")) - 1)
            yield data[offsets[start] : offsets[end]].tobytes(), self.lines[start:end]
            start = end


class Faults:
    """The first thing wrong with each row that has anything wrong."""

    def __init__(self) -> None:
        self.reasons: dict[int, str] = {}

    def add(self, rows: Mask, reason: Callable[[int], str]) -> None:
        for index in np.flatnonzero(rows).tolist():
            if index not in self.reasons:
                self.reasons[index] = reason(index)


def layout_of(text: pa.Array) -> tuple[NDArray[np.int32], NDArray[np.uint8]]:
    """A string array's offsets and bytes, without copying."""
    if not len(text):
        return np.zeros(1, np.int32), np.zeros(0, np.uint8)
    _, offsets, data = text.buffers()
    return np.frombuffer(offsets, np.int32, len(text) + 1, text.offset * 4), np.frombuffer(data or b"", np.uint8)


def mask_of(flags: pa.Array) -> Mask:
    """Null counts as false."""
    mask: Mask = flags.fill_null(False).to_numpy(zero_copy_only=False)
    return mask


@lru_cache(maxsize=4096)
def column_key(name: str) -> str:
    """What two spellings of one column's name share: ` User Agent` is `user_agent`, and `3` is `column_3`."""
    key = "_".join(unicodedata.normalize("NFKC", name).replace("\ufeff", "").casefold().replace("-", " ").split())
    return f"column_{key}" if key.isdecimal() else key


def shown(value: object) -> str:
    """A value from a file, fit for a message."""
    text = str(value)
    return repr(text if len(text) <= 60 else text[:60] + "…")
