"""Records on their way into an archive: in its compact columns, so that reordering them moves few bytes."""

from collections.abc import Collection, Sequence
from dataclasses import replace
from functools import cached_property
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import DTypeLike, NDArray

from kestrel.archive import _kernels, schema
from kestrel.archive.series import Integers
from kestrel.counting import _native
from kestrel.counting.columns import Columns
from kestrel.counting.definition import id_keys
from kestrel.counting.extras import Extras, with_extras
from kestrel.counting.text import Keys, Mask, Text
from kestrel.counting.types import BUILT_IN_TYPES, Types
from kestrel.settings import MINUTE_MS

_CODED = [name for name in schema.DICTIONARIES if name != "type"]
_SORTED = ("advertiser", "campaign")
"""A row group has only some of their values, however large it is."""
_TEXTS = ("user", "extra", *(packing.text for packing in schema.PACKED.values()))
_PACKED_FROM = {packing.binary: field for field, packing in schema.PACKED.items()}
_NUMBERS: dict[str, DTypeLike] = {
    "keys": (np.uint64, 2),
    **dict.fromkeys(("time", "position"), np.int64),
    **dict.fromkeys(_CODED, np.int32),
    **{packing.binary: (np.uint8, packing.width) for packing in schema.PACKED.values()},
    "type": np.uint8,
    "duplicate": np.bool_,
    **dict.fromkeys(schema.PACKED, np.bool_),  # Whether the field was packed.
}
"""The columns of a fixed width."""

_MOST_RESERVED = 128 << 20
LEAST_PAGE_BYTES = 96 << 10
"""A smaller page costs about as much as compressing its fields again, and takes more room."""


