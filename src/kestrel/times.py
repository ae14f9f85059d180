"""Times and durations as users write them. Inside Kestrel both are whole milliseconds."""

import math
import re
import time
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from typing import NamedTuple

from kestrel.errors import Invalid, Unavailable

TICK_S = 0.05
"""Timers fire at multiples of this on the wall clock. Waking up costs more than most of what a process wakes for."""
AFTER_TURN_S = 0.03
"""Gateways send events on at each tick. Other work waits this long, until those have been saved and answered."""
_TIMER_ERROR_S = 0.005
_MINUTE_MS = 60_000
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_YEAR_9999_MS = 253_370_764_800_000
# A space stands for "+" because an unescaped plus in a query string arrives as one.
_RFC_3339 = re.compile(r"(\d{4}-\d\d-\d\d)[Tt ](\d\d:\d\d:\d\d)(?:\.(\d+))?([Zz]|[-+ ]\d\d:[0-5]\d)", re.ASCII)
_UNITS = {"d": 86_400_000, "h": 3_600_000, "m": _MINUTE_MS, "s": 1000, "ms": 1}
_DURATION_PART = re.compile(r"(\d{1,12}(?:\.\d{1,6})?)(ms|[smhd])", re.ASCII)


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def uptime() -> float:
    """In seconds, for measuring how old an answer is. `time.monotonic` stands still while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class ClockBounds(NamedTuple):
    """What other machines' clocks say: the time lies between so many seconds after this machine's `uptime`."""

    least_s: float
    most_s: float
    outvote: bool = True
    """They overrule this machine's clock. A single peer does not, since either of the two may be the wrong one."""

    def now_ms(self) -> int:
        """This machine's clock, unless it is outvoted."""
        return self._nearest(now_ms()) if self.outvote else now_ms()

    def span_ms(self) -> tuple[float, float]:
        """The earliest and the latest time that it may be now, if at most one clock is wrong."""
        if self == NO_PEER_HEARD:
            return -math.inf, math.inf
        theirs = self._nearest(own := now_ms())
        return (theirs, theirs) if self.outvote else (min(own, theirs), max(own, theirs))

    def has_passed(self, time_ms: int) -> bool:
        """Raises `Unavailable` if that depends on which clock is right."""
        earliest, latest = self.span_ms()
        if earliest < time_ms <= latest:
            raise Unavailable(UNCONFIRMED_CLOCK)
        return time_ms <= earliest

    def _nearest(self, time_ms: int) -> int:
        since_s = uptime()
        return int(min(max(time_ms, 1000 * (since_s + self.least_s)), 1000 * (since_s + self.most_s)))


ANY_TIME = ClockBounds(-math.inf, math.inf)
"""For a machine that has no peers, and so must trust its own clock."""
NO_PEER_HEARD = ANY_TIME._replace(outvote=False)
UNCONFIRMED_CLOCK = (
    "no other machine has confirmed this gateway's clock, so it can't tell when a token expires; "
    "try again, or at another gateway, and check the clocks"
)


def until_next(every_s: float, offset_s: float = 0.0, wall_s: float | None = None) -> float:
    """Seconds until the wall clock is next `offset_s` past a multiple of the period. A timer may fire early."""
    return (offset_s - (time.time() if wall_s is None else wall_s) - _TIMER_ERROR_S) % every_s + _TIMER_ERROR_S


def until_tick(about_s: float = TICK_S, wall_s: float | None = None) -> float:
    """The pause of a loop that should run about this often, and share its wake-ups with the others."""
    grid_s = TICK_S if about_s < 2 * TICK_S else 2 * TICK_S  # Slower loops all wake on the same, even ticks.
    return (max(1, round(about_s / grid_s)) - 1) * grid_s + until_next(grid_s, AFTER_TURN_S, wall_s)


def parse_time(value: str | int, name: str = "time") -> int:
    """Epoch milliseconds from RFC 3339 or epoch milliseconds. `name` is what an error calls the value."""
    text = str(value)
    if text.isascii() and text.isdigit() and len(text) <= 18:
        milliseconds = int(text)
    elif match := _RFC_3339.fullmatch(text):
        date, clock, fraction, offset = match.groups()
        try:
            moment = datetime.fromisoformat(f"{date}T{clock}{offset.upper().replace(' ', '+')}")
        except ValueError as error:
            raise Invalid(f"{name} {text[:64]!r} is not a real time: {error}") from None
        milliseconds = (moment - _EPOCH) // timedelta(milliseconds=1) + int((fraction or "")[:3].ljust(3, "0"))
    else:
        raise Invalid(
            f"{name} {text[:64]!r} is not a time; give epoch milliseconds, "
            "or RFC 3339 with an offset such as 2027-01-04T12:00:00Z"
        )
    if not 0 <= milliseconds < _YEAR_9999_MS:
        raise Invalid(f"{name} {text[:64]!r} is out of range; give a time between the years 1970 and 9998")
    return milliseconds


def parse_minute(value: str | int, name: str = "time") -> int:
    """Like `parse_time`, for a time that must be a whole minute. Returns the minute's number."""
    minute, rest = divmod(parse_time(value, name), _MINUTE_MS)
    if rest:
        raise Invalid(f"{name} {value} is not a whole minute; the minute before it is {format_minute(minute)}")
    return minute


def format_time(milliseconds: int) -> str:
    """`2027-01-04T12:00:41.180Z`"""
    minute, rest = divmod(milliseconds, _MINUTE_MS)
    return f"{format_minute(minute)[:-3]}{rest // 1000:02}.{rest % 1000:03}Z"


@lru_cache(maxsize=16_384)
@lru_cache(4096)
def format_minute(minute: int) -> str:
    """`2027-01-04T12:00:00Z`"""
    return time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime(minute * 60))


def parse_duration(text: str, name: str = "duration") -> int:
    """Milliseconds from `5s`, `10m`, `2h`, `90d`, `250ms` or a sum such as `1h30m`."""
    if text == "0":
        return 0
    parts = _DURATION_PART.findall(text)
    if not parts or "".join(number + unit for number, unit in parts) != text:
        raise Invalid(f"{name} {text[:64]!r} is not a duration; write it like 5s, 10m, 2h or 90d")
    return sum(round(float(number) * _UNITS[unit]) for number, unit in parts)


def format_duration(milliseconds: int) -> str:
    """The duration in its largest whole unit, as `parse_duration` reads it."""
    if milliseconds == 0:
        return "0s"
    return next(f"{milliseconds // size}{unit}" for unit, size in _UNITS.items() if milliseconds % size == 0)
