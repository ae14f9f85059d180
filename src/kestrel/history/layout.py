"""Arranges records into row groups, and writes them as an archive with its index."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from kestrel.counting.columns import Columns
from kestrel.counting.text import Keys, Mask
from kestrel.history import index, schema
from kestrel.history.archive import Group, describe, open_writer
from kestrel.history.frames import FrameWriter
from kestrel.history.series import Integers, rank_texts, sort_order
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef

GROUP_ROWS = 2**17
BAND_ROWS = 2**15
"""A minute with this many impressions, or clicks, has row groups to itself. Quieter minutes share them."""


@dataclass(frozen=True)
class Records:
    """Events, with what the archive adds to each."""

    columns: Columns
    keys: Keys
    position: Integers
    duplicate: Mask


def write_archive(
    shelf: Shelf, partition: int, records: Records, rows: Integers, definition: int, filter_bits: int, level: int = 0
) -> tuple[FileRef, FileRef]:
    """Writes some of the records, given as indexes in log order."""
    name, path = shelf.new(partition, ".parquet")
    filters = []
    with open_writer(path) as writer, FrameWriter(shelf.path(index.index_name(name))) as index_file:
        for members in _groups(records.columns, rows):
            columns, position = _pick(records.columns, members), records.position.take(members)
            table = columns.to_arrow().append_column("position", pa.array(position))
            table = table.append_column("duplicate", pa.array(records.duplicate.take(members)))
            writer.write_table(schema.pack(table))
            lowest, highest = table["advertiser"][0].as_py(), table["advertiser"][-1].as_py()
            first, last = int(position.min()), int(position.max())
            group = Group(len(table), bool(columns.click[0]), *columns.span, first, last, lowest, highest, definition)
            filters.append(index.write_filter(index_file, group, records.keys.take(members, axis=0), filter_bits))
        groups = [each.group for each in filters]
        writer.add_key_value_metadata(describe(groups))
        index.finish_index(index_file, filters)
    return seal_archive(shelf, name, groups, level)


def seal_archive(shelf: Shelf, name: str, groups: Sequence[Group], level: int) -> tuple[FileRef, FileRef]:
    extent = sum(g.rows for g in groups), min(g.start for g in groups), max(g.end for g in groups)
    fields = {"first": min(g.first for g in groups), "last": max(g.last for g in groups), "level": level}
    archive = shelf.seal(name, "archive", *extent, **fields)
    return archive, shelf.seal(index.index_name(name), "index", *extent, **fields)


def _pick(columns: Columns, rows: Integers) -> Columns:
    codes = rows.astype(np.int32)
    time, minute, click = columns.time.take(rows), columns.minute.take(rows), columns.click.take(rows)
    return Columns(time, minute, click, lambda name: columns.text(name).take(codes))


def _groups(columns: Columns, rows: Integers) -> Iterator[Integers]:
    click = columns.click.take(rows)
    for typed in (rows[~click], rows[click]):
        if not len(typed):
            continue
        picked = _pick(columns, typed)
        advertisers, advertiser = rank_texts(picked.text("advertiser").to_arrow())
        band = _bands(picked.minute - picked.span[0])
        ordered = typed.take(sort_order(band * len(advertisers) + advertiser))
        for members in np.split(ordered, np.bincount(band).cumsum()[:-1]):
            yield from np.array_split(members, -(-len(members) // GROUP_ROWS))


def _bands(minute: Integers) -> Integers:
    """Numbers runs of minutes, so that a reader of a few minutes skips most row groups."""
    sizes = np.bincount(minute)
    band_of = np.zeros(len(sizes), np.int64)
    band = held = 0
    for each in sizes.nonzero()[0].tolist():
        size = int(sizes[each])
        if held >= GROUP_ROWS // 2 or (held and size >= BAND_ROWS):
            band, held = band + 1, 0
        band_of[each] = band
        held += GROUP_ROWS if size >= BAND_ROWS else size
    return band_of.take(minute)
