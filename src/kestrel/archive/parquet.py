"""The archive file: Parquet, with a checksummed list of what each row group holds. See `docs/archive.md`."""

import importlib
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from types import ModuleType
from typing import TYPE_CHECKING, Annotated, BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import Struct
from numpy.typing import NDArray
from xxhash import xxh3_64_hexdigest

from kestrel import levels
from kestrel.archive import pages, thrift
from kestrel.archive.footers import Footers
from kestrel.archive.frames import check_format, damage_in, raise_unreadable
from kestrel.archive.schema import DICTIONARIES, SCHEMA
from kestrel.counting.shares import Share
from kestrel.errors import Unavailable
from kestrel.levels import trimmed
from kestrel.storage.ranges import Range, Remote
from kestrel.storage.reader import ColdPath, Reader
from kestrel.storage.store import DamagedFile, Source

if TYPE_CHECKING:
    import pyarrow.parquet as pq

FORMAT = 3
"""Formats differ only in encodings. In 1 and 2 text is PLAIN, and in 1 `ip_v4` is BYTE_STREAM_SPLIT."""
TYPED_FORMAT = 4
"""Format 3, with events of added types."""
NEWEST_FORMAT = 5
"""Format 4, with row groups in log order."""
MAGIC = b"PAR1"
FILE_GROUPS, FILE_METADATA, GROUP_COLUMNS = 4, 5, 1
"""Field numbers in parquet.thrift."""
_LISTING, _CHECKSUM = "kestrel.listing", "kestrel.checksum"
_FIELDS = {field.name: (place, field) for place, field in enumerate(SCHEMA)}
_NEIGHBOURS = {
    name: (_FIELDS[first][0], _FIELDS[last][0])
    for first, last in (("type", "campaign"), ("ip_v4", "server"))
    for name in SCHEMA.names[_FIELDS[first][0] : _FIELDS[last][0] + 1]
}
_READ_WHOLE_ROWS = 2**14
_BATCH_ROWS, _BATCH_BYTES = 2**17, 2**24
_LARGE_RECORD_BYTES, _CACHED_BYTES = 512, 2**21
_INCOMPRESSIBLE = ("id_uuid", "position", "time")
WRITING = {
    "compression": {name: "none" if name in _INCOMPRESSIBLE else "zstd" for name in SCHEMA.names},
    "min_compression_savings": 0.15,  # Packed codes shrink by a tenth, which is not worth a replay's time.
    "use_dictionary": DICTIONARIES,
    "column_encoding": {
        "position": "DELTA_BINARY_PACKED",
        "time": "DELTA_BINARY_PACKED",
        "duplicate": "RLE",
        **dict.fromkeys(("id_uuid", "ip_v4"), "PLAIN"),
        # PLAIN puts a length before each value, and zstd then takes three times as long.
        **dict.fromkeys(("id_text", "user", "ip_text", "extra"), "DELTA_LENGTH_BYTE_ARRAY"),
    },
    "data_page_version": "2.0",
    "write_statistics": ["position", "time", "advertiser"],
    "write_page_checksum": True,
    "store_schema": False,
    "write_batch_size": _BATCH_ROWS,
    "dictionary_pagesize_limit": 2**30,  # Past this a column is stored as text, and a replay must judge every row.
    "max_rows_per_page": 2**20,  # Readers take whole row groups, and would only have to join the pages.
}
"""Arrow's options, which name every column's encoding. `pages.py` reads only these and the older formats'."""


class Group(Struct, frozen=True, array_like=True, gc=False):
    """One row group: only clicks or no clicks, and each advertiser's by position."""

    rows: int
    size: int
    """In memory."""
    clicks: bool
    start: int
    end: int
    first: int
    last: int
    lowest_advertiser: str
    highest_advertiser: str
    definition: int
    """The version of the definition under which `duplicate` was decided; 0 if readers must decide again."""
    added_types: Annotated[bool, levels.Since(5)] = False
    """Whether it has events of added types. If not, counting has no need to read `type`."""
    in_log_order: Annotated[bool, levels.Since(6)] = False
    """It has the pages of `copied.py`. Every other row group is sorted by advertiser."""


