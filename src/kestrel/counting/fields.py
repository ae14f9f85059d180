"""Reads the fields that an epoch's sums and views name."""

from collections.abc import Iterable
from functools import lru_cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.counting import _native
from kestrel.counting.columns import Columns
from kestrel.counting.epoch import Epoch, Summed, places_of, summed_field
from kestrel.counting.text import INT64, Mask, Text
from kestrel.counting.types import Types
from kestrel.limits import NAME_BYTES

_COLUMNS = ("advertiser", "campaign", "publisher", "server")
"""The fields of a view that events keep apart from `extra`, besides `type`."""


class NamedFields:
    """Parsing `extra` costs more than counting does, so it is done once for all the fields."""

    def __init__(self, columns: Columns, epoch: Epoch) -> None:
        self.types = columns.types or Types((), columns.click.view(np.uint8))
        viewed = dict.fromkeys(field for fields in epoch.views.values() for field in fields)
        self._keys = {field: columns.text(field) for field in _COLUMNS if field in viewed}
        self._keys |= {"type": self.types.text} if "type" in viewed else {}
        further = [field for field in viewed if field not in self._keys]
        summed = [*dict.fromkeys(map(summed_field, epoch.sums.values()))]
        texts = []
        if names := (*further, *summed):
            bounds, data = _native.read_members(columns.text("extra"), _as_text(names), len(further))
            texts = [Text(data, bounds, at, len(names), len(columns)) for at in range(len(names))]
        self._keys.update(zip(further, texts, strict=False))
        self._amounts = dict(zip(summed, texts[len(further) :], strict=True))

    def amounts(self, summed: Summed, where: Mask) -> NDArray[np.int64]:
        """The values of a summed field, in billionths. -1 stands for a missing one. Records not selected have 0."""
        amounts = np.empty(len(where), INT64)
        _native.read_amounts(self._amounts[summed_field(summed)], places_of(summed), where, amounts)
        return amounts

    def keys(self, fields: Iterable[str]) -> Text:
        """Each record's key in a view."""
        bounds, data = _native.view_keys(*map(self._keys.__getitem__, fields))
        return Text(data, bounds, 0, 1, len(self.types.numbers))


def further_keys(columns: Columns, names: tuple[str, ...]) -> dict[str, Text]:
    """Fields that aren't Kestrel's own, each as a view's key would have it."""
    bounds, data = _native.read_members(columns.text("extra"), _as_text(names), len(names))
    texts = {name: Text(data, bounds, at, len(names), len(columns)) for at, name in enumerate(names)}
    too_long = {name: text.lengths() > NAME_BYTES for name, text in texts.items()}
    return {name: text.without(too_long[name]) if too_long[name].any() else text for name, text in texts.items()}


def sum_texts(billionths: pa.Array) -> pa.Array:
    """`figures.sum_text` of each whole number, none of them negative."""
    digits = pc.ascii_lpad(billionths.cast(pa.string()), 10, "0")
    return pc.replace_substring_regex(pc.binary_replace_slice(digits, -9, -9, "."), "0{1,3}$", "")


@lru_cache(maxsize=16)
def _as_text(names: tuple[str, ...]) -> Text:
    return Text.from_arrow(pa.array(names))
