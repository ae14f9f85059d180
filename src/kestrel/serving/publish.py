"""The replica's side of the change feed. Each fetch says what its sender has and wants, and stands 2 s at most."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import filterfalse
from typing import TYPE_CHECKING, NamedTuple
from zlib import crc32

from msgspec.structs import astuple, replace

from kestrel import limits
from kestrel.counting.fold import Fold
from kestrel.counting.spaces import VIEW_KEYS
from kestrel.errors import KestrelError, NotLeader
from kestrel.fastpath.state import State
from kestrel.net.session import Session
from kestrel.serving import referrals, source, top
from kestrel.serving.direct import TOPS
from kestrel.serving.exact import decode_outcomes, read_ranges, source_of
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.large import capture, scan_exact
from kestrel.serving.messages import (
    LARGE_BYTES,
    LARGE_REPLY_BYTES,
    REPLY_BYTES,
    STREAMED_BYTES,
    STREAMED_ROWS,
    Fetch,
    Fetched,
    Fetches,
    Gap,
    Interest,
    Load,
    Loaded,
    Range,
    Subject,
    Update,
    selection_of,
)
from kestrel.serving.render import SHORTEST_ROW_BYTES, Exact, Watermark
from kestrel.serving.rounds import FASTEST_UPDATE_S
from kestrel.serving.views import copy_live_rows, live_rows
from kestrel.serving.windows import Query, Top, is_known, outline, visible_blocks
from kestrel.settings import END_OF_TIME
from kestrel.timeline.absences import joined
from kestrel.timeline.timeline import Timeline
from kestrel.times import AFTER_TURN_S, until_next
from kestrel.workers.pool import Lane

if TYPE_CHECKING:
    from kestrel.partition.home import Home

logger = logging.getLogger(__name__)

_LARGE_ROWS = LARGE_BYTES // SHORTEST_ROW_BYTES
_GATHER_S = 0.003
"""The fetches of one tick wait this long for each other, and then share one round of heartbeats."""
_SLICE_S = 0.004
"""Fetches are answered for this long without a break. On a busy loop, each break takes a whole turn."""
STANDING_ANSWERS, _STANDING_BYTES = 20, 128 * limits.KIB
"""A standing fetch ends after so many answers, or after one of this size. That bounds what a slow reader is sent."""
_AT_ONCE = 128
_VIEW_ROW_BYTES = 800
"""A view's row takes as long to render as this much of campaigns."""
_CROWD = 8
"""A load for this many streams starts their own worker. Until then they share the one for queries."""


class _CopiedView(NamedTuple):
    subject: Subject
    windows: dict[int, Callable[[], bytes]]
    rows: int


class Draft(NamedTuple):
    """An update, and the large views that are still to be rendered into it. All are from one position."""

    update: Update
    views: list[_CopiedView]
    size: int
    """The room that its small windows took."""


_Rendered = dict[int, dict[Subject, bytes]]
"""By minute."""


class _Shared(NamedTuple):
    """By the fetches that are answered without a break, and so from one position. It is made after they were sent."""

    mark: Watermark
    rendered: _Rendered
    closed_until: int
    made_at: float
    standbys: list[str]
    """Those that standing fetches may be referred to."""


class _Asked(NamedTuple):
    session: Session
    number: int
    fetch: Fetch
    key: tuple[str, int] | None
    """Only a standing fetch has a key."""
    arrived: float
    takes_referral: bool
    answers: int = 0


class _Kind(NamedTuple):
    partition: int
    confirm: bool
    for_standby: bool
    lacks_round: bool


def install(node: Host) -> None:
    publisher = _Publisher(node)
    node.network.converse(Fetches, publisher.take)
    node.network.handle(Fetch, publisher.stand_in)
    node.network.handle(Load, partial(_load, node))


