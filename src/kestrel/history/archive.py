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
_COMPRESSION = {name: "none" if name in ("id_uuid", "position", "time") else "zstd" for name in SCHEMA.names}
_ENCODING = {"position": "DELTA_BINARY_PACKED", "time": "DELTA_BINARY_PACKED", "ip_v4": "BYTE_STREAM_SPLIT"}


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


def read_column(path: Path, number: int, name: str) -> pa.Array:
    """One column of one row group."""
    with _reporting_damage(path), pa.OSFile(str(path)) as source:
        reader, place = pq.ParquetReader(), SCHEMA.get_field_index(name)
        coded = [place] if name in DICTIONARIES else None
        reader.open(source, metadata=_footer(path), read_dictionary=coded, page_checksum_verification=True)
        column = reader.read_row_group(number, [place], use_threads=False)[name]
        if len(column) != groups_of(path)[number].rows or column.type != SCHEMA.field(name).type:
            raise ValueError("the row group is not as listed")
        return whole(column)
