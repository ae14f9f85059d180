"""The documents promise less than the product should."""

import pytest

from tests.known_bugs.documents import says
from tests.known_bugs.expecting import known_bug, require

LEFT = [
    "can still make events wait or be refused",
    "the later events vanish without an alarm",
    "The minutes in between turn exact as zeros",
]
"""Each is expected by itself, so rewording one fails its test instead of hiding it."""
GONE = [
    "can slow senders",
    "A 429 can take over a second",
    "some wait for over 10 s",
    "A plugin's definition that hangs stalls",
    "has witnessed look sound",
    "looks like downtime is followed",
]
OPEN = known_bug("open bugs were documented as limits")


@pytest.mark.parametrize("caveat", [pytest.param(caveat, marks=OPEN) for caveat in LEFT] + GONE)
def test_the_guarantees_need_no_caveat_for_a_bug(caveat):
    require(not says("docs/guarantees.md", caveat), caveat)
