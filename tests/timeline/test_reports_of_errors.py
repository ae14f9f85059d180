"""The reports of a rule's errors hold the invoices of their own advertisers, in all the minutes that they cover."""

from kestrel.counting.epoch import ANYONE, Epoch, Exemption
from kestrel.timeline import records, unjudged
from kestrel.timeline.effects.exemptions import accept_unjudged, note_raised
from kestrel.timeline.unjudged import RANGES
from tests.serving.world import START, World
from tests.timeline.test_unjudged_holds import holds


def timeline_under(epoch, folder):
    timeline = World(folder, 0).timeline
    timeline.schedule, timeline.level = [(0, epoch)], 8
    return timeline


def fail(timeline, minute, *advertisers):
    note_raised(timeline, 1, [Exemption("rule", 0, 0, minute, minute + 1, name, 1) for name in advertisers])


def reported_minutes(timeline):
    return {minute for each in timeline.exempt[1] for minute in range(each.start, each.end)}


def test_many_errors_of_a_few_advertisers_hold_nobody_else(tmp_path):
    timeline, names = timeline_under(Epoch(1, strict=True), tmp_path), [f"a{number}" for number in range(100)]
    for minute in range(START, START + 210, 2):
        fail(timeline, minute, *names)
    assert not timeline.unjudged("sound") and len(timeline.exempt[1]) == RANGES * len(names)
    assert reported_minutes(timeline) >= set(range(START, START + 210, 2))


def test_only_advertisers_beyond_the_limit_count_as_anyone(tmp_path, monkeypatch):
    monkeypatch.setattr(unjudged, "RULE_EXEMPTIONS", 2)
    timeline = timeline_under(Epoch(1, strict=True), tmp_path)
    for minute in START, START + 2:
        fail(timeline, minute, "a", "b")
    assert not timeline.unjudged("sound")
    accept_unjudged(timeline, records.AcceptUnjudged(1))
    fail(timeline, START + 4, "c", "a")
    assert {each.advertiser for each in timeline.exempt[1]} == {"a", "b", ANYONE}
    assert holds(timeline, "sound", START + 4)


def test_after_an_acceptance_only_the_minutes_that_reports_newly_cover_are_held(tmp_path):
    timeline = timeline_under(Epoch(1, strict=True), tmp_path)
    for number in range(RANGES):
        fail(timeline, START + 10 * number, "a")
    accepted = reported_minutes(timeline)
    accept_unjudged(timeline, records.AcceptUnjudged(1))
    fail(timeline, START + 13, "a")
    held = {minute for minute in range(START, START + 200) if holds(timeline, "a", minute)}
    assert held == reported_minutes(timeline) - accepted == {START + 11, START + 12, START + 13}


def test_an_epoch_that_is_not_strict_keeps_only_the_hold(tmp_path):
    fail(timeline := timeline_under(Epoch(1), tmp_path), START, "a")
    assert holds(timeline, "a", START) and not timeline.exempt


def test_many_advertisers_keep_fewer_ranges_each(tmp_path, monkeypatch):
    monkeypatch.setattr(unjudged, "RULE_EXEMPTIONS", 6)
    timeline = timeline_under(Epoch(1, strict=True), tmp_path)
    for minute in range(START, START + 20, 2):
        fail(timeline, minute, "a", "b", "c")
    assert len(timeline.exempt[1]) == 6 and not timeline.unjudged("sound")
    assert all(holds(timeline, "a", minute) for minute in reported_minutes(timeline))
