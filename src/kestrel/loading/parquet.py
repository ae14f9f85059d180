"""Parquet. A row's number stands in for its line."""

from collections.abc import Iterator
from typing import BinaryIO

import numpy as np
import pyarrow.parquet as pq

from kestrel.limits import MIB
from kestrel.loading.mapping import Mapping
from kestrel.loading.rows import Rows, column_key

ROWS_IN_BATCH = 16_384


class Parquet:
    def __init__(self, file: BinaryIO) -> None:
        self._file = pq.ParquetFile(file, buffer_size=MIB, pre_buffer=False)
        self._rows_read = 0

    @property
    def fraction_read(self) -> float:
        return self._rows_read / max(1, int(self._file.metadata.num_rows))

    def read(self, mapping: Mapping) -> Iterator[Rows]:
        names = self._file.schema_arrow.names
        mapping.check_columns(names, "in the file")
        if mapping.drop_unmapped:
            names = [name for name in names if column_key(name) in mapping.read_keys]
        for batch in self._file.iter_batches(ROWS_IN_BATCH, columns=names, use_threads=False):
            lines = np.arange(batch.num_rows, dtype=np.int64) + self._rows_read + 1
            self._rows_read += batch.num_rows
            yield Rows(lines, dict(zip(batch.schema.names, batch.columns, strict=True)))
