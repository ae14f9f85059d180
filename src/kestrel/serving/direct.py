"""The replica's side of `GET /v1/counts`. It weighs a read before doing it, and does it in the cheapest place.

A tiny one is answered on the loop, a small one by the `read` worker, one with few counts in many windows by the
`series` worker, and any other by the `scan` worker. All are shared fairly among advertisers, and a snapshot is taken
only when its turn has come.
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from typing import TYPE_CHECKING, cast

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive.query import TooMany, too_many
from kestrel.counting.cells import Cells
from kestrel.counting.fold import Fold
from kestrel.counting.spaces import Space
from kestrel.counting.tallies import CopiedWindow
from kestrel.errors import Invalid, Overloaded
from kestrel.load.overload import REFUSE_AFTER_S
from kestrel.serving import calendar, source
from kestrel.serving.counts import Counts, DropRest, KeepRest, ReadCounts, ReadRest, Rest
from kestrel.serving.exact import SMALL_ROWS, decode_windows, read_sums, source_of
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.held import HeldAnswers
from kestrel.serving.host import Host
from kestrel.serving.large import capture, write_large
from kestrel.serving.render import NOTHING, SHORTEST_ROW_BYTES, Exact
from kestrel.serving.sharing import Sharing
from kestrel.serving.small import Layout, Sums, snapshot, write_small
from kestrel.serving.stream import first_minute
from kestrel.serving.tops import ChooseTop, Chosen
from kestrel.serving.views import check_view
from kestrel.serving.windows import Query, Top, check_readable, is_known, provisional_minutes
from kestrel.settings import END_OF_TIME
from kestrel.workers.fair import PROMPT

if TYPE_CHECKING:
    from kestrel.partition.home import Home
    from kestrel.workers.pool import Lane

TOPS, EXPORTS = "tops", "exports"
"""Each gets half of the `scan` worker, so that a large advertiser's dashboard waits for one export at most."""
SERIES_WINDOWS = 1500
"""A day by the minute. The `scan` worker takes one job at a time, which on a busy node is two a second."""
SLOW_ROUND_S = REFUSE_AFTER_S / 2
TINY_ROWS = 500
"""Working on so many counts costs the loop less than a trip to a worker would."""
REST_AFTER_COPY = 3
"""A large advertiser's provisional minutes are copied on the loop, which gets this many times as long to itself."""


class _Row(Struct):
    key: msgspec.Raw


class _Names(Struct):
    """The names in a window."""

    campaigns: dict[str, msgspec.Raw] = {}
    rows: list[_Row] = []


def install(node: Host) -> None:
    reads = DirectReads(node)
    node.network.handle(ReadCounts, reads.read, stoppable=True)
    node.network.handle(ChooseTop, reads.choose_top, stoppable=True)
    node.network.handle(ReadRest, reads.read_rest)
    node.network.listen(KeepRest, reads.keep_rest)
    node.network.listen(DropRest, reads.drop_rest)


