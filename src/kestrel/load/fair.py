"""A queue that serves its lightest clients first. Pure: the caller supplies the time."""

import asyncio
import bisect
import heapq
import math
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from itertools import count
from operator import itemgetter
from typing import Any, Generic, Literal, TypeVar

T = TypeVar("T")

HALF_LIFE_S = 1.0
"""Of a client's usage."""
_LIGHT_SHARE = 1 / 8
_RANK, _ARRIVED, _ITEM = 0, 2, 3
_ARRIVAL = itemgetter(_ARRIVED)


class FairQueue(Generic[T]):
    """An item's rank is what its client has lately asked for, times what the client's group has.

    So a flood delays only itself, whether it comes from one client or from many of one group. Each client's items keep
    their order. Under overload the heaviest never reach the front, and the owner takes them out with `older_than`.
    """

    def __init__(self) -> None:
        self._usage: dict[Hashable, float] = {}
        self._latest: dict[Hashable, float] = {}
        """Each client's last arrival."""
        self._halved_at = -math.inf
        self._numbers = count()
        self._waiting = 0
        # Both hold the same entries. One that has left keeps its place in the other, with None for its item.
        self._by_rank: list[list[Any]] = []
        self._by_age: deque[list[Any]] = deque()

    def __len__(self) -> int:
        return self._waiting

    def add(self, item: T, cost: float, now: float, client: Hashable, group: Hashable = None) -> None:
        """`cost` is at least 1. Clients and groups must have different names. Items may come out of order of time."""
        if now >= self._halved_at + HALF_LIFE_S:
            self._decay(now)
        usage = self._usage
        now = self._latest[client] = max(now, self._latest.get(client, now))
        own = usage[client] = usage.get(client, 0.0) + cost
        shared = usage[group] = usage.get(group, 0.0) + cost
        entry = [own if group is None else own * shared, next(self._numbers), now, item, group is not None]
        heapq.heappush(self._by_rank, entry)
        if self._by_age and now < self._by_age[-1][_ARRIVED]:
            bisect.insort(self._by_age, entry, key=_ARRIVAL)
        else:
            self._by_age.append(entry)
        self._waiting += 1

    def peek(self) -> T:
        """The item of the lightest client. The queue must not be empty."""
        while self._by_rank[0][_ITEM] is None:
            heapq.heappop(self._by_rank)
        item: T = self._by_rank[0][_ITEM]
        return item

    def is_light(self, group: Hashable, cost: float) -> bool:
        """Whether the group of the item from `peek` asks for a small part of what another does, or did when it came."""
        used: float = min(self._usage.get(group, 0.0), self._by_rank[0][_RANK] / cost)
        return used < _LIGHT_SHARE * max(self._usage.values(), default=0.0)

    def take(self) -> T:
        self.peek()
        return self._remove(heapq.heappop(self._by_rank))

    def oldest_arrival(self) -> float:
        """Infinite if nothing waits."""
        entries = self._by_age
        while entries and entries[0][_ITEM] is None:
            entries.popleft()
        return entries[0][_ARRIVED] if entries else math.inf

    def older_than(self, moment: float, spare: Callable[[T, float], bool] | None = None) -> Iterator[tuple[T, float]]:
        """Takes out the items that arrived before this moment, each with the time of its arrival.

        `spare` gets each with its rank. One that it spares keeps its place, and no longer has an age.
        """
        while (arrived := self.oldest_arrival()) < moment:
            entry = self._by_age.popleft()
            if spare is None or not spare(entry[_ITEM], entry[_RANK]):
                yield self._remove(entry), arrived

    def _remove(self, entry: list[Any]) -> T:
        item: T = entry[_ITEM]
        entry[_ITEM] = None
        self._waiting -= 1
        return item

    def _decay(self, now: float) -> None:
        factor = 0.5 ** min(64, (now - self._halved_at) / HALF_LIFE_S)
        self._halved_at = now
        self._usage = {name: used * factor for name, used in self._usage.items() if used * factor >= 1 / 16}
        self._latest = {name: at for name, at in self._latest.items() if name in self._usage}
        self._by_rank = [entry for entry in self._by_rank if entry[_ITEM] is not None]
        for entry in self._by_rank:
            entry[_RANK] *= factor * factor if entry[-1] else factor
        heapq.heapify(self._by_rank)


class CountingLock(asyncio.Lock):
    """Its holder can see that others are waiting, and let go sooner."""

    waiting = 0

    async def acquire(self) -> Literal[True]:
        self.waiting += 1
        try:
            return await super().acquire()
        finally:
            self.waiting -= 1
