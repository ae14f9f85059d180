"""The file formats of `kestrel export`. Each is a context that gives a function for writing rows."""

import csv
import io
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from datetime import datetime
from typing import Any, BinaryIO

import msgspec

from kestrel.client import Tally, Window
from kestrel.serving.render import as_text

ROWS_IN_GROUP = 131_072
_NOTHING = Tally(impressions=0, clicks=0, invalid_impressions=0, invalid_clicks=0)

Row = tuple[Any, ...]
Write = Callable[[list[Row]], None]
Columns = dict[str, type]
"""Times are text in a row, and become timestamps in Parquet."""

WINDOW_COLUMNS: Columns = {
    "advertiser": str,
    "campaign": str,
    "start": datetime,
    "end": datetime,
    "kind": str,
    "closed": bool,
    "version": int,
    "epoch": int,
    **dict.fromkeys(_NOTHING, int),
}
COLUMNS: Columns = {**WINDOW_COLUMNS, "as_of": datetime, "stale": bool}


def rows_of(advertiser: str, window: Window, *more: object) -> list[Row]:
    """An empty window is one row of zeros without a campaign, so that it can't be mistaken for a missing one."""
    rows = []
    about = (window["start"], window["end"], window["kind"], window["closed"], window["version"], window["epoch"])
    tallies: list[tuple[str | None, Tally]] = [*sorted(window["campaigns"].items())]
    for campaign, tally in tallies or [(None, _NOTHING)]:
        counts = (tally["impressions"], tally["clicks"], tally["invalid_impressions"], tally["invalid_clicks"])
        rows.append((advertiser, campaign, *about, *counts, *more))
    return rows


def _cell(value: Any) -> Any:
    return str(value).lower() if isinstance(value, bool) else value


@contextmanager
def _csv(file: BinaryIO, columns: Columns) -> Iterator[Write]:
    def write_lines(lines: list[Row]) -> None:
        text = io.StringIO()
        csv.writer(text).writerows(lines)
        file.write(text.getvalue().encode())

    write_lines([tuple(columns)])
    yield lambda rows: write_lines([(as_text(row[0]), as_text(row[1] or ""), *map(_cell, row[2:])) for row in rows])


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
    schema = pa.schema((name, kinds.get(kind, pa.timestamp("ms", "UTC"))) for name, kind in columns.items())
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
