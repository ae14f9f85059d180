"""Joins archives by copying their row groups as bytes. Only the footer is decoded."""

from collections.abc import Sequence
from pathlib import Path
from typing import BinaryIO

from kestrel.archive import index, thrift
from kestrel.archive.frames import FrameReader, FrameWriter
from kestrel.archive.layout import seal_archive
from kestrel.archive.parquet import (
    FILE_GROUPS,
    FILE_METADATA,
    GROUP_COLUMNS,
    MAGIC,
    GroupReader,
    Origin,
    describe,
    groups_of,
    read_back,
    read_footer,
    write_footer,
)
from kestrel.archive.thrift import BINARY, I64, LIST, STRUCT, Fields
from kestrel.storage.store import FileStore
from kestrel.storage.writeback import Writeback
from kestrel.timeline.files import FileRef

_COPY_BYTES = 1024 * 1024

# Field numbers in parquet.thrift.
_FILE_ROWS = 3
_GROUP_OFFSETS, _GROUP_ORDINAL = (5,), 7
_COLUMN_DETAILS, _COLUMN_OFFSETS = 3, (2,)
_DETAIL_OFFSETS = (9, 10, 11)


def splice(
    store: FileStore, partition: int, archives: Sequence[FileRef], level: int, origin: Origin | None = None
) -> tuple[FileRef, FileRef]:
    """The archives and their indexes must be on the file store, and verified."""
    name, path = store.new(partition, ".parquet")
    sources = [store.path(archive.name) for archive in archives]
    groups = [group for source in sources for group in groups_of(source)]
    with path.open("wb") as out:
        out.write(MAGIC)
        footers = [_append(source, out) for source in sources]
        described = describe(groups, origin).items()
        metadata = [{1: (BINARY, key.encode()), 2: (BINARY, text.encode())} for key, text in described]
        joined: Fields = footers[0] | {
            _FILE_ROWS: (I64, sum(group.rows for group in groups)),
            FILE_GROUPS: (LIST, (STRUCT, [group for footer in footers for group in thrift.items(footer, FILE_GROUPS)])),
            FILE_METADATA: (LIST, (STRUCT, metadata)),
        }
        write_footer(out, joined)
    origins = [(source, number) for source in sources for number in range(len(groups_of(source)))]

    def is_copied(at: int, reader: GroupReader, column: str) -> bool:
        if column == "time":  # A paced job may read for longer than the collector leaves an untouched file.
            store.touch(name)
        return reader.chunk(column) == GroupReader(*origins[at]).chunk(column)

    read_back(path, groups, is_copied)
    with FrameWriter(store.path(index.index_name(name))) as index_file:
        filters = []
        for archive in archives:
            with FrameReader(store.path(index.index_name(archive.name))) as source_index:
                filters += [index.copy_filter(source_index, f, index_file) for f in index.filters_of(source_index.path)]
        index.finish_index(index_file, filters)
    return seal_archive(store, name, groups, level)


def _append(path: Path, out: BinaryIO) -> Fields:
    """Copies a file's row groups, and returns its footer as it reads for their new place."""
    shift, writeback = out.tell() - len(MAGIC), Writeback(out.fileno())
    with path.open("rb") as source:
        footer, footer_start = read_footer(source)
        for offset in range(source.seek(len(MAGIC)), footer_start, _COPY_BYTES):
            out.write(source.read(min(_COPY_BYTES, footer_start - offset)))
            writeback.reach(out.tell())
    for group in thrift.items(footer, FILE_GROUPS):
        group.pop(_GROUP_ORDINAL, None)
        _shift(group, _GROUP_OFFSETS, shift)
        for column in thrift.items(group, GROUP_COLUMNS):
            _shift(column, _COLUMN_OFFSETS, shift)
            _shift(column[_COLUMN_DETAILS][1], _DETAIL_OFFSETS, shift)
    return footer


def _shift(fields: Fields, numbers: Sequence[int], shift: int) -> None:
    """Writers put 0 in an offset that they do not use."""
    for number in numbers:
        if number in fields and fields[number][1]:
            fields[number] = I64, fields[number][1] + shift
