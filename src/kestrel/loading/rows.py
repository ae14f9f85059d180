"""What passes between the stages of an import. Every row keeps the number of its line in the file."""

import re
import unicodedata
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import count

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike, NDArray

from kestrel.limits import EVENTS_IN_BODY, KIB
from kestrel.loading.decoded import Decoded, decode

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
    ids: pa.Array | None = None
    """If they are made from the file and row."""
    paths: Collection[str] = ()
    """The columns that are not the file's own, but parts of them that flags name."""
    decoders: dict[str, Callable[[str], str]] = field(default_factory=dict)
    """For the fields that the format escapes. Any other, such as an id, has the same cells as written."""
    flaws: dict[int, str] = field(default_factory=dict)
    """By line, a reason to reject the row that may not have held earlier. A source that has taken the row keeps it."""
    header: Sequence[str] = ()
    """A text table's names, as it spells them."""
    numeric: dict[str, Mask] = field(default_factory=dict)
    """By a column's key, the rows in which the format has a number and not text. A number's point is decimal."""

    @property
    def names(self) -> dict[str, str]:
        """Each column's name in an event. One without a name, or with an earlier one's, goes by its number."""
        names = dict(zip(self.columns, self.columns, strict=True))
        written, used = [name.replace("\ufeff", "") for name in self.header], {""}
        for key, name in zip(distinct_keys(self.header), written, strict=True):
            if name in used:
                name = next(each for more in count() if (each := key + "_" * more) not in written)
            names[key] = name
            used.add(name)
        return names

    def column(self, name: str) -> pa.Array | None:
        """The exact spelling wins."""
        named = {own: self.columns[key] for key, own in self.names.items() if key in self.columns}
        return named.get(name, {column_key(key): each for key, each in self.columns.items()}.get(column_key(name)))

    @classmethod
    def of_cells(
        cls, lines: ArrayLike, names: Sequence[str], rows: Sequence[Sequence[str | None]], rejects: list[Reject]
    ) -> "Rows":
        columns = zip(names, zip(*rows, strict=True), strict=False)
        return cls(np.array(lines, np.int64), {name: pa.array(cells, pa.string()) for name, cells in columns}, rejects)


@dataclass(eq=False)
class Events:
    lines: Integers
    json: pa.Array
    """One object and its line end for each event, without nulls."""
    rejects: list[Reject] = field(default_factory=list)
    ids: pa.Array | None = None
    """As in `Rows`, until the events are mapped."""
    numeric: dict[str, Mask] = field(default_factory=dict)
    """As in `Rows`, for the fields that mapping has turned into text."""
    _decoded: Decoded | None = field(default=None, init=False)
    """Without added types."""

    def decoded(self, added_types: Sequence[str] | None = ()) -> Decoded:
        offsets, text = layout_of(self.json)
        self._decoded = self._decoded or decode(text.data, offsets)
        return decode(text.data, offsets, added_types) if added_types and self._decoded.reasons else self._decoded

    def without(self, reasons: dict[int, str]) -> "Events":
        """Rejects the events at these indexes."""
        if not reasons:
            return self
        keep = np.ones(len(self.lines), np.bool_)
        keep[list(reasons)] = False
        rejects = [Reject(int(self.lines[at]), why, self.json[at].as_py().rstrip("\n")) for at, why in reasons.items()]
        rejects = sorted(self.rejects + rejects, key=lambda reject: reject.line)
        numeric = {name: rows[keep] for name, rows in self.numeric.items()}
        return Events(self.lines[keep], self.json.filter(keep), rejects, numeric=numeric)

    def batches(self, size: int, start: int = 0) -> Iterator[slice]:
        """Runs of at most `size` bytes, or of one event."""
        offsets, _ = layout_of(self.json)
        while start < len(self.lines):
            end = max(start + 1, int(np.searchsorted(offsets, offsets[start] + size, side="right")) - 1)
            yield slice(start, start := min(end, start + EVENTS_IN_BODY))


class Faults:
    """The first thing wrong with each row that has anything wrong."""

    def __init__(self) -> None:
        self.reasons: dict[int, str] = {}

    def add(self, rows: Mask, reason: str | Callable[[int], str]) -> None:
        for index in np.flatnonzero(rows).tolist():
            if index not in self.reasons:
                self.reasons[index] = reason if isinstance(reason, str) else reason(index)

    def by(self, numbers: Integers) -> dict[int, str]:
        """The reasons, with these numbers in place of the rows' indexes."""
        return {int(numbers[row]): reason for row, reason in self.reasons.items()}


def layout_of(text: pa.Array) -> tuple[NDArray[np.int32], NDArray[np.uint8]]:
    """A string array's offsets and bytes, without copying."""
    if not len(text):
        return np.zeros(1, np.int32), np.zeros(0, np.uint8)
    _, offsets, data = text.buffers()
    return np.frombuffer(offsets, np.int32, len(text) + 1, text.offset * 4), np.frombuffer(data or b"", np.uint8)


def view_of(text: pa.Array) -> memoryview:
    """Its values without anything between them."""
    offsets, data = layout_of(text)
    return data[offsets[0] : offsets[-1]].data


def bytes_of(text: pa.Array) -> bytes:
    """Searching these for a byte is far quicker than searching each value."""
    return bytes(view_of(text))


def lines_of(text: bytes) -> pa.Array:
    """The lines of UTF-8 text, each with its line end, without copying."""
    data, step = np.frombuffer(text, np.uint8), 128 * KIB  # The flags of one step stay in the processor's cache.
    ends = (np.flatnonzero(data[at : at + step] == ord("\n")) + at + 1 for at in range(0, len(data), step))
    offsets = np.concatenate([[0], *ends]).astype(np.int32)
    return pa.StringArray.from_buffers(len(offsets) - 1, pa.py_buffer(offsets), pa.py_buffer(text))


def mask_of(flags: pa.Array) -> Mask:
    """Null counts as false."""
    mask: Mask = (flags.fill_null(False) if flags.null_count else flags).to_numpy(zero_copy_only=False)
    return mask


@lru_cache(maxsize=4096)
def column_key(name: str) -> str:
    """What two spellings of one column's name share: ` User Agent` is `user_agent`, and `3` is `column_3`."""
    key = "_".join(unicodedata.normalize("NFKC", name).replace("\ufeff", "").casefold().replace("-", " ").split())
    return f"column_{key}" if key.isdecimal() else key


def measure_key(name: str) -> str:
    """The same for a field of a sum or view, whatever its case and unit: `Win Price (EUR)` is `winPrice`."""
    return re.sub(r"\(.*\)|\[.*\]|[\W_]", "", key := column_key(name)) or key


def distinct_keys(names: Sequence[str]) -> list[str]:
    """A column without a name, or with an earlier one's, goes by its number."""
    keys: dict[str, None] = {}
    for number, name in enumerate(names, 1):
        key = column_key(name or str(number))
        keys[f"{key}_{number}" if key in keys else key] = None
    return list(keys)


def shown(value: object) -> str:
    """A value from a file, fit for a message."""
    text = str(value)
    return repr(text if len(text) <= 60 else text[:60] + "…")
