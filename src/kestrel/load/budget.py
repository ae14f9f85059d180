"""How many bytes a second background work may move. Pure: the caller supplies the time and live work's delay.

Live work may be slow by itself, or because of another node's background work. To tell which, every node that sees delay
rests at the same moments of the wall clock, and takes the delay that remains as the usual one.
"""

import math
from collections import deque

MIB = 1 << 20
FLOOR = 1 * MIB
CEILING = 4096 * MIB
START = 4 * MIB
BURST_S = 0.05
ROUND_S = 0.25
"""Live work's delay is judged by its worst moment in each round."""
CYCLE_ROUNDS = 17
"""No divisor of a minute's rounds, so that a rest meets closings no more often than other rounds do."""
REST_ROUNDS = 3
"""At the start of each cycle. Queues drain in the first, and the others are measured."""
SAMPLES = 8
"""The usual delay is the second highest of this many."""
STALL = 3
"""A delay of this many times the aim is a stall. It does not pass for the usual."""
HEALTHY_DELAY_S = 0.06
ALLOWANCE_S = 0.02
ALLOWED_SHARE = 0.15
"""Background work may add the larger of these two to the usual delay."""
HARMLESS_DELAY_S = HEALTHY_DELAY_S - ALLOWANCE_S
"""A shorter delay changes nothing."""
FORGET_AFTER_S = 5.0
GROWTH = 0.06
CUT = 0.1
LONGEST_STREAK = 8
"""Each round moves the rate by one of those shares for each round in a row that has gone the same way."""


class Budget:
    """A token bucket whose rate grows while live work is healthy, and is cut when it is not."""

    def __init__(self, fixed: float | None = None) -> None:
        self.rate = START if fixed is None else fixed
        self.paused = False
        self._adaptive = fixed is None
        self._tokens = self._worst = 0.0
        self._aim = HEALTHY_DELAY_S
        self._time = self._last_spent = self._last_slow = -math.inf
        self._round = self._streak = 0
        self._samples = deque([0.0] * SAMPLES, SAMPLES)
        self._wanted_more = self._resting = False

    def spend(self, size: int) -> None:
        self._tokens -= size
        if size:
            self._last_spent = self._time

    @property
    def available(self) -> bool:
        """A round that has missed the aim gets no more, so that queues drain while the rate is still too high."""
        return self._tokens >= 0 and self._worst <= self._aim and not (self.paused or self._resting)

    def observe(self, now: float, delay: float, overloaded: bool) -> None:
        """`now` is the wall clock, in seconds."""
        elapsed, self._time = max(0.0, min(now - self._time, 1.0)), now
        if self._adaptive:
            self.paused = overloaded
            self._worst = max(self._worst, delay)
            self._wanted_more |= self._tokens < 0
            if self._tokens >= 0 and now - self._last_spent > FORGET_AFTER_S:
                # What was harmless under an earlier load says nothing about the next.
                self.rate = min(self.rate, START)
            if int(now / ROUND_S) != self._round:
                self._end_round(now)
        self._tokens = min(self._tokens + self.rate * elapsed, self.rate * BURST_S)

    def _end_round(self, now: float) -> None:
        place = self._round % CYCLE_ROUNDS
        if 0 < place < REST_ROUNDS:
            self._samples.append(min(self._worst, STALL * self._aim))
            usual = sorted(self._samples)[-2]
            self._aim = max(HEALTHY_DELAY_S, usual + max(ALLOWANCE_S, ALLOWED_SHARE * usual))
        if not self._resting:
            self._adapt(spent=now - self._last_spent <= 1.0)
        if self._worst > HEALTHY_DELAY_S:
            self._last_slow = now
        self._round, self._worst, self._wanted_more = int(now / ROUND_S), 0.0, False
        self._resting = self._round % CYCLE_ROUNDS < REST_ROUNDS and now - self._last_slow < CYCLE_ROUNDS * ROUND_S

    def _adapt(self, spent: bool) -> None:
        if self._worst > self._aim and spent:
            self._streak = max(-LONGEST_STREAK, min(self._streak, 0) - 1)
            rate = max(FLOOR, self.rate * (1 + CUT * self._streak))
        elif self._worst <= self._aim and self._wanted_more:
            self._streak = min(LONGEST_STREAK, max(self._streak, 0) + 1)
            rate = min(CEILING, self.rate * (1 + GROWTH * self._streak))
        else:
            return
        # A cut doesn't lengthen a debt, or one read at a high rate would stop work for minutes.
        self._tokens, self.rate = self._tokens * min(1.0, rate / self.rate), rate
