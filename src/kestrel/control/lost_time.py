"""Measures the `Pace` of an event loop from a chain of short timers. Pure: the caller supplies the clocks' readings.

A loop can be idle only until its timer is due. So the time from one timer to the next, less that pause and less the CPU
time used, was lost. That sees stolen time, quotas, stops and crowded cores alike, and never the node's own work. It
misses losses that are shorter than the pause, but the kernel counts those as waits for a core.
"""

from collections import deque
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from kestrel.log.pace import Pace

PROBE_S = 0.004
WORTH_PROBING = 0.1
"""A loop that is less busy than this is probed only when the node wakes anyway."""
SLOT_S, WINDOW_S = 0.05, 0.35
TIMER_ERROR_S = 0.001
_LEAST_RUNNABLE = 0.3
_STALL_S = 0.25
_STALLS, _STALLS_WITHIN_S = 3, 10.0
"""So many are no hiccup. They earn a leader grace, so its followers would wait out each further one."""
_LOST, _LOST_S = attrgetter("lost"), attrgetter("lost_s")


class _Slot(NamedTuple):
    seconds: float
    ran_s: float
    lost_s: float
    waits: float
    """The mean wait for the loop, times `seconds`."""


class LoopMeter:
    def __init__(self, now: float, computed_s: float, ran_s: float, waited_s: float) -> None:
        self.recent = self.lasting = Pace()
        """Until it suffers, `lasting` leaves out the worst slot, so that one hiccup is nothing."""
        self._probed_at = self._slot_began = now
        self._computed_s, self._ran_s, self._waited_s = computed_s, ran_s, waited_s
        self._lost_s = self._waits = 0.0
        self._slots: deque[_Slot] = deque()
        self._stalls: deque[tuple[float, _Slot]] = deque()
        """They are remembered for longer, since the window may fall between two of them."""

    def probe(self, now: float, pause_s: float, computed_s: float) -> bool:
        """A timer has fired. Returns whether to call `end_slot`.

        `computed_s` is the CPU time of the whole process so far, since its threads may hold the interpreter's lock.
        """
        if (late_s := now - self._probed_at - pause_s - TIMER_ERROR_S) > 0:
            self._lost_s += max(0.0, late_s - (computed_s - self._computed_s))
            self._waits += late_s * late_s / 2
        self._probed_at, self._computed_s = now, computed_s
        return now >= self._slot_began + SLOT_S

    def end_slot(self, ran_s: float, waited_s: float) -> None:
        """With how long the loop's thread has run, and waited for a core, so far."""
        now, slots, stalls = self._probed_at, self._slots, self._stalls
        seconds, busy_s, queued_s = now - self._slot_began, ran_s - self._ran_s, waited_s - self._waited_s
        # A loop waits for a core only while it has work, so those waits are scaled to a full loop's.
        lost_s = max(self._lost_s, queued_s / min(1.0, max(_LEAST_RUNNABLE, (busy_s + queued_s) / seconds)))
        slots.append(_Slot(seconds, busy_s, lost_s, self._waits))
        self._slot_began, self._ran_s, self._waited_s, self._lost_s, self._waits = now, ran_s, waited_s, 0.0, 0.0
        while sum(slot.seconds for slot in slots) - slots[0].seconds >= WINDOW_S:
            slots.popleft()
        *others, worst = sorted(slots, key=_LOST_S)
        self.recent, forgiving = _mean(slots), _mean(others)
        self.lasting = self.recent if self.lasting.suffers and worst.lost_s <= _STALL_S else forgiving
        if lost_s > _STALL_S:
            stalls.append((now, slots[-1]))
        while stalls and stalls[0][0] < now - _STALLS_WITHIN_S:
            stalls.popleft()
        if stalls:
            ended_at, first = stalls[0]
            stalled = _mean([slot for _, slot in stalls], now - ended_at + first.seconds)
            stalled = replace(stalled, busy=self.recent.busy)
            self.recent = max(self.recent, stalled, key=_LOST)
            if len(stalls) >= _STALLS and worst.lost_s > _STALL_S:
                self.lasting = max(forgiving, stalled, key=_LOST)


def _mean(slots: Sequence[_Slot], least_s: float = WINDOW_S - SLOT_S) -> Pace:
    seconds, *sums = map(sum, zip(_Slot(0.0, 0.0, 0.0, 0.0), *slots, strict=True))
    return Pace(*(each / max(seconds, least_s) for each in sums))
