"""`GET /v1/counts?all=true`. It first ranks the advertisers, and then reads one snapshot of each partition."""

from __future__ import annotations

import asyncio
import heapq
from bisect import bisect_right
from collections import deque
from collections.abc import AsyncIterator, Coroutine, Iterable
from itertools import accumulate
from typing import Any, NamedTuple, TypeVar
from weakref import WeakValueDictionary

import msgspec

from kestrel import limits
from kestrel.cursors import positions_in
from kestrel.errors import Invalid, Overloaded, Unavailable
from kestrel.http.messages import Download, Forbidden, Request, Response
from kestrel.http.tokens import Kind
from kestrel.serving import calendar, render, source
from kestrel.serving.counts import Answer, Counts, top_of
from kestrel.serving.host import Asker
from kestrel.serving.overall.joining import MEMBER, OPENING, as_json, check_size, join_marks, join_windows
from kestrel.serving.overall.messages import Names, RankAdvertisers, Ranked, ReadTotals, Share, Totals
from kestrel.serving.table import Table, types_in
from kestrel.times import uptime
from kestrel.workers.fair import Haste

T = TypeVar("T")

DEFAULT_TOP = 100
SLICE_BYTES = 128 * limits.KIB
"""The loop turns after it has written about this much of an answer."""
_PART_BYTES = 40
"""Joining one partition's part takes about as long as writing so much."""
_ONLY_FOR_ONE = "advertiser", "campaign", "view", "where", "offset", "search"
_unread: WeakValueDictionary[int, deque[bytes]] = WeakValueDictionary()
"""The pieces of this process's answers that their readers have yet to take."""

Cursor = list[int] | None
"""A position for each partition."""


class Question(NamedTuple):
    edges: list[int]
    rollup: bool
    top: int
    is_csv: bool
    after: Cursor


def is_asked_for(node: Asker, request: Request) -> bool:
    """Whether the request is for the whole network. Raises if it may not be."""
    if not request.flag("all"):
        return False
    if request.token and request.token.kind in (Kind.ADVERTISER, Kind.AGENCY):
        raise Forbidden(f"all=true reads every advertiser, which a token of the kind {request.token.kind} can't")
    if name := next(filter(request.query.__contains__, _ONLY_FOR_ONE), None):
        raise Invalid(f"all=true lists advertisers, and takes no {name}; leave out either, or use /v1/breakdown")
    return True


def top_in(request: Request, most: int) -> int:
    count = DEFAULT_TOP if (top := top_of(request)) is None else top.count
    if count > most:
        raise Invalid(f"top may be {most:,} at most here")
    return count


def cursor_in(node: Asker, *texts: str | None) -> Cursor:
    """It is at least as new as all those given."""
    partitions = node.view.settings.partitions
    cursors = [positions_in(text) or [0] * partitions for text in texts if text is not None]
    if any(len(each) != partitions for each in cursors):
        raise Unavailable("this cursor came from another cluster: discard it and what it showed, and leave out `after`")
    return [*map(max, zip(*cursors, strict=True))] if cursors else None


def question_of(node: Asker, request: Request) -> Question:
    step, zone = request.query.get("step", "minute"), calendar.zone_named(request.query.get("tz", "UTC"))
    edges, is_csv = calendar.edges(*request.bounds(), step, zone), request.choice("format", "json", "csv") == "csv"
    top = top_in(request, limits.BREAKDOWN_ROWS)
    return Question(edges, step != "minute", top, is_csv, cursor_in(node, request.query.get("after")))


async def all_of(calls: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """The first failure ends the others."""
    tasks = [*map(asyncio.create_task, calls)]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def rank(node: Asker, start: int, end: int, top: int, after: Cursor, clips: bool = False) -> list[Names]:
    """For each partition, those of its advertisers that are in the network's top."""
    partitions = range(node.view.settings.partitions)
    if not top:
        return [() for _ in partitions]
    replies = await all_of(
        source.ask(node, RankAdvertisers(start, end, top, clips, partition=at), Ranked, after and after[at])  # type: ignore[arg-type]
        for at in partitions
    )
    found = ((-events, name, at) for at, (reply, _) in enumerate(replies) for name, events in reply.events.items())
    chosen: list[list[str]] = [[] for _ in partitions]
    for _, name, at in heapq.nsmallest(top, found):
        chosen[at].append(name)
    return [tuple(sorted(names)) for names in chosen]


async def get(node: Asker, request: Request, question: Question, haste: Haste) -> Response | Download:
    edges, after = question.edges, question.after
    names = await rank(node, edges[0], edges[-1], question.top, after)
    check_size(listed := sum(map(len, names)), len(edges) - 1)
    if listed * len(edges) * render.SHORTEST_ROW_BYTES > SLICE_BYTES:
        _check_room()

    async def ask(partition: int) -> tuple[Totals, float]:
        read = ReadTotals(edges, question.rollup, names[partition], haste, partition=partition)
        seen = after[partition] if after else None
        totals, began = await source.ask(node, read, Totals, seen, Totals.dated_by)
        source.check_cursor(partition, seen, totals.watermark)
        return totals, began + totals.waited_s

    replies, now = await all_of(map(ask, range(len(names)))), uptime()
    mark = join_marks([totals.watermark for totals, _ in replies], [now - taken for _, taken in replies])
    rest = deque(await _write([totals for totals, _ in replies], question))
    answer = Answer(request, OPENING, Counts(mark, rest.popleft()), now, question.is_csv)
    if not rest:
        (response := answer.stamp()).restamp = answer.stamp
        return response

    async def pieces() -> AsyncIterator[bytes]:
        try:
            yield b""
            while rest:
                yield answer.further(rest.popleft(), not rest)
        finally:
            rest.clear()

    answer.has_rest, _unread[id(rest)] = True, rest
    return Download(pieces(), stamp=answer.stamp)


def _check_room() -> None:
    if sum(sum(map(len, pieces)) for pieces in _unread.values()) > limits.HELD_ANSWER_BYTES:
        raise Overloaded("too many large answers about the whole network are still being read; try again after them")


async def _write(replies: list[Totals], question: Question) -> list[bytes]:
    """The windows' text, in pieces."""
    parts, slices = list[list[Share]](), list[list[tuple[render.Label, bytes]]]()
    for totals in replies:
        parts.append(totals.windows())
        if len(totals.packed) > SLICE_BYTES:
            await asyncio.sleep(0)
    sizes = map(sum, zip(*([_PART_BYTES + len(each.advertisers) for each in part] for part in parts), strict=True))
    ends, first = [0, *accumulate(sizes)], 0
    while first < len(parts[0]):
        end = min(bisect_right(ends, ends[first] + SLICE_BYTES), len(parts[0]))
        slices.append(join_windows([part[first:end] for part in parts], question.edges[first + 1 : end + 1]))
        first = end
        await asyncio.sleep(0)
    table, is_marked = Table(is_network=True), any(label.incomplete for some in slices for label, _ in some)
    for some in slices if question.is_csv else ():
        typed = (b'{"%b":%b}' % (MEMBER.encode(), text) for _, text in some if render.TYPES in text)
        table = table.with_types(found for text in typed for found in types_in(msgspec.json.decode(text)))
        await asyncio.sleep(0)
    pieces = []
    for at, some in enumerate(slices or [[]]):
        if question.is_csv:
            pieces.append((b"" if at else render.csv_opening(table)) + render.csv_rows("", some, is_marked, table))
        else:
            pieces.append(b"," * bool(at) + b",".join([as_json(*window) for window in some]))
        some.clear()
        await asyncio.sleep(0)
    return pieces
