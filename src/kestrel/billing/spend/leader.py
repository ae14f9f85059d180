"""The leader's side of spend. It takes a snapshot after a request for spend, and at each tick of the stream."""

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
from kestrel.billing.spend.looks import Look, has_any_budgets, rated_advertisers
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
from kestrel.billing.spend.unsent import Changed
from kestrel.counting.definition import pieces_of
from kestrel.errors import Expired, KestrelError, Unavailable
from kestrel.fastpath.state import State
from kestrel.serving import source
from kestrel.serving.direct import REST_AFTER_COPY
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.render import Watermark
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.times import until_next

if TYPE_CHECKING:
    from kestrel.partition.home import Home

LOOK_EVERY_S = 0.5
"""How often a leader looks at its budgets for the stream. All gateways share each look."""
MOST_BEHIND_S = 30.0
"""A sheet that is behind for so long, as during a long import, does all the rest at once."""
_FREE_BEFORE_LOOK_S = 0.12
_EARLY_S = 0.02
"""A look that began so shortly before the tick still serves it. An earlier one would delay what has come since."""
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
    """Keeps one partition's sheet up to date. Requests that arrive during a look share the next one."""

    def __init__(self, node: Host, outbox: Outbox) -> None:
        self._node, self._outbox = node, outbox
        self._turn = asyncio.Lock()
        self._last: Look | None = None
        self._began = self._rest_until = 0.0
        """When the last look began, and when the next may."""
        self._states: dict[tuple[int, int] | None, Written] = {}
        """The last look's answers for the stream, by the version that a gateway had seen."""
        self._whole: tuple[Watermark, float] | None = None
        """The mark of this term's last look that left nothing for later, and when that began."""
        self._term = 0
        self._is_catching_up = False

    async def read(self, request: ReadSpend) -> Spend:
        asked = time.monotonic()
        source.check_open(self._node)
        if request.advertiser is not None:
            await with_rates(self._node, request.partition, request.advertiser)
        while True:
            async with self._turn:
                look, written = await with_new_snapshots(lambda: self._write(request, asked))
            if written.advertisers:
                break
            while await self._take_next_slice(request.partition):  # The stream's looks go in between.
                pass
        mark = look.mark
        place = Place(*written.version, look.position, mark.time // MINUTE_MS, mark.exact_until, look.definition)
        if (after := request.after) and (after.position > place.position or source.is_lost(after.position, mark)):
            raise Expired(
                "the cursor comes from records that this cluster lacks; discard what it showed, and start again"
            )
        if after and after.minute < place.minute - CURSOR_MINUTES:
            raise Expired(
                f"the cursor is over {CURSOR_MINUTES // 60} hours old; discard what it showed, and start again"
            )
        document = self._outbox.offer(request.advertiser or "", written.advertisers)
        return Spend(mark, self._began - asked, place, document, written.unknown)

    async def read_states(self, request: ReadStates) -> States:
        asked = time.monotonic()
        source.check_open(self._node)
        due = asked + min(0, until_next(LOOK_EVERY_S) - LOOK_EVERY_S) - _EARLY_S if request.seen else asked
        if not has_any_budgets(self._node.leading(request.partition).timeline):
            began, partition = time.monotonic(), await source.confirmed(self._node, request.partition)
            if not has_any_budgets(partition.timeline):
                nothing = self._outbox.offer("", _NO_STATES)
                return States(source.watermark(partition), began - asked, (0, 0), nothing, until_next(LOOK_EVERY_S))
        async with self._turn:
            look, written = await with_new_snapshots(lambda: self._write(request, due))
            self._states[request.seen] = written
        if look.is_behind and not self._is_catching_up:
            self._is_catching_up = True
            self._node.spawn(self._catch_up(request.partition))
        assert self._whole
        (mark, began), states = self._whole, self._outbox.offer("", written.advertisers)
        return States(mark, began - asked, written.version, states, until_next(LOOK_EVERY_S))

    async def _catch_up(self, partition: int) -> None:
        """Uses the time until the next look. That one meets any error again, and reports it."""
        try:
            while until_next(LOOK_EVERY_S) > _FREE_BEFORE_LOOK_S and await self._take_next_slice(partition):
                pass
        except KestrelError:
            return
        finally:
            self._is_catching_up = False

    async def _take_next_slice(self, partition: int) -> bool:
        """Reads some more advertisers' earlier days again. Returns False if none were left."""
        async with self._turn:
            if not (self._last and self._last.is_behind):
                return False
            request = ReadStates(partition, self._last.version)
            await with_new_snapshots(lambda: self._write(request, time.monotonic()))
            return True

    async def _write(self, request: ReadSpend | ReadStates, asked: float) -> tuple[Look, Written]:
        last, self._last = self._last, None
        if (
            last
            and self._began > asked
            and (isinstance(request, ReadStates) or _can_answer(last, request))
            and (written := await self._write_again(request, last))
        ):
            self._last = last
            return last, written
        for before in last, None:
            await asyncio.sleep(self._rest_until - time.monotonic())
            self._began = self._rest_until = time.monotonic()
            self._states, partition = {}, await source.confirmed(self._node, request.partition)
            if (term := partition.replica.route.term) != self._term:  # Another leader may have announced later states.
                self._term, self._whole = term, None
            mark = source.watermark(partition)
            before = before if before and before.mark.lost == mark.lost else None
            look = Look(partition.state, source.fold_of(partition), mark, before)
            if written := await self._update(request, partition, look):
                self._last, self._whole = look, self._whole if look.is_behind else (mark, self._began)
                return look, written
        raise Unavailable(f"the totals of partition {request.partition} were lost while they were being added up")

    async def _write_again(self, request: ReadSpend | ReadStates, look: Look) -> Written | None:
        """From the sheet as it is."""
        assert look.version
        if isinstance(request, ReadStates) and (request.seen == look.version or request.seen in self._states):
            return self._states.get(request.seen) or Written(look.version, _NO_STATES, [])
        return await self._node.workers.run("spend", write_spend, request, look.version)

    async def _update(self, request: ReadSpend | ReadStates, partition: Home, look: Look) -> Written | None:
        """An update may lower allowances. The stream's answer then waits for the counts that exceed them."""
        changed = look.unsent.take_all() if isinstance(request, ReadSpend) else look.unsent.take_urgent()
        while True:
            snapshot = await self._take_snapshot(look, changed)
            if isinstance(request, ReadStates) and not look.is_news(snapshot):
                return await self._write_again(request, look)
            if isinstance(request, ReadSpend) and request.after and _is_foreign(request.after, snapshot.follows):
                snapshot = with_shown(snapshot, partition.state, request.after)
            is_recent = self._whole is not None and self._began < self._whole[1] + MOST_BEHIND_S
            job = replace(snapshot, is_patient=is_recent)
            files = [*snapshot.volumes, *snapshot.archives, *(block for block, _ in snapshot.blocks)]
            files += snapshot.history.blocks if snapshot.history else ()
            if not (written := await read_files(self._node, partition, "spend", files, write_spend, request, job)):
                return None
            look.note_update(snapshot, written)
            if not (changed := look.unsent.take_urgent()):
                return written

    async def _take_snapshot(self, look: Look, changed: Changed) -> Snapshot:
        """It is copied over several turns of the loop. What changes meanwhile only makes it newer."""
        live, copying = [], time.monotonic()
        for copy in look.copy(changed):
            live.append(copy)
            self._rest_until += (1 + REST_AFTER_COPY) * (time.monotonic() - copying) if look.version else 0
            await asyncio.sleep(0)
            copying = time.monotonic()
        return look.snapshot(live)


def _can_answer(look: Look, request: ReadSpend) -> bool:
    return not (look.unsent or look.is_behind or _is_foreign(request.after, look.version))


def _is_foreign(after: Place | None, version: tuple[int, int] | None) -> bool:
    return after is not None and (version is None or version[0] != after.sheet)


def with_shown(snapshot: Snapshot, state: State, shown: Place) -> Snapshot:
    """Another idea of a duplicate can take a campaign out of the open windows. Then only its raw records name it."""
    pieces = pieces_of(state.timeline.schedule, shown.exact_until, END_OF_TIME)
    if shown.position > state.position or all(each.definition == shown.definition for each in pieces):
        return snapshot
    if not state.has_archived(shown.position):
        state.hurry_until = max(state.hurry_until, shown.position)
        raise Unavailable("the events that the cursor has seen are being archived; try again shortly")
    return replace(snapshot, shown=shown, archives=state.timeline.foldable(shown.exact_until))
