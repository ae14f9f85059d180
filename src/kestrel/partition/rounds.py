"""What a spread partition's leader shares between its readers and its duties. See `docs/stripes.md`."""

import asyncio
import contextlib
import math
from collections.abc import Callable

from kestrel.errors import NotLeader, Unavailable

PATIENCE_S = 3.0
"""Long enough for a stripe's takeover."""
RUNNING_S = 0.15
"""Nearly all rounds end within this. Streams don't wait for the others, and so still show new clicks."""
SOON_S = 0.025
"""Streams fetch as a round is due. On a busy loop, their messages may come before its timer."""


class Rounds:
    """One leadership's."""

    def __init__(self) -> None:
        self.wanted = asyncio.Event()
        """A reader is waiting for a round that has not begun."""
        self.switching = 0
        """The epoch whose replay is about to switch. Stripes screen late events under it too."""
        self._begun = self._ended = self._completed = 0
        """A round may end without a slow stripe. It is complete once each has answered it, or a later one, in full."""
        self.position = 0
        """The partition's, when the last round ended."""
        self._ended_at, self._completed_at, self._due_at = -math.inf, -math.inf, math.inf
        self._owed_since: float | None = None
        self._wanted_after = -1
        self._waiters: dict[asyncio.Future[None], Callable[[], bool]] = {}

    async def await_complete(self) -> None:
        """Returns once a round that began after this call has gathered all that the stripes had saved."""
        self.wanted.set()
        self._owed_since = self._owed_since or asyncio.get_running_loop().time()
        self._wanted_after = begun = self._begun
        try:
            await self._await(lambda: self._completed > begun, PATIENCE_S)
        except TimeoutError:
            raise Unavailable(
                "a log that this partition is spread over does not answer; see `kestrel status`"
            ) from None

    def waited_s(self) -> float:
        """For how long readers have waited without any round being completed."""
        return 0.0 if self._owed_since is None else asyncio.get_running_loop().time() - self._owed_since

    @property
    def are_stalled(self) -> bool:
        return asyncio.get_running_loop().time() - self._completed_at > PATIENCE_S

    async def await_running(self, lacks_last: bool = False) -> None:
        """Gives a round that is under way or due a moment to end. A stream's update would otherwise just miss it.

        For a stream that lacks the last round too, that moment began when the last one ended.
        """
        now, ended = asyncio.get_running_loop().time(), self._ended
        most_s = RUNNING_S - (now - self._ended_at if lacks_last else 0.0)
        if most_s > 0 and (ended < self._begun or self._due_at < now + SOON_S):
            with contextlib.suppress(TimeoutError):
                await self._await(lambda: self._ended > ended, most_s)

    async def _await(self, condition: Callable[[], bool], most_s: float) -> None:
        waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = condition
        try:
            async with asyncio.timeout(most_s):
                await waiter
        finally:
            del self._waiters[waiter]

    def expect(self, delay_s: float) -> None:
        """The next round begins by then."""
        self._due_at = asyncio.get_running_loop().time() + delay_s

    def begin(self) -> int:
        self._begun, self._due_at = self._begun + 1, math.inf
        self.wanted.clear()
        return self._begun

    def complete(self, number: int | None = None, position: int = 0) -> None:
        """The round that began last has ended. It has completed those up to that number, or by default all."""
        self._ended, number = self._begun, self._begun if number is None else number
        self.position, self._ended_at = position, asyncio.get_running_loop().time()
        if number > self._completed:
            self._completed, self._completed_at = number, self._ended_at
            self._owed_since = self._completed_at if self._wanted_after >= number else None
        for waiter, condition in self._waiters.items():
            if condition() and not waiter.done():
                waiter.set_result(None)

    def end(self, cause: str) -> None:
        self._ended = self._completed = self._begun
        self._due_at = math.inf
        self.wanted.clear()
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_exception(NotLeader(cause))
