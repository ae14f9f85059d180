import random
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pyarrow as pa
import pytest

from kestrel.errors import Invalid
from kestrel.loading.rows import Faults
from kestrel.loading.timeformat import TimeFormat

NOON = 1_799_064_000_000


def parse(values, pattern=None, zone=None):
    """Each value's time, or the reason why it has none."""
    faults = Faults()
    times = TimeFormat(pattern, zone).read(pa.array(values), faults)
    return [faults.reasons.get(index, time) for index, time in enumerate(times.tolist())]


@pytest.mark.parametrize(
    ("text", "pattern", "zone"),
    [
        ("1799064000000", None, None),
        ("1799064000000.0", None, None),
        ("2027-01-04T12:00:00Z", None, "Asia/Tokyo"),
        ("2027-01-04t12:00:00.000999999z", None, None),
        ("2027-01-04 17:30:00+05:30", None, None),
        ("2027-01-04T07:00:00-0500", None, None),
        ("2027-01-04 12:00:00 UTC", None, None),
        ("2027/1/4 21:00", None, "Asia/Tokyo"),
        ("2027-01-04 13:00:00", None, "+01:00"),
        ("04/Jan/2027:12:00:00 +0000", None, None),
        ("Mon, 4 Jan 2027 12:00:00 GMT", None, None),
        ("January 4, 2027 7:00 AM", None, "America/New_York"),
        ("1799064000", "s", None),
        ("1799064000000999", "us", None),
        ("1799064000000999999", "ns", None),
        ("46391.49999999", "excel", "UTC"),
        ("4.1.2027 13:00", "%d.%m.%Y %H:%M", "Europe/Berlin"),
        ("01/04/27 12:00 PM", "%m/%d/%y %I:%M %p", "UTC"),
        ("2027-01-04 12:00:00 +00", "%F %T %z", None),
    ],
)
def test_spellings_of_noon(text, pattern, zone):
    assert parse([text], pattern, zone) == [NOON]
    assert parse([text, "junk", None], pattern, zone)[0] == NOON


@pytest.mark.parametrize(
    ("text", "pattern", "zone", "complaint"),
    [
        ("2027-01-04 12:00:00", None, None, "has no time zone"),
        ("01/04/2027 12:00", None, "UTC", "is ambiguous"),
        ("1799064000", None, None, "--time-format s"),
        ("14102100", None, "UTC", "not epoch milliseconds"),
        ("1.79906E+12", None, None, "rounded by a spreadsheet"),
        ("46391.5", None, "UTC", "--time-format excel"),
        ("2027-02-30T12:00:00Z", None, None, "not a real time"),
        ("2027-01-04T24:00:00Z", None, None, "not a real time"),
        ("2027010412", "%y%m%d%H", "UTC", "not a real time"),
        ("2701041", "%y%m%d%H", "UTC", "not a real time"),
        ("2026-11-01 01:30:00", None, "America/New_York", "twice or never"),
        ("2026-03-08 02:30:00", None, "America/New_York", "twice or never"),
    ],
)
def test_what_can_not_be_known_is_not_guessed(text, pattern, zone, complaint):
    (reason,) = parse([text], pattern, zone)
    assert complaint in reason and text in reason


@pytest.mark.parametrize(
    ("pattern", "zone"), [("%H:%M", None), ("%Y%m%d%Q", None), ("%Y%m%d %I", None), (None, "Mars")]
)
def test_bad_options_are_refused(pattern, zone):
    with pytest.raises(Invalid):
        TimeFormat(pattern, zone)


@pytest.mark.parametrize("zone", ["America/New_York", "Australia/Lord_Howe", "Asia/Kathmandu"])
def test_local_times_agree_with_the_standard_library(zone):
    dice = random.Random(3)
    start = datetime(2023, 1, 1, tzinfo=UTC)
    since = [dice.randrange(4 * 365 * 86_400_000) for _ in range(5000)]
    moments = [(start + timedelta(milliseconds=each)).astimezone(ZoneInfo(zone)) for each in since]
    pattern = "%d/%m/%Y %I:%M:%S.%f %p"
    for moment, time in zip(moments, parse([each.strftime(pattern) for each in moments], pattern, zone), strict=True):
        if moment.replace(fold=0).utcoffset() == moment.replace(fold=1).utcoffset():
            assert time == round(moment.timestamp() * 1000)
        else:
            assert "twice or never" in time


@pytest.mark.parametrize(
    "clock", ["14:00-15:00", "09:00-10:00", "9:00 -09:30", "23:00-00:00", "14:00:00-15:00", "14-10"]
)
@pytest.mark.parametrize("others", [[], ["2027/1/4 12:00"]])
def test_a_range_of_hours_is_not_read_as_an_offset(clock, others):
    assert "time '2027" in parse([f"2027-01-04 {clock}", *others], zone="UTC")[0]


@pytest.mark.parametrize("pattern", [None, "ns"])
def test_a_time_reads_alike_alone_and_among_others(pattern):
    dates = "2027-01-04", "2027-1-4", "20270104"
    clocks = "", "T14", " 14", "T1410", "T14:10", " 14:10:05", "T14:10:05.1", "T14:10:05.1234567", "T14:10:60"
    ends = "", "Z", "-10", "+10", "-1030", "+10:30", "-15:00", "+10:75", " Z", "-00"
    texts = [date + clock + end for date in dates for clock in clocks for end in ends]
    for text, together in zip(texts, parse(texts, pattern, "Asia/Tokyo"), strict=True):
        (alone,) = parse([text], pattern, "Asia/Tokyo")
        assert alone == together or type(alone) is type(together) is str


def test_an_offset_is_read_if_it_can_be_no_range_or_the_format_names_it():
    assert parse(["2027-01-04T07:00-05:00", "2027-01-04T04:00:00-08:00", "2027-01-05T02:00+14:00"]) == [NOON] * 3
    assert parse(["2027-01-04 04:00-08:00"], "%F %H:%M%z") == [NOON]


def test_a_month_is_known_by_its_whole_english_name_or_abbreviation():
    times = parse(
        [f"4 {name} 2027 12:00" for name in ("JANUARY", "Jan.", "Sept", "marras", "maj", "decus")], zone="UTC"
    )
    assert times[:2] == [NOON] * 2 and [type(each) for each in times[2:]] == [int, str, str, str]
