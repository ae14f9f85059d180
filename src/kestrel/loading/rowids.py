"""Ids for a file that has none. They must never change, or importing a file again would count it twice.

An id is a hash of the file's first row and of the row itself, and then the row's number. So a file keeps its ids when
it is renamed, compressed, appended to or mended in place, and equal rows stay apart. What ids can't tell apart,
`lookalikes.py` finds.
"""

from collections.abc import Collection
from hashlib import sha256

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.counting.text import Text, hash_keys, utf8
from kestrel.loading.rows import Events, Rows, column_key
from kestrel.loading.values import each, plain


class RowIds:
    def __init__(self, salt: str | None) -> None:
        self._salt = [] if salt is None else [sha256(utf8(salt)).hexdigest()[:16]]
        self._file = ""
        self._rows = 0

    def next(self, batch: Rows | Events) -> pa.Array:
        """A rejected row keeps its number, so that mending it moves no other."""
        count, rejected = len(batch.lines), [reject.line for reject in batch.rejects]
        numbers = self._rows + 1 + np.arange(count) + np.searchsorted(rejected, batch.lines)
        self._rows += count + len(rejected)
        if not count:
            return pa.array([], pa.string())
        contents = _contents(batch) if isinstance(batch, Rows) else _bytes(batch.json)
        self._file = self._file or sha256(contents[0].as_py()).hexdigest()
        keys = hash_keys(Text.from_arrow(pa.repeat(self._file, count)), Text.from_arrow(contents))
        digits = np.frombuffer(keys.astype("<u8").tobytes().hex().encode(), "S32")
        parts = pa.array(digits).cast(pa.string()), pa.array(numbers).cast(pa.string())
        return pc.binary_join_element_wise(*parts, *self._salt, "-")


def unhashed(rows: Rows, read: Collection[str]) -> pa.Array | None:
    """A hash of the columns that neither the ids cover nor a field reads, if there are any."""
    others = _divided(rows)[1]
    if _all_count(others) or not (left := [each for name, each in others.items() if column_key(name) not in read]):
        return None
    keys = hash_keys(Text.from_arrow(_joined([*map(_spelled, left)], len(rows.lines))))
    return pa.array(keys[:, 0]).cast(pa.string())


def _contents(rows: Rows) -> pa.Array:
    """The file's own columns, whatever the flags, in a form that no release of Arrow will spell differently.

    Columns of text, integers and times tell the rows of a flat file apart, and such files' ids hash nothing else. All
    columns count if one is nested or has a dotted name.
    """
    simple, others = _divided(rows)
    texts = [_bytes(_as_integers(column)) for column in simple]
    if _all_count(others):
        texts += map(_spelled, others.values())
    return _joined(texts, len(rows.lines))


def _divided(rows: Rows) -> tuple[list[pa.Array], dict[str, pa.Array]]:
    own = {name: plain(column) for name, column in rows.columns.items() if name not in rows.paths}
    others = {name: column for name, column in own.items() if "." in name or not _is_simple(column.type)}
    return [column for name, column in own.items() if name not in others], others


def _all_count(others: dict[str, pa.Array]) -> bool:
    return any("." in name or pa.types.is_nested(column.type) for name, column in others.items())


def _is_simple(kind: pa.DataType) -> bool:
    return bool(kind == pa.string() or pa.types.is_integer(kind) or pa.types.is_timestamp(kind))


def _as_integers(column: pa.Array) -> pa.Array:
    """Arrow's spelling of times and floats may change, but their bits don't."""
    if pa.types.is_temporal(column.type) or pa.types.is_floating(column.type):
        return column.view(pa.type_for_alias(f"int{column.type.bit_width}"))
    return column


def _spelled(column: pa.Array) -> pa.Array:
    column = plain(column.storage if isinstance(column, pa.ExtensionArray) else column)
    kind = column.type
    if pa.types.is_struct(kind):
        return _joined([*map(_spelled, column.flatten())], len(column))
    if pa.types.is_map(kind):
        return _spelled(column.cast(pa.list_(pa.struct([kind.key_field, kind.item_field]))))
    if pa.types.is_nested(kind):
        ends = np.cumsum(pc.list_value_length(column).fill_null(0).to_numpy())
        items = pa.ListArray.from_arrays(np.append(0, ends), _spelled(column.flatten()).fill_null(b""))
        return pc.binary_join(items, b"\x1e")
    if pa.types.is_binary(kind) or pa.types.is_fixed_size_binary(kind):
        return column.cast(pa.binary())
    if pa.types.is_decimal(kind):
        return each(column, "{:f}".format).cast(pa.binary())
    return _bytes(column.cast(pa.int8()) if pa.types.is_boolean(kind) else _as_integers(column))


def _joined(texts: list[pa.Array], count: int) -> pa.Array:
    return pc.binary_join_element_wise(pa.repeat(b"", count), *texts, b"\x1f", null_handling="replace")


def _bytes(column: pa.Array) -> pa.Array:
    return pc.ascii_trim_whitespace(column.cast(pa.string())).cast(pa.binary())
