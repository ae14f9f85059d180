"""How large jobs may be. See `journal/jobs-within-memory.md`."""

import asyncio
import contextlib
from collections.abc import Iterator

from kestrel.errors import JobKilled
from kestrel.limits import MIB

FULL_SIZE_MEMORY = 4096 * MIB
"""A node with less memory makes its jobs smaller in proportion."""
LEAST_SCALE = 1 / 64
DOUBLE_AFTER_S = 300.0


class Scales:
    """A *scale* is the fraction of its full bounds, in rows and in decoded bytes, that a job may take.

    Each partition has one for each kind of job, named by its usual lane.
    It halves when a job is killed, and doubles again after a while.
    """

    def __init__(self, memory_bytes: int = FULL_SIZE_MEMORY) -> None:
        self._largest = min(1.0, max(LEAST_SCALE, memory_bytes / FULL_SIZE_MEMORY))
        self._halved: dict[tuple[str, int], tuple[float, float]] = {}
        """The scale that was set, and when."""

    def of(self, lane: str, partition: int) -> float:
        scale, since = self._halved.get((lane, partition), (self._largest, 0.0))
        now = asyncio.get_running_loop().time()
        while scale < self._largest and (since := since + DOUBLE_AFTER_S) <= now:
            scale *= 2
        return min(scale, self._largest)

    def halve(self, lane: str, partition: int, killed: float) -> bool:
        """`killed` is the job's own scale, so that jobs which were planned together halve it only once.

        Returns whether jobs are now smaller than that one.
        """
        scale = max(LEAST_SCALE, min(self.of(lane, partition), killed / 2))
        self._halved[lane, partition] = scale, asyncio.get_running_loop().time()
        return scale < killed

    @contextlib.contextmanager
    def attempt(self, lane: str, partition: int) -> Iterator[float]:
        """Gives the scale for a job that is planned and run inside it."""
        scale = self.of(lane, partition)
        try:
            yield scale
        except JobKilled:
            self.halve(lane, partition, scale)
            raise
