"""Requests with `?wait=`, which are answered by then with whatever is known."""

import asyncio
from collections.abc import Callable

from kestrel.http.api import Exchange
from kestrel.http.messages import Response
from kestrel.ingest import bodies

_EARLY_S = 0.005
"""Timers fire a little late."""


class Hurried:
    """Stands in for such a request's `Exchange`, and drops any answer after the first."""

    def __init__(self, exchange: Exchange, body: bytes, wait_s: float) -> None:
        self.head, self.form, self.is_pipelined = exchange.head, exchange.form, exchange.is_pipelined
        self.is_answered = False
        self.answer_so_far: Callable[[], Response] | None = lambda: bodies.refusals([(exchange, body)])[0]
        """Replace it before any of the events is sent on, since a refusal says that none was written."""
        self.on_deadline: Callable[[], None] | None = None
        self._exchange = exchange
        self._timer = asyncio.get_running_loop().call_later(wait_s - exchange.waited_s() - _EARLY_S, self._give_up)

    def respond(self, response: Response) -> None:
        if not self.is_answered:
            self.is_answered, self.answer_so_far = True, None
            self._timer.cancel()
            self._exchange.respond(response)

    def pause_reading(self) -> None:
        if not self.is_answered:
            self._exchange.pause_reading()

    def waited_s(self) -> float:
        return self._exchange.waited_s()

    def has_left(self) -> bool:
        return self._exchange.has_left()

    def turn_away(self) -> None:
        if not self.is_answered:
            self._exchange.turn_away()

    def _give_up(self) -> None:
        if self.answer_so_far is not None:
            self.respond(self.answer_so_far())
        if self.on_deadline is not None:
            self.on_deadline()


def with_deadline(exchange: Exchange, body: bytes) -> Exchange:
    if type(exchange) is Hurried or (wait_s := bodies.wait_of(exchange.head.request)) is None:
        return exchange
    return Hurried(exchange, body, wait_s)


def is_answered(exchange: Exchange) -> bool:
    return type(exchange) is Hurried and exchange.is_answered
