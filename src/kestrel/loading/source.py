"""Opens one input file, unpacks it, and hands it to the reader for its format."""

import bz2
import gzip
import io
import lzma
import os
import shutil
import stat
import sys
import tempfile
import zipfile
import zlib
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow as pa

from kestrel.errors import Invalid
from kestrel.limits import KIB, MIB
from kestrel.loading.delimited import read_delimited
from kestrel.loading.jsonfile import WRAPPER, read_json, read_ndjson, to_rows
from kestrel.loading.mapping import Mapping
from kestrel.loading.parquet import Parquet
from kestrel.loading.rows import Events, Rows
from kestrel.loading.text import Text

FORMATS = ("ndjson", "json", "csv", "tsv", "parquet")
_UNPACKERS: dict[bytes, Callable[[Any], Any]] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7zXZ": lzma.open,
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


@dataclass(frozen=True)
class Part:
    """Some lines of a file. Converting them is the slow half, and may run on any thread."""

    last_line: int
    convert: Callable[[], Events]


class Source:
    """A file, or standard input if `name` is `-`."""

    def __init__(self, name: str, layout: Layout, mapping: Mapping) -> None:
        self.name = name
        self._layout = layout
        self._mapping = mapping
        self._parquet: Parquet | None = None
        self.is_empty = True
        self.bytes_read = 0
        self.size: int | None = None
        if name != "-":
            status = os.stat(name)
            if stat.S_ISDIR(status.st_mode):
                raise Invalid(f"{name} is a folder; name its files, as in {os.path.join(name, '*')}")
            self.size = status.st_size if stat.S_ISREG(status.st_mode) else None

    def parts(self) -> Generator[Part]:
        is_stdin = self.name == "-"
        with (
            open(sys.stdin.fileno() if is_stdin else self.name, "rb", closefd=not is_stdin) as file,
            ExitStack() as stack,
        ):
            try:
                for batch in self._batches(file, stack):
                    if self.size is not None:
                        self.bytes_read = int(self._parquet.fraction_read * self.size) if self._parquet else file.tell()
                    lines = [*batch.lines[-1:].tolist(), *(reject.line for reject in batch.rejects[-1:])]
                    if lines:
                        self.is_empty = False
                        yield Part(max(lines), partial(self._convert, batch))
            except Invalid as error:
                raise Invalid(f"{self.name}: {error}") from error
            except _UNREADABLE as error:
                raise Invalid(f"{self.name} is damaged, cut short or of another format: {error}") from error
            self.bytes_read = self.size or 0

    def _convert(self, batch: Rows | Events) -> Events:
        if isinstance(batch, Rows):
            return self._mapping.convert(batch)
        return batch if self._mapping.is_identity else self._mapping.convert(to_rows(batch, self._mapping))

    def _batches(self, file: Any, stack: ExitStack) -> Iterator[Rows] | Iterator[Events]:
        layout, stream = self._layout, file
        for magic, unpack in _UNPACKERS.items():
            if file.peek(8).startswith(magic):
                stream = stack.enter_context(io.BufferedReader(unpack(file), MIB))
                break
        if layout.format == "parquet" or (layout.format is None and stream.peek(4).startswith(b"PAR1")):
            if stream is not file or self.size is None:  # Parquet is read from its end.
                copy = stack.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
                shutil.copyfileobj(stream, copy)
                stream = copy
            self._parquet = Parquet(stream)
            return self._parquet.read(self._mapping)
        text = Text(stream, layout.encoding, layout.replace_bad_bytes)
        stack.callback(text.close)
        match layout.format or self._format_of(text):
            case "ndjson":
                return read_ndjson(text)
            case "json":
                return read_json(text)
            case other:
                delimiter = layout.delimiter or ("\t" if other == "tsv" else None)
                return read_delimited(text, self._mapping, delimiter, layout.has_header)

    def _format_of(self, text: Text) -> str:
        head = text.read(64 * KIB)
        text.give_back(head)
        first_line = head.lstrip().partition("\n")[0].rstrip()
        suffixes = {suffix.lower() for suffix in Path(self.name).suffixes[-2:]}
        says_lines = suffixes & {".ndjson", ".jsonl"}
        if first_line.startswith("{"):
            is_document = not first_line.endswith("}") or WRAPPER.match(head)
            return "json" if first_line == "{" or (is_document and not says_lines) else "ndjson"
        if ".json" in suffixes or (first_line.startswith("[") and not suffixes & {".csv", ".tsv"}):
            return "json"
        return "ndjson" if says_lines else "csv"


def _only_member(archive: zipfile.ZipFile) -> Any:
    names = [name for name in archive.namelist() if not name.endswith("/") and not name.startswith("__MACOSX/")]
    if "[Content_Types].xml" in names or "mimetype" in names:
        raise Invalid("this is a spreadsheet; save it as CSV, with the id column formatted as text")
    if len(names) != 1:
        raise Invalid(f"this archive holds {len(names)} files; unpack it and name them")
    return archive.open(names[0])
