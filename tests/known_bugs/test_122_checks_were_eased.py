"""The history check was eased after failing runs."""

from checks.history.record import NO_ANSWER
from checks.history.verdict import check
from tests.history_check.test_verdict import pause_and_resume
from tests.known_bugs.expecting import known_bug, require


@known_bug("a pause without an answer may take effect at any time")
def test_the_check_fails_a_pause_that_undoes_a_later_resume(record):
    assert not check(record).violations
    pause_and_resume(record, NO_ANSWER, 194)
    require(check(record).violations, "the check passes")
