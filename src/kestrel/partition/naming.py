"""When a leader begins a new history of its log. See `timeline/histories.py`."""

import secrets

from kestrel.log.leader import Leader
from kestrel.log.timing import Now
from kestrel.timeline.histories import NAMES
from kestrel.timeline.records import Begun, encode_record
from kestrel.timeline.timeline import Timeline

STANDSTILL_S = 1.0
"""Twice an idle log's tick. No machine returns to a snapshot of its memory as quickly."""


class Naming:
    """One for each run of a replica."""

    def __init__(self, now: Now) -> None:
        self.forfeits = 0
        """For a stripe: how many its home has."""
        self._looked = now
        self._leader: Leader | None = None
        """The leadership that wrote the last name, unless the process has stood still since."""
        self._begun, self._position = Begun(0, 0), 0

    def look(self, now: Now) -> None:
        """At each poll. A machine that resumes from a snapshot may show the gap on only one of its clocks."""
        before, self._looked = self._looked, now
        if max(now.monotonic - before.monotonic, abs(now.wall_ms - before.wall_ms) / 1000) >= STANDSTILL_S:
            self._leader = None

    def precede_events(self, leader: Leader, now: Now, timeline: Timeline) -> None:
        """Logs a new name, unless the last one still holds."""
        if timeline.level < 8:
            return
        self.look(now)
        latest = timeline.histories[-1] if timeline.histories else None
        forfeits = max(self.forfeits, len(timeline.forfeits), latest.forfeits if latest else 0)
        is_logged = timeline.position < self._position or (latest and latest.name == self._begun.name)
        if leader is not self._leader or forfeits > self._begun.forfeits or not is_logged:
            # With the time, since a snapshot of memory holds the state of the random generator too.
            self._begun = Begun(NAMES[(secrets.randbits(64) + now.wall_ms) % len(NAMES)], forfeits)
            self._position = leader.append(now, leader.stamp(now), encode_record(self._begun)).position
            self._leader = leader
