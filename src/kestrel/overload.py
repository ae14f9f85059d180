"""The one signal of overload, and the order in which a machine sheds work. Pure: the caller supplies the time.

The signal is how long live work waits for its turn, so it also sees CPU that goes to the kernel or to other programs. A
burst leaves some waits short. Only a standing queue keeps all of them long (CoDel). See `journal/front-overload.md`.
"""

import math
from enum import IntEnum

TARGET_S = 0.025
RAISE_AFTER_S = 0.2
"""Waits that stay above the target raise the level by one in each such interval."""
LOWER_AFTER_S = 1.0
"""Shedding ends the queue, so the level falls more slowly than it rises."""
REFUSE_AFTER_S = 0.6
"""A request that won't be served gets its 429 this long after it arrived. An instant one would invite instant retries."""


class Level(IntEnum):
    """What is being shed. Each level includes those before it."""

    NONE = 0
    BACKGROUND = 1
    """Replays, audits and moves pause. Compaction and repair slow."""
    READS = 2
    """Reads above a fair share are refused, and streams slow."""
    EVENTS = 3
    """Events above a fair share are refused."""


class Overload:
    def __init__(self) -> None:
        self.level = Level.NONE
        self._standing = False
        self._since = -math.inf
        """When waits last crossed the target, or the level last changed."""

    def observe(self, wait_s: float, now: float) -> bool:
        """Takes the present wait of the oldest live work, about ten times a second. Returns whether the level changed."""
        before, standing = self.level, wait_s > TARGET_S
        if standing != self._standing:
            self._standing, self._since = standing, now
        elif now - self._since >= (RAISE_AFTER_S if standing else LOWER_AFTER_S) - TARGET_S:
            self.level = Level(min(before + 1, Level.EVENTS) if standing else max(before - 1, Level.NONE))
            self._since = now
        return self.level != before
