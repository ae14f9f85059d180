"""How often a serving process fetches from the change feed."""

import math

from kestrel.times import until_next

BEAT_S = 0.075
BEATS_IN_UPDATE = 2
"""Most of a stream's delay, and the price of its messages. `journal/streams.md` has the trade-off."""
TICK_S = BEAT_S / 3
"""While polls keep coming. All processes fetch at the same moments, so that one check of leadership serves them all."""
LOOP_SHARE = 0.12
"""On a loop that also saves events, streams slow down, as far as the pace of heartbeats, rather than take more."""
QUICK_ANSWER_S = 0.15
BACK_OFF = 5
"""Updates are this many times as far apart as leaders' answers are slower than that, so that busy leaders get fewer."""
HEARTBEAT_S = 0.7
SWEEP_S = 0.15
"""A silent stream gets a message after `HEARTBEAT_S`, plus this much at most."""
_AFTER_FLUSH_S = 0.008
_TIMER_MARGIN_S = 0.007
"""A round that ends later has missed its next turn, and must not wait for the one after."""


def until_tick() -> float:
    return until_next(TICK_S, _AFTER_FLUSH_S)


def until_sweep() -> float:
    """Sweeps fall on updates, so that one wake-up serves both."""
    return until_next(SWEEP_S, _AFTER_FLUSH_S)


class Pace:
    """How often a process updates its streams. Saving events comes first, and a longer wait merges more changes."""

    def __init__(self, beat_s: float, loop_share: float = LOOP_SHARE) -> None:
        self._beat_s, self._loop_share = beat_s, loop_share
        self._round_s: dict[int, float] = {}
        self._answer_s = 0.0
        self.stride = 1
        """The node may ask for only one update in this many."""

    def note(self, partition: int, seconds: float, answer_s: float) -> None:
        """Smooths what a channel's rounds cost and wait for, so that one stall doesn't slow every stream."""
        self._answer_s += (min(answer_s, HEARTBEAT_S / 2) - self._answer_s) / (8 * (1 + len(self._round_s)))
        self._round_s[partition] = 0.7 * self._round_s.get(partition, 0.0) + 0.3 * seconds

    def forget(self, partition: int) -> None:
        self._round_s.pop(partition, None)

    @property
    def interval_s(self) -> float:
        affordable = max(sum(self._round_s.values()) / self._loop_share, BACK_OFF * (self._answer_s - QUICK_ANSWER_S))
        update_s = BEATS_IN_UPDATE * self._beat_s
        return min(max(self.stride * update_s, affordable), 3 * update_s)

    def wait_s(self, round_s: float) -> float:
        """From the end of a round that took so long until the next, which begins just after the gateways' flush."""
        update_s = BEATS_IN_UPDATE * self._beat_s
        updates = math.ceil(self.interval_s / update_s - 0.01)
        if round_s > updates * update_s - _TIMER_MARGIN_S:
            return 0.0
        return until_next(updates * update_s, _AFTER_FLUSH_S)
