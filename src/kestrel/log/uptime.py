"""A clock that a log's replicas share, which exposes a machine that has returned to a snapshot with its memory.

Each replica runs it by its machine's uptime, and moves it up to any later reading that it hears. A delay only makes a
reading earlier, and a stopped process doesn't stop its machine's uptime. So a reading from well ahead shows that this
machine has lost time: it was frozen, or has forgotten what it did meanwhile. Nothing tells which.
"""

import math

from kestrel.log.entry import UPTIME, Progress
from kestrel.log.timing import Now

LOST_S = 5.0
"""Longer than the pause of a live migration, and shorter than taking a snapshot and returning to it."""
_FIRST_OFFSET_S = 2.0**32
"""More than any uptime, so that every machine's offset is positive."""


class SharedUptime:
    def __init__(self, noted: Progress | None = None) -> None:
        self.has_lost_time = False
        """This replica may have acknowledged more than it holds."""
        self._offset_s = 0.0
        """From the machine's uptime to the earliest that the clock can be. It has only time that this run saw pass."""
        self._most_s = noted.synced / 1000 if noted else 0.0
        """To the latest that it can be."""
        self._noted = noted
        self._owed: int | None = None
        """The doubt ends once the log is synced this far."""
        self._delay_s = 0.0
        self._read_at = math.inf

    def read(self, now: Now) -> float:
        """0 until this run has heard it. It leaves out leaps, which may be a wrong clock's and not a pause."""
        if (leap_s := now.uptime - self._read_at) > LOST_S / 2 and self._offset_s:
            self._offset_s -= leap_s
        self._read_at = now.uptime
        return self._offset_s and self._offset_s + now.uptime

    def start(self) -> None:
        self._offset_s = self._offset_s or _FIRST_OFFSET_S
        self._most_s = max(self._most_s, self._offset_s)

    def hear(self, reading: float, now: Now) -> bool:
        """Returns whether the reading shows that this machine has lost time."""
        if not reading or reading <= self.read(now):
            return False
        self._offset_s = reading - now.uptime
        most_s, self._most_s = self._most_s, max(self._most_s, self._offset_s)
        return 0 < most_s < self._offset_s - LOST_S

    def is_old(self, reading: float, now: Now) -> bool:
        return 0 < reading < self.read(now) - LOST_S

    def has_leader_fallen_back(self, reading: float, now: Now) -> bool:
        """Whether the leader's readings have suddenly become old. A delay that grows bit by bit is a slow link's."""
        delay_s = self.read(now) - reading if reading else self._delay_s
        if delay_s > self._delay_s + LOST_S:
            return True
        self._delay_s = delay_s
        return False

    def doubt(self) -> None:
        self.has_lost_time, self._owed = True, None

    def owe(self, position: int) -> None:
        """The leader has just said that nothing beyond this position rests on this replica's word."""
        if self.has_lost_time and self._owed is None:
            self._owed = position

    def note(self, term: int, synced: int) -> Progress | None:
        """What the machine should remember, if that has changed. A later run must meet the same doubt."""
        if self._owed is not None and synced >= self._owed:
            self.has_lost_time, self._owed = False, None
        offset_ms, noted = int(1000 * self._most_s), self._noted
        if self.has_lost_time or not offset_ms or (noted and noted.term == term and noted.synced == offset_ms):
            return None
        self._noted = Progress(UPTIME, term, offset_ms)
        return self._noted
