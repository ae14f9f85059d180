"""Records on their way into an archive: in its compact columns, so that reordering them moves few bytes."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.counting.columns import Columns
from kestrel.counting.definition import id_keys
from kestrel.counting.text import Keys, Mask
from kestrel.history import schema
from kestrel.history.series import Integers, rank_texts
from kestrel.settings import MINUTE_MS

_TYPES = pa.array(["impression", "click"])
_CARRIED_FIELDS = [field for field in schema.EVENT_FIELDS if field != "type"]
CARRIED = schema.stored_names(_CARRIED_FIELDS)
"""The archive's columns that a piece carries in its table."""


class Piece(NamedTuple):
    table: pa.Table
    keys: Keys
    click: Mask
    position: Integers
    duplicate: Mask

    @classmethod
    def of(cls, columns: Columns, position: Integers, duplicate: Mask) -> "Piece":
        return cls(schema.pack(columns.to_arrow(_CARRIED_FIELDS)), id_keys(columns), columns.click, position, duplicate)


class Records:
    def __init__(self, pieces: Sequence[Piece]) -> None:
        """There must be at least one record."""
        tables, keys, clicks, positions, duplicates = zip(*pieces, strict=True)
        self.keys: Keys = np.concatenate(keys)
        self.click: Mask = np.concatenate(clicks)
        self.position: Integers = np.concatenate(positions)
        self.duplicate: Mask = np.concatenate(duplicates)
        table = pa.concat_tables(tables)
        self._columns = {name: _joined(name, table[name]) for name in CARRIED}
        self.size: int = sum(column.nbytes for column in self._columns.values())
        self.minute: Integers = self._columns["time"].to_numpy() // MINUTE_MS
        self.advertisers, self.advertiser = rank_texts(self._columns["advertiser"])

    def __len__(self) -> int:
        return len(self.position)

    def stored(self, rows: Integers) -> pa.Table:
        """Some of the records, as the archive stores them."""
        indexes = pa.array(rows)
        columns = {name: _take(column, indexes) for name, column in self._columns.items()}
        columns["type"] = pa.DictionaryArray.from_arrays(self.click.take(rows).astype(np.int32), _TYPES, safe=False)
        columns["position"] = pa.array(self.position.take(rows))
        columns["duplicate"] = pa.array(self.duplicate.take(rows))
        return pa.table([columns[name] for name in schema.SCHEMA.names], schema=schema.SCHEMA)

    def columns(self, rows: Integers) -> Columns:
        """Some of the records, for the definition. A field is gathered only if it is asked for."""
        fields = schema.Fields(lambda name: _take(self._columns[name], pa.array(rows)))
        return fields.columns(lambda: fields.stored("time").to_numpy(), self.minute.take(rows), self.click.take(rows))


def _joined(name: str, column: pa.ChunkedArray) -> pa.Array:
    if column.null_count == len(column) and name not in schema.DICTIONARIES:
        return pa.nulls(len(column), column.type)
    return schema.whole(pc.dictionary_encode(column) if name in schema.DICTIONARIES else column)


def _take(column: pa.Array, indexes: pa.Array) -> pa.Array:
    if column.null_count == len(column):
        return column.slice(0, len(indexes))
    if not pa.types.is_dictionary(column.type):
        return pc.take(column, indexes, boundscheck=False)
    # Parquet stores a whole dictionary in every row group, so the values that these rows don't use are dropped.
    codes = pc.take(column.indices, indexes, boundscheck=False)
    used = np.zeros(len(column.dictionary), np.bool_)
    used[codes.drop_null().to_numpy()] = True
    if not used.all():
        codes = pc.take(pa.array(used.cumsum(dtype=np.int32) - 1), codes, boundscheck=False)
    return pa.DictionaryArray.from_arrays(codes, column.dictionary.filter(used), safe=False)
