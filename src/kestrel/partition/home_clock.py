"""A stripe's log time is the latest that it has heard its home commit. Pure.

So a stripe takes no event that is too new or too old for its home, and one that begins under wrong clocks is unharmed.
"""

from kestrel.log.logtime import AGREEMENT_MS, BAND_MS, ClockMonitor, Dating, Doubt, Face, Sample, read_clocks
from kestrel.log.timing import Now


class _Relay:
    """Keeps the newest time of each band for the home, as its `Senders` would."""

    def __init__(self) -> None:
        self.horizon_ms = 0
        self.times: dict[int, int] = {}

    def horizon(self, now: Now) -> int:
        return self.horizon_ms

    def hear(self, time_ms: int, now: Now) -> None:
        self.times[time_ms // BAND_MS] = max(time_ms, self.times.get(time_ms // BAND_MS, 0))


class HomeClock(ClockMonitor):
    def __init__(self, now: Now) -> None:
        super().__init__(now)
        self.heard = 0
        self._relay = _Relay()

    @property
    def listener(self) -> _Relay | None:
        return self._relay if self._relay.horizon_ms else None

    def relay(self, horizon_ms: int) -> tuple[int, ...]:
        """The senders' times since the last call. It goes on listening for those up to the horizon, if there is one."""
        times, self._relay.times, self._relay.horizon_ms = self._relay.times, {}, horizon_ms
        return tuple(sorted(times.values())) if horizon_ms else ()

    def date(self, now: Now, log_time: int, peers: list[tuple[Sample, Face]]) -> Dating:
        """The replicas' clocks only tell an event that must wait from one that is rejected as too new."""
        time, reading = max(log_time, self.heard), read_clocks(now, (sample for sample, _ in peers))
        if time - reading.latest > AGREEMENT_MS:
            return Dating(time, reading.latest, Doubt.BEHIND)
        if self.listener:
            return Dating(time, reading.latest, Doubt.HOME_DOUBTS)
        return Dating(time, reading.latest, None if reading.agreed else Doubt.SPLIT)
