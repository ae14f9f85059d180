"""Breaks in counting on a node's loop. A plugin may be slow, so no number of bytes says when one is due."""

import asyncio
from collections.abc import Callable

WORK_S = 0.05
BREAK_S = 0.005
"""Long enough for the several turns of the loop that a heartbeat and its answer take."""


class Breaks:
    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock, self._due = clock, clock() + WORK_S

    async def take_if_due(self) -> None:
        if self._clock() > self._due:
            await asyncio.sleep(BREAK_S)
            self._due = self._clock() + WORK_S
