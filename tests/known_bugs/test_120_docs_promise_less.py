"""The documents promise less than the product should."""

from tests.known_bugs.documents import says
from tests.known_bugs.expecting import known_bug, require

CAVEATS = [
    "can still delay senders and refusals",
    "some wait for over 10 s",
    "A plugin's definition that hangs stalls",
    "has witnessed look sound",
    "looks like downtime is followed",
]


@known_bug("open bugs were documented as limits")
def test_the_guarantees_need_no_caveat_for_a_bug():
    left = [caveat for caveat in CAVEATS if says("docs/guarantees.md", caveat)]
    require(not left, left)
