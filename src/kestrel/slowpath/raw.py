"""Raw records for people: pages of the log, and recounts that trust nothing but the events."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from kestrel.archive.minutes import Minutes
from kestrel.archive.repeats import find_duplicates
from kestrel.archive.scan import ScanPart, Selection
from kestrel.archive.series import Series
from kestrel.archive.tally import count_batches, count_parts
from kestrel.counting.columns import SCHEMA, Columns
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Schedule
from kestrel.settings import Settings
from kestrel.slowpath.replay import plan_tasks
from kestrel.slowpath.tail import select_tail
from kestrel.slowpath.verdicts import History
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

PAGE_BYTES = 8 * 1024 * 1024
_BATCH_ROWS = 512
_RECORD = pa.schema([*SCHEMA, ("position", pa.int64()), ("duplicate", pa.bool_())])


class Page(NamedTuple):
    records: pa.Table
    """The event's fields, `position`, and the archive's `duplicate`, which is null for an unarchived record."""
    following: int | None
    """The position after which the next page begins, if there is one."""


def read_records(history: History, minutes: Minutes, after: int, through: int, limit: int) -> Page:
    """The advertiser's next records in some minutes and the positions (after, through], in log order."""
    selection = Selection(minutes, after, through, [history.advertiser])
    parts = selection.parts(history.store, history.files)
    limit = min([limit, *(1 + PAGE_BYTES * part.group.rows // part.group.size for part in parts)])
    tables = chain(_archived(parts, selection, limit), map(_unarchived, select_tail(history.tail, selection)))
    batches, rows, size, more = [], 0, 0, False
    for batch in (batch for table in tables for batch in table.to_batches(_BATCH_ROWS) if len(batch)):
        if more := size >= PAGE_BYTES:
            break
        batches.append(batch.cast(_RECORD))
        rows, size = rows + len(batch), size + batches[-1].nbytes
        if more := rows > limit:
            break
    records = pa.Table.from_batches(batches, _RECORD)[:limit].combine_chunks()
    return Page(records, records["position"][-1].as_py() if more else None)


def _unarchived(events: Columns) -> pa.Table:
    columns = *events.to_arrow().columns, pa.array(events.position()), pa.nulls(len(events), pa.bool_())
    return pa.table(list(columns), schema=_RECORD)


def _archived(parts: Sequence[ScanPart], selection: Selection, limit: int) -> Iterator[pa.Table]:
    """The first `limit` + 1 selected records. Their positions are found first, so that few groups are read whole."""
    positions, through, holding = np.empty(0, np.int64), selection.through, []
    for part in sorted(parts, key=lambda part: part.group.first):
        if part.group.first > through:
            break
        found = selection.open(part).stored("position").to_numpy()
        if len(found):
            holding.append((part, found.min()))
            positions = np.sort(np.append(positions, found))[: limit + 1]
            through = int(positions[-1]) if len(positions) > limit else through
    selection = replace(selection, through=through)
    tables = [selection.read(part, _RECORD.names) for part, first in holding if first <= through]
    if tables:
        yield pa.concat_tables(tables).sort_by("position")


def log_lines(history: History, records: pa.Table, schedule: Schedule) -> Iterator[tuple[int, bytes]]:
    """Each record's time, and its line of `GET /v1/log`."""
    verdicts, rules = history.judge(records, schedule)
    rows = (row for batch in records.drop_columns("duplicate").to_batches(_BATCH_ROWS) for row in batch.to_pylist())
    for record, verdict, rule in zip(rows, verdicts.cast(pa.binary()).to_pylist(), rules.to_pylist(), strict=True):
        position, extra = record.pop("position"), record.pop("extra")
        event = msgspec.json.encode({name: value for name, value in record.items() if value is not None})
        if extra and extra != "{}":
            event = event[:-1] + b"," + extra.encode()[1:]
        why = b',"rule":' + msgspec.json.encode(rule) if rule else b""
        yield record["time"], b'{"position":%d,"event":%b,"verdict":"%b"%b}\n' % (position, event, verdict, why)


def recount(
    store: FileStore,
    settings: Settings,
    files: Sequence[FileRef],
    advertiser: str | None,
    start: int,
    end: int,
    epoch: Epoch,
    through: int,
) -> Series:
    """Counts the minutes [start, end) from the records up to `through`, finding the duplicates afresh.

    An advertiser of None means all of them.
    """
    files = [file for file in files if file.kind == "archive" and file.overlaps(*settings.dedup_reach(start, end))]
    store.sources([file for file in files if file.first <= through])
    parts = []
    for task in plan_tasks(files, [(start, end)], 0, through, [(0, epoch)]):
        selection = Selection(Minutes(*task), 0, through, None if advertiser is None else [advertiser])
        verdicts = find_duplicates(store, settings, files, selection, [(0, epoch)])
        parts.append(count_parts(Counter(), selection, selection.parts(store, files), [(0, epoch)], verdicts)[0])
    return parts[0] if len(parts) == 1 else Series.merge(parts or [count_batches(Counter(), [], [])[0]], np.add)
