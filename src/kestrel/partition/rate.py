"""How many events a second a log has lately taken. See `journal/bugs/bug-370-traffic-that-does-not-exist.md`."""

from collections import deque
from dataclasses import dataclass

WINDOW_S = 5
_SLOT_S = 0.1


@dataclass(slots=True)
class _Slot:
    logged_s: float
    applied_s: float
    events: int = 0

    def age_s(self, log_time: int, now: float) -> float:
        """A replica that catches up applies old events, and log time can stand still. So neither clock is enough."""
        return max(log_time / 1000 - self.logged_s, now - self.applied_s)


class Rate:
    """`log_time` is in epoch milliseconds, and `now` is the monotonic clock."""

    def __init__(self) -> None:
        self._slots: deque[_Slot] = deque(maxlen=round(2 * WINDOW_S / _SLOT_S))

    def add(self, events: int, log_time: int, now: float) -> None:
        if not self._slots or self._slots[-1].age_s(log_time, now) >= _SLOT_S:
            self._slots.append(_Slot(log_time / 1000, now))
        self._slots[-1].events += events

    def per_second(self, log_time: int, now: float) -> float:
        return sum(slot.events for slot in self._slots if slot.age_s(log_time, now) < WINDOW_S) / WINDOW_S
