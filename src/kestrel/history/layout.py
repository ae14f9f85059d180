"""Arranges records into row groups, and writes them as an archive with its index."""

from collections.abc import Iterator, Sequence

import numpy as np

from kestrel.history import index
from kestrel.history.archive import Group, describe, open_writer
from kestrel.history.frames import FrameWriter
from kestrel.history.records import Records
from kestrel.history.series import Integers, sort_order
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef

GROUP_ROWS = 2**17
GROUP_BYTES = 32 * 1024 * 1024
BAND_ROWS = 2**15
"""A minute with this many impressions, or clicks, has row groups to itself. Quieter minutes share them."""
SHARED_BAND_ROWS = 2**19
"""Quiet minutes are sorted by advertiser this many at a time, so that a campaign is named in few row groups."""


def write_archive(
    shelf: Shelf, partition: int, records: Records, rows: Integers, definition: int, filter_bits: int, level: int = 0
) -> tuple[FileRef, FileRef]:
    """Writes some of the records, given as indexes in log order."""
    name, path = shelf.new(partition, ".parquet")
    filters = []
    with open_writer(path) as writer, FrameWriter(shelf.path(index.index_name(name))) as index_file:
        for members in _groups(records, rows):
            table, minute = records.stored(members), records.minute.take(members)
            writer.write_table(table)
            position = table["position"].to_numpy()
            group = Group(
                rows=len(table),
                size=table.nbytes,
                clicks=bool(records.click[members[0]]),
                start=int(minute.min()),
                end=int(minute.max()) + 1,
                first=int(position.min()),
                last=int(position.max()),
                lowest_advertiser=table["advertiser"][0].as_py(),
                highest_advertiser=table["advertiser"][-1].as_py(),
                definition=definition,
            )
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


def _groups(records: Records, rows: Integers) -> Iterator[Integers]:
    most_rows = max(1, min(GROUP_ROWS, GROUP_BYTES * len(records) // records.size))
    click = records.click.take(rows)
    for typed in filter(len, (rows[~click], rows[click])):
        minute = records.minute.take(typed)
        band = _bands(minute - minute.min())
        ordered = typed.take(sort_order(band * len(records.advertisers) + records.advertiser.take(typed)))
        for members in np.split(ordered, np.bincount(band).cumsum()[:-1]):
            yield from np.array_split(members, -(-len(members) // most_rows))


def _bands(minute: Integers) -> Integers:
    """Numbers runs of minutes, so that a reader of a few minutes skips most row groups."""
    sizes = np.bincount(minute)
    band_of = np.zeros(len(sizes), np.int64)
    band = held = 0
    for each in sizes.nonzero()[0].tolist():
        size = int(sizes[each])
        if held >= SHARED_BAND_ROWS or (held and size >= BAND_ROWS):
            band, held = band + 1, 0
        band_of[each] = band
        held += SHARED_BAND_ROWS if size >= BAND_ROWS else size
    return band_of.take(minute)
