import pytest

from kestrel.log.logtime import Sample, read_clocks
from kestrel.log.timing import Now

TRUE = 1_800_000_000_000
WRONG = 300_000


def reading(own, *others, since=0.0):
    samples = [Sample(TRUE + offset, 100.0, 100.0) for offset in others]
    return read_clocks(Now(100.0 + since, TRUE + int(since * 1000) + own), samples)


@pytest.mark.parametrize("offsets", [(WRONG, 0, 0), (-WRONG, 0, 0), (0, WRONG, 0), (0, 0, -WRONG)])
def test_one_wrong_clock_of_three_is_outvoted(offsets):
    assert reading(*offsets) == (TRUE, TRUE)


@pytest.mark.parametrize("offsets", [(WRONG, 0), (-WRONG, 0), (0, WRONG), (0, -WRONG), (0, WRONG, 2 * WRONG)])
def test_when_no_two_agree_the_reading_says_so(offsets):
    assert not reading(*offsets).agreed


@pytest.mark.parametrize("offsets", [(WRONG, 0), (-WRONG, 0), (0, WRONG), (0, -WRONG)])
def test_two_clocks_bracket_the_true_time(offsets):
    earliest, latest = reading(*offsets)
    assert earliest <= TRUE <= latest


def test_time_goes_on_while_no_peer_answers():
    assert reading(-WRONG, 0, 0, since=60.0).latest == TRUE + 60_000


def test_an_answer_that_waited_through_a_pause_hides_no_age():
    waited = [Sample(TRUE, asked=100.0, answered=105.0)] * 2
    assert read_clocks(Now(105.0, TRUE + 5000 - WRONG), waited).latest == TRUE + 5000
