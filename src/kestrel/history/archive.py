"""The archive file: Parquet, with a checksummed list of what each row group holds. See `docs/archive.md`."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec import Struct
from xxhash import xxh3_64_hexdigest

from kestrel.history.frames import check_format, file_name
from kestrel.history.schema import DICTIONARIES, SCHEMA, whole
from kestrel.storage.shelf import DamagedFile

FORMAT = 1
_LISTING, _CHECKSUM = "kestrel.listing", "kestrel.checksum"
_CODED_PLACES = [SCHEMA.get_field_index(name) for name in DICTIONARIES]
_INCOMPRESSIBLE = ("id_uuid", "position", "time")
_COMPRESSION = {name: "none" if name in _INCOMPRESSIBLE else "zstd" for name in SCHEMA.names}
_ENCODING = {
    "position": "DELTA_BINARY_PACKED",
    "time": "DELTA_BINARY_PACKED",
    "duplicate": "RLE",
    "ip_v4": "BYTE_STREAM_SPLIT",
}


class Group(Struct, frozen=True, array_like=True, gc=False):
    """One row group: only clicks or only impressions, sorted by advertiser and then by position."""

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
    """The version of the definition under which `duplicate` was decided; 0 if there were several."""


class _Listing(Struct):
    format: int
    groups: msgspec.Raw


def describe(groups: Sequence[Group]) -> dict[str, str]:
    """The file's key-value metadata. Parquet's own footer has no checksum, so readers never skip data by it."""
    listing = msgspec.json.encode({"format": FORMAT, "groups": groups})
    return {_LISTING: listing.decode(), _CHECKSUM: xxh3_64_hexdigest(listing)}


def open_writer(path: Path) -> pq.ParquetWriter:
    return pq.ParquetWriter(
        path,
        SCHEMA,
        compression=_COMPRESSION,
        use_dictionary=DICTIONARIES,
        column_encoding=_ENCODING,
        write_statistics=["position", "time", "advertiser"],
        write_page_checksum=True,
        store_schema=False,
        write_batch_size=8192,
        dictionary_pagesize_limit=2**30,  # Past this a column is stored as text, and a reader must hash every row.
        max_rows_per_page=2**20,  # Readers take whole row groups, and each page costs them a new zstd context.
    )


@contextmanager
def _reporting_damage(path: Path) -> Iterator[None]:
    try:
        yield
    except (FileNotFoundError, MemoryError):
        raise
    except (pa.ArrowException, OSError, KeyError, ValueError) as error:
        _footer.cache_clear()
        raise DamagedFile(file_name(path)) from error


@lru_cache(maxsize=32)
def _footer(path: Path) -> pq.FileMetaData:
    return pq.read_metadata(path)


@lru_cache(maxsize=1024)
def groups_of(path: Path) -> list[Group]:
    with _reporting_damage(path):
        metadata = _footer(path).metadata or {}
        text = metadata[_LISTING.encode()]
        if xxh3_64_hexdigest(text).encode() != metadata[_CHECKSUM.encode()]:
            raise ValueError("the list of row groups fails its checksum")
    listing = msgspec.json.decode(text, type=_Listing)
    check_format(path, listing.format, FORMAT)
    return msgspec.json.decode(listing.groups, type=list[Group])


class GroupReader:
    """Reads one row group, a column at a time. The file stays open for as long as this object lives."""

    def __init__(self, path: Path, number: int) -> None:
        self._path, self._number, self._rows = path, number, groups_of(path)[number].rows
        self._reader = pq.ParquetReader()
        with _reporting_damage(path):
            source, footer = pa.OSFile(str(path)), _footer(path)
            self._reader.open(
                source,
                metadata=footer,
                read_dictionary=_CODED_PLACES,
                pre_buffer=False,
                page_checksum_verification=True,
            )

    def column(self, name: str) -> pa.Array:
        with _reporting_damage(self._path):
            column = self._reader.read_row_group(self._number, [SCHEMA.get_field_index(name)], use_threads=False)[name]
            if len(column) != self._rows or column.type != SCHEMA.field(name).type:
                raise ValueError("the row group is not as listed")
            return whole(column)