class _Publisher:
    """Fetches that reach a partition together share one task, and one check of its leadership."""

    def __init__(self, node: Host) -> None:
        self._node = node
        self._waiting: dict[_Kind, list[_Asked]] = {}
        self._standing: dict[tuple[str, int], _Asked] = {}
        """The latest under each key. It waits for an answer, or rests until the next update."""
        self._resting: list[_Asked] = []
        self._senders: dict[str, float] = {}
        """When each process last sent a standing fetch, the latest last."""
        self._rendering = asyncio.Lock()

    def take(self, session: Session, request: Fetches) -> None:
        keys, now = dict(request.standing), time.monotonic()
        for number, fetch in request.fetches.items():
            key = (session.peer, keys[number]) if number in keys and fetch.may_stand else None
            self._add(asked := _Asked(session, number, fetch, key, now, request.takes_referrals), request.on_tick)
            if key:
                self._standing[key] = asked
        if keys:
            self._senders.pop(session.peer, None)
            self._senders[session.peer] = now
            while self._senders[oldest := next(iter(self._senders))] < now - referrals.SENDERS_S:
                del self._senders[oldest]

    def _add(self, asked: _Asked, on_tick: bool = False) -> None:
        fetch, lacks_round = asked.fetch, False
        if not fetch.confirm and fetch.at_least is None:
            with contextlib.suppress(NotLeader):
                lacks_round = fetch.since < self._node.leading(fetch.partition).rounds.position
        kind = _Kind(fetch.partition, fetch.confirm, fetch.at_least is not None, lacks_round)
        if kind not in self._waiting:
            self._waiting[kind] = []
            self._node.spawn(self._answer_all(kind, on_tick))
        self._waiting[kind].append(asked)

    async def _answer_all(self, kind: _Kind, on_tick: bool) -> None:
        if kind.for_standby:
            if partition := self._node.homes.get(kind.partition):
                await partition.apply_committed()
        elif kind.confirm and on_tick:
            await asyncio.sleep(_GATHER_S)
        elif not kind.confirm:
            with contextlib.suppress(NotLeader):
                await self._node.leading(kind.partition).rounds.await_running(kind.lacks_round)
        waiting = self._waiting.pop(kind)
        may_answer = not kind.confirm or await _still_leads(self._node, kind.partition)
        until, shared = time.monotonic() + _SLICE_S, list[_Shared]()
        for asked in waiting:
            if asked.key:
                if self._standing.get(asked.key) is not asked:
                    continue
                del self._standing[asked.key]
            outcome = self._node.closed or (self._answer(asked.fetch, shared) if may_answer else None)
            if isinstance(outcome, Draft) and outcome.views:
                self._node.spawn(self._send_rendered(asked.session, asked.number, outcome))
            elif isinstance(outcome, Draft) and asked.key:
                self._send_standing(asked.key, asked, outcome, shared[0])
            else:
                asked.session.send(Fetched(asked.number, outcome.update if isinstance(outcome, Draft) else outcome))
            if time.monotonic() > until:
                await asyncio.sleep(0)
                until, shared = time.monotonic() + _SLICE_S, []

    def _send_standing(self, key: tuple[str, int], asked: _Asked, draft: Draft, shared: _Shared) -> None:
        """Its successor is the fetch that its sender would make next."""
        update, session, standbys = draft.update, asked.session, shared.standbys
        is_plain = draft.size < _STANDING_BYTES and update.changed is not None and not update.large
        may_refer = is_plain and asked.takes_referral and update.watermark.age_ms is not None
        standby = standbys[crc32(session.peer.encode()) % len(standbys)] if standbys and may_refer else ""
        goes_on = is_plain and not standby and asked.answers + 1 < STANDING_ANSWERS and not session.closed
        session.send(Fetched(asked.number, update, shared.made_at - asked.arrived, goes_on, standby))
        if goes_on:
            if not self._resting:
                self._node.spawn(self._repeat())
            fetch = replace(asked.fetch, since=update.watermark.position, closed_until=shared.closed_until)
            self._standing[key] = successor = asked._replace(fetch=fetch, answers=asked.answers + 1)
            self._resting.append(successor)

    async def _repeat(self) -> None:
        await asyncio.sleep(until_next(FASTEST_UPDATE_S, AFTER_TURN_S))
        resting, self._resting = self._resting, []
        for asked in resting:
            self._add(asked)

    def _answer(self, fetch: Fetch, shared: list[_Shared]) -> Draft | None:
        """`shared` holds one at most."""
        with _surviving():
            node, is_standby = self._node, fetch.at_least is not None
            if (partition := node.homes.get(fetch.partition) if is_standby else node.leading(fetch.partition)) is None:
                return None
            replay = partition.timeline.replay
            if replay and replay.governs is not None and not (fetch.confirm or is_standby):
                node.workers.prepare("stream")  # So that polls don't wait behind streams' loads at its switch.
            if not shared:
                may_refer = len(self._senders) >= referrals.LEAST_SENDERS and not is_standby
                now, standbys = time.monotonic(), referrals.standbys_with_room(partition) if may_refer else []
                mark = source.watermark(partition, fetch)
                shared.append(_Shared(mark, {}, partition.timeline.closed_until, now, standbys))
            draft = _read(partition, fetch, fetch.confirm, shared[0].mark, shared[0].rendered)
            # A standby's notes begin with the first fetch. The leader can spare the sender a new start.
            return None if is_standby and draft.update.changed is None else draft
        return None

    async def stand_in(self, fetch: Fetch) -> Update:
        partition = await source.partition_for(self._node, fetch, END_OF_TIME)
        draft = _read(partition, fetch, False, source.watermark(partition, fetch), {})
        return await self._render(draft) if draft.views else draft.update

    async def _send_rendered(self, session: Session, number: int, draft: Draft) -> None:
        with _surviving():
            return session.send(Fetched(number, await self._render(draft)))
        session.send(Fetched(number, None))

    async def _render(self, draft: Draft) -> Update:
        """However many fetches wait, a turn of the loop renders one window, whose keys are limited."""
        update = draft.update
        async with self._rendering:
            for subject, windows, rows in draft.views:
                texts, size = [], 0
                while windows and size <= STREAMED_BYTES:
                    await asyncio.sleep(0)
                    size += len(text := windows.pop(minute := min(windows))())
                    texts.append((minute, [subject], [text]))
                if size > STREAMED_BYTES:
                    update.refused.append(subject)
                else:
                    update.windows.extend(texts)
                    update.costs.append((subject, size + _VIEW_ROW_BYTES * rows))
        return update


