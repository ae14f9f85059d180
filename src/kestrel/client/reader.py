"""Reads one advertiser's counts or the whole network's, and never goes back in time."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import aclosing, asynccontextmanager, suppress
from itertools import zip_longest
from typing import Any, Unpack

import msgspec

from kestrel.client.answers import Counts, CountsOptions, Time, Where, time_text, where_texts
from kestrel.client.backoff import Backoff
from kestrel.client.errors import error_for
from kestrel.client.transport import ANSWER_S, Request, Transport
from kestrel.cursors import join_positions, positions_in
from kestrel.errors import Expired, Invalid, Overloaded, Unavailable, Unconfirmed
from kestrel.http.preconditions import Stalls
from kestrel.limits import STALE_AFTER_MS, WINDOWS_IN_ANSWER
from kestrel.times import format_minute, now_ms, parse_time, uptime

SILENCE_S = STALE_AFTER_MS / 1000
"""A stream carries a message each second, so one that is silent for this long is dead."""
STALE_GATEWAY_S = 5.0
"""A gateway that has only stale answers for this long may be cut off, and another may do better."""
CATCH_UP_S = 2.0
"""Polls wait this long at most for a stream that they have passed. Its next message is due within a second."""
REACH_MINUTES = WINDOWS_IN_ANSWER - 3
"""How far back a stream asks when it reconnects: a little within the limit, which moves with the cluster's clock."""


class _Ageing:
    """Adds to each message of one connection the time that it lay in buffers. The clocks need not agree."""

    def __init__(self) -> None:
        self._least_ms = math.inf
        self._stalls = Stalls(uptime)
        self._stalls.total_s()
        self._watching = asyncio.create_task(self._stalls.run())

    def close(self) -> None:
        self._watching.cancel()

    def is_too_old(self, message: Counts) -> bool:
        """The first is marked stale instead."""
        if message["stale"] or (age := message.get("age_ms")) is None:
            return False
        since_sent = uptime() * 1000 - parse_time(message["as_of"]) - age
        if is_first := self._least_ms == math.inf:
            self._least_ms = since_sent - self._first_wait_ms(parse_time(message["as_of"]) + age)
            self.close()
        self._least_ms = min(self._least_ms, since_sent)
        message["age_ms"] = age = age + round(since_sent - self._least_ms)
        if is_first:  # A new connection's could be just as old.
            message["stale"] = age > STALE_AFTER_MS
        return age > STALE_AFTER_MS and not is_first

    def _first_wait_ms(self, sent_ms: int) -> float:
        """It may have waited through the stall that has just ended, or through all. Clocks that agree say how many."""
        now, most = uptime(), self._stalls.total_s() * 1000
        least, by_clocks = (now - self._stalls.date(0.0, is_exact=False)[0]) * 1000, now_ms() - sent_ms
        return max(least, min(by_clocks, most) if by_clocks >= 0 else most)


