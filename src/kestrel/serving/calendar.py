"""Cuts a range of minutes into the hours, days or months of a time zone.

Zones come from the `tzdata` package alone. `ZoneInfo(name)` would prefer the system's files, which differ by machine.
"""

from collections.abc import Callable
from datetime import date, datetime, timedelta
from functools import cache
from importlib import resources
from zoneinfo import ZoneInfo

from kestrel import limits
from kestrel.errors import Invalid
from kestrel.settings import END_OF_TIME
from kestrel.times import format_minute

MOST_WINDOWS = limits.WINDOWS_IN_ANSWER + 61
"""Seven local days have an hour more when the clocks go back, and a minute more once their ends are aligned."""


@cache
def zone_names() -> frozenset[str]:
    return frozenset(resources.files("tzdata").joinpath("zones").read_text("ascii").split())


@cache
def zone_named(name: str) -> ZoneInfo:
    if name not in zone_names():
        raise Invalid(f"tz {name[:64]!r} is not a time zone; give an IANA name such as Europe/Berlin or UTC")
    with resources.files("tzdata").joinpath("zoneinfo", *name.split("/")).open("rb") as file:
        return ZoneInfo.from_file(file, name)


def check_range(start: int, end: int) -> None:
    if end < start:
        raise Invalid(f"to ({format_minute(end)}) lies before from ({format_minute(start)})")
    if end > END_OF_TIME:
        raise Invalid(f"to may be {format_minute(END_OF_TIME)} at most")


def estimate(start: int, end: int, step: str) -> int:
    """About how many windows there are, without finding them. Raises if there must be too many."""
    if step not in _NEXT_EDGE:
        raise Invalid(f"step {step[:64]!r} is unknown; use one of {', '.join(_NEXT_EDGE)}")
    check_range(start, end)
    windows = int((end - start) / _MEAN_MINUTES[step])
    if windows > MOST_WINDOWS + 2 * (step != "minute"):
        raise _too_many()
    return windows


def _too_many() -> Invalid:
    return Invalid(f"an answer holds at most {MOST_WINDOWS:,} windows; use a shorter range or a longer step")


def edges(start: int, end: int, step: str, zone: ZoneInfo) -> list[int]:
    """The bounds of the windows of [start, end), both ends included. The first and last window are clipped."""
    estimate(start, end, step)
    bounds, next_edge = [start], _NEXT_EDGE[step]
    while bounds[-1] < end:
        if len(bounds) > MOST_WINDOWS:
            raise _too_many()
        bounds.append(min(end, next_edge(bounds[-1], zone)))
    return bounds


def month_range(month: str, zone: ZoneInfo) -> tuple[int, int]:
    """The minutes of a month written as `2027-01`."""
    try:
        first = datetime.strptime(month, "%Y-%m").date()
    except ValueError:
        raise Invalid(f"month {month[:64]!r} is not a month; write it like 2027-01") from None
    if not 1970 < first.year < 6000:
        raise Invalid(f"month {month} is out of range")
    start = _first_minute(first, zone)
    return start, _next_month(start, zone)


def _local(minute: int, zone: ZoneInfo) -> datetime:
    return datetime.fromtimestamp(minute * 60, zone)


def _first_minute(day: date, zone: ZoneInfo) -> int:
    """A skipped midnight gives the moment of the jump, and a repeated one its first occurrence."""
    return -int(-datetime(day.year, day.month, day.day, tzinfo=zone).timestamp() // 60)


def _next_hour(minute: int, zone: ZoneInfo) -> int:
    return minute + 60 - _local(minute, zone).minute


def _next_day(minute: int, zone: ZoneInfo) -> int:
    day = _local(minute, zone).date() + timedelta(days=1)
    # Clocks that fall back across midnight show a date again after the next one has begun.
    while (edge := _first_minute(day, zone)) <= minute:
        day += timedelta(days=1)
    return edge


def _next_month(minute: int, zone: ZoneInfo) -> int:
    day = _local(minute, zone).date().replace(day=1)
    while (edge := _first_minute(day, zone)) <= minute:
        day = (day + timedelta(days=31)).replace(day=1)
    return edge


_MEAN_MINUTES = {"minute": 1, "hour": 60, "day": 1440, "month": 1440 * 365.2425 / 12, "total": END_OF_TIME}
_NEXT_EDGE: dict[str, Callable[[int, ZoneInfo], int]] = {
    "minute": lambda minute, _: minute + 1,
    "hour": _next_hour,
    "day": _next_day,
    "month": _next_month,
    "total": lambda *_: END_OF_TIME,
}
