"""The one signal of overload, and the order in which a machine sheds work. Pure: the caller supplies the time.

The signal is how long live work waits for its turn, so it also sees CPU that goes to the kernel or to other programs. A
burst leaves some waits short. Only a standing queue keeps all of them long (CoDel). See `journal/front-overload.md`.
"""

import math
from collections.abc import Callable
from enum import IntEnum

TARGET_S = 0.025
RAISE_AFTER_S = 0.2
"""Waits that stay above the target raise the level by one in each such interval."""
LOWER_AFTER_S = 1.0
"""Shedding ends the queue, so the level falls more slowly than it rises."""
REFUSE_AFTER_S = 0.5
"""A request that won't be served gets its 429 after this long. An instant one would invite instant retries."""
EARLIEST_REFUSAL_S = REFUSE_AFTER_S / 2
CROWD = 100
"""So many waiting clients are a crowd."""


def patience_s(refuse_after_s: float, waiting: int, slack_s: float) -> float:
    """A crowd's refusals use up the slack. Each that comes later is one retry less to read."""
    return refuse_after_s + slack_s * (waiting > CROWD)


class Level(IntEnum):
    """What is being shed. Each level includes those before it."""

    NONE = 0
    BACKGROUND = 1
    """While live work waits, replays, audits and moves pause, and compaction and repair slow."""
    READS = 2
    """Reads above a fair share are refused, and streams slow."""
    EVENTS = 3
    """Events above a fair share are refused."""


class Overload:
    def __init__(self) -> None:
        self.level = Level.NONE
        self.standing = False
        """Whether live work is waiting now. The level outlasts that."""
        self.slack_s = 0.0
        """How much later than `REFUSE_AFTER_S` a 429 may go and still be in time, given the loop's recent stalls."""
        self._since = -math.inf
        """When waits last crossed the target, or the level last changed."""
        self._queues: list[Callable[[float], float]] = []
        self._observers: list[Callable[[], None]] = []

    def watch(self, wait_s: Callable[[float], float]) -> None:
        """Adds a queue of live work. `wait_s` takes the time, and gives how long its oldest item has waited."""
        self._queues.append(wait_s)

    def on_change(self, observer: Callable[[], None]) -> None:
        self._observers.append(observer)

    def observe(self, lag_s: float, now: float) -> None:
        """Call it about ten times a second, with how late the timer for this call has fired."""
        self.slack_s = max(0.0, min(self.slack_s + TARGET_S / 2, REFUSE_AFTER_S / 2 + TARGET_S - lag_s))
        before, standing = self.level, lag_s > TARGET_S or any(wait_s(now) > TARGET_S for wait_s in self._queues)
        if standing != self.standing:
            self.standing, self._since = standing, now
        elif now - self._since >= (RAISE_AFTER_S if standing else LOWER_AFTER_S) - TARGET_S:
            self.level = Level(min(before + 1, Level.EVENTS) if standing else max(before - 1, Level.NONE))
            self._since = now
        if self.level != before:
            for observer in self._observers:
                observer()