def _still_in_reach(start: str, latest: Counts, heard_at: float) -> str:
    """A stream's start moves on as minutes expire, or grow older than a stream can hold."""
    now = parse_time(latest["as_of"]) + (uptime() - heard_at) * 1000
    first = max(int(now // 60_000) - REACH_MINUTES, parse_time(latest.get("floor") or 0) // 60_000)
    return start if parse_time(start) >= first * 60_000 else format_minute(first)


def _halved(start: str, latest: Counts) -> str | None:
    """The start of the later half of the range, but at least of the last hour. None if it is no longer than that."""
    now = parse_time(latest["as_of"]) // 60_000
    minutes = now - parse_time(start) // 60_000
    return format_minute(now - max(minutes // 2, 60)) if minutes > 60 else None


class AsyncReader:
    """Each answer is at least as new as the last. While no fresh one can be had, it gives one marked stale.

    Store `cursor` and pass it to a later reader to keep that promise across a restart.
    """

    def __init__(self, transport: Transport, timeout: float, advertiser: str, cursor: Any = None) -> None:
        self._transport = transport
        self._timeout = timeout
        self.advertiser = advertiser
        self.cursor = cursor
        self._turn = asyncio.Lock()
        """For moving the cursor. A call that another has passed keeps it while it catches up, and so can't starve."""

    async def counts(self, start: Time, end: Time, **options: Unpack[CountsOptions]) -> Counts:
        span = {"from": time_text(start), "to": time_text(end)}

        async def ask() -> Any:
            query: dict[str, Any] = {**self._subject(), **span, **options, "after": self.cursor}
            query["where"] = where_texts(options.get("where"))
            return (await self._transport.call(Request("GET", "/v1/counts", query), self._timeout)).json()

        answer = await ask()
        async with self._turn:
            return self._seen(await ask() if self._is_behind(answer) else answer)

    async def stream(
        self,
        start: Time | None = None,
        campaign: str | None = None,
        top: int | None = None,
        view: str | None = None,
        where: Where | None = None,
    ) -> AsyncGenerator[Counts]:
        """The minutes from `start` (by default the last hour), then those that change, without end.

        It reconnects through any gateway. While it can't, it yields messages that are stale and hold no windows.
        """
        narrowing = {"campaign": campaign, "top": top, "view": view, "where": where_texts(where)}
        query: dict[str, Any] = {**self._subject(), **narrowing, "advice": "true"}
        first = None if start is None else time_text(start)
        last: Counts | None = None
        heard_at, seeks_floor = 0.0, False
        backoff, silence = Backoff(self._timeout), SILENCE_S
        while True:
            if first is not None and last is not None:
                first = _still_in_reach(first, last, heard_at)
            position = {"from": None if seeks_floor else first, "after": self.cursor}
            request = Request("GET", "/v1/counts/stream", {**query, **position}, silence=silence)
            # A long range may take a while to start, so an attempt that brings nothing earns the next more time.
            silence, fresh_at = min(2 * silence, ANSWER_S), time.monotonic()
            ageing, reopens = _Ageing(), False
            try:
                async with aclosing(self._messages(request)) as messages:
                    async for message in messages:
                        if seeks_floor and first is not None:
                            first, seeks_floor, reopens = _still_in_reach(first, message, uptime()), False, True
                            break
                        if (message := await self._caught_up(message, messages, ageing)) is None:
                            reopens = True
                            break
                        last, heard_at, backoff, silence = message, uptime(), Backoff(), SILENCE_S
                        if first is None and message.get("windows"):
                            first = time_text(message["windows"][0]["start"])
                        yield message
                        if not message["stale"]:
                            fresh_at = time.monotonic()
                        elif time.monotonic() - fresh_at > STALE_GATEWAY_S and len(self._transport.gateways) > 1:
                            break
                if not reopens:
                    raise Unconfirmed("the gateway's stream ended, or stayed stale")
            except Expired:
                if last is None or first is None or seeks_floor:
                    raise
                seeks_floor = True
                await asyncio.sleep(backoff.next_delay())
            except Invalid:  # A range that the caller didn't choose has grown too large to be sent again.
                if start is not None or first is None or last is None or not (first := _halved(first, last)):
                    raise
            except (Unavailable, Overloaded) as error:
                if last is not None:
                    yield {**last, "cursor": self.cursor or 0, "stale": True, "age_ms": None, "windows": []}
                if not await self._transport.pause(error, backoff):
                    raise
            finally:
                ageing.close()

    async def _caught_up(self, message: Counts, messages: AsyncGenerator[Any], ageing: _Ageing) -> Counts | None:
        """Joins the message with as many later ones as bring it up to the cursor. None if the stream must begin again.

        It can't just be skipped, since later ones hold only what changes.
        """
        with suppress(TimeoutError, StopAsyncIteration):
            async with self._turn_of_stream(), asyncio.timeout(CATCH_UP_S):
                while not ageing.is_too_old(message):
                    if not self._is_behind(message):
                        return self._seen(message)
                    if message["stale"]:
                        raise Unconfirmed("the gateway's stream is stale, and behind this reader")
                    earlier, message = message, await anext(messages)
                    windows = {window["start"]: window for window in earlier["windows"] + message["windows"]}
                    message["windows"] = [windows[start] for start in sorted(windows)]
        return None

    @asynccontextmanager
    async def _turn_of_stream(self) -> AsyncIterator[None]:
        """A poll may keep the turn for its whole timeout, and a stream must not fall silent meanwhile."""
        try:
            async with asyncio.timeout(CATCH_UP_S):
                await self._turn.acquire()
        except TimeoutError:
            raise Unconfirmed("another call of this reader is still catching up") from None
        try:
            yield
        finally:
            self._turn.release()

    def _subject(self) -> dict[str, str]:
        return {"advertiser": self.advertiser}

    def _is_behind(self, answer: Counts) -> bool:
        return bool(answer["cursor"] < (self.cursor or 0))

    async def _messages(self, request: Request) -> AsyncGenerator[Any]:
        is_error = False
        async with aclosing(self._transport.lines(request)) as lines:
            async for line in lines:
                name, _, value = line.partition(b":")
                if name == b"event":
                    is_error = value.strip() == b"error"
                elif name == b"data":
                    message = msgspec.json.decode(value)
                    if is_error:
                        raise error_for(message.get("status", 503), value, "the gateway")
                    yield message

    def _seen(self, answer: Counts) -> Counts:
        self.cursor = max(self.cursor or 0, answer["cursor"])
        return answer


class AsyncNetworkReader(AsyncReader):
    """Reads all advertisers together. Its cursor is text."""

    def __init__(self, transport: Transport, timeout: float, cursor: str | int | None = None) -> None:
        super().__init__(transport, timeout, "", cursor)

    def _subject(self) -> dict[str, str]:
        return {"all": "true"}

    def _pairs(self, answer: Counts) -> list[tuple[int, int]]:
        """For each partition, the answer's position and the reader's."""
        return [*zip_longest(positions_in(answer["cursor"]), positions_in(str(self.cursor or 0)), fillvalue=0)]

    def _is_behind(self, answer: Counts) -> bool:
        return any(shown < seen for shown, seen in self._pairs(answer))

    def _seen(self, answer: Counts) -> Counts:
        self.cursor = join_positions(map(max, self._pairs(answer)))
        return answer
