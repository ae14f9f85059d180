"""Lets equal reads that wait share one answer.

Reads that are too old to be refused in time must all be served, and a crowd often asks for the same few things.
"""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

T = TypeVar("T")


class Sharing(Generic[T]):
    def __init__(self) -> None:
        self._waiting: dict[Hashable, set[Callable[[T], None]]] = {}

    async def run(self, key: Hashable, read: Callable[[], Awaitable[T]], wants: Callable[[], bool] = lambda: True) -> T:
        """Gives `read` up if an equal one that began its work after this call has an answer first, if `wants`."""
        shared: list[T] = []

        def take(answer: T) -> None:
            if not shared and wants():
                shared.append(answer)
                deadline.reschedule(0)

        try:
            async with asyncio.timeout(None) as deadline:
                self._waiting.setdefault(key, set()).add(take)
                try:
                    return await read()
                finally:
                    self._waiting[key].remove(take)
                    if not self._waiting[key]:
                        del self._waiting[key]
        except TimeoutError:
            if not shared:
                raise
            return shared[0]

    def begin(self, key: Hashable) -> Callable[[T], None]:
        """Call it before taking the snapshot. Returns what gives its answer to those that wait now."""
        waiting = {*self._waiting[key]}

        def share(answer: T) -> None:
            for take in waiting & self._waiting[key]:
                take(answer)

        return share
