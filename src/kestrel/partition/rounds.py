"""What a spread partition's leader shares between its readers and its duties. See `docs/stripes.md`."""

import asyncio
import contextlib

from kestrel.errors import NotLeader, Unavailable

PATIENCE_S = 3.0
"""Long enough for a stripe's takeover."""
RUNNING_S = 0.15
"""Nearly all rounds end within this. Streams don't wait for the others, and so still show new clicks."""


class Rounds:
    """One leadership's."""

    def __init__(self) -> None:
        self.wanted = asyncio.Event()
        """A reader is waiting for a round that has not begun."""
        self.switching = 0
        """The epoch whose replay is about to switch. Stripes screen late events under it too."""
        self._begun = self._completed = 0
        self._completed_at = float("-inf")
        self._owed_since: float | None = None
        self._waiters: dict[asyncio.Future[None], int] = {}

    async def await_complete(self) -> None:
        """Returns once a round that began after this call has gathered all that the stripes had saved."""
        self.wanted.set()
        self._owed_since = self._owed_since or asyncio.get_running_loop().time()
        try:
            await self._await_later_than(self._begun, PATIENCE_S)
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

    async def await_running(self) -> None:
        """Gives a round that is under way a moment to end. A stream's update would otherwise just miss it."""
        if self._completed < self._begun:
            with contextlib.suppress(TimeoutError):
                await self._await_later_than(self._completed, RUNNING_S)

    async def _await_later_than(self, number: int, most_s: float) -> None:
        waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = number
        try:
            async with asyncio.timeout(most_s):
                await waiter
        finally:
            del self._waiters[waiter]

    def begin(self) -> int:
        self._begun += 1
        self.wanted.clear()
        return self._begun

    def complete(self) -> None:
        """For the round that began last."""
        self._completed, self._completed_at = self._begun, asyncio.get_running_loop().time()
        self._owed_since = self._completed_at if self.wanted.is_set() else None
        for waiter, begun in self._waiters.items():
            if begun < self._begun and not waiter.done():
                waiter.set_result(None)

    def end(self, cause: str) -> None:
        self._completed = self._begun
        self.wanted.clear()
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_exception(NotLeader(cause))
