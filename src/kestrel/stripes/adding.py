"""Adds up the counts of a round. That is most of what each stripe costs its home, so a worker does the large sums."""

import asyncio
import contextlib
import time
from collections.abc import Iterable, Sequence

from kestrel.archive import packing
from kestrel.errors import KestrelError
from kestrel.limits import KIB, MIB
from kestrel.stripes.host import Host

LARGE_BYTES, PART_BYTES = 48 * KIB, 10 * KIB
"""Less than the first takes the loop under 1.5 ms, which is not worth a process. Each part costs the second more."""
PATIENCE_S, PATIENCE_S_PER_MIB = 0.03, 0.06
"""The worker may be starting, hung or short of a core. After this long, the loop does the work itself."""


class Adder:
    """Adds up the rounds of one leadership, with at most one job in a worker at a time."""

    def __init__(self, node: Host) -> None:
        self._node = node
        self._job: asyncio.Task[tuple[bytes, float] | None] | None = None

    async def add_up(self, packed: Iterable[bytes]) -> tuple[bytes, float]:
        """Returns the sum, and how long it took to compute."""
        size = sum(map(len, parts := list(filter(None, packed))))
        is_free = self._job is None or self._job.done()
        if len(parts) > 1 and size + PART_BYTES * len(parts) >= LARGE_BYTES and is_free:
            job = self._job = self._node.spawn(self._in_worker(parts))
            await asyncio.wait([job], timeout=PATIENCE_S + PATIENCE_S_PER_MIB * size / MIB)
            if job.done() and (result := job.result()):
                return result
        began = self._node.now().monotonic
        return packing.add_up(parts), self._node.now().monotonic - began

    async def _in_worker(self, parts: Sequence[bytes]) -> tuple[bytes, float] | None:
        with contextlib.suppress(KestrelError):
            return await self._node.workers.run("rounds", add_up_timed, parts)
        return None


def add_up_timed(_: object, parts: Sequence[bytes]) -> tuple[bytes, float]:
    """A worker's job."""
    began = time.thread_time()
    return packing.add_up(parts), time.thread_time() - began
