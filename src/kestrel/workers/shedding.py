"""Who gives way when a node is short of memory. See `journal/jobs-within-memory.md`.

1. Idle workers end, and the other processes return what they have freed.
2. Background jobs are killed, the largest first.
3. Any other job is killed, but only if the kernel is about to kill something itself.
4. Senders are refused, but only if memory would be short even without any job.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable

from kestrel import resources
from kestrel.limits import FREE_MEMORY_BYTES, MIB
from kestrel.workers.memory import release_freed_memory
from kestrel.workers.pool import Workers

logger = logging.getLogger(__name__)

LAST_BYTES = FREE_MEMORY_BYTES // 4
SMALL_JOB_BYTES = 32 * MIB
"""Killing such a job would gain little, and a long one, such as a join of archives, might never end."""
FASTEST_GROWTH_PER_S = 2048 * MIB
"""Looking takes a millisecond, so a node looks again only when its spare memory could have been used up."""
SHORTEST_PAUSE_S, LONGEST_PAUSE_S = 0.1, 5.0
RELEASE_EVERY_S = 2.0
REFUSE_AFTER_S = 5.0
"""Time for the other nodes of a machine to give way too, since this one can't see their jobs."""


class MemoryGuard:
    def __init__(self, workers: Workers, free_memory: Callable[[], int] = resources.free_memory) -> None:
        self._workers, self._free_memory = workers, free_memory
        self._released_at, self._short_since = -math.inf, math.inf
        self.is_short = False
        """Even without any job. While the kernel's figures can't be read, the last answer stands."""

    async def run(self) -> None:
        while True:
            spare = 0
            with contextlib.suppress(OSError):
                spare = await self.look(asyncio.get_running_loop().time())
            await asyncio.sleep(min(max(SHORTEST_PAUSE_S, spare / FASTEST_GROWTH_PER_S), LONGEST_PAUSE_S))

    async def look(self, now: float) -> int:
        """Takes the next measure if memory is short. Returns how many bytes are spare."""
        spare = (free := self._free_memory()) - FREE_MEMORY_BYTES
        lasts = spare < 0 and spare + sum(each.returnable for each in self._workers.footprints()) < 0
        self._short_since = min(self._short_since, now) if lasts else math.inf
        self.is_short = now >= self._short_since + REFUSE_AFTER_S
        if spare < 0 and not await self._give_back_unused(now):
            self._kill_a_job(free)
        return spare

    async def _give_back_unused(self, now: float) -> bool:
        """Returns whether that may have helped."""
        idle = [each for each in self._workers.footprints() if not (each.is_busy or each.is_kept)]
        for each in idle:
            self._workers.end(each.lane)
        if is_due := now >= self._released_at + RELEASE_EVERY_S:
            self._released_at = now
            self._workers.release_memory()
            await asyncio.to_thread(release_freed_memory)
        return is_due or bool(idle)

    def _kill_a_job(self, free: int) -> None:
        large = [each for each in self._workers.footprints() if each.is_busy and each.returnable > SMALL_JOB_BYTES]
        if jobs := [each for each in large if each.is_background] or (large if free < LAST_BYTES else []):
            lane = max(jobs, key=lambda each: each.returnable).lane
            logger.warning("only %d MiB of memory are free, so the job in the %s lane is killed", free // MIB, lane)
            self._workers.end(lane)
