"""The replica's side of the change feed. It keeps no subscriptions: every fetch says what its sender has and wants."""

from __future__ import annotations

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cache, partial

from msgspec.structs import replace

from kestrel import limits
from kestrel.archive.query import CountsReader, TooMany
from kestrel.counting.epoch import Schedule
from kestrel.counting.fold import Fold
from kestrel.errors import Invalid, NotLeader
from kestrel.fastpath.state import State
from kestrel.serving import source, top
from kestrel.serving.answers import SHORTEST_ROW_BYTES, SMALL_ROWS, read_marks, scan_counts
from kestrel.serving.direct import TOPS
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.messages import (
    LARGE_BYTES,
    Exact,
    Fetch,
    Gap,
    Interest,
    Load,
    Loaded,
    Range,
    Refusal,
    Selection,
    Subject,
    Update,
    selection_of,
)
from kestrel.serving.render import Tally, Watermark, with_other
from kestrel.serving.windows import Query, Top, campaigns_json, outline, visible_blocks
from kestrel.settings import END_OF_TIME
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import joined
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline
from kestrel.workers.pool import Lane

REPLY_BYTES = 2 * limits.MIB
"""A reply takes no further subject past this, which bounds its memory and the time that the loop spends on it."""
STREAMED_LIVE_BYTES = 64 * limits.MIB
STREAMED_EXACT_BYTES = 128 * limits.MIB
_LARGE_ROWS = LARGE_BYTES // SHORTEST_ROW_BYTES
COMMIT_WAIT_S = 0.125
"""An update of streams follows the gateways' flush, and waits for those events rather than leave them to the next."""
_WRITES_IN_FLUSH = 3
_GATHER_S = 0.003
_AT_ONCE = 128
_CROWD = 8
"""A load for this many streams starts their own worker. Until then they share the one for queries."""
_ADVICE = "use top, one campaign or a later from"


def install(node: Host) -> None:
    waits = source.Shared(node, partial(_confirm_soon, node)), source.Shared(node, partial(_settle, node))
    node.network.handle(Fetch, partial(_fetch, node, *waits, asyncio.Lock()))
    node.network.handle(Load, partial(_load, node))


async def _confirm_soon(node: Host, number: int, begin: Callable[[], None]) -> None:
    """One check of leadership for all the fetches that arrive within a moment. It begins after the last of them."""
    await asyncio.sleep(_GATHER_S)
    begin()
    await source.confirmed(node, number)


async def _settle(node: Host, number: int, _: Callable[[], None]) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(COMMIT_WAIT_S):
            # A gateway that is late for the write gets one of its own, which would otherwise wait a whole update.
            for _write in range(_WRITES_IN_FLUSH):
                await node.leading(number).intake.settled(source.PATIENCE_S)
    if (replay := node.leading(number).timeline.replay) and replay.governs is not None:
        node.workers.prepare("stream")  # So that polls don't wait behind the streams' reading at its switch.


async def _fetch(
    node: Host, checks: source.Shared, settling: source.Shared, line: asyncio.Lock, fetch: Fetch
) -> Update:
    if fetch.at_least is not None:
        partition = await source.partition_for(node, fetch, END_OF_TIME)
    else:
        source.check_open(node)
        # While events are on their way the loop's turns are long, and gather enough by themselves.
        if fetch.confirm and fetch.on_tick and not node.leading(fetch.partition).intake.bytes:
            await checks.join(fetch.partition)
        elif fetch.confirm:
            await source.confirmed(node, fetch.partition)
        if fetch.settle:
            await settling.join(fetch.partition)
            # All updates are due at once. With a turn of the loop each, polls and senders don't wait for them all.
            async with line:
                await asyncio.sleep(0)
        partition = node.leading(fetch.partition)
    if partition.timeline.position < fetch.since and not (fetch.confirm and fetch.at_least is None):
        raise NotLeader(f"{node.name} has not reached position {fetch.since}")
    return update(partition.state, source.fold_of(partition), fetch, source.watermark(partition, fetch))


