"""A stripe's log time is the latest that it has heard its home commit. Pure.

So a stripe takes no event that is too new or too old for its home, and one that begins under wrong clocks is unharmed.
"""

from kestrel.log.logtime import AGREEMENT_MS, Dating, Doubt, Face, Sample, Watch, read_clocks
from kestrel.log.timing import Now


class HomeClock(Watch):
    heard = 0

    def date(self, now: Now, log_time: int, peers: list[tuple[Sample, Face]]) -> Dating:
        """The replicas' clocks only tell an event that must wait from one that is rejected as too new."""
        time, reading = max(log_time, self.heard), read_clocks(now, (sample for sample, _ in peers))
        if time - reading.latest > AGREEMENT_MS:
            return Dating(time, reading.latest, Doubt.BEHIND)
        return Dating(time, reading.latest, None if reading.agreed else Doubt.SPLIT)
