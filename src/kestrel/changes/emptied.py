"""Lists the windows that a replay leaves without counts, since its switch drops the only blocks that name them.

Rules can't empty a window: an invalid event is still counted, as invalid. Only another idea of a duplicate can, so
most replays have nothing to do here.
"""

from __future__ import annotations

from functools import partial
from typing import TYPE_CHECKING

from kestrel.archive.emptied import write_emptied
from kestrel.counting.identities import own_ranges
from kestrel.counting.schedule import outline
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.settings import DAY_MINUTES
from kestrel.timeline.epochs import Replay
from kestrel.timeline.files import FileRef, visible
from kestrel.timeline.records import Emptied
from kestrel.timeline.timeline import Timeline

if TYPE_CHECKING:
    from kestrel.partition.home import Home
    from kestrel.workers.pool import Lane


async def list_emptied(node: Host, partition: Home, replay: Replay, lane: Lane, since: int = 0) -> int:
    """For the days whose served blocks are newer than `since`. Returns the position to pass for what comes after.

    A window that is listed and then keeps its counts is only sent once more, so the replay may still be cancelled.
    """
    position, number = partition.timeline.position, replay.epoch.number

    async def write_day(start: int, end: int) -> tuple[FileRef, ...]:
        timeline = partition.timeline
        blocks, schedule = timeline.campaign_blocks(start, end), outline(timeline.schedule, start, end)
        if not any(block.version > since for block, _ in visible(blocks, schedule, start, end)):
            return ()
        job = write_emptied, partition.number, blocks, schedule, number, start, end
        return await read_files(node, partition, lane, blocks, *job)

    for day in days_at_risk(partition.timeline, replay):
        if written := await with_new_snapshots(partial(write_day, *day)):
            files = await node.files.spread_or_delete(written, partition.replica.route.nodes)
            await partition.propose(Emptied((), files))
    return position


def days_at_risk(timeline: Timeline, replay: Replay) -> list[tuple[int, int]]:
    start, end = replay.start, replay.governs or replay.start
    if not (own_ranges(timeline.schedule, start, end) or own_ranges([(0, replay.epoch)], start, end)):
        return []
    days = range(start - start % DAY_MINUTES, end, DAY_MINUTES)
    return [(max(start, day), min(end, day + DAY_MINUTES)) for day in days]
