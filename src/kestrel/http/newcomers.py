"""Requests that are cheap to refuse wait here, unparsed. Pure: the caller supplies the clock.

In a node they are the first writes of new connections, and in a serving process the long reads of heavy readers. To
serve one costs five times as much as to refuse it. So a heavy client's get only the time that the event loop can
spare, the newest first, and the others are refused. See `journal/floods.md`.
"""

import math
from collections.abc import Callable, Hashable

from kestrel.http.arrivals import Arrival, Line, Take
from kestrel.overload import REFUSE_AFTER_S, TARGET_S

_SLICE_S = TARGET_S / 2
_LEAST_SHARE = 1 / 32
"""Of the time that other work takes, however slow the loop is."""
_REFUSING_S = 2 * TARGET_S
_EARLIEST_S = REFUSE_AFTER_S / 2
"""A slow loop refuses earlier, so that a stall makes no refusal late. Any earlier would only bring more retries."""
_FLOOD_S = 1.0
"""Refusals that go on for this long are a flood's, and all come that early. A burst keeps its chance to be served."""


class Newcomers:
    def __init__(self, clock: Callable[[], float], call_later: Callable[[float, Callable[[], None]], object]) -> None:
        self._clock, self._call_later = clock, call_later
        self._line, self._is_planned = Line(), False
        self._rested_at, self._accepting_s = -math.inf, 0.0
        self._slowest_s = 0.0
        """Of the recent iterations of the loop."""
        self._refusing_since = self._refused_at = -math.inf
        self.is_gated = False
        """The listener accepts only as many as are served."""
        self.is_late = False
        """The last of a flood used up its time in the kernel's queue. So those behind it can't wait any longer."""
        self.is_behind: Callable[[], bool] = lambda: False
        """Whether the requests in hand take so long that a heavy client's would only time out."""

    def __len__(self) -> int:
        return len(self._line)

    def add(self, take: Take, waited_s: float, client: Hashable) -> None:
        now = self._clock()
        self.is_late = waited_s > REFUSE_AFTER_S and self._is_flooded(now)
        self._line.add(Arrival(now - waited_s, take, client), now)
        if not self._is_planned:
            self._plan()

    def note_accepting(self, seconds: float) -> None:
        """Time that the crowd itself takes is no reason to serve less of it, or it would never get smaller."""
        self._accepting_s, self.is_late = self._accepting_s + seconds, False

    def _is_flooded(self, now: float) -> bool:
        return self._refusing_since + _FLOOD_S < self._refused_at > now - _FLOOD_S and not self.is_gated

    def _refuse(self, take: Take, now: float) -> None:
        if now > self._refused_at + _FLOOD_S:
            self._refusing_since = now
        self._refused_at = now
        take(True)

    def _plan(self, delay_s: float = 0.0) -> None:
        self._is_planned, self._rested_at, self._accepting_s = True, self._clock() + delay_s, 0.0
        self._call_later(delay_s, self._serve)

    def _serve(self) -> None:
        clock, line = self._clock, self._line
        now = began = clock()
        other_s = max(0.0, began - self._rested_at - self._accepting_s)
        self._slowest_s = max(other_s, self._slowest_s - other_s / 4)
        spare_s = _SLICE_S if self.is_gated else max(TARGET_S - self._slowest_s, _LEAST_SHARE * other_s)
        is_held = not self.is_gated and self.is_behind()
        heavy_until = -math.inf if is_held else began + spare_s
        patience_s = _EARLIEST_S if self._is_flooded(now) else max(_EARLIEST_S, REFUSE_AFTER_S - 2 * self._slowest_s)
        try:
            while now < began + _SLICE_S and (arrival := line.pop_newest(only_light=now >= heavy_until)):
                arrival.take(False)
                now = clock()
            while clock() < now + max(_REFUSING_S, other_s / 2) and (arrival := line.pop_older(now - patience_s)):
                self._refuse(arrival.take, now)
        finally:
            self._is_planned = False
            if line:
                self._plan(_SLICE_S if is_held else 0.0)
