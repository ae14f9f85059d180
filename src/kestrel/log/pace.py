"""Whether a log would be better off under another leader, by how the replicas' event loops keep pace. Pure.

A request waits for all its logs, so one leader that loses half its time delays nearly every request. Only lost time
moves a log. A leader that is merely busy stays, since the log's work would follow it. See `journal/lost-time.md`.
"""

import math
from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import replace

SLOW_LOST = 0.2
"""A slow loop loses this much more of its time than it usually does, and than its heir.

It is a difference, and no ratio, since on small or shared machines even sound loops lose 15 to 25%.
"""
HARMFUL_WAIT_S = 0.005
"""A request passes its leader's loop four times, and waits this long each time."""
MARGIN = 0.2
"""A clearly better loop also has this much less `strain`, with the log added."""
ON_TRIAL_S, REMEMBERED_S, LONGEST_REMEMBERED_S = 5.0, 80.0, 320.0
"""A replica that is slow within the first of these after it took the lead is taken to be so for the second, which
doubles with each relapse. Under a CPU quota it loses no time until it leads, so the log would go round and round."""
_LEAST_BUSY, _USUAL_OVER_S = 0.1, 10.0


class Pace(Struct, frozen=True, array_like=True, gc=False):
    """Of a node's event loop, over about half a second."""

    busy: float = 0.0
    """The share of the time in which it ran."""
    lost: float = 0.0
    """The share in which it had work and was not running, whatever the cause."""
    wait_s: float = 0.0
    """How long a message has waited for it, on average."""

    @property
    def suffers(self) -> bool:
        return self.lost >= SLOW_LOST and self.wait_s >= HARMFUL_WAIT_S

    @property
    def strain(self) -> float:
        """Lost time weighs more: it delays every hop, and it hides work that is waiting."""
        return self.busy + 3 * self.lost

    def loses_far_more_than(self, other: "Pace") -> bool:
        """On crowded cores a loop waits in proportion to its work, so an idler one is judged as if it were as busy."""
        return self.lost > SLOW_LOST + other.lost * max(1.0, self.busy / max(_LEAST_BUSY, other.busy))


class Pacing:
    """One replica's side of it."""

    def __init__(self) -> None:
        self.suffering_since = math.inf
        self._recent = self._lasting = Pace()
        self._cost = self._trial_lost = self._remembered_s = self._measured_at = 0.0
        self._usual_lost = 0.0
        """While it is not slow. On hosts that are all unsteady, each has bad moments, and moving gains nothing."""
        self._trial_counts_until = -math.inf

    def measure(self, recent: Pace, lasting: Pace, cost: float, now: float) -> None:
        """`lasting` leaves out a single hiccup. `cost` is the share of a loop that leading adds to following."""
        self._recent, self._lasting, self._cost = recent, lasting, min(cost, lasting.busy)
        self.suffering_since = min(self.suffering_since, now) if lasting.suffers else math.inf
        if lasting.lost < SLOW_LOST:
            weight = -math.expm1(-min(1.0, now - self._measured_at) / _USUAL_OVER_S)
            self._usual_lost += weight * (lasting.lost - self._usual_lost)
        self._measured_at = now

    def failed_trial(self, now: float) -> bool:
        return now < self._trial_counts_until

    def offer(self, now: float) -> Pace:
        """What it tells its leader."""
        if self.failed_trial(now) and self._trial_lost > self._recent.lost:
            return replace(self._recent, lost=self._trial_lost)
        return self._recent

    def better(self, offers: Mapping[str, Pace]) -> list[str]:
        """The replicas that would clearly do better with this log, the best first."""
        own = self._lasting
        if not own.suffers or own.lost < self._usual_lost + SLOW_LOST:
            return []
        able = [
            node
            for node, pace in offers.items()
            if own.loses_far_more_than(pace) and pace.strain + self._cost + MARGIN < own.strain
        ]
        return sorted(able, key=lambda node: offers[node].strain)

    def has_recovered(self, offer: Pace) -> bool:
        """Whether the replica for which this one stands in is about as well as this one usually is."""
        return offer.lost < self._usual_lost + SLOW_LOST / 2

    def gave_up(self, led_s: float, now: float) -> None:
        if led_s < ON_TRIAL_S and not self.failed_trial(now):
            is_relapse = now < self._trial_counts_until + LONGEST_REMEMBERED_S
            self._remembered_s = min(2 * self._remembered_s, LONGEST_REMEMBERED_S) if is_relapse else REMEMBERED_S
            self._trial_lost, self._trial_counts_until = self._lasting.lost, now + self._remembered_s
