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
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.errors import Invalid
from kestrel.limits import MIB
from kestrel.loading import cleaning, w3c
from kestrel.loading.amounts import marks_in
from kestrel.loading.cut import LastColumn
from kestrel.loading.delimited import read_delimited
from kestrel.loading.jsonfile import read_json, read_ndjson, wrapped_array
from kestrel.loading.jsonrows import mapped
from kestrel.loading.mapping import Mapping
from kestrel.loading.measures import Survey, check_names, fitted, marks_of
from kestrel.loading.members import texts_at
from kestrel.loading.parquet import Parquet
from kestrel.loading.rowids import RowIds, first_row
from kestrel.loading.rows import Events, Faults, Rows
from kestrel.loading.streams import Blocking, Concatenated
from kestrel.loading.text import Text
from kestrel.loading.timeformat import TimeFormat
from kestrel.loading.wanted import with_needed_keys
from kestrel.loading.writers import is_being_written
from kestrel.settings import MINUTE_MS

T = TypeVar("T")

FORMATS = ("ndjson", "json", "csv", "tsv", "w3c", "parquet")
HELD_PARTS = 100
"""Each has about 2 MiB of text."""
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
_CONVERTERS = ThreadPoolExecutor(2, "kestrel-convert")
"""More threads would mostly hand each other the interpreter's lock, which costs CPU."""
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


