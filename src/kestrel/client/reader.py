"""Reads one advertiser's counts, and never goes back in time."""

import time
from collections.abc import AsyncGenerator
from contextlib import aclosing
from typing import Any, Unpack

import msgspec

from kestrel.client.answers import Counts, CountsOptions, Time, time_text
from kestrel.client.backoff import Backoff
from kestrel.client.errors import error_for
from kestrel.client.transport import ANSWER_S, Request, Transport
from kestrel.errors import Overloaded, Unavailable, Unconfirmed
from kestrel.limits import STALE_AFTER_MS

SILENCE_S = STALE_AFTER_MS / 1000
"""A stream carries a message each second, so one that is silent for this long is dead."""
STALE_GATEWAY_S = 5.0
"""A gateway that has only stale answers for this long may be cut off, and another may do better."""


class AsyncReader:
    """Each answer is at least as new as the last. While no fresh one can be had, it gives one marked stale.

    Store `cursor` and pass it to a later reader to keep that promise across a restart.
    """

    def __init__(self, transport: Transport, timeout: float, advertiser: str, cursor: int | None = None) -> None:
        self._transport = transport
        self._timeout = timeout
        self.advertiser = advertiser
        self.cursor = cursor

    async def counts(self, start: Time, end: Time, **options: Unpack[CountsOptions]) -> Counts:
        span = {"from": time_text(start), "to": time_text(end)}
        query: dict[str, Any] = {"advertiser": self.advertiser, **span, **options, "after": self.cursor}
        request = Request("GET", "/v1/counts", query)
        return self._seen((await self._transport.call(request, self._timeout)).json())

    async def stream(
        self, start: Time | None = None, campaign: str | None = None, top: int | None = None
    ) -> AsyncGenerator[Counts]:
        """The minutes from `start` (by default the last hour), then those that change, without end.

        It reconnects through any gateway. While it can't, it yields messages that are stale and hold no windows.
        """
        query = {
            "advertiser": self.advertiser,
            "campaign": campaign,
            "top": top,
            "advice": "true",
            "from": None if start is None else time_text(start),
        }
        last: Counts | None = None
        backoff, silence = Backoff(self._timeout), SILENCE_S
        while True:
            request = Request("GET", "/v1/counts/stream", {**query, "after": self.cursor}, silence=silence)
            # A long range may take a while to start, so an attempt that brings nothing earns the next more time.
            silence, fresh_at = min(2 * silence, ANSWER_S), time.monotonic()
            try:
                async with aclosing(self._messages(request)) as messages:
                    async for message in messages:
                        last, backoff, silence = message, Backoff(), SILENCE_S
                        yield self._seen(message)
                        if not message["stale"]:
                            fresh_at = time.monotonic()
                        elif time.monotonic() - fresh_at > STALE_GATEWAY_S and len(self._transport.gateways) > 1:
                            break
                raise Unconfirmed("the gateway's stream ended, or stayed stale")
            except (Unavailable, Overloaded) as error:
                if last is not None:
                    yield {**last, "stale": True, "windows": []}
                if not await self._transport.pause(error, backoff):
                    raise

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
