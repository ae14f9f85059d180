"""The leader's side of spend. Each answer comes from a snapshot that was taken after its request arrived."""

from __future__ import annotations

import asyncio
import struct
import time
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from typing import TYPE_CHECKING

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from kestrel.billing import balances, standing
from kestrel.billing.advertisers import with_rates
from kestrel.billing.books import View
from kestrel.billing.documents import in_pieces
from kestrel.billing.money import BUDGETS_KEY, RATES_KEY
from kestrel.billing.relay import Document, Outbox
from kestrel.billing.spend.messages import (
    CURSOR_MINUTES,
    KNOWN_MINUTES,
    ListRated,
    Live,
    Place,
    ReadBudgets,
    ReadSpend,
    ReadStates,
    Snapshot,
    Spend,
    States,
)
from kestrel.billing.spend.sheet import Written, write_spend
from kestrel.counting.cells import Cells
from kestrel.counting.definition import pieces_of
from kestrel.counting.fold import Fold
from kestrel.counting.spaces import CAMPAIGNS, Space
from kestrel.errors import Expired, Unavailable
from kestrel.fastpath.state import State
from kestrel.serving import source
from kestrel.serving.direct import REST_AFTER_COPY
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.render import Watermark
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS
from kestrel.timeline.files import visible
from kestrel.timeline.timeline import Timeline
from kestrel.times import until_next

if TYPE_CHECKING:
    from kestrel.partition.home import Home

LOOK_EVERY_S = 0.4
"""How often a leader looks at its budgets for the stream. All gateways share each look."""
_ADVERTISERS_IN_TURN = 1000
_NO_CELLS = Cells(b"", b"")


def install(node: Host, outbox: Outbox) -> None:
    trackers: defaultdict[int, Tracker] = defaultdict(lambda: Tracker(node, outbox))

    async def list_rated(request: ListRated) -> list[str]:
        partition = node.homes.get(request.partition)
        return _rated(partition.timeline) if partition else []

    node.network.handle(ReadSpend, lambda request: trackers[request.partition].read(request))
    node.network.handle(ReadStates, lambda request: trackers[request.partition].read_states(request))
    node.network.handle(ReadBudgets, partial(_read_budgets, node, outbox), stoppable=True)
    node.network.handle(ListRated, list_rated)


