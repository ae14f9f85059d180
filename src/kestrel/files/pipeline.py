"""Asks a distant node for a file's next chunks while earlier ones are on their way. See `journal/regions.md`."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

from kestrel.limits import MIB

BYTES_PER_S = 160 * MIB
"""A node asks ahead for as much as one round trip carries at this speed, in all its transfers together."""


class Window:
    """The bytes that a node has asked for ahead of need."""

    size = 0


class Pipeline:
    """Gives one file's chunks in order. Within a zone it has one request under way at a time."""

    def __init__(
        self,
        read: Callable[[int], Coroutine[Any, Any, memoryview]],
        file_bytes: int,
        chunk_bytes: int,
        trip_s: Callable[[], float],
        window: Window,
    ) -> None:
        self._read, self._file_bytes, self._chunk_bytes = read, file_bytes, chunk_bytes
        self._window, self._trip_s = window, trip_s
        self._ahead: deque[asyncio.Task[memoryview]] = deque()

    async def chunk_at(self, offset: int) -> memoryview:
        wanted = self._take() if self._ahead else asyncio.create_task(self._read(offset))
        for start in range(offset + (1 + len(self._ahead)) * self._chunk_bytes, self._file_bytes, self._chunk_bytes):
            if self._window.size + self._chunk_bytes > self._trip_s() * BYTES_PER_S:
                break
            self._window.size += self._chunk_bytes
            self._ahead.append(asyncio.create_task(self._read(start)))
        return await wanted

    def close(self) -> None:
        while self._ahead:
            (unwanted := self._take()).cancel()
            unwanted.add_done_callback(lambda ended: ended.cancelled() or ended.exception())

    def _take(self) -> asyncio.Task[memoryview]:
        self._window.size -= self._chunk_bytes
        return self._ahead.popleft()
