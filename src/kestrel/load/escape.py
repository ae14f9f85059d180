"""When a leader gives up its log because others take its machine's time. Pure: the caller supplies the times.

A request waits for all its logs, so one leader that loses half its time delays nearly every request. A leader that is
merely busy stays, since the log's work would follow it. The coordinator adopts the heir, and makes all other moves.
See `journal/one-decider-for-leaders.md`.
"""

import math
from collections.abc import Callable, Mapping

from kestrel.load.lost_time import SLOT_S, LoopMeter
from kestrel.load.pace import Pace

HARMLESS_LOST, CLEARLY_MORE = 0.15, 1.5
"""A leader tolerates a loss of the first share, or the second times its heir's loss if that is more."""
ENOUGH_S = 0.05
"""It leaves when it suffers, and has lost this much time beyond that. So a small loss must last longer."""
MARGIN = 0.2
"""An heir also has this much less `strain`, with the log added."""
SEVERE_LOST, PROOF_S, LONGEST_DOUBT_S = 0.35, 10.0, 300.0
"""A loss may follow the log, as under a CPU quota. So an heir leaves only for a loss over the first, and not to a
replica that has just given the log up. That holds for the second, or while it keeps losing time up to the third."""
_MEMORY_S = 2.0


class Escape:
    """For one replica of one log."""

    def __init__(self) -> None:
        self._term = 0
        self._given_up_by: set[str] = set()
        """The leaders before this term, as long as leaving them is not known to have helped."""
        self._excess_s: dict[str, float] = {}
        """For each possible heir, the time that the leader has lost beyond what is tolerated."""
        self._usual_lost = 0.0
        self._began = self._seen_at = -math.inf

    def follow(self, term: int, relieved: str, now: float) -> None:
        """Takes the log's route. Followers call it too, so that they know whom the log has left."""
        if term != self._term:
            earlier = self._given_up_by if now < self._began + PROOF_S else set()
            self._given_up_by = earlier | {relieved} if relieved else set()
            self._term, self._excess_s, self._usual_lost = term, {}, 0.0
            self._began = self._seen_at = now

    def heir(
        self, meter: LoopMeter, offers: Mapping[str, Pace], cost: float, leads: Callable[[str], bool], now: float
    ) -> str | None:
        """The leader calls it many times a second, with the followers that could take over.

        `cost` is the share of a loop that leading adds to following. `leads` says if a node's machine leads a log.
        """
        own, recent = meter.lasting, meter.recent
        # After a stop the offers are as old as the stop was long, so one look at them must not decide.
        passed_s, self._seen_at = min(now - self._seen_at, 2 * SLOT_S), now
        self._usual_lost += (recent.lost - recent.queued - self._usual_lost) * passed_s / _MEMORY_S
        if now > self._began + (PROOF_S if self._usual_lost < HARMLESS_LOST else LONGEST_DOUBT_S):
            self._given_up_by = set()
        least = SEVERE_LOST if self._given_up_by else HARMLESS_LOST
        excesses = {
            node: own.taken(pace) - max(least, CLEARLY_MORE * pace.taken_if_as_busy(own))
            for node, pace in offers.items()
            if node not in self._given_up_by
        }
        before = self._excess_s
        self._excess_s = {
            node: min(max(0.0, before.get(node, 0.0) + each * passed_s), ENOUGH_S) for node, each in excesses.items()
        }
        if not own.suffers or ENOUGH_S not in self._excess_s.values():
            return None
        most_strain = own.strain - min(cost, own.busy) - MARGIN
        able = [node for node, each in excesses.items() if each > 0 and offers[node].strain < most_strain]
        return min(able, key=lambda node: (leads(node), offers[node].strain), default=None)