async def _read_budgets(node: Host, outbox: Outbox, request: ReadBudgets) -> Document:
    partition, name = await with_rates(node, request.partition, request.advertiser), request.advertiser

    async def attempt() -> Document:
        timeline, books = partition.timeline, View.of(partition.timeline, name)
        history = balances.History.of(timeline, None if BUDGETS_KEY in books.unfiled else [])
        live = source.fold_of(partition).counter.tallies.rows(name, timeline.exact_until, END_OF_TIME)
        doubts = balances.uncounted(timeline), [*timeline.incomplete]
        job = standing.write_report, standing.Report(books, history, live, timeline.time // MINUTE_MS, *doubts)
        return outbox.offer(name, await read_files(node, partition, "books", [*history.blocks, *books.volumes], *job))

    async with node.workers.turn("books", name):
        return await with_new_snapshots(attempt)


def _has_budgets(timeline: Timeline) -> bool:
    return any(BUDGETS_KEY in books.entries for books in timeline.books.values())


def _rated(timeline: Timeline, changed_after: int = 0) -> list[str]:
    return [
        name for name, books in timeline.books.items() if books.version > changed_after and RATES_KEY in books.entries
    ]


class Sent(Struct):
    """What a sheet was last told."""

    began: float
    mark: Watermark
    position: int
    """That of the books and blocks, which are taken last."""
    definition: int
    version: tuple[int, int] = (0, 0)


class Tracker:
    """Keeps one partition's sheet up to date. Requests that arrive during an update share the next one."""

    def __init__(self, node: Host, outbox: Outbox) -> None:
        self._node, self._outbox = node, outbox
        self._turn = asyncio.Lock()
        self._sent: Sent | None = None
        self._rest_until = 0.0

    async def read(self, request: ReadSpend) -> Spend:
        asked = time.monotonic()
        source.check_open(self._node)
        if request.advertiser is not None:
            await with_rates(self._node, request.partition, request.advertiser)
        async with self._turn:
            sent, written = await with_new_snapshots(lambda: self._write(request, asked))
        place = Place(
            *written.version, sent.position, sent.mark.time // MINUTE_MS, sent.mark.exact_until, sent.definition
        )
        if (after := request.after) and (after.position > place.position or source.is_lost(after.position, sent.mark)):
            raise Expired(
                "the cursor comes from records that this cluster lacks; discard what it showed, and start again"
            )
        if after and after.minute < place.minute - CURSOR_MINUTES:
            raise Expired(
                f"the cursor is over {CURSOR_MINUTES // 60} hours old; discard what it showed, and start again"
            )
        document = self._outbox.offer(request.advertiser or "", written.advertisers)
        return Spend(sent.mark, sent.began - asked, place, document, written.unknown)

    async def read_states(self, request: ReadStates) -> States:
        asked = time.monotonic()
        source.check_open(self._node)
        if request.seen:
            await asyncio.sleep(until_next(LOOK_EVERY_S))
        if not _has_budgets(self._node.leading(request.partition).timeline):
            began, partition = time.monotonic(), await source.confirmed(self._node, request.partition)
            if not _has_budgets(partition.timeline):
                nothing = self._outbox.offer("", in_pieces(msgspec.msgpack.encode([])))
                return States(source.watermark(partition), began - asked, (0, 0), nothing)
        async with self._turn:
            sent, written = await with_new_snapshots(lambda: self._write(request, asked))
        return States(sent.mark, sent.began - asked, written.version, self._outbox.offer("", written.advertisers))

    async def _write(self, request: ReadSpend | ReadStates, asked: float) -> tuple[Sent, Written]:
        sent, self._sent, after = self._sent, None, request.after if isinstance(request, ReadSpend) else None
        if (
            sent
            and sent.began > asked
            and not _is_foreign(after, sent)
            and (written := await self._node.workers.run("spend", write_spend, request, sent.version))
        ):
            self._sent = sent
            return sent, written
        for before in sent, None:
            partition, sent, snapshot = await self._take_snapshot(request.partition, before)
            if after and _is_foreign(after, before if snapshot.follows else None):
                snapshot = with_shown(snapshot, partition.state, after)
            files = [*snapshot.volumes, *snapshot.archives, *(block for block, _ in snapshot.blocks)]
            files += snapshot.history.blocks if snapshot.history else ()
            if written := await read_files(self._node, partition, "spend", files, write_spend, request, snapshot):
                sent.version, self._sent = written.version, sent
                return sent, written
        raise Unavailable(f"the totals of partition {request.partition} were lost while they were being added up")

    async def _take_snapshot(self, number: int, before: Sent | None) -> tuple[Home, Sent, Snapshot]:
        """It is copied over several turns of the loop. What changes meanwhile only makes it newer."""
        await asyncio.sleep(self._rest_until - time.monotonic())
        began, partition = time.monotonic(), await source.confirmed(self._node, number)
        mark, fold, live, copying_s = source.watermark(partition), source.fold_of(partition), [], 0.0
        definition = partition.timeline.in_force.definition
        before = before if before and before.mark.lost == mark.lost else None
        changed = partition.state.feed.folded(
            before.mark.position if before else 0, partition.timeline, fold, END_OF_TIME, None
        )
        changed, copying = changed if before else None, time.monotonic()
        for copy in copy_live(fold, changed):
            live.append(copy)
            copying_s += time.monotonic() - copying
            await asyncio.sleep(0)
            copying = time.monotonic()
        self._rest_until = began + (1 + REST_AFTER_COPY) * copying_s if before else began

        timeline, follows = partition.timeline, (before.version, before.position) if before else (None, 0)
        snapshot = snapshot_of(timeline, mark.time // MINUTE_MS, live, *follows)
        if changed is None:  # After a recount or a rebuild, nothing of the fold's last counts need hold.
            snapshot = replace(snapshot, live_from=END_OF_TIME)
        return partition, Sent(began, mark, timeline.position, definition), snapshot


def _is_foreign(after: Place | None, sent: Sent | None) -> bool:
    return after is not None and (sent is None or sent.version[0] != after.sheet)


def with_shown(snapshot: Snapshot, state: State, shown: Place) -> Snapshot:
    """Another idea of a duplicate can take a campaign out of the open windows. Then only its raw records name it."""
    pieces = pieces_of(state.timeline.schedule, shown.exact_until, END_OF_TIME)
    if shown.position > state.position or all(each.definition == shown.definition for each in pieces):
        return snapshot
    if not state.has_archived(shown.position):
        state.hurry_until = max(state.hurry_until, shown.position)
        raise Unavailable("the events that the cursor has seen are being archived; try again shortly")
    return replace(snapshot, shown=shown, archives=state.timeline.foldable(shown.exact_until))


def copy_live(fold: Fold, changed: dict[int, list[str]] | None) -> Iterator[Live]:
    """The provisional counts of those advertisers in each minute, or else of all, in pieces."""
    if changed is None:
        changed = {minute: names for minute, _, names in fold.changed()}
    for minute, names in changed.items():
        for at in range(0, len(names), _ADVERTISERS_IN_TURN):
            some = names[at : at + _ADVERTISERS_IN_TURN]
            if fold.counter.tallies.has_types():
                rows = [fold.counter.tallies.rows(name, minute, minute + 1).get(minute, {}) for name in some]
                for space in {CAMPAIGNS}.union(*rows):
                    yield _joined(minute, some, [each.get(space, _NO_CELLS) for each in rows], space)
            else:
                yield _joined(
                    minute, some, [fold.cells(name, minute, minute + 1).get(minute, _NO_CELLS) for name in some]
                )


def _joined(minute: int, advertisers: list[str], found: list[Cells], space: Space = CAMPAIGNS) -> Live:
    cells = Cells(b"".join(each.names for each in found), b"".join(each.counts for each in found), space.code)
    cell_bytes = struct.calcsize(4 * space.code)
    return Live(minute, advertisers, [len(each.counts) // cell_bytes for each in found], cells, space)


def snapshot_of(
    timeline: Timeline, now: int, live: list[Live], follows: tuple[int, int] | None, position: int
) -> Snapshot:
    """With the books that have changed since the position."""
    # From a UTC midnight, or the oldest block would be cut anew, and read again by the minute, in every minute.
    start, end = max(timeline.counts_floor, (now - KNOWN_MINUTES) // DAY_MINUTES * DAY_MINUTES), timeline.exact_until
    shown = visible(timeline.campaign_blocks(start, end), timeline.schedule, start, end) if start < end else []
    volumes = timeline.select("books")
    absent = {volume for volume in volumes if not timeline.holds([volume.name])}
    rated = _rated(timeline, 0) if absent else ()
    unpriced = frozenset(name for name in rated if absent.intersection(View.of(timeline, name).volumes))
    changed = [name for name in _rated(timeline, position) if name not in unpriced]
    snapshot = Snapshot(
        follows=follows,
        minute=now,
        unreadable=[(0, timeline.counts_floor), *timeline.uncounted(), *timeline.incomplete],
        books=[View(name, 0, dict(timeline.books[name].entries), []) for name in changed],
        volumes=[volume for volume in volumes if volume not in absent],
        unpriced=unpriced,
        blocks=[(block, (max(low, block.start), min(high, block.end))) for block, (low, high) in shown],
        live=[each for each in live if each.minute >= end],
        live_from=end,
        emptied=timeline.select("emptied", start, end) if start < end else [],
        position=timeline.position,
        start=start,
    )
    if not _has_budgets(timeline):
        return snapshot
    return replace(
        snapshot,
        history=balances.History.of(timeline),
        uncounted=balances.uncounted(timeline),
        incomplete=[*timeline.incomplete],
        unread_budgets=[name for name in unpriced if BUDGETS_KEY in timeline.books[name].entries],
    )
