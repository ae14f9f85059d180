"""Once the top is known, each record has a *cell*: its window, and its row of the answer or `other`."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel import limits
from kestrel.archive import _kernels
from kestrel.archive.series import Integers
from kestrel.breakdown.groups import Rows, joined_fields
from kestrel.breakdown.messages import Question
from kestrel.counting.columns import Columns
from kestrel.counting.text import INT32, Text
from kestrel.errors import Invalid
from kestrel.storage.store import FileStore

_MOST_UNLISTED = 500_000
_DIGITS = 4
"""A cell's key has so many bytes of seven bits, and so is text like any other key."""


class Cells:
    """They are numbered window by window. Each window has the listed rows, and then `other`."""

    def __init__(self, question: Question, listed: Rows) -> None:
        self._edges, self._keys = np.array(question.edges, np.int64), Text.from_arrow(listed.keys)
        self.width = len(listed.keys) + 1
        self._begin()

    def _begin(self) -> None:
        self._coder = _kernels.Coder()
        self._coder.add(self._keys, numbers := np.empty(self._keys.records, INT32))
        # Unlisted keys get higher numbers than all of these. The absent key has -1.
        self._rows = np.full(self.width + 1, self.width - 1, INT32)
        self._rows[numbers + 1] = np.arange(len(numbers))

    def of(self, events: Columns, fields: Sequence[Text]) -> NDArray[np.int32]:
        cells = np.zeros(len(events), INT32)
        if self.width > 1:
            self._coder.add(joined_fields(fields), cells)
            is_crowded = cells.max(initial=0) > self.width + _MOST_UNLISTED
            cells = self._rows.take(cells + 1, mode="clip")
            if is_crowded:
                self._begin()
        if len(self._edges) > 2:
            first, last = self._edges.searchsorted((events.span[0], events.span[1] - 1), "right") - 1
            windows = first if first == last else self._edges.searchsorted(events.minute, "right") - 1
            cells += (windows * self.width).astype(INT32)
        return cells


def as_keys(cells: NDArray[np.int32]) -> Text:
    spread = (cells & 0x7F) | (cells << 1 & 0x7F00) | (cells << 2 & 0x7F0000) | (cells << 3 & 0x7F000000)
    bounds = np.arange(0, _DIGITS * len(cells) + 1, _DIGITS, dtype=INT32)
    return Text(spread.astype("<i4", copy=False).tobytes(), bounds, 0, 1, len(cells))


def from_keys(keys: pa.Array) -> Integers:
    digits = np.frombuffer(b"".join(keys.to_pylist()), np.uint8).reshape(-1, _DIGITS)
    return np.asarray(digits @ (1 << 7 * np.arange(_DIGITS)))


def count_listed(store: FileStore, question: Question, listed: bytes) -> int:
    """Raises if they make too many cells."""
    check_size(question, rows := len(Rows.unpack(listed).keys))
    return rows


def check_size(question: Question, keys: int) -> None:
    """There are at least so many keys."""
    rows, windows = min(question.top, keys), len(question.edges) - 1
    if rows * windows > limits.NETWORK_ROWS:
        raise Invalid(
            f"{rows:,} rows in {windows:,} windows are over the limit of {limits.NETWORK_ROWS:,} counts; "
            f"ask for top={limits.NETWORK_ROWS // windows} or less, a shorter range or a longer step"
        )
