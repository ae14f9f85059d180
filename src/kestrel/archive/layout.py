"""Arranges records into row groups, and writes them as an archive with its index."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise, starmap

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.archive import copied, index
from kestrel.archive.frames import FrameWriter
from kestrel.archive.parquet import Group, GroupReader, Origin, describe, open_writer, read_back
from kestrel.archive.records import Records
from kestrel.archive.schema import whole
from kestrel.archive.series import Integers, group_rows, sort_order
from kestrel.counting.extras import Extras
from kestrel.settings import MINUTE_MS
from kestrel.storage.store import FileStore
from kestrel.storage.writeback import Writeback
from kestrel.timeline.files import FileRef

GROUP_ROWS = 2**17
GROUP_BYTES = 32 * 1024 * 1024
BAND_ROWS = 2**15
"""A minute with this many impressions, or clicks, has row groups to itself. Quieter minutes share them."""
SHARED_BAND_ROWS = 2**19
"""Quiet minutes are sorted by advertiser this many at a time, so that a campaign is named in few row groups."""
LEAST_COPIED_BYTES = 2 * 1024 * 1024
"""A minute's pages are worth a row group if they hold this much."""


def write_archive(
    store: FileStore,
    partition: int,
    records: Records,
    rows: Integers,
    definition: int,
    filter_bits: int,
    level: int = 0,
    last_use: bool = False,
    origin: Origin | None = None,
) -> tuple[FileRef, FileRef]:
    """Writes some of the records, given as indexes in log order. After their `last_use`, they are gone."""
    name, path = store.new(partition, ".parquet")
    order, cuts, paged = _arrange_with_pages(records, rows)
    pages = {page for group in paged for page in group}
    records, filters, tables, chunks = records.take(order, last_use, pages), [], [], {}
    record_bytes = records.size // len(records)
    with (
        pa.OSFile(str(path), "w") as file,
        open_writer(file, record_bytes) as writer,
        FrameWriter(store.path(index.index_name(name))) as index_file,
    ):
        writeback = Writeback(file.fileno())
        for number, members in enumerate(starmap(slice, pairwise(cuts))):
            table, time, position = records.stored(members), records.time[members], records.position[members]
            writer.write_table(table)
            if own := paged[number] if number < len(paged) else []:
                chunks[number] = copied.CopiedChunk(file, own)
            writeback.reach(file.tell())
            tables.append(table)
            advertisers = pc.min_max(whole(table["advertiser"]).dictionary).as_py()
            group = Group(
                rows=len(table),
                size=table.nbytes + sum(page.size for page in own),
                clicks=bool(records.click[members.start]),
                start=int(time.min()) // MINUTE_MS,
                end=int(time.max()) // MINUTE_MS + 1,
                first=int(position.min()),
                last=int(position.max()),
                lowest_advertiser=advertisers["min"],
                highest_advertiser=advertisers["max"],
                definition=definition,
                added_types=records.types(members) is not None,
                in_log_order=bool(own),
            )
            filters.append(index.write_filter(index_file, group, records.keys[members], filter_bits))
        groups = [each.group for each in filters]
        writer.add_key_value_metadata(describe(groups, origin) | copied.describe(chunks.values()))
        index.finish_index(index_file, filters)
    if chunks:
        copied.point_footer_at(path, chunks)

    def is_right(number: int, reader: GroupReader, column: str) -> bool:
        if column == copied.COLUMN and number in chunks:
            return chunks[number].reads_back(reader)
        return reader.holds(column, whole(tables[number][column]))

    read_back(path, groups, is_right)
    return seal_archive(store, name, groups, level)


def seal_archive(store: FileStore, name: str, groups: Sequence[Group], level: int) -> tuple[FileRef, FileRef]:
    extent = sum(g.rows for g in groups), min(g.start for g in groups), max(g.end for g in groups)
    fields = {"first": min(g.first for g in groups), "last": max(g.last for g in groups), "level": level}
    archive = store.seal(name, "archive", *extent, **fields)
    return archive, store.seal(index.index_name(name), "index", *extent, **fields)


def _arrange_with_pages(records: Records, rows: Integers) -> tuple[Integers, list[int], list[list[Extras]]]:
    """`_arrange`, after row groups that keep the order of the records' pages. Also gives each such group's pages."""
    if not records.pages:
        return *_arrange(records, rows), []
    left, by_minute, paged = np.zeros(len(records), np.bool_), defaultdict(list), []
    left[rows] = True
    for page in records.pages:
        if np.count_nonzero(left[page.rows]) == len(page.rows):
            by_minute[records.minute[page.rows[0]]].append(page)
    for pages in by_minute.values():
        if sum(page.size for page in pages) >= LEAST_COPIED_BYTES:
            paged += _divide(pages)
    order, cuts = [np.concatenate([page.rows for page in group]) for group in paged], [0]
    for members in order:
        left[members] = False
        cuts.append(cuts[-1] + len(members))
    if left.any():
        members, later = _arrange(records, rows[left.take(rows)])
        order.append(members)
        cuts += [cuts[-1] + cut for cut in later[1:]]
    return np.concatenate(order), cuts, paged


def _divide(pages: list[Extras]) -> list[list[Extras]]:
    """Into row groups of about one size. Each is over the limits by less than its last page."""
    shares = np.array([max(page.size / GROUP_BYTES, len(page.rows) / GROUP_ROWS) for page in pages])
    numbers = (shares.cumsum() - shares) * np.ceil(shares.sum()) / shares.sum()
    return [[pages[at] for at in some] for _, some in group_rows(numbers.astype(np.int64))]


def _arrange(records: Records, rows: Integers) -> tuple[Integers, list[int]]:
    """The rows in the order of the file, and where its row groups begin and end."""
    most_rows = max(1, min(GROUP_ROWS, GROUP_BYTES * len(records) // records.size))
    names, advertiser = records.advertisers
    key = records.minute.take(rows)
    key -= key.min()
    first_click = int(key.max()) + 1
    key[records.click.take(rows)] += first_click
    band_of, sizes = _bands(np.bincount(key), first_click)
    key = (band_of * len(names)).take(key)
    key += advertiser.take(rows)
    cuts = [0]
    for size in sizes:
        start, groups = cuts[-1], -(-size // most_rows)
        cuts += [start + size * group // groups for group in range(1, groups + 1)]
    return rows.take(sort_order(key)), cuts


def _bands(sizes: Integers, first_click: int) -> tuple[Integers, list[int]]:
    """Numbers runs of minutes, so that a reader of a few minutes skips most row groups. Also gives their sizes.

    It takes the impressions in each minute, and then the clicks in each.
    """
    band_of = np.zeros(len(sizes), np.int64)
    bands: list[int] = []
    for low, high in pairwise((0, first_click, len(sizes))):
        room = 0
        minutes = low + sizes[low:high].nonzero()[0]
        for minute, size in zip(minutes.tolist(), sizes.take(minutes).tolist(), strict=True):
            if room <= 0 or size >= BAND_ROWS:
                bands.append(0)
                room = 0 if size >= BAND_ROWS else SHARED_BAND_ROWS
            band_of[minute], bands[-1], room = len(bands) - 1, bands[-1] + size, room - size
    return band_of, bands
