"""Which requests a turn decodes, which wait, and which are refused. Pure: the caller supplies the time.

A turn takes a fixed quantum of work, and the loop does all other work before the next. So admission gets exactly the
CPU that saving events leaves, and there is no rate to estimate. See `journal/front-overload.md`.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator

from kestrel import limits
from kestrel.fair import FairQueue
from kestrel.http.api import Exchange
from kestrel.http.messages import Response
from kestrel.overload import REFUSE_AFTER_S, Level

TURN_WORK = 2 * limits.MIB
"""Work is counted in bytes of JSON. This much takes the cluster about 20 ms of CPU."""
REQUEST_WORK = 2 * limits.KIB
"""What a request costs besides its body."""
OVERLOADED_WAIT_S = 0.1
"""Once events are being shed, a request that has waited this long is refused. A longer queue would only add delay."""

Arrival = tuple[Exchange, bytes]


class Admission:
    def __init__(
        self, decode: Callable[[Exchange, bytes], int], refusal: Callable[[Exchange, bytes], Response]
    ) -> None:
        """`decode` takes an admitted request, and returns its body's size once unzipped."""
        self._decode, self._refusal = decode, refusal
        self._waiting = FairQueue[Arrival]()
        self._refused: deque[tuple[float, Exchange, Response]] = deque()
        """With when each is to be told."""
        self.waiting_bytes = 0

    @property
    def has_waiting(self) -> bool:
        return bool(self._waiting)

    @property
    def has_refusals(self) -> bool:
        return bool(self._refused)

    def wait_s(self, now: float) -> float:
        """Of the oldest request that has been neither admitted nor answered."""
        oldest = self._refused[0][0] - REFUSE_AFTER_S if self._refused else self._waiting.oldest_arrival()
        return max(0.0, now - oldest)

    def turn(self, arrivals: Iterable[Arrival], level: Level, in_fair_order: bool, now: float) -> None:
        """Requests that fit in the turn are decoded as they come, unless others wait or `in_fair_order` is set."""
        arrivals, waiting, decode, work = iter(arrivals), self._waiting, self._decode, 0
        if not (in_fair_order or waiting or self._refused):
            while work < TURN_WORK and (arrival := next(arrivals, None)):
                work += REQUEST_WORK + decode(*arrival)
        for arrival in arrivals:
            origin, connection = arrival[0].head.sender
            waiting.add(arrival, REQUEST_WORK + len(arrival[1]), now, connection, origin)
            self.waiting_bytes += len(arrival[1])
        while waiting and work < TURN_WORK:
            exchange, body = waiting.take()
            self.waiting_bytes -= len(body)
            work += REQUEST_WORK + decode(exchange, body)
        is_full = self.waiting_bytes > limits.WAITING_BODY_BYTES
        patience_s = -1 if is_full else OVERLOADED_WAIT_S if level is Level.EVENTS else REFUSE_AFTER_S
        for (exchange, body), arrived in waiting.older_than(now - patience_s):
            self.waiting_bytes -= len(body)
            self._refused.append((arrived + REFUSE_AFTER_S, exchange, self._refusal(exchange, body)))

    def refusals(self, now: float) -> Iterator[tuple[Exchange, Response]]:
        """Takes out those that are due."""
        while self._refused and self._refused[0][0] <= now:
            yield self._refused.popleft()[1:]
