"""The file formats of `kestrel export`. Each is a context that gives a function for writing rows."""

import csv
import io
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any, BinaryIO, NamedTuple

import msgspec

from kestrel.client import Counts, Tally
from kestrel.serving.render import as_text

ROWS_IN_GROUP = 131_072
_NOTHING = Tally(impressions=0, clicks=0, invalid_impressions=0, invalid_clicks=0)


class Row(NamedTuple):
    advertiser: str
    campaign: str | None
    start: str
    end: str
    kind: str
    closed: bool
    version: int
    epoch: int
    impressions: int
    clicks: int
    invalid_impressions: int
    invalid_clicks: int
    as_of: str
    stale: bool


Write = Callable[[list[Row]], None]


def rows_of(answer: Counts, skip_empty: bool) -> list[Row]:
    """An empty window is one row of zeros without a campaign, so that it can't be mistaken for a missing one."""
    rows = []
    for window in answer["windows"]:
        if skip_empty and not window["campaigns"]:
            continue
        about = (window["start"], window["end"], window["kind"], window["closed"], window["version"], window["epoch"])
        tallies: list[tuple[str | None, Tally]] = [*sorted(window["campaigns"].items())]
        for campaign, tally in tallies or [(None, _NOTHING)]:
            counts = (tally["impressions"], tally["clicks"], tally["invalid_impressions"], tally["invalid_clicks"])
            rows.append(Row(answer["advertiser"], campaign, *about, *counts, answer["as_of"], answer["stale"]))
    return rows


def _cell(value: Any) -> Any:
    return str(value).lower() if isinstance(value, bool) else value


@contextmanager
def _csv(file: BinaryIO) -> Iterator[Write]:
    def write_lines(lines: list[tuple[Any, ...]]) -> None:
        text = io.StringIO()
        csv.writer(text).writerows(lines)
        file.write(text.getvalue().encode())

    write_lines([Row._fields])
    yield lambda rows: write_lines(
        [(as_text(row.advertiser), as_text(row.campaign or ""), *map(_cell, row[2:])) for row in rows]
    )


@contextmanager
def _json(file: BinaryIO) -> Iterator[Write]:
    separator = b"\n"

    def write(rows: list[Row]) -> None:
        nonlocal separator
        for row in rows:
            file.write(separator + msgspec.json.encode(row._asdict()))
            separator = b",\n"

    file.write(b"[")
    yield write
    file.write(b"\n]\n")


@contextmanager
def _parquet(file: BinaryIO) -> Iterator[Write]:
    import pyarrow as pa
    import pyarrow.parquet as pq

    kinds = {str: pa.string(), str | None: pa.string(), int: pa.int64(), bool: pa.bool_()}
    plain = pa.schema((name, kinds[kind]) for name, kind in Row.__annotations__.items())
    moment = pa.timestamp("ms", "UTC")
    schema = pa.schema(each.with_type(moment) if each.name in ("start", "end", "as_of") else each for each in plain)
    waiting: list[Row] = []

    def write(rows: list[Row], at_least: int = ROWS_IN_GROUP) -> None:
        waiting.extend(rows)
        if len(waiting) >= at_least:
            writer.write_table(pa.table(list(map(list, zip(*waiting, strict=True))), schema=plain).cast(schema))
            waiting.clear()

    with pq.ParquetWriter(file, schema, compression="zstd") as writer:
        yield write
        write([], at_least=1)


WRITERS: dict[str, Callable[[BinaryIO], AbstractContextManager[Write]]] = {
    "csv": _csv,
    "json": _json,
    "parquet": _parquet,
}
