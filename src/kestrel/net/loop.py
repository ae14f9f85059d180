"""The event loop of nodes and serving processes."""

import asyncio
from typing import Any

import uvloop

_SET_UP_ITERATIONS = 3
"""After so many, uvloop has made a transport of a connected socket, and only waits for the handshake."""


class Loop(uvloop.Loop):
    async def create_connection(self, *arguments: Any, **options: Any) -> Any:
        """If uvloop is cancelled during its set-up, it closes the socket without telling TLS, which goes on writing."""
        opening = self.create_task(super().create_connection(*arguments, **options))
        try:
            return await asyncio.shield(opening)
        except asyncio.CancelledError:
            opening.add_done_callback(_discard)
            self._cancel_after(_SET_UP_ITERATIONS, opening)
            raise

    def _cancel_after(self, iterations: int, opening: asyncio.Task[Any]) -> None:
        if iterations:
            self.call_soon(self._cancel_after, iterations - 1, opening)
        else:
            opening.cancel()


def _discard(opening: asyncio.Task[Any]) -> None:
    if not opening.cancelled() and opening.exception() is None:
        opening.result()[0].abort()
