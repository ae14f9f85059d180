"""Reads all of a node's copies on request, since a name and a size say nothing of the bytes. Scrubbing takes days."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Generic, TypeVar

from msgspec import Struct

from kestrel.topics import topic

T = TypeVar("T")

ANSWER_S = 2.0
_RECENT_S = 10.0


@topic(0x9B6719ED)
class Reread(Struct, frozen=True):
    """Answered with how many of the partition's copies here are not known to be sound. The reading goes on."""

    partition: int
    within_s: float | None
    """A reading counts if it began this lately. None accepts any that has just ended."""


@topic(0x5FAF0CE2)
class RereadLog(Reread, frozen=True):
    """The same for a replica's log, in stretches."""


@dataclass(slots=True)
class _Reading:
    began: float
    left: int
    ended: float = math.inf


class Rereader(Generic[T]):
    def __init__(self, verify: Callable[[Sequence[T]], Awaitable[None]]) -> None:
        """`verify` has each unsound copy noted as missing, and raises if it can't tell."""
        self._verify, self._turn = verify, asyncio.Lock()
        self._readings: dict[int, tuple[_Reading, asyncio.Task[None]]] = {}

    async def unread(self, request: Reread, groups: Callable[[], list[list[T]]]) -> int:
        now, (reading, task) = time.monotonic(), self._readings.get(request.partition, (None, None))
        if reading is None or task is None or (task.done() and not _counts(reading, request.within_s, now)):
            reading = _Reading(now, sum(map(len, listed := groups())))
            self._readings[request.partition] = reading, (task := asyncio.create_task(self._read(reading, listed)))
        await asyncio.wait([task], timeout=ANSWER_S)
        if task.done():
            task.result()
        return 0 if _counts(reading, request.within_s, now) else max(1, reading.left)

    def cancel(self) -> None:
        for _, task in self._readings.values():
            task.cancel()

    async def _read(self, reading: _Reading, groups: list[list[T]]) -> None:
        for refs in groups:
            async with self._turn:
                await self._verify(refs)
            reading.left -= len(refs)
        reading.ended = time.monotonic()


def _counts(reading: _Reading, within_s: float | None, now: float) -> bool:
    is_fresh = reading.ended >= now - _RECENT_S if within_s is None else reading.began >= now - within_s
    return reading.ended < math.inf and is_fresh