class DirectReads:
    def __init__(self, node: Host) -> None:
        self._node, self._held, self._sums = node, HeldAnswers(), Sums()
        self._sharing = Sharing[tuple[Counts, float]]()
        self._awaiting_round: dict[str, list[float]] = {}
        """By advertiser, when each read came that waits for a spread partition's round."""

    async def read(self, read: ReadCounts) -> Counts:
        began = time.monotonic()
        partition = await self._partition_for(read, began)
        counts = await self._read(partition, read, began)
        is_unknown = not is_known(partition.timeline, partition.fold, read.query.advertiser)
        return replace(counts, is_unknown=True) if is_unknown else counts

    async def _read(self, partition: Home, read: ReadCounts, began: float) -> Counts:
        query = read.query
        if time.monotonic() > began + REFUSE_AFTER_S:  # After so late a refusal, the gateway would only ask again.
            read = replace(read, haste=read.haste._replace(overdue_s=max(read.haste.overdue_s, REFUSE_AFTER_S)))
        _check_view(partition, query)
        if query.steps is None and not query.view and (live := _live_rows(partition, query)) <= SMALL_ROWS // 4:
            with contextlib.suppress(TooMany):
                layout, known = self._look_up(partition, read)
                if all(known) and _is_tiny(read, live, cast(list[Exact], known)):
                    return await self._small(partition, read, began, layout, known)
                async with self._node.workers.turn("read", query.advertiser, read.haste):
                    return await with_new_snapshots(
                        lambda: self._small(partition, read, began, *self._look_up(partition, read))
                    )
        is_top = query.top is not None and query.top.count <= SMALL_ROWS
        if not is_top:  # Also now, since a refusal that has waited is too late.
            self._held.check_room(query.advertiser)
        key = partition, msgspec.msgpack.encode(replace(read, haste=PROMPT))

        async def write(lane: Lane) -> tuple[Counts, float]:
            if not is_top:
                self._held.check_room(query.advertiser)
            share = self._sharing.begin(key)
            counts = await with_new_snapshots(lambda: self._large(partition, read, began, lane))
            if counts.rest is None:  # Each piece can be taken only once.
                share((counts, began))
            return counts, began

        async def scan() -> tuple[Counts, float]:
            workers = self._node.workers
            if _may_be_sparse(partition, query):
                with contextlib.suppress(TooMany):
                    async with workers.turn("series", query.advertiser, read.haste):
                        return await write("series")
            async with workers.turn_in_group("scan", TOPS if is_top else EXPORTS, query.advertiser, read.haste):
                return await write("scan")

        counts, first_began = await self._sharing.run(key, scan)
        return replace(counts, waited_s=counts.waited_s + first_began - began)

    async def _partition_for(self, read: ReadCounts, now: float) -> Home:
        """A flood is refused before a slow round. After it, all its reads would be too old, and have to be served."""
        local, name, end = self._node.homes.get(read.partition), read.query.advertiser, read.query.edges[-1]
        if read.at_least is not None or local is None or not local.timeline.spread.stripes:
            return await source.partition_for(self._node, read, end, True)
        waiting = self._awaiting_round.setdefault(name, [])
        if len(waiting) >= limits.WAITING_READS_EACH and now > waiting[0] + SLOW_ROUND_S and not read.haste.overdue_s:
            raise Overloaded(f"this advertiser has {len(waiting)} long reads waiting; try again shortly")
        waiting.append(now)
        try:
            return await source.partition_for(self._node, read, end)
        finally:
            waiting.remove(now)
            if not waiting:
                del self._awaiting_round[name]

    async def choose_top(self, request: ChooseTop) -> Chosen:
        timeline = (await source.partition_for(self._node, request, END_OF_TIME)).timeline
        start = max(first_minute(request.start, timeline.counts_floor, timeline.time), timeline.counts_floor)
        if start >= (end := timeline.settings.first_unreached(timeline.time)):
            return Chosen(())
        query = Query(
            request.advertiser,
            request.campaign,
            [start, end],
            True,
            Top(request.count),
            None,
            request.view,
            request.where,
        )
        counts = await self.read(ReadCounts(query, False, partition=request.partition, at_least=request.at_least))
        rest = [self._held.take(counts.rest.ticket) for _ in range(counts.rest.pieces)] if counts.rest else []
        window = msgspec.json.decode(b"".join([counts.windows, *rest]), type=_Names)
        return Chosen(tuple(sorted([*window.campaigns, *(bytes(row.key).decode() for row in window.rows)])))

    async def read_rest(self, request: ReadRest) -> bytes:
        return self._held.take(request.ticket)

    def keep_rest(self, _: str, request: KeepRest) -> None:
        self._held.keep(request.ticket)

    def drop_rest(self, _: str, request: DropRest) -> None:
        self._held.drop(request.ticket)

    def _look_up(self, partition: Home, read: ReadCounts) -> tuple[Layout, list[Exact | None]]:
        return self._sums.look_up((read.partition, partition.state.feed.revised), partition.timeline, read.query)

    async def _small(
        self, partition: Home, read: ReadCounts, began: float, layout: Layout, known: list[Exact | None]
    ) -> Counts:
        waited_s, mark, query = time.monotonic() - began, source.watermark(partition, read), read.query
        taken, live = snapshot(partition.timeline, partition.fold, query, layout), _live_rows(partition, query)
        if not all(exact := cast(list[Exact], known)):
            blocks, edges = layout.reading(partition.timeline, known)
            windows = [NOTHING] * len(edges)
            if blocks:
                job = read_sums, source_of(partition.timeline, blocks, edges), query.advertiser, query.campaign
                windows = decode_windows(await read_files(self._node, partition, "read", blocks, *job))
            exact = self._sums.keep(query, layout, known, dict(zip(edges, windows, strict=False)))
        if _is_tiny(read, live, exact):
            text, ranked = write_small(None, taken, exact, read.csv)
        else:
            text, ranked = await read_files(self._node, partition, "read", (), write_small, taken, exact, read.csv)
        return Counts(mark, text, waited_s, ranked)

    async def _large(self, partition: Home, read: ReadCounts, began: float, lane: Lane) -> Counts:
        _check_size(_live_rows(partition, read.query), read.query)
        cells = await _copy_cells(partition, read.query)
        waited_s, mark = time.monotonic() - began, source.watermark(partition, read)
        check_readable(partition.timeline, read.query.edges[0], read.query.edges[-1])
        fields, captured = _check_view(partition, read.query), capture(partition.timeline, read.query, cells)
        captured = replace(captured, view_windows=_copy_view(partition, read.query))
        job = write_large, replace(captured, most_rows=SMALL_ROWS) if lane == "series" else captured, read.csv
        written, ranked, tag = await read_files(self._node, partition, lane, captured.blocks, *job)
        first, *others = cast(list[bytes], written)
        rest = Rest(self._node.name, self._held.hold(read.query.advertiser, others), len(others)) if others else None
        return Counts(mark, first, waited_s, ranked, rest, tag, fields)