class Origin(Struct, frozen=True, gc=False, omit_defaults=True):
    """Of a merged archive. It tells what the file holds even if the log has lost the record of that merge."""

    position: int
    """The merge took whole archives that the log listed at this position."""
    start: int
    """If below `END_OF_TIME`: it dropped their records before this minute, and wrote one file for each period."""
    share: Share | None
    ancestors: Annotated[tuple[tuple[int, bytes], ...], levels.Since(7, ignorable=True)] = ()
    """The archives that went into it, also through earlier merges. See `archive/ancestry.py`."""
    names_all: Annotated[bool, levels.Since(7, ignorable=True)] = False
    """It has no record of any other archive. Merges of earlier releases named none."""


class _Listing(Struct):
    format: int
    groups: msgspec.Raw
    origin: Annotated[Origin | None, levels.Since(6)] = None


def describe(groups: Sequence[Group], origin: Origin | None = None) -> dict[str, str]:
    """The file's key-value metadata. Parquet's own footer has no checksum, so readers never skip data by it."""
    format = TYPED_FORMAT if any(group.added_types for group in groups) else FORMAT
    format = NEWEST_FORMAT if any(group.in_log_order for group in groups) else format
    listing = msgspec.json.encode(
        {"format": format, "groups": trimmed(groups), **({"origin": origin} if origin else {})}
    )
    return {_LISTING: listing.decode(), _CHECKSUM: xxh3_64_hexdigest(listing)}


def arrow_parquet() -> ModuleType:
    """Imported on demand: it brings three clouds' clients, 12 MB in each process, and most processes never need it."""
    return importlib.import_module("pyarrow.parquet")


