"""How long a step may wait for the bucket: not at all while a window waits, and otherwise for some seconds."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Protocol, TypeVar

from kestrel.errors import NotLeader
from kestrel.storage.missing import Fetching
from kestrel.timeline.timeline import Timeline

T = TypeVar("T")

SILENCE_S = 5.0
WAIT_S = 20.0
_LOOK_EVERY_S = 0.02


class Led(Protocol):
    @property
    def timeline(self) -> Timeline: ...

    @property
    def leading(self) -> bool: ...


class Patience:
    """One leader's."""

    def __init__(self) -> None:
        self._exhausted = False
        """Until a step succeeds. Each new late event may need another file, and would begin another wait."""

    async def run(self, job: Callable[[], Awaitable[T]], windows_wait: Callable[[], bool]) -> T:
        """Repeats a job while it is `Fetching`, and lets that through once it has waited long enough."""
        clock = asyncio.get_running_loop().time
        began, stirred, progress = 0.0, 0.0, None
        while True:
            try:
                result, self._exhausted = await job(), False
                return result
            except Fetching as error:
                now = clock()
                began = now if progress is None else began
                if error.progress != progress:
                    stirred, progress = now, error.progress
                self._exhausted |= now > min(began + WAIT_S, stirred + SILENCE_S)
                again = now + _LOOK_EVERY_S + (now - began) / 8
                while clock() < again:
                    if self._exhausted or windows_wait():
                        raise
                    await asyncio.sleep(_LOOK_EVERY_S)


async def await_deferred(partition: Led) -> None:
    """For a reader that needs all archived records to be counted. The next step counts or holds the deferred ones."""
    clock = asyncio.get_running_loop().time
    deadline = clock() + 2 * WAIT_S
    while partition.timeline.deferred and clock() < deadline:
        if not partition.leading:  # A closed replica's timeline never changes again.
            raise NotLeader("the partition's leader has changed")
        await asyncio.sleep(_LOOK_EVERY_S)
