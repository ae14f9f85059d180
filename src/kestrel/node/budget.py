"""How many bytes a second background work may move. Pure: the caller supplies the time and live work's delay."""

import math

MIB = 1 << 20
FLOOR = 1 * MIB
CEILING = 4096 * MIB
START = 4 * MIB
BURST_S = 0.05
ROUND_S = 0.25
"""Live work's delay is judged by its worst moment in each round."""
HEALTHY_DELAY_S = 0.06
TOLERANCE = 1.3
"""On slower hardware the aim is this many times the delay that live work has by itself."""
FORGET_AFTER_S = 5.0
OVERLOADED_DELAY_S = 0.5
GAIN = 0.15
"""The rate grows by this share in a round without any delay, holds at the aim, and falls above it."""
DEEPEST_CUT = 0.5
LEARNING_ROUNDS = 20


class Budget:
    """A token bucket whose rate grows while live work is healthy, and is cut when it is not."""

    def __init__(self, fixed: float | None = None) -> None:
        self.rate = START if fixed is None else fixed
        self.paused = False
        self._adaptive = fixed is None
        self._tokens = 0.0
        self._time = self._round_began = self._last_spent = -math.inf
        self._worst = self._usual_delay = 0.0
        self._wanted_more = False

    def spend(self, size: int) -> None:
        self._tokens -= size
        if size:
            self._last_spent = self._time

    @property
    def available(self) -> bool:
        return self._tokens >= 0 and not self.paused

    def observe(self, now: float, delay: float, overloaded: bool) -> None:
        elapsed, self._time = min(now - self._time, 1.0), now
        if self._adaptive:
            self.paused = overloaded or delay > max(OVERLOADED_DELAY_S, 4 * self._usual_delay)
            self._worst = max(self._worst, delay)
            self._wanted_more |= self._tokens < 0
            if self._tokens >= 0 and now - self._last_spent > FORGET_AFTER_S:
                # What was harmless under an earlier load says nothing about the next.
                self.rate = min(self.rate, START)
            if now - self._round_began >= ROUND_S:
                self._adapt(idle=now - self._last_spent > 1.0)
                self._round_began, self._worst, self._wanted_more = now, 0.0, False
        self._tokens = min(self._tokens + self.rate * elapsed, self.rate * BURST_S)

    def _adapt(self, idle: bool) -> None:
        # Delay that remains when background work is at its least is not that work's doing.
        if idle or self.rate <= 2 * FLOOR:
            # One long stall must not pass for the usual.
            sample = min(self._worst, 2 * max(self._usual_delay, HEALTHY_DELAY_S))
            self._usual_delay += (sample - self._usual_delay) / LEARNING_ROUNDS
        elif self._worst < self._usual_delay:
            self._usual_delay += (self._worst - self._usual_delay) / (10 * LEARNING_ROUNDS)
        aim = max(HEALTHY_DELAY_S, TOLERANCE * self._usual_delay)
        factor = max(DEEPEST_CUT, 1 + GAIN * (1 - self._worst / aim))
        if self._wanted_more if factor > 1 else not idle:
            rate = min(CEILING, max(FLOOR, self.rate * factor))
            # A debt keeps its length in seconds, or one read at a high rate would stop work for minutes after a cut.
            self._tokens, self.rate = self._tokens * rate / self.rate, rate
