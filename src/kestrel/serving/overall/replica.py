"""A replica's part in the counts of the whole network."""

from __future__ import annotations

import time
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from kestrel import limits
from kestrel.archive.series import Integers
from kestrel.counting.spaces import COUNT_NAMES, Space
from kestrel.counting.text import utf8
from kestrel.errors import Invalid
from kestrel.serving import source
from kestrel.serving.cache import present_end
from kestrel.serving.direct import EXPORTS, SERIES_WINDOWS
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.overall.joining import most_windows
from kestrel.serving.overall.messages import FollowTotals, Names, ReadTotals, Totals
from kestrel.serving.overall.sums import Capture, add_up, packed_shares
from kestrel.serving.stream import first_minute
from kestrel.serving.windows import check_readable, label_minute, outline, visible_blocks
from kestrel.settings import END_OF_TIME
from kestrel.workers.fair import PROMPT, Haste

if TYPE_CHECKING:
    from kestrel.partition.home import Home
    from kestrel.workers.pool import Lane

ROWS_ON_LOOP = 2000
"""A stream's update with more is put together by a worker."""
FEW_ROWS = 20_000


def install(node: Host) -> None:
    node.network.handle(ReadTotals, partial(_read, node), stoppable=True)
    node.network.handle(FollowTotals, partial(_follow, node), stoppable=True)


async def _read(node: Host, read: ReadTotals) -> Totals:
    began, partition = time.monotonic(), await source.partition_for(node, read, read.edges[-1])
    check_readable(partition.timeline, read.edges[0], read.edges[-1])
    is_small = len(read.edges) <= SERIES_WINDOWS and len(read.edges) * len(read.names) <= FEW_ROWS
    capture = partial(_capture, partition, read.edges, read.rollup, read.names)
    return await _by_worker(node, partition, read, "series" if is_small else "scan", capture, began, read.haste)


async def _follow(node: Host, follow: FollowTotals) -> Totals:
    began = time.monotonic()
    source.check_open(node)
    is_current = False
    if follow.at_least is not None or follow.confirm or node.leading(follow.partition).timeline.position < follow.since:
        partition, is_current = await source.partition_for(node, follow, END_OF_TIME), follow.at_least is None
    else:
        await (partition := node.leading(follow.partition)).rounds.await_running()
    if totals := _provisional_changes(partition, follow, is_current, began):
        return totals

    def capture() -> Capture:
        timeline = partition.timeline
        start = _start_of(partition, follow)
        edges = [*range(start, max(start, timeline.settings.first_unreached(timeline.time)) + 1)]
        # The feed can tell later changes only from a position at which it was asked.
        partition.state.feed.folded_minutes(timeline.position, timeline, source.fold_of(partition))
        return _capture(partition, edges, False, follow.names, -1 if follow.whole else follow.since)

    # An open stream's updates wait for this. Only the blocks that are new since the last one have to be read.
    minutes = present_end(partition.timeline.time) - _start_of(partition, follow)
    lane: Lane = "read" if not follow.whole or minutes * (1 + len(follow.names)) <= FEW_ROWS // 4 else "series"
    totals = await _by_worker(node, partition, follow, lane, capture, began)
    return msgspec.structs.replace(totals, is_current=is_current)


def _start_of(partition: Home, follow: FollowTotals) -> int:
    timeline = partition.timeline
    oldest = max(timeline.counts_floor, present_end(timeline.time) - most_windows(len(follow.names)))
    return max(first_minute(follow.start, timeline.counts_floor, timeline.time), oldest)


def _provisional_changes(partition: Home, follow: FollowTotals, is_current: bool, began: float) -> Totals | None:
    """None unless only the counts of open windows have changed, and few."""
    taken, cpu_s, timeline, feed = time.monotonic(), time.thread_time(), partition.timeline, partition.state.feed
    if follow.whole or follow.since < feed.revised or follow.closed_until != timeline.closed_until:
        return None
    check_readable(timeline, start := _start_of(partition, follow), END_OF_TIME)
    changed = feed.folded_minutes(follow.since, timeline, source.fold_of(partition))
    if changed is None or len(changed) * (1 + len(follow.names)) > ROWS_ON_LOOP:
        return None
    minutes, sums = (
        [minute for minute in changed if minute >= max(start, timeline.exact_until)],
        dict[Space, Integers](),
    )
    for at, minute in enumerate(minutes):
        for space, rows in _live(partition, follow.names, minute, minute + 1).get(minute, {}).items():
            if space not in sums:
                sums[space] = np.zeros((len(minutes), len(follow.names) + 1, len(COUNT_NAMES)), np.int64)
            sums[space][at] = rows
    labels = [label_minute(timeline, minute) for minute in minutes]
    versions = [label.version for label in labels]
    windows = packed_shares(minutes, labels, versions, sums, follow.names, [None] * len(labels))
    state = start, timeline.closed_until, timeline.in_force.number, is_current
    return Totals(source.watermark(partition, follow), windows, *state, taken - began, time.thread_time() - cpu_s)


def _live(partition: Home, names: Names, start: int, end: int) -> dict[int, dict[Space, Integers]]:
    return source.fold_of(partition).counter.tallies.totals([*map(utf8, names)], start, end)


def _capture(partition: Home, edges: list[int], rollup: bool, names: Names, since: int = -1) -> Capture:
    timeline, start, end = partition.timeline, edges[0], edges[-1]
    check_readable(timeline, start, end)
    low, high = max(start, timeline.exact_until), min(end, timeline.settings.first_unreached(timeline.time))
    if low < high and len(names) * len(source.fold_of(partition).changed(0, high, [])) > limits.NETWORK_ROWS:
        raise Invalid(
            f"the range has over {limits.NETWORK_ROWS:,} provisional counts of an advertiser in a minute; "
            "ask for a smaller top"
        )
    live = _live(partition, names, low, high) if low < high else {}
    return Capture(
        outline(timeline, start, end), visible_blocks(timeline, start, end), live, edges, rollup, names, since
    )


async def _by_worker(
    node: Host,
    partition: Home,
    read: source.Read,
    lane: Lane,
    capture: Callable[[], Capture],
    began: float,
    haste: Haste = PROMPT,
) -> Totals:
    async def attempt() -> Totals:
        taken, cpu_s, captured, timeline = time.monotonic(), time.thread_time(), capture(), partition.timeline
        mark, loop_s = source.watermark(partition, read), time.thread_time() - cpu_s
        state = captured.edges[0], timeline.closed_until, timeline.in_force.number, read.at_least is None
        windows = await read_files(node, partition, lane, captured.blocks, add_up, captured)
        return Totals(mark, windows, *state, taken - began, loop_s)

    workers, client = node.workers, f"\0{read.partition}"  # It takes turns with advertisers, as one of them.
    turn = workers.turn_in_group(lane, EXPORTS, client, haste) if lane == "scan" else workers.turn(lane, client, haste)
    async with turn:
        return await with_new_snapshots(attempt)
