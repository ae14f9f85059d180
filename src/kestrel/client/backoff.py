"""How long to wait before trying again."""

import random
import time

FIRST_S = 0.05
LONGEST_S = 5.0


class Backoff:
    """Exponential and jittered, so that thousands of senders refused in one instant don't return in one instant."""

    def __init__(self, timeout: float = float("inf")) -> None:
        self._deadline = time.monotonic() + timeout
        self._step = FIRST_S

    @property
    def time_left(self) -> float:
        return self._deadline - time.monotonic()

    def next_delay(self, retry_after: float = 0.0) -> float:
        """Never less than the server's `Retry-After`."""
        step = max(self._step, retry_after)
        self._step = min(self._step * 2, LONGEST_S)
        return max(retry_after, step / 2) + random.uniform(0, step / 2)

    def reset(self) -> None:
        self._step = FIRST_S
