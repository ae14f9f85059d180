"""Ids for a file that has none. They must never change, or importing a file again would count it twice.

An id is a hash of the file's first row and of the row itself, and then the row's number. So a file keeps its ids when
it is renamed, compressed, appended to or mended in place, and equal rows stay apart. A file whose ids would change is
refused by `fingerprints.py`.
"""

from hashlib import sha256

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.counting.text import Text, hash_keys, utf8
from kestrel.loading.rows import Events, Integers, Rows, column_key
from kestrel.loading.values import each, plain


class RowIds:
    def __init__(self, salt: str | None, seed: bytes = b"") -> None:
        self.salt = "" if salt is None else sha256(utf8(salt)).hexdigest()[:16]
        self.first_row = b""
        """The digest of the first row that could be parsed."""
        self.seed = seed
        """The same, as it was when the source was first imported."""
        self.rows = 0
        self.headers: list[list[str]] = []
        """The keys of a table's columns, which ids don't cover. A W3C log may change them."""

    def next(self, batch: Rows | Events) -> pa.Array:
        """A rejected row keeps its number, so that mending it moves no other."""
        count, rejected = len(batch.lines), [reject.line for reject in batch.rejects]
        numbers = self.rows + 1 + np.arange(count) + np.searchsorted(rejected, batch.lines)
        self.rows += count + len(rejected)
        if not count:
            return pa.array([], pa.string())
        if isinstance(batch, Rows):
            header = [column_key(name) for name in batch.columns if name not in batch.paths]
            self.headers += [header] * (self.headers[-1:] != [header])
        contents = _contents(batch)
        self.first_row = self.first_row or first_row(batch)
        self.seed = self.seed or self.first_row
        keys = hash_keys(Text.from_arrow(pa.repeat(self.seed.hex(), count)), Text.from_arrow(contents))
        digits = np.frombuffer(keys.astype("<u8").tobytes().hex().encode(), "S32")
        parts = pa.array(digits).cast(pa.string()), pa.array(numbers).cast(pa.string())
        return pc.binary_join_element_wise(*parts, *filter(None, [self.salt]), "-")


def first_row(batch: Rows | Events) -> bytes:
    """Its digest, if the batch has a row."""
    return sha256(_contents(batch)[0].as_py()).digest() if len(batch.lines) else b""


def numbers_in(ids: pa.Array) -> Integers:
    """Of their rows, from 1."""
    numbers: Integers = pc.list_element(pc.split_pattern(ids, "-"), 1).cast(pa.int64()).to_numpy()
    return numbers


def unhashed(rows: Rows) -> NDArray[np.uint64] | None:
    """For each row, a hash of the columns that its id doesn't cover. Only Parquet has any."""
    others = _divided(rows)[1]
    if not others or _all_count(others):
        return None
    contents = _joined([*map(_spelled, others.values())], len(rows.lines))
    return hash_keys(Text.from_arrow(pa.array(rows.lines)), Text.from_arrow(contents))[:, 0]


def _contents(rows: Rows | Events) -> pa.Array:
    """The file's own columns, whatever the flags, in a form that no release of Arrow will spell differently.

    Columns of text, integers and times tell the rows of a flat file apart, and such files' ids hash nothing else. All
    columns count if one is nested or has a dotted name.
    """
    if isinstance(rows, Events):
        return _bytes(rows.json)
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
