"""A time zone's offsets for the pages. A browser's own rules may differ from those by which invoices are cut."""

from bisect import bisect_left
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

from kestrel.settings import DAY_MINUTES, MINUTE_MS

_FIRST, _LAST = (int(datetime(year, 1, 1, tzinfo=UTC).timestamp()) // 60 for year in (2000, 2101))
"""A page offers no date before the first, and shows only counts whose time has come."""
_STRIDE = 5 * DAY_MINUTES
"""In those years every offset of every zone lasts longer than this, so a search in such strides misses none."""


def offsets_of(zone: ZoneInfo) -> list[tuple[int, int]]:
    """Each offset from UTC with the time at which it begins, oldest first, both in milliseconds."""

    def offset_at(minute: int) -> int:
        offset = datetime.fromtimestamp(minute * 60, zone).utcoffset()
        return int(offset.total_seconds()) * 1000 if offset else 0

    offsets = [(_FIRST * MINUTE_MS, current := offset_at(_FIRST))]
    for end in range(_FIRST, _LAST + _STRIDE, _STRIDE):
        if (following := offset_at(end)) != current:
            minutes = range(end - _STRIDE, end + 1)
            start = minutes[bisect_left(minutes, True, key=lambda minute: offset_at(minute) != offsets[-1][1])]
            offsets.append((start * MINUTE_MS, current := following))
    return offsets
