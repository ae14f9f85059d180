"""The documents promise less than the product should."""

from tests.known_bugs.documents import says
from tests.known_bugs.expecting import known_bug, require

CAVEATS = [
    "can slow senders",
    "A 429 can take over a second",
    "some wait for over 10 s",
    "A plugin's definition that hangs stalls",
    "has witnessed look sound",
    "looks like downtime is followed",
]


@known_bug("open bugs were documented as limits")
def test_the_guarantees_need_no_caveat_for_a_bug():
    left = [caveat for caveat in CAVEATS if says("docs/guarantees.md", caveat)]
    require(not left, left)