def open_writer(file: pa.NativeFile, record_bytes: int) -> "pq.ParquetWriter":
    """Arrow ends a page only between batches. Those of large events are kept small enough for the processor's cache."""
    batch_bytes = _CACHED_BYTES if record_bytes > _LARGE_RECORD_BYTES else _BATCH_BYTES
    batch = max(1, min(_BATCH_ROWS, batch_bytes // record_bytes))
    return arrow_parquet().ParquetWriter(file, SCHEMA, **{**WRITING, "write_batch_size": batch})


@contextmanager
def _reporting_damage(path: Source) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise_unreadable(path, error)
    except pages.FAILURES as error:
        _contents.cache_clear()
        raise damage_in(path) from error


def _footer_bounds(file: BinaryIO) -> tuple[int, int]:
    end = file.seek(max(0, file.seek(0, os.SEEK_END) - 8))
    if (start := end - int.from_bytes(file.read(4), "little")) < 0:
        raise ValueError("the footer is longer than the file")
    return start, end


def footer_start(file: BinaryIO) -> int:
    return _footer_bounds(file)[0]


def read_footer(file: BinaryIO, wanted: thrift.Wanted = None) -> tuple[thrift.Fields, int]:
    """Parquet's footer, and the offset at which it begins."""
    start, end = _footer_bounds(file)
    file.seek(start)
    return thrift.decode(file.read(end - start), wanted), start


def origin_in(footer: memoryview) -> Origin | None:
    """Unverified, so only a hint."""
    with suppress(*pages.FAILURES, msgspec.DecodeError):
        text = metadata_of(thrift.decode(bytes(footer), {FILE_METADATA: None}))[_LISTING.encode()]
        return msgspec.json.decode(text, type=_Listing).origin
    return None


def metadata_of(footer: thrift.Fields) -> dict[bytes, bytes]:
    return {entry[1][1]: entry[2][1] for entry in thrift.items(footer, FILE_METADATA)}


def write_footer(file: BinaryIO, footer: thrift.Fields) -> None:
    encoded = thrift.encode(footer)
    file.write(encoded + len(encoded).to_bytes(4, "little") + MAGIC)


def _read_contents(path: Source) -> tuple[list[Group], NDArray[np.int64], Origin | None]:
    """The second part has the `chunk_of` each column in each row group."""
    with _reporting_damage(path), path.open("rb") as file:
        footer, size = read_footer(file, {FILE_METADATA: None, FILE_GROUPS: {GROUP_COLUMNS: pages.CHUNK_FIELDS}})
        metadata = metadata_of(footer)
        text = metadata[_LISTING.encode()]
        if xxh3_64_hexdigest(text).encode() != metadata[_CHECKSUM.encode()]:
            raise ValueError("the list of row groups fails its checksum")
        listing = msgspec.json.decode(text, type=_Listing)
        check_format(path, listing.format, 1, 2, FORMAT, TYPED_FORMAT, NEWEST_FORMAT)
        groups = msgspec.json.decode(listing.groups, type=list[Group])
        columns = (each for group in thrift.items(footer, FILE_GROUPS) for each in thrift.items(group, GROUP_COLUMNS))
        chunks = np.array([*map(pages.chunk_of, columns)], np.int64).reshape(len(groups), len(SCHEMA), -1)
        if chunks.min() < 0 or chunks[..., :2].max() > size:
            raise ValueError("a column lies outside the file")
    return groups, chunks, listing.origin


def _weight(contents: tuple[list[Group], object, Origin | None]) -> int:
    """In row groups, each of which takes about a kilobyte."""
    groups, _, origin = contents
    return len(groups) + sum(len(tags) + 128 for _, tags in (origin.ancestors if origin else ())) // 1024


_contents = Footers(_read_contents, _weight)


def groups_of(path: Source) -> list[Group]:
    return _contents(path)[0]


def origin_of(path: Source) -> Origin | None:
    return _contents(path)[2]


def column_ranges(file: Remote, number: int, names: Iterable[str]) -> list[Range]:
    """Where some columns of a row group lie."""
    chunks = _contents(file)[1][number].tolist()
    return [Range(file, *chunks[_FIELDS[name][0]][:2]) for name in names]


class GroupReader:
    """Reads one row group, a column at a time. The file stays open for as long as this object lives."""

    def __init__(self, path: Source, number: int) -> None:
        groups, chunks, _ = _contents(path)
        self._path, self._number, self._rows, self._chunks = path, number, groups[number].rows, chunks[number].tolist()
        with _reporting_damage(path):
            self._file = path if isinstance(path, Remote) else Reader(path)
        self._stretches: dict[int, memoryview] = {}

    def column(self, name: str, rows: NDArray[np.int64] | None = None) -> pa.Array:
        """`rows` selects some of a column that has no dictionary."""
        with _reporting_damage(self._path):
            whole = *self._chunk(name), _FIELDS[name][1], self._rows
            return pages.decode(*whole) if rows is None else pages.decode_some(*whole, rows)

    def holds(self, name: str, expected: pa.Array) -> bool:
        """Whether the column has exactly these values. Plain ones are compared a page at a time, in the cache."""
        if isinstance(expected, pa.DictionaryArray):
            # Arrow stores a dictionary as it is given, so the quick test nearly always settles it.
            read = self.column(name)
            return bool(read.equals(expected) or read.dictionary_decode().equals(expected.dictionary_decode()))
        with _reporting_damage(self._path):
            for values, _ in pages.decode_pages(*self._chunk(name), _FIELDS[name][1], self._rows):
                if not values.equals(expected[: len(values)]):
                    return False
                expected = expected[len(values) :]
        return not len(expected)

    def chunk(self, name: str) -> tuple[bytes | memoryview, int]:
        """A column's pages as they are stored, and their codec."""
        with _reporting_damage(self._path):
            return self._chunk(name)

    def _chunk(self, name: str) -> tuple[bytes | memoryview, int]:
        """Each read of a cold file waits for the disk, so it takes the column's neighbours too."""
        offset, size, codec = self._chunks[place := _FIELDS[name][0]]
        if not isinstance(self._path, ColdPath):
            return self._file.read(offset, size), codec
        first, last = (0, -1) if self._rows <= _READ_WHOLE_ROWS else _NEIGHBOURS.get(name, (place, place))
        start, end = self._chunks[first][0], sum(self._chunks[last][:2])
        if not start <= offset <= end - size:
            raise ValueError("the columns are out of order")
        if first not in self._stretches:
            self._stretches[first] = memoryview(self._file.read(start, end - start))
        return self._stretches[first][offset - start :][:size], codec


def read_back(path: Path, groups: Sequence[Group], is_right: Callable[[int, GroupReader, str], bool]) -> None:
    """Tests each column of each row group of a new file, which is about to become the only copy of its records."""
    with suppress(DamagedFile):
        readers = enumerate(GroupReader(path, number) for number in range(len(groups)))
        if groups_of(path) == groups and all(is_right(*each, name) for each in readers for name in SCHEMA.names):
            return
    path.unlink()
    raise Unavailable(
        "a new archive did not read back as it was written, and was not published; check this node's disk and "
        f"memory, and whether pyarrow {pa.__version__} is the version that Kestrel pins"
    )
