"""A trial of logged events gives a rule up for a hang, but not for the many calls that narrow its errors down."""

import pyarrow as pa
import pytest

from kestrel import limits
from kestrel.counting import screening
from kestrel.counting.custom import BoundRule, rule
from kestrel.counting.sandbox import Fault, Trial

NAME = "test_charges_for_its_calls"


class Clocked:
    """Stands in for the sandbox, and adds up the time that the rule's calls would take."""

    def __init__(self, row_s):
        self.row_s, self.seconds = row_s, 0.0

    def attempt(self, name, parameters, table, seconds):
        began = self.seconds
        _, raised = BoundRule(name, parameters).try_table(table)
        taken = self.seconds - began
        return Trial(Fault.HUNG) if taken > seconds else Trial(None, taken, raised)


@rule(NAME, fields={"score": str})
def charges_for_its_calls(events):
    scores, clock = events["score"].to_pylist(), screening._sandbox
    clock.seconds += 3600 if "inf" in scores else limits.RULE_CALL_S + clock.row_s * len(scores)
    return [float(each) < 0.5 for each in scores]


def retry(monkeypatch, odd, row_s=0.0):
    monkeypatch.setattr(screening, "_sandbox", Clocked(row_s))
    search = screening._Retrial(NAME, {}, pa.table({"score": [odd.get(row, "0.9") for row in range(1500)]}))
    return search.run(0), sorted(search.raised)


@pytest.mark.parametrize("rows", [range(7, 1500, 60), range(1000, 1100)], ids=["scattered", "together"])
def test_a_long_search_for_errors_is_no_hang(monkeypatch, rows):
    assert retry(monkeypatch, dict.fromkeys(rows, "0,9")) == ([], list(rows))


@pytest.mark.parametrize(
    ("odd", "row_s"),
    [({3: "0,9", 700: "inf"}, 0.0), ({}, 0.02), ({3: "0,9"}, 0.1)],
    ids=["it hangs", "it is slow", "it is slow and raises"],
)
def test_a_rule_that_hangs_or_has_become_slow_is_given_up(monkeypatch, odd, row_s):
    assert retry(monkeypatch, odd, row_s)[0] is None
