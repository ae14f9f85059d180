"""Whether a log would be better off under another leader, by how the replicas' event loops keep pace. Pure.

A request waits for all its logs, so one leader that loses half its time delays nearly every request. Only lost time
moves a log. A leader that is merely busy stays, since the log's work would follow it. See `journal/lost-time.md`.
"""

import math
from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import replace

from kestrel.log.timing import HAND_BACK

SLOW_LOST = 0.2
HARMFUL_WAIT_S = 0.005
"""A request passes its leader's loop four times, and waits this long each time."""
LASTING_EXCESS, EXCESS_OVER_S = 0.1, 2.0
"""A loop that loses this much more than another, on average over this time, is slower too.

On small or shared machines even sound loops lose 15 to 25%, so no loop there loses far more than another.
"""
MARGIN = 0.2
"""A clearly better loop also has this much less `strain`, with the log added."""
ON_TRIAL_S, REMEMBERED_S, LONGEST_REMEMBERED_S = 5.0, 80.0, 320.0
"""A replica that is slow within the first of these after it took the lead is taken to be so for the second, which
doubles with each relapse. Under a CPU quota it loses no time until it leads, so the log would go round and round."""
MILD_LOST, RELAPSE_S, LONGER_WAIT = 0.3, 30.0, 8
"""A full loop waits for cores because of its own load, and that follows the log. So for a mild loss the trial lasts
`RELAPSE_S`. A stand-in that gets a log again that soon after handing it back waits so many times longer."""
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

    @property
    def suffers(self) -> bool:
        return self.lost >= SLOW_LOST and self.wait_s >= HARMFUL_WAIT_S

    @property
    def strain(self) -> float:
        """Lost time weighs more: it delays every hop, and it hides work that is waiting."""
        return self.busy + 3 * self.lost

    def lost_if_as_busy(self, other: "Pace") -> float:
        return self.lost * max(1.0, min(other.busy, LEAST_RUNNABLE) / max(_LEAST_BUSY, self.busy))

    def loses_far_more_than(self, other: "Pace") -> bool:
        """So much that a moment shows it."""
        lost = other.lost_if_as_busy(self)
        return self.lost > lost + max(lost, SLOW_LOST)


class Pacing:
    """One replica's side of it."""

    def __init__(self) -> None:
        self.suffering_since = math.inf
        self._recent = self._lasting = Pace()
        self._cost = self._trial_lost = self._remembered_s = 0.0
        self._leads_others = False
        self._excesses: dict[str, float] = {}
        """While it leads: how much more than each follower it has lately lost."""
        self.hand_back_s = HAND_BACK
        self.gave_up_with = Pace()
        self.gave_up_at = self._handed_back_at = self._compared_at = self._trial_counts_until = -math.inf

    def measure(self, recent: Pace, lasting: Pace, cost: float, now: float, leads_others: bool = False) -> None:
        """`lasting` leaves out a single hiccup. `cost` is the share of a loop that leading adds to following."""
        self._recent, self._lasting, self._cost = recent, lasting, min(cost, lasting.busy)
        self.suffering_since = min(self.suffering_since, now) if lasting.suffers else math.inf
        self._leads_others = leads_others

    def compare(self, offers: Mapping[str, Pace], now: float) -> None:
        """A leader calls it several times a second."""
        own, passed_s = self._recent, now - self._compared_at
        known, self._excesses, self._compared_at = self._excesses if passed_s < EXCESS_OVER_S else {}, {}, now
        weight = -math.expm1(-passed_s / EXCESS_OVER_S)
        for node, pace in offers.items():
            excess = own.lost - pace.lost_if_as_busy(own)
            self._excesses[node] = known[node] + weight * (excess - known[node]) if node in known else 0.0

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
        if not own.suffers:
            return []
        able = [
            node
            for node, pace in offers.items()
            if own.loses_far_more_than(pace) or self._excesses.get(node, 0.0) > LASTING_EXCESS
            if pace.strain + self._cost + MARGIN < own.strain
        ]
        return sorted(able, key=lambda node: offers[node].strain)

    def would_return_to(self, offer: Pace, may_be_adopted: bool) -> bool:
        """Whether a stand-in should give the log back, if the slow replica stays like this.

        A machine loses less without its log, so that is a risk. It is worth it only to a node that leads other logs,
        or that the plan will never name. A replica that has failed its trial states at least `MILD_LOST`.
        """
        is_worthwhile = self._leads_others or not may_be_adopted
        return is_worthwhile and offer.lost < min(self._recent.lost + LASTING_EXCESS, MILD_LOST)

    def stand_in(self, now: float) -> None:
        self.hand_back_s = LONGER_WAIT * self.hand_back_s if now < self._handed_back_at + RELAPSE_S else HAND_BACK

    def handed_back(self, now: float) -> None:
        self._handed_back_at = now

    def gave_up(self, led_s: float, now: float) -> None:
        self.gave_up_at, self.gave_up_with = now, self._lasting
        trial_s = RELAPSE_S if self._lasting.lost < MILD_LOST else ON_TRIAL_S
        if led_s < trial_s and not self.failed_trial(now):
            is_relapse = now < self._trial_counts_until + LONGEST_REMEMBERED_S
            self._remembered_s = min(2 * self._remembered_s, LONGEST_REMEMBERED_S) if is_relapse else REMEMBERED_S
            self._trial_lost, self._trial_counts_until = max(self._lasting.lost, MILD_LOST), now + self._remembered_s
