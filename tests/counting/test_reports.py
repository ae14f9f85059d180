"""Under a strict epoch, a rule's error lets an event pass only where a report covers its advertiser and minute."""

import json
import tracemalloc

import pytest

from kestrel.counting.columns import Columns
from kestrel.counting.custom import BoundRule, rule
from kestrel.counting.decode import Router
from kestrel.counting.epoch import ANYONE, Exemption
from kestrel.counting.failures import DefinitionFailed
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from tests.cluster import event

NAME, START = "test_reads_a_score", 29_000_000


@rule(NAME, fields={"score": str})
def reads_a_score(events):
    return [each is not None and float(each) < 0.5 for each in events["score"].to_pylist()]


def report(advertiser, start, end, name=NAME):
    return Exemption(name, 0, 0, START + start, START + end, advertiser, 1).as_report()


def judge(reports, *records):
    router, bound = Router(1), BoundRule(NAME, {})
    events = [event(f"e{minute}", name, time=(START + minute) * MINUTE_MS, score="0,9") for name, minute in records]
    router.add(json.dumps(events).encode(), array=True)
    bound.is_strict = True
    return bound.judge(Columns.from_rows(router.drain()[0].rows).placed(1).exempting(reports))


def test_a_report_covers_only_its_own_rule_advertiser_and_minutes():
    reports = report("a", 5, 7), report("a", 1, 3), report(ANYONE, 10, 11), report("b", 0, 20, "another rule")
    covered = [("a", 1), ("a", 2), ("a", 5), ("a", 6), ("a", 10), ("b", 10)]
    others = [("a", 0), ("a", 3), ("a", 4), ("a", 7), ("b", 1), ("b", 11)]
    with pytest.raises(DefinitionFailed) as failure:
        judge(reports, *covered, *others)
    assert [(name, minute - START) for _, minute, name in failure.value.records] == others


def test_memory_does_not_grow_with_the_minutes_that_reports_cover():
    end = 60 * DAY_MINUTES
    reports = [report(f"a{number}", 0, end) for number in range(5)]
    judge(reports, ("a0", 0))  # The first call imports libraries.
    tracemalloc.start()
    try:
        assert not judge(reports, ("a0", 0), ("a0", end - 1)).any()
        assert tracemalloc.get_traced_memory()[1] < 4 << 20
    finally:
        tracemalloc.stop()
