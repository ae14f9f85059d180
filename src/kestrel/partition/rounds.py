"""What a spread partition's leader shares between its readers and its duties. See `docs/stripes.md`."""

import asyncio

from kestrel.errors import NotLeader, Unavailable

PATIENCE_S = 3.0
"""Long enough for a stripe's takeover."""


class Rounds:
    """One leadership's."""

    def __init__(self) -> None:
        self.wanted = asyncio.Event()
        """A reader is waiting for a round that has not begun."""
        self.warm: set[int] = set()
        """The planned stripes whose leaders have caught up with the archive."""
        self.switching = 0
        """The epoch whose replay is about to switch. Stripes screen late events under it too."""
        self.unspread_until = 0.0
        """An epoch that can't be counted on stripes is waiting, and none are wanted before this moment."""
        self._begun = 0
        self._waiters: dict[asyncio.Future[None], int] = {}

    async def await_complete(self) -> None:
        """Returns once a round that began after this call has gathered all that the stripes had saved."""
        waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = self._begun
        self.wanted.set()
        try:
            async with asyncio.timeout(PATIENCE_S):
                await waiter
        except TimeoutError:
            raise Unavailable(
                "a log that this partition is spread over does not answer; see `kestrel status`"
            ) from None
        finally:
            del self._waiters[waiter]

    def begin(self) -> int:
        self._begun += 1
        self.wanted.clear()
        return self._begun

    def complete(self) -> None:
        """For the round that began last."""
        for waiter, begun in self._waiters.items():
            if begun < self._begun and not waiter.done():
                waiter.set_result(None)

    def end(self, cause: str) -> None:
        self.wanted.clear()
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_exception(NotLeader(cause))
