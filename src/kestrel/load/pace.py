"""How an event loop keeps pace, and how much of its time others take. See `journal/lost-time.md`."""

from typing import Annotated

from msgspec import Struct

from kestrel import levels

SLOW_LOST = 0.2
HARMFUL_WAIT_S = 0.005
"""A request passes its leader's loop four times, and waits this long each time."""
LONG_WAIT_S, SEVERE_QUEUED = 0.015, 0.5
"""Waits for a core count only beyond one of these. A log also makes work for other programs, such as a tunnel."""
LEAST_RUNNABLE = 0.3
"""A loop that has less work shows only a part of what it would wait for crowded cores."""
_LEAST_BUSY = 0.1


class Pace(Struct, frozen=True, array_like=True, gc=False):
    """Of a node's event loop, over about half a second."""

    busy: float = 0.0
    """The share of the time in which it ran."""
    lost: float = 0.0
    """The share in which it had work and was not running, whatever the cause."""
    wait_s: float = 0.0
    """How long a message has waited for it, on average."""
    queued: Annotated[float, levels.Since(8, ignorable=True)] = 0.0
    """The part of `lost` in which it waited for a busy core."""
    rivals: Annotated[float, levels.Since(8, ignorable=True)] = 1.0
    """The share of the cores that the node could use, and that other programs take. All, unless it is known."""

    @property
    def suffers(self) -> bool:
        return self.lost >= SLOW_LOST and self.wait_s >= HARMFUL_WAIT_S

    @property
    def strain(self) -> float:
        """Lost time weighs more: it delays every hop, and it hides work that is waiting."""
        return self.busy + 3 * self.lost

    def taken(self, other: "Pace") -> float:
        """The lost time that this loop's work would be spared on the other's machine.

        A node's own work makes it wait for cores, and would follow its logs. So those waits count only as far as other
        programs take more of its cores than of the other's.
        """
        is_crowded = self.wait_s >= LONG_WAIT_S or self.queued >= SEVERE_QUEUED
        return self.lost - self.queued + is_crowded * min(self.queued, max(0.0, self.rivals - other.rivals))

    def taken_if_as_busy(self, other: "Pace") -> float:
        return self.taken(other) * max(1.0, min(other.busy, LEAST_RUNNABLE) / max(_LEAST_BUSY, self.busy))

    def loses_far_more_than(self, other: "Pace") -> bool:
        """So much that a moment shows it."""
        lost = other.taken_if_as_busy(self)
        return self.taken(other) > lost + max(lost, SLOW_LOST)
