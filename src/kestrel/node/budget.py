"""How many bytes a second background work may move. Pure: the caller supplies the time and live work's delay."""

MIB = 1 << 20
FLOOR = 1 * MIB
CEILING = 4096 * MIB
START = 8 * MIB
BURST_S = 0.05
HEALTHY_DELAY_S = 0.06
"""Live work that waits longer than this, or than twice its usual time, is being held up."""
OVERLOADED_DELAY_S = 0.5
CUT_EVERY_S = 0.25
GROWTH_PER_S = 1.0
CAUTIOUS_GROWTH_PER_S = 0.05
"""Near the rate that last hurt."""


class Budget:
    """A token bucket whose rate grows while live work is healthy, and is cut when it is not."""

    def __init__(self, fixed: float | None = None) -> None:
        self.rate = START if fixed is None else fixed
        self.paused = False
        self._adaptive = fixed is None
        self._tokens = 0.0
        self._time: float | None = None
        self._cut = float("-inf")
        self._hurt_at = float("inf")
        self._usual_delay = 0.0
        self._last_spent = float("-inf")

    def spend(self, size: int) -> None:
        self._tokens -= size
        if size and self._time is not None:
            self._last_spent = self._time

    @property
    def available(self) -> bool:
        return self._tokens >= 0 and not self.paused

    def observe(self, now: float, delay: float, overloaded: bool) -> None:
        elapsed = 0.0 if self._time is None else min(now - self._time, 1.0)
        self._time = now
        if self._adaptive:
            self._adapt(now, elapsed, delay, overloaded)
        # Debt is forgiven after a while, so that one large read at a high rate can't stop work for minutes after a cut.
        self._tokens = min(max(self._tokens, -10 * self.rate) + self.rate * elapsed, self.rate * BURST_S)

    def _adapt(self, now: float, elapsed: float, delay: float, overloaded: bool) -> None:
        self.paused = overloaded or delay > max(OVERLOADED_DELAY_S, 4 * self._usual_delay)
        if now - self._last_spent > 1.0:
            self._usual_delay += (delay - self._usual_delay) * min(1.0, elapsed / 10)
        elif delay > max(HEALTHY_DELAY_S, 2 * self._usual_delay):
            if now - self._cut >= CUT_EVERY_S:
                self._hurt_at = self.rate if now - self._cut > 4 * CUT_EVERY_S else self._hurt_at
                self._cut, self.rate = now, max(FLOOR, self.rate * 0.7)
        elif self._tokens < 0:
            cautious = 0.7 * self._hurt_at <= self.rate <= 1.2 * self._hurt_at
            self.rate = min(CEILING, self.rate * (1 + elapsed * (CAUTIOUS_GROWTH_PER_S if cautious else GROWTH_PER_S)))
