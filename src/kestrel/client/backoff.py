"""How long to wait before trying again."""

import random
import time

FIRST_S = 0.05
LONGEST_S = 5.0


class Backoff:
    """Exponential and jittered, so that thousands of senders refused in one instant don't return in one instant."""

    def __init__(self, timeout: float = float("inf")) -> None:
        self._deadline = time.monotonic() + timeout
        self._step = 0.0
        self._raised_at = float("-inf")

    @property
    def time_left(self) -> float:
        return self._deadline - time.monotonic()

    def next_delay(self, retry_after: float = 0.0, sent_at: float = float("inf")) -> float:
        """Never less than the server's `Retry-After`. Requests that were in flight together double it only once."""
        if sent_at >= self._raised_at:
            self._step, self._raised_at = min(2 * self._step, LONGEST_S), time.monotonic()
        self._step = max(self._step, FIRST_S)
        step = max(self._step, retry_after)
        return max(retry_after, step / 2) + random.uniform(0, step / 2)

    def reset(self) -> None:
        self._step = 0.0