@contextlib.contextmanager
def _surviving() -> Iterator[None]:
    """No request may stop a node."""
    try:
        yield
    except Exception as error:
        if not isinstance(error, KestrelError):
            logger.exception("reading a change feed failed")


async def _still_leads(node: Host, partition: int) -> bool:
    try:
        await source.confirmed(node, partition, may_ride=True)
    except NotLeader:
        return False
    return True


def _read(partition: Home, fetch: Fetch, is_current: bool, mark: Watermark, rendered: _Rendered) -> Draft:
    """Only a confirmed leader can say that the log has lost the sender's position."""
    if partition.timeline.position < fetch.since and not is_current:
        raise NotLeader(f"this replica has not reached position {fetch.since}")
    return draft_update(partition.state, source.fold_of(partition), fetch, mark, rendered)


def draft_update(state: State, fold: Fold, fetch: Fetch, mark: Watermark, rendered: _Rendered | None = None) -> Draft:
    """`rendered` has the windows that other fetches got at this position, and gains this one's."""
    timeline, feed = state.timeline, state.feed
    since = fetch.since if fetch.since <= timeline.position and not timeline.has_lost(fetch.since) else 0
    changed = feed.folded(since, timeline, fold, fetch.watched_until, fetch.watched)
    amended: list[dict[str, tuple[Range, ...]]] | None = []
    doubtful = []
    if since and since < feed.revised:
        amended, doubtful = feed.amended(since), feed.overtaken(since)
    if since and (amended is None or since < feed.disputed):
        blocks = visible_blocks(timeline, timeline.counts_floor, timeline.exact_until)
        doubtful += joined((block.start, block.end) for block in blocks if block.version > since)
        doubtful += [
            (span.start, span.end) for span in timeline.spans if span.version > since and span.cause == "close"
        ]
    labels = None
    if not since or since < feed.revised or fetch.closed_until != timeline.closed_until:
        labels = replace(outline(timeline, 0, END_OF_TIME), exempt={}, announced=())
    reply = _Windows(timeline, fold, changed or {}, {} if rendered is None else rendered)
    for gap in fetch.gaps:
        reply.fill(gap)
    for interest in fetch.interests:
        reply.add_changed(interest)
    size, reply.room = REPLY_BYTES - reply.room, LARGE_REPLY_BYTES
    for gap in fetch.large:
        reply.fill_large(gap)
    windows = [(minute, [*each], [*each.values()]) for minute, each in reply.by_minute.items() if each]
    left_out = list(reply.large), reply.costs, reply.refused, reply.full
    changed = changed if since else None
    update = Update(mark, labels, changed, amended or [], doubtful, windows, *left_out, fetch.at_least is not None)
    if fetch.doubted:
        update = replace(update, unknown=tuple(name for name in fetch.doubted if not is_known(timeline, fold, name)))
    return Draft(update, reply.views, size)