@dataclass
class FilePart:
    """Some lines of a file. Converting them is the slow half, and may run on any thread."""

    source: "Source"
    batch: Rows | Events
    last_line: int
    bytes_read: int
    is_first: bool
    unended: str
    """The reason to reject its last line, if that has no line end."""
    _converted: Events | None = None

    @property
    def flaws(self) -> dict[int, str]:
        return self.batch.flaws if isinstance(self.batch, Rows) else {}

    def convert(self) -> Events:
        if self._converted is None:
            if isinstance(self.batch, Events) and self.source.mapping.measured and len(self.batch.lines):
                self.source.names.update(check_names(self.batch, self.source.mapping))
            self._converted = self.under(self.source.mapping)
        return self._converted

    def under(self, mapping: Mapping) -> Events:
        events = mapped(self.batch, mapping)
        unended = np.flatnonzero(events.lines == self.last_line).tolist() if self.unended else []
        return events.without(dict.fromkeys(unended, self.unended))

    def events(self) -> Events:
        """As they are sent."""
        events, reasons = fitted(self.convert(), self.source.mapping, self.flaws, self.source.survey)
        return events.without(reasons)

    def cells(self, field: str) -> pa.Array | None:
        """A field's text in all rows, valid or not, which is much quicker to get. None unless columns hold it."""
        batch, mapping = self.batch, self.source.mapping
        if isinstance(batch, Rows):
            columns = [batch.column(name) for name in mapping.columns_of(field)]
        else:
            columns = [texts_at(batch, name) for name in mapping.columns_of(field)]
        if field in mapping.constants or any(each is None for each in columns):
            return None
        return mapping.read_field(field, columns, [], Faults())

    def check_start(self) -> None:
        """Raises if no row at the start of the file can be read.

        That means wrong options rather than bad rows, and one message serves better than a million rejects.
        """
        rejects = self.convert().rejects if self.is_first and not len(self.convert().lines) else []
        if rejects and not any(cleaning.ADVICE in each.reason for each in rejects):
            raise Invalid(f"{self.source.name}, line {rejects[0].line:,}: {rejects[0].reason}")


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
        self.names = set[str]()
        """Of the columns or keys that have been read."""
        self.survey = Survey(self._marks_of, self._has)
        self._ahead = deque[FilePart]()
        self._unread: Iterator[FilePart] = iter(())
        self._least: list[tuple[Any, ...]] | None = None

    def _read_again(self, mapping: Mapping) -> Iterable[FilePart]:
        """Nothing, for a pipe."""
        again = Source(self.name, replace(self._layout, checks_first=False), mapping)
        again.was_taken, again.names = self.was_taken, self.names
        return () if self.size is None else again.parts()

    def _marks_of(self, field: str) -> set[str]:
        with self._searching:
            if field not in self._marks:
                marks = set[str]()
                for part in self._read_again(self.mapping):
                    if (cells := part.cells(field)) is None or marks_in(cells) - marks:
                        marks |= marks_of(part.convert(), field)
                self._marks[field] = marks
            return self._marks[field]

    def _has(self, field: str) -> bool:
        """JSON has no header, so its first row with the field may come later."""
        ahead = map(FilePart.convert, self._read_again(self.mapping)) if self.mapping.reads == "json" else ()
        return field in self.names or any(field in self.names for _ in ahead)

    def least_row(self, latest: FilePart) -> tuple[Any, ...] | None:
        """The id, advertiser, type, campaign and written minute of the row with the least id, or in a pipe so far.

        Sorting the file, saving it again and reading it in another zone all leave these as they are.
        """
        mapping = replace(self.mapping, time=self.mapping.time.as_written(), drop_unmapped=True, summed={}, viewed=())
        parts = [latest] if self.size is None else self._all_parts(latest, mapping) if self._least is None else ()
        rows = self._least or []
        for part in parts:
            if not rows or (ids := part.cells("id")) is None or (pc.min(ids).as_py() or "") <= rows[0][0]:
                table = part.under(mapping).decoded(mapping.added_types).columns.to_arrow(_LEAST_BY)
                own = table.filter(pc.equal(table["id"], pc.min(table["id"]))).to_pylist()
                rows = sorted(rows + [tuple((row | {"time": row["time"] // MINUTE_MS}).values()) for row in own])[:1]
        self._least = rows
        return min(rows, default=None)

    def _all_parts(self, latest: FilePart, mapping: Mapping) -> Iterable[FilePart]:
        """Reading text is up to a quarter of the work, so a short file waits in memory and is not read again."""
        if latest.is_first and mapping.reads != "parquet":
            self._ahead.extend(islice(self._unread, HELD_PARTS))
            if len(self._ahead) < HELD_PARTS:
                return [latest, *self._ahead]
        return self._read_again(mapping)

    def first_advertiser(self) -> str:
        """That of the first row which is valid but for its time, so that no time flag changes it."""
        columns = {name: each for name, each in self.mapping.columns.items() if name != "time"}
        constants = self.mapping.constants | {"time": "2027-01-01T00:00:00Z"}
        mapping = replace(self.mapping, columns=columns, constants=constants, time=TimeFormat())
        assert self._first_batch is not None
        return str(*mapped(self._first_batch, mapping).decoded(mapping.added_types).text("advertiser")[:1])

    def parts(self) -> Iterator[FilePart]:
        self._ahead, self._unread = deque(), self._read()
        while part := self._ahead.popleft() if self._ahead else next(self._unread, None):
            self.bytes_read = part.bytes_read
            yield part
        self.bytes_read = self.size or 0

    def _read(self) -> Iterator[FilePart]:
        self.row_ids, self.is_empty = RowIds(self.mapping.id_salt, self.id_seed), True
        column, is_stdin = LastColumn(self.mapping), self.name == "-"
        raw = Blocking(sys.stdin.fileno() if is_stdin else self.name, closefd=not is_stdin)
        with io.BufferedReader(raw) as file, ExitStack() as stack:
            try:
                for batch in self._batches(file, stack):
                    at = self.size and (int(self._parquet.fraction_read * self.size) if self._parquet else file.tell())
                    self.names.update(batch.names.values() if isinstance(batch, Rows) else ())
                    if isinstance(batch, Rows) and self._text and batch.columns:
                        self.mapping.check_measured(batch.names.values())
                    if not self.first_row:
                        self.first_row, self._first_batch = first_row(batch), batch
                    if self.mapping.make_ids:
                        batch.ids = self.row_ids.next(batch)
                    if lines := [*batch.lines[-1:].tolist(), *(reject.line for reject in batch.rejects[-1:])]:
                        is_first, self.is_empty = self.is_empty, False
                        yield FilePart(self, batch, max(lines), at or 0, is_first, self._why_unended(batch, column))
            except Invalid as error:
                raise Invalid(f"{self.name}: {error}") from error
            except _UNREADABLE as error:
                raise Invalid(f"{self.name} is damaged, cut short or of another format: {error}") from error

    def _why_unended(self, batch: Rows | Events, column: LastColumn) -> str:
        if not (isinstance(batch, Rows) and self._text and len(batch.lines)):
            return ""
        column.add(batch)
        if batch.lines[-1] != self._text.unended_line:
            return ""
        if batch.ids is not None:
            return _UNENDED
        if self.size is not None and is_being_written(self.name, self.size):
            return _GROWING
        return (doubt := column.doubt()) and f"has no line end, and {doubt}; {_IF_WHOLE}"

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


async def converting(function: Callable[..., T], *arguments: Any) -> T:
    return await asyncio.wrap_future(_CONVERTERS.submit(function, *arguments))


async def read_parts(source: Source) -> AsyncIterator[FilePart]:
    """Reads on threads that can be left behind: a pipe may stay silent for ever, and Ctrl-C must still work."""

    def read(future: Future[FilePart | None]) -> None:
        try:
            future.set_result(next(parts, None))
        except Exception as error:
            future.set_exception(error)

    parts = source.parts()
    while (future := Future[FilePart | None]()).set_running_or_notify_cancel():
        (thread := threading.Thread(target=read, args=[future], name="kestrel-read", daemon=True)).start()
        try:
            if not (part := await asyncio.wrap_future(future)):
                return
        finally:
            thread.join(timeout=1)
        yield part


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
