"""Log time: the median of the replicas' clocks, so that one wrong clock neither closes windows nor hides staleness."""

from collections.abc import Iterable
from typing import NamedTuple

from kestrel.log.timing import Now

AGREEMENT_MS = 1000
SAMPLE_LIFE_S = 10.0
SLOW_SAMPLE_S = 0.5


class Sample(NamedTuple):
    """A peer's wall clock, read at some moment between two readings of our monotonic clock."""

    wall_ms: int
    asked: float
    answered: float

    def replaces(self, older: "Sample | None") -> bool:
        if older is None or self.answered - older.answered > SAMPLE_LIFE_S / 2:
            return True
        return self.answered - self.asked <= SLOW_SAMPLE_S


class Reading(NamedTuple):
    earliest: int
    """The true time is no earlier than this: entries are stamped with it."""
    latest: int
    """And no later than this: staleness is measured from it."""

    @property
    def agreed(self) -> bool:
        return self.latest - self.earliest <= AGREEMENT_MS


def read_clocks(now: Now, samples: Iterable[Sample]) -> Reading:
    """Bounds on the true time that hold while at most one of the clocks is wrong."""
    newest = sorted(samples, key=lambda sample: -sample.answered)[:2]
    usable = [sample for sample in newest if now.monotonic - sample.answered <= SAMPLE_LIFE_S] or newest[:1]
    if not usable:
        return Reading(0, 2**53)
    lows = sorted([now.wall_ms, *(s.wall_ms + int((now.monotonic - s.answered) * 1000) for s in usable)])
    highs = sorted([now.wall_ms, *(s.wall_ms + int((now.monotonic - s.asked) * 1000) for s in usable)])
    if len(lows) == 3 and min(lows[1] - lows[0], lows[2] - lows[1]) > AGREEMENT_MS:
        return Reading(lows[1], highs[2])
    return Reading(lows[-2], highs[1])
