"""On a busy node, the log's next entry confirms the leader for a read.

A check of its own takes up to four messages between nodes, which cost more than the read. An entry that is appended
after the read came, and then committed, proves as much. The read waits about half a turn longer.
See `journal/cheaper-readers.md`.
"""

from __future__ import annotations

import asyncio
import contextlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from kestrel.partition.home import Home

LEAST_BUSY, LEAST_WANTED = 0.4, 0.7
"""Shares of the time in which the node's loop runs, and in which it runs or waits for a core."""
LONGEST_S = 0.15
"""The wait for an entry. A log that has had none for so long is unlikely to get one in time."""


def is_worth_waiting(partition: Home) -> bool:
    pace, now = partition.replica.pace, partition.node.now()
    if pace.busy < LEAST_BUSY or pace.busy + pace.lost < LEAST_WANTED:
        return False
    return now.wall_ms - partition.log.last_time < 1000 * LONGEST_S


async def is_confirmed_by_next_entry(partition: Home) -> bool:
    """Returns False if the caller must make a check. Raises `NotLeader` if the leadership ends meanwhile.

    A spread partition's reads need a round, which they share already.
    """
    if partition.timeline.spread.stripes or not is_worth_waiting(partition):
        return False
    written = partition.log.last
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(LONGEST_S):
            await partition.until(lambda: partition.state.position > written)
            return not partition.timeline.spread.stripes
    return False
