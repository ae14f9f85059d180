"""Opens one input file, unpacks it, and hands it to the reader for its format."""

import asyncio
import bz2
import gzip
import io
import lzma
import os
import shutil
import stat
import sys
import tempfile
import threading
import zipfile
import zlib
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from itertools import islice
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.errors import Invalid
from kestrel.limits import MIB
from kestrel.loading import cleaning, w3c
from kestrel.loading.cut import LastColumn
from kestrel.loading.delimited import read_delimited
from kestrel.loading.jsonfile import read_json, read_ndjson, wrapped_array
from kestrel.loading.jsonrows import mapped
from kestrel.loading.mapping import Mapping
from kestrel.loading.measures import Survey, check_names, fitted, marks_of
from kestrel.loading.parquet import Parquet
from kestrel.loading.rowids import RowIds, first_row, unhashed
from kestrel.loading.rows import Events, Rows
from kestrel.loading.streams import Blocking, Concatenated
from kestrel.loading.text import Text
from kestrel.loading.timeformat import TimeFormat
from kestrel.loading.wanted import with_needed_keys
from kestrel.loading.writers import is_being_written
from kestrel.settings import MINUTE_MS

FORMATS = ("ndjson", "json", "csv", "tsv", "w3c", "parquet")
_IF_WHOLE = "if it is whole, add a line end and run this again"
_UNENDED = f"has no line end, so it may be half written, and would get another id once it is whole; {_IF_WHOLE}"
_GROWING = "has no line end, and the file is still being written; run this again once it is whole, or add a line end"
_LEAST_BY = ("id", "advertiser", "type", "campaign", "time")
_UNPACKERS: dict[bytes, Callable[[Any], Any]] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": partial(Concatenated, bz2.BZ2Decompressor),
    b"\xfd7zXZ": partial(Concatenated, lzma.LZMADecompressor),
    b"\x28\xb5\x2f\xfd": lambda file: pa.CompressedInputStream(file, "zstd"),
    b"\x04\x22\x4d\x18": lambda file: pa.CompressedInputStream(file, "lz4"),
    b"PK\x03\x04": lambda file: _only_member(zipfile.ZipFile(file)),
}
_UNREADABLE = (OSError, EOFError, UnicodeError, zlib.error, lzma.LZMAError, zipfile.BadZipFile, pa.ArrowException)


@dataclass(frozen=True)
class Layout:
    format: str | None = None
    delimiter: str | None = None
    has_header: bool = True
    encoding: str = "utf-8-sig"
    replace_bad_bytes: bool = False
    checks_first: bool = True
    """Whether a compressed file is read to its end, where its checksum is, before any row is used."""


@dataclass(frozen=True)
class FilePart:
    """Some lines of a file. Converting them is the slow half, and may run on any thread."""

    last_line: int
    convert: Callable[[], Events]
    unhashed: NDArray[np.uint64] | None = None
    """See `rowids.unhashed`."""
    flaws: dict[int, str] = field(default_factory=dict)
    """As in `Rows`."""
    convert_for_digest: Callable[[], Events] | None = None
    """Under `Mapping.for_digest`, if that may give other events."""
    is_first: bool = False
    survey: Survey | None = None

    def events(self, mapping: Mapping) -> Events:
        """As they are sent."""
        events, reasons = fitted(self.convert(), mapping, self.flaws, self.survey)
        return events.without(reasons)


