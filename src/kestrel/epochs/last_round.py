"""A recount's last round holds the slow path, so that nothing is archived between it and the switch.

Closings wait for that round, so it must be short. Until it can be, a recount goes on with rounds that hold nothing.
"""

from typing import NamedTuple

import numpy as np

from kestrel.counting.epoch import Epoch
from kestrel.slowpath.replay import survey
from kestrel.timeline.timeline import Timeline
from kestrel.workers.pool import Lane

HELD_RECORDS = 8_000_000
HELD_S = 5.0
"""For an epoch with plugins, whose speed is the user's to decide."""


class LastRound(NamedTuple):
    lane: Lane
    seconds: float | None
    """After which it is given up. Its job then runs on, so it is in a lane that no closing needs."""


async def plan_last_round(timeline: Timeline, epoch: Epoch, after: int, start: int, end: int) -> LastRound | None:
    """For the records of some minutes that were archived after a position. None if they are too many.

    Live events take up positions too, however fast they come, but they lie in later minutes.
    """
    rows, _, _, _, last = (await survey(timeline, start, end)).T
    records = min(np.minimum(rows, last - after).clip(0).sum(), timeline.archived - after)
    if records > HELD_RECORDS:
        return None
    return LastRound("recount", HELD_S) if records and epoch.needs_screening() else LastRound("step", None)
