"""A cache with a budget in bytes, for what has been read from immutable files."""

from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, TypeVar

T = TypeVar("T")

ENTRY_BYTES = 200
"""What Python adds to each value."""


class Recent(Generic[T]):
    """Forgets first what was stored longest ago."""

    def __init__(self, budget: int) -> None:
        self._entries: OrderedDict[Hashable, tuple[T, int]] = OrderedDict()
        self._room = budget

    def get(self, key: Hashable) -> T | None:
        return self._entries.get(key, (None, 0))[0]

    def put(self, key: Hashable, value: T, size: int) -> T:
        self._room += self._entries.pop(key, (None, 0))[1] - size - ENTRY_BYTES
        self._entries[key] = value, size + ENTRY_BYTES
        while self._room < 0:
            self._room += self._entries.popitem(last=False)[1][1]
        return value
