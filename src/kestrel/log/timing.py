"""The protocol's pace, in seconds. Only progress depends on these; safety never does.

They leave room for round trips of 100 ms, at which a takeover or a handover still takes one term: `journal/regions.md`.
"""

from msgspec import Struct

HEARTBEAT = 0.09
"""A little under the period at which replicas are polled, so that each poll of an idle leader sends one."""
TICK = 0.5
"""An idle leader appends a clock tick this often."""
SILENCE = 0.5
"""The first standby campaigns after this long without its leader."""
RANK_DELAY = 0.25
"""Each less suitable replica waits this much longer."""
AGREE_SILENCE = 0.35
LONGEST_GRACE = 1.5
"""A leader that is short of CPU may add up to this to both silences."""
RESEND = 0.1
STALL = 1.0
"""A peer that has been silent this long counts as down."""
NOT_SAVING = 3.0
"""A replica is out of step once its leader has seen it sync nothing for this long."""
META_RETRY = 1.0
CAMPAIGN = 3.0
"""A takeover that makes no progress for this long starts again."""
HANDOVER = 1.0
HANDOVER_RETRY = 10.0


class Now(Struct, frozen=True, gc=False):
    monotonic: float
    wall_ms: int
    asleep: float = 0.0
    """For how long the machine has been suspended since it booted, which `monotonic` leaves out."""
    trusted_ms: int = 0
    """What the wall clock showed when an operator said that it is right."""

    @property
    def uptime(self) -> float:
        return self.monotonic + self.asleep
