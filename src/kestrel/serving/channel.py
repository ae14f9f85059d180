"""Keeps a cache of one partition in step with its change feed, for one kind of reader: polls or streams.

A fetch that the leader confirms is the check of leadership for every read that arrived before it was sent. Each kind
has a channel of its own, so that the frequent fetches of polls needn't follow what streams follow.
"""

from __future__ import annotations

import time
from abc import ABC, abstractmethod
from collections.abc import Callable

from kestrel import limits
from kestrel.errors import KestrelError
from kestrel.serving import source
from kestrel.serving.cache import Cache, Effects, View
from kestrel.serving.host import Asker
from kestrel.serving.loader import Loader
from kestrel.serving.messages import Fetch, Load, Loaded, Subject, Update

UNREAD_S = 30.0
_BATCH_WINDOWS = 12_000
"""The first windows of some 150 streams or 500 polls, which take a worker about 30 ms."""
_EVICT_EVERY_S = 10.0
_EVICT_AFTER_BYTES = 32 * limits.MIB


class Memory:
    """One budget for a process's caches. Each is sure of an equal share, and may use what the others leave."""

    def __init__(self, size: int) -> None:
        self._size = size
        self.used: dict[Channel, int] = {}

    def budget(self, channel: Channel) -> int:
        others = sum(self.used.values()) - self.used.setdefault(channel, 0)
        return max(self._size // len(self.used), self._size - others)


class Channel(ABC):
    def __init__(self, host: Asker, partition: int, memory: Memory, wake: Callable[[], None]) -> None:
        """`wake` asks for a round of fetches."""
        self.partition, self._host, self._memory, self._wake = partition, host, memory, wake
        self.unanswered_since: float | None = None
        self._cache: Cache | None = None
        self._evicted_at = 0.0
        self._behind = False
        """It wants a fetch although no reader has come, as when a load has shown that the cache lacks a record."""

    def take(self, fetch: Fetch, update: Update, sent: float) -> None:
        """`sent` is an `uptime` before the update's snapshot."""
        if update.by_replica and self._cache is not None and update.watermark.position < self._cache.mark.position:
            return  # Another replica has answered meanwhile.
        cache, self._behind = self._cache, False
        if cache is not None and not cache.continues_with(update.watermark):
            self._start_over(cache.mark.position)
            self._cache = cache = None
        if cache is not None and fetch.since == cache.mark.position:
            effects = cache.apply(update, sent)
            cache.note_unknown(fetch.doubted, {*update.unknown})
            self._serve(fetch, update, cache, effects)
        elif cache is None and update.outline is not None:
            self._cache = cache = Cache(update, sent)
            cache.note_unknown(fetch.doubted, {*update.unknown})
            self._serve(fetch, update, cache, Effects())
        if cache is not None and cache.added_bytes > _EVICT_AFTER_BYTES:
            self._evict(cache, time.monotonic())
        if self._behind or self.waiting:
            self._wake()

    def review(self, now: float, update: bool) -> bool:
        """Ends overdue waits, and forgets what nobody reads. Returns whether it may need to again."""
        in_use = self._review(now, update)
        if self._cache is not None and now > self._evicted_at + _EVICT_EVERY_S:
            self._evict(self._cache, now)
        return in_use or bool(self._memory.used.get(self))

    @property
    def streams(self) -> int:
        return 0

    @property
    def needs_leaders_reply(self) -> bool:
        """Whether readers wait for the fetch that is under way, and a replica's update would void it for them."""
        return False

    @property
    @abstractmethod
    def waiting(self) -> int:
        """How many readers wait for the next fetch."""

    @abstractmethod
    def request(self) -> Fetch | None:
        """The next fetch, if it needs one. The leader's reply to any earlier one must then be dropped."""

    @abstractmethod
    def cursors(self) -> list[int]:
        """Of the readers who wait, and would rather have a stale answer than none."""

    @abstractmethod
    def refuse(self, error: KestrelError) -> None:
        """The leader has refused the fetch. Silence is left to `_review`, which knows each reader's deadline."""

    @abstractmethod
    def _serve(self, fetch: Fetch, update: Update, cache: Cache, effects: Effects) -> None: ...

    @abstractmethod
    def _start_over(self, lost: int) -> None:
        """The log has lost records that the cache reflects."""

    @abstractmethod
    def _loaded(self, cache: Cache, views: list[tuple[View, KestrelError | None]]) -> None: ...

    @abstractmethod
    def _review(self, now: float, update: bool) -> bool:
        """Returns whether it has readers."""

    def _fetch_soon(self) -> None:
        self._behind = True
        self._wake()

    def _loader(self, streamed: bool, batch_windows: int = _BATCH_WINDOWS, spread_s: float = 0.0) -> Loader:
        async def load(cache: Cache, ranges: list[tuple[Subject, int, int]]) -> Loaded:
            request = Load(cache.mark.position, ranges, streamed, partition=self.partition)
            loaded, _ = await source.ask(self._host, request, Loaded, request.since)
            if loaded.revised > cache.mark.position:
                self._fetch_soon()
            return loaded

        loader = Loader(lambda: self._cache, load, self._loaded, batch_windows, spread_s)
        self._host.spawn(loader.run())
        return loader

    def _evict(self, cache: Cache, now: float) -> None:
        self._evicted_at = now
        self._memory.used[self] = cache.evict(now - UNREAD_S, self._memory.budget(self))
