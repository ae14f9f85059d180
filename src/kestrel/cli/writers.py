"""The file formats of `kestrel export`. Each is a context that gives a function for writing rows by column."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from datetime import datetime
from decimal import Decimal
from typing import BinaryIO

import msgspec

from kestrel.serving.render import csv_lines
from kestrel.serving.table import Column

ROWS_IN_GROUP = 131_072

Write = Callable[[list[Column]], None]
Columns = dict[str, type]
"""Times and sums are text in a row, and become timestamps and decimals in Parquet."""


@contextmanager
def _csv(file: BinaryIO, columns: Columns) -> Iterator[Write]:
    def write(cells: list[Column]) -> None:
        file.write(csv_lines(cells))

    write([[name] for name in columns])
    yield write


@contextmanager
def _json(file: BinaryIO, columns: Columns) -> Iterator[Write]:
    separator = b"\n"

    def write(cells: list[Column]) -> None:
        nonlocal separator
        if rows := [msgspec.json.encode(dict(zip(columns, row, strict=True))) for row in zip(*cells, strict=True)]:
            file.write(separator + b",\n".join(rows))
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
    waiting: list[pa.Table] = []
    rows = 0

    def write(cells: list[Column]) -> None:
        nonlocal rows
        waiting.append(pa.table(cells, schema=plain).cast(schema))
        if (rows := rows + len(cells[0])) >= ROWS_IN_GROUP:
            write_group()

    def write_group() -> None:
        nonlocal rows
        if rows:
            writer.write_table(pa.concat_tables(waiting).combine_chunks())
        waiting.clear()
        rows = 0

    with pq.ParquetWriter(file, schema, compression="zstd", write_page_checksum=True) as writer:
        yield write
        write_group()


WRITERS: dict[str, Callable[[BinaryIO, Columns], AbstractContextManager[Write]]] = {
    "csv": _csv,
    "json": _json,
    "parquet": _parquet,
}
