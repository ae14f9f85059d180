import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from kestrel import times
from kestrel.errors import Invalid

NOON = 1_799_064_000_000


@pytest.mark.parametrize(
    "text",
    [NOON, str(NOON), "2027-01-04T12:00:00Z", "2027-01-04t13:30:00.0009+01:30", "2027-01-04T13:00:00 01:00"],
)
def test_spellings_of_a_time(text):
    assert times.parse_time(text) == NOON


@pytest.mark.parametrize(
    "text", ["", "-1", "1e3", "9" * 5000, "١٢", "2027-01-04", "2027-01-04T12:00:00", "2027-02-30T12:00:00Z", True]
)
def test_bad_times_name_their_parameter(text):
    with pytest.raises(Invalid, match=r"^from "):
        times.parse_time(text, "from")


def test_a_minute_must_be_whole():
    assert times.format_minute(times.parse_minute(NOON)) == "2027-01-04T12:00:00Z"
    with pytest.raises(Invalid, match="whole minute"):
        times.parse_minute(NOON + 1)


@settings(derandomize=True, deadline=None)
@given(st.integers(0, 200_000_000_000_000))
def test_round_trips(milliseconds):
    assert times.parse_time(times.format_time(milliseconds)) == milliseconds
    assert times.parse_duration(times.format_duration(milliseconds % 10**12)) == milliseconds % 10**12


def test_durations():
    assert [times.parse_duration(text) for text in ("0", "250ms", "1.5s", "1h30m")] == [0, 250, 1500, 5_400_000]
    for text in ("", "5", "m", "-5s", "5 s", "5w"):
        with pytest.raises(Invalid):
            times.parse_duration(text)
