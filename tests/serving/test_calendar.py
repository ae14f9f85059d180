import os
import subprocess
import sys
from datetime import datetime
from importlib import resources
from itertools import pairwise
from pathlib import Path

import pytest

from kestrel.errors import Invalid
from kestrel.serving.calendar import edges, month_range, zone_named
from kestrel.times import parse_minute


def lengths(zone: str, step: str, start: str, end: str) -> list[int]:
    return [high - low for low, high in pairwise(edges(parse_minute(start), parse_minute(end), step, zone_named(zone)))]


@pytest.mark.parametrize(
    ("zone", "step", "start", "end", "expected"),
    [
        ("Europe/Berlin", "day", "2026-03-28T00:00:00+01:00", "2026-03-31T00:00:00+02:00", [1440, 1380, 1440]),
        ("America/New_York", "day", "2026-11-01T00:00:00-04:00", "2026-11-02T01:00:00-05:00", [1500, 60]),
        ("America/New_York", "hour", "2026-11-01T00:30:00-04:00", "2026-11-01T02:00:00-05:00", [30, 60, 60]),
        ("Asia/Kathmandu", "hour", "2026-01-01T00:00:00Z", "2026-01-01T02:00:00Z", [15, 60, 45]),
        ("Australia/Lord_Howe", "hour", "2026-10-04T01:00:00+10:30", "2026-10-04T04:00:00+11:00", [60, 30, 60]),
        ("America/Sao_Paulo", "day", "2017-10-14T00:00:00-03:00", "2017-10-16T00:00:00-02:00", [1440, 1380]),
        ("Pacific/Apia", "day", "2011-12-29T00:00:00-10:00", "2012-01-01T00:00:00+14:00", [1440, 1440]),
        ("UTC", "month", "2028-01-31T00:00:00Z", "2028-03-02T00:00:00Z", [1440, 29 * 1440, 1440]),
        ("UTC", "total", "2026-01-01T00:00:00Z", "2027-01-01T00:00:00Z", [365 * 1440]),
        ("UTC", "minute", "2026-01-01T00:00:00Z", "2026-01-01T00:00:00Z", []),
    ],
)
def test_window_lengths(zone: str, step: str, start: str, end: str, expected: list[int]) -> None:
    assert lengths(zone, step, start, end) == expected


@pytest.mark.parametrize("name", ["America/Havana", "America/Santiago", "Pacific/Chatham", "Africa/Casablanca"])
def test_days_change_exactly_where_the_local_date_does(name: str) -> None:
    zone, start = zone_named(name), parse_minute("2025-01-01T00:00:00Z")
    quarters = range(start, start + 365 * 1440, 15)
    dates = [datetime.fromtimestamp(minute * 60, zone).date() for minute in quarters]
    changes = [minute for minute, (old, new) in zip(quarters[1:], pairwise(dates), strict=True) if old != new]
    assert edges(start, quarters[-1] + 1, "day", zone)[1:-1] == changes


def test_a_month_lies_in_its_zone() -> None:
    expected = parse_minute("2026-10-01T00:00:00+02:00"), parse_minute("2026-11-01T00:00:00+01:00")
    assert month_range("2026-10", zone_named("Europe/Berlin")) == expected


@pytest.mark.parametrize("name", ["", "Mars/Olympus", "../etc/passwd", "localtime", "Europe"])
def test_unknown_zones_are_refused(name: str) -> None:
    with pytest.raises(Invalid, match="not a time zone"):
        zone_named(name)


@pytest.mark.parametrize(
    ("start", "end", "step", "cause"),
    [
        (5, 4, "minute", "before"),
        (0, 10_142, "minute", "at most"),
        (0, 1, "week", "unknown"),
        (0, 2**32, "total", "at most"),
    ],
)
def test_bad_ranges_name_their_cause(start: int, end: int, step: str, cause: str) -> None:
    with pytest.raises(Invalid, match=cause):
        edges(start, end, step, zone_named("UTC"))


def test_the_last_seven_days_fit_by_the_minute_also_when_the_clocks_go_back() -> None:
    assert len(lengths("UTC", "minute", "2026-10-20T12:00:00+02:00", "2026-10-27T12:01:00+01:00")) == 10_141


def test_the_system_zone_files_play_no_part(tmp_path: Path) -> None:
    (tmp_path / "Europe").mkdir()
    for name in "Europe/Berlin", "Europe/Atlantis":
        (tmp_path / name).write_bytes(resources.files("tzdata").joinpath("zoneinfo/Asia/Tokyo").read_bytes())
    code = "from kestrel.serving.calendar import *; print(month_range('2027-01', zone_named('Europe/Berlin'))[0])"
    code += "; print('Europe/Atlantis' in zone_names())"
    printed = subprocess.check_output([sys.executable, "-c", code], env=os.environ | {"PYTHONTZPATH": str(tmp_path)})
    assert printed.split() == [b"%d" % parse_minute("2026-12-31T23:00:00Z"), b"False"]