def update(state: State, fold: Fold, fetch: Fetch, mark: Watermark) -> Update:
    timeline, feed = state.timeline, state.feed
    since = fetch.since if fetch.since <= timeline.position and not timeline.has_lost(fetch.since) else 0
    changed = feed.folded(since, timeline, fold, fetch.watched_until, fetch.watched)
    amended: list[dict[str, Range]] | None = []
    doubtful = []
    if since and since < feed.revised:
        amended, doubtful = feed.amended(since), feed.overtaken(since)
    if since and (amended is None or since < feed.disputed):
        blocks = visible_blocks(timeline, timeline.floor, timeline.exact_until)
        doubtful += joined((block.start, block.end) for block in blocks if block.version > since)
        doubtful += [
            (span.start, span.end) for span in timeline.spans if span.version > since and span.cause == "close"
        ]
    labels = None
    if not since or since < feed.revised or fetch.closed_until != timeline.closed_until:
        labels = replace(outline(timeline, 0, END_OF_TIME), exempt={}, announced=())
    reply = _Windows(timeline, fold)
    for interest in fetch.interests if changed else ():
        reply.add_changed(interest, changed or {})
    for gap in fetch.gaps:
        reply.fill(gap)
    windows = [(minute, [*each], [*each.values()]) for minute, each in reply.by_minute.items() if each]
    left_out = list(reply.large), reply.refused, reply.room <= 0
    changed = changed if since else None
    return Update(mark, labels, changed, amended or [], doubtful, windows, *left_out, fetch.at_least is not None)


class _Windows:
    """Renders each window that one fetch asks for once, until the reply is full."""

    def __init__(self, timeline: Timeline, fold: Fold) -> None:
        self._exact_until, self._fold = timeline.exact_until, fold
        self.room = REPLY_BYTES
        self.by_minute: defaultdict[int, dict[Subject, bytes]] = defaultdict(dict)
        self.large: dict[Subject, None] = {}
        self.refused: list[tuple[Subject, Refusal]] = []

    def add_changed(self, interest: Interest, changed: dict[int, list[str]]) -> None:
        for minute, names in changed.items():
            if max(interest.start, self._exact_until) <= minute < interest.end:
                advertisers = set(names)
                self._add_many(minute, [*filter(advertisers.__contains__, interest.advertisers)])
                self._add_small(minute, [each for each in interest.selections if each.advertiser in advertisers])

    def fill(self, gap: Gap) -> None:
        minutes = [minute for minute in gap.minutes if minute >= self._exact_until]
        if not gap.streamed:
            for minute in minutes:
                self._add_small(minute, (gap.subject,))
        elif self.room > 0:
            # A stream needs all its changed windows from one position, so these are not cut short.
            windows, size = {}, 0
            for minute in minutes:
                windows[minute] = self._render(gap.subject, minute)
                self.room -= len(windows[minute])
                if (size := size + len(windows[minute])) > STREAMED_LIVE_BYTES:
                    reason = f"the provisional counts would take over {STREAMED_LIVE_BYTES >> 20} MiB; {_ADVICE}"
                    self.refused.append((gap.subject, Refusal(reason)))
                    return
            for minute, campaigns in windows.items():
                self.by_minute[minute][gap.subject] = campaigns

    def _add_many(self, minute: int, advertisers: list[str]) -> None:
        """Nearly always all are small and there is room, and then no Python code runs for each."""
        for start in range(0, len(advertisers), _AT_ONCE):
            some = advertisers[start : start + _AT_ONCE]
            texts = self._fold.render_each(some, minute, _LARGE_ROWS) if self.room > 0 else None
            if texts is None or max(map(len, texts)) > LARGE_BYTES:
                self._add_small(minute, some)
            else:
                self.room -= sum(map(len, texts))
                self.by_minute[minute].update(zip(some, texts, strict=True))

    def _add_small(self, minute: int, subjects: Iterable[Subject]) -> None:
        windows, size, render = self.by_minute[minute], self._fold.size, self._fold.render
        for subject in subjects:
            if self.room <= 0:
                return
            if subject in windows:
                continue
            if not isinstance(subject, str):
                campaigns = self._render(subject, minute)
            elif size(subject, minute, minute + 1) <= _LARGE_ROWS:
                campaigns = render(subject, minute, None)
            else:
                self.large[subject] = None
                continue
            self.room -= len(campaigns)
            if len(campaigns) > LARGE_BYTES:
                self.large[subject] = None
            else:
                windows[subject] = campaigns

    def _render(self, subject: Subject, minute: int) -> bytes:
        if isinstance(subject, str):
            return self._fold.render(subject, minute, None)
        if subject.top is not None:
            return top.live(self._fold, subject.advertiser, minute, subject.top, subject.campaign)
        return self._fold.render(subject.advertiser, minute, subject.campaign)


