"""Counts a fast path's open windows again under a new epoch, out of sight, while that fast path goes on counting.

From one position on, the fast path gives each entry to a second counter too. A worker counts all that came before.
"""

from __future__ import annotations

import asyncio
import itertools
from collections import deque
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.guarded import DefinitionFailed
from kestrel.counting.identities import OwnIds
from kestrel.counting.schedule import between
from kestrel.counting.subtotal import Subtotal, Unordered
from kestrel.epochs.host import Host
from kestrel.fastpath.breaks import Breaks
from kestrel.fastpath.state import Recount
from kestrel.log.entry import Entry
from kestrel.partition.home import RECOUNTING, Home
from kestrel.slowpath.subtotals import archived_keys, subtotal_archive, subtotal_tail
from kestrel.slowpath.untried import at_fault, exempt
from kestrel.storage.store import Unfetchable, with_files
from kestrel.timeline.timeline import Timeline
from kestrel.troubles import RETRY_S

SLICE_KEYS = 32_768
ENTRIES_AT_ONCE = 8
BREAK_S = 0.003
"""After each slice. An event needs several turns of the loop, and would otherwise wait for a slice in each."""
JOB_RECORDS = 8_000_000
"""Bounds a job's result, which the node's loop has to take in."""


async def recount(node: Host, partition: Home, number: int) -> None:
    """Ends once the counts under that epoch are ready. The partition cancels it if they are no longer wanted."""
    while True:
        with partition.trouble.attempt(RECOUNTING):
            try:
                await _recount(node, partition, number)
            except Unfetchable:
                if not partition.fold:  # It can't serve until this ends. A rebuild can go on without the file.
                    partition.state.fold = None
                raise
            except DefinitionFailed as error:
                if not partition.fold:
                    exempt(partition, at_fault(partition.timeline, error))
                raise
            partition.node.replication.wake(partition)
            return
        partition.state.recount = None
        await asyncio.sleep(RETRY_S)


async def _recount(node: Host, partition: Home, number: int) -> None:
    state, timeline, counter = partition.state, partition.timeline, Unordered()
    start = state.recount_start()
    schedule = between(state.recount_schedule(), start)
    await with_files(node.files, lambda: asyncio.to_thread(counter.prepare, schedule, start))

    start, end = state.recount_start(), timeline.settings.first_unreached(timeline.time)
    schedule, archived = between(state.recount_schedule(), start), timeline.archived
    settings, own_ids = timeline.settings, OwnIds(timeline.settings, schedule, start)
    state.recount = recounting = Recount(number, counter)
    if own_ids.tables:
        # Its verdicts depend on all earlier records, so the log's tail has to wait for the archive.
        recounting.own_ids, recounting.backlog = own_ids, deque(_tail(partition))
        await _remember(node, timeline, own_ids, end, archived)
    elif state.unarchived_events:
        tail = partition.log.locate(archived, state.position)
        await _add(counter, await node.workers.run("recount", subtotal_tail, tail, state.uncounted(), schedule, start))
    for low, high in _slices(timeline, start, end):
        if (low := max(low, state.recount_start())) < high and timeline.own_archives(low, high):
            job = settings, timeline.own_archives(*settings.dedup_reach(low, high)), schedule, low, high, archived
            await _add(counter, await node.workers.run("recount", subtotal_archive, *job))
    turns, breaks = itertools.count(), Breaks(lambda: node.now().monotonic)
    while recounting.backlog:
        entry, flags = recounting.backlog.popleft()
        columns = Columns.from_rows(entry.payload, entry.position)
        recounting.add(columns, flags, timeline.closed_at(entry), state.recount_schedule())
        if next(turns) % ENTRIES_AT_ONCE == 0:
            await asyncio.sleep(0)
        if recounting.backlog:
            await breaks.take_if_due()
    recounting.backlog = None
    for _ in itertools.chain(state.add_stripes(recounting), counter.settle()):
        await asyncio.sleep(BREAK_S)
    state.recounted(number)


def _tail(partition: Home) -> Iterator[tuple[Entry, NDArray[np.uint8]]]:
    for position, flags in partition.state.verdicts().items():
        yield partition.log.read(position, 1)[0], flags


async def _remember(node: Host, timeline: Timeline, own_ids: OwnIds, end: int, archived: int) -> None:
    for low, high, identity, ids in own_ids.tables:
        first, last = timeline.settings.dedup_reach(low, high)
        for minute in range(first, min(end, last)):
            if files := timeline.foldable(minute, minute + 1):
                job = files, identity, own_ids.salt, minute, archived
                keys = await node.workers.run("recount", archived_keys, *job)
                for some in np.split(keys, range(SLICE_KEYS, len(keys), SLICE_KEYS)):
                    ids.restore(some, np.full(len(some), minute), None)
                    await asyncio.sleep(0)


def _slices(timeline: Timeline, start: int, end: int) -> list[tuple[int, int]]:
    """The newest come first, since the oldest may close meanwhile."""
    files = timeline.own_archives(start, end)
    rows = sum(file.rows * (file.end - max(file.start, start)) // (file.end - file.start) for file in files)
    width = max(1, (end - start) * JOB_RECORDS // max(rows, JOB_RECORDS))
    return [(max(start, high - width), high) for high in range(end, start, -width)]


async def _add(counter: Counter, subtotal: Subtotal) -> None:
    for _ in subtotal.add_to(counter):
        await asyncio.sleep(BREAK_S)
