"""Events that are exempted after they were logged change no exact count, and hold up their invoices."""

import pytest

from kestrel import limits
from kestrel.archive.scan import END_OF_LOG
from kestrel.counting.epoch import Epoch
from kestrel.counting.guarded import CAP, DefinitionFailed
from kestrel.log.entry import Entry
from kestrel.settings import MINUTE_MS, Settings
from kestrel.slowpath.blame import LateRecordsFailed
from kestrel.slowpath.untried import at_fault, exempting
from kestrel.timeline.records import AcceptUnjudged, encode_record
from kestrel.timeline.timeline import Timeline

RULE = "definition 7"


@pytest.fixture
def timeline():
    schedule = [(0, Epoch(1)), (50, Epoch(2, definition=7))]
    settings = Settings(dedup_window_ms=2 * MINUTE_MS)
    return Timeline(settings, position=30, time=1, archived=20, exact_until=100, schedule=schedule)


def apply(timeline, record):
    entry = Entry(position=timeline.position + 1, time=1, count=1, events=False, payload=encode_record(record))
    return timeline.apply(entry)


def failure(*records, rule=RULE):
    return DefinitionFailed(rule, "", [(position, minute, "a") for position, minute in records])


@pytest.mark.parametrize(("rule", "positions"), [(RULE, [11, 12, 21]), (f"{RULE} (identity)", [12, 21])])
def test_no_record_of_an_exact_count_is_exempted(timeline, rule, positions):
    found = at_fault(timeline, failure((10, 99), (11, 100), (12, 102), (21, 60), (22, 10), rule=rule))
    assert [(number, each.first) for number, each in found if each.first] == [(2, each) for each in positions]
    suspended = [(each.start, each.end) for _, each in found if not each.first]
    assert suspended == ([] if rule == RULE else [(100, 102), (100, 103)])


def test_a_late_record_is_exempted_even_if_it_was_archived_unjudged(timeline, monkeypatch):
    error = LateRecordsFailed(RULE, "", [(10, 60, "a")])
    for room in 1, 0:
        monkeypatch.setattr(limits, "RULE_EXEMPTIONS", room)
        found = [each for _, each in at_fault(timeline, error)]
        assert [any(each.covers(RULE, position, 60) for each in found) for position in (10, 11)] == [True, False]


def test_a_click_is_exempted_from_the_cap(timeline):
    error = LateRecordsFailed(RULE + CAP, "", [(21, 60, "a")])
    assert len(at_fault(timeline, error)) == 1


def test_it_takes_effect_once_and_outdates_folds_and_steps(timeline):
    record = exempting(timeline, at_fault(timeline, failure((21, 100))))
    assert apply(timeline, record) and not apply(timeline, record)
    assert timeline.refolded == timeline.switched == 31 and len(timeline.in_force.exempt) == 1


def test_an_earlier_acceptance_does_not_cover_it(timeline):
    assert apply(timeline, AcceptUnjudged(2))
    assert apply(timeline, exempting(timeline, at_fault(timeline, failure((21, 100)))))
    assert [(each.start, each.end) for each in timeline.unjudged("a")] == [(100, 101)]
    assert apply(timeline, AcceptUnjudged(2)) and not timeline.unjudged("a")


def test_too_many_suspend_the_definition_but_not_for_exact_counts(timeline, monkeypatch):
    monkeypatch.setattr(limits, "RULE_EXEMPTIONS", 1)
    found = [each for _, each in at_fault(timeline, failure((11, 100), (21, 60)))]
    covered = [
        any(each.covers(RULE, *at) for each in found) for at in ((11, 100), (21, 60), (END_OF_LOG, 200), (10, 99))
    ]
    assert covered == [True, True, True, False]
