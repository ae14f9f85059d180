"""The benchmark can't say how counts were wrong."""

from tests.bench.test_ledger import MINUTES, judged, recount
from tests.known_bugs.expecting import known_bug, require


@known_bug("the ledger holds only checksums")
def test_a_lost_event_is_reported_unlike_a_doubled_one():
    def report(change):
        counts = {key: list(four) for key, four in recount(MINUTES, 1).items()}
        counts[0, 0][0] += change
        wrong, examples = judged(MINUTES, counts, 1)
        assert wrong
        return examples

    require(report(-1) != report(1), f"both are reported as {report(1)}")
