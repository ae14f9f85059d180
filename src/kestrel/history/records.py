"""Records on their way into an archive: in its compact columns, so that reordering them moves few bytes."""

from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import DTypeLike, NDArray

from kestrel.counting.columns import Columns
from kestrel.counting.definition import id_keys
from kestrel.counting.text import Keys, Mask, Text
from kestrel.history import _kernels, schema
from kestrel.history.series import Integers, rank_texts
from kestrel.settings import MINUTE_MS

_TYPES = pa.array(["impression", "click"])
_CODED = [name for name in schema.DICTIONARIES if name != "type"]
_PLAIN = ("user", "extra")
_TEXTS = (*_PLAIN, *(packing.text for packing in schema.PACKED.values()))
_NUMBERS: dict[str, DTypeLike] = {
    **{"time": np.int64, "position": np.int64, "click": np.bool_, "keys": (np.uint64, 2)},
    **dict.fromkeys(_CODED, np.int32),
    **{packing.binary: (np.uint8, packing.width) for packing in schema.PACKED.values()},
    **dict.fromkeys(schema.PACKED, np.bool_),  # Whether the field was packed.
}


class Packer:
    """Takes records a batch at a time, while each batch is still in the processor's cache."""

    def __init__(self, expected: int) -> None:
        """Room for the expected records is taken at once, as huge pages if it is large. More may come."""
        self._count = 0
        self._coders = {name: _kernels.Coder() for name in _CODED}
        self._numbers = {name: np.empty(expected, kind) for name, kind in _NUMBERS.items()}
        self._texts: dict[str, dict[int, pa.Array]] = {name: {} for name in _TEXTS}
        """Each batch that has any, under its first row."""

    def add(self, columns: Columns, position: Integers) -> None:
        start, self._count = self._count, self._count + len(columns)
        if self._count > len(self._numbers["time"]):
            for name, old in self._numbers.items():
                self._numbers[name] = np.empty(2 * self._count, _NUMBERS[name])
                self._numbers[name][:start] = old[:start]
        room = {name: numbers[start : self._count] for name, numbers in self._numbers.items()}
        room["time"][:], room["click"][:], room["position"][:] = columns.time, columns.click, position
        room["keys"][:] = id_keys(columns)
        for name, coder in self._coders.items():
            coder.add(columns.text(name), room[name])
        for field, packing in schema.PACKED.items():
            packing.pack_column(columns.text(field), room[packing.binary], packed := room[field])
            if not packed.all():
                self._keep(packing.text, start, _without(columns.text(field), packed))
        for name in _PLAIN:
            self._keep(name, start, columns.text(name))

    def _keep(self, name: str, start: int, text: Text) -> None:
        if text.present().any():
            self._texts[name][start] = text.to_arrow()

    def finish(self) -> "Records | None":
        """None if there are no records."""
        if not self._count:
            return None
        numbers = {name: each[: self._count] for name, each in self._numbers.items()}
        arrays = {name: _joined(batches, self._count) for name, batches in self._texts.items()}
        for field, packing in schema.PACKED.items():
            arrays[packing.binary] = packing.array(numbers.pop(packing.binary), numbers.pop(field))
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


def _without(text: Text, dropped: Mask) -> Text:
    codes = np.arange(text.records, dtype=np.int32) if text.codes is None else text.codes
    return text._replace(codes=np.where(dropped, np.int32(-1), codes))


def _joined(batches: dict[int, pa.Array], count: int) -> pa.Array | None:
    """With nulls in the gaps."""
    pieces, end = [], 0
    for start, batch in batches.items():
        pieces += [pa.nulls(start - end, pa.string()), batch]
        end = start + len(batch)
    return pa.concat_arrays([*pieces, pa.nulls(count - end, pa.string())]) if batches else None
