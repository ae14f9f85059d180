"""The replica's side of `GET /v1/counts`. It weighs a read before doing it, and does it in the cheapest place.

A tiny one is answered on the loop, a small one by the `read` worker, and any other by the `scan` worker. Both workers
are shared fairly among advertisers, and a snapshot is taken only when its turn has come.
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from bisect import bisect_right
from collections.abc import Hashable
from functools import partial
from typing import TYPE_CHECKING, cast

import msgspec
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive.query import TooMany, too_many
from kestrel.archive.recent import Recent
from kestrel.counting.cells import Cells
from kestrel.errors import Invalid
from kestrel.serving import source
from kestrel.serving.answers import SHORTEST_ROW_BYTES, SMALL_ROWS, write_exact, write_large, write_small
from kestrel.serving.counts import Counts, DropRest, ReadCounts, ReadRest, Rest
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.held import HeldAnswers
from kestrel.serving.host import Host
from kestrel.serving.render import Exact, json_windows
from kestrel.serving.stream import first_minute
from kestrel.serving.tops import ChooseTop, Chosen
from kestrel.serving.windows import Capture, Query, Top, assemble, capture, provisional_cells, provisional_minutes
from kestrel.settings import END_OF_TIME

if TYPE_CHECKING:
    from kestrel.partition.partition import Partition

TOPS, EXPORTS = "tops", "exports"
"""Each gets half of the `scan` worker, so that a large advertiser's dashboard waits for one export at most."""
TINY_ROWS = 500
"""With no block to read, an answer up to this size costs the loop less than a trip to a worker would."""
REST_AFTER_COPY = 3
"""A large advertiser's provisional minutes are copied on the loop, which gets this many times as long to itself."""
_KEPT_BYTES = 16 * limits.MIB


def install(node: Host) -> None:
    reads = DirectReads(node)
    node.network.handle(ReadCounts, reads.read, stoppable=True)
    node.network.handle(ChooseTop, reads.choose_top, stoppable=True)
    node.network.handle(ReadRest, reads.read_rest)
    node.network.listen(DropRest, reads.drop_rest)


class DirectReads:
    def __init__(self, node: Host) -> None:
        self._node, self._held = node, HeldAnswers()
        self._kept = Recent[tuple[bytes, list[Exact]]](_KEPT_BYTES)
        """What `write_exact` gave for a roll-up. With it, the loop answers without a worker."""

    async def read(self, read: ReadCounts) -> Counts:
        began, query = time.monotonic(), read.query
        partition = await source.partition_for(self._node, read, query.edges[-1])
        live = _live_rows(partition, query)
        if query.steps is None and live <= SMALL_ROWS // 4:
            if live <= TINY_ROWS and query.edges[0] >= partition.timeline.exact_until:
                return await self._small(partition, read, began)
            if live <= TINY_ROWS and (kept := self._kept.get(_key_of(partition, read))):
                timeline, cells = partition.timeline, provisional_cells(partition.timeline, partition.fold, query)
                text = _completed(Capture(query, timeline, [], {}, cells), *kept)
                return Counts(source.watermark(partition, read), text, time.monotonic() - began)
            with contextlib.suppress(TooMany):
                async with self._node.workers.turn("read", query.advertiser):
                    return await with_new_snapshots(lambda: self._small(partition, read, began))
        is_top = query.top is not None and query.top.count <= SMALL_ROWS
        async with self._node.workers.turn_in_group("scan", TOPS if is_top else EXPORTS, query.advertiser):
            if not is_top:
                self._held.check_room(query.advertiser)
            return await with_new_snapshots(lambda: self._large(partition, read, began))

    async def choose_top(self, request: ChooseTop) -> Chosen:
        timeline = (await source.partition_for(self._node, request, END_OF_TIME)).timeline
        start = max(first_minute(request.start, timeline.floor, timeline.time), timeline.floor)
        end = timeline.settings.first_unreached(timeline.time)
        query = Query(request.advertiser, request.campaign, [start, max(start + 1, end)], True, Top(request.count))
        counts = await self.read(ReadCounts(query, False, partition=request.partition, at_least=request.at_least))
        rest = [self._held.take(counts.rest.ticket) for _ in range(counts.rest.pieces)] if counts.rest else []
        return Chosen(tuple(sorted(msgspec.json.decode(b"".join([counts.windows, *rest]))["campaigns"])))

    async def read_rest(self, request: ReadRest) -> bytes:
        return self._held.take(request.ticket)

    def drop_rest(self, _: str, request: DropRest) -> None:
        self._held.drop(request.ticket)

    async def _small(self, partition: Partition, read: ReadCounts, began: float) -> Counts:
        waited_s, mark, query = time.monotonic() - began, source.watermark(partition, read), read.query
        captured, is_tiny = (
            capture(partition.timeline, partition.fold, query),
            _live_rows(partition, query) <= TINY_ROWS,
        )
        if is_tiny and not captured.blocks:
            text, ranked = write_small(self._node.files.store, captured, read.csv)
            return Counts(mark, text, waited_s, ranked)
        run = partial(read_files, self._node, partition, "read", captured.blocks)
        if is_tiny and query.rollup and query.top is None and not read.csv:
            key = _key_of(partition, read)
            text, partly = await run(write_exact, replace(captured, cells={}), SMALL_ROWS)
            if (size := sum(len(each.campaigns) for each in partly)) <= TINY_ROWS * SHORTEST_ROW_BYTES:
                self._kept.put(key, (text, partly), len(text) + size + 40 * len(query.edges))
                return Counts(mark, _completed(captured, text, partly), waited_s)
        text, ranked = await run(write_small, captured, read.csv, SMALL_ROWS)
        return Counts(mark, text, waited_s, ranked)

    async def _large(self, partition: Partition, read: ReadCounts, began: float) -> Counts:
        _check_size(_live_rows(partition, read.query), read.query)
        cells = await _copy_cells(partition, read.query)
        waited_s, mark = time.monotonic() - began, source.watermark(partition, read)
        captured = capture(partition.timeline, partition.fold, read.query, cells)
        job = write_large, captured, read.csv
        written, ranked = await read_files(self._node, partition, "scan", captured.blocks, *job)
        first, *others = cast(list[bytes], written)
        rest = Rest(self._node.name, self._held.hold(read.query.advertiser, others), len(others)) if others else None
        return Counts(mark, first, waited_s, ranked, rest)


