"""Keeps a log's queue short during a surge. Pure: the caller supplies the time.

A *surge* is one advertiser's overload that comes in requests of its own. Credit alone would let a queue of 0.4 s stand.
Nearly every other ad server has some event for that log in each request, and waits for the answer before it sends the
next. So all of them would fall behind, with other partitions' events too. See `journal/surge-on-one-partition.md`.
"""

import math
from collections.abc import Callable

from kestrel import limits
from kestrel.load.credits import LEAST_BYTES, TARGET_S

EXTRA_WAIT_S = 0.06
"""By how much a surge may make its log slower than those of other partitions, which count as at least this slow."""
DOMINANT_SHARE, LEAST_EVENTS = 0.9, 20
"""A request can be part of a surge if more than this share of its events, and this many, are for one partition. Where
a partition has two thirds of all events, one mixed request in twenty has over three quarters by chance."""
CAUSE = "surge"
_CEILING_GROWTH = 1.002
"""With each answer. So it doubles in about 20 s."""


def _target_s(usual_wait_s: float) -> float:
    return max(usual_wait_s, EXTRA_WAIT_S) + EXTRA_WAIT_S


class SurgeLimit:
    """For one log. A leader's pause makes waits long too, and must not start it."""

    def __init__(self) -> None:
        self.wait_s = 0.0
        """Of the oldest batch in the leader's latest answer."""
        self._ahead, self._bytes, self._answered_at, self._until = 0, 0.0, -math.inf, -math.inf
        self._ceiling = math.inf
        """It keeps the leader's memory from filling, which at a fast leader comes before any long wait."""

    def most_bytes(self, now: float) -> float:
        """With this much unanswered, the log takes no more of a surge."""
        return max(min(self._bytes, self._ceiling), LEAST_BYTES / 2) if now < self._until else math.inf

    def note_queue(self, unanswered: int, age_s: float, usual_wait_s: Callable[[], float], now: float) -> None:
        """The limit begins when a long queue has filled twice as fast as the last one that was saved."""
        is_sudden = unanswered * self.wait_s > 2 * self._ahead * age_s
        if now >= self._until and is_sudden and age_s > _target_s(usual_wait_s()):
            self._bytes = self._ahead
            self.prolong(now)

    def note_answer(self, ahead: int, wait_s: float, usual_wait_s: Callable[[], float], now: float) -> None:
        """`ahead` was unanswered when the batch was offered, itself included. So the log saves that in `wait_s`.

        The limit also begins when long waits get longer. After a pause, they get shorter.
        """
        if now == self._answered_at:
            return
        self._ceiling *= _CEILING_GROWTH if now < self._until else math.inf
        if now < self._until:
            target_s = _target_s(usual_wait_s())
            fitting = ahead * target_s / max(wait_s, target_s / 2)
            self._bytes = (self._bytes + (fitting if wait_s > target_s else max(fitting, self._bytes))) / 2
        elif wait_s > TARGET_S and wait_s > self.wait_s > (target_s := _target_s(usual_wait_s())):
            self._bytes = ahead * target_s / wait_s
            self.prolong(now)
        self._ahead, self.wait_s, self._answered_at = ahead, wait_s, now

    def note_full(self, ahead: int, now: float) -> None:
        """The leader has refused a batch, with everybody's events in it."""
        self._bytes = self._ceiling = min(self.most_bytes(now), ahead / 2)
        self.prolong(now)

    def prolong(self, now: float) -> None:
        """It outlasts the pause of senders that were told to come back later."""
        self._until = now + limits.INGEST_DEADLINE_S
