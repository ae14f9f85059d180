"""Records on their way into an archive: in its compact columns, so that reordering them moves few bytes."""

from collections import defaultdict
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.counting.columns import Columns
from kestrel.counting.definition import id_keys
from kestrel.counting.text import Keys, Mask
from kestrel.history import _kernels, schema
from kestrel.history.series import Integers, rank_texts
from kestrel.settings import MINUTE_MS

_TYPES = pa.array(["impression", "click"])
_CODED = [name for name in schema.DICTIONARIES if name != "type"]
_PLAIN = ("user", "extra")


class Packer:
    """Takes records a batch at a time, while each batch is still in the processor's cache."""

    def __init__(self) -> None:
        self._coders = {name: _kernels.Coder() for name in _CODED}
        self._numbers: dict[str, list[NDArray[Any]]] = defaultdict(list)
        self._arrays: dict[str, list[pa.Array]] = defaultdict(list)

    def add(self, columns: Columns, position: Integers) -> None:
        if not len(columns):
            return
        numbers = {"time": columns.time, "click": columns.click, "position": position, "keys": id_keys(columns)}
        for name, coder in self._coders.items():
            coder.add(columns.text(name), codes := np.empty(len(columns), np.int32))
            numbers[name] = codes
        for name, values in numbers.items():
            self._numbers[name].append(values)
        for field, packing in schema.PACKED.items():
            for name, array in packing.pack(columns.text(field)).items():
                self._arrays[name].append(array)
        for name in _PLAIN:
            text = columns.text(name)
            self._arrays[name].append(text.to_arrow() if text.present().any() else pa.nulls(len(columns), pa.string()))

    def finish(self) -> "Records | None":
        """None if there are no records. Call it once."""
        if not self._numbers:
            return None
        numbers = {name: np.concatenate(self._numbers.pop(name)) for name in list(self._numbers)}
        arrays = {name: _joined(self._arrays.pop(name)) for name in list(self._arrays)}
        dictionaries = {}
        for name, coder in self._coders.items():
            count, *buffers = coder.values()
            dictionaries[name] = pa.Array.from_buffers(pa.string(), count, [None, *map(pa.py_buffer, buffers)])
        return Records(numbers, arrays, dictionaries)


class Records:
    def __init__(
        self, numbers: dict[str, NDArray[Any]], arrays: dict[str, pa.Array | None], dictionaries: dict[str, pa.Array]
    ) -> None:
        """An array is None if it holds only nulls. A column with a dictionary has its codes among the numbers."""
        self._numbers, self._arrays, self._dictionaries = numbers, arrays, dictionaries
        self.keys: Keys = numbers["keys"]
        self.click: Mask = numbers["click"]
        self.position: Integers = numbers["position"]
        self.duplicate: Mask = np.zeros(len(self), np.bool_)
        """For the caller to fill in."""
        self.minute: Integers = numbers["time"] // MINUTE_MS
        self.advertisers, self.advertiser = rank_texts(self._column("advertiser", slice(None)))
        held = [*filter(None, arrays.values()), *dictionaries.values(), *(numbers[name] for name in ("time", *_CODED))]
        self.size: int = sum(each.nbytes for each in held)

    def __len__(self) -> int:
        return len(self.position)

    def stored(self, rows: Integers) -> pa.Table:
        """Some of the records, as the archive stores them."""
        columns = {name: self._column(name, rows) for name in ("position", "time", *self._arrays, *_CODED)}
        columns["type"] = pa.DictionaryArray.from_arrays(self.click.take(rows).astype(np.int32), _TYPES, safe=False)
        columns["duplicate"] = pa.array(self.duplicate.take(rows))
        return pa.table([columns[name] for name in schema.SCHEMA.names], schema=schema.SCHEMA)

    def columns(self, rows: Integers | slice) -> Columns:
        """Some of the records, for the definition. A field is gathered only if it is asked for."""
        fields = schema.Fields(lambda name: self._column(name, rows))
        return fields.columns(lambda: self._numbers["time"][rows], self.minute[rows], self.click[rows])

    def _column(self, name: str, rows: Integers | slice) -> pa.Array:
        """A slice copies nothing."""
        if name in self._arrays:
            if (array := self._arrays[name]) is None:
                count = len(range(len(self))[rows] if isinstance(rows, slice) else rows)
                return pa.nulls(count, schema.SCHEMA.field(name).type)
            return array[rows] if isinstance(rows, slice) else pc.take(array, rows, boundscheck=False)
        numbers = self._numbers[name][rows] if isinstance(rows, slice) else self._numbers[name].take(rows)
        if (dictionary := self._dictionaries.get(name)) is None:
            return pa.array(numbers)
        if not isinstance(rows, slice):
            # Parquet stores a whole dictionary in every row group, so the values that these rows don't use are dropped.
            dictionary = dictionary.take(np.frombuffer(_kernels.renumber(numbers, len(dictionary)), np.int32))
        codes = pa.array(numbers, mask=numbers < 0 if numbers.min() < 0 else None)
        return pa.DictionaryArray.from_arrays(codes, dictionary, safe=False)


def _joined(arrays: list[pa.Array]) -> pa.Array | None:
    return None if all(array.null_count == len(array) for array in arrays) else pa.concat_arrays(arrays)
