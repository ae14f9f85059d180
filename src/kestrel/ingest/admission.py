"""Which requests a turn decodes, which wait, and which are refused. Pure: the caller supplies the time.

See `journal/front-overload.md`.
"""

import bisect
from collections import deque
from collections.abc import Callable, Iterator
from operator import itemgetter

from kestrel import limits
from kestrel.http.api import Exchange
from kestrel.load.fair import FairQueue
from kestrel.load.overload import REFUSE_AFTER_S, Level, patience_s

REQUEST_WORK = 2 * limits.KIB
"""Work is counted in bytes of JSON. A request costs this much besides its body."""
OVERDUE_S, OVERDUE_SHARE = 0.1, 0.25
"""Once events are being shed, a request that is passed over after this long only fills a turn up to this share.
Otherwise senders that wait for each answer would all be slowed, and none would be told."""
WASTE_SHARE, MOST_WASTE, LARGE_REFUSED_BODY_BYTES = 0.1, 32 * limits.MIB, 16 * limits.KIB
"""Refused requests may come to this share of the work, apart from a burst of this size. From half of that burst on,
none is overdue until it must be refused, so more are served and fewer come back. Beyond it, the senders of
large ones are turned away. Other senders are too many to get new handshakes, and would wait without an answer."""

Arrival = tuple[Exchange, bytes]


class Admission:
    def __init__(self, decode: Callable[[Exchange, bytes], int]) -> None:
        """`decode` takes an admitted request, and returns its body's size once unzipped."""
        self._decode = decode
        self._fresh = FairQueue[Arrival]()
        self._overdue: deque[tuple[Arrival, float]] = deque()
        self._overdue_by_connection = dict[int, int]()
        self._waiting_bytes = 0
        self._waste = 0.0

    @property
    def has_waiting(self) -> bool:
        return bool(self._fresh or self._overdue)

    def wait_s(self, now: float) -> float:
        """Of the oldest request that has been neither admitted nor refused."""
        return max(0.0, now - (self._overdue[0][1] if self._overdue else self._fresh.oldest_arrival()))

    def turn(
        self,
        arrivals: Iterator[Arrival],
        room: float,
        level: Level,
        in_fair_order: bool,
        now: float,
        slack_s: float = 0,
    ) -> tuple[int, list[Arrival]]:
        """Decodes requests until their work reaches `room`. Returns that work, and the requests to refuse."""
        decode, work = self._decode, 0
        if not (in_fair_order or self.has_waiting):
            for arrival in arrivals:
                if work >= room:
                    self._add(arrival, now)
                    break
                work += REQUEST_WORK + decode(*arrival)
        for arrival in arrivals:
            self._add(arrival, now)
        while self._fresh and (work < room or (not work and self._has_light())):
            arrival = self._fresh.take()
            if self._overdue and arrival[0].head.sender.connection in self._overdue_by_connection:
                self._put_off(arrival, self._overdue[-1][1])  # It must not pass an earlier request of its connection.
            else:
                self._waiting_bytes -= len(arrival[1])
                work += REQUEST_WORK + decode(*arrival)
        share = OVERDUE_SHARE if level is Level.EVENTS else 1
        while self._overdue and work < share * room:
            work += REQUEST_WORK + decode(*self._take_overdue())
        patience = patience_s(REFUSE_AFTER_S, len(self._fresh) + len(self._overdue), slack_s)
        may_refuse_more = work and level is Level.EVENTS and self._waste <= MOST_WASTE / 2
        fresh_s = OVERDUE_S if may_refuse_more else patience
        for arrival, arrived in self._fresh.older_than(now + 1 if self._is_full else now - fresh_s):
            self._put_off(arrival, arrived)
        refused, due_before = [], now - patience
        while self._overdue and (self._overdue[0][1] < due_before or self._is_full):
            refused.append(self._take_overdue())
        self._bound_waste(work, refused)
        return work, refused

    def _bound_waste(self, work: int, refused: list[Arrival]) -> None:
        self._waste = max(0.0, self._waste - WASTE_SHARE * work)
        for exchange, body in refused:
            self._waste = min(MOST_WASTE, self._waste + REQUEST_WORK + len(body))
            if self._waste == MOST_WASTE and len(body) > LARGE_REFUSED_BODY_BYTES:
                exchange.turn_away()

    def _has_light(self) -> bool:
        """A backlog's start overfills the window for seconds. So each turn takes one request of a light sender."""
        exchange, body = self._fresh.peek()
        return self._fresh.is_light(exchange.head.sender[0], REQUEST_WORK + len(body))

    @property
    def _is_full(self) -> bool:
        return self._waiting_bytes > limits.WAITING_BODY_BYTES

    def _add(self, arrival: Arrival, now: float) -> None:
        origin, connection = arrival[0].head.sender
        self._fresh.add(arrival, REQUEST_WORK + len(arrival[1]), now - arrival[0].waited_s(), connection, origin)
        self._waiting_bytes += len(arrival[1])

    def _put_off(self, arrival: Arrival, arrived: float) -> None:
        """In order of arrival, or an old request's refusal would wait for that of a newer one."""
        if (connection := arrival[0].head.sender.connection) in self._overdue_by_connection:
            self._overdue.append((arrival, max(arrived, self._overdue[-1][1])))
        else:
            bisect.insort(self._overdue, (arrival, arrived), key=itemgetter(1))
        self._overdue_by_connection[connection] = self._overdue_by_connection.get(connection, 0) + 1

    def _take_overdue(self) -> Arrival:
        arrival, _ = self._overdue.popleft()
        self._waiting_bytes -= len(arrival[1])
        connection = arrival[0].head.sender.connection
        if others := self._overdue_by_connection.pop(connection) - 1:
            self._overdue_by_connection[connection] = others
        return arrival