class Source:
    """A file, or standard input if `name` is `-`."""

    def __init__(self, name: str, layout: Layout, mapping: Mapping) -> None:
        self.name = name
        self._layout = layout
        self.mapping = mapping
        self.id_seed = b""
        """`RowIds.seed`, if the cluster knows this source."""
        self.was_taken = np.zeros(0, np.bool_)
        """For each of its known rows, whether an import has taken it."""
        self.row_ids = RowIds(mapping.id_salt)
        self.first_row = b""
        """Its digest, once it has been read."""
        self._first_batch: Rows | Events | None = None
        self._parquet: Parquet | None = None
        self._text: Text | None = None
        self.is_empty = True
        self.bytes_read = 0
        self.size: int | None = None
        if name != "-":
            status = os.stat(name)
            if stat.S_ISDIR(status.st_mode):
                raise Invalid(f"{name} is a folder; name its files, as in {os.path.join(name, '*')}")
            self.size = status.st_size if stat.S_ISREG(status.st_mode) else None
        self._marks: dict[str, set[str]] = {}
        self._searching = threading.Lock()
        self._names = set[str]()
        """Of the columns or keys that have been read."""

    def _read_again(self, mapping: Mapping) -> Iterator[Events]:
        """Nothing, for a pipe."""
        again = Source(self.name, replace(self._layout, checks_first=False), mapping)
        again.was_taken, again._names = self.was_taken, self._names
        with ThreadPoolExecutor() as pool, closing(again.parts()) as parts:
            while self.size is not None and (some := [*islice(parts, 4)]):
                yield from pool.map(lambda part: part.convert(), some)

    def _marks_of(self, field: str) -> set[str]:
        with self._searching:
            if field not in self._marks:
                self._marks[field] = set().union(*(marks_of(each, field) for each in self._read_again(self.mapping)))
            return self._marks[field]

    def _has(self, field: str) -> bool:
        """JSON has no header, so its first row with the field may come later."""
        ahead = self._read_again(self.mapping) if self.mapping.reads == "json" else ()
        return field in self._names or any(field in self._names for _ in ahead)

    @cached_property
    def least_row(self) -> tuple[Any, ...] | None:
        """The id, advertiser, type, campaign and written minute of the row with the least id.

        Sorting the file, saving it again and reading it in another zone all leave these as they are.
        """
        mapping = replace(self.mapping, time=self.mapping.time.as_written(), drop_unmapped=True, summed={}, viewed=())
        rows = []
        for events in self._read_again(mapping):
            table = events.decoded(mapping.added_types or ()).columns.to_arrow(_LEAST_BY)
            own = table.filter(pc.equal(table["id"], pc.min(table["id"]))).to_pylist()
            rows += [tuple((row | {"time": row["time"] // MINUTE_MS}).values()) for row in own]
            rows = sorted(rows)[:1]
        return min(rows, default=None)

    def first_advertiser(self) -> str:
        """That of the first row which is valid but for its time, so that no time flag changes it."""
        columns = {name: each for name, each in self.mapping.columns.items() if name != "time"}
        constants = self.mapping.constants | {"time": "2027-01-01T00:00:00Z"}
        mapping = replace(self.mapping, columns=columns, constants=constants, time=TimeFormat())
        batch = self._first_batch
        assert batch is not None
        events = mapping.convert(batch) if isinstance(batch, Rows) else mapped(batch, mapping)
        return str(*events.decoded(mapping.added_types or ()).columns.text("advertiser").to_arrow()[:1])

    def _open(self) -> io.BufferedReader:
        is_stdin = self.name == "-"
        return io.BufferedReader(Blocking(sys.stdin.fileno() if is_stdin else self.name, closefd=not is_stdin))

    def parts(self) -> Generator[FilePart]:
        self.row_ids = RowIds(self.mapping.id_salt, self.id_seed)
        row_ids = self.row_ids if self.mapping.make_ids else None
        column, is_first = LastColumn(self.mapping), True
        with self._open() as file, ExitStack() as stack:
            try:
                for batch in self._batches(file, stack):
                    if self.size is not None:
                        self.bytes_read = int(self._parquet.fraction_read * self.size) if self._parquet else file.tell()
                    self._names.update(batch.names.values() if isinstance(batch, Rows) else ())
                    if isinstance(batch, Rows) and self._text and batch.columns:
                        self.mapping.check_measured(batch.names.values())
                    if not self.first_row:
                        self.first_row, self._first_batch = first_row(batch), batch
                    if row_ids:
                        batch.ids = row_ids.next(batch)
                    doubt = self._doubt(batch, column)
                    lines = [*batch.lines[-1:].tolist(), *(reject.line for reject in batch.rejects[-1:])]
                    if lines:
                        self.is_empty = False
                        yield self._part(max(lines), batch, doubt, is_first)
                        is_first = False
            except Invalid as error:
                raise Invalid(f"{self.name}: {error}") from error
            except _UNREADABLE as error:
                raise Invalid(f"{self.name} is damaged, cut short or of another format: {error}") from error
            self.bytes_read = self.size or 0

    def _part(self, last_line: int, batch: Rows | Events, doubt: str, is_first: bool) -> FilePart:
        convert = partial(self._convert, batch, doubt)
        others = unhashed(batch) if self.mapping.make_ids and isinstance(batch, Rows) else None
        flaws = batch.flaws if isinstance(batch, Rows) else {}
        is_plain_table = isinstance(batch, Rows) and self._text and self.mapping.is_own_digest(batch.names)
        for_digest = None if is_plain_table else partial(convert, for_digest=True)
        return FilePart(last_line, convert, others, flaws, for_digest, is_first, Survey(self._marks_of, self._has))

    def _doubt(self, batch: Rows | Events, column: LastColumn) -> str:
        if not (isinstance(batch, Rows) and self._text):
            return ""
        column.add(batch)
        return column.doubt() if batch.lines[-1:].tolist() == [self._text.unended_line] else ""

    def _convert(self, batch: Rows | Events, doubt: str, for_digest: bool = False) -> Events:
        mapping = replace(self.mapping, for_digest=for_digest)
        if isinstance(batch, Events) and mapping.measured and len(batch.lines) and not for_digest:
            self._names.update(check_names(batch, mapping))
        events = mapping.convert(batch) if isinstance(batch, Rows) else mapped(batch, mapping)
        if isinstance(batch, Rows) and self._text and self._text.unended_line:
            unended = np.flatnonzero(events.lines == self._text.unended_line).tolist()
            if batch.ids is not None:
                events = events.without(dict.fromkeys(unended, _UNENDED))
            elif unended and self.size is not None and is_being_written(self.name, self.size):
                events = events.without(dict.fromkeys(unended, _GROWING))
            elif doubt:
                events = events.without(dict.fromkeys(unended, f"has no line end, and {doubt}; {_IF_WHOLE}"))
        return events

    def _batches(self, file: Any, stack: ExitStack) -> Iterator[Rows] | Iterator[Events]:
        layout, stream = self._layout, file
        for magic, unpack in _UNPACKERS.items():
            if file.peek(8).startswith(magic):
                packed = self._checked(file, unpack, stack) if layout.checks_first else file
                stream = stack.enter_context(io.BufferedReader(unpack(packed), MIB))
                break
        if layout.format == "parquet" or (layout.format is None and stream.peek(4).startswith(b"PAR1")):
            if stream is not file or self.size is None:  # Parquet is read from its end.
                stream = _copy_of(stream, stack)
            self._parquet = Parquet(stream, layout.replace_bad_bytes)
            self.mapping = replace(self.mapping, reads="parquet")
            return self._parquet.read(self.mapping)
        is_pipe = stream is file and self.size is None
        text = self._text = Text(stream, layout.encoding, layout.replace_bad_bytes, is_pipe)
        kind = layout.format or self._format_of(text)
        self.mapping = replace(self.mapping, reads="json" if kind in ("ndjson", "json") else "table")
        match kind:
            case "ndjson":
                batches = read_ndjson(text)
            case "json":
                batches = read_json(text, self.mapping.needed_keys)
            case "w3c":
                return w3c.read_w3c(text, self.mapping)
            case other:
                delimiter = layout.delimiter or ("\t" if other == "tsv" else None)
                return read_delimited(text, self.mapping, delimiter, layout.has_header, self.was_taken)
        return with_needed_keys(batches, self.mapping)

    def _checked(self, file: Any, unpack: Callable[[Any], Any], stack: ExitStack) -> Any:
        """Raises if the file is damaged. A flipped bit often unpacks into rows that look right."""
        file = _copy_of(file, stack) if self.size is None else file
        stream = stack.enter_context(unpack(file))
        while stream.read(MIB):
            pass
        file.seek(0)
        return file

    def _format_of(self, text: Text) -> str:
        head = text.head()
        if self._layout.has_header and w3c.OPENING.match(head):
            return "w3c"
        first_line = head.lstrip().partition("\n")[0].rstrip()
        suffixes = {suffix.lower() for suffix in Path(self.name).suffixes[-2:]}
        says_lines = suffixes & {".ndjson", ".jsonl"}
        if first_line.startswith("{"):
            is_document = not first_line.endswith("}") or wrapped_array(head, self.mapping.needed_keys)
            return "json" if first_line == "{" or (is_document and not says_lines) else "ndjson"
        if ".json" in suffixes or (first_line.startswith("[") and not suffixes & {".csv", ".tsv"}):
            return "json"
        return "ndjson" if says_lines else "csv"


def usable_parts(source: Source, from_line: int = 1) -> Iterator[FilePart]:
    """The parts that reach that line."""
    with closing(source.parts()) as parts:
        for part in parts:
            if part.last_line >= from_line:
                check_start(source, part)
                yield part


def check_start(source: Source, part: FilePart) -> None:
    """Raises if no row at the start of the file can be read.

    That means wrong options rather than bad rows, and one message serves better than a million rejects.
    """
    if part.is_first:
        first = part.convert()
        if not (len(first.lines) or any(cleaning.ADVICE in each.reason for each in first.rejects)):
            reject = first.rejects[0]
            raise Invalid(f"{source.name}, line {reject.line:,}: {reject.reason}")


async def read_next(parts: Iterator[FilePart]) -> FilePart | None:
    """Reads on a thread that can be left behind: a pipe may stay silent for ever, and Ctrl-C must still work."""
    future: Future[FilePart | None] = Future()
    future.set_running_or_notify_cancel()

    def read() -> None:
        try:
            future.set_result(next(parts, None))
        except Exception as error:
            future.set_exception(error)

    thread = threading.Thread(target=read, name="kestrel-read", daemon=True)
    thread.start()
    try:
        return await asyncio.wrap_future(future)
    finally:
        thread.join(timeout=1)


def _copy_of(stream: Any, stack: ExitStack) -> Any:
    copy = stack.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
    shutil.copyfileobj(stream, copy)
    copy.seek(0)
    return copy


def _only_member(archive: zipfile.ZipFile) -> Any:
    names = [name for name in archive.namelist() if not name.endswith("/") and not name.startswith("__MACOSX/")]
    if "[Content_Types].xml" in names or "mimetype" in names:
        raise Invalid("this is a spreadsheet; save it as CSV, with the id column formatted as text")
    if min((each.header_offset for each in archive.infolist()), default=0):
        raise Invalid("several archives were joined, and only the last would be read; name each file by itself")
    if len(names) != 1:
        raise Invalid(f"this archive holds {len(names)} files; unpack it and name them")
    return archive.open(names[0])
