"""A poll that differs from a known one only in its range needs no parsing. Any other difference does."""

import pytest

from kestrel.serving.known import KnownPolls
from kestrel.serving.poll import Question
from kestrel.times import parse_minute

DAY = parse_minute("2027-01-01T00:00:00Z")
POLL = b"GET /v1/counts?advertiser=a&from=%b&to=%b HTTP/1.1\r\nAuthorization: Bearer t\r\n\r\n"
QUESTION = Question("a", 0, "a", range(DAY + 1000, DAY + 1005))


@pytest.fixture
def known():
    known = KnownPolls()
    known.add((POLL % (b"2027-01-01T16:40:00Z", b"2027-01-01T16:45:00Z"), b""), QUESTION)
    return known


def test_a_new_range_is_recognised(known):
    later = POLL % (b"2027-01-01T16%3A41%3A00Z", b"2027-01-01T16:46:00Z")
    assert known.recall((later, b"")) == QUESTION._replace(minutes=range(DAY + 1001, DAY + 1006))
    known.clear()
    assert known.recall((later, b"")) is None


@pytest.mark.parametrize("end", [b"16:46:01Z", b"16:41:00Z", b"16:40:00Z", b"23:00:00Z", b"16:46:00Z&top=1", b"x"])
def test_a_bad_or_long_range_takes_the_usual_way(known, end):
    assert known.recall((POLL % (b"2027-01-01T16:41:00Z", b"2027-01-01T" + end), b"")) is None


@pytest.mark.parametrize(("old", "new"), [(b"=a", b"=b"), (b"Bearer t", b"Bearer u"), (b"GET", b"PUT")])
def test_another_reader_or_subject_takes_the_usual_way(known, old, new):
    poll = POLL % (b"2027-01-01T16:41:00Z", b"2027-01-01T16:46:00Z")
    assert known.recall((poll.replace(old, new), b"")) is None
