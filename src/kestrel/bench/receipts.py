"""Follows late events from pending to saved."""

import asyncio
import time
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice

from kestrel.bench.api import Api
from kestrel.bench.measures import Measures
from kestrel.errors import Unavailable

_POLL_S = 0.2
_TIMED_PER_S = 10
_KEPT = 1000
_POLLED_AT_ONCE = 8


class Receipts:
    """Polls only the oldest timed receipt, so as not to become a load itself. A time is thus an upper bound.

    Each partition saves in log order, so waiting for the newest receipts at the end stands for waiting for all. Each
    advertiser's newest is among them, since a partition that is behind takes no late events for a long time.
    """

    def __init__(self, api: Api, measures: Measures) -> None:
        self._api, self._measures = api, measures
        self._timed: deque[tuple[str, float]] = deque()
        self._next_timed = 0.0
        self._newest: deque[str] = deque(maxlen=_KEPT)
        self._last: dict[int, str] = {}

    def add(self, receipt: str, now: float, timed: bool, advertisers: Iterable[int] = ()) -> None:
        self._newest.append(receipt)
        self._last.update(dict.fromkeys(advertisers, receipt))
        if timed and now >= self._next_timed:
            self._timed.append((receipt, now))
            self._next_timed = now + 1 / _TIMED_PER_S

    async def _wait(self, receipt: str) -> None:
        while True:
            with suppress(Unavailable):
                if (await self._api.json("GET", f"/v1/receipts/{receipt}", patience=10))["saved"]:
                    return
            await asyncio.sleep(_POLL_S)

    async def run(self) -> None:
        while True:
            while self._timed:
                await self._wait(self._timed[0][0])
                self._record_oldest()
            await asyncio.sleep(_POLL_S)

    def _record_oldest(self) -> None:
        self._measures.histogram("pending_to_saved").add(time.time() - self._timed.popleft()[1])

    async def drain(self) -> None:
        while self._timed:
            await asyncio.sleep(_POLL_S)
        self._newest, self._last = deque(dict.fromkeys([*self._last.values(), *self._newest])), {}
        while some := list(islice(reversed(self._newest), _POLLED_AT_ONCE)):
            await asyncio.gather(*map(self._wait, some))
            for _ in some:
                self._newest.pop()

    def finish(self) -> None:
        if self._timed or self._newest:
            self._measures.fail(
                "some pending events were not saved in time, so counts may be too low; a longer --settle waits longer"
            )
        while self._timed:
            self._record_oldest()