class _Windows:
    """Renders each window that one fetch asks for once, until the reply is full."""

    def __init__(self, timeline: Timeline, fold: Fold, changed: dict[int, list[str]], rendered: _Rendered) -> None:
        self._rendered = rendered
        self._exact_until, self._schedule, self._fold = timeline.exact_until, timeline.schedule, fold
        self._changed = {minute: set(names) for minute, names in changed.items() if minute >= timeline.exact_until}
        self.room, self.full = REPLY_BYTES, False
        self.by_minute: defaultdict[int, dict[Subject, bytes]] = defaultdict(dict)
        self.large: dict[Subject, None] = {}
        self.costs: list[tuple[Subject, int]] = []
        self.refused: list[Subject] = []
        self.views: list[_CopiedView] = []

    def add_changed(self, interest: Interest) -> None:
        selections = [subject for subject in interest.subjects if not isinstance(subject, str)]
        for minute, advertisers in self._changed.items():
            if interest.start <= minute < interest.end:
                self._add_many(minute, [each for each in interest.subjects if each in advertisers])
                self._add_each(minute, [each for each in selections if each.advertiser in advertisers])

    def fill(self, gap: Gap) -> None:
        """All of it or none. A part is no use if it changes again before the rest has come."""
        if not self._has_room():
            return
        least_room = self.room - REPLY_BYTES
        for minute in (*self._changed_in(gap), *gap.minutes):
            if self.room < least_room:
                self.large[gap.subject] = None
            if minute >= self._exact_until and gap.subject not in self.large:
                self._add_small(minute, gap.subject)

    def fill_large(self, gap: Gap) -> None:
        """All of it, up to `STREAMED_ROWS`. Past that, those that changed and some others, which stay in the cache."""
        subject, changed = gap.subject, self._changed_in(gap)
        others = [minute for minute in gap.minutes if minute >= self._exact_until and minute not in changed]
        rows = {minute: self._rows(subject, minute) for minute in changed + others}
        needed, total = sum(map(rows.__getitem__, changed)), sum(rows.values())
        if max([needed, *rows.values()]) > STREAMED_ROWS or total * SHORTEST_ROW_BYTES > STREAMED_BYTES:
            self.refused.append(subject)
            return
        row_bytes = _VIEW_ROW_BYTES if selection_of(subject).view else SHORTEST_ROW_BYTES
        if not (self.costs or self.views) or total * row_bytes < self.room:
            fitting = (  # Each takes its room before the next is weighed.
                minute
                for index, minute in enumerate(rows)
                if total <= STREAMED_ROWS or index <= len(changed) or rows[minute] * row_bytes < self.room
            )
            (self._copy_view if selection_of(subject).view else self._add_large)(subject, fitting)

    def _add_large(self, subject: Subject, minutes: Iterable[int]) -> None:
        texts = {minute: self._render(subject, minute) for minute in minutes}
        if (size := sum(map(len, texts.values()))) > STREAMED_BYTES:
            self.refused.append(subject)
            return
        for minute, text in texts.items():
            self.by_minute[minute][subject] = text
        self.costs.append((subject, size))

    def _copy_view(self, subject: Subject, minutes: Iterable[int]) -> None:
        windows, total, selection = {}, 0, astuple(selection_of(subject))
        for minute in minutes:
            windows[minute] = copy_live_rows(self._fold.counter, self._schedule, minute, *selection)
            total += (rows := self._rows(subject, minute))
            self.room -= _VIEW_ROW_BYTES * rows
        self.views.append(_CopiedView(subject, windows, total))

    def _has_room(self) -> bool:
        """Ask only with something to add."""
        self.full = self.full or self.room <= 0
        return not self.full

    def _rows(self, subject: Subject, minute: int) -> int:
        if isinstance(subject, str):
            return self._fold.size(subject, minute, minute + 1)
        if subject.view:
            return self._fold.counter.tallies.size(subject.advertiser, minute, minute + 1, subject.view)
        return len(subject.top or "1")

    def _changed_in(self, gap: Gap) -> list[int]:
        advertiser = selection_of(gap.subject).advertiser
        return [minute for minute, names in self._changed.items() if minute >= gap.start and advertiser in names]

    def _add_many(self, minute: int, advertisers: list[str]) -> None:
        """Nearly always all are small and there is room, and then no Python code runs for each."""
        known = self._rendered.setdefault(minute, {})
        for start in range(0, len(advertisers), _AT_ONCE):
            some = advertisers[start : start + _AT_ONCE]
            new = [*filterfalse(known.__contains__, some)]
            if self.room > 0 and (texts := self._fold.render_each(new, minute, _LARGE_ROWS)):
                known.update(zip(new, texts, strict=True))
            texts = [*filter(None, map(known.get, some))]
            if self.room <= 0 or len(texts) < len(some) or (size := sum(map(len, texts))) > LARGE_BYTES:
                self._add_each(minute, some)
            else:
                self.room -= size
                self.by_minute[minute].update(zip(some, texts, strict=True))

    def _add_each(self, minute: int, subjects: Iterable[Subject]) -> None:
        for subject in subjects:
            if subject not in self.by_minute[minute] and subject not in self.large and self._has_room():
                self._add_small(minute, subject)

    def _add_small(self, minute: int, subject: Subject) -> None:
        if subject in (windows := self.by_minute[minute]):
            return
        if self._rows(subject, minute) > _LARGE_ROWS or len(text := self._render(subject, minute)) > LARGE_BYTES:
            self.large[subject] = None
        else:
            windows[subject] = text

    def _render(self, subject: Subject, minute: int) -> bytes:
        """A top takes more room than its size, since it takes longer: it adds up all the advertiser's campaigns."""
        advertiser, campaign, names, view, where = astuple(selection_of(subject))
        if (text := (known := self._rendered.setdefault(minute, {})).get(subject)) is not None:
            self.room -= len(text)
        elif view:
            text = live_rows(self._fold.counter, self._schedule, minute, advertiser, campaign, names, view, where)
            campaigns = self._fold.size(advertiser, minute, minute + 1)
            self.room -= len(text) + _VIEW_ROW_BYTES * self._rows(subject, minute) + 2 * campaigns
        elif names is None:
            self.room -= len(text := self._fold.render(advertiser, minute, campaign))
        else:
            text = top.live(self._fold, advertiser, minute, names, campaign)
            self.room -= len(text) + 400 * len(names) + 2 * self._fold.size(advertiser, minute, minute + 1)
        known[subject] = text
        return text


