"""Fills a cache's gaps in exact minutes, from blocks that a replica's worker reads."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable

from kestrel import limits
from kestrel.errors import Invalid, KestrelError
from kestrel.serving.cache import Cache, View
from kestrel.serving.messages import TOO_LARGE, Loaded, Subject

_RETRY_S = 0.02
_LONGEST_REST_S = 0.3
_WINDOWS_IN_A_LOOK_UP = 20
"""Finding an advertiser in a block costs about as much as reading this many windows."""

Ask = Callable[[Cache, list[tuple[Subject, int, int]]], Awaitable[Loaded]]
Done = Callable[[Cache, list[tuple[View, KestrelError | None]]], None]
_Batch = list[tuple[View, set[int]]]
"""Each set is read as one range."""


class Loader:
    """One batch at a time, so a crowd of readers costs the replica no more than a few.

    The newest go first. In a long queue, the oldest would give up while their batch is read, and none would be served.
    """

    def __init__(
        self, cache: Callable[[], Cache | None], ask: Ask, done: Done, batch_windows: int, spread_s: float
    ) -> None:
        """It rests between a crowd's batches, for `spread_s` in all at most."""
        self._spread_s = spread_s
        self._cache, self._ask, self._done, self._batch_windows = cache, ask, done, batch_windows
        self._waiting: dict[View, set[int]] = {}
        self._filled = asyncio.Event()

    def add(self, view: View, minutes: Iterable[int]) -> None:
        self._waiting[view] = self._waiting.pop(view, set()).union(minutes)
        self._filled.set()

    async def run(self) -> None:
        crowd = 0
        while await self._filled.wait():
            if not self._waiting or (cache := self._cache()) is None:
                self._waiting.clear()
                self._filled.clear()
                crowd = 0
                continue
            crowd, batch = max(crowd, len(self._waiting)), self._batch(cache)
            if not await self._load(cache, batch):
                await asyncio.sleep(_RETRY_S)
            elif self._spread_s and self._waiting:
                await asyncio.sleep(min(_LONGEST_REST_S, self._spread_s * len(batch) / crowd))

    def _batch(self, cache: Cache) -> _Batch:
        batch, needless, room = _Batch(), [], self._batch_windows
        while self._waiting and room > 0:
            view, minutes = self._waiting.popitem()
            missing = minutes - view.counts.keys()
            if missing and (view.streams or view.polled):
                for run in _first_runs(missing):
                    batch.append((view, {*run}))
                    room -= run[-1] - run[0] + _WINDOWS_IN_A_LOOK_UP
            else:
                needless.append(view)
        self._done(cache, [(view, None) for view in needless])
        return batch

    async def _load(self, cache: Cache, batch: _Batch) -> bool:
        if not batch:
            return True
        ranges = [(view.subject, min(minutes), max(minutes) + 1) for view, minutes in batch]
        for view, minutes in batch:
            view.loading.append(minutes)
        try:
            loaded = await self._ask(cache, ranges)
        except KestrelError as error:
            if cache is self._cache():
                self._done(cache, [(view, error) for view in dict(batch)])
            return False
        finally:
            for view, minutes in batch:
                view.loading = [other for other in view.loading if other is not minutes]
        if cache is not self._cache():
            return True
        # Windows from after a record that the cache has yet to hear of don't belong to its position.
        if loaded.revised > cache.mark.position:
            self._done(cache, [(view, None) for view in dict(batch)])
            return False
        ended: dict[View, KestrelError | None] = {}
        for (view, unchanged), (_, start, _), outcome in zip(batch, ranges, loaded.ranges, strict=False):
            if outcome is not None:
                cache.install(view, start, outcome, unchanged)
            ended[view] = Invalid(TOO_LARGE) if outcome is None else ended.get(view)
        self._done(cache, [*ended.items()])
        # Last, so that they go next. A view that fills each reply and always wants more would else shut them out.
        left = batch[len(loaded.ranges) :][::-1]
        for view, minutes in sorted(left, key=lambda each: each[0] not in ended):
            self.add(view, minutes)
        return True


def _first_runs(minutes: set[int]) -> list[list[int]]:
    """Groups minutes that lie close together, so that nothing between distant ones is read.

    They cost no more than one answer may. The readers of the rest ask again once these are loaded.
    """
    runs, room = list[list[int]](), limits.WINDOWS_IN_ANSWER + _WINDOWS_IN_A_LOOK_UP - 1
    for minute in sorted(minutes):
        cost = min(minute - runs[-1][-1], _WINDOWS_IN_A_LOOK_UP) if runs else _WINDOWS_IN_A_LOOK_UP
        if (room := room - cost) < 0:
            break
        if cost == _WINDOWS_IN_A_LOOK_UP:
            runs.append([])
        runs[-1].append(minute)
    return runs
