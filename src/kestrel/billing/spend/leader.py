"""The leader's side of spend. Each answer comes from a snapshot that was taken after its request arrived."""

from __future__ import annotations

import asyncio
import time
from collections import defaultdict
from functools import partial
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from kestrel.billing import balances, standing
from kestrel.billing.advertisers import with_rates
from kestrel.billing.books import View
from kestrel.billing.documents import in_pieces
from kestrel.billing.money import BUDGETS_KEY
from kestrel.billing.relay import Document, Outbox
from kestrel.billing.spend.looks import Look, Sent, has_any_budgets, rated_advertisers
from kestrel.billing.spend.messages import (
    CURSOR_MINUTES,
    ListRated,
    Place,
    ReadBudgets,
    ReadSpend,
    ReadStates,
    Snapshot,
    Spend,
    States,
)
from kestrel.billing.spend.sheet import Written, write_spend
from kestrel.counting.definition import pieces_of
from kestrel.errors import Expired, Unavailable
from kestrel.fastpath.state import State
from kestrel.serving import source
from kestrel.serving.direct import REST_AFTER_COPY
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.times import until_next

if TYPE_CHECKING:
    from kestrel.partition.home import Home

LOOK_EVERY_S = 0.5
"""How often a leader looks at its budgets for the stream. All gateways share each look."""
_NO_STATES = in_pieces(msgspec.msgpack.encode([]))


def install(node: Host, outbox: Outbox) -> None:
    trackers: defaultdict[int, Tracker] = defaultdict(lambda: Tracker(node, outbox))

    async def list_rated(request: ListRated) -> list[str]:
        partition = node.homes.get(request.partition)
        return rated_advertisers(partition.timeline) if partition else []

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
        if not has_any_budgets(self._node.leading(request.partition).timeline):
            began, partition = time.monotonic(), await source.confirmed(self._node, request.partition)
            if not has_any_budgets(partition.timeline):
                return States(source.watermark(partition), began - asked, (0, 0), self._outbox.offer("", _NO_STATES))
        async with self._turn:
            sent, written = await with_new_snapshots(lambda: self._write(request, asked))
        return States(sent.mark, sent.began - asked, written.version, self._outbox.offer("", written.advertisers))

    async def _write(self, request: ReadSpend | ReadStates, asked: float) -> tuple[Sent, Written]:
        sent, self._sent, after = self._sent, None, request.after if isinstance(request, ReadSpend) else None
        for_stream = isinstance(request, ReadStates)
        if (
            sent
            and sent.began > asked
            and (for_stream or not (sent.unsent or _is_foreign(after, sent)))
            and (written := await self._write_again(request, sent))
        ):
            return self._keep(request, sent, written)
        for before in sent, None:
            partition, sent, snapshot = await self._take_snapshot(request.partition, before, for_stream)
            if after and _is_foreign(after, before if snapshot.follows else None):
                snapshot = with_shown(snapshot, partition.state, after)
            if for_stream and before and replace(snapshot, follows=None, position=0) == before.setting:
                sent.version, sent.states = before.version, before.states  # The sheet would learn nothing.
                written = await self._write_again(request, sent)
            else:
                files = [*snapshot.volumes, *snapshot.archives, *(block for block, _ in snapshot.blocks)]
                files += snapshot.history.blocks if snapshot.history else ()
                written = await read_files(self._node, partition, "spend", files, write_spend, request, snapshot)
            if written:
                return self._keep(request, sent, written)
        raise Unavailable(f"the totals of partition {request.partition} were lost while they were being added up")

    async def _write_again(self, request: ReadSpend | ReadStates, sent: Sent) -> Written | None:
        """From the sheet as it is."""
        if isinstance(request, ReadStates) and (request.seen == sent.version or request.seen in sent.states):
            return Written(sent.version, sent.states.get(request.seen, _NO_STATES), [])
        return await self._node.workers.run("spend", write_spend, request, sent.version)

    def _keep(self, request: ReadSpend | ReadStates, sent: Sent, written: Written) -> tuple[Sent, Written]:
        sent.version, self._sent = written.version, sent
        if written.allowances:
            sent.unsent.allow(written.allowances)
        if isinstance(request, ReadStates):
            sent.states[request.seen] = written.advertisers
        return sent, written

    async def _take_snapshot(self, number: int, before: Sent | None, for_stream: bool) -> tuple[Home, Sent, Snapshot]:
        """It is copied over several turns of the loop. What changes meanwhile only makes it newer."""
        await asyncio.sleep(self._rest_until - time.monotonic())
        began, partition = time.monotonic(), await source.confirmed(self._node, number)
        mark, fold = source.watermark(partition), source.fold_of(partition)
        definition = partition.timeline.in_force.definition
        before = before if before and before.mark.lost == mark.lost else None
        copying_s, copying = 0.0, time.monotonic()
        look = Look(partition.state, fold, before, mark.time // MINUTE_MS)
        for _ in look.copy(for_stream):
            copying_s += time.monotonic() - copying
            await asyncio.sleep(0)
            copying = time.monotonic()
        self._rest_until = began + (1 + REST_AFTER_COPY) * copying_s if before else began
        sent = Sent(began, mark, look.snapshot.position, definition, look.setting, look.unsent)
        return partition, sent, look.snapshot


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