async def _load(node: Host, load: Load) -> Loaded:
    source.check_open(node)
    partition = node.leading(load.partition) if load.at_least is None else await source.partition_for(node, load, 0)

    lane: Lane = "stream" if load.streamed else "read"
    if load.streamed and len(load.ranges) >= _CROWD:
        node.workers.prepare(lane)

    async def attempt() -> Loaded:
        timeline, revised = partition.timeline, partition.state.feed.revised
        if timeline.position < load.since:
            raise NotLeader(f"{node.name} has not reached position {load.since}")
        blocks = {minutes: visible_blocks(timeline, *minutes) for minutes in {each[1:] for each in load.ranges}}
        sources = {
            (start, end): source_of(timeline, some, range(start, end + 1)) for (start, end), some in blocks.items()
        }
        if needed := [block for some in blocks.values() for block in some]:
            reply = await read_files(node, partition, lane, needed, read_ranges, sources, load.ranges, load.streamed)
        else:
            reply = read_ranges(node.files.store, sources, load.ranges, load.streamed)
        outcomes = decode_outcomes(reply)
        subject, start, end = load.ranges[len(outcomes) - 1]
        if outcomes[-1] is None and (selection_of(subject).top is not None or selection_of(subject).view):
            is_current = partition.state.feed.revised == revised
            outcomes[-1:] = [await _scan_top(node, partition, subject, start, end)] if is_current else []
        return Loaded(revised, outcomes)

    return await with_new_snapshots(attempt)


async def _scan_top(node: Host, partition: Home, subject: Subject, start: int, end: int) -> list[Exact] | None:
    """The first minutes of a view, or of a large advertiser's top."""
    advertiser, campaign, names, view, where = astuple(selection_of(subject))
    minute_bytes = (1 + len(names or ())) * SHORTEST_ROW_BYTES
    if minute_bytes * (end - start) > STREAMED_BYTES:
        return None
    minutes = STREAMED_ROWS // VIEW_KEYS if names is None else LARGE_REPLY_BYTES // minute_bytes
    edges, chosen = [*range(start, min(end, start + minutes) + 1)], None if names is None else Top(0, names=names)
    captured = capture(partition.timeline, Query(advertiser, campaign, edges, top=chosen, view=view, where=where), {})
    async with node.workers.turn_in_group("scan", TOPS, advertiser):
        return await read_files(node, partition, "scan", captured.blocks, scan_exact, captured)
