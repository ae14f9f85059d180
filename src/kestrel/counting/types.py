"""The types of event that a cluster has added to impressions and clicks."""

import re
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel.counting.text import Mask, Text
from kestrel.settings import Change

CLICK = "click"
BUILT_IN_TYPES = "impression", CLICK
MOST_ADDED_TYPES = 14
TYPE_BYTES = 32
TYPE_NAME = re.compile(rf"[a-z][a-z0-9_]{{0,{TYPE_BYTES - 1}}}")


def all_types(change: Change | None) -> tuple[str, ...]:
    """Those of a cluster whose settings were last changed so."""
    return *BUILT_IN_TYPES, *((change and change.types) or ())


class Types(NamedTuple):
    """The types of some records. The numbers mean nothing outside this object, so only names are ever stored."""

    added: Sequence[str]
    numbers: NDArray[np.uint8]
    """Each record's place in `names`."""

    @classmethod
    def of(cls, added: Sequence[str], numbers: NDArray[np.uint8]) -> "Types | None":
        """None if all the records are impressions or clicks."""
        return cls(added, numbers) if added and numbers.max(initial=0) >= len(BUILT_IN_TYPES) else None

    @classmethod
    def from_arrow(cls, column: pa.Array) -> "Types | None":
        coded = column if pa.types.is_dictionary(column.type) else column.dictionary_encode()
        found = coded.dictionary.to_pylist()
        added = sorted({*found} - {*BUILT_IN_TYPES})
        return cls.of(added, numbers_among(added, found).take(coded.indices.to_numpy())) if added else None

    @property
    def names(self) -> tuple[str, ...]:
        return *BUILT_IN_TYPES, *self.added

    @property
    def is_added(self) -> Mask:
        return self.numbers >= len(BUILT_IN_TYPES)

    @property
    def text(self) -> Text:
        return Text.from_arrow(pa.array(self.names)).take(self.numbers.astype(np.int32))

    def take(self, records: NDArray[np.int32]) -> "Types | None":
        return Types.of(self.added, self.numbers.take(records))

    def renumbered(self, added: list[str]) -> NDArray[np.uint8]:
        """The numbers under another list of added types. Names that the list lacks are appended to it."""
        added += [name for name in self.added if name not in added]
        return numbers_among(added, self.names).take(self.numbers)


def numbers_among(added: Sequence[str], names: Sequence[str]) -> NDArray[np.uint8]:
    return np.array([*map([*BUILT_IN_TYPES, *added].index, names)], np.uint8)