async def _copy_cells(partition: Partition, query: Query) -> dict[int, Cells]:
    """Copies large minutes one at a time. Any that change meanwhile are copied again, with the small ones."""
    timeline, feed, cells = partition.timeline, partition.state.feed, dict[int, Cells]()
    if not (minutes := provisional_minutes(timeline, query)):
        return cells
    since, subject = timeline.position, [query.advertiser]
    feed.folded(since, timeline, source.fold_of(partition), 0, subject)
    for minute in minutes if query.campaign is None else ():
        if (fold := source.fold_of(partition)).size(query.advertiser, minute, minute + 1) > SMALL_ROWS:
            began = time.monotonic()
            cells |= fold.cells(query.advertiser, minute, minute + 1)
            await asyncio.sleep(REST_AFTER_COPY * (time.monotonic() - began))
    timeline, feed, fold = partition.timeline, partition.state.feed, source.fold_of(partition)
    changed = feed.folded(since, timeline, fold, END_OF_TIME, subject)
    current: dict[int, Cells] = {}
    for minute in provisional_minutes(timeline, query):
        is_kept = minute in cells and changed is not None and minute not in changed
        current |= (
            {minute: cells[minute]} if is_kept else fold.cells(query.advertiser, minute, minute + 1, query.campaign)
        )
    return current


def _key_of(partition: Partition, read: ReadCounts) -> Hashable:
    """Positions are never used twice, and no record after `revised` has changed an exact window."""
    query = read.query
    subject = query.advertiser, query.campaign, query.rollup, query.top, read.csv
    return partition.state.feed.revised, subject, *query.edges


def _completed(captured: Capture, exact: bytes, partly: list[Exact]) -> bytes:
    edges = captured.query.edges
    rest = replace(captured.query, edges=edges[bisect_right(edges, captured.timeline.exact_until) - 1 :])
    return b",".join(filter(None, (exact, json_windows(assemble(replace(captured, query=rest, shared={}), partly)))))


def _live_rows(partition: Partition, query: Query) -> int:
    start, end = max(query.edges[0], partition.timeline.exact_until), query.edges[-1]
    if partition.fold is None or start >= end:
        return 0
    return 1 if query.campaign is not None else partition.fold.size(query.advertiser, start, end)


def _check_size(live: int, query: Query) -> None:
    if query.top is None and not query.rollup and live > limits.ROWS_IN_ANSWER:
        raise too_many(limits.ROWS_IN_ANSWER)
    if live > limits.PROVISIONAL_ROWS:
        raise Invalid(
            f"the range has over {limits.PROVISIONAL_ROWS:,} provisional counts of a campaign in a minute;"
            " ask for one campaign, or for fewer of the minutes after `exact_until`"
        )