class _Texts:
    """A column that grows in one buffer. Joining its batches at the end would write large texts to memory twice."""

    def __init__(self, expected: int) -> None:
        self._expected, self._data, self.size = expected, np.empty(0, np.uint8), 0
        self._lengths: dict[int, NDArray[np.int32]] = {}
        """Of each batch that has any, under its first row."""

    def add(self, start: int, text: Text) -> None:
        _, bounds, data, _ = _native.gather(text)
        if not data:
            return
        if (end := self.size + len(data)) > len(self._data):
            likely = min(end * self._expected // (start + text.records) * 17 // 16, _MOST_RESERVED)
            old, self._data = self._data, np.empty(max(likely, end, 3 * self.size // 2), np.uint8)
            self._data[: self.size] = old[: self.size]
        self._data.data[self.size : end], self.size = data, end
        ends = np.frombuffer(bounds, np.int32)
        self._lengths[start] = ends[1:] - ends[:-1]

    def finish(self, count: int) -> pa.Array:
        if self.size >= 2**31:
            raise OverflowError("a text column must be under 2 GiB")
        offsets = np.zeros(count + 1, np.int32)
        for start, lengths in self._lengths.items():
            offsets[1:][start : start + len(lengths)] = lengths
        valid = schema.validity(offsets[1:] > 0)
        buffers = [valid, pa.py_buffer(offsets.cumsum(out=offsets)), pa.py_buffer(self._data[: self.size])]
        return pa.Array.from_buffers(pa.string(), count, buffers)


class Packer:
    """Takes records a batch at a time, while each batch is still in the processor's cache."""

    def __init__(self, expected: int, salt: bytes) -> None:
        """More records may come than are expected."""
        self._count, self._salt = 0, salt
        self._added: list[str] = []
        self._coders = {name: _kernels.Coder() for name in _CODED}
        self._numbers = _allocate(expected)
        self._texts = {name: _Texts(expected) for name in _TEXTS}
        self._pages: list[Extras] = []

    def add(self, columns: Columns, position: Integers) -> None:
        start, self._count = self._count, self._count + len(columns)
        if self._count > len(self._numbers["time"]):
            old, self._numbers = self._numbers, _allocate(2 * self._count)
            for name, numbers in self._numbers.items():
                numbers[:start] = old[name][:start]
        room = {name: numbers[start : self._count] for name, numbers in self._numbers.items()}
        room["time"][:], room["position"][:] = columns.time, position
        room["type"][:] = columns.types.renumbered(self._added) if columns.types else columns.click.view(np.uint8)
        room["keys"][:], room["duplicate"][:] = id_keys(columns, self._salt), False
        for name, coder in self._coders.items():
            coder.add(text := columns.text(name), room[name], text.values < text.records)
        for field, packing in schema.PACKED.items():
            if field == "ip" and (addresses := columns.ipv4()) is not None:
                room[packing.binary].view(np.uint32)[:, 0], room[field][:] = addresses, True
                continue
            packing.pack_column(columns.text(field), room[packing.binary], packed := room[field])
            if not packed.all():
                self._texts[packing.text].add(start, columns.text(field).without(packed))
        self._texts["user"].add(start, columns.text("user"))
        own, apart = columns.apart or (columns.text("extra"), ())
        pages = [each for each in apart if _can_be_page(each, columns)]
        self._pages += [replace(each, first=start + each.first) for each in pages]
        self._texts["extra"].add(start, with_extras(own, [each for each in apart if each not in pages]))

    def finish(self) -> "Records | None":
        """None if there are no records."""
        if not self._count:
            return None
        numbers = {name: each[: self._count] for name, each in self._numbers.items()}
        texts = {name: each.finish(self._count) for name, each in self._texts.items() if each.size}
        dictionaries = {name: _text_array(*coder.values()) for name, coder in self._coders.items()}
        return Records(numbers, texts, dictionaries, self._added, self._pages)


def _can_be_page(extras: Extras, columns: Columns) -> bool:
    if extras.size < LEAST_PAGE_BYTES or np.count_nonzero(columns.click[extras.rows]):
        return False
    minute = columns.minute[extras.rows]
    return not np.count_nonzero(minute - minute[0])


class Records:
    def __init__(
        self,
        numbers: dict[str, NDArray[Any]],
        texts: dict[str, pa.Array],
        dictionaries: dict[str, pa.Array],
        added: list[str],
        pages: Sequence[Extras] = (),
    ) -> None:
        """A text column that nobody has is left out. One with a dictionary has its codes among the numbers."""
        self._numbers, self._texts, self._dictionaries, self._added = numbers, texts, dictionaries, added
        self.pages = pages
        """The values of `extra` that are not among the texts. Those of a page have one minute, and none is a click."""

    @property
    def keys(self) -> Keys:
        return self._numbers["keys"]

    @cached_property
    def click(self) -> Mask:
        return self._numbers["type"] == 1 if self._added else self._numbers["type"].view(np.bool_)

    def types(self, rows: slice) -> Types | None:
        return Types.of(self._added, self._numbers["type"][rows])

    @property
    def position(self) -> Integers:
        return self._numbers["position"]

    @property
    def time(self) -> Integers:
        return self._numbers["time"]

    @property
    def duplicate(self) -> Mask:
        """For the caller to fill in."""
        return self._numbers["duplicate"]

    @cached_property
    def minute(self) -> Integers:
        return self.time // MINUTE_MS

    def __len__(self) -> int:
        return len(self.position)

    @property
    def size(self) -> int:
        held = (each for kind in (self._numbers, self._texts, self._dictionaries) for each in kind.values())
        return int(sum(each.nbytes for each in held)) + sum(page.size for page in self.pages)

    @cached_property
    def advertisers(self) -> tuple[pa.Array, Integers]:
        """Their names in byte order, and each record's place among them."""
        names = self._dictionaries["advertiser"]
        order = pc.sort_indices(names).to_numpy()
        ranks = np.empty(len(names), np.int32)
        ranks[order] = np.arange(len(names))
        return names.take(order), ranks.take(self._numbers["advertiser"])

    def take(self, rows: Integers, last_use: bool = False, without: Collection[Extras] = ()) -> "Records":
        """No row may come twice. For their `last_use`, each column is let go as it is taken, and the next reuses it.

        The result lacks the unknown fields of the pages `without`.
        """
        if others := [page for page in self.pages if page not in without]:
            taken = np.zeros(len(self), np.bool_)
            taken[rows] = True
            others = [page for page in others if np.count_nonzero(taken[page.rows])]
        own, own_texts = (self._numbers, self._texts) if last_use else (dict(self._numbers), dict(self._texts))
        if others:
            own_texts["extra"] = self._extras_with(others)
        texts = {name: _take_texts(own_texts.pop(name), rows.astype(np.int32)) for name in list(own_texts)}
        numbers = {name: _take_numbers(own.pop(name), rows) for name in list(own)}
        return Records(numbers, texts, self._dictionaries, self._added)

    def stored(self, rows: slice) -> pa.Table:
        """Some of the records, as the archive stores them."""
        columns = [self._column(name, rows, only_used=True) for name in schema.SCHEMA.names]
        return pa.table(columns, schema=schema.SCHEMA)

    def columns(self, rows: slice = slice(None)) -> Columns:
        """Some of the records, for the definition."""
        fields = schema.Fields(lambda name: self._column(name, rows))
        return fields.columns(lambda: self.time[rows], self.minute[rows], self.click[rows], self.types(rows))

    @cached_property
    def _all_extras(self) -> pa.Array:
        return self._extras_with(self.pages)

    def _extras_with(self, pages: Sequence[Extras]) -> pa.Array:
        own = self._texts["extra"] if "extra" in self._texts else pa.nulls(len(self), pa.string())
        return with_extras(Text.from_arrow(own), pages).to_arrow()

    def _column(self, name: str, rows: slice, only_used: bool = False) -> pa.Array:
        """Parquet stores a whole dictionary in every row group, so unless it is small, unused values are dropped."""
        if name == "type":
            names = pa.array([*BUILT_IN_TYPES, *self._added])
            return pa.DictionaryArray.from_arrays(self._numbers["type"][rows].astype(np.int32), names, safe=False)
        if name == "extra" and self.pages:
            return self._all_extras[rows]
        if name in _TEXTS:
            return self._texts[name][rows] if name in self._texts else pa.nulls(len(self.click[rows]), pa.string())
        numbers = self._numbers[name][rows]
        if field := _PACKED_FROM.get(name):
            return schema.PACKED[field].array(numbers, self._numbers[field][rows])
        if (dictionary := self._dictionaries.get(name)) is None:
            return pa.array(numbers)
        if only_used and (name in _SORTED or dictionary.nbytes > len(numbers) // 2):
            numbers = numbers.astype(np.intp)  # Or else NumPy would, twice.
            used = np.zeros(len(dictionary) + 1, np.bool_)  # The last place is for -1, an absent value.
            used[numbers] = True
            renumbered = used.cumsum(dtype=np.int32) - 1
            renumbered[-1] = -1
            numbers, dictionary = renumbered.take(numbers), dictionary.filter(used[:-1])
        codes = pa.array(numbers, mask=numbers < 0 if numbers.min() < 0 else None)
        return pa.DictionaryArray.from_arrays(codes, dictionary, safe=False)


def _take_numbers(values: NDArray[Any], rows: Integers) -> NDArray[Any]:
    if values.dtype == np.bool_ and values.all():
        return np.ones(len(rows), np.bool_)
    return values.take(rows, axis=0, mode="clip")


def _take_texts(array: pa.Array, rows: NDArray[np.int32]) -> pa.Array:
    """Arrow's `take` waits for each value's cache misses in turn. No row may come twice."""
    _, bounds, data = array.buffers()
    offsets, out = np.zeros(len(rows) + 1, np.int32), np.empty(data.size, np.uint8)
    _kernels.join_texts(Text(data, bounds, array.offset, 1, len(array), rows), offsets[1:], out)
    valid = schema.validity(offsets[1:] > offsets[:-1]) if array.null_count else None
    return pa.Array.from_buffers(
        pa.string(), len(rows), [valid, pa.py_buffer(offsets), pa.py_buffer(out[: offsets[-1]])]
    )


def _allocate(count: int) -> dict[str, NDArray[Any]]:
    """Each column by itself. One piece of 50 MB would seldom fit the gaps that earlier steps left in the heap."""
    return {name: np.empty(count, kind) for name, kind in _NUMBERS.items()}


def _text_array(count: int, bounds: bytes, data: bytes) -> pa.Array:
    return pa.Array.from_buffers(pa.string(), count, [None, pa.py_buffer(bounds), pa.py_buffer(data)])
