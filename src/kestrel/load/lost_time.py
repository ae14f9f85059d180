"""Measures the `Pace` of an event loop from a chain of short timers. Pure: the caller supplies the clocks' readings.

A loop can be idle only until its timer is due. So the time from one timer to the next, less that pause and less the CPU
time used, was lost. That sees stolen time, quotas, stops and crowded cores alike, and never the node's own work. After
a late timer the next has no pause, so a loop that has work is measured exactly, however short its losses are.
"""

from collections import deque
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from kestrel.load.pace import LEAST_RUNNABLE, Pace

PROBE_S = 0.004
WORTH_PROBING = 0.1
"""A loop that is less busy than this is probed only when the node wakes anyway."""
SLOT_S, WINDOW_S = 0.05, 0.35
MEMORY_S = 1.0
"""`recent` loses no less than the mean over this time, since the window may fall between two stops (bug 1591)."""
TIMER_ERROR_S = 0.001
MANY_CORES = 3
"""A larger machine counts as having this many, since a loop can use only one of the free cores."""
_STALL_S = 0.25
_STALLS, _STALLS_WITHIN_S = 3, 10.0
"""So many are no hiccup. They earn a leader grace, so its followers would wait out each further one."""
_LOST, _LOST_S = attrgetter("lost"), attrgetter("lost_s")


class Cores(NamedTuple):
    """Those that a node may use, and how many of them have lately been at work."""

    allowed: int = 1
    used: float = 0.0
    own: float = 0.0
    """By the node, with its workers and serving processes."""

    @property
    def rivals(self) -> float:
        left = self.allowed - max(0.0, self.used - self.own)
        return max(0.0, 1 - left / min(self.allowed, MANY_CORES))


class _Slot(NamedTuple):
    seconds: float
    ran_s: float
    lost_s: float
    waits: float
    """The mean wait for the loop, times `seconds`."""
    queued_s: float


class LoopMeter:
    def __init__(self, now: float, ran_s: float, waited_s: float) -> None:
        self.recent = self.lasting = Pace()
        """Until it suffers, `lasting` leaves out the worst slot, so that one hiccup is nothing."""
        self.cores = Cores()
        """Set by the caller."""
        self.is_behind = False
        """The last timer was late, so the next should have no pause."""
        self._probed_at = self._slot_began = now
        self._ran_s = self._ran_before_slot_s = ran_s
        self._waited_s = waited_s
        self._lost_s = self._waits = 0.0
        self._slots, self._remembered = deque[_Slot](), deque[_Slot]()
        self._stalls: deque[tuple[float, _Slot]] = deque()
        """They are remembered for longer still."""

    def probe(self, now: float, pause_s: float, ran_s: float) -> bool:
        """A timer has fired, and the loop's thread has run for `ran_s` so far. Returns whether to call `end_slot`."""
        if (late_s := now - self._probed_at - (pause_s and pause_s + TIMER_ERROR_S)) > 0:
            self._lost_s += max(0.0, late_s - (ran_s - self._ran_s))
            self._waits += late_s * late_s / 2
        self._probed_at, self._ran_s, self.is_behind = now, ran_s, late_s > TIMER_ERROR_S
        return now >= self._slot_began + SLOT_S

    def end_slot(self, waited_s: float, threads_s: float = 0.0) -> None:
        """`waited_s` is how long the loop's thread has waited for a core so far.

        `threads_s` is the CPU time, in this slot, of the threads that may have held the interpreter's lock.
        """
        now, slots, stalls = self._probed_at, self._slots, self._stalls
        seconds, busy_s = now - self._slot_began, self._ran_s - self._ran_before_slot_s
        # A loop waits for a core only while it has work, so those waits are scaled to a full loop's.
        own_wait_s = waited_s - self._waited_s
        scaled_s = own_wait_s / min(1.0, max(LEAST_RUNNABLE, (busy_s + own_wait_s) / seconds))
        lost_s = max(self._lost_s - threads_s, scaled_s)
        # It also waits while a thread that holds the interpreter's lock has no core.
        stopped_s = self._lost_s - threads_s - own_wait_s * (1 + threads_s / (busy_s or seconds))
        # Waits beside idle cores come from a quota.
        queued_s = min(lost_s - max(0.0, stopped_s), seconds * self.cores.used / self.cores.allowed)
        for kept, kept_s in (slots, WINDOW_S), (self._remembered, MEMORY_S):
            kept.append(_Slot(seconds, busy_s, lost_s, self._waits, queued_s))
            while sum(slot.seconds for slot in kept) - kept[0].seconds >= kept_s:
                kept.popleft()
        self._slot_began, self._ran_before_slot_s, self._waited_s = now, self._ran_s, waited_s
        self._lost_s = self._waits = 0.0
        *others, worst = sorted(slots, key=_LOST_S)
        whole, forgiving = _mean(slots), _mean(others)
        self.lasting = whole if self.lasting.suffers and worst.lost_s <= _STALL_S else forgiving
        self.recent = replace(whole, lost=max(whole.lost, _mean(self._remembered).lost))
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
        rivals = self.cores.rivals
        self.recent, self.lasting = replace(self.recent, rivals=rivals), replace(self.lasting, rivals=rivals)


def _mean(slots: Sequence[_Slot], least_s: float = WINDOW_S - SLOT_S) -> Pace:
    seconds, *sums = map(sum, zip(_Slot(0.0, 0.0, 0.0, 0.0, 0.0), *slots, strict=True))
    return Pace(*(each / max(seconds, least_s) for each in sums))
