"""The file formats of `kestrel export`. Each is a context that gives a function for writing rows."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from datetime import datetime
from decimal import Decimal
from typing import Any, BinaryIO

import msgspec

from kestrel.serving.render import csv_lines

ROWS_IN_GROUP = 131_072

Row = tuple[Any, ...]
Write = Callable[[list[Row]], None]
Columns = dict[str, type]
"""Times and sums are text in a row, and become timestamps and decimals in Parquet."""


@contextmanager
def _csv(file: BinaryIO, columns: Columns) -> Iterator[Write]:
    def write(rows: list[Row]) -> None:
        file.write(csv_lines(rows))

    write([tuple(columns)])
    yield write


@contextmanager
def _json(file: BinaryIO, columns: Columns) -> Iterator[Write]:
    separator = b"\n"

    def write(rows: list[Row]) -> None:
        nonlocal separator
        for row in rows:
            file.write(separator + msgspec.json.encode(dict(zip(columns, row, strict=True))))
            separator = b",\n"

    file.write(b"[")
    yield write
    file.write(b"\n]\n")


@contextmanager
def _parquet(file: BinaryIO, columns: Columns) -> Iterator[Write]:
    import pyarrow as pa
    import pyarrow.parquet as pq

    kinds: dict[type, pa.DataType] = {str: pa.string(), int: pa.int64(), bool: pa.bool_()}
    plain = pa.schema((name, kinds.get(kind, pa.string())) for name, kind in columns.items())
    kinds |= {datetime: pa.timestamp("ms", "UTC"), Decimal: pa.decimal128(38, 9)}
    schema = pa.schema((name, kinds[kind]) for name, kind in columns.items())
    waiting: list[Row] = []

    def write(rows: list[Row], at_least: int = ROWS_IN_GROUP) -> None:
        waiting.extend(rows)
        if len(waiting) >= at_least:
            writer.write_table(pa.table(list(map(list, zip(*waiting, strict=True))), schema=plain).cast(schema))
            waiting.clear()

    with pq.ParquetWriter(file, schema, compression="zstd", write_page_checksum=True) as writer:
        yield write
        write([], at_least=1)


WRITERS: dict[str, Callable[[BinaryIO, Columns], AbstractContextManager[Write]]] = {
    "csv": _csv,
    "json": _json,
    "parquet": _parquet,
}
