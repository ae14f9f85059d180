"""A failed check explains itself in its first line, which may be all that a reader of CI sees."""

from tests.history_check.running import explain


def test_the_first_line_names_the_broken_check_and_an_example():
    output = "12:00 kept /tmp/x\nVIOLATION durability: event 7 is gone\nChecked: 9 events\nFAIL: durability (1)\n"
    assert explain(output, 1).splitlines() == [
        "FAIL: durability (1). VIOLATION durability: event 7 is gone",
        "The record and the nodes' logs are in /tmp/x",
    ]


def test_the_first_line_of_a_crash_is_its_error():
    assert explain("Traceback:\n  File x\nKeyError: 3\n", 1).startswith("the check ended with status 1: KeyError: 3\n")


def test_a_check_that_ended_without_a_record_names_its_logs():
    for end in "KeyError: 3", "FAIL: no status from n0":
        assert explain(f"12:00 starting a cluster in /tmp/x\n{end}\n", 1).splitlines()[1].endswith("logs are in /tmp/x")
