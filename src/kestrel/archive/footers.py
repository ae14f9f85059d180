"""Remembers the footers of files that were lately read. A joined archive's lists thousands of row groups."""

import threading
from collections import OrderedDict
from collections.abc import Callable
from typing import Generic, TypeVar

from kestrel.storage.store import Source

T = TypeVar("T")

MOST_FILES = 1024
MOST_GROUPS = 2**17
"""Each row group takes about a kilobyte."""


class Footers(Generic[T]):
    """As `functools.lru_cache` of `read`, but bounded by the row groups too."""

    def __init__(self, read: Callable[[Source], T], groups_in: Callable[[T], int]) -> None:
        self._read, self._groups_in = read, groups_in
        self._known: OrderedDict[Source, T] = OrderedDict()
        self._groups = 0
        self._lock = threading.Lock()

    def __call__(self, path: Source) -> T:
        with self._lock:
            if path in self._known:
                self._known.move_to_end(path)
                return self._known[path]
        footer = self._read(path)
        with self._lock:
            if self._known.setdefault(path, footer) is footer:
                self._groups += self._groups_in(footer)
            while len(self._known) > MOST_FILES or (self._groups > MOST_GROUPS and len(self._known) > 1):
                self._groups -= self._groups_in(self._known.popitem(last=False)[1])
        return footer

    def cache_clear(self) -> None:
        with self._lock:
            self._known.clear()
            self._groups = 0
