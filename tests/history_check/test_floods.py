"""What the check demands of a cluster that is only flooded."""

import pytest

from checks.history import check_floods
from checks.history.findings import Findings
from checks.history.record import NO_ANSWER, NOT_SENT, Flood, Shot
from tests.history_check.test_verdict import record  # noqa: F401


@pytest.mark.parametrize(
    ("silent", "status", "takeovers", "is_steady", "fails"),
    [
        (1, NO_ANSWER, 0, True, False),
        (2, NO_ANSWER, 0, True, True),
        (2, NOT_SENT, 0, True, True),
        (10_000, NO_ANSWER, 0, True, True),
        (0, NO_ANSWER, 1, True, True),
        (1000, NO_ANSWER, 1, False, False),
    ],
)
def test_silence_and_takeovers_fail_a_flood(record, silent, status, takeovers, is_steady, fails):  # noqa: F811
    shots = [Shot(number, 0, status, in_doubt=8, waited_ms=30_000) for number in range(silent)]
    shots += [Shot(number, 0, 200) for number in range(silent, 10_000)]
    record.floods, findings = [Flood("flood", ["f"], 0, 30_000, shots, is_steady, takeovers=takeovers)], Findings()
    check_floods.check(record, findings)
    assert bool(findings.violations) == fails
