"""Tells a slow or silent gateway from a busy cluster, by comparing its `/readyz` with those of other gateways.

Sending every overdue request twice would be simpler, but would double the load during a takeover or under overload.
"""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from http import HTTPStatus
from urllib.parse import urlsplit

STREAM_DOUBT_S = 1.1
"""A stream carries a message each second."""
READY_S = 2.0
"""The time allowed for one `/readyz`. A doubted gateway gets longer, if its rivals are slow too."""
_DOUBT_S = 1.3
"""Longer than a takeover that waits for etcd. Otherwise all senders ask at once, and delay those who must leave."""
_REFUSED_DOUBT_S = 10.0
LEADERLESS_S = 2.0
"""Overload is refused within a second. A refusal this late has waited for a leader, and says nothing of the gateway."""
_HEAD_START_S = 0.2
_SIGN_OF_LIFE_S = 0.3
_STEADY_S = 10.0
"""A stream that has given no cause for doubt for this long is not on an overloaded gateway."""
_RATIO = 4
_RIVALS = 2

IsReady = Callable[[str, float], Awaitable[bool]]
"""Takes a gateway, and the seconds that it has to answer."""


class Patience:
    """How long an answer may take before its gateway is doubted. It grows while all answers are slow."""

    def __init__(self) -> None:
        self._usual_s = 0.0

    @property
    def seconds(self) -> float:
        return max(_DOUBT_S, _RATIO * self._usual_s)

    def note(self, took_s: float, status: int = HTTPStatus.OK) -> None:
        """An overloaded gateway leaves a refused sender unread for a while, and each doubt would add to its load."""
        if took_s >= LEADERLESS_S and status in (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE):
            return
        self._usual_s += (min(took_s, self.seconds) - self._usual_s) / 8
        if status == HTTPStatus.TOO_MANY_REQUESTS:
            self._usual_s = max(self._usual_s, _REFUSED_DOUBT_S / _RATIO)


def rivals_of(url: str, urls: Sequence[str]) -> list[str]:
    """A few others. Gateways of one host fail together, so each is on another host as far as there are any."""
    others = [other for other in random.sample(urls, len(urls)) if other != url]
    by_host = {urlsplit(other).hostname: other for other in others}
    by_host.pop(urlsplit(url).hostname, None)
    return (list(by_host.values()) or others)[:_RIVALS]


async def find_better(url: str, urls: Sequence[str], is_ready: IsReady) -> str | None:
    """Another gateway, if that one is ready and `url` is not, or takes several times as long to say so."""

    async def ask(each: str, seconds: float = READY_S) -> str | None:
        return each if await is_ready(each, seconds) else None

    asked_at, own = time.monotonic(), asyncio.create_task(ask(url, _RATIO * READY_S))
    asked = [own]
    try:
        await asyncio.wait([own], timeout=_HEAD_START_S)
        if own.done() and own.result():
            return None
        began = time.monotonic()
        asked += [asyncio.create_task(ask(rival)) for rival in rivals_of(url, urls)]
        waiting = set(asked[1:])
        while waiting:
            done, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
            if better := next(filter(None, (task.result() for task in done)), None):
                allowed_s = _RATIO * (time.monotonic() - began)
                await asyncio.wait([own], timeout=max(0.0, asked_at + allowed_s - time.monotonic()))
                return None if own.done() and own.result() else better
        return None
    finally:
        for task in asked:
            task.cancel()


class Watchdog:
    """Watches one connection, and calls `leave` with a better gateway if its own proves bad. It must be closed."""

    def __init__(self, url: str, urls: Sequence[str], is_ready: IsReady, leave: Callable[[str], None]) -> None:
        self._url, self._urls, self._is_ready, self._leave = url, urls, is_ready, leave
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._check: asyncio.Task[None] | None = None
        self._doubted_at = self._loop.time()

    def expect(self, within_s: float) -> None:
        """Doubts the gateway unless this or `relax` is called within that time, and then ever less often."""
        self.relax()
        self._timer = self._loop.call_later(within_s, self._overdue, within_s)

    def heard(self) -> None:
        """A stream has spoken, and must again within a second."""
        self.relax()
        self._timer = self._loop.call_later(STREAM_DOUBT_S, self._fell_silent)

    def relax(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None

    def doubt(self) -> None:
        self._begin(self._compare)

    def close(self) -> None:
        self.relax()
        if self._check:
            self._check.cancel()

    def _begin(self, check: Callable[[], Coroutine[None, None, None]]) -> None:
        self._doubted_at = self._loop.time()
        if len(self._urls) > 1 and (self._check is None or self._check.done()):
            self._check = asyncio.create_task(check())

    def _fell_silent(self) -> None:
        self._begin(self._seek_life if self._loop.time() > self._doubted_at + _STEADY_S else self._compare)
        self.expect(2 * STREAM_DOUBT_S)

    async def _seek_life(self) -> None:
        """Asks no rival: all of a frozen gateway's readers would, just when the others have its work to take over."""
        timer = self._timer
        try:
            async with asyncio.timeout(_SIGN_OF_LIFE_S):
                ready = await self._is_ready(self._url, READY_S)
        except TimeoutError:
            if self._timer is timer:
                self._leave(rivals_of(self._url, self._urls)[0])
            return
        if not ready:
            await self._compare()

    def _overdue(self, waited_s: float) -> None:
        self.doubt()
        self.expect(2 * waited_s)

    async def _compare(self) -> None:
        if better := await find_better(self._url, self._urls, self._is_ready):
            self._leave(better)
