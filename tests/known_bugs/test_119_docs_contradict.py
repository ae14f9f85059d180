"""The documents contradict each other."""

from tests.known_bugs.documents import says
from tests.known_bugs.expecting import known_bug, require

CONTRADICTIONS = [
    (("README.md", "400,000 events/s on 3 cores"), ("docs/performance.md", "2.8 s")),
    (("docs/architecture.md", "until a common 50 ms tick, so"), ("docs/api.md", "or 100 ms in large")),
    (("docs/guarantees.md", "Light readers are not refused"), ("docs/limits.md", "1,024")),
    (("docs/lost-files.md", "Saving, live counting and closing go on."), ("docs/lost-files.md", "reads get 503")),
    (("docs/api.md", "Broken HTTP or JSON gets 400"), ("docs/counting.md", "rejects its")),
    (("docs/runbook.md", "invoices are right"), ("docs/runbook.md", "For the same causes")),
]


@known_bug("pages were changed one at a time")
def test_no_known_pair_of_sentences_is_left():
    left = [pair for pair in CONTRADICTIONS if all(says(*each) for each in pair)]
    require(not left, left)