def _check_view(partition: Home, query: Query) -> tuple[str, ...]:
    return check_view(partition.timeline, query.view, query.campaign, query.edges[0], query.edges[-1], query.where)


def _cells_of(fold: Fold, query: Query, minute: int) -> dict[int, dict[Space, Cells]]:
    if query.view and query.campaign is None:
        return {}
    return fold.counter.tallies.rows(query.advertiser, minute, minute + 1, query.campaign)


def _copy_view(partition: Home, query: Query) -> list[CopiedWindow]:
    minutes = provisional_minutes(partition.timeline, query) if query.view else ()
    return [source.fold_of(partition).counter.tallies.copy_window(query.view, at, query.advertiser) for at in minutes]


async def _copy_cells(partition: Home, query: Query) -> dict[int, dict[Space, Cells]]:
    """Copies large minutes one at a time. Any that change meanwhile are copied again, with the small ones."""
    timeline, feed, cells = partition.timeline, partition.state.feed, dict[int, dict[Space, Cells]]()
    if not (minutes := provisional_minutes(timeline, query)):
        return cells
    since, subject = timeline.position, [query.advertiser]
    feed.folded(since, timeline, source.fold_of(partition), 0, subject)
    for minute in minutes if query.campaign is None and not query.view else ():
        if (fold := source.fold_of(partition)).size(query.advertiser, minute, minute + 1) > SMALL_ROWS:
            began = time.monotonic()
            cells |= _cells_of(fold, query, minute)
            await asyncio.sleep(REST_AFTER_COPY * (time.monotonic() - began))
    timeline, feed, fold = partition.timeline, partition.state.feed, source.fold_of(partition)
    changed = feed.folded(since, timeline, fold, END_OF_TIME, subject)
    current: dict[int, dict[Space, Cells]] = {}
    for minute in provisional_minutes(timeline, query):
        is_kept = minute in cells and changed is not None and minute not in changed
        current |= {minute: cells[minute]} if is_kept else _cells_of(fold, query, minute)
    return current


def _is_tiny(read: ReadCounts, live: int, exact: list[Exact]) -> bool:
    """Plain JSON takes the exact windows' text as it is, but for the last, to which live counts may be added."""
    parsed = exact if read.csv or read.query.top is not None else exact[-1:]
    return live + sum([len(each.campaigns) for each in parsed]) // SHORTEST_ROW_BYTES <= TINY_ROWS


def _may_be_sparse(partition: Home, query: Query) -> bool:
    if query.steps is None or query.view or _live_rows(partition, query) > SMALL_ROWS // 4:
        return False
    return calendar.estimate(query.edges[0], query.edges[-1], query.steps[0]) <= SERIES_WINDOWS


def _live_rows(partition: Home, query: Query) -> int:
    start, end = max(query.edges[0], partition.timeline.exact_until), query.edges[-1]
    if partition.fold is None or start >= end:
        return 0
    if query.view:
        return partition.fold.counter.tallies.size(query.advertiser, start, end, query.view)
    return 1 if query.campaign is not None else partition.fold.size(query.advertiser, start, end)


def _check_size(live: int, query: Query) -> None:
    if query.top is None and not query.rollup and live > limits.ROWS_IN_ANSWER:
        raise too_many(limits.ROWS_IN_ANSWER)
    if live > limits.PROVISIONAL_ROWS:
        raise Invalid(
            f"the range has over {limits.PROVISIONAL_ROWS:,} provisional counts of a campaign in a minute;"
            " ask for one campaign, or for fewer of the minutes after `exact_until`"
        )
