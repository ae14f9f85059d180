"""Puts the unknown fields that gateways have compressed into an archive as they are, each batch's as one page.

Arrow has no way to take a finished page. It writes such a row group with an empty column `extra`, which is the last.
The pages follow that, and the footer is then pointed at them. See `journal/compressing-once.md`.
"""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from xxhash import xxh3_64_intdigest

from kestrel.archive import pages, thrift
from kestrel.archive.parquet import (
    FILE_GROUPS,
    FILE_METADATA,
    GROUP_COLUMNS,
    GroupReader,
    metadata_of,
    read_footer,
    write_footer,
)
from kestrel.archive.schema import SCHEMA
from kestrel.counting.extras import Extras

COLUMN = "extra"
_LISTING = "kestrel.pages"
_FINGERPRINTED_BYTES = 1024
_GROUP_RAW_SIZE, _GROUP_SIZE = 2, 6
"""Field numbers in parquet.thrift."""


class Page(NamedTuple):
    offset: int
    head: bytes
    fingerprint: int
    """Of the gateway's frame, which follows the head."""


def fingerprint(compressed: memoryview) -> int:
    """It tells frames apart nearly always, and proves nothing."""
    return xxh3_64_intdigest(compressed[-_FINGERPRINTED_BYTES:], len(compressed))


class CopiedChunk:
    """One row group's column `extra`."""

    def __init__(self, file: pa.NativeFile, batches: Sequence[Extras]) -> None:
        """Appends it to the file."""
        self._batches, self._pieces = batches, list[bytes | memoryview]()
        self.offset, self.size, self.raw_size, self.pages = file.tell(), 0, 0, list[Page]()
        for each in batches:
            head = pages.head_of_plain(len(each.rows), each.size, each.compressed)
            self._pieces += head, each.compressed
            self.pages.append(Page(self.offset + self.size, head, fingerprint(each.compressed)))
            self.size += len(head) + len(each.compressed)
            self.raw_size += len(head) + each.size
        file.writelines(self._pieces)

    def reads_back(self, reader: GroupReader) -> bool:
        """Whether the file has the log's bytes, and they unpack into texts of the lengths that the log states."""
        stored, codec = reader.chunk(COLUMN)
        stored, at = bytes(stored), 0
        for piece in self._pieces:
            if not stored.startswith(piece, at):
                return False
            at += len(piece)
        decoded = pages.decode_pages(stored, codec, SCHEMA.field(COLUMN), sum(len(each.rows) for each in self._batches))
        try:
            return all(_have_lengths(texts, each) for (texts, _), each in zip(decoded, self._batches, strict=True))
        except pages.FAILURES:
            return False


def _have_lengths(texts: pa.Array, batch: Extras) -> bool:
    ends = np.frombuffer(texts.buffers()[1], np.int32, len(texts), 4)
    return ends.tobytes() == batch.lengths.cumsum(dtype=np.int32).tobytes()


def describe(chunks: Iterable[CopiedChunk]) -> dict[str, str]:
    """Key-value metadata, with which a replica finds the pages in its own log."""
    listed = [page for chunk in chunks for page in chunk.pages]
    return {_LISTING: msgspec.json.encode(listed).decode()} if listed else {}


def listed_in(footer: memoryview) -> list[Page]:
    """The footer may be damaged, and the pages then wrong."""
    try:
        metadata = metadata_of(thrift.decode(bytes(footer), {FILE_METADATA: None}))
        return msgspec.json.decode(metadata[_LISTING.encode()], type=list[Page])
    except pages.FAILURES:
        return []


def point_footer_at(path: Path, chunks: Mapping[int, CopiedChunk]) -> None:
    """Each chunk is under the number of its row group."""
    with path.open("r+b") as file:
        footer, start = read_footer(file)
        groups = thrift.items(footer, FILE_GROUPS)
        for number, chunk in chunks.items():
            group = groups[number]
            column = thrift.items(group, GROUP_COLUMNS)[SCHEMA.get_field_index(COLUMN)]
            growth = pages.move_to_plain(column, chunk.offset, chunk.raw_size, chunk.size)
            for field, more in zip((_GROUP_RAW_SIZE, _GROUP_SIZE), growth, strict=True):
                group[field] = thrift.I64, group[field][1] + more
        file.truncate(file.seek(start))
        write_footer(file, footer)