async def _load(node: Host, load: Load) -> Loaded:
    source.check_open(node)
    partition = node.leading(load.partition) if load.at_least is None else await source.partition_for(node, load, 0)

    async def attempt() -> Loaded:
        timeline, revised = partition.timeline, partition.state.feed.revised
        if timeline.position < load.since:
            raise NotLeader(f"{node.name} has not reached position {load.since}")
        blocks = blocks_of(timeline, load)
        needed = [block for each in blocks.values() for block in each]
        schedule = outline(timeline, 0, 0).schedule
        lane: Lane = "stream" if load.streamed else "read"
        if load.streamed and len(load.ranges) >= _CROWD:
            node.workers.prepare(lane)
        if needed:
            outcomes = await read_files(node, partition, lane, needed, read_exact, schedule, blocks, load)
        else:
            outcomes = read_exact(node.files.store, schedule, blocks, load)
        ranges: list[list[Exact] | Refusal] = []
        for outcome, (subject, start, end) in zip(outcomes, load.ranges, strict=False):
            if outcome is None:
                job = scan_exact, schedule, blocks[start, end], selection_of(subject), start, end
                async with node.workers.turn_in_group("scan", TOPS, selection_of(subject).advertiser):
                    outcome = await read_files(node, partition, "scan", blocks[start, end], *job)
            ranges.append(outcome)
        return Loaded(revised, ranges)

    return await with_new_snapshots(attempt)


def blocks_of(timeline: Timeline, load: Load) -> dict[Range, list[FileRef]]:
    return {minutes: visible_blocks(timeline, *minutes) for minutes in {(start, end) for _, start, end in load.ranges}}


def read_exact(
    store: FileStore, schedule: Schedule, blocks: dict[Range, list[FileRef]], load: Load
) -> list[list[Exact] | Refusal | None]:
    """Runs in a worker. One subject's refusal must not fail the others. None is for a top that needs `scan_exact`."""
    outcomes: list[list[Exact] | Refusal | None] = []
    room, most = REPLY_BYTES, STREAMED_EXACT_BYTES if load.streamed else REPLY_BYTES
    reader = cache(lambda start, end: CountsReader(store, blocks[start, end], schedule, range(start, end + 1)))
    for subject, start, end in load.ranges:
        is_top = selection_of(subject).top is not None
        try:
            most_rows = SMALL_ROWS if is_top else most // SHORTEST_ROW_BYTES
            windows = _read_range(reader(start, end), selection_of(subject), most_rows)
            size = sum(len(window.campaigns) for window in windows)
            if size > most:
                raise Invalid(f"a message would take over {most >> 20} MiB; {_ADVICE}")
            outcomes.append(windows)
        except Invalid as error:
            outcomes.append(None if is_top and isinstance(error, TooMany) else Refusal(str(error)))
            break
        if (room := room - size) <= 0:
            break
    return outcomes


def _read_range(reader: CountsReader, chosen: Selection, most_rows: int) -> list[Exact]:
    buckets = reader.read(chosen.advertiser, chosen.campaign, most_rows)
    if chosen.top is None:
        texts = [campaigns_json(each.campaigns) for each in buckets]
    else:
        counts, _ = top.cut([each.campaigns for each in buckets], Top(0, names=chosen.top))
        texts = [with_other(*each) for each in counts]
    return [Exact(text, each.version, each.through) for text, each in zip(texts, buckets, strict=True)]


def scan_exact(
    store: FileStore, schedule: Schedule, blocks: list[FileRef], chosen: Selection, start: int, end: int
) -> list[Exact] | Refusal:
    """A large advertiser's top."""
    query = Query(chosen.advertiser, chosen.campaign, [*range(start, end + 1)], top=Top(0, names=chosen.top))
    if len(chosen.top or ()) * (end - start) * SHORTEST_ROW_BYTES > STREAMED_EXACT_BYTES:
        return Refusal(f"a message could take over {STREAMED_EXACT_BYTES >> 20} MiB; use a smaller top or a later from")
    counts, _ = scan_counts(store, blocks, schedule, query, end, {})
    marks = read_marks(store, blocks, schedule, chosen.advertiser, query.edges)
    return [
        Exact(with_other(campaigns, other or Tally()), mark.version, mark.through)
        for (campaigns, other), mark in zip(counts, marks, strict=True)
    ]
