"""Parquet. A row's number stands in for its line."""

import mmap
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from typing import BinaryIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from kestrel.errors import Invalid
from kestrel.limits import MIB
from kestrel.loading import values
from kestrel.loading.jsontext import is_fraction
from kestrel.loading.mapping import FIELDS, Mapping
from kestrel.loading.paths import in_column
from kestrel.loading.rows import Faults, Rows, column_key, mask_of

ROWS_IN_BATCH = 16_384


class Parquet:
    def __init__(self, file: BinaryIO, replace_bad_bytes: bool) -> None:
        self._file = pq.ParquetFile(file, buffer_size=MIB, pre_buffer=False, page_checksum_verification=True)
        self._batches = partial(self._file.iter_batches, ROWS_IN_BATCH, use_threads=False)
        self._rows_read, self._replace_bad_bytes = 0, replace_bad_bytes
        groups = map(self._file.metadata.row_group, range(self._file.num_row_groups))
        listed = sum(group.column(at).total_compressed_size for group in groups for at in range(group.num_columns))
        # Only the last footer is read. Files before its own lie within as many bytes as it does not account for.
        with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
            if content.find(b"PAR1PAR1", 0, max(0, len(content) - listed)) >= 0:
                raise Invalid("several Parquet files were joined, and only one would be read; name each file by itself")

    @property
    def fraction_read(self) -> float:
        return self._rows_read / max(1, int(self._file.metadata.num_rows))

    def read(self, mapping: Mapping) -> Iterator[Rows]:
        names = self._file.schema_arrow.names
        keys = {column_key(name): name for name in names}
        roots = {key: column_key(key.partition(".")[0]) for key in mapping.read_keys - keys.keys()}
        paths = {key: keys[root] for key, root in roots.items() if root in keys}
        mapping.check_columns([*names, *paths], "in the file")
        mapping.check_measured(names)
        for path, root in paths.items():
            self._check_path(path, root)
        if mapping.drop_unmapped and not mapping.make_ids:
            wanted = mapping.read_keys | mapping.renamed.keys()
            names = [name for name in names if column_key(name) in wanted or name in paths.values()]
        for batch in self._batches(columns=names):
            lines = np.arange(batch.num_rows, dtype=np.int64) + self._rows_read + 1
            columns = dict(zip(batch.schema.names, batch.columns, strict=True))
            columns |= {path: in_column(columns[root], path.split(".")[1:]) for path, root in paths.items()}
            columns = {name: self._checked(name, values.plain(column)) for name, column in columns.items()}
            self._rows_read += batch.num_rows
            flaws = _unreadable_measures(columns, mapping).by(lines)
            numbers = (column_key(name) for name in columns if is_fraction(values.item_type(columns[name].type)))
            yield Rows(lines, columns, paths=paths, flaws=flaws, numeric=dict.fromkeys(numbers, lines > 0))

    def _check_path(self, path: str, root: str) -> None:
        """A type names neither a map's keys nor a list's length, so this reads on until a row has the path."""
        steps = path.split(".")[1:]
        with suppress(LookupError):
            columns = (in_column(batch.column(root), steps) for batch in self._batches(columns=[root]))
            if not self._file.metadata.num_rows or any(column.null_count < len(column) for column in columns):
                return
        raise Invalid(f"no row has {path}; {root} is a {self._file.schema_arrow.field(root).type}")

    def _checked(self, name: str, column: pa.Array) -> pa.Array:
        try:
            if column.type == pa.string():
                column.validate(full=True)
        except pa.ArrowInvalid:
            if not self._replace_bad_bytes:
                raise Invalid(f"{name} has text that is not UTF-8; mend it, or pass --replace-bad-bytes") from None
            return values.each(column.view(pa.binary()), lambda raw: raw.decode(errors="replace"))
        return column


def _unreadable_measures(columns: dict[str, pa.Array], mapping: Mapping) -> Faults:
    """Text in another encoding would reach its view as Base64, a rounded number as another key, infinity as none."""

    def behind(fields: Iterable[str]) -> set[str]:
        keys = {column_key(name) for field in fields if field not in FIELDS for name in mapping.columns_of(field)}
        return {name for name in columns if column_key(name) in keys}

    summed, faults = behind([*mapping.summed, *mapping.amounts]), Faults()
    viewed = set() if mapping.verbatim else behind([*mapping.viewed, *mapping.keys])
    for name, column in reversed(columns.items()):
        if name in viewed and pa.types.is_binary(column.type):
            reason = f"{name} is not UTF-8 text, and a view reads it; mend it, or pass --verbatim for Base64"
            faults.add(mask_of(pc.not_equal(values.as_kept(column).cast(pa.binary()), column)), reason)
        elif name in viewed and pa.types.is_floating(column.type):
            faults.add(values.are_rounded(column), f"{name} {values.INEXACT}")
        elif name in summed and pa.types.is_floating(column.type):
            faults.add(mask_of(pc.is_inf(column)), f"{name} is infinite, which no sum takes; mend it")
    return faults
